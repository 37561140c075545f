//! This release must resume the snapshots of a 2-of-3 cluster in each fixture from format 2 on.

use std::collections::BTreeMap;
use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use bitcoin::{Address, ScriptBuf};
use lnquorum_admin::audit::AuditReport;
use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::{ANCHOR_SAT, compute_payment_hash};
use lnquorum_crypto::PointId;
use lnquorum_node::control::{AccountKind, EntryKind, HistoryEntry};
use lnquorum_protocol::history::{HistoryHead, HistoryRange};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    Cluster, IncomingHtlcId, Operation, PAYMENT_SLOT, PointEvidence, PointProposal, Request,
    Response, ShareAssignment, Sharing, StoredRecord,
};
use lnquorum_setup::{DATA_DIRECTORY, KEY_FILE, MANIFEST_FILE, ManifestFile, Name, VoterDirectory};
use lnquorum_storage::{SECRETS_PER_PAGE, Store, Watermark};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, copy_directory};
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::peers::{ChannelAction, HtlcChange, Payment, Resolution};
use lnquorum_voter::{RECORD_TABLE, STORE_DIRECTORY};
use tempfile::TempDir;

use super::snapshot::*;
use super::{EXPECTED_FILE, PAYMENT_MSAT};
use crate::admin::run_command;
use crate::command::EXECUTABLE;
use crate::node::accounting::{FEE_MSAT, assert_required_fee, read_history, sum_entries};
use crate::node::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT, wait_until};
use crate::onchain::ledger_account::*;

/// The destination of the recovery plan.
pub const DESTINATION: &str = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");

macro_rules! define_tests {
    ($module:ident, $format:literal) => {
        mod $module {
            #[test]
            fn stopped_device_has_certified_states_and_both_kinds_of_history() {
                super::check_stopped_device($format);
            }

            #[test]
            fn killed_device_has_steps_and_secrets_in_its_journal() {
                super::check_killed_device($format);
            }

            #[tokio::test]
            async fn running_cluster_settles_its_htlcs_forwards_again_and_finishes_the_force_close()
            {
                super::resume_running_cluster($format, super::RUNNING_DIRECTORY, false).await;
            }

            #[tokio::test]
            async fn running_cluster_does_the_same_after_a_device_is_replaced() {
                super::resume_running_cluster($format, super::RUNNING_DIRECTORY, true).await;
            }

            #[tokio::test]
            async fn frozen_devices_finish_the_recovery_under_the_stored_plan() {
                super::resume_recovery($format).await;
            }
        }
    };
}

define_tests!(format_2, 2);
define_tests!(format_3, 3);
define_tests!(format_4, 4);
define_tests!(format_5, 5);
define_tests!(format_6, 6);

#[tokio::test]
async fn rotated_cluster_of_format_4_resumes() {
    resume_running_cluster(4, ROTATED_DIRECTORY, false).await;
}

#[tokio::test]
async fn rotated_cluster_of_format_5_resumes() {
    resume_running_cluster(5, ROTATED_DIRECTORY, false).await;
}

#[tokio::test]
async fn rotated_cluster_of_format_6_resumes() {
    resume_running_cluster(6, ROTATED_DIRECTORY, false).await;
}

#[test]
fn states_of_format_6_have_admitted_budgets_and_a_plan() {
    let (expected, (store, _copy)) = (read_expected(6), open_store(6, "device1"));
    let records = list_records(&store).into_iter();
    let states = BTreeMap::from_iter(
        (records.filter_map(|record| record.into_slot_parts().0))
            .map(|certified| (certified.state.slot, certified.state.clone())),
    );
    assert!(states[&PAYMENT_SLOT].fee_output_plan.is_some());
    let budgets = states[&expected.incoming.slot].budgets.iter();
    let outgoing = budgets.filter(|budget| budget.is_admitted && budget.get_circuit().is_some());
    assert!(outgoing.count() >= 3);
}

