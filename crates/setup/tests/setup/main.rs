//! Set-up of participants that share nothing but a directory of public files.
#![allow(clippy::unwrap_used)]

use std::fmt::Debug;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bitcoin::Network;
use lnquorum_crypto::Threshold;
use lnquorum_ledger::RpcConfig;
use lnquorum_protocol::{
    AdminOperation, Approval, MAX_AMENDMENTS_BYTES, Proposal, Settings, count_encoded_bytes,
};
use lnquorum_setup::*;
use tempfile::TempDir;

const VOTERS: [&str; 4] = ["device0", "device1", "device2", "witness0"];

struct Hosts(TempDir);

impl Hosts {
    /// Initializes a 2-of-3 cluster with one witness. `device2` has no address.
    fn initialize() -> Self {
        let hosts = Self(TempDir::new().unwrap());
        for name in VOTERS.into_iter().chain(["node"]) {
            hosts.initialize_participant(name).unwrap();
        }
        hosts
    }

    fn initialize_participant(&self, name: &str) -> Result<(Participant, PathBuf), SetupError> {
        let options = InitOptions {
            is_dormant: false,
            name: name.parse().unwrap(),
            address: (name != "device2").then(|| format!("{name}.example:9736")),
            listen: None,
            ledger: Some(RpcConfig::new("http://127.0.0.1:18443")),
            passphrase: None,
        };
        initialize_participant(&self.get_path(name), &self.get_path("exchange"), options)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn create_roster(
        &self,
        edit: impl FnOnce(&mut RosterOptions),
    ) -> Result<Fingerprint, SetupError> {
        let mut options = RosterOptions {
            checkpoint: None,
            threshold: Threshold::new(2, 3).unwrap(),
            witness_count: 1,
            network: Network::Regtest,
            limits: Default::default(),
            is_local: true,
        };
        edit(&mut options);
        Ok(RosterFile::create(&self.get_path("exchange"), options)?.compute_fingerprint())
    }

    /// Opens the ceremony anew for every step, as a rerun of the command does.
    fn advance(&self, name: &str, fingerprint: Fingerprint) -> Result<Progress, SetupError> {
        KeyCeremony::open(
            &self.get_path(name),
            &self.get_path("exchange"),
            fingerprint,
        )?
        .advance()
    }

    fn complete_ceremony(&self, fingerprint: Fingerprint) {
        for name in VOTERS.repeat(4) {
            self.advance(name, fingerprint).unwrap();
        }
        let manifest_path = self.get_path("exchange/manifest.bin");
        join_cluster(&self.get_path("node"), &manifest_path, fingerprint).unwrap();
    }

    fn set_up() -> Self {
        let hosts = Self::initialize();
        hosts.complete_ceremony(hosts.create_roster(|_| {}).unwrap());
        hosts
    }
}

#[track_caller]
fn assert_error<T: Debug>(result: Result<T, SetupError>, expected_text: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

fn get_mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[test]
fn every_participant_gets_the_same_manifest_and_working_addresses() {
    let hosts = Hosts::set_up();
    let node = CoordinatorDirectory::load(&hosts.get_path("node")).unwrap();
    assert_eq!(
        node.manifest.settings.node_key,
        node.identity.public_identity()
    );
    assert_eq!(
        node.voter_addresses()[1..3],
        [Some("device1.example:9736".into()), None]
    );
    for name in VOTERS {
        let voter = VoterDirectory::load(&hosts.get_path(name)).unwrap();
        assert_eq!(voter.manifest, node.manifest);
        assert_eq!(voter.group_keys.is_some(), name != "witness0");
        assert_eq!(
            voter.config.dial == ["node.example:9736"],
            name == "device2"
        );
        assert_eq!(get_mode(&hosts.get_path(name)), 0o700);
        assert_eq!(get_mode(&hosts.get_path(name).join(KEY_FILE)), 0o600);
    }
}

#[test]
fn new_cluster_with_two_disjoint_sets_of_k_devices_has_no_merged_steps() {
    let allows_merged_steps = |hosts: &Hosts| {
        let directory = VoterDirectory::load(&hosts.get_path("device0")).unwrap();
        let cluster = lnquorum_protocol::Cluster::new(directory.manifest).unwrap();
        cluster.quorums().allows_merged_steps
    };
    assert!(allows_merged_steps(&Hosts::set_up()));

    let hosts = Hosts(TempDir::new().unwrap());
    let devices = ["device0", "device1", "device2", "device3"];
    for name in devices.into_iter().chain(["node"]) {
        hosts.initialize_participant(name).unwrap();
    }
    let fingerprint = hosts.create_roster(|options| {
        (options.threshold, options.witness_count) = (Threshold::new(2, 4).unwrap(), 0);
    });
    let fingerprint = fingerprint.unwrap();
    for name in devices.repeat(4) {
        hosts.advance(name, fingerprint).unwrap();
    }
    assert!(!allows_merged_steps(&hosts));
}

#[test]
fn exchange_directory_holds_no_secret() {
    let hosts = Hosts::set_up();
    let entries = hosts.get_path("exchange").read_dir().unwrap();
    let public_bytes: Vec<u8> = entries
        .flat_map(|entry| fs::read(entry.unwrap().path()).unwrap())
        .collect();
    let is_public = |bytes: &[u8]| public_bytes.windows(32).any(|window| window == bytes);
    let device = VoterDirectory::load(&hosts.get_path("device0")).unwrap();
    assert!(is_public(&device.identity.public_identity().signing_key));
    assert!(!is_public(device.identity.seed()));
    assert!(
        !borsh::to_vec(&device.group_keys)
            .unwrap()
            .windows(32)
            .any(is_public)
    );
}

#[test]
fn lost_public_file_is_published_again_unchanged() {
    let hosts = Hosts::initialize();
    let fingerprint = hosts.create_roster(|_| {}).unwrap();
    let expected = Progress::Waiting(vec![
        "device1.contribution".into(),
        "device2.contribution".into(),
    ]);
    assert_eq!(hosts.advance("device0", fingerprint).unwrap(), expected);
    let path = hosts.get_path("exchange/device0.contribution");
    let contribution = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    hosts.complete_ceremony(fingerprint);
    assert_eq!(fs::read(&path).unwrap(), contribution);
}

#[test]
fn device_that_sends_two_contributions_stops_the_ceremony() {
    let hosts = Hosts::initialize();
    let fingerprint = hosts.create_roster(|_| {}).unwrap();
    for name in ["device0", "device1", "device2"] {
        hosts.advance(name, fingerprint).unwrap();
    }
    // device2 has derived its keys from the first contribution; the others use the second.
    fs::remove_file(hosts.get_path("device0/device0.contribution")).unwrap();
    hosts.advance("device0", fingerprint).unwrap();
    assert_error(
        hosts.advance("device1", fingerprint),
        "key generation failed",
    );
    assert_error(
        hosts.advance("witness0", fingerprint),
        "key generation failed",
    );
}

#[test]
fn files_under_another_author_or_truncated_are_refused() {
    let hosts = Hosts::set_up();
    let fingerprint = KeyFile::load(&hosts.get_path("device0"))
        .unwrap()
        .fingerprint
        .unwrap();
    for (kind, expected) in [
        ("signature", "device1 did not sign this manifest"),
        ("commitment", "device1 did not sign this commitment"),
    ] {
        let get_path = |name| hosts.get_path(&format!("exchange/{name}.{kind}"));
        fs::copy(get_path("device2"), get_path("device1")).unwrap();
        assert_error(hosts.advance("witness0", fingerprint), expected);
    }
    let path = hosts.get_path("device0/manifest.bin");
    fs::write(&path, &fs::read(&path).unwrap()[..200]).unwrap();
    assert_error(
        VoterDirectory::load(&hosts.get_path("device0")),
        "checksum mismatch",
    );
}

#[test]
fn fingerprint_covers_the_policy_and_keys_serve_one_roster() {
    let hosts = Hosts::initialize();
    let confirmed = hosts.create_roster(|_| {}).unwrap();
    hosts.advance("device0", confirmed).unwrap();
    let changed = hosts
        .create_roster(|options| options.limits.daily_spending_limit_sat = 1)
        .unwrap();
    assert_error(
        hosts.advance("device1", confirmed),
        "the roster has fingerprint",
    );
    assert_error(
        hosts.advance("device0", changed),
        "these keys belong to roster",
    );
    assert_eq!(confirmed.to_string().to_uppercase().parse(), Ok(confirmed));
}

#[test]
fn manifest_of_another_cluster_is_refused() {
    let (hosts, other) = (Hosts::set_up(), Hosts::set_up());
    for name in ["witness0", "node"] {
        fs::copy(
            other.get_path("exchange/manifest.bin"),
            hosts.get_path(name).join(MANIFEST_FILE),
        )
        .unwrap();
    }
    assert_error(
        VoterDirectory::load(&hosts.get_path("witness0")),
        "belong to roster",
    );
    assert_error(
        CoordinatorDirectory::load(&hosts.get_path("node")),
        "belong to roster",
    );
}

#[test]
fn invalid_rosters_are_refused_with_the_reason() {
    let hosts = Hosts::initialize();
    assert_error(
        hosts.create_roster(|options| options.is_local = false),
        "on the same host",
    );
    assert_error(
        hosts.create_roster(|options| options.network = Network::Bitcoin),
        "must use regtest",
    );
    assert_error(
        hosts.create_roster(|options| options.witness_count = 0),
        "witness0 has no index",
    );
    assert_error(
        hosts.create_roster(|options| options.witness_count = 2),
        "exceeds the maximum of 1",
    );
    assert_error(hosts.initialize_participant("device0"), "never replaced");
    fs::remove_file(hosts.get_path("exchange/device1.identity")).unwrap();
    assert_error(hosts.create_roster(|_| {}), "device1.identity is missing");
}

#[test]
fn configuration_errors_name_the_file_and_the_key() {
    let hosts = Hosts::set_up();
    let directory = hosts.get_path("device0");
    let ledger = "[ledger]\nurl = 'http://127.0.0.1:8332'";
    for (text, expected) in [
        (
            format!("lisen = '0.0.0.0:1'\n{ledger}"),
            "unknown field `lisen`",
        ),
        (
            format!("listen = '0.0.0.0'\n{ledger}"),
            "config.toml: TOML parse error at line 1",
        ),
        (
            format!("dial = ['node.example']\n{ledger}"),
            "dial: expected an address of the form host:port",
        ),
        (ledger.into(), "set `listen`, `dial` or both"),
        ("listen = '0.0.0.0:1'".into(), "missing field `ledger`"),
        (
            format!("listen = '0.0.0.0:1'\nlight = true\n{ledger}"),
            "has no [ledger] table",
        ),
        (
            "listen = '0.0.0.0:1'\nlight = true".into(),
            "--allow-light-voters",
        ),
    ] {
        fs::write(directory.join(CONFIG_FILE), text).unwrap();
        assert_error(VoterDirectory::load(&directory), expected);
    }
    assert_error(CoordinatorDirectory::load(&directory), "belongs to device0");
    fs::set_permissions(directory.join(KEY_FILE), fs::Permissions::from_mode(0o644)).unwrap();
    assert_error(VoterDirectory::load(&directory), "mode 0644");
}

#[test]
fn backup_restores_the_keys_and_overwrites_nothing() {
    let hosts = Hosts::set_up();
    let (directory, backup) = (hosts.get_path("device1"), hosts.get_path("backup"));
    let original = VoterDirectory::load(&directory).unwrap();
    assert!(!create_backup(&directory, &backup).unwrap());
    assert_eq!(get_mode(&backup), 0o600);
    assert_error(create_backup(&directory, &backup), "never replaced");
    assert_error(restore_backup(&backup, &directory), "never replaced");
    fs::remove_dir_all(&directory).unwrap();
    restore_backup(&backup, &directory).unwrap();
    let restored = VoterDirectory::load(&directory).unwrap();
    assert_eq!(
        (restored.group_keys, restored.config),
        (original.group_keys, original.config)
    );
}

#[test]
fn repeated_write_erases_only_the_temporary_copies_of_its_secret_file() {
    let hosts = Hosts::set_up();
    let (directory, backup_path) = (hosts.get_path("device0"), hosts.get_path("device0.backup"));
    create_backup(&directory, &backup_path).unwrap();
    let copies = [
        "device0.backup.partial-Ab12Cd",
        "device0/keys.bin.partial-Ab12Cd",
        "device0/.tmpAb12Cd",
    ]
    .map(|name| hosts.get_path(name));
    fs::rename(&backup_path, &copies[0]).unwrap();
    for path in &copies[1..] {
        fs::copy(directory.join(KEY_FILE), path).unwrap();
    }
    let unrelated_path = hosts.get_path("device0/.tmpEf34Gh");
    fs::write(&unrelated_path, "the file of another program").unwrap();

    fs::write(hosts.get_path("passphrase"), "words").unwrap();
    change_passphrase(&directory, || {
        Passphrase::read_file(&hosts.get_path("passphrase"))
    })
    .unwrap();
    create_backup(&hosts.get_path("device1"), &backup_path).unwrap();
    assert_eq!(copies.map(|path| path.exists()), [false; 3]);
    assert!(unrelated_path.exists());
}

/// Each amendment before the proposed one is signed directly, and the first has the padding.
#[test]
fn consoles_keep_the_last_mebibyte_of_amendments_for_the_replacement_of_keys() {
    let hosts = Hosts::set_up();
    let consoles = ["device0", "device1"].map(|name| Console::open(&hosts.get_path(name)).unwrap());
    let (cluster, now_s) = (consoles[0].cluster(), get_unix_time_s());
    let base = &cluster.manifest().settings;
    let build_approval = |version, edit: &dyn Fn(&mut Settings)| {
        let mut settings = Settings {
            version,
            suspended: true,
            ..base.clone()
        };
        edit(&mut settings);
        Approval::new(Proposal {
            expires_at_s: now_s + 60,
            admin_operation: AdminOperation::Amend(settings),
        })
    };
    let is_approved_after = |used_bytes: usize, suspended: bool, edit: &dyn Fn(&mut Settings)| {
        let padding = vec![base.node_key; used_bytes / count_encoded_bytes(&base.node_key)];
        let mut amendments = [
            build_approval(1, &|settings| settings.operator_keys = padding.clone()),
            build_approval(2, &|settings| settings.suspended = suspended),
        ];
        for (device, console) in (0..).zip(&consoles) {
            for amendment in &mut amendments {
                amendment.add_vote(cluster, device, &console.directory().identity);
            }
        }
        let file = ProposalFile {
            cluster_id: *cluster.id(),
            amendments: amendments.map(Arc::new).into(),
            approval: build_approval(3, &|settings| {
                settings.suspended = suspended;
                edit(settings);
            }),
        };
        let result = consoles[0].check_proposal(&file, now_s);
        let proposed = ProposalFile::new(cluster, file.approval.proposal, file.amendments);
        assert_eq!(proposed.is_ok(), result.is_ok());
        let check_error = |error: &ApprovalError| {
            assert!(error.to_string().contains("all amendments"), "{error}");
        };
        result.inspect_err(check_error).is_ok()
    };
    let is_approved =
        |used_bytes, edit: &dyn Fn(&mut Settings)| is_approved_after(used_bytes, true, edit);
    let other_hosts = Hosts::set_up();
    let other_console = Console::open(&other_hosts.get_path("device0")).unwrap();
    let new_key = other_console.cluster().manifest().settings.node_key;
    for (used_bytes, expected) in [
        (2 << 20, [true, true, true]),
        (3 << 20, [false, true, true]),
        (MAX_AMENDMENTS_BYTES - 1_000, [false, false, false]),
    ] {
        let actual = [
            is_approved(used_bytes, &|settings| settings.operator_keys.push(new_key)),
            is_approved(used_bytes, &|settings| settings.node_key = new_key),
            is_approved(used_bytes, &|settings| settings.suspended = false),
        ];
        assert_eq!(actual, expected, "after {used_bytes} bytes");
    }
    let lower_limit = |settings: &mut Settings| settings.limits.daily_fee_limit_sat -= 1;
    let actual = [
        is_approved_after(3 << 20, false, &|settings| settings.suspended = true),
        is_approved_after(3 << 20, false, &|settings| {
            settings.watchtower_keys.push(new_key)
        }),
        is_approved_after(3 << 20, true, &lower_limit),
        is_approved_after(3 << 20, false, &lower_limit),
        is_approved_after(3 << 20, false, &|settings| settings.node_key = new_key),
        is_approved_after(3 << 20, false, &|settings| {
            settings.operator_keys.push(new_key)
        }),
    ];
    assert_eq!(actual, [true, true, true, false, true, false]);
}
