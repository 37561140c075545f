//! The effect of each approved admin operation on a cluster with channels.

use bitcoin::Network;
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_setup::{CONFIG_FILE, RosterFile};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelEvent, HtlcChange, Instruction, PeerSeed, Resolution};

use super::*;
use crate::onchain::scenario::*;

/// Sends a new forward from the first peer, and returns how that peer's HTLC ended.
async fn try_forward(scenario: &mut Scenario, payment_id: u64) -> HtlcChange {
    let forward = TestForward {
        payment_id,
        is_incoming: true,
        outgoing_sat: 5_000,
        expiry_offset: 300,
    };
    scenario.send_forward(forward, Resolution::Fulfill).await;
    wait_for_outcome(scenario, payment_id).await
}

async fn wait_for_outcome(scenario: &mut Scenario, expected_id: u64) -> HtlcChange {
    scenario
        .wait_for_event("the end of an HTLC", |_, event| match event {
            ChannelEvent::HtlcCommitted {
                payment_id,
                offerer: Side::Local,
                change,
                ..
            } if payment_id == expected_id && change != HtlcChange::Added => Some(change),
            _ => None,
        })
        .await
}

/// Waits until the node forwards. It learns of an amendment at its next status poll.
async fn wait_until_forwarding(scenario: &mut Scenario, mut payment_id: u64) {
    wait_until("a fulfilled forward", async || {
        payment_id += 1;
        (try_forward(scenario, payment_id).await == HtlcChange::Fulfilled).then_some(())
    })
    .await;
}

