//! Steps that almost fill a frame, so that no response could carry them.

use std::sync::Arc;

use lnquorum_crypto::{Point, TermPoints};
use lnquorum_protocol::{
    Operation, PointEvidence, Refusal, Request, Slot, TermStatement, count_encoded_bytes,
};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{Coordinator, Counterparty, PreparedStep};
use lnquorum_transport::MAX_FRAME_BYTES;

use super::Testbed;

/// Proposes the step that `build_step` returns for as many items of `item_bytes` as fit in a frame,
/// and asserts that no honest voter records it.
fn propose_largest_step(
    node: &mut Coordinator,
    item_bytes: usize,
    build_step: impl Fn(&Coordinator, usize) -> PreparedStep,
) {
    let request = Request::Propose {
        step: build_step(node, 0).signed,
        outputs: None,
        statements: Arc::default(),
        decision: None,
    };
    let free_bytes = MAX_FRAME_BYTES - count_encoded_bytes(&vec![(0u64, request)]);
    let refusals = node
        .collect_votes(&build_step(node, free_bytes / item_bytes))
        .refusals;
    let too_large =
        (refusals.iter()).filter(|(_, refusal)| matches!(refusal, Refusal::TooLarge { .. }));
    assert_eq!(
        too_large.count(),
        node.list_honest_targets().len(),
        "{refusals:?}"
    );
}

/// Prepares an `Open` of the reserved `slot` with `commitment_count` items of padding.
pub fn prepare_padded_opening(
    node: &Coordinator,
    slot: Slot,
    commitment_count: usize,
) -> PreparedStep {
    let opening =
        Counterparty::build_padded_opening(&node.get_state(slot).unwrap(), commitment_count);
    node.prepare_step(slot, vec![opening])
}

/// Reserves `slot` and proposes an `Open` that is valid but for its size.
pub fn propose_oversized_opening(node: &mut Coordinator, slot: Slot) {
    node.reserve_slot(slot).unwrap();
    propose_largest_step(
        node,
        Counterparty::PADDING_ITEM_BYTES,
        |node, commitment_count| prepare_padded_opening(node, slot, commitment_count),
    );
}

fn assert_close_returns_our_balance(testbed: &Testbed, slot: Slot) {
    let outputs = testbed.close_as_watchtower(slot).transaction.output;
    assert!(
        outputs
            .iter()
            .any(|output| output.value.to_sat() == 5_000_000)
    );
}

#[test]
fn channel_closes_after_restart_despite_an_oversized_step_on_another_slot() {
    let mut testbed = Testbed::start();
    let channel = testbed.open_channel();
    testbed.mine(3);
    propose_oversized_opening(&mut testbed.node, 9);
    for voter in [0, 1, 2].map(Process::Voter) {
        testbed.cluster.restart(voter).unwrap();
    }
    assert_close_returns_our_balance(&testbed, channel.slot);
}

/// One lying device signs an oversized `TermStatement`, which goes into the evidence of a valid
/// `RevokeLocal`.
#[test]
fn channel_closes_despite_an_oversized_dispute_statement() {
    let mut testbed = Testbed::start();
    let mut channel = testbed.open_channel();
    testbed.mine(3);
    let (byzantine_voter, slot) = (testbed.create_colluder(0), channel.slot);
    let node = &mut testbed.node;
    channel.store_local_commitment(node, Vec::new()).unwrap();
    let revocation = node.build_revocation(slot).unwrap();
    let point = Point::from_secret(&[1; 32]).unwrap();
    propose_largest_step(node, count_encoded_bytes(&point), |node, point_count| {
        let mut operation = revocation.clone();
        let Operation::RevokeLocal { next_point, .. } = &mut operation else {
            unreachable!()
        };
        let points = TermPoints(vec![point; point_count]);
        let statement = byzantine_voter.attest(TermStatement {
            slot,
            number: 2,
            points,
        });
        next_point.evidence = PointEvidence::Disputes(vec![statement]);
        node.prepare_step(slot, vec![operation])
    });
    assert_close_returns_our_balance(&testbed, slot);
}
