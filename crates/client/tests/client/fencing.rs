//! Several processes with the node's key.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{Client, ClientError, MemoryLog, StepRequest};
use lnquorum_protocol::{
    Act, Operation, PAYMENT_SLOT, Payment, Request, Response, Route, SignedEpoch,
};
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{HEIGHT, TestCluster, measure, wait_until};

/// Makes only `voters` receive requests.
fn set_reachable(cluster: &TestCluster, voters: &[u8]) {
    for voter in 0..cluster.cluster.voters().len() as u8 {
        cluster.lock_host(voter).drops_requests = !voters.contains(&voter);
    }
}

/// Starts a process with an empty log, and does not wait for it.
async fn start_process(cluster: &TestCluster) -> Client {
    let options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
    cluster.start_client(options).await
}

fn reconnect_voters(cluster: &TestCluster, client: &Client, voters: &[u8]) {
    set_reachable(cluster, voters);
    (voters.iter()).for_each(|&voter| cluster.connect_node(client, voter));
}

fn build_request(slot: u32, operations: Vec<Operation>) -> StepRequest {
    StepRequest {
        slot,
        operations,
        note: Vec::new(),
        peer_nonce: None,
    }
}

/// Sends `request` to `voters` only, and stops `client`.
async fn crash_during_step(
    cluster: &TestCluster,
    client: &Client,
    request: StepRequest,
    voters: &[u8],
) {
    set_reachable(cluster, voters);
    let step = timeout(Duration::from_millis(100), client.submit(request));
    step.await.unwrap_err();
    client.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn replaced_process_gets_no_vote_and_requests_no_close() {
    let (cluster, _, old) = start_with_channel(2).await;
    // The old process does not learn of the takeover from its status polls.
    for voter in 0..7 {
        cluster.set_hook(voter, |request, response| match (request, response) {
            (Request::GetStatus, Response::Refused(_)) => None,
            (_, response) => Some(response),
        });
    }
    // Two voters miss the takeover, and would accept anything from the old process.
    set_reachable(&cluster, &[0, 1, 2, 3, 4]);
    // With a later clock the first bid wins, so the hook drops no poll of the new process.
    let mut options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
    options.start_time += Duration::from_secs(1000);
    let client = cluster.start_client(options).await;
    let ((), takeover_time) = measure(wait_until(|| client.is_available())).await;
    assert!(
        takeover_time < Duration::from_millis(500),
        "{takeover_time:?}"
    );
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    let (close, step) = tokio::join!(
        old.client.force_close(old.slot),
        old.submit(vec![Operation::CancelTicket(1000)], None)
    );
    assert!(close.unwrap_err().is_retryable());
    assert_eq!(step.unwrap_err(), ClientError::Fenced);
    assert_eq!(
        old.client.resume_slot(old.slot).await.unwrap_err(),
        ClientError::Fenced
    );
    for voter in 0..7 {
        let record = cluster.read_record(voter, old.slot);
        assert!(record.close_request.is_none());
        assert!(voter >= 5 || record.pending.is_empty());
    }
    TestChannel { client, ..old }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn fence_outlasts_the_successor_and_every_disk_with_two_byzantine_voters() {
    for keeps_disk in [true, false] {
        let (cluster, _, old) = start_with_channel(2).await;
        (0..7).for_each(|voter| drop(old.client.connect_voter(voter)));
        let client = cluster.start_node(&Arc::default()).await;
        let new = TestChannel { client, ..old };
        new.run_update().await;
        sleep(Duration::from_secs(1)).await;
        new.client.shut_down().await;
        for voter in 0..7 {
            cluster.crash_voter(voter, keeps_disk);
            (1..5).for_each(|offset| cluster.relay_report((voter + offset) % 7, voter));
        }
        for byzantine_voter in [0, 1] {
            cluster.set_hook(byzantine_voter, |request, response| match request {
                Request::ClaimEpoch(claim) => Some(Response::Epoch(claim.clone())),
                _ => Some(response),
            });
        }
        (0..7).for_each(|voter| cluster.connect_node(&old.client, voter));
        assert_eq!(old.client.confirm_epoch().await, Err(ClientError::Fenced));
        assert!(!old.client.is_available());
    }
}

#[tokio::test(start_paused = true)]
async fn byzantine_voters_cannot_invent_a_takeover() {
    let cluster = TestCluster::new(2);
    for byzantine_voter in [0, 1] {
        cluster.set_hook(byzantine_voter, |_, response| match response {
            Response::Epoch(claim) => {
                let mut forged = SignedEpoch::clone(&claim);
                forged.epoch.number = u64::MAX;
                Some(Response::Epoch(Arc::new(forged)))
            }
            response => Some(response),
        });
    }
    let client = cluster.start_node(&Arc::default()).await;
    client.confirm_epoch().await.unwrap();
    let voters = client.get_health().voters;
    assert!(voters[0].fault_count > 0 && voters[2].fault_count == 0);
    assert!(client.is_available() && !client.is_fenced());
}

#[tokio::test(start_paused = true)]
async fn one_of_several_processes_wins_whatever_their_clocks() {
    let (cluster, _, old) = start_with_channel(2).await;
    let mut clients = Vec::new();
    for _ in 0..3 {
        let mut options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
        options.start_time -= Duration::from_secs(1000);
        clients.push(cluster.start_client(options).await);
    }
    sleep(Duration::from_secs(5)).await;
    assert!(old.client.is_fenced());
    clients.retain(|client| !client.is_fenced());
    let [client] = clients.try_into().ok().expect("one process must remain");
    TestChannel { client, ..old }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn third_process_completes_the_only_step_that_can_be_certified() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let build_step = |ticket| build_request(channel.slot, vec![Operation::CancelTicket(ticket)]);
    crash_during_step(&cluster, &channel.client, build_step(1000), &[5, 6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4]);
    let second = start_process(&cluster).await;
    wait_until(|| second.is_available()).await;
    crash_during_step(&cluster, &second, build_step(2000), &[0, 1, 2]).await;

    // This quorum reports the first step twice and the second once.
    set_reachable(&cluster, &[0, 3, 4, 5, 6]);
    let third = start_process(&cluster).await;
    wait_until(|| third.is_available()).await;
    let error = third.resume_slot(channel.slot).await.unwrap_err();
    assert!(matches!(error, ClientError::Unavailable(_)), "{error}");
    reconnect_voters(&cluster, &third, &[0, 1, 2, 3, 4, 5, 6]);
    sleep(Duration::from_secs(15)).await;
    let state = third.resume_slot(channel.slot).await.unwrap().state;
    assert_eq!(state.get_channel().unwrap().tickets.released, [2000]);
}

#[tokio::test(start_paused = true)]
async fn without_witnesses_the_lock_of_one_late_device_is_respected() {
    let (cluster, _, channel) = start_with_channel(0).await;
    let step = build_request(channel.slot, vec![Operation::CancelTicket(1000)]);
    crash_during_step(&cluster, &channel.client, step, &[4]).await;
    set_reachable(&cluster, &[0, 1, 2, 3]);
    let client = start_process(&cluster).await;
    client.wait_until_recovered().await;
    reconnect_voters(&cluster, &client, &[0, 1, 2, 3, 4]);
    wait_until(|| client.is_available()).await;
    let state = client.resume_slot(channel.slot).await.unwrap().state;
    assert_eq!(state.get_channel().unwrap().tickets.released, [1000]);
    TestChannel { client, ..channel }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn lock_of_connected_voters_outside_the_first_quorum_of_reports_is_respected() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let step = build_request(channel.slot, vec![Operation::CancelTicket(1000)]);
    crash_during_step(&cluster, &channel.client, step, &[5, 6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    let client = cluster.start_node(&Arc::default()).await;
    let state = client.resume_slot(channel.slot).await.unwrap().state;
    assert_eq!(state.get_channel().unwrap().tickets.released, [1000]);
}

#[tokio::test(start_paused = true)]
async fn unreported_step_that_restarted_voters_have_locked_on_is_finished() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let build_step = |ticket| build_request(channel.slot, vec![Operation::CancelTicket(ticket)]);
    crash_during_step(&cluster, &channel.client, build_step(1000), &[6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5]);
    let client = start_process(&cluster).await;
    wait_until(|| client.is_available()).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    for voter in 0..5 {
        cluster.crash_voter(voter, true);
        for reporter in (0..7).rev().filter(|&reporter| reporter != voter).take(4) {
            cluster.relay_report(reporter, voter);
        }
    }
    reconnect_voters(&cluster, &client, &[0, 1, 2, 3, 4, 5, 6]);
    sleep(Duration::from_secs(15)).await;
    client.submit(build_step(2000)).await.unwrap_err();
    let state = client.resume_slot(channel.slot).await.unwrap().state;
    assert_eq!(state.get_channel().unwrap().tickets.released, [1000]);
    TestChannel { client, ..channel }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn logged_route_whose_ticket_the_other_node_used_up_is_abandoned() {
    let (cluster, log, channel) = start_with_channel(2).await;
    let payment = Payment {
        payment_hash: [9; 32],
        amount_msat: 1000,
        fee_limit_msat: 0,
    };
    let route = Route {
        slot: channel.slot,
        ticket: 1000,
        amount_msat: 1000,
        cltv_expiry: HEIGHT + 100,
    };
    let operations = vec![
        Operation::AddPayment(Box::new(Arc::unwrap_or_clone(
            cluster.approve_act(Act::Pay(payment)),
        ))),
        Operation::RoutePayment {
            payment_hash: payment.payment_hash,
            route,
        },
    ];
    crash_during_step(
        &cluster,
        &channel.client,
        build_request(PAYMENT_SLOT, operations),
        &[],
    )
    .await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    let other = cluster.start_node(&Arc::<MemoryLog>::default()).await;
    let raise_floor = build_request(channel.slot, vec![Operation::RaiseTicketFloor(2000)]);
    other.submit(raise_floor).await.unwrap();

    let client = cluster.start_node(&log).await;
    let state = client.resume_slot(PAYMENT_SLOT).await.unwrap().state;
    assert!(state.payments.find_entry(&payment.payment_hash).is_none());
}
