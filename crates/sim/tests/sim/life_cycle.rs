//! A channel's whole life through the voter core, in each supported shape of cluster.

use lnquorum_channel::{Claim, ClosingProposal, ClosingVariant, Side, attach_funding_signature};
use lnquorum_crypto::JobSignature;
use lnquorum_protocol::{
    Backing, Closing, Evidence, IncomingHtlcId, Operation, PaymentCircuit, Rule, SignatureProof,
    SigningTarget, Slot, Update,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, Disk, InProcessCluster, ScriptedChannel, build_add,
    build_preimage,
};

pub const AMOUNT_MSAT: u64 = 1_000_000_000;

pub fn open_channel(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    slot: Slot,
) -> ScriptedChannel {
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let channel = ScriptedChannel::open(node, slot, ChannelOptions::default(), fund).unwrap();
    cluster.ledger.mine(3);
    channel
}

/// Commits payment `id` on both channels, as HTLC `id` and offer id `id`.
pub fn forward_payment(
    node: &mut Coordinator,
    incoming: &mut ScriptedChannel,
    outgoing: &mut ScriptedChannel,
    id: u64,
) {
    incoming
        .receive_updates(node, vec![build_add(id, AMOUNT_MSAT, 400, ())])
        .unwrap();
    let circuit = PaymentCircuit {
        slot: outgoing.slot,
        offer_id: id,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: 300,
    };
    node.submit(
        incoming.slot,
        vec![Operation::RouteHtlc {
            htlc_id: id,
            circuit,
        }],
    )
    .unwrap();
    let backing = Backing::Forward(IncomingHtlcId {
        slot: incoming.slot,
        htlc_id: id,
    });
    outgoing
        .send_updates(node, vec![build_add(id, AMOUNT_MSAT, 300, (id, backing))])
        .unwrap();
}

fn close_mutually(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    channel: &mut ScriptedChannel,
) {
    let state = node
        .submit(channel.slot, vec![Operation::Shutdown])
        .unwrap();
    let local_balance_msat = state.get_channel().unwrap().local_balance_msat;
    let closing = Closing {
        slot: channel.slot,
        proposal: ClosingProposal {
            closer: Side::Local,
            local_balance_msat,
            remote_balance_msat: ChannelOptions::default().funding_sat * 1000 - local_balance_msat,
            closer_script: node.cluster.wallet_script().clone(),
            closee_script: channel.peer.build_payout_script(),
            fee_sat: 1_000,
            lock_time: 0,
        },
        variant: ClosingVariant::CloserAndClosee,
        peer_nonce: channel.peer.generate_nonce().unwrap(),
    };
    let (unsigned, job) = node
        .with_validation_context(&cluster.ledger, 0, |validation_context| {
            closing.build_job(validation_context)
        })
        .unwrap();
    let peer_nonce = closing.peer_nonce;
    let signatures = node
        .sign_subject(SigningTarget::Closing(Box::new(closing)), &[job])
        .unwrap();
    let JobSignature::Musig { signature, nonce } = signatures[0] else {
        panic!("expected a MuSig2 signature");
    };
    let proof = SignatureProof {
        partial_signature: signature,
        nonce,
        peer_nonce,
    };
    let signature = channel
        .peer
        .complete_signature(&state, unsigned.funding_sighash, &proof)
        .unwrap();
    cluster
        .ledger
        .submit(&[attach_funding_signature(&unsigned.transaction, &signature)])
        .unwrap();
    cluster.ledger.mine(1);
}

