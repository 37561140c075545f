//! This release must read the committed files of a stopped 2-of-3 cluster, `fixtures/format-1`.
//! The node's private formats are checked in `lnquorum_node`.

mod crashed_voter;
mod generator;
mod pending_inbound_payment;
mod resumption;
mod snapshot;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use bitcoin::Txid;
use lnquorum_admin::audit::AuditReport;
use lnquorum_protocol::history::{HistoryHead, HistoryRange};
use lnquorum_protocol::{AdminOperation, Cluster, Limits, Slot, StoredRecord};
use lnquorum_setup::{
    ApprovalError, Console, CoordinatorDirectory, KEY_FILE, KeyCeremony, MANIFEST_FILE, Name,
    PASSPHRASE_FILE_VARIABLE, Participant, Progress, ProposalFile, RosterFile, VoterDirectory,
    read_toml,
};
use lnquorum_storage::{SECRETS_PER_PAGE, Store};
use lnquorum_testkit::cluster::copy_directory;
use lnquorum_voter::{RECORD_TABLE, STORE_DIRECTORY};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::command::{build_command, run_successfully};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/format-1");
const EXPECTED_FILE: &str = "expected.json";
const PASSPHRASE_FILE: &str = "passphrase";
const DAILY_LIMIT_SAT: u64 = 30_000;
const PAYMENT_MSAT: u64 = 20_000_000;

/// What the generator learned from the peers and the control socket, not from the files.
#[derive(Serialize, Deserialize)]
struct Expected {
    deposit_address: String,
    /// The outgoing channel, which the next four fields describe.
    slot: Slot,
    balance_msat: u64,
    secret_count: u64,
    #[serde(with = "hex")]
    first_secret: [u8; 32],
    #[serde(with = "hex")]
    last_secret: [u8; 32],
    /// The payment under the daily limit.
    #[serde(with = "hex")]
    payment_hash: [u8; 32],
    #[serde(with = "hex")]
    invoice_hash: [u8; 32],
    /// The unconfirmed funding transaction of a third channel.
    funding_txid: Txid,
}

/// Returns a writable copy of the fixture, with the private modes that Git does not keep.
fn copy_fixture() -> (TempDir, Expected) {
    let root = TempDir::new().unwrap();
    copy_directory(Path::new(FIXTURE_DIRECTORY), root.path()).unwrap();
    for name in ["device0", "device1", "node"] {
        let key_path = root.path().join(name).join(KEY_FILE);
        fs::set_permissions(key_path, Permissions::from_mode(0o600)).unwrap();
    }
    let json = fs::read(root.path().join(EXPECTED_FILE)).unwrap();
    (root, serde_json::from_slice(&json).unwrap())
}

#[track_caller]
fn run_command(directory: &Path, arguments: &str) -> String {
    let mut command = build_command(directory, arguments);
    run_successfully(command.env(PASSPHRASE_FILE_VARIABLE, PASSPHRASE_FILE))
}

#[test]
fn plaintext_and_encrypted_keys_and_the_backup_yield_the_deposit_address() {
    let (root, expected) = copy_fixture();
    run_command(
        root.path(),
        "setup restore --dir restored --backup device1.backup",
    );
    for name in ["device0", "device1", "restored"] {
        let output = run_command(root.path(), &format!("setup verify --dir {name}"));
        assert!(
            output.contains(&expected.deposit_address),
            "{name}: {output}"
        );
    }
}

#[test]
fn roster_identities_and_configurations_describe_the_cluster() {
    let (root, _) = copy_fixture();
    let exchange = root.path().join("exchange");
    let roster = RosterFile::load(&exchange).unwrap();
    assert_eq!(
        (
            roster.threshold.k(),
            roster.threshold.n(),
            roster.witness_count
        ),
        (2, 3, 1)
    );
    let device = VoterDirectory::load(&root.path().join("device0")).unwrap();
    let participant = Participant::load(&exchange.join("device0.identity")).unwrap();
    assert_eq!(participant.identity, device.identity.public_identity());
    assert_eq!(device.manifest.roster, roster.to_roster());
    let limits: Limits = read_toml(&exchange.join("limits.toml")).unwrap();
    // The file gives a new cluster the default reserve, and the manifest keeps having none.
    assert_eq!(limits.fee_reserve_sat, Limits::default().fee_reserve_sat);
    let limits = Limits {
        fee_reserve_sat: 0,
        ..limits
    };
    assert_eq!(device.manifest.settings.limits, limits);

    let node = CoordinatorDirectory::load(&root.path().join("node")).unwrap();
    assert_eq!(node.name, Name::Node);
    assert_eq!(
        node.manifest.settings.node_key,
        node.identity.public_identity()
    );
    assert_eq!(node.config.ledger, device.config.ledger);
    assert_eq!(node.config.node.unwrap().limits.slot_pool_size, 2);
    assert_eq!(
        device.config.listen.map(|address| address.to_string()),
        participant.address
    );
}

#[test]
fn key_generation_files_yield_the_same_manifest_again() {
    let (root, _) = copy_fixture();
    let (directory, exchange) = (root.path().join("device0"), root.path().join("exchange"));
    let manifest_path = directory.join(MANIFEST_FILE);
    let expected_bytes = fs::read(&manifest_path).unwrap();
    fs::remove_file(&manifest_path).unwrap();
    let fingerprint = RosterFile::load(&exchange).unwrap().compute_fingerprint();
    let mut ceremony = KeyCeremony::open(&directory, &exchange, fingerprint).unwrap();
    assert!(matches!(ceremony.advance().unwrap(), Progress::Complete(_)));
    assert_eq!(fs::read(&manifest_path).unwrap(), expected_bytes);
}

