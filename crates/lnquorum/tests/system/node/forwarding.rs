//! Forwards, refusals and fee updates.

use bitcoin::FeeRate;
use lnquorum_channel::wire::ChannelId;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, Forward, HtlcChange, Resolution};

use super::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT, wait_until};
use super::proxy::Sender;

type ForwardEdit = fn(&mut Forward);

#[tokio::test]
async fn invalid_forwards_are_failed_back_and_block_no_other() {
    let fixture = Fixture::start().await;
    let changes: [(ForwardEdit, HtlcChange); 7] = [
        (|_| {}, HtlcChange::Fulfilled),
        (
            |forward| forward.resolution = Resolution::Fail,
            HtlcChange::Failed,
        ),
        (
            |forward| forward.channel_id = ChannelId([7; 32]),
            HtlcChange::Failed,
        ),
        (|forward| forward.amount_msat += 1, HtlcChange::Failed),
        (|forward| forward.amount_msat = 0, HtlcChange::Failed),
        (|forward| forward.cltv_expiry += 1, HtlcChange::Failed),
        (|forward| forward.cltv_expiry -= 85, HtlcChange::Failed),
    ];
    let mut expected = Vec::new();
    for (change_forward, outcome) in changes.into_iter().cycle().take(21) {
        let mut payment = fixture.build_forward(Resolution::Fulfill).await;
        change_forward(payment.forward.as_mut().unwrap());
        expected.push((fixture.send_payment(payment).await, outcome));
    }
    for (payment_id, outcome) in expected {
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            outcome,
            "payment {payment_id}"
        );
    }
    let [incoming, _] = fixture.wait_until_both_idle(0).await;
    assert_eq!(
        incoming.local_balance_msat,
        PUSH_SAT * 1000 + 3 * FORWARD_MSAT
    );

    let mut unaffordable = fixture.build_forward(Resolution::Fulfill).await;
    unaffordable.amount_msat = PUSH_SAT * 1000;
    unaffordable.forward.as_mut().unwrap().amount_msat = PUSH_SAT * 1000;
    assert_eq!(
        fixture
            .wait_for_outcome(fixture.send_payment(unaffordable).await)
            .await,
        HtlcChange::Failed
    );
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn forward_waits_for_a_channel_that_has_sent_channel_ready() {
    let fixture = Fixture::start().await;
    let channel_id = fixture.fund_from_peer(1).await;
    let [node_ready, peer_ready] = [Sender::Node, Sender::Peer]
        .map(|sender| (fixture.proxy).intercept_message(sender, channel_id, "channel_ready"));
    fixture.ledger.mine(3).await.unwrap();
    node_ready.await.deliver();
    let peer_ready = peer_ready.await;
    let forward_payment = async || {
        let mut payment = fixture.build_forward(Resolution::Fulfill).await;
        payment.forward.as_mut().unwrap().channel_id = channel_id;
        (fixture.wait_for_outcome(fixture.send_payment(payment).await)).await
    };

    // The offer is queued, and cancelled at its timeout.
    assert_eq!(forward_payment().await, HtlcChange::Failed);
    let log = std::fs::read_to_string(fixture.cluster.get_log_path(Process::Node)).unwrap();
    assert!(!log.contains("channel_not_ready"), "{log}");

    peer_ready.deliver();
    fixture.wait_until_idle(channel_id, 0).await;
    assert_eq!(forward_payment().await, HtlcChange::Fulfilled);
}

#[tokio::test]
async fn offer_id_lists_do_not_grow_with_finished_forwards() {
    let fixture = Fixture::start().await;
    for resolution in [Resolution::Fulfill, Resolution::Fail]
        .into_iter()
        .cycle()
        .take(8)
    {
        fixture
            .wait_for_outcome(fixture.send_forward(resolution).await)
            .await;
        fixture.wait_until_both_idle(0).await;
    }
    let slot = fixture.wait_until_idle(fixture.outgoing, 0).await.slot;
    let record = fixture
        .connect_watchtower()
        .await
        .read_record(slot)
        .await
        .unwrap();
    let state = record.certified.unwrap().state.clone();
    let offer_ids = &state.get_channel().unwrap().offer_ids;
    assert_eq!(
        (
            offer_ids.used.len(),
            offer_ids.fulfilled.len(),
            offer_ids.released.len()
        ),
        (0, 0, 1),
        "only the last release may remain"
    );
}

#[tokio::test]
async fn both_funders_update_the_fee() {
    let fixture = Fixture::start_with_anchors().await;
    fixture.deposit_to_wallet(2 * FUNDING_SAT).await;
    let funded = fixture
        .control
        .open_channel(fixture.get_peer_id(1), FUNDING_SAT)
        .await
        .unwrap()
        .channel_id;
    fixture.confirm_channel(funded).await;

    fixture
        .send_action(
            fixture.incoming,
            ChannelAction::UpdateFee {
                feerate_per_kw: 900,
            },
        )
        .await;
    fixture
        .ledger
        .set_min_feerate(FeeRate::from_sat_per_kwu(2_000))
        .await
        .unwrap();
    for (channel_id, feerate_per_kw) in [(fixture.incoming, 900), (funded, 2_000)] {
        wait_until("the new feerate", async || {
            (fixture.describe_peer(channel_id).await.feerate_per_kw == feerate_per_kw).then_some(())
        })
        .await;
        fixture.wait_until_idle(channel_id, 0).await;
    }
    fixture.check_forwarding().await;
}