fn run_life_cycle(shape: (u8, u8, u8)) {
    let cluster = InProcessCluster::start(
        ClusterKeys::generate(shape, lnquorum_testkit::build_test_limits(), 1).unwrap(),
    );
    let node = &mut cluster.connect_node();
    let [mut incoming, mut outgoing] = [1, 2].map(|slot| open_channel(&cluster, node, slot));

    // A fulfilled forward.
    forward_payment(node, &mut incoming, &mut outgoing, 0);
    let preimage = build_preimage(0);
    outgoing
        .receive_updates(
            node,
            vec![Update::Fulfill {
                htlc_id: 0,
                preimage,
            }],
        )
        .unwrap();
    let refusal = incoming
        .send_updates(node, vec![Update::Fail { htlc_id: 0 }])
        .unwrap_err();
    assert_eq!(refusal.get_rule(), Some(Rule::FailBack));
    incoming
        .send_updates(
            node,
            vec![Update::Fulfill {
                htlc_id: 0,
                preimage,
            }],
        )
        .unwrap();
    node.submit(
        2,
        vec![Operation::ForgetPreimage {
            offer_id: 0,
            evidence: Evidence::Certified,
        }],
    )
    .unwrap();

    // Every voter restarts, one of them with an empty disk.
    cluster.hosts[0].lock().disk = Disk::default();
    cluster.hosts.iter().for_each(|host| host.lock().reboot());
    node.relay_reports();

    // A failed forward, and a fee update with vote-locked outputs.
    forward_payment(node, &mut incoming, &mut outgoing, 1);
    outgoing
        .receive_updates(node, vec![Update::Fail { htlc_id: 1 }])
        .unwrap();
    node.submit(
        1,
        vec![Operation::UnrouteHtlc {
            htlc_id: 1,
            evidence: Evidence::Certified,
        }],
    )
    .unwrap();
    incoming
        .send_updates(node, vec![Update::Fail { htlc_id: 1 }])
        .unwrap();
    incoming
        .store_local_commitment(
            node,
            vec![Update::Fee {
                feerate_per_kw: 1_000,
            }],
        )
        .unwrap();
    let operations = vec![
        node.build_revocation(1).unwrap(),
        incoming.build_sign_remote(node, Vec::new()).unwrap(),
    ];
    let step = node.prepare_step(1, operations);
    let peer_nonce = incoming.peer.generate_nonce().unwrap();
    let (ballot, secret, signatures) = node
        .collect_locked_outputs(&step, Some(peer_nonce))
        .unwrap();
    let state = node.certify_step(&step, &ballot).unwrap().state.clone();
    assert!(
        state
            .get_point(state.revoked_count - 1)
            .unwrap()
            .point
            .matches_secret(&secret.unwrap())
    );
    incoming
        .peer
        .receive_commitment(&state, signatures.unwrap())
        .unwrap();
    incoming.settle(node).unwrap();

    // A forward that the peer claims on our commitment, and a mutual close.
    forward_payment(node, &mut incoming, &mut outgoing, 2);
    let (transaction, certificate) = node.force_close(2).unwrap();
    cluster
        .ledger
        .submit(std::slice::from_ref(&transaction))
        .unwrap();
    cluster.ledger.mine(1);
    let preimage = build_preimage(2);
    let (state, point) = (
        node.get_state(2).unwrap(),
        certificate.commitment.content.per_commitment_point,
    );
    let claim = outgoing.peer.build_claim(
        &state,
        &transaction,
        &Claim::RemoteHtlcPreimage { preimage },
        point,
        None,
    );
    cluster.ledger.mine_transactions(&[claim.unwrap()]).unwrap();
    cluster.ledger.mine(3);
    let evidence = Evidence::Ledger {
        per_commitment_point: point,
    };
    let refusal = node
        .submit(
            1,
            vec![Operation::UnrouteHtlc {
                htlc_id: 2,
                evidence,
            }],
        )
        .unwrap_err();
    assert_eq!(refusal.get_rule(), Some(Rule::FailBack));
    incoming
        .send_updates(
            node,
            vec![Update::Fulfill {
                htlc_id: 2,
                preimage,
            }],
        )
        .unwrap();
    close_mutually(&cluster, node, &mut incoming);
    assert_eq!(
        cluster
            .ledger
            .get_balance(node.cluster.wallet_script())
            .to_sat(),
        7_000_000 - 1_000
    );
}

#[test]
fn life_cycle_at_2_of_3() {
    run_life_cycle((2, 3, 1));
}

#[test]
fn life_cycle_at_3_of_5() {
    run_life_cycle((3, 5, 2));
}

#[test]
fn life_cycle_at_3_of_5_without_witnesses() {
    run_life_cycle((3, 5, 0));
}

#[test]
fn life_cycle_at_3_of_7() {
    run_life_cycle((3, 7, 0));
}
