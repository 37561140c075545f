//! A voter that keeps idle states only on its disk answers like one that has them in memory.

use lnquorum_protocol::{
    IncomingHtlcId, RecordKey, ReportRequest, Request, Response, StateSource, Update, Voter,
};
use lnquorum_testkit::script::{DiskReader, InProcessCluster, build_add, build_preimage};

use crate::life_cycle::open_channel;
use crate::offer_statements::start_cluster;

/// Returns the answers of voter 0 that cover all slots, and restore none. They are encoded, because
/// a state that the caller holds is not evicted.
fn read_all_slots(cluster: &InProcessCluster) -> Vec<u8> {
    let mut host = cluster.hosts[0].lock();
    let sender = host.core.identity().public_identity();
    let request = ReportRequest {
        first_slot: 0,
        has_lost_state: true,
        ..ReportRequest::for_amendments(0)
    };
    let Some(Response::Report(report)) = host.call(sender, Request::GetReport(request)) else {
        panic!("expected a report");
    };
    let answers = (
        host.call(sender, Request::GetOverview).unwrap(),
        host.call(sender, Request::GetOwnRecords(0)).unwrap(),
        report.statement.slots.clone(),
    );
    borsh::to_vec(&answers).unwrap()
}

fn store_states(cluster: &InProcessCluster) {
    let host = &mut *cluster.hosts[0].lock();
    host.core.checkpoint_states();
    host.disk.apply_writes(host.core.take_writes());
}

/// Restarts voter 0 with a limit of 0 resident states.
fn reload_with_eviction(cluster: &InProcessCluster) {
    let mut host = cluster.hosts[0].lock();
    let disk = std::mem::take(&mut host.disk);
    host.reboot();
    (host.core).set_record_reader(Box::new(DiskReader(disk.records.clone())));
    host.core.limit_resident_states(0);
    for (key, value) in &disk.records {
        match borsh::from_slice(key).unwrap() {
            RecordKey::Certified(slot) => host.core.load_states(vec![(slot, value.clone())]),
            _ => host.core.load_record(value),
        }
        .unwrap();
    }
    host.core.finish_loading().unwrap();
    host.disk = disk;
}

/// Tells whether `voter` has the state of `slot` in memory. It cannot read its disk afterward.
fn is_resident(voter: &mut Voter, slot: u32) -> bool {
    voter.set_record_reader(Box::new(DiskReader::default()));
    voter.get_certified(slot).is_some()
}

#[test]
fn evicted_states_change_no_answer_and_take_further_steps() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channels = [1, 2].map(|slot| open_channel(&cluster, node, slot));
    (channels[0].receive_updates(node, vec![build_add(0, 2_000_000, 400, ())])).unwrap();
    assert!(!cluster.hosts[0].lock().evict_idle_states());
    store_states(&cluster);
    let expected = read_all_slots(&cluster);
    assert!(cluster.hosts[0].lock().evict_idle_states());
    assert_eq!(read_all_slots(&cluster), expected);

    (channels[0].receive_updates(node, vec![build_add(1, 2_000_000, 400, ())])).unwrap();
    let voter = &mut cluster.hosts[0].lock().core;
    assert_eq!([1, 2].map(|slot| is_resident(voter, slot)), [true, false]);
    assert_eq!(
        voter.get_certified(1).unwrap().state,
        node.get_state(1).unwrap()
    );
}

#[test]
fn loading_evicts_no_state_that_a_later_record_needs() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channels = [1, 2, 3].map(|slot| open_channel(&cluster, node, slot));
    store_states(&cluster);
    (channels[0].receive_updates(node, vec![build_add(0, 2_000_000, 400, ())])).unwrap();
    node.force_close(2).unwrap();
    let expected = read_all_slots(&cluster);

    reload_with_eviction(&cluster);
    assert_eq!(read_all_slots(&cluster), expected);
    let voter = &mut cluster.hosts[0].lock().core;
    assert_eq!(
        [1, 2, 3].map(|slot| is_resident(voter, slot)),
        [true, true, false]
    );
}

#[test]
fn recorded_preimage_prevents_eviction_only_until_its_htlc_ends() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let (htlc_id, preimage) = (0, build_preimage(0));
    let [_, mut settled] = [1, 2].map(|slot| {
        let mut channel = open_channel(&cluster, node, slot);
        (channel.receive_updates(node, vec![build_add(0, 2_000_000, 400, ())])).unwrap();
        let parts = vec![IncomingHtlcId { slot, htlc_id }];
        let response = node.call(0, Request::RecordPaymentPreimage { preimage, parts });
        assert_eq!(response, Some(Response::Recorded));
        channel
    });
    (settled.send_updates(node, vec![Update::Fulfill { htlc_id, preimage }])).unwrap();
    store_states(&cluster);
    let expected = read_all_slots(&cluster);

    let evict_states: [fn(&InProcessCluster); 2] = [
        |cluster| assert!(cluster.hosts[0].lock().evict_idle_states()),
        reload_with_eviction,
    ];
    for evict_states in evict_states {
        evict_states(&cluster);
        assert_eq!(read_all_slots(&cluster), expected);
        let voter = &mut cluster.hosts[0].lock().core;
        assert_eq!([1, 2].map(|slot| is_resident(voter, slot)), [true, false]);
    }
}
