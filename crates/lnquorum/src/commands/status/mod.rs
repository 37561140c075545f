//! `lnquorum status`: how many more failures the cluster can take, and what needs attention.

mod query;
mod report;
mod text;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lnquorum_channel::wire::NodeKey;
use lnquorum_protocol::Cluster;
use lnquorum_setup::{CoordinatorDirectory, KeyFile, Name};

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

pub fn run(args: Args) -> anyhow::Result<()> {
    let directory = CoordinatorDirectory::load(&args.dir)?;
    let cluster = Cluster::new(directory.manifest.clone())?;
    let node_id = find_node_id(&args.dir, &directory);
    super::block_on(async {
        loop {
            let (answers, node) = tokio::join!(
                query::query_voters(&directory),
                query::query_node(&args.dir)
            );
            let report = StatusReport::build(&cluster, answers, node, node_id.clone());
            match (args.json, args.watch && std::io::stdout().is_terminal()) {
                (true, _) => println!("{}", serde_json::to_string(&report)?),
                (false, true) => print!("{CLEAR_SCREEN}{report}"),
                (false, false) => print!("{report}"),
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
