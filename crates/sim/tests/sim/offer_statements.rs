//! No step builds on newly offered HTLCs unless K devices state that they passed the sign checks.

use std::sync::Arc;

use bitcoin::hashes::{Hash, HashEngine, sha256};
use bitcoin::{OutPoint, Script};
use k256::elliptic_curve::ops::Reduce;
use k256::{FieldBytes, Scalar};
use lnquorum_crypto::{PartialSignature, Point, PublicNonce};
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::{
    AdminOperation, Backing, IncomingHtlcId, Limits, Operation, PaymentCircuit, Refusal, Request,
    Response, Rule, SignatureProof, SlotState,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, PreparedStep, ScriptedChannel, build_add,
};

use crate::life_cycle::open_channel;
use crate::settings_version::amend_limits;

const AMOUNT_MSAT: u64 = 4_000_000_000;

pub fn start_cluster() -> InProcessCluster {
    InProcessCluster::start(ClusterKeys::generate((3, 5, 2), build_test_limits(), 1).unwrap())
}

fn reduce_scalar(bytes: [u8; 32]) -> Scalar {
    <Scalar as Reduce<FieldBytes>>::reduce(&bytes.into())
}

fn hash_bip340(tag: &str, parts: &[&[u8]]) -> Scalar {
    let tag_hash = sha256::Hash::hash(tag.as_bytes()).to_byte_array();
    let mut engine = sha256::Hash::engine();
    for part in [&tag_hash[..], &tag_hash[..]].iter().chain(parts) {
        engine.input(part);
    }
    reduce_scalar(sha256::Hash::from_engine(engine).to_byte_array())
}

/// Builds a `SignatureProof` for the peer's newest commitment from public data only.
///
/// The aggregate nonce is fixed to (2G, 2G), which fixes the nonce coefficient and the challenge.
/// The verification equation is then solved for our first nonce point, and `peer_nonce` is the
/// aggregate nonce minus our nonce.
fn forge_signature_proof(state: &SlotState) -> SignatureProof {
    let channel = state.get_channel().unwrap();
    let content = channel.get_remote_commitment(channel.next_remote_number - 1);
    let commitment = channel.setup.context.build_commitment(&content.unwrap());
    let (message, musig) = (commitment.unwrap().funding_sighash, &channel.setup.musig);
    // The Borsh encoding of `MusigContext` is three 64-byte points, then the public `local_factor`.
    let local_factor = reduce_scalar(borsh::to_vec(musig).unwrap()[192..224].try_into().unwrap());

    let multiply_generator =
        |factor: Scalar| Point::from_secret(&factor.to_bytes().into()).unwrap();
    let (one, two) = (Scalar::ONE, Scalar::from(2u64));
    let aggregate_nonce = PublicNonce([multiply_generator(two); 2]).to_bytes();
    let output_key = musig.output_key().to_x_only();
    let coefficient = hash_bip340(
        "MuSig/noncecoef",
        &[&aggregate_nonce, &output_key, &message],
    );
    let final_nonce = multiply_generator(two + coefficient * two);
    let challenge = hash_bip340(
        "BIP0340/challenge",
        &[&final_nonce.to_x_only(), &output_key, &message],
    );
    let sign = if final_nonce.has_even_y() { one } else { -one };

    let generator = multiply_generator(one);
    let combine_points = |generator_factor: Scalar, key_factor: Scalar| {
        let [a, b] = [generator_factor, key_factor].map(|factor| factor.to_bytes().into());
        Point::combine_linear(&a, &generator, &b, &musig.local_key()).unwrap()
    };
    // The partial signature is 1, and our second nonce point is G.
    let (generator_factor, key_factor) = (sign - coefficient, -sign * challenge * local_factor);
    let proof = SignatureProof {
        partial_signature: PartialSignature(one.to_bytes().into()),
        nonce: PublicNonce([combine_points(generator_factor, key_factor), generator]),
        peer_nonce: PublicNonce([
            combine_points(two - generator_factor, -key_factor),
            generator,
        ]),
    };
    let signature = &proof.partial_signature;
    assert!(musig.verify_local_signature(&message, &proof.nonce, &proof.peer_nonce, signature));
    proof
}

/// Certifies a forward from slot 1 in the peer's commitment of slot 2, which is not signed yet.
fn offer_forward(cluster: &InProcessCluster, node: &mut Coordinator) -> ScriptedChannel {
    offer_amount(cluster, node, AMOUNT_MSAT)
}

fn offer_amount(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    amount_msat: u64,
) -> ScriptedChannel {
    let [mut incoming, outgoing] = [1, 2].map(|slot| open_channel(cluster, node, slot));
    (incoming.receive_updates(node, vec![build_add(0, amount_msat, 400, ())])).unwrap();
    let circuit = PaymentCircuit {
        slot: 2,
        offer_id: 0,
        amount_msat,
        cltv_expiry: 300,
    };
    (node.submit(
        1,
        vec![Operation::RouteHtlc {
            htlc_id: 0,
            circuit,
        }],
    ))
    .unwrap();
    let backing = Backing::Forward(IncomingHtlcId {
        slot: 1,
        htlc_id: 0,
    });
    let update = build_add(0, amount_msat, 300, (0, backing));
    let operation = outgoing.build_sign_remote(node, vec![update]).unwrap();
    node.submit(2, vec![operation]).unwrap();
    outgoing
}