#[test]
fn backup_of_a_rotated_device_yields_the_deposit_address() {
    check_rotated_backup(4);
}

#[test]
fn backup_with_a_retired_slot_yields_the_deposit_address() {
    check_rotated_backup(5);
}

fn check_rotated_backup(format: u8) {
    let directory = TempDir::new().unwrap();
    let backup_path = get_path(format, ROTATED_DIRECTORY).join(BACKUP_FILE);
    std::fs::copy(backup_path, directory.path().join(BACKUP_FILE)).unwrap();
    let restore = format!("setup restore --dir restored --backup {BACKUP_FILE}");
    run_command(directory.path(), &restore);
    let output = run_command(directory.path(), "setup verify --dir restored");
    assert!(
        output.contains(&read_expected(format).deposit_address),
        "{output}"
    );
}

#[test]
fn watermarks_of_format_4_count_the_stored_commits() {
    for name in [
        "device0/approvals.watermark",
        "node/data/payments.watermark",
        "watchtower/data/fee-budget.watermark",
    ] {
        let copy = TempDir::new().unwrap();
        let path = copy.path().join("watermark");
        std::fs::copy(get_path(4, ROTATED_DIRECTORY).join(name), &path).unwrap();
        let (_, commit_count) = Watermark::open_file(path).unwrap();
        assert!(commit_count > 0, "{name}");
    }
}

#[test]
fn states_of_format_5_have_confirmed_allowances_a_payment_record_and_funding_inputs() {
    let expected = read_expected(5);
    let (store, _copy) = open_store(5, "device1");
    let records = list_records(&store).into_iter();
    let states = Vec::from_iter(records.filter_map(|record| record.into_slot_parts().0));
    let find_state = |slot| {
        let certified = states.iter().find(|certified| certified.state.slot == slot);
        &certified.unwrap().state
    };
    let payments = &find_state(PAYMENT_SLOT).payments;
    let record = payments.records.list_records(expected.payment_hash).next();
    let preimage = record.unwrap().preimage.unwrap();
    assert_eq!(compute_payment_hash(&preimage), expected.payment_hash);

    let (slot, mut forward_count) = (expected.incoming.slot, 0);
    for live in &find_state(slot).channel.as_ref().unwrap().htlcs {
        let Some(circuit) = live.get_circuit() else {
            continue;
        };
        let assignment = ShareAssignment {
            incoming_htlc_id: IncomingHtlcId {
                slot,
                htlc_id: live.htlc.id,
            },
            slot: circuit.slot,
            offer_id: circuit.offer_id,
        };
        let mut tables = (states.iter()).flat_map(|certified| &certified.state.payments.allowances);
        forward_count += usize::from(tables.any(|table| table.has_assignment(&assignment)));
    }
    assert!(forward_count >= 3, "{forward_count} backed forwards");

    let channels = states.iter().flat_map(|certified| &certified.state.channel);
    let terms = Vec::from_iter(channels.flat_map(|channel| &channel.funding_terms));
    assert!(
        matches!(terms[..], [terms] if terms.is_broadcast && !terms.inputs.is_empty()),
        "{terms:?}"
    );
}

#[test]
fn device_of_format_6_has_a_value_log_and_entries_of_the_data_log() {
    let (store, _copy) = open_store(6, "device0");
    let key = borsh::to_vec(&lnquorum_protocol::RecordKey::Certified(PAYMENT_SLOT)).unwrap();
    let value = store.get_retired(RECORD_TABLE, key).unwrap().unwrap();
    let certified = StoredRecord::decode(&value).unwrap().into_slot_parts().0;
    let log = certified.unwrap().state.payments.data_log.clone().unwrap();
    assert!(log.iter_from(0).count() > 0);
}

