//! Fail-backs of forwards that have identical outputs on our commitment.

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{Claim, compute_payment_hash};
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimInput, CommitmentKey, Purpose, SpendRequest, WalletInput,
};
use lnquorum_protocol::{
    Backing, BallotProposal, Evidence, IncomingHtlcId, Missing, Operation, PaymentCircuit, Refusal,
    Update,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel, build_add,
    build_preimage,
};

use crate::life_cycle::open_channel;

const AMOUNT_SAT: u64 = 100_000;
/// The expiry of each forward, by HTLC id.
const EXPIRIES: [u32; 3] = [340, 300, 300];

#[test]
fn circuit_is_removed_once_each_output_up_to_its_expiry_has_timed_out() {
    let keys = ClusterKeys::generate((2, 3, 1), build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let (node, ledger) = (&mut cluster.connect_node(), &cluster.ledger);
    let [mut incoming, mut outgoing] = [1, 2].map(|slot| open_channel(&cluster, node, slot));
    let amount_msat = AMOUNT_SAT * 1000;
    for (htlc_id, cltv_expiry) in (0..).zip(EXPIRIES) {
        let addition = build_add(0, amount_msat, 400, ());
        incoming.receive_updates(node, vec![addition]).unwrap();
        let circuit = PaymentCircuit {
            slot: 2,
            offer_id: htlc_id,
            amount_msat,
            cltv_expiry,
        };
        (node.submit(1, vec![Operation::RouteHtlc { htlc_id, circuit }])).unwrap();
        let backing = Backing::Forward(IncomingHtlcId { slot: 1, htlc_id });
        let offer = build_add(0, amount_msat, cltv_expiry, (htlc_id, backing));
        outgoing.send_updates(node, vec![offer]).unwrap();
    }
    let (commitment, certificate) = node.force_close(2).unwrap();
    let txid = commitment.compute_txid();
    ledger
        .mine_transactions(std::slice::from_ref(&commitment))
        .unwrap();
    let mut watchtower = cluster.connect(cluster.keys.watchtower.clone());
    watchtower.fetch_state(2).unwrap();
    let deposit = TxOut {
        value: Amount::from_sat(AMOUNT_SAT),
        script_pubkey: node.cluster.wallet_script().clone(),
    };
    let deposits = ledger.fund(&vec![deposit; 2]).unwrap();
    ledger.mine(300 - ledger.get_height());

    let per_commitment_point = certificate.commitment.content.per_commitment_point;
    for (index, expected) in [[false; 3], [false, true, true]].into_iter().enumerate() {
        let input = ClaimInput {
            // The two anchors come first.
            outpoint: OutPoint::new(txid, 2 + index as u32),
            value_sat: AMOUNT_SAT,
            claim: Claim::HtlcTimeout {
                payment_hash: compute_payment_hash(&build_preimage(0)),
                cltv_expiry: 300,
                remote_signature: certificate.commitment.signatures.htlc_signatures[index].0,
            },
        };
        let request = SpendRequest {
            account: Account::Wallet,
            purpose: Purpose::Claims(Box::new(ChannelClaims {
                slot: 2,
                key: CommitmentKey::Commitment {
                    transaction: Consensus(commitment.clone()),
                    local_point: Some(per_commitment_point),
                },
                inputs: vec![input],
                extra_change_sat: Vec::new(),
            })),
            wallet_inputs: vec![WalletInput {
                outpoint: deposits[index],
                value_sat: AMOUNT_SAT,
            }],
            fee_sat: 500,
        };
        let timeout = watchtower.sign_spend(request, ledger, 0).unwrap();
        ledger.mine_transactions(&[timeout]).unwrap();
        ledger.mine(3);
        let is_removed = [0, 1, 2].map(|htlc_id| {
            let evidence = Evidence::Ledger {
                per_commitment_point,
            };
            let operations = vec![
                Operation::UnrouteHtlc { htlc_id, evidence },
                Operation::BarCircuits { htlc_id },
            ];
            node.submit(1, operations).is_ok()
        });
        assert_eq!(is_removed, expected, "after the timeout of output {index}");
    }
}

/// Offers two forwards, of which the peer has acknowledged only the one that expires later.
fn offer_two_forwards(cluster: &InProcessCluster, node: &mut Coordinator) -> ScriptedChannel {
    let [mut incoming, mut outgoing] = [1, 2].map(|slot| open_channel(cluster, node, slot));
    let amount_msat = AMOUNT_SAT * 1000;
    for (htlc_id, cltv_expiry) in (0..2).zip(EXPIRIES) {
        let addition = build_add(0, amount_msat, 400, ());
        incoming.receive_updates(node, vec![addition]).unwrap();
        let circuit = PaymentCircuit {
            slot: 2,
            offer_id: htlc_id,
            amount_msat,
            cltv_expiry,
        };
        (node.submit(1, vec![Operation::RouteHtlc { htlc_id, circuit }])).unwrap();
        let backing = Backing::Forward(IncomingHtlcId { slot: 1, htlc_id });
        let offers = vec![build_add(0, amount_msat, cltv_expiry, (htlc_id, backing))];
        if htlc_id == 0 {
            outgoing.send_updates(node, offers).unwrap();
        } else {
            outgoing.sign_remote(node, offers).unwrap();
        }
    }
    outgoing
}

fn remove_circuit(
    node: &mut Coordinator,
    htlc_id: u64,
    evidence: Evidence,
) -> Result<(), ScriptError> {
    let operations = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::BarCircuits { htlc_id },
    ];
    node.submit(1, operations).map(drop)
}

