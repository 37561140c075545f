//! A close with a commitment that some devices have recorded as revoked.

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::Side;
use lnquorum_protocol::{Backing, Operation, Route, Source, Update};
use lnquorum_sim::cluster::Process;
use lnquorum_sim::script::{ScriptedChannel, build_add, build_preimage};

use super::{Testbed, wait_until};

const AMOUNT_MSAT: u64 = 50_000_000;

/// Commits payment `id` on both channels. Each has no earlier HTLC in that direction.
fn forward_payment(
    testbed: &mut Testbed,
    incoming: &mut ScriptedChannel,
    outgoing: &mut ScriptedChannel,
    id: u64,
    cltv_expiry: u32,
) {
    let node = &mut testbed.node;
    incoming
        .receive_updates(
            node,
            vec![build_add(id, AMOUNT_MSAT, cltv_expiry + 500, ())],
        )
        .unwrap();
    let route = Route {
        slot: outgoing.slot,
        ticket: 0,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry,
    };
    node.submit(
        incoming.slot,
        vec![Operation::RouteHtlc { htlc_id: 0, route }],
    )
    .unwrap();
    let backing = Backing::Forward(Source {
        slot: incoming.slot,
        htlc_id: 0,
    });
    let signing = outgoing.build_sign_remote(
        node,
        vec![build_add(id, AMOUNT_MSAT, cltv_expiry, (0, backing))],
    );
    node.submit(outgoing.slot, vec![signing.unwrap()]).unwrap();
    wait_until("the devices' view of the funding outputs", || {
        outgoing.send_signatures(node).ok()
    });
    outgoing.settle(node).unwrap();
}

#[test]
fn scenario_12_htlc_transactions_are_signed_after_a_split_close_and_a_crash() {
    let mut testbed = Testbed::start();
    let [mut channel, mut other] = [(); 2].map(|()| testbed.open_channel());
    let deposit = TxOut {
        value: Amount::from_sat(100_000),
        script_pubkey: testbed.node.cluster.wallet_script().clone(),
    };
    testbed
        .runtime
        .block_on(testbed.ledger.fund(&vec![deposit; 4]))
        .unwrap();
    let cltv_expiry = testbed.mine(3) + 30;
    forward_payment(&mut testbed, &mut channel, &mut other, 0, cltv_expiry);
    forward_payment(&mut testbed, &mut other, &mut channel, 1, cltv_expiry);
    let node = &mut testbed.node;
    other
        .receive_updates(
            node,
            vec![Update::Fulfill {
                htlc_id: 0,
                preimage: build_preimage(0),
            }],
        )
        .unwrap();

    channel.hold_local(node, Vec::new()).unwrap();
    let state = node.get_state(channel.slot).unwrap();
    let commitment = state.get_local_commitment(state.revoked_count).unwrap();
    let htlcs = commitment.build_session(&state).unwrap().0.htlcs;
    let revocation = node.build_revocation(channel.slot).unwrap();
    node.targets = vec![0, 1];
    assert_eq!(
        node.collect_votes(&node.prepare_step(channel.slot, vec![revocation]))
            .votes
            .len(),
        2
    );
    node.targets = vec![2, 3, 4, 5, 6];
    let certificate = node.certify_close(commitment).unwrap();
    let transaction = node.sign_close(&certificate).unwrap();
    testbed.broadcast(&transaction);
    testbed.mine(1);

    // Every signer set now has a device that recorded the commitment as revoked.
    testbed.cluster.kill(Process::Voter(2));
    testbed.cluster.start(Process::Watchtower).unwrap();
    testbed.mine(30);
    let offerers: Vec<_> = htlcs.iter().map(|entry| entry.htlc.offerer).collect();
    assert!(offerers.contains(&Side::Local) && offerers.contains(&Side::Remote));
    for entry in htlcs {
        let outpoint = OutPoint::new(transaction.compute_txid(), entry.output_index);
        let spend = wait_until("an HTLC transaction", || {
            testbed
                .runtime
                .block_on(testbed.ledger.get_spends(&[outpoint]))
                .unwrap()
                .remove(0)
        });
        assert!(
            spend
                .transaction
                .output
                .contains(&entry.transaction.output[0])
        );
    }
}