#[test]
fn devices_of_format_5_have_offers_an_inbound_payment_wallet_fees_and_a_fee_lock() {
    let expected = read_expected(5);
    let count_devices = |snapshot_name, is_match: &dyn Fn(&StoredRecord) -> bool| {
        let has_match = |name: &&str| {
            let (store, _copy) = open_snapshot_store(5, snapshot_name, name);
            list_records(&store).iter().any(is_match)
        };
        let names = ["device0", "device1", "device2"];
        names.into_iter().filter(has_match).count()
    };
    let (outgoing_slot, closing_slot) = (expected.outgoing.slot, expected.closing.slot);
    let device_counts = [
        count_devices(RUNNING_DIRECTORY, &|record| {
            matches!(record, StoredRecord::Offers(slot, offers)
                if *slot == outgoing_slot && !offers.is_empty())
        }),
        count_devices(RUNNING_DIRECTORY, &|record| {
            matches!(record, StoredRecord::InboundPayments(slot, inbound_payments)
                if *slot == outgoing_slot
                    && inbound_payments.values().any(|inbound_payment| inbound_payment.header.incoming_htlc_ids.len() == 2))
        }),
        count_devices(RUNNING_DIRECTORY, &|record| {
            matches!(record, StoredRecord::PreimageHeights(slot, preimages)
                if *slot == outgoing_slot && !preimages.is_empty())
        }),
        count_devices(RUNNING_DIRECTORY, &|record| {
            matches!(record, StoredRecord::WalletFee(_, output, (_, fee_sat))
                if *output == (closing_slot, None) && *fee_sat > 0)
        }),
        count_devices(ROTATED_DIRECTORY, &|record| {
            matches!(record, StoredRecord::FeeLock(signed) if (signed.lock.fees.iter())
                .any(|fee| fee.funding_outpoint == expected.closing.funding_outpoint))
        }),
    ];
    assert!(
        device_counts.iter().all(|count| *count >= 2),
        "{device_counts:?}"
    );
}

pub fn get_path(format: u8, name: &str) -> PathBuf {
    Path::new(FIXTURE_DIRECTORY).join(format!("format-{format}/{name}"))
}

pub fn read_expected(format: u8) -> Expected {
    read_json(&get_path(format, EXPECTED_FILE))
}

fn load_cluster(format: u8) -> Cluster {
    let path = get_path(format, RUNNING_DIRECTORY)
        .join("node")
        .join(MANIFEST_FILE);
    Cluster::new(ManifestFile::load(&path).unwrap().to_manifest().unwrap()).unwrap()
}

fn open_store(format: u8, name: &str) -> (Store, TempDir) {
    open_snapshot_store(format, RUNNING_DIRECTORY, name)
}

pub fn open_snapshot_store(format: u8, snapshot_name: &str, name: &str) -> (Store, TempDir) {
    let (copy, source) = (TempDir::new().unwrap(), get_path(format, snapshot_name));
    let source = source.join(name).join(DATA_DIRECTORY).join(STORE_DIRECTORY);
    copy_directory(&source, copy.path()).unwrap();
    (Store::open(copy.path()).unwrap(), copy)
}

pub fn list_records(store: &Store) -> Vec<StoredRecord> {
    let mut records = Vec::new();
    let read_record = |_: &[u8], value: &[u8]| -> anyhow::Result<()> {
        records.push(StoredRecord::decode(value)?);
        Ok(())
    };
    store.scan(RECORD_TABLE, read_record).unwrap();
    records
}

