//! No response leaves before the writes behind it are durable.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use lnquorum_protocol::{Context, Progress, Request, Response, Voter};
use lnquorum_storage::{Batch, StorageError, Store};
use lnquorum_voter::{Interceptor, PassThrough, RECORD_TABLE, STORE_DIRECTORY, VoterError};

use crate::fixture::{Fixture, Link};

struct SlowDisk {
    commit_count: Arc<AtomicUsize>,
}

impl Interceptor for SlowDisk {
    fn commit_batch(&self, store: &Store, batch: Batch) -> Result<(), StorageError> {
        std::thread::sleep(Duration::from_millis(100));
        store.commit(batch)?;
        self.commit_count.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }
}

/// Commits once the test waits for the barrier too.
struct StalledDisk(Arc<Barrier>);

impl Interceptor for StalledDisk {
    fn commit_batch(&self, store: &Store, batch: Batch) -> Result<(), StorageError> {
        self.0.wait();
        store.commit(batch)
    }
}

struct FullDisk;

impl Interceptor for FullDisk {
    fn commit_batch(&self, _: &Store, _: Batch) -> Result<(), StorageError> {
        Err(StorageError::DiskFull("records.db".into()))
    }
}

struct Panicking;

impl Interceptor for Panicking {
    fn start_request(&self, _: &Voter, _: Request, _: &mut Context) -> Progress {
        panic!("injected by the test");
    }
}

#[tokio::test]
async fn reads_need_no_sync_and_never_show_an_unsynced_write() {
    let (mut fixture, commit_count) = (Fixture::new(), Arc::new(AtomicUsize::new(0)));
    let voter = fixture.start_voter(SlowDisk {
        commit_count: commit_count.clone(),
    });
    let mut node = Link::accept(&mut fixture.node).await;
    let mut watchtower = Link::accept(&mut fixture.watchtower).await;
    assert_eq!(watchtower.get_settings_version().await, 0);
    assert_eq!(commit_count.load(Ordering::SeqCst), 0);

    node.send_requests([(7, fixture.build_amendment(|_| {}))])
        .await;
    while watchtower.get_settings_version().await == 0 {}
    assert_eq!(commit_count.load(Ordering::SeqCst), 1);
    assert_eq!(node.receive_response().await, Some((7, Response::Recorded)));

    voter.stop().unwrap();
    let _voter = fixture.start_voter(PassThrough);
    assert_eq!(
        Link::accept(&mut fixture.node)
            .await
            .get_settings_version()
            .await,
        1
    );
}

#[tokio::test]
async fn voter_is_not_silent_during_a_stalled_sync() {
    let (mut fixture, barrier) = (Fixture::new(), Arc::new(Barrier::new(2)));
    let _voter = fixture.start_voter(StalledDisk(barrier.clone()));
    let mut node = Link::accept(&mut fixture.node).await;
    let mut silence = node.connection.receiver.subscribe_silence();
    node.send_requests([(7, fixture.build_amendment(|_| {}))])
        .await;
    // Without heartbeats the link would be silent after this time, and stay so.
    let early_response =
        tokio::time::timeout(Duration::from_secs(2), node.receive_response()).await;
    let is_heard = tokio::select! {
        result = silence.wait_for(|is_silent| !is_silent) => result.is_ok(),
        _ = node.receive_response() => false,
    };
    barrier.wait();
    assert!(early_response.is_err() && is_heard);
    assert_eq!(node.receive_response().await, Some((7, Response::Recorded)));
}

#[tokio::test]
async fn failed_write_stops_the_voter_without_a_response() {
    let mut fixture = Fixture::new();
    let voter = fixture.start_voter(FullDisk);
    let mut node = Link::accept(&mut fixture.node).await;
    assert_eq!(node.call(fixture.build_amendment(|_| {})).await, None);
    assert!(
        voter
            .wait_for_failure()
            .to_string()
            .starts_with("the disk is full")
    );
}

#[tokio::test]
async fn panic_in_a_worker_stops_the_voter() {
    let mut fixture = Fixture::new();
    let voter = fixture.start_voter(Panicking);
    assert_eq!(
        Link::accept(&mut fixture.node)
            .await
            .call(Request::GetStatus)
            .await,
        None
    );
    assert!(matches!(
        voter.wait_for_failure(),
        VoterError::Panicked("worker")
    ));
}

#[tokio::test]
async fn undecodable_record_stops_the_start() {
    let fixture = Fixture::new();
    let mut batch = Batch::default();
    batch.put(RECORD_TABLE, [0], [1, 0xff]);
    Store::open(fixture.directory.data_directory.join(STORE_DIRECTORY))
        .unwrap()
        .commit(batch)
        .unwrap();
    assert!(
        fixture
            .start_voter(PassThrough)
            .wait_for_failure()
            .to_string()
            .contains("corrupt record")
    );
}