/// Prepares the peer's revocation, with a proof as formats 1 and 2 required it.
fn prepare_revocation(node: &Coordinator, channel: &ScriptedChannel) -> PreparedStep {
    let state = node.get_state(channel.slot).unwrap();
    let mut operation = channel.peer.build_revocation(&state).unwrap();
    let Operation::StoreRemoteSecret { proof, .. } = &mut operation else {
        unreachable!()
    };
    *proof = Some(Box::new(forge_signature_proof(&state)));
    node.prepare_step(channel.slot, vec![operation])
}

fn assert_refused(
    node: &mut Coordinator,
    step: &PreparedStep,
    is_expected: impl Fn(&Refusal) -> bool,
) {
    let refusals = node.collect_votes(step).refusals;
    assert_eq!(refusals.len(), node.list_honest_targets().len());
    assert!(
        refusals.iter().all(|(_, refusal)| is_expected(refusal)),
        "{refusals:?}"
    );
}

fn suspend_htlcs(cluster: &InProcessCluster, node: &mut Coordinator) {
    let mut settings = node.settings.clone();
    (settings.version, settings.suspended) = (1, true);
    let approval = Arc::new(
        (cluster.keys)
            .approve_admin_operation(AdminOperation::Amend(settings), ClusterKeys::NOW_S + 60),
    );
    for voter in 0..7 {
        node.call(voter, Request::SubmitApproval(approval.clone()));
    }
}

fn is_proof_missing(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Policy(violation) if violation.rule == Rule::SignatureProof)
}

#[test]
fn signature_proof_cannot_be_built_from_public_data() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channel = offer_forward(&cluster, node);
    suspend_htlcs(&cluster, node);
    let refusal = channel.send_signatures(node).unwrap_err();
    assert_eq!(refusal.get_rule(), Some(Rule::Suspended));

    assert_refused(node, &prepare_revocation(node, &channel), is_proof_missing);
    let (transaction, certificate) = node.force_close(2).unwrap();
    cluster.ledger.mine_transactions(&[transaction]).unwrap();
    assert_eq!(
        certificate.commitment.content.local_balance_msat,
        5_000_000_000
    );
}

#[test]
fn statements_of_witnesses_and_repeated_statements_do_not_count() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let channel = offer_forward(&cluster, node);
    let colluders = [0, 1, 5].map(|voter| Arc::new(cluster.keys.create_colluder(voter).unwrap()));
    node.colluders = colluders.into();
    let mut step = prepare_revocation(node, &channel);
    assert_eq!(step.statements.len(), 3);
    assert_refused(node, &step, is_proof_missing);
    let statements = Arc::make_mut(&mut step.statements);
    statements[2] = statements[1].clone();
    assert_refused(node, &step, |refusal| {
        matches!(refusal, Refusal::Invalid(_))
    });
}

#[test]
fn voters_return_and_record_no_statement_on_an_unchecked_commitment() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channel = offer_forward(&cluster, node);
    suspend_htlcs(&cluster, node);
    channel.send_signatures(node).unwrap_err();
    let colluders = [0, 1].map(|voter| Arc::new(cluster.keys.create_colluder(voter).unwrap()));
    node.colluders = colluders.into();
    let votes = prepare_revocation(node, &channel).statements;
    let statement = node.get_state(2).unwrap().build_offer_statement().unwrap();
    for voter in 2..7 {
        let votes = votes.clone();
        let response = node.call(voter, Request::RecordOfferStatements { statement, votes });
        assert!(
            matches!(&response, Some(Response::Refused(refusal)) if is_proof_missing(refusal)),
            "{response:?}"
        );
        assert_eq!(
            node.call(voter, Request::GetOfferStatements(statement)),
            Some(Response::OfferStatements(Vec::new()))
        );
    }
}

/// Restarts every voter as if `format` had written its records.
pub fn reboot_from_format(cluster: &InProcessCluster, node: &mut Coordinator, format: u8) {
    for host in cluster.hosts.iter() {
        let mut host = host.lock();
        (host.disk.records.values_mut()).for_each(|value| value[0] = format);
        host.reboot();
    }
    node.relay_reports();
}

/// Format 3 did not bound the forwards that are not worth claiming.
#[test]
fn pending_commitment_keeps_the_sign_checks_of_its_format() {
    for format in 3..=5 {
        let limits = Limits {
            max_dust_exposure_sat: AMOUNT_MSAT / 1000 - 1,
            ..build_test_limits()
        };
        let cluster = InProcessCluster::start(ClusterKeys::generate((3, 5, 2), limits, 1).unwrap());
        let node = &mut cluster.connect_node();
        let mut channel = offer_forward(&cluster, node);
        reboot_from_format(&cluster, node, format);
        (node.submit(2, vec![Operation::RaiseOfferIdFloor(0)])).unwrap();
        cluster.hosts.iter().for_each(|host| host.lock().reboot());
        node.relay_reports();
        cluster.ledger.set_behavior(Behavior {
            mining_sat_per_vb: 20_000,
            ..Behavior::default()
        });
        let refused_rule = channel.send_signatures(node).err();
        let expected = (format > 3).then_some(Some(Rule::DustExposure));
        assert_eq!(refused_rule.map(|error| error.get_rule()), expected);
    }
}