fn check_stopped_device(format: u8) {
    let (expected, cluster) = (read_expected(format), load_cluster(format));
    let (store, _copy) = open_store(format, "device1");
    let records = list_records(&store);
    let mut states = BTreeMap::new();
    for certified in (records.into_iter()).filter_map(|record| record.into_slot_parts().0) {
        certified.verify(&cluster).unwrap();
        states.insert(certified.state.slot, certified.state.clone());
    }
    for expected in [&expected.incoming, &expected.outgoing, &expected.closing] {
        let state = &states[&expected.slot];
        let channel = state.channel.as_ref().unwrap();
        assert_eq!(channel.local_balance_msat, expected.balance_msat);
        assert_eq!(state.revoked_count, expected.revoked_count);
        let (start, end) = (0, expected.secret_count);
        let chunk = store.read_chunk(expected.slot, HistoryRange { start, end });
        let chunk = chunk.unwrap().unwrap();
        assert_eq!(chunk.previous, HistoryHead::default());
        assert_eq!(chunk.compute_end_head(), channel.history);
    }
    for expected in [&expected.incoming, &expected.outgoing] {
        assert!(expected.secret_count > SECRETS_PER_PAGE);
        let point = states[&expected.slot].get_point(expected.revoked_count);
        assert_eq!(
            matches!(point.unwrap().sharing, Sharing::Shamir(_)),
            format == 2
        );
    }
}

#[test]
fn signers_of_the_payment_have_charged_the_daily_limit() {
    let format = 2;
    let payment_hash = read_expected(format).payment_hash;
    let charge_text = format!("{payment_hash:?}, amount_msat: {PAYMENT_MSAT}");
    let has_charge = |name: &&str| {
        let (store, _copy) = open_store(format, name);
        format!("{:?}", list_records(&store)).contains(&charge_text)
    };
    let devices = ["device0", "device1", "device2"];
    assert!(devices.into_iter().filter(has_charge).count() >= 2);
}

fn check_killed_device(format: u8) {
    let expected = read_expected(format);
    let (store, _copy) = open_store(format, "device0");
    let records = list_records(&store);
    assert!((records.iter()).any(|record| matches!(record, StoredRecord::Step(_))));
    for channel in [&expected.incoming, &expected.outgoing, &expected.closing] {
        let read_secret = |number| store.read_secret(channel.slot, number).unwrap();
        assert_eq!(read_secret(0), Some(channel.first_secret));
        assert_eq!(
            read_secret(channel.secret_count - 1),
            Some(channel.last_secret)
        );
    }
}

/// A step that format 2 left pending has such an endorsement, and every device must vote for it.
#[test]
fn every_device_accepts_the_endorsements_in_stored_steps() {
    let format = 2;
    let (store, _copy) = open_store(format, "device0");
    let mut proposals = Vec::new();
    for record in list_records(&store) {
        let StoredRecord::Step(step) = record else {
            continue;
        };
        for operation in step.operations {
            if let Operation::RevokeLocal { next_point, .. } = operation {
                proposals.push((step.certificate.header.slot, next_point));
            }
        }
    }
    let mut endorsement_count = 0;
    for name in ["device0", "device1", "device2"] {
        let copy = TempDir::new().unwrap();
        copy_directory(&get_path(format, RUNNING_DIRECTORY).join(name), copy.path()).unwrap();
        set_permissions(copy.path().join(KEY_FILE), Permissions::from_mode(0o600)).unwrap();
        let keys = VoterDirectory::load(copy.path())
            .unwrap()
            .group_keys
            .unwrap();
        for (slot, PointProposal { point, evidence }) in &proposals {
            if let (Sharing::Shamir(share_points), PointEvidence::Endorsement(endorsement)) =
                (&point.sharing, evidence)
            {
                let (slot, number) = (*slot, point.number);
                let id = PointId { slot, number };
                (endorsement.verify(&keys, id, &point.point, share_points)).unwrap();
                endorsement_count += 1;
            }
        }
    }
    assert!(endorsement_count > 0);
}

