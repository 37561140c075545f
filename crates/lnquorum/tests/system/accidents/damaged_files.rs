//! Every file that a running cluster has stored, with each kind of damage, gives the same content as
//! before or an error that names it. A file without a reader in `file_readers.rs` fails the test.

use std::fs;
use std::path::{Path, PathBuf};

use lnquorum_setup::{CONFIG_FILE, OPERATOR_NAME};
use lnquorum_storage::{Batch, Store, Table, Watermark};
use lnquorum_testkit::cluster::{Process, copy_directory};
use lnquorum_testkit::peers::Resolution;
use rayon::prelude::*;
use tempfile::TempDir;

use super::file_readers::{FileReader, select_reader};
use crate::admin::{approve_file, run_command};
use crate::node::fixture::Fixture;

/// One process of each role. The gateway uses the node's directory.
const PROCESSES: [Process; 4] = [
    Process::Voter(0),
    Process::Voter(3),
    Process::Watchtower,
    Process::Node,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    /// At this percentage of the bytes that are not zero, because databases are mostly padding.
    FlippedBit(usize),
    Truncated,
    Empty,
    Missing,
    Old,
}

impl Damage {
    const ALL: [Self; 9] = [
        Self::FlippedBit(0),
        Self::FlippedBit(25),
        Self::FlippedBit(50),
        Self::FlippedBit(75),
        Self::FlippedBit(99),
        Self::Truncated,
        Self::Empty,
        Self::Missing,
        Self::Old,
    ];

    /// Returns whether the file at `path` has changed. `old_path` may have an earlier version.
    fn apply_to_file(self, path: &Path, old_path: &Path) -> bool {
        let original = fs::read(path).unwrap();
        let mut bytes = original.clone();
        match self {
            Self::FlippedBit(percent) => {
                let offsets = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset] != 0));
                if let Some(&offset) = offsets.get(offsets.len() * percent / 100) {
                    bytes[offset] ^= 1 << ((percent + 7) % 8);
                }
            }
            Self::Truncated => bytes.truncate(bytes.len() / 2),
            Self::Empty => bytes.clear(),
            Self::Missing => return fs::remove_file(path).is_ok(),
            Self::Old => bytes = fs::read(old_path).unwrap_or(bytes),
        }
        fs::write(path, &bytes).unwrap();
        bytes != original
    }

    /// Tells whether the file `name` can look like a valid one. `docs/operations.md` lists these cases.
    fn is_undetectable(self, name: &str) -> bool {
        match name {
            // Text that still parses is an edit.
            CONFIG_FILE => matches!(self, Self::FlippedBit(_) | Self::Truncated | Self::Old),
            // A watchtower logs these cases and continues; `budget_file.rs` tests that error.
            "fee-budget.db" => matches!(self, Self::Empty | Self::Missing | Self::Old),
            "claimable-htlcs.db" => matches!(self, Self::Empty | Self::Missing | Self::Old),
            "fee-budget.db-wal" | "claimable-htlcs.db-wal" => true,
            _ => false,
        }
    }
}

/// Lists the files below `directory`.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| {
        if path.is_dir() {
            list_files(&path)
        } else {
            vec![path]
        }
    });
    files.collect()
}

/// Tells whether the store at `path` has a commit above its watermark. No response depends on such a
/// commit, so a store that discards it is correct, but has other content.
fn has_unfinished_commit(path: &Path) -> bool {
    let copy = TempDir::new().unwrap();
    copy_directory(path, copy.path()).unwrap();
    let read_watermark = || {
        Watermark::open_file(copy.path().join("WATERMARK"))
            .unwrap()
            .1
    };
    let finished_count = read_watermark();
    let mut batch = Batch::default();
    batch.put(Table(0), b"probe", b"probe".to_vec());
    Store::open(copy.path()).unwrap().commit(batch).unwrap();
    read_watermark() > finished_count + 1
}

/// Copies the directories of all roles. A running process leaves its files as a crash does.
fn copy_roles(fixture: &mut Fixture) -> TempDir {
    let (cluster, copy) = (&mut fixture.cluster, TempDir::new().unwrap());
    let root = cluster.directory().to_owned();
    let copy_role = |name: &str| copy_directory(&root.join(name), &copy.path().join(name));
    copy_role(OPERATOR_NAME).unwrap();
    for process in PROCESSES {
        let name = cluster.get_name(process);
        match cluster.get_child(process) {
            Ok(child) => crate::command::wait_until("a copy between two commits", || {
                let directory = copy.path().join(&name);
                fs::remove_dir_all(&directory).ok();
                child.run_while_paused(|| copy_role(&name)).unwrap();
                let files = list_files(&directory);
                !(files.iter().filter(|path| path.ends_with("FORMAT")))
                    .any(|path| has_unfinished_commit(path.parent().unwrap()))
            }),
            Err(_) => copy_role(&name).unwrap(),
        }
    }
    copy
}

