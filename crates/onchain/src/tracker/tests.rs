use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::{TxIn, transaction::Version};
use futures::future::BoxFuture;
use lnquorum_ledger::{ChainTrackerConfig, RpcClient, RpcTransport};

use super::snapshot::InputState;
use super::*;

const CONFIRMATION_DEPTH: u32 = 3;
const RESTORATIONS: [Restoration; 3] = [
    Restoration::Allowed,
    Restoration::Deferred,
    Restoration::Denied,
];
const CONFLICT_POLICIES: [ConflictPolicy; 2] = [ConflictPolicy::Yield, ConflictPolicy::Replace];

/// 0 and 1 are the tracked versions.
fn build_txid(index: u8) -> Txid {
    Txid::hash(&[index])
}

fn build_spent(txid_index: Option<u8>, depth: u32) -> InputState {
    let txid = txid_index.map(build_txid);
    InputState::Spent { txid, depth }
}

fn build_unknown() -> InputState {
    InputState::Unknown(RpcError::Unreachable("timeout".into()))
}

fn decide(states: &[InputState], restoration: Restoration, policy: ConflictPolicy) -> Action {
    let outpoints =
        Vec::from_iter((0..states.len() as u32).map(|vout| OutPoint::new(build_txid(9), vout)));
    let snapshot = ChainSnapshot {
        inputs: outpoints.iter().copied().zip(states.to_vec()).collect(),
        ..ChainSnapshot::default()
    };
    let txids = [0, 1].map(build_txid);
    let status = snapshot.compute_status(&outpoints, |txid| txids.contains(&txid));
    decide_action(&status, &txids, restoration, policy, CONFIRMATION_DEPTH)
}

/// Calls `check` with each pair of input states that has no version in the ledger, and each policy.
fn check_all_pairs(check: impl Fn(&[InputState], Restoration, ConflictPolicy, Action)) {
    let states = [
        build_unknown(),
        InputState::NotInMempool,
        InputState::Unspent,
        build_spent(Some(2), 0),
        build_spent(Some(2), CONFIRMATION_DEPTH - 1),
        build_spent(None, CONFIRMATION_DEPTH - 1),
        build_spent(Some(2), CONFIRMATION_DEPTH),
        build_spent(None, CONFIRMATION_DEPTH),
    ];
    for first in &states {
        for second in &states {
            let pair = [first.clone(), second.clone()];
            for restoration in RESTORATIONS {
                for policy in CONFLICT_POLICIES {
                    check(
                        &pair,
                        restoration,
                        policy,
                        decide(&pair, restoration, policy),
                    );
                }
            }
        }
    }
}

fn find_max_depth(states: &[InputState]) -> Option<u32> {
    let depths = states.iter().filter_map(|state| match state {
        InputState::Spent { depth, .. } => Some(*depth),
        _ => None,
    });
    depths.max()
}

#[test]
fn version_in_mempool_is_announced_whatever_its_owner_allows() {
    for restoration in RESTORATIONS {
        let first_index = usize::from(restoration != Restoration::Allowed);
        for policy in CONFLICT_POLICIES {
            let action = decide(&[build_spent(Some(1), 0)], restoration, policy);
            assert_eq!(action, Action::Submit(first_index..2));
        }
    }
}

#[test]
fn confirmed_version_is_tracked_until_confirmation_depth() {
    for (depth, expected) in [(2, Action::AwaitBlock), (3, Action::Remove)] {
        for restoration in RESTORATIONS {
            let states = [build_spent(Some(0), depth)];
            assert_eq!(
                decide(&states, restoration, ConflictPolicy::Replace),
                expected
            );
        }
    }
}

#[test]
fn evicted_spend_is_submitted_only_if_allowed_and_if_it_replaces_nothing_that_it_yields_to() {
    check_all_pairs(|states, restoration, policy, action| {
        let is_free = |state: &_| matches!(state, InputState::Unspent | InputState::NotInMempool);
        let expected = restoration == Restoration::Allowed
            && match policy {
                ConflictPolicy::Yield => states.iter().all(is_free),
                ConflictPolicy::Replace => find_max_depth(states) <= Some(0),
            };
        let is_submitted = action == Action::Submit(0..2);
        assert_eq!(
            is_submitted, expected,
            "{states:?} {restoration:?} {policy:?}"
        );
    });
}

#[test]
fn failed_or_incomplete_read_removes_no_spend() {
    check_all_pairs(|states, restoration, policy, action| {
        let is_unspent = |state: &_| matches!(state, InputState::Unspent);
        let is_known_missing = states.iter().all(is_unspent) || find_max_depth(states) == Some(0);
        let expected = find_max_depth(states) == Some(CONFIRMATION_DEPTH)
            || restoration == Restoration::Denied && is_known_missing;
        let is_removed = action == Action::Remove;
        assert_eq!(
            is_removed, expected,
            "{states:?} {restoration:?} {policy:?}"
        );
    });
}

#[derive(Debug)]
struct SilentTransport;

impl RpcTransport for SilentTransport {
    fn exchange(&self, _: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(std::future::pending())
    }
}

#[tokio::test(start_paused = true)]
async fn announced_spend_does_not_displace_a_restored_one() {
    let rpc = RpcClient::with_transport(Arc::new(SilentTransport));
    let tracker = Tracker::new(
        ChainTracker::start(rpc, ChainTrackerConfig::default()),
        || CONFIRMATION_DEPTH,
    );
    let steps = [
        (Restoration::Denied, true),
        (Restoration::Denied, true),
        (Restoration::Allowed, true),
        (Restoration::Denied, false),
        (Restoration::Allowed, true),
    ];
    for (lock_time, (restoration, is_tracked)) in (0..).zip(steps) {
        let transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::from_consensus(lock_time),
            input: vec![TxIn::default()],
            output: Vec::new(),
        };
        let txid = transaction.compute_txid();
        let spend = TrackedSpend::new(transaction, ConflictPolicy::Yield, Arc::new(restoration));
        tracker.adopt_spend(spend).await;
        assert_eq!(tracker.is_tracked(txid), is_tracked, "step {lock_time}");
    }
}
