//! Each check passes on consistent records, and fails when one value is falsified.

use super::*;
use crate::load::{ChannelHistory, Commit, ForwardRecord};
use lnquorum_testkit::peers::{CommitmentSecrets, PeerSeed, Resolution};

fn to_time(time_s: u64) -> Timestamp {
    Timestamp::default() + Duration::from_secs(time_s)
}

/// One forward of 1,000 msat, fulfilled from channel 0 to channel 1.
fn build_evidence() -> Evidence {
    let build_channel = |node_balance_msat| ChannelEvidence {
        expected_ending: Ending::StaysOpen,
        failure: None,
        initial_node_balance_msat: 5000,
        peer: ChannelSnapshot {
            next_nonce: [0; 66],
            is_usable: true,
            is_idle: true,
            local_number: 2,
            remote_number: 2,
            local_balance_msat: 10_000 - node_balance_msat,
            remote_balance_msat: node_balance_msat,
            htlcs: Vec::new(),
            feerate_per_kw: 253,
            verified_htlc_signature_count: 1,
            secrets: CommitmentSecrets::new(PeerSeed::new(0), false),
        },
        record: Some(ChannelRecord {
            revoked_count: 2,
            peer_secret_count: 2,
            node_balance_msat,
            device_count: 3,
            secret_holder_count: 3,
            ..ChannelRecord::default()
        }),
        is_spent: false,
        is_resolved: false,
        unpunished_output_count: 0,
    };
    let mut channel = ChannelHistory::default();
    channel.record_stored_secrets(2, to_time(1));
    let forward = ForwardRecord {
        scheduled_at: Some(to_time(1)),
        incoming_channel: 0,
        outgoing_channel: 1,
        amount_msat: 1000,
        resolution: Resolution::Fulfill,
        commits: [2, 3, 4, 5].map(|time_s| {
            Some(Commit {
                time: to_time(time_s),
                revoked_number: 1,
                is_fulfilled: true,
            })
        }),
        is_refused: false,
    };
    Evidence {
        threshold: 3,
        history: History {
            forwards: vec![forward],
            channels: vec![channel; 2],
        },
        channels: vec![build_channel(6000), build_channel(4000)],
        outages: Vec::new(),
    }
}

fn get_record(evidence: &mut Evidence) -> &mut ChannelRecord {
    evidence.channels[0].record.as_mut().unwrap()
}

fn get_last_commit(evidence: &mut Evidence) -> &mut Commit {
    evidence.history.forwards[0].commits[3].as_mut().unwrap()
}

fn force_close(evidence: &mut Evidence, commitment_number: u64) {
    evidence.channels[0].expected_ending = Ending::ForceClose;
    evidence.channels[0].is_spent = true;
    get_record(evidence).spent_commitment_number = Some(commitment_number);
}

fn list_findings(edit: impl FnOnce(&mut Evidence)) -> Vec<(&'static str, Category)> {
    let mut evidence = build_evidence();
    edit(&mut evidence);
    check_history(&evidence)
        .into_iter()
        .map(|finding| (finding.promise, finding.category))
        .collect()
}

#[test]
fn consistent_records_pass() {
    assert_eq!(list_findings(|_| {}), []);
    assert_eq!(list_findings(|evidence| force_close(evidence, 2)), []);
    let stall_during_outage = |evidence: &mut Evidence| {
        get_last_commit(evidence).time = to_time(60);
        evidence.outages.push((to_time(6), to_time(58)));
    };
    assert_eq!(list_findings(stall_during_outage), []);
}

#[test]
fn secrets_may_be_absent_only_once_the_channel_is_resolved() {
    let list_without_secrets = |is_resolved| {
        list_findings(|evidence| {
            force_close(evidence, 2);
            evidence.channels[0].is_resolved = is_resolved;
            get_record(evidence).secret_holder_count = 0;
        })
    };
    assert_eq!(
        list_without_secrets(false),
        [("P5", Category::LostUpdates(1))]
    );
    assert_eq!(list_without_secrets(true), []);
}

#[test]
fn each_broken_promise_is_found() {
    use Category::*;
    type Edit = fn(&mut Evidence);
    let cases: [(&str, Category, Edit); 17] = [
        ("P1", Violation, |evidence| force_close(evidence, 1)),
        ("P1", Violation, |evidence| {
            get_record(evidence).has_conflict = true
        }),
        ("P2", FailedChannel, |evidence| {
            evidence.channels[0].expected_ending = Ending::ForceClose
        }),
        ("P3", LostUpdates(2), |evidence| {
            evidence.channels[0].record = None
        }),
        ("P3", LostUpdates(2), |evidence| {
            get_record(evidence).revoked_count = 0
        }),
        ("P3", LostUpdates(1), |evidence| {
            get_record(evidence).device_count = 2
        }),
        ("P4", FailedChannel, |evidence| {
            evidence.channels[0].is_spent = true
        }),
        ("P4", FailedChannel, |evidence| {
            evidence.channels[0].failure = Some("error".into())
        }),
        ("P4", FailedChannel, |evidence| {
            evidence.channels[0].peer.is_usable = false
        }),
        ("P5", LostUpdates(1), |evidence| {
            get_record(evidence).peer_secret_count = 1
        }),
        ("P5", LostUpdates(1), |evidence| {
            get_record(evidence).wrong_secret_count = 1
        }),
        ("P5", LostUpdates(1), |evidence| {
            get_record(evidence).secret_holder_count = 2
        }),
        ("P6", Violation, |evidence| {
            get_record(evidence).node_balance_msat = 5000
        }),
        ("P6", Violation, |evidence| {
            get_last_commit(evidence).is_fulfilled = false;
            evidence.channels[0].initial_node_balance_msat = 6000;
        }),
        ("P6", UnpunishedBreach, |evidence| {
            evidence.channels[0].unpunished_output_count = 1
        }),
        ("P8", FailedChannel, |evidence| {
            evidence.history.forwards[0].commits[3] = None
        }),
        ("P8", Violation, |evidence| {
            get_last_commit(evidence).time = to_time(60)
        }),
    ];
    for (index, (promise, category, edit)) in cases.into_iter().enumerate() {
        assert_eq!(list_findings(edit), [(promise, category)], "case {index}");
    }
}