/// Damages each selected file of each role in `current`, and returns the wrong outcomes.
fn check_roles(
    fixture: &Fixture,
    current: &Path,
    old: &Path,
    is_selected: fn(&Path) -> bool,
) -> Vec<String> {
    let mut files = list_files(current);
    files.retain(|path| is_selected(path));
    assert!(!files.is_empty());
    let (runtime, cluster_root) = (
        tokio::runtime::Handle::current(),
        fixture.cluster.directory(),
    );
    let check_path = |path: &PathBuf| {
        let _guard = runtime.enter();
        let mut components = path.strip_prefix(current).unwrap().components();
        let role = components.next().unwrap();
        let (directory, file) = (current.join(role), components.as_path());
        check_file(
            &directory,
            &old.join(role),
            file,
            &select_reader(cluster_root, &directory, file),
        )
    };
    // The readers use the global pool, so they must not block its threads.
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(4)
        .build()
        .unwrap();
    tokio::task::block_in_place(|| pool.install(|| files.par_iter().flat_map(check_path).collect()))
}

fn check_file(
    directory: &Path,
    old_directory: &Path,
    file: &Path,
    reader: &FileReader,
) -> Vec<String> {
    let copy_role = || {
        let copy = TempDir::new().unwrap();
        copy_directory(
            &directory.join(&reader.scope),
            &copy.path().join(&reader.scope),
        )
        .unwrap();
        copy
    };
    let expected = (reader.read)(copy_role().path()).unwrap();
    let name = file.file_name().unwrap().to_str().unwrap();
    let check_damage = |damage: Damage| {
        let copy = copy_role();
        damage
            .apply_to_file(&copy.path().join(file), &old_directory.join(file))
            .then_some(())?;
        let failure = match (reader.read)(copy.path()) {
            Ok(content) if content == expected || damage.is_undetectable(name) => return None,
            Ok(_) => "wrong content".into(),
            // A database and its log are one unit.
            Err(error) if format!("{error:#}").contains(name.trim_end_matches("-wal")) => {
                return None;
            }
            Err(error) => format!("{error:#}"),
        };
        Some(format!(
            "{}, {damage:?}: {failure}",
            directory.join(file).display()
        ))
    };
    Damage::ALL.into_iter().filter_map(check_damage).collect()
}

/// Changes every file that can change.
async fn run_activity(fixture: &Fixture, round: u32, forward_count: usize) {
    let root = fixture.cluster.directory();
    fixture.wait_until_both_idle(0).await;
    for _ in 0..forward_count {
        let mut payment = fixture.build_forward(Resolution::Fulfill).await;
        payment.amount_msat = 1_000_000;
        payment.forward.as_mut().unwrap().amount_msat = payment.amount_msat;
        fixture
            .wait_for_outcome(fixture.send_payment(payment).await)
            .await;
    }
    fixture
        .run_command("invoice --amount-msat 5000000")
        .await
        .unwrap();
    let file = format!("amendment{round}");
    run_command(
        root,
        &format!(
            "approval propose --dir operator --output {file} limits daily_spending_limit_sat={round}"
        ),
    );
    approve_file(root, &file, &[0, 1]);
    run_command(root, &format!("approval submit --dir operator {file}"));
}

async fn restart_processes(fixture: &mut Fixture) {
    for process in PROCESSES {
        fixture.cluster.restart(process).unwrap();
    }
    fixture.start_node().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_file_gives_the_right_content_or_an_error_that_names_it() {
    let configure = |options: &mut lnquorum_testkit::cluster::ClusterOptions| {
        (options.threshold, options.device_count) = (2, 3);
    };
    let mut fixture = Fixture::start_with(configure, |_| {}).await;
    fixture.cluster.start(Process::Watchtower).unwrap();
    // Each forward adds two secrets to a channel, so a page is sealed.
    run_activity(
        &fixture,
        1,
        lnquorum_storage::SECRETS_PER_PAGE as usize / 2 + 8,
    )
    .await;
    restart_processes(&mut fixture).await;
    run_activity(&fixture, 2, 1).await;
    let old = copy_roles(&mut fixture);
    restart_processes(&mut fixture).await;
    fixture.deposit_to_wallet(50_000).await;
    run_activity(&fixture, 3, 2).await;
    for process in PROCESSES {
        let path = fixture
            .cluster
            .get_data_directory(process)
            .join("ledger-index.db");
        crate::command::wait_until("the ledger index is stored", || path.exists());
    }

    let crashed = copy_roles(&mut fixture);
    let is_secret_file = |path: &PathBuf| {
        path.extension()
            .is_some_and(|extension| extension == "secrets")
    };
    assert!(list_files(crashed.path()).iter().any(is_secret_file));
    let mut failures = check_roles(&fixture, crashed.path(), old.path(), |_| true);

    for process in PROCESSES {
        fixture.cluster.stop(process).unwrap();
    }
    let gateway_arguments = ["gateway", "--listen", "127.0.0.1:0"];
    fixture
        .cluster
        .set_command(Process::Node, gateway_arguments);
    fixture.cluster.start(Process::Node).unwrap();
    let credentials = (fixture.cluster.get_directory(Process::Node))
        .join(lnquorum_gateway::CREDENTIALS_DIRECTORY);
    crate::command::wait_until("the gateway has credentials", || credentials.exists());
    fixture.cluster.stop(Process::Node).unwrap();
    let stopped = copy_roles(&mut fixture);
    fixture.cluster.start(Process::Voter(0)).unwrap();
    // The token is valid only while its node runs.
    failures.extend(check_roles(&fixture, stopped.path(), old.path(), |path| {
        !path.ends_with("control.token")
    }));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
