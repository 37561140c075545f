//! `lnquorum status`: what the cluster can do now, and what needs attention.

mod diagnosis;
mod query;
mod report;
#[cfg(test)]
mod tests;
mod text;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lnquorum_channel::wire::NodeKey;
use lnquorum_protocol::Cluster;
use lnquorum_setup::{CoordinatorDirectory, KeyFile, MANIFEST_FILE, ManifestFile, Name};

use self::diagnosis::Diagnosis;
use self::report::StatusReport;

const WATCH_INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[2J\x1b[H";

#[derive(clap::Args)]
pub struct Args {
    /// A local cluster's directory, or that of the node, a watchtower or the operator.
    /// Faulty and slow voters are shown only with the node's.
    #[arg(long)]
    dir: PathBuf,
    /// Print one JSON object per line.
    #[arg(long)]
    json: bool,
    /// Repeat every two seconds until Ctrl-C.
    #[arg(long)]
    watch: bool,
}

/// The output. `docs/monitoring.md` describes its main JSON keys.
#[derive(serde::Serialize)]
struct Status {
    #[serde(flatten)]
    diagnosis: Diagnosis,
    #[serde(flatten)]
    report: StatusReport,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let directory = CoordinatorDirectory::load(&args.dir)?;
    let cluster = Cluster::new(directory.manifest.clone())?;
    let node_id = find_node_id(&args.dir, &directory);
    let names = directory.load_key_names()?;
    let manifest_file =
        ManifestFile::load(&directory.data_directory.with_file_name(MANIFEST_FILE))?;
    let fingerprint = manifest_file.roster.compute_fingerprint();
    let has_dialing_voter =
        (directory.voter_addresses().into_iter()).any(|address| address.is_none());
    super::block_on(async {
        loop {
            let (answers, mut node, failover) = tokio::join!(
                query::query_voters(&directory, &cluster),
                query::query_node(&args.dir, has_dialing_voter),
                query::query_hosts(&directory)
            );
            // The voters can have answered for a node that started after it refused the connection.
            if matches!(&node, Some(Err(error)) if !error.is::<query::QueryTimeout>()) {
                node = query::query_node(&args.dir, has_dialing_voter).await;
            }
            let mut report = StatusReport::build(
                &cluster,
                &names,
                answers,
                node,
                node_id.clone(),
                fingerprint.to_string(),
            );
            match failover {
                Some(Ok(status)) => report.failover = Some(status),
                Some(Err(error)) => report.failover_error = Some(error.to_string()),
                None => {}
            }
            let status = Status {
                diagnosis: Diagnosis::from_report(&report),
                report,
            };
            match (args.json, args.watch && std::io::stdout().is_terminal()) {
                (true, _) => println!("{}", serde_json::to_string(&status)?),
                (false, true) => print!("{CLEAR_SCREEN}{status}"),
                (false, false) => print!("{status}"),
            }
            if !args.watch || !lnquorum_device::output::is_output_open() {
                return Ok(());
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    })
}

/// Returns the node id, if `directory`, loaded from `path`, is the node's or a local cluster's.
fn find_node_id(path: &Path, directory: &CoordinatorDirectory) -> Option<String> {
    let identity = match directory.name {
        Name::Node => directory.identity.clone(),
        _ => {
            KeyFile::load(&path.join(Name::Node.to_string()))
                .ok()?
                .identity
        }
    };
    Some(NodeKey::derive(&identity).get_node_id().0.to_string())
}
