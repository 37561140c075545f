//! A node whose watchtowers have stopped.

use lnquorum_node::control::Invoice;
use lnquorum_protocol::WATCHTOWER_LAG_BLOCKS;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{HtlcChange, Payment, Resolution};

use super::fixture::{FORWARD_MSAT, Fixture};

#[tokio::test]
async fn new_htlcs_are_refused_while_all_watchtowers_lag() {
    let mut fixture = Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await;
    fixture.check_forwarding().await;
    fixture.cluster.kill(Process::Watchtower);
    fixture.ledger.mine(WATCHTOWER_LAG_BLOCKS).await.unwrap();
    fixture.wait_for_watchtower_state(false).await;

    let invoice = fixture
        .run_command(&format!("invoice --amount-msat {FORWARD_MSAT}"))
        .await;
    let invoice: Invoice = serde_json::from_str(&invoice.unwrap()).unwrap();
    let payment = Payment {
        payment_hash: Some(invoice.payment_hash),
        forward: None,
        ..fixture.build_forward(Resolution::Fulfill).await
    };
    for payment in [payment, fixture.build_forward(Resolution::Fulfill).await] {
        let payment_id = fixture.send_payment(payment).await;
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Failed
        );
    }
    assert!(
        fixture
            .run_command("status")
            .await
            .unwrap()
            .contains("new HTLCs are refused")
    );
    let log = std::fs::read_to_string(fixture.cluster.get_log_path(Process::Node)).unwrap();
    assert!(log.contains("refusing new HTLCs"), "{log}");

    fixture.cluster.start(Process::SecondWatchtower).unwrap();
    fixture.check_forwarding().await;
    assert!(
        !fixture
            .run_command("status")
            .await
            .unwrap()
            .contains("new HTLCs are refused")
    );
}