async fn resume_running_cluster(format: u8, snapshot_name: &str, has_rotation: bool) {
    let (expected, directory) = (read_expected(format), get_path(format, snapshot_name));
    let saved_channels = std::fs::read(directory.join(PEERS_FILE)).unwrap();
    let mut fixture = Fixture::resume(
        |options| {
            configure_cluster(options);
            options.starts_watchtower = true;
        },
        async |cluster| {
            restore_snapshot(cluster, &directory).await;
            if has_rotation {
                for voter in (0..cluster.voter_count()).map(Process::Voter) {
                    cluster.start(voter).unwrap();
                }
                crate::rotation::runbook::rotate_keys(cluster, &[2]);
            }
        },
        &borsh::from_slice::<Vec<_>>(&saved_channels).unwrap(),
    )
    .await;
    fixture.incoming = ChannelId(expected.incoming.channel_id);
    fixture.outgoing = ChannelId(expected.outgoing.channel_id);
    // New payment ids must differ from the snapshot's.
    while u64::from(fixture.allocate_id()) < expected.unsent_payment_ids[1] {}
    let ledger = fixture.ledger.clone();
    let info = fixture.control.get_info().await.unwrap();
    assert_eq!(info.wallet_address, expected.deposit_address);

    let action = ChannelAction::ResolveHtlc {
        payment_id: expected.held_payment_id,
        resolution: Resolution::Fulfill,
    };
    fixture.send_action(fixture.outgoing, action).await;
    // Before format 6, the offered forwards end although no fee output exists yet, and the one without a
    // circuit is refused.
    let [offered_id, unrouted_id] = expected.unsent_payment_ids;
    let mut payment_ids = vec![offered_id, expected.held_payment_id];
    payment_ids.extend((format >= 6).then_some(unrouted_id));
    for &payment_id in &payment_ids {
        assert_fulfilled(&fixture, payment_id).await;
    }
    if format < 6 {
        let outcome = fixture.wait_for_outcome(unrouted_id).await;
        assert_eq!(outcome, HtlcChange::Failed);
    }
    wait_for_budgets(&fixture).await;
    // The peers check each secret against its point, so these cover the stored share points.
    for _ in 0..3 {
        payment_ids.push(fixture.send_forward(Resolution::Fulfill).await);
        assert_fulfilled(&fixture, payment_ids[payment_ids.len() - 1]).await;
    }
    let payment = Payment {
        payment_hash: Some(expected.invoice_hash),
        forward: None,
        ..fixture.build_forward(Resolution::Hold).await
    };
    assert_fulfilled(&fixture, fixture.send_payment(payment).await).await;

    // The node broadcasts the funding transaction and the commitment again.
    let commitment = confirm_spend(&ledger, expected.closing.funding_outpoint).await;
    assert_eq!(commitment.txid, expected.commitment_txid);
    wait_until("the funding transaction", async || {
        mine_block(&ledger).await;
        let report = ledger.get_transaction(expected.funding_txid).await;
        report.unwrap()?.height
    })
    .await;
    let opening_id = ChannelId(expected.opening_channel_id);
    fixture.confirm_channel(opening_id).await;

    let block_count = expected.closing_expiry - ledger.mine(0).await.unwrap();
    ledger.mine(block_count).await.unwrap();
    let htlc_outpoint = find_output(&commitment, FORWARD_MSAT / 1000);
    let timeout = confirm_spend(&ledger, htlc_outpoint).await;
    ledger.mine(3).await.unwrap();
    let outcome = fixture.wait_for_outcome(expected.closing_payment_id).await;
    assert_eq!(outcome, HtlcChange::Failed);
    ledger.mine(144).await.unwrap();
    let closing_sat = PUSH_SAT - PAYMENT_MSAT / 1000;
    let balance_outpoint = find_output(&commitment, closing_sat - FORWARD_MSAT / 1000);
    confirm_spend(&ledger, balance_outpoint).await;
    confirm_spend(&ledger, find_output(&timeout, FORWARD_MSAT / 1000)).await;

    let forwarded_msat = payment_ids.len() as u64 * FORWARD_MSAT;
    let [incoming, outgoing] = fixture.wait_until_both_idle(0).await;
    assert_eq!(
        [incoming.local_balance_msat, outgoing.local_balance_msat],
        [
            expected.incoming.balance_msat + forwarded_msat + FORWARD_MSAT,
            expected.outgoing.balance_msat - forwarded_msat + expected.pending_part_msat
        ]
    );
    assert!(incoming.local_number > expected.incoming.revoked_count + 2);
    assert!(outgoing.local_number > expected.outgoing.revoked_count + 2);
    let scripts = list_account_scripts(format);
    let gross_sat = sum_gross_balance_sat(&ledger, &scripts, FUNDING_SAT).await;
    assert_eq!(gross_sat, sum_deposits_sat() - FUNDING_SAT + closing_sat);
    let output = run_command(fixture.cluster.directory(), "audit --dir . --json");
    let report: AuditReport = serde_json::from_str(&output).unwrap();
    assert!(report.release_count > 0 && report.is_clean(), "{report}");
    if format >= 4 {
        check_history(&fixture, &expected.history).await;
        // The stored override has let the forwards above pass without the stored default fee.
        let unset = format!("fees unset --channel-id {}", fixture.outgoing);
        fixture.run_command(&unset).await.unwrap();
        assert_required_fee(&fixture, FEE_MSAT).await;
        // In format 4, only the node's history has the payment.
        let client = fixture.connect_watchtower().await;
        wait_until("the voters' record of the stored payment", async || {
            let response = client.request(0, Request::GetRecord(PAYMENT_SLOT)).await;
            let Ok(Response::Record(record)) = response else {
                return None;
            };
            let mut records = record.certified.as_ref()?.state.payments.records.iter();
            (records
                .any(|paid| paid.payment_hash == expected.payment_hash && paid.preimage.is_some()))
            .then_some(())
        })
        .await;
        if format >= 5 && snapshot_name == ROTATED_DIRECTORY {
            assert!(client.cluster().is_retired_slot(RETIRED_SLOT));
            assert!(client.cluster().find_close_limit(RETIRED_SLOT).is_some());
            client.force_close(RETIRED_SLOT).await.unwrap();
        }
    }
    if (3..6).contains(&format) && !has_rotation {
        check_allowances_are_dropped(&fixture).await;
    }
}

