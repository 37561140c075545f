//! `approval`: admin operations that take the consoles of K devices.

mod propose;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use lnquorum_console::{Operator, describe_proposal, review_plan};
use lnquorum_protocol::{AdminOperation, Cluster};
use lnquorum_setup::{
    ApprovalError, Console, MANIFEST_FILE, ManifestFile, OPERATOR_NAME, ProposalFile,
    get_unix_time_s,
};

pub use self::propose::{ProposalArgs, edit_limits, parse_address};

/// Propose, show, approve or submit an admin operation that takes K device consoles.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a proposal file, on any participant's host.
    Propose(propose::Args),
    /// Decode a proposal file. It needs no key and no network.
    Show(FileArgs),
    /// On a device: decode a proposal file, ask for confirmation, and add the device's signature.
    Approve {
        #[command(flatten)]
        target: FileArgs,
        /// Do not ask for confirmation.
        #[arg(long)]
        yes: bool,
    },
    /// Write one file with the signatures of separately approved copies, as `--approval` options need it.
    Merge {
        #[command(flatten)]
        copies: CopiesArgs,
        /// The file to write. It must be new, or a copy of the same proposal.
        #[arg(long)]
        output: PathBuf,
    },
    /// Give an approved amendment, freeze or recovery plan to the voters. It needs no node.
    Submit(CopiesArgs),
}

#[derive(clap::Args)]
struct CopiesArgs {
    /// This participant's directory.
    #[arg(long)]
    dir: PathBuf,
    /// The proposal file, or copies of it that devices have approved separately.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

#[derive(clap::Args)]
struct FileArgs {
    /// This participant's directory.
    #[arg(long)]
    dir: PathBuf,
    /// The proposal file.
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::process::block_on(async {
        match args.action {
            Action::Propose(args) => propose::propose_admin_operation(args).await,
            Action::Show(FileArgs { dir, file }) => {
                let cluster = load_cluster(&dir)?;
                print_proposal(&dir, &cluster, &ProposalFile::load(&file, &cluster)?)
            }
            Action::Approve { target, yes } => approve_proposal(&target, yes).await,
            Action::Merge { copies, output } => merge_copies(copies, &output),
            Action::Submit(copies) => submit_proposal(&copies).await,
        }
    })
}

/// Verifies the manifest in a participant's or a local cluster's `directory`, without its keys.
pub fn load_cluster(directory: &Path) -> anyhow::Result<Cluster> {
    Ok(Cluster::new(load_manifest(directory)?.to_manifest()?)?)
}

fn load_manifest(directory: &Path) -> anyhow::Result<ManifestFile> {
    let operator_directory = directory.join(OPERATOR_NAME);
    let directory = if !directory.join(MANIFEST_FILE).exists() && operator_directory.is_dir() {
        &operator_directory
    } else {
        directory
    };
    Ok(ManifestFile::load(&directory.join(MANIFEST_FILE))?)
}

/// Prints `question`, and fails unless the next line of standard input is `yes`.
pub fn require_confirmation(question: &str) -> anyhow::Result<()> {
    print!("{question} Type yes to confirm: ");
    ensure!(
        crate::output::is_output_open(),
        "cannot show the question; nothing was changed"
    );
    let mut answer = String::new();
    std::io::stdin()
        .read_line(&mut answer)
        .context("cannot read the confirmation")?;
    ensure!(answer.trim() == "yes", "not confirmed; nothing was changed");
    Ok(())
}

fn print_proposal(directory: &Path, cluster: &Cluster, file: &ProposalFile) -> anyhow::Result<()> {
    let fingerprint = load_manifest(directory)?.roster.compute_fingerprint();
    print!(
        "{}",
        describe_proposal(cluster, fingerprint, file, get_unix_time_s())?
    );
    Ok(())
}

async fn approve_proposal(target: &FileArgs, is_confirmed: bool) -> anyhow::Result<()> {
    crate::process::check_directory_owner(&target.dir)?;
    let console = Console::open(&target.dir)?;
    let (cluster, directory) = (console.cluster(), console.directory());
    let mut file = ProposalFile::load(&target.file, cluster)?;
    print_proposal(&target.dir, cluster, &file)?;
    let now_s = get_unix_time_s();
    if let Err(ApprovalError::ConflictingAmendment {
        version,
        expires_at_s,
    }) = console.check_proposal(&file, now_s)
        && expires_at_s <= now_s
    {
        let amendments = Operator::from_voter(&target.dir, directory)?.read_amendments().await.with_context(|| {
            format!("cannot tell whether this console's earlier amendment for version {version} was submitted")
        })?;
        ensure!(
            amendments.len() < version as usize,
            "some voters already have settings version {version}; propose the change again, or if that amendment expired before K voters had it, approve it again first"
        );
        console.discard_expired_amendment(version, now_s)?;
    }
    console.check_proposal(&file, now_s)?;
    let mut review = None;
    if let AdminOperation::Recover(plan) = file.admin_operation() {
        println!("{}", review.insert(review_plan(directory, plan).await?));
    }
    if !is_confirmed {
        require_confirmation(&format!("Approve this as {}?", directory.name))?;
    }
    if let Some(review) = review {
        (review.bind_versions(directory).await).context(
            "cannot bind this device to the plan's commitments; run `recover plan` again",
        )?;
    }
    console.approve_proposal(&mut file, get_unix_time_s())?;
    file.save(&target.file)?;
    let missing_count =
        usize::from(cluster.threshold().k()).saturating_sub(file.approval.votes.len());
    match (missing_count, file.admin_operation()) {
        (0, AdminOperation::Withdraw(_)) => {
            println!("Approved. Next: lnquorum wallet withdraw --approval FILE")
        }
        (0, AdminOperation::Recover(_)) => {
            println!("Approved. Next: lnquorum recover sweep --plan FILE")
        }
        (
            0,
            AdminOperation::Pay(_)
            | AdminOperation::PayInvoice { .. }
            | AdminOperation::Push { .. },
        ) => {
            println!("Approved. Give the file to the node.")
        }
        (0, _) => println!("Approved. Next: `approval submit FILE`, on any host."),
        _ => println!(
            "Approved. Consoles still to approve: {missing_count}. They can also approve separate copies."
        ),
    }
    Ok(())
}

/// An existing `output_path` counts as a copy, so that no signature or other file is overwritten.
fn merge_copies(mut copies: CopiesArgs, output_path: &Path) -> anyhow::Result<()> {
    if output_path.exists() {
        copies.files.push(output_path.into());
    }
    let cluster = load_cluster(&copies.dir)?;
    let file = ProposalFile::load_copies(&copies.files, &cluster)?;
    file.save(output_path)?;
    print_proposal(&copies.dir, &cluster, &file)
}

async fn submit_proposal(copies: &CopiesArgs) -> anyhow::Result<()> {
    let operator = Operator::load(&copies.dir)?;
    let file = ProposalFile::load_copies(&copies.files, operator.cluster())?;
    let submission = operator.submit_proposal(&file).await?;
    for (name, result) in &submission.results {
        match result {
            Ok(()) => println!("{name:<9} recorded"),
            Err(error) => println!("{name:<9} {error}"),
        }
    }
    Ok(submission.check_recorded()?)
}
