//! Recovery with three devices after two rotations.

use bitcoin::Network;
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, Process};
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice};

use super::restart_cluster;
use super::runbook::rotate_keys;
use crate::accidents::lost_state::restore_from_backup;
use crate::admin::{approve_file, build_external_address, run_command};
use crate::node::fixture::{FUNDING_SAT, Fixture, PUSH_SAT, wait_until};
use crate::onchain::ledger_account::{confirm_spend, mine_block};

/// More than the closes, sweeps and payouts cost, and less than a tenth of any balance.
const MAX_FEE_SAT: u64 = 20_000;

/// Without `has_disks`, the devices are restored from new backups, and the peers close.
async fn check_recovery(devices: [u8; 3], has_disks: bool) {
    let configure = |options: &mut ClusterOptions| options.limits.max_slot_count = 2000;
    let mut fixture = Fixture::start_with(configure, |_| {}).await;
    let (root, ledger) = (
        fixture.cluster.directory().to_owned(),
        fixture.ledger.clone(),
    );
    fixture.deposit_to_wallet(FUNDING_SAT).await;
    for replaced in [4, 0] {
        fixture.check_forwarding().await;
        rotate_keys(&mut fixture.cluster, &[replaced]);
        restart_cluster(&mut fixture).await;
    }
    let summaries = fixture.wait_until_both_idle(0).await;
    let manifest = fixture
        .cluster
        .load_coordinator(Name::Node)
        .unwrap()
        .manifest;
    let (cluster, mut expected_sat) = (Cluster::new(manifest).unwrap(), 2 * PUSH_SAT);
    for account in Account::ALL {
        expected_sat += ledger
            .get_balance(cluster.get_script(account))
            .await
            .unwrap()
            .to_sat();
    }
    // This waits until the last replacement has caught up.
    fixture.cluster.kill(Process::Node);
    run_command(&root, "rotation drain --dir node --exchange unused");
    for voter in 0..fixture.cluster.voter_count() {
        let process = Process::Voter(voter);
        fixture.cluster.kill(process);
        if devices.contains(&voter) {
            if !has_disks {
                restore_from_backup(&mut fixture.cluster, voter);
            }
            fixture.cluster.start(process).unwrap();
            fixture.cluster.wait_until_listening(process).unwrap();
        }
    }
    if !has_disks {
        for (channel_id, summary) in [fixture.incoming, fixture.outgoing]
            .into_iter()
            .zip(summaries)
        {
            fixture
                .send_action(
                    channel_id,
                    ChannelAction::Broadcast(CommitmentChoice::Latest),
                )
                .await;
            confirm_spend(&ledger, summary.funding_outpoint).await;
        }
        ledger.mine(20).await.unwrap();
    }

    let ([first, second, third], url) = (devices, fixture.cluster.get_ledger_config().url);
    let options = format!("--devices {first},{second},{third} --ledger-url {url} --output freeze");
    run_command(
        &root,
        &format!("recover start --dir rescue --manifest device{first}/manifest.bin {options}"),
    );
    approve_file(&root, "freeze", &devices);
    run_command(
        &root,
        &format!("approval submit --dir device{first} freeze"),
    );
    let destination = build_external_address(Network::Regtest);
    run_command(
        &root,
        &format!("recover plan --dir rescue --destination {destination} --output plan --yes"),
    );
    approve_file(&root, "plan", &devices);
    let [dir, plan] = [("dir", "rescue"), ("plan", "plan")]
        .map(|(option, path)| format!("--{option}={}", root.join(path).display()));
    let sweep = fixture
        .cluster
        .spawn("recover", ["recover", "sweep", &dir, &plan])
        .unwrap();
    let status = wait_until("the end of the sweep", async || {
        for _ in 0..5 {
            ledger.mine(1).await.unwrap();
        }
        mine_block(&ledger).await;
        fixture
            .cluster
            .get_child(sweep)
            .unwrap()
            .poll_exit()
            .unwrap()
    })
    .await;
    assert!(status.success());
    let actual_sat = ledger
        .get_balance(&destination.script_pubkey())
        .await
        .unwrap()
        .to_sat();
    assert!(
        (expected_sat - MAX_FEE_SAT..=expected_sat).contains(&actual_sat),
        "devices {devices:?} recovered {actual_sat} of {expected_sat} sat"
    );
}

#[tokio::test]
async fn both_replacements_and_one_first_device_recover_all_funds() {
    check_recovery([0, 3, 4], true).await;
}

#[tokio::test]
async fn new_backups_alone_recover_the_wallet_and_the_balances() {
    check_recovery([0, 1, 2], false).await;
}

#[tokio::test]
#[ignore = "ten clusters in turn"]
async fn each_set_of_three_devices_recovers_all_funds() {
    for devices in lnquorum_crypto::Threshold::new(3, 5)
        .unwrap()
        .iter_subsets(3)
    {
        check_recovery(Vec::from_iter(devices.iter()).try_into().unwrap(), true).await;
    }
}