/// Mines until the voters' table has none of the allowances and assignments of the snapshot.
async fn check_allowances_are_dropped(fixture: &Fixture) {
    let client = fixture.connect_watchtower().await;
    let slot = client.get_settings().limits.allowance_slot;
    wait_until("a table without allowances", async || {
        fixture.ledger.mine(50).await.unwrap();
        let Ok(Response::Record(record)) = client.request(0, Request::GetRecord(slot)).await else {
            return None;
        };
        let table = record
            .certified
            .as_ref()?
            .state
            .payments
            .allowances
            .clone()?;
        let assignment_count = table.backing.as_ref()?.assignments.count_entries();
        (table.allowances.count_entries() + assignment_count == 0).then_some(())
    })
    .await;
}

/// Mines until a watchtower's fee outputs back a forward, and each forward in flight has its budgets.
async fn wait_for_budgets(fixture: &Fixture) {
    let ledger = &fixture.ledger;
    let script = load_cluster_of(fixture)
        .get_script(Account::FeeOutput)
        .clone();
    wait_until("the fee outputs", async || {
        if ledger.get_mempool_size().await.unwrap() > 0 {
            ledger.mine(1).await.unwrap();
        }
        (ledger.get_balance(&script).await.unwrap().to_sat() > 0).then_some(())
    })
    .await;
    let height = ledger.mine(2).await.unwrap();
    wait_until("a status without a missing budget", async || {
        let output = fixture.run_command("status --json").await.unwrap();
        let status: serde_json::Value = serde_json::from_str(&output).unwrap();
        let mut voters = status["voters"].as_array()?.iter();
        (voters.all(|voter| voter["ledger_height"] == height)
            && status["fee_reserve"]["free_sat"].as_u64()? > 0
            && status["fee_reserve"]["missing_budget_count"] == 0)
            .then_some(())
    })
    .await;
}

fn load_cluster_of(fixture: &Fixture) -> Cluster {
    Cluster::new(
        fixture
            .cluster
            .load_coordinator(Name::Node)
            .unwrap()
            .manifest,
    )
    .unwrap()
}

