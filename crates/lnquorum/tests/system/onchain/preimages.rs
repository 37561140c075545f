//! Preimages that reach the watchtower although no commitment has them.

use bitcoin::{OutPoint, ScriptBuf};
use lnquorum_client::Client;
use lnquorum_node::control::{ChannelSummary, Invoice};
use lnquorum_protocol::spend::Account;
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::peers::{ChannelAction, Command, ConnectionAction, Payment, Resolution};

use super::ledger_account::{confirm_spend, find_output, sum_gross_balance_sat};
use super::scenario::CONTEST_DELAY_BLOCKS;
use crate::node::fixture::{FUNDING_SAT, Fixture, PUSH_SAT};

/// What the wallet holds before the close.
pub const DEPOSIT_SAT: u64 = 700_000;
const PART_SAT: u64 = 100_000;

/// A channel that the peer funded, whose only HTLC output is an incoming one.
pub struct ExpectedClaim {
    pub funding_outpoint: OutPoint,
    pub funding_sat: u64,
    pub balance_sat: u64,
    pub htlc_sat: u64,
    pub cltv_expiry: u32,
}

impl ExpectedClaim {
    /// Requires a close and a claim before the expiry, and then the balance of `scripts` to the satoshi.
    pub async fn check(&self, ledger: &LedgerClient, scripts: &[ScriptBuf]) {
        let deposit_sat = sum_gross_balance_sat(ledger, scripts, self.funding_sat).await;
        let height = ledger.mine(0).await.unwrap();
        ledger.mine(self.cltv_expiry - 10 - height).await.unwrap();
        let commitment = confirm_spend(ledger, self.funding_outpoint).await;
        let success = confirm_spend(ledger, find_output(&commitment, self.htlc_sat)).await;
        assert!(success.height.unwrap() < self.cltv_expiry);
        ledger.mine(CONTEST_DELAY_BLOCKS).await.unwrap();
        confirm_spend(ledger, find_output(&commitment, self.balance_sat)).await;
        confirm_spend(ledger, find_output(&success, self.htlc_sat)).await;
        assert_eq!(
            sum_gross_balance_sat(ledger, scripts, self.funding_sat).await,
            deposit_sat + self.balance_sat + self.htlc_sat
        );
    }
}

/// The node reveals an invoice's preimage for the second part, while the peer of the first is offline.
/// It loses its disk at once. Returns the first part, its channel and a watchtower's client.
async fn wipe_node_with_unsettled_part() -> (Fixture, Payment, ChannelSummary, Client) {
    let mut fixture = Fixture::start().await;
    let invoice = format!("invoice --amount-msat {}", 2 * PART_SAT * 1000);
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&invoice).await.unwrap()).unwrap();
    let part = Payment {
        payment_hash: Some(invoice.payment_hash),
        amount_msat: PART_SAT * 1000,
        forward: None,
        ..fixture.build_forward(Resolution::Hold).await
    };
    fixture.send_payment(part.clone()).await;
    let summary = fixture.wait_until_idle(fixture.incoming, 1).await;
    let command = Command::Connection {
        peer_index: Some(0),
        action: ConnectionAction::GoOffline,
    };
    fixture.send_command(command).await;
    fixture.wait_for_peer_count(1).await;
    let action = ChannelAction::AddHtlc(part.clone());
    fixture.send_action(fixture.outgoing, action).await;

    let watchtower = fixture.cluster.load_coordinator(Name::Watchtower(0));
    let watchtower = Client::connect(&watchtower.unwrap()).await.unwrap();
    let is_paid = |summary: &ChannelSummary| summary.local_balance_msat > PUSH_SAT * 1000;
    fixture.wait_for_summary(fixture.outgoing, is_paid).await;
    fixture.cluster.wipe(Process::Node).unwrap();
    (fixture, part, summary, watchtower)
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_the_invoice_settles_the_part_whose_preimage_is_recorded() {
    let (mut fixture, ..) = wipe_node_with_unsettled_part().await;
    fixture.start_node().await;
    let command = Command::Connection {
        peer_index: Some(0),
        action: ConnectionAction::Reconnect,
    };
    fixture.send_command(command).await;
    for summary in fixture.wait_until_both_idle(0).await {
        assert_eq!(summary.local_balance_msat, (PUSH_SAT + PART_SAT) * 1000);
    }
}

/// The wallet is empty, so the fee reserve pays for the claim. Only blocks cause passes.
#[tokio::test(flavor = "multi_thread")]
async fn watchtower_claims_the_part_of_a_payment_that_a_lost_node_could_not_settle() {
    let (mut fixture, part, summary, watchtower) = wipe_node_with_unsettled_part().await;
    let arguments = ["watchtower", "--poll-interval-s=3600"];
    fixture.cluster.set_command(Process::Watchtower, arguments);
    fixture.cluster.start(Process::Watchtower).unwrap();
    let claim = ExpectedClaim {
        funding_outpoint: summary.funding_outpoint,
        funding_sat: FUNDING_SAT,
        balance_sat: PUSH_SAT,
        htlc_sat: PART_SAT,
        cltv_expiry: part.cltv_expiry,
    };
    let scripts = Account::ALL.map(|account| watchtower.cluster().get_script(account).clone());
    claim.check(&fixture.ledger, &scripts).await;
}