#[test]
fn proposal_has_its_approvals_and_the_console_log_refuses_a_conflicting_one() {
    let (root, _) = copy_fixture();
    let console = Console::open(&root.path().join("device0")).unwrap();
    let file = ProposalFile::load(&root.path().join("limits.proposal"), console.cluster()).unwrap();
    assert_eq!(file.list_approvers().iter().collect::<Vec<_>>(), [0, 1]);
    let mut proposal = file.approval.proposal.clone();
    let now_s = proposal.expires_at_s - 1;
    console.check_proposal(&file, now_s).unwrap();

    let AdminOperation::Amend(settings) = &mut proposal.admin_operation else {
        panic!("expected an amendment, got {:?}", file.admin_operation());
    };
    assert_eq!(settings.limits.daily_spending_limit_sat, DAILY_LIMIT_SAT);
    settings.limits.daily_spending_limit_sat += 1;
    let conflicting = ProposalFile::new(console.cluster(), proposal, Vec::new()).unwrap();
    let result = console.check_proposal(&conflicting, now_s);
    assert!(
        matches!(
            result,
            Err(ApprovalError::ConflictingAmendment { version: 1, .. })
        ),
        "{result:?}"
    );
}

#[test]
fn voter_store_has_certified_states_and_the_peers_secrets() {
    let (root, expected) = copy_fixture();
    let device = VoterDirectory::load(&root.path().join("device0")).unwrap();
    let cluster = Cluster::new(device.manifest).unwrap();
    let store = Store::open(device.data_directory.join(STORE_DIRECTORY)).unwrap();
    let (mut channel, mut revoked_count, mut settings_text, mut charges) = (None, 0, None, None);
    let read_record = |key: &[u8], value: &[u8]| -> anyhow::Result<()> {
        let record = StoredRecord::decode(value)?;
        // Only the version byte may differ.
        let (encoded_key, encoded_value) = record.encode();
        assert_eq!((&encoded_key[..], &encoded_value[1..]), (key, &value[1..]));
        match record {
            StoredRecord::Certified(certified) => {
                certified.verify(&cluster).unwrap();
                if certified.state.slot == expected.slot {
                    channel = certified.state.channel.clone();
                }
            }
            StoredRecord::Votes(slot, votes) if slot == expected.slot => {
                revoked_count = votes.revoked_count;
            }
            StoredRecord::Votes(..)
            | StoredRecord::Step(_)
            | StoredRecord::Preimages(..)
            | StoredRecord::HtlcPreimages(..)
            | StoredRecord::PreimageHeights(..)
            | StoredRecord::InboundPayments(..)
            | StoredRecord::FeeLock(_)
            | StoredRecord::WalletFee(..)
            | StoredRecord::Withdrawal(..)
            | StoredRecord::CheckedStep(_)
            | StoredRecord::Checkpoint(..) => {}
            // The fields of these two are private.
            StoredRecord::Administration(record) => settings_text = Some(format!("{record:?}")),
            StoredRecord::PaymentCredits(record) => charges = Some(format!("{record:?}")),
            StoredRecord::ApprovalOrders(_)
            | StoredRecord::Epoch(_)
            | StoredRecord::Promise(..)
            | StoredRecord::Offers(..)
            | StoredRecord::UnbudgetedForwards(..)
            | StoredRecord::LostState(_) => {}
        }
        Ok(())
    };
    store.scan(RECORD_TABLE, read_record).unwrap();
    let limit_text = format!("daily_spending_limit_sat: {DAILY_LIMIT_SAT}");
    assert!(settings_text.unwrap().contains(&limit_text));
    let charge_text = format!("{:?}, amount_msat: {PAYMENT_MSAT}", expected.payment_hash);
    assert!(charges.unwrap().contains(&charge_text));
    assert!(revoked_count > SECRETS_PER_PAGE);
    let channel = channel.unwrap();
    assert_eq!(channel.local_balance_msat, expected.balance_msat);

    // Secret 0 is in the sealed page, and the last one in the index.
    let (start, end) = (0, expected.secret_count);
    assert!(end > SECRETS_PER_PAGE);
    for (number, secret) in [
        (start, expected.first_secret),
        (end - 1, expected.last_secret),
    ] {
        assert_eq!(
            store.read_secret(expected.slot, number).unwrap(),
            Some(secret)
        );
    }
    let chunk = store.read_chunk(expected.slot, HistoryRange { start, end });
    let chunk = chunk.unwrap().unwrap();
    assert_eq!(chunk.previous, HistoryHead::default());
    assert_eq!(chunk.compute_end_head(), channel.history);
    assert_eq!(
        chunk.entries[1].htlcs[0].payment_hash,
        expected.payment_hash
    );
}

#[test]
fn audit_passes_on_the_stored_outputs() {
    let (root, _) = copy_fixture();
    let output = run_command(root.path(), "audit --dir device0 --json");
    let report: AuditReport = serde_json::from_str(&output).unwrap();
    assert!(report.release_count > 0 && report.is_clean(), "{report}");
}