/// The history must have each of `stored_entries` once, and sum to the open channels' balances.
async fn check_history(fixture: &Fixture, stored_entries: &[HistoryEntry]) {
    for summary in fixture.wait_until_both_idle(0).await {
        let account = (AccountKind::Channel, Some(summary.channel_id.to_string()));
        wait_until("a history that sums to the channel's balance", async || {
            let sum_msat = sum_entries(&read_history(fixture, "").await)[&account];
            (sum_msat == summary.local_balance_msat as i64).then_some(())
        })
        .await;
    }
    for kind in [EntryKind::Deposit, EntryKind::Payment, EntryKind::ForwardIn] {
        assert!(
            stored_entries.iter().any(|entry| entry.kind == kind),
            "{kind:?}"
        );
    }
    let entries = read_history(fixture, "").await;
    for stored in stored_entries {
        let match_count = entries.iter().filter(|entry| *entry == stored).count();
        assert_eq!(match_count, 1, "{stored:?} in {entries:?}");
    }
}

async fn resume_recovery(format: u8) {
    let (expected, directory) = (read_expected(format), TempDir::new().unwrap());
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
    configure_cluster(&mut options);
    let mut cluster = LocalCluster::create(options).unwrap();
    restore_snapshot(&mut cluster, &get_path(format, RECOVERY_DIRECTORY)).await;
    for device in [0, 1].map(Process::Voter) {
        cluster.start(device).unwrap();
        cluster.wait_until_listening(device).unwrap();
    }
    let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
    let sweep = spawn_sweep(&mut cluster);
    for channel in [&expected.incoming, &expected.outgoing] {
        confirm_spend(&ledger, channel.funding_outpoint).await;
    }
    let status = wait_until("the end of the sweep", async || {
        for _ in 0..5 {
            ledger.mine(1).await.unwrap();
        }
        mine_block(&ledger).await;
        cluster.get_child(sweep).unwrap().poll_exit().unwrap()
    })
    .await;
    assert!(status.success());

    let mut scripts = list_account_scripts(format);
    for script in &scripts {
        assert_eq!(ledger.get_balance(script).await.unwrap().to_sat(), 0);
    }
    let destination = DESTINATION.parse::<Address<_>>().unwrap();
    scripts.push(destination.assume_checked().script_pubkey());
    // We pay the fee and the anchor of the channel that we funded.
    let funding = ledger.get_transaction(expected.funding_txid).await;
    let funding_outpoint = find_output(&funding.unwrap().unwrap(), FUNDING_SAT);
    let commitment = confirm_spend(&ledger, funding_outpoint).await;
    let is_zero_fee = format >= 4;
    assert_eq!(commitment.fee.to_sat() == 0, is_zero_fee);
    let commitment_cost_sat = commitment.fee.to_sat() + if is_zero_fee { 0 } else { ANCHOR_SAT };
    let channels = [&expected.incoming, &expected.outgoing, &expected.closing];
    let balances_msat = channels.iter().map(|channel| channel.balance_msat);
    let channels_msat = balances_msat.sum::<u64>() + expected.pending_part_msat;
    assert_eq!(
        sum_gross_balance_sat(&ledger, &scripts, FUNDING_SAT).await,
        sum_deposits_sat() + channels_msat / 1000 - commitment_cost_sat
    );
}

async fn assert_fulfilled(fixture: &Fixture, payment_id: u64) {
    let outcome = fixture.wait_for_outcome(payment_id).await;
    assert_eq!(outcome, HtlcChange::Fulfilled, "payment {payment_id}");
}

fn list_account_scripts(format: u8) -> Vec<ScriptBuf> {
    let cluster = load_cluster(format);
    Account::ALL
        .map(|account| cluster.get_script(account).to_owned())
        .into()
}

fn sum_deposits_sat() -> u64 {
    DEPOSITS_SAT.iter().sum::<u64>() + FEE_RESERVE_SAT
}
