//! Which incoming HTLCs a watchtower claims, and where it keeps their preimages.

use bitcoin::OutPoint;
use lnquorum_protocol::{HtlcPreimage, Request, Response};
use lnquorum_testkit::script::{build_add, build_preimage};

use super::testbed::{
    AMOUNT_SAT, HONEST_VOTERS, INCOMING_EXPIRY, Testbed, build_circuit, build_forward,
};
use crate::command::wait_until;
use crate::onchain::ledger_account::find_output;

fn build_record(htlc_id: u64) -> HtlcPreimage {
    HtlcPreimage {
        htlc_id: Some(htlc_id),
        preimage: build_preimage(0),
    }
}

#[test]
fn watchtower_claims_only_the_accepted_one_of_two_identical_outputs() {
    let testbed = &mut Testbed::start();
    testbed.open_channels(1).unwrap();
    for cltv_expiry in [INCOMING_EXPIRY, INCOMING_EXPIRY + 1] {
        let addition = build_add(0, AMOUNT_SAT * 1000, cltv_expiry, ());
        testbed.receive_update(1, addition).unwrap();
    }
    testbed.send_to_voters(&Request::RecordPreimages {
        slot: 1,
        sequence: testbed.node.get_state(1).unwrap().sequence,
        preimages: vec![build_record(1)],
    });
    let commitment = testbed.channels[&1].peer.commitments.last().unwrap();
    let closing = commitment.transaction.clone();
    assert!(testbed.mine_transaction(&closing));
    testbed.wait_for_watchtower(|_| false);
    let are_claimed = ((0..).zip(&closing.output))
        .filter(|(_, output)| output.value.to_sat() == AMOUNT_SAT)
        .map(|(vout, _)| {
            testbed
                .get_spend(OutPoint::new(closing.compute_txid(), vout))
                .is_some()
        });
    assert_eq!(Vec::from_iter(are_claimed), [false, true]);
}

#[test]
fn watchtower_gives_the_voters_a_preimage_that_a_close_reveals() {
    let testbed = &mut Testbed::start();
    testbed.start_forward().unwrap();
    testbed.close_and_claim(2);
    wait_until("the voters have the preimage", || {
        HONEST_VOTERS.into_iter().all(|voter| {
            let response = testbed.node.call(voter, Request::GetPreimages(vec![1]));
            matches!(response, Some(Response::Preimages(reports)) if reports[0].preimages.contains_key(&build_record(0)))
        })
    });
}

/// The node has not noticed that the incoming channel is closing.
#[test]
fn forward_that_is_signed_after_the_incoming_channels_close_is_claimed() {
    let testbed = &mut Testbed::start();
    testbed.open_channels(2).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.route_htlc(build_circuit(2)).unwrap();
    testbed.node.force_close(1).unwrap();
    testbed.wait_for_watchtower_pass();
    let closing = testbed.get_spend(testbed.get_funding_outpoint(1)).unwrap();
    testbed
        .send_update(2, build_forward(0, build_circuit(2)))
        .unwrap();
    testbed.fulfill_forward().unwrap();
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
    testbed.mine(1);
    let claim = testbed.get_spend(find_output(&closing, AMOUNT_SAT));
    assert!(claim.unwrap().height.is_some());
}
