//! The fee reserve as the operator and the peers see it.

use bitcoin::{Address, Amount, TxOut};
use lnquorum_sim::peers::{HtlcChange, Resolution};

use super::fixture::{FORWARD_MSAT, Fixture, wait_until};
use crate::admin::{approve_act, run_command};

/// Backs one forward at a time.
const RESERVE_SAT: u64 = 5 * FORWARD_MSAT / 1000;

async fn run_forward(fixture: &Fixture) -> HtlcChange {
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    fixture.wait_for_outcome(payment_id).await
}

#[tokio::test]
async fn the_node_forwards_only_what_the_reserve_backs() {
    let fixture = Fixture::start_with(
        |options| options.limits.fee_reserve_sat = RESERVE_SAT,
        |_| {},
    )
    .await;
    let directory = fixture.cluster.directory();
    let read_balance = || run_command(directory, "wallet balance --dir device0 --fee-reserve");
    assert_eq!(run_forward(&fixture).await, HtlcChange::Failed);

    let address = run_command(directory, "wallet address --dir device0 --fee-reserve");
    let address = address.trim().parse::<Address<_>>().unwrap();
    let deposit = TxOut {
        value: Amount::from_sat(RESERVE_SAT),
        script_pubkey: address.assume_checked().script_pubkey(),
    };
    fixture.ledger.fund(&[deposit]).await.unwrap();
    fixture.ledger.mine(1).await.unwrap();
    assert_eq!(read_balance().trim(), RESERVE_SAT.to_string());
    wait_until("a forward after the deposit", async || {
        (run_forward(&fixture).await == HtlcChange::Fulfilled).then_some(())
    })
    .await;
    fixture.wait_until_both_idle(0).await;
    assert_eq!(run_forward(&fixture).await, HtlcChange::Fulfilled);
    fixture.wait_until_both_idle(0).await;

    fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    assert_eq!(run_forward(&fixture).await, HtlcChange::Failed);

    let destination = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";
    let act = format!("withdrawal --fee-reserve --address {destination} --amount-sat 20000");
    approve_act(directory, "withdrawal", &act);
    run_command(
        directory,
        "wallet withdraw --dir node --approval withdrawal",
    );
    fixture.ledger.mine(1).await.unwrap();
    let change_sat: u64 = read_balance().trim().parse().unwrap();
    assert!((29_000..30_000).contains(&change_sat), "{change_sat}");
}
