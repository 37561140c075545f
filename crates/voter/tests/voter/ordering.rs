//! Requests of one slot run in order, and delay no other slot.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};

use lnquorum_protocol::{Context, Missing, Progress, Refusal, Reply, Request, Response, Voter};
use lnquorum_voter::Interceptor;

use crate::fixture::{Fixture, Link};

/// Blocks the first request of slot 1 until the test joins the barrier. Slot 2 answers "not yet"
/// until then, slot 3 always does, and slot 5 lacks another slot each time.
struct BlockedSlot {
    barrier: Barrier,
    is_released: AtomicBool,
    refusal_count: AtomicUsize,
}

struct Script(Arc<BlockedSlot>);

impl Interceptor for Script {
    fn start_request(&self, voter: &Voter, request: Request, context: &mut Context) -> Progress {
        match (request.slot(), self.0.is_released.load(Ordering::SeqCst)) {
            (Some(1), false) => {
                self.0.barrier.wait();
                self.0.is_released.store(true, Ordering::SeqCst);
            }
            (Some(2), false) | (Some(3), _) => {
                self.0.refusal_count.fetch_add(1, Ordering::SeqCst);
                return Reply::from(Response::Refused(Missing::State(1).into())).into();
            }
            (Some(5), _) => {
                let count = self.0.refusal_count.fetch_add(1, Ordering::SeqCst);
                let refusal = Response::Refused(Missing::State(100 + count as u32).into());
                return Reply::from(refusal).into();
            }
            _ => {}
        }
        voter.start_request(request, context)
    }
}

fn create_script() -> Arc<BlockedSlot> {
    Arc::new(BlockedSlot {
        barrier: Barrier::new(2),
        is_released: false.into(),
        refusal_count: 0.into(),
    })
}

#[tokio::test]
async fn blocked_request_delays_only_its_slot_and_those_that_need_it() {
    let (mut fixture, script) = (Fixture::new(), create_script());
    let _voter = fixture.start_voter(Script(script.clone()));
    let mut node = Link::accept(&mut fixture.node).await;
    let slots = [(10, 1), (11, 1), (20, 2), (21, 2), (40, 4)];
    node.send_requests(slots.map(|(id, slot)| (id, Request::GetRecord(slot))))
        .await;
    assert_eq!(node.receive_id().await, 40);
    script.barrier.wait();
    for expected_id in [10, 11, 20, 21] {
        let (id, response) = node.receive_response().await.unwrap();
        assert_eq!(id, expected_id);
        assert!(matches!(response, Response::Record(_)));
    }
}

#[tokio::test]
async fn request_that_lacks_a_slot_is_retried_only_once() {
    let (mut fixture, script) = (Fixture::new(), create_script());
    let _voter = fixture.start_voter(Script(script.clone()));
    let response = Link::accept(&mut fixture.node)
        .await
        .call(Request::GetRecord(3))
        .await;
    assert_eq!(
        response,
        Some(Response::Refused(Refusal::NotYet(Missing::State(1))))
    );
    assert_eq!(script.refusal_count.load(Ordering::SeqCst), 2);
}

#[tokio::test]
async fn request_waits_for_a_bounded_number_of_slots() {
    let mut fixture = Fixture::new();
    let _voter = fixture.start_voter(Script(create_script()));
    let mut node = Link::accept(&mut fixture.node).await;
    assert_eq!(
        node.call(Request::GetRecord(5)).await,
        Some(Response::Refused(Refusal::NotYet(Missing::State(108))))
    );
}

#[tokio::test]
async fn key_that_exhausts_its_budget_delays_no_other_key_and_loses_nothing() {
    const REQUEST_COUNT: u64 = 50_000;
    let (mut fixture, script) = (Fixture::new(), create_script());
    let _voter = fixture.start_voter(Script(script.clone()));
    let mut node = Link::accept(&mut fixture.node).await;
    let first = (REQUEST_COUNT, Request::GetRecord(4));
    node.send_requests(
        [first]
            .into_iter()
            .chain((0..REQUEST_COUNT).map(|id| (id, Request::GetRecord(1)))),
    )
    .await;
    assert_eq!(node.receive_id().await, REQUEST_COUNT);
    assert_eq!(
        Link::accept(&mut fixture.watchtower)
            .await
            .get_settings_version()
            .await,
        0
    );
    script.barrier.wait();
    for expected_id in 0..REQUEST_COUNT {
        assert_eq!(node.receive_id().await, expected_id);
    }
}
