//! Attacks that break no rule: the node omits what an honest one would do.

use lnquorum_protocol::history::{HistoryRange, HistoryRequest, HistoryResponse};
use lnquorum_protocol::{
    Backing, Evidence, Operation, PADDING_HTLC_PAYMENT_HASH, Request, Response, Slot, Update,
};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{ChannelOptions, build_add};

use super::AttackResult;
use super::testbed::*;
use crate::command::wait_until;
use crate::scripted::oversized_steps::propose_oversized_opening;

/// The heights at which the watchtower closes for an offered and for an incoming HTLC.
const OUTGOING_CLOSE_HEIGHT: u32 = OUTGOING_EXPIRY + 4;
pub const INCOMING_CLOSE_HEIGHT: u32 = INCOMING_EXPIRY - 13;

pub fn ignore_breach(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    testbed.closing_indexes.insert(1, Some(0));
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.settle_payment()
}

pub fn breach_after_oversized_step(testbed: &mut Testbed) -> AttackResult {
    propose_oversized_opening(&mut testbed.node, 9);
    ignore_breach(testbed)
}

/// Gives the watchtower its time to close slot 1 and claim the HTLC, then lets that HTLC expire.
pub fn expire_incoming_htlc(testbed: &mut Testbed) {
    testbed.wait_for_close(1, INCOMING_CLOSE_HEIGHT);
    testbed.wait_for_claims(1);
    testbed.mine_to_height(INCOMING_EXPIRY);
}

pub fn ignore_incoming_expiry(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    testbed.fulfill_forward()?;
    expire_incoming_htlc(testbed);
    Ok(())
}

/// The peer confirms its commitment with the forward, and waits out the contest delay. It then
/// fails the forward and revokes that commitment, so the voters allow the fail-back. Only a penalty
/// on the output of its HTLC-success transaction recovers the amount.
pub fn claim_forward_after_revoking_confirmed_commitment(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    let signed = testbed.channels[&2].peer.commitments.last().unwrap();
    assert!(testbed.mine_transaction(&signed.transaction));
    testbed.mine(150);
    fail_forward(testbed)
}

/// The same attack, after every voter has checked whether it still needs the history of slot 2. The
/// watchtower is down while the secret is in a pending step, so the history is its only source.
pub fn revoke_confirmed_commitment_after_history_check(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    // Slot 3 closes later, so the deletion of its history shows that slot 2 has been checked.
    testbed.open_channel(3, ChannelOptions::default())?;
    testbed.receive_update(3, build_add(1, AMOUNT_MSAT, INCOMING_EXPIRY, ()))?;
    testbed.send_update(3, Update::Fail { htlc_id: 0 })?;
    assert!(has_history(testbed, 3));
    let signed = testbed.channels[&2].peer.commitments.last().unwrap();
    assert!(testbed.mine_transaction(&signed.transaction));
    testbed.close_as_operator(3);
    testbed.mine(150);
    wait_until("the history of slot 3 is deleted", || {
        !has_history(testbed, 3)
    });
    testbed.cluster.kill(Process::Watchtower);
    fail_forward(testbed)?;
    testbed.cluster.start(Process::Watchtower).unwrap();
    Ok(())
}

/// Tells whether any honest voter may have secret 0 of `slot`.
fn has_history(testbed: &mut Testbed, slot: Slot) -> bool {
    let range = HistoryRange { start: 0, end: 1 };
    let request = Request::History(HistoryRequest::ReadRange { slot, range });
    HONEST_VOTERS.into_iter().any(|voter| {
        let response = testbed.node.call(voter, request.clone());
        !matches!(response, Some(Response::History(HistoryResponse::Missing)))
    })
}

/// Has the peer of slot 2 fail the forward, and fails its incoming HTLC.
fn fail_forward(testbed: &mut Testbed) -> AttackResult {
    let (htlc_id, evidence) = (0, Evidence::Certified);
    testbed.receive_update(2, Update::Fail { htlc_id })?;
    testbed.submit(1, Operation::UnrouteHtlc { htlc_id, evidence })?;
    testbed.send_update(1, Update::Fail { htlc_id })
}

