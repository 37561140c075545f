//! Mutual closes in both roles, with the wallet's balance checked to the satoshi.

use lnquorum_node::control::ChannelPhase;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, HtlcChange, Resolution};

use super::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT};
use super::proxy::Sender;

/// A closing transaction at the ledger's 1 sat/vB, rounded up.
const MAX_CLOSING_FEE_SAT: u64 = 160;

#[tokio::test]
async fn operator_closes_all_channels_once_their_htlcs_are_settled() {
    let fixture = Fixture::start().await;
    let deposit_sat = 2 * FUNDING_SAT;
    fixture.deposit_to_wallet(deposit_sat).await;
    let funded = fixture
        .control
        .open_channel(fixture.get_peer_id(1), FUNDING_SAT)
        .await
        .unwrap();
    fixture.confirm_channel(funded.channel_id).await;
    let mut payment = fixture.build_forward(Resolution::Hold).await;
    let routing_fee_sat = 11;
    payment.amount_msat += routing_fee_sat * 1000;
    let payment_id = fixture.send_payment(payment).await;
    fixture.wait_until_both_idle(1).await;

    let settle_forward = async {
        let summary = fixture
            .wait_for_summary(fixture.outgoing, |summary| {
                summary.phase == ChannelPhase::ShuttingDown
            })
            .await;
        assert_eq!(summary.pending_htlc_count, 1);
        fixture
            .send_action(
                fixture.outgoing,
                ChannelAction::ResolveHtlc {
                    payment_id,
                    resolution: Resolution::Fulfill,
                },
            )
            .await;
    };
    let (output, ()) = tokio::join!(fixture.run_command("channel close --all"), settle_forward);
    assert_eq!(output.unwrap().lines().count(), 3);

    let mut fee_sat = fixture
        .ledger
        .get_transaction(funded.funding_txid)
        .await
        .unwrap()
        .unwrap()
        .fee
        .to_sat();
    for channel_id in [fixture.incoming, fixture.outgoing, funded.channel_id] {
        let closing_fee_sat = fixture.wait_for_closing(channel_id).await.fee.to_sat();
        assert!(closing_fee_sat <= MAX_CLOSING_FEE_SAT, "{closing_fee_sat}");
        fee_sat += closing_fee_sat;
    }
    assert_eq!(
        fixture.confirm_wallet_balance().await,
        deposit_sat + 2 * PUSH_SAT + routing_fee_sat - fee_sat
    );
    fixture.ledger.mine(3).await.unwrap();
    fixture
        .wait_for_summary(fixture.incoming, |summary| {
            summary.phase == ChannelPhase::Closed
        })
        .await;
    assert!(
        fixture
            .run_command("channel list")
            .await
            .unwrap()
            .contains("closed")
    );
}

#[tokio::test]
async fn peer_closes_and_pays_the_fee_although_the_devices_lose_the_closee_nonce() {
    let mut fixture = Fixture::start().await;
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    let interception = fixture
        .proxy
        .intercept_message(Sender::Node, fixture.outgoing, "shutdown");
    fixture
        .send_action(
            fixture.outgoing,
            ChannelAction::Shutdown { fee_sat: Some(500) },
        )
        .await;
    interception.await.deliver();
    let refused_id = fixture.send_forward(Resolution::Fulfill).await;
    assert_eq!(
        fixture.wait_for_outcome(refused_id).await,
        HtlcChange::Failed
    );

    // Nonces live in memory, and any three signers include one of these devices.
    for device in 0..3 {
        fixture.cluster.restart(Process::Voter(device)).unwrap();
    }
    fixture
        .send_action(
            fixture.outgoing,
            ChannelAction::ResolveHtlc {
                payment_id,
                resolution: Resolution::Fulfill,
            },
        )
        .await;
    assert_eq!(
        fixture
            .wait_for_closing(fixture.outgoing)
            .await
            .fee
            .to_sat(),
        500
    );
    assert!(
        fixture
            .proxy
            .list_messages(Sender::Node, fixture.outgoing, "shutdown")
            .len()
            > 1,
        "the node did not reconnect"
    );
    assert_eq!(
        fixture.confirm_wallet_balance().await,
        PUSH_SAT - FORWARD_MSAT / 1000
    );
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Fulfilled
    );
}
