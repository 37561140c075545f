//! Payments and rebalances whose first forwarding node is a simulated peer that the test controls.

use std::time::UNIX_EPOCH;

use bitcoin::Network;
use bitcoin::hashes::{Hash, sha256};
use lnquorum_channel::invoice::{InvoiceBuilder, PaymentSecret, get_currency};
use lnquorum_channel::wire::{ChannelId, PeeledOnion};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, HtlcChange, Misbehavior, Payment, Resolution, UNKNOWN_PAYMENT_ID,
};

use super::fixture::{Fixture, PUSH_SAT, wait_until};

/// The node stops after this many parts whose failures do not change the route.
const MAX_UNEXPLAINED_FAILURE_COUNT: usize = 3;

async fn start_fixture() -> Fixture {
    Fixture::start_with(
        |options| options.limits.daily_spending_limit_sat = 10_000,
        |_| {},
    )
    .await
}

/// Has peer 0 forward the next intercepted HTLC on [`Fixture::incoming`], and returns its outcome there.
async fn forward_intercepted_htlc(fixture: &Fixture, source_id: ChannelId) -> HtlcChange {
    let add = fixture.wait_for_event("an intercepted HTLC", |_, event| match event {
        ChannelEvent::HtlcIntercepted(add) => Some(add.clone()),
        _ => None,
    });
    let add = add.await;
    fixture.take_events();
    fixture.wait_until_idle(source_id, 1).await;
    let peer_key = fixture.peer_options.seed.derive_node_key(0);
    let Ok(PeeledOnion::Forward(payload, onion)) = add.onion.peel(&peer_key, &add.payment_hash)
    else {
        panic!("expected an onion for a forward");
    };
    let payment_id = fixture.allocate_id().into();
    let payment = Payment {
        payment_id,
        payment_hash: Some(add.payment_hash),
        amount_msat: payload.amount_msat,
        cltv_expiry: payload.cltv_expiry,
        forward: None,
    };
    let action = ChannelAction::AddHtlcWithOnion(payment, onion);
    fixture.send_action(fixture.incoming, action).await;
    fixture.wait_for_outcome(payment_id).await
}

/// BOLT 4 calls that non-strict forwarding.
#[tokio::test]
async fn part_that_returns_over_another_channel_is_failed() {
    let fixture = start_fixture().await;
    let (from_id, to_id) = (
        fixture.open_from_peer(0).await,
        fixture.open_from_peer(0).await,
    );
    let intercept = || ChannelAction::Misbehave(Misbehavior::InterceptHtlc);
    fixture.send_action(from_id, intercept()).await;
    fixture.describe_peer(from_id).await;
    let arguments = format!(
        "rebalance --from {from_id} --to {to_id} --amount-msat 5000000 --max-fee-msat 9000"
    );
    let (result, ()) = tokio::join!(fixture.run_command(&arguments), async {
        for _ in 0..MAX_UNEXPLAINED_FAILURE_COUNT {
            let outcome = forward_intercepted_htlc(&fixture, from_id).await;
            assert_eq!(outcome, HtlcChange::Failed);
            fixture.send_action(from_id, intercept()).await;
            let action = ChannelAction::ResolveHtlc {
                payment_id: UNKNOWN_PAYMENT_ID,
                resolution: Resolution::Fail,
            };
            fixture.send_action(from_id, action).await;
        }
    });
    let message = result.unwrap_err();
    assert!(message.contains("another channel than --to"), "{message}");
    for channel_id in [from_id, to_id, fixture.incoming] {
        let summary = fixture.wait_until_idle(channel_id, 0).await;
        assert_eq!(summary.local_balance_msat, PUSH_SAT * 1000);
    }
}

#[tokio::test]
async fn fee_of_a_part_in_flight_survives_the_disk() {
    let mut fixture = start_fixture().await;
    let (seed, channel_id) = (fixture.peer_options.seed, fixture.incoming);
    let invoice = InvoiceBuilder::new(get_currency(Network::Regtest))
        .description(String::new())
        .payment_hash(sha256::Hash::hash(
            &seed.derive_preimage(UNKNOWN_PAYMENT_ID),
        ))
        .payment_secret(PaymentSecret([1; 32]))
        .duration_since_epoch(UNIX_EPOCH.elapsed().unwrap())
        .min_final_cltv_expiry_delta(40)
        .build_signed(|hash| seed.derive_node_key(9).sign_invoice(hash));
    let (invoice, peer_id) = (invoice.unwrap(), hex::encode(fixture.get_peer_id(0)));
    let format_payment = |amount_msat: u64| {
        format!("pay {invoice} --amount-msat {amount_msat} --route {peer_id}/1x2x3/1234/0/40")
    };
    let intercept = ChannelAction::Misbehave(Misbehavior::InterceptHtlc);
    fixture.send_action(channel_id, intercept).await;
    fixture.describe_peer(channel_id).await;
    let arguments = format_payment(5_000_000);
    let is_added =
        |_, event: &ChannelEvent| matches!(event, ChannelEvent::HtlcCommitted { .. }).then_some(());
    tokio::select! {
        result = fixture.run_command(&arguments) => panic!("{result:?}"),
        () = fixture.wait_for_event("the part", is_added) => {}
    }
    fixture.cluster.kill(Process::Node);
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.wait_until_idle(channel_id, 1).await;
    let action = ChannelAction::ResolveHtlc {
        payment_id: UNKNOWN_PAYMENT_ID,
        resolution: Resolution::Fulfill,
    };
    fixture.send_action(channel_id, action).await;
    let entry = wait_until("the payment's entry", async || {
        let output = fixture.run_command("history --json").await.unwrap();
        let entries: Vec<serde_json::Value> = serde_json::from_str(&output).unwrap();
        entries.into_iter().find(|entry| entry["kind"] == "payment")
    })
    .await;
    assert_eq!(
        [&entry["amount_msat"], &entry["fee_msat"]],
        [-5_001_234, -1234]
    );
    let output = wait_until("the receipt", async || {
        fixture.run_command(&arguments).await.ok()
    });
    assert!(output.await.contains("\"fee_msat\": 1234,"));
    let result = fixture.run_command(&format_payment(5_001_234)).await;
    let message = result.unwrap_err();
    assert!(message.contains("to have got 5000000 msat"), "{message}");
}