#[track_caller]
fn assert_delayed(result: Result<(), ScriptError>) {
    let Err(ScriptError::Refused(refusals)) = result else {
        panic!("expected refusals, got {result:?}");
    };
    assert_eq!(refusals[0].1, Refusal::NotYet(Missing::Ledger));
}

#[test]
fn circuit_of_a_forward_that_our_commitment_lacks_is_removed_at_depth() {
    let keys = ClusterKeys::generate((2, 3, 1), build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let (node, ledger) = (&mut cluster.connect_node(), &cluster.ledger);
    offer_two_forwards(&cluster, node);
    let (commitment, certificate) = node.force_close(2).unwrap();
    let evidence = Evidence::Ledger {
        per_commitment_point: certificate.commitment.content.per_commitment_point,
    };
    ledger.mine_transactions(&[commitment]).unwrap();
    ledger.mine(3);
    remove_circuit(node, 1, evidence).expect("the route of the absent forward stays");
    assert_delayed(remove_circuit(node, 0, evidence));
}

/// The voters' pending version has only the first forward. The ballot's version has the same txid,
/// and only the second.
#[test]
fn circuit_of_a_forward_that_only_the_version_of_a_ballot_has_stays() {
    let keys = ClusterKeys::generate((2, 3, 1), build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let (node, ledger) = (&mut cluster.connect_node(), &cluster.ledger);
    let mut outgoing = offer_two_forwards(&cluster, node);
    let update = Update::Add {
        amount_msat: AMOUNT_SAT * 1000,
        payment_hash: [1; 32],
        cltv_expiry: 400,
        funding: (),
    };
    let [pending, chosen] = [false, true].map(|stores_secret| {
        let failure = stores_secret.then_some(Update::Fail { htlc_id: 0 });
        let updates = Vec::from_iter(failure.into_iter().chain([update]));
        let operations = outgoing.build_merged_step(node, stores_secret, updates);
        node.prepare_step(2, operations.unwrap())
    });
    assert_eq!(node.collect_votes(&pending).votes.len(), 4);
    let (certified, hold) = (node.certified[&2].clone(), chosen.find_hold());
    let proposal = BallotProposal::Fresh { certified, hold };
    let entries = node.enter_ballot(2, &[]).unwrap();
    let lock = node.prepare_ballot(1, &proposal, entries).unwrap();
    let certificate = node.commit_ballot(&lock).unwrap();
    let commitment = node.sign_close(&certificate).unwrap();
    let state = pending.state.unwrap();
    let (other_version, _) = (state.get_newest_local_commitment().unwrap())
        .build_session(&state)
        .unwrap();
    assert_eq!(other_version.txid, commitment.compute_txid());
    ledger.mine_transactions(&[commitment]).unwrap();
    ledger.mine(3);
    let evidence = Evidence::Ledger {
        per_commitment_point: certificate.commitment.content.per_commitment_point,
    };
    assert_delayed(remove_circuit(node, 1, evidence));
}