/// Returns the hash and the command of a payment of 4,000 sat to the second peer.
fn build_payment(payment_id: u64) -> (String, String) {
    let seed = PeerSeed::new(PEER_SEED);
    let hash = hex::encode(compute_payment_hash(&seed.derive_preimage(payment_id)));
    let peer_id = hex::encode(seed.derive_node_id(1).to_compressed());
    let payload = hex::encode(
        Instruction {
            payment_id,
            resolution: Resolution::Fulfill,
        }
        .to_payload(),
    );
    let command = format!(
        "pay --dir node --peer-id {peer_id} --payment-hash {hash} --amount-msat 4000000 --payload {payload}"
    );
    (hash, command)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspension_stops_new_htlcs_while_settlements_and_closes_continue() {
    let mut scenario = Scenario::start(|_| {}).await;
    let directory = scenario.cluster.directory().to_owned();
    amend_settings(&directory, "suspend", "suspend");
    assert_eq!(try_forward(&mut scenario, 100).await, HtlcChange::Failed);
    amend_settings(&directory, "resume", "resume");
    wait_until_forwarding(&mut scenario, 200).await;

    amend_settings(&directory, "suspend-again", "suspend");
    for forward in PENDING_FORWARDS {
        scenario.resolve_forward(forward, Resolution::Fulfill).await;
        assert_eq!(
            wait_for_outcome(&mut scenario, forward.payment_id).await,
            HtlcChange::Fulfilled
        );
    }
    run_command(
        &directory,
        &format!("channel close --dir node {}", scenario.first.id),
    );
    let mutual = scenario.confirm_closing(scenario.first).await;
    assert!(
        mutual
            .output
            .iter()
            .any(|output| output.script_pubkey == scenario.wallet_script)
    );
    scenario.force_close(scenario.second).await;
    assert_eq!(
        scenario.confirm_closing(scenario.second).await.output.len(),
        3
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_needs_an_approval_or_a_raised_daily_limit() {
    let scenario = Scenario::start(|_| {}).await;
    let directory = scenario.cluster.directory();
    assert_command_fails(directory, &build_payment(100).1, "daily");
    let (hash, pay) = build_payment(101);
    approve_admin_operation(
        directory,
        "payment",
        &format!("payment --payment-hash {hash} --amount-msat 4000000"),
    );
    assert_command_fails(
        directory,
        "approval submit --dir device0 payment",
        "not submitted to the voters",
    );
    assert!(run_command(directory, &format!("{pay} --approval payment")).contains("preimage"));

    amend_settings(directory, "limit", "limits daily_spending_limit_sat=5000");
    let pay = build_payment(102).1;
    wait_until("a payment under the new limit", async || {
        build_command(directory, &pay)
            .output()
            .unwrap()
            .status
            .success()
            .then_some(())
    })
    .await;
    assert_command_fails(
        directory,
        &build_payment(103).1,
        "refused by the devices: rule daily_limit: expected sat in 24 hours at most 5000, got 8000",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_approved_push_gives_the_peer_its_amount() {
    let scenario = Scenario::start(|_| {}).await;
    let directory = scenario.cluster.directory();
    let slot: u32 = run_command(directory, "channel reserve --dir node")
        .trim()
        .parse()
        .unwrap();
    approve_admin_operation(
        directory,
        "push",
        &format!("push --slot {slot} --amount-msat 30000000"),
    );
    let peer_id = hex::encode(PeerSeed::new(PEER_SEED).derive_node_id(0).to_compressed());
    run_command(
        directory,
        &format!(
            "channel open --dir node --peer-id {peer_id} --amount-sat 100000 --push-approval push"
        ),
    );
    let channels = scenario.control.list_channels().await.unwrap();
    let opened = channels
        .iter()
        .find(|channel| channel.slot == slot)
        .unwrap();
    assert_eq!(
        (opened.local_balance_msat, opened.remote_balance_msat),
        (70_000_000, 30_000_000)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_approved_withdrawal_pays_once() {
    let scenario = Scenario::start(|_| {}).await;
    let directory = scenario.cluster.directory();
    let wallet_address = Address::from_script(&scenario.wallet_script, Network::Regtest).unwrap();
    assert_eq!(
        run_command(directory, "wallet address --dir device3").trim(),
        wallet_address.to_string()
    );
    let read_balance_sat = || {
        run_command(directory, "wallet balance --dir device3")
            .trim()
            .parse::<u64>()
            .unwrap()
    };
    let initial_sat = read_balance_sat();
    assert_eq!(
        initial_sat,
        scenario
            .ledger
            .get_balance(&scenario.wallet_script)
            .await
            .unwrap()
            .to_sat()
    );

    let address = build_external_address(Network::Regtest);
    let propose = "approval propose --dir . --output withdrawal withdrawal --address";
    assert_command_fails(
        directory,
        &format!(
            "{propose} {} --amount-sat 1000",
            build_external_address(Network::Bitcoin)
        ),
        "not an address on regtest",
    );
    assert_command_fails(
        directory,
        &format!("{propose} {address} --amount-sat {initial_sat}"),
        "exceed the wallet",
    );
    assert_command_fails(
        directory,
        &format!("{propose} {address} --amount-sat 1"),
        "amount_sat must be from 330",
    );
    run_command(
        directory,
        &format!("{propose} {address} --amount-sat 250000"),
    );
    let shown = approve_file(directory, "withdrawal", &[1, 3]);
    assert!(
        shown.contains(&address.to_string()) && shown.contains("250000 sat (0.00250000 BTC)"),
        "{shown}"
    );
    let withdraw = "wallet withdraw --dir node --approval withdrawal";
    assert_command_fails(directory, withdraw, "2 of 3 approvals");
    approve_file(directory, "withdrawal", &[4]);
    let txid = run_command(directory, withdraw).trim().parse().unwrap();
    scenario.mine(1).await;

    let fee_sat = scenario
        .ledger
        .get_transaction(txid)
        .await
        .unwrap()
        .unwrap()
        .fee
        .to_sat();
    assert_eq!(read_balance_sat(), initial_sat - 250_000 - fee_sat);
    assert_eq!(run_command(directory, withdraw).trim(), txid.to_string());
    scenario.mine(1).await;
    assert_eq!(
        scenario
            .ledger
            .get_balance(&address.script_pubkey())
            .await
            .unwrap()
            .to_sat(),
        250_000
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_node_key_locks_the_old_node_out_and_takes_over_its_channels() {
    let mut scenario = Scenario::start(|_| {}).await;
    let directory = scenario.cluster.directory().to_owned();
    let (url, fingerprint) = (
        scenario.cluster.get_ledger_config().url,
        RosterFile::load(&directory.join("exchange"))
            .unwrap()
            .compute_fingerprint(),
    );
    run_command(
        &directory,
        &format!(
            "setup init --dir new-node --exchange public --name node --ledger-url {url} --no-passphrase"
        ),
    );
    run_command(
        &directory,
        &format!(
            "setup join --dir new-node --manifest device0/manifest.bin --fingerprint {fingerprint}"
        ),
    );
    run_command(
        &directory,
        "setup inherit-node-id --dir new-node --from node",
    );
    amend_settings(&directory, "node-key", "node-key public/node.identity");

    assert_command_fails(
        &directory,
        "approval propose --dir node --output unused suspend",
        "0 voters reported",
    );
    assert!(
        scenario
            .control
            .close_channel(scenario.first.id, true)
            .await
            .is_err()
    );
    assert!(
        scenario
            .get_spend(scenario.first.funding_outpoint)
            .await
            .is_none()
    );

    scenario.cluster.kill(Process::Node);
    std::fs::rename(
        directory.join("node").join(CONFIG_FILE),
        directory.join("new-node").join(CONFIG_FILE),
    )
    .unwrap();
    std::fs::remove_dir_all(directory.join("node")).unwrap();
    std::fs::rename(directory.join("new-node"), directory.join("node")).unwrap();
    scenario.start_node().await;
    scenario.wait_for_htlc_count(scenario.first, 4).await;
    scenario.wait_for_htlc_count(scenario.second, 4).await;
    scenario
        .resolve_forward(INCOMING_PAID, Resolution::Fulfill)
        .await;
    assert_eq!(
        wait_for_outcome(&mut scenario, INCOMING_PAID.payment_id).await,
        HtlcChange::Fulfilled
    );
    assert_eq!(try_forward(&mut scenario, 100).await, HtlcChange::Fulfilled);
}