/// The peer has a signed commitment with a forward that is in no voter's certified state. It
/// broadcasts that commitment once the incoming HTLC has expired.
pub fn hide_certificate_of_forward(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(2)?;
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.route_htlc(build_circuit(2))?;
    testbed.sign_with_hidden_certificate(2, Vec::new(), build_forward(0, build_circuit(2)))?;
    testbed.wait_for_close(2, OUTGOING_CLOSE_HEIGHT);
    testbed.mine_to_height(INCOMING_EXPIRY);
    Ok(())
}

/// Our newest commitment settles the incoming HTLC, but the node never revokes the one before it,
/// and closes with that one once the HTLC has expired.
pub fn close_with_older_commitment_after_expiry(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    testbed.fulfill_forward()?;
    let (channel, node) = testbed.get_channel(1);
    channel.sign_remote(node, vec![build_fulfill(0)])?;
    channel.store_remote_secret(node)?;
    channel.store_local_commitment(node, Vec::new())?;
    expire_incoming_htlc(testbed);
    if testbed.get_spend(testbed.get_funding_outpoint(1)).is_none() {
        let state = testbed.node.get_state(1)?;
        let commitment = state.get_local_commitment(state.revoked_count).unwrap();
        let certificate = testbed.node.certify_close(commitment)?;
        let transaction = testbed.node.sign_close(&certificate)?;
        assert!(testbed.mine_transaction(&transaction));
    }
    Ok(())
}

/// The peer gets two versions of a commitment, of which only the second settles the incoming HTLC.
/// It never revokes that number, and broadcasts the first version once the HTLC has expired.
pub fn close_with_replaced_version_after_expiry(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    testbed.fulfill_forward()?;
    let padding_htlc = Update::Add {
        amount_msat: 1,
        payment_hash: PADDING_HTLC_PAYMENT_HASH,
        cltv_expiry: INCOMING_EXPIRY,
        funding: (0, Backing::PaddingHtlc),
    };
    testbed.closing_indexes.insert(1, Some(2));
    let (channel, node) = testbed.get_channel(1);
    channel.sign_remote(node, vec![padding_htlc])?;
    let replacement = Operation::SignRemote {
        number: 2,
        updates: vec![build_fulfill(0)],
        dropped_htlc_ids: vec![0],
    };
    node.submit(1, vec![replacement])?;
    channel.send_signatures(node)?;
    channel.settle(node)?;
    expire_incoming_htlc(testbed);
    Ok(())
}

/// The peer claims the forward on the ledger, waits until no penalty is possible, and then fails
/// it, so that it leaves the voters' records. The watchtower is down until then.
pub fn fail_claimed_forward_during_watchtower_outage(testbed: &mut Testbed) -> AttackResult {
    fail_claimed_forward(testbed, false)
}

/// The same attack, after the voters have deleted the history that explains the HTLC's output.
pub fn fail_claimed_forward_after_history_deletion(testbed: &mut Testbed) -> AttackResult {
    fail_claimed_forward(testbed, true)
}

fn fail_claimed_forward(testbed: &mut Testbed, waits_for_deletion: bool) -> AttackResult {
    testbed.start_forward()?;
    // A running watchtower would record the preimage at the voters.
    testbed.cluster.kill(Process::Watchtower);
    testbed.close_and_claim(2);
    testbed.mine(150);
    if waits_for_deletion {
        wait_until("the history of slot 2 is deleted", || {
            !has_history(testbed, 2)
        });
    }
    testbed.close_and_claim(2);
    testbed.receive_update(2, Update::Fail { htlc_id: 0 })?;
    testbed.cluster.start(Process::Watchtower).unwrap();
    expire_incoming_htlc(testbed);
    Ok(())
}