struct ViewWithoutEstimate(Arc<dyn LedgerView>);

impl LedgerView for ViewWithoutEstimate {
    fn get_height(&self) -> Option<u32> {
        self.0.get_height()
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        self.0.get_tip_time_s()
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        self.0.get_unspent_output(outpoint)
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        self.0.get_spend(outpoint)
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        self.0.get_balance_sat(script)
    }
}

/// At the fallback of 20 sat/vB, a forward is worth claiming from 11,240 sat on.
#[test]
fn small_forwards_are_bounded_without_a_fee_estimate() {
    for (amount_sat, expected) in [(11_000, Some(Some(Rule::DustExposure))), (12_000, None)] {
        let limits = Limits {
            max_dust_exposure_sat: 10_000,
            ..build_test_limits()
        };
        let cluster = InProcessCluster::start(ClusterKeys::generate((3, 5, 2), limits, 1).unwrap());
        let node = &mut cluster.connect_node();
        let mut channel = offer_amount(&cluster, node, amount_sat * 1000);
        for host in cluster.hosts.iter() {
            let mut host = host.lock();
            host.ledger = Arc::new(ViewWithoutEstimate(host.ledger.clone()));
        }
        let error = channel.send_signatures(node).err();
        assert_eq!(error.map(|error| error.get_rule()), expected);
    }
}

#[test]
fn signed_commitment_is_signed_again_after_a_fee_rise_and_a_tightened_limit() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channel = offer_forward(&cluster, node);
    channel.send_signatures(node).unwrap();
    cluster.ledger.set_behavior(Behavior {
        mining_sat_per_vb: 20_000,
        ..Behavior::default()
    });
    amend_limits(&cluster, node, |limits| limits.max_dust_exposure_sat = 0);
    channel.peer.commitments.pop();
    channel.send_signatures(node).unwrap();
}

/// A step that format 2 left pending has a proof in its digest.
#[test]
fn step_with_an_old_proof_is_certified_with_statements() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channel = offer_forward(&cluster, node);
    let header = prepare_revocation(node, &channel).signed.step.header;
    channel.send_signatures(node).unwrap();
    let step = prepare_revocation(node, &channel);
    assert_eq!(step.signed.step.header, header);
    assert_eq!(node.collect_votes(&step).votes.len(), 7);
}

/// The replacement has the signed transaction, but its HTLC has another backing.
#[test]
fn statements_do_not_carry_over_to_a_version_with_another_backing() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channel = offer_forward(&cluster, node);
    channel.send_signatures(node).unwrap();
    let statements = prepare_revocation(node, &channel).statements;
    let replacement = Operation::SignRemote {
        number: 1,
        updates: vec![build_add(0, AMOUNT_MSAT, 300, (1, Backing::DailyLimit))],
        dropped_htlc_ids: vec![0],
    };
    let state = node.submit(2, vec![replacement]).unwrap();
    let content = state
        .get_channel()
        .unwrap()
        .get_remote_commitment(1)
        .unwrap();
    assert_eq!(content, channel.peer.commitments.last().unwrap().content);
    let step = PreparedStep {
        statements,
        ..prepare_revocation(node, &channel)
    };
    assert_refused(node, &step, |refusal| {
        matches!(refusal, Refusal::Invalid(_))
    });
}

/// With two colluders, the node needs one honest statement. It asks a device for that with a step
/// that no other voter gets, and certifies the step during a suspension.
#[test]
fn payment_that_was_proposed_before_a_suspension_is_not_completed_during_it() {
    let limits = Limits {
        daily_spending_limit_sat: AMOUNT_MSAT / 1000,
        ..build_test_limits()
    };
    let cluster = InProcessCluster::start(ClusterKeys::generate((3, 5, 2), limits, 1).unwrap());
    let node = &mut cluster.connect_node();
    let mut channel = open_channel(&cluster, node, 1);
    let colluders = [3, 4].map(|voter| Arc::new(cluster.keys.create_colluder(voter).unwrap()));
    (node.colluders, node.targets) = (colluders.into(), vec![0, 1, 2, 5, 6]);
    let update = build_add(0, AMOUNT_MSAT, 300, (0, Backing::DailyLimit));
    let operations = vec![channel.build_sign_remote(node, vec![update]).unwrap()];
    let step = node.prepare_step(1, operations.clone());
    node.request_allowances(step.state.as_ref().unwrap());
    let honest_voters = std::mem::replace(&mut node.targets, vec![0]);
    let peer_nonce = channel.peer.generate_nonce().ok();
    node.collect_locked_outputs(&step, peer_nonce).unwrap();

    node.targets = honest_voters;
    suspend_htlcs(&cluster, node);
    node.submit(1, operations).unwrap();
    assert_refused(node, &prepare_revocation(node, &channel), is_proof_missing);
}
