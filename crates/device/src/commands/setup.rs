//! `setup`: from empty hosts to a cluster, with no host seeing another's keys.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, Network};
use lnquorum_console::relay::{MAX_ROTATION_BYTES, MAX_SETUP_BYTES};
use lnquorum_crypto::{Point, Threshold};
use lnquorum_ledger::{RpcClient, RpcConfig};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Checkpoint, Limits, Quorums};
use lnquorum_setup::{
    CONFIG_FILE, CoordinatorConfig, CoordinatorDirectory, Fingerprint, InitOptions, KEY_FILE,
    KeyCeremony, KeyFile, MANIFEST_FILE, ManifestFile, Name, Participant, Passphrase, Progress,
    RosterFile, RosterOptions, SetupError, VoterConfig, VoterDirectory, read_toml,
};

use super::approval::require_confirmation;
use super::relay::{RelayOption, run_relay};
use super::{enroll, service};
use crate::output::MissingFiles;
use crate::process::check_directory_owner;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Set up a cluster on real hosts, and back up or restore keys.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Step 1, on any host that all can reach: relay the public files. It is trusted with nothing.
    Relay {
        /// The directory of public files, which is a new one for each set-up or rotation.
        #[arg(long)]
        exchange: PathBuf,
        /// The address to bind.
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
    },
    /// Step 2, for every participant: create its keys, confirm the roster and install the manifest. Repeat it to resume.
    Enroll(enroll::Args),
    /// Step 5, as root: create the participant's user, credential and systemd unit, and start it.
    InstallService(service::Args),
    /// Without a network, on every host: create its identity key and configuration.
    Init(InitArgs),
    /// Step 3, on your workstation: build the roster from all identity files.
    Roster(RosterArgs),
    /// Without a network, on every host: show the roster and its fingerprint, to compare the consoles.
    Show {
        /// The directory of public files.
        #[arg(long)]
        exchange: PathBuf,
        #[command(flatten)]
        relay: RelayOption,
    },
    /// Without a network, on every voter: generate keys. Repeat it as other voters' files arrive.
    Keygen {
        /// The voter's directory.
        #[arg(long)]
        dir: PathBuf,
        /// The directory of public files.
        #[arg(long)]
        exchange: PathBuf,
        /// The fingerprint that every console showed.
        #[arg(long)]
        fingerprint: Fingerprint,
        /// Wait for missing files instead of listing them and exiting.
        #[arg(long)]
        wait: bool,
    },
    /// Without a network, on the node, the watchtower and the operator's host: install the manifest.
    Join {
        /// The coordinator's directory.
        #[arg(long)]
        dir: PathBuf,
        /// A copy of any voter's manifest.bin.
        #[arg(long)]
        manifest: PathBuf,
        /// The fingerprint that every console showed.
        #[arg(long)]
        fingerprint: Fingerprint,
    },
    /// Check the keys, the manifest and the configuration, and show the deposit address.
    Verify {
        /// The participant's directory.
        #[arg(long)]
        dir: PathBuf,
        /// Fail unless this address is that of the cluster's wallet or fee reserve.
        #[arg(long)]
        deposit_address: Option<Address<NetworkUnchecked>>,
    },
    /// Write the keys, the manifest and the configuration to one file. Renew it after a rotation.
    Backup {
        /// The participant's directory.
        #[arg(long)]
        dir: PathBuf,
        /// The file to create.
        #[arg(long)]
        output: PathBuf,
    },
    /// Recreate a participant's directory from its backup.
    Restore {
        /// The directory to create.
        #[arg(long)]
        dir: PathBuf,
        /// The backup file.
        #[arg(long)]
        backup: PathBuf,
    },
    /// Change the passphrase of the key file.
    Passphrase {
        /// The participant's directory.
        #[arg(long)]
        dir: PathBuf,
        /// Read the new passphrase from this file instead of the terminal.
        #[arg(long)]
        new_passphrase_file: Option<PathBuf>,
    },
    /// Give a node with a new key the Lightning node id of the node that it replaces.
    InheritNodeId {
        /// The new node's directory, after `setup join` and before its first start.
        #[arg(long)]
        dir: PathBuf,
        /// The old node's directory, or one restored from its backup.
        #[arg(long)]
        from: PathBuf,
    },
}

#[derive(clap::Args)]
pub(super) struct InitArgs {
    /// The participant's directory, which stays on this host.
    #[arg(long)]
    pub dir: PathBuf,
    /// The directory of public files, which the hosts exchange.
    #[arg(long)]
    pub exchange: PathBuf,
    #[command(flatten)]
    pub relay: RelayOption,
    /// device0, device1, ..., witness0, ..., node, watchtower or operator.
    #[arg(long)]
    pub name: Name,
    /// Where others reach this host. A voter without it dials the coordinators that have one.
    #[arg(long, value_name = "HOST:PORT")]
    pub address: Option<String>,
    /// The address to bind [default: 0.0.0.0 with the port of --address].
    #[arg(long, value_name = "IP:PORT", requires = "address")]
    listen: Option<SocketAddr>,
    /// The JSON-RPC URL of this host's bitcoind.
    #[arg(long, value_name = "URL", required_unless_present = "light")]
    ledger_url: Option<String>,
    /// Run this voter without bitcoind, on the watchtowers' blocks. Funds then depend on proof of work.
    #[arg(long, conflicts_with_all = ["ledger_url", "ledger_cookie_file"])]
    light: bool,
    /// Get almost no traffic while all other voters are healthy. This voter then counts as one failure.
    #[arg(long)]
    dormant: bool,
    /// bitcoind's cookie file.
    #[arg(long, value_name = "FILE")]
    ledger_cookie_file: Option<PathBuf>,
    /// Store the keys unencrypted.
    #[arg(long)]
    no_passphrase: bool,
}

#[derive(clap::Args)]
struct RosterArgs {
    /// The directory with every participant's NAME.identity.
    #[arg(long)]
    exchange: PathBuf,
    #[command(flatten)]
    relay: RelayOption,
    /// With --relay, the coordinators to wait for. Other identities are ignored.
    #[arg(
        long,
        value_name = "NAMES",
        value_delimiter = ',',
        requires = "relay",
        default_value = "node,watchtower,watchtower1,operator"
    )]
    coordinators: Vec<Name>,
    /// Devices needed to sign.
    #[arg(long, value_name = "K")]
    threshold: u8,
    /// Voters that hold key shares: at least 2K-1.
    #[arg(long, value_name = "N")]
    devices: u8,
    /// Voters without key shares, from 0 to 3K-2-N. With the most, updates survive any K-1 failures.
    #[arg(long, value_name = "W")]
    witnesses: u8,
    /// bitcoin, testnet4, signet or regtest.
    #[arg(long)]
    network: Network,
    /// A TOML file that overrides policy limits.
    #[arg(long, value_name = "FILE")]
    limits: Option<PathBuf>,
    /// Allow several voters on one host. For tests on regtest only.
    #[arg(long)]
    local: bool,
    /// Allow voters without bitcoind. Funds then depend on proof of work. It cannot be added later.
    #[arg(long)]
    allow_light_voters: bool,
    /// The bitcoind that supplies the light voters' checkpoint [default on regtest: the genesis block].
    #[arg(long, value_name = "URL", requires = "allow_light_voters")]
    ledger_url: Option<String>,
    /// That bitcoind's cookie file.
    #[arg(long, value_name = "FILE", requires = "ledger_url")]
    ledger_cookie_file: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.step {
        Step::Relay { exchange, listen } => run_relay(&exchange, listen),
        Step::Enroll(args) => enroll::run(args),
        Step::InstallService(args) => service::run(args),
        Step::Init(args) => initialize_participant(args),
        Step::Roster(args) => create_roster(args),
        Step::Show { exchange, relay } => {
            relay.run_command(&exchange.clone(), MAX_ROTATION_BYTES, move || {
                show_roster(&exchange)
            })
        }
        Step::Keygen {
            dir,
            exchange,
            fingerprint,
            wait,
        } => generate_keys(KeyCeremony::open(&dir, &exchange, fingerprint)?, wait),
        Step::Join {
            dir,
            manifest,
            fingerprint,
        } => print_manifest(&lnquorum_setup::join_cluster(&dir, &manifest, fingerprint)?),
        Step::InheritNodeId { dir, from } => {
            let identity = lnquorum_setup::inherit_node_id(&dir, &from)?;
            let node_id = Point::from_secret(&identity.derive_node_secret())?;
            println!("The node id is {}. Make a new backup.", node_id.0);
            Ok(())
        }
        Step::Verify {
            dir,
            deposit_address,
        } => verify_directory(&dir, deposit_address),
        Step::Backup { dir, output } => write_backup(&dir, &output),
        Step::Restore { dir, backup } => {
            match lnquorum_setup::restore_backup(&backup, &dir)? {
                true => println!("Kept the existing config.toml."),
                false => {
                    println!("config.toml is as it was at the backup. Repeat any later edits.")
                }
            }
            println!(
                "Restored {}. Never run two copies of one voter.",
                dir.display()
            );
            Ok(())
        }
        Step::Passphrase {
            dir,
            new_passphrase_file,
        } => {
            check_directory_owner(&dir)?;
            lnquorum_setup::change_passphrase(&dir, || match new_passphrase_file {
                Some(path) => Passphrase::read_file(&path),
                None => Passphrase::prompt_new(),
            })?;
            println!("Changed the passphrase. Earlier backups keep the old one.");
            Ok(())
        }
    }
}

fn write_backup(directory: &Path, output_path: &Path) -> anyhow::Result<()> {
    let protection = match lnquorum_setup::create_backup(directory, output_path)? {
        true => "Restoring it needs the current passphrase.",
        false => "Its keys are NOT encrypted.",
    };
    println!(
        "Wrote {}. {protection} Store it apart from other backups.",
        output_path.display()
    );
    Ok(())
}

/// Writes the backup of `directory`, unless an earlier run has written it to `output_path`.
pub(super) fn finish_backup(directory: &Path, output_path: &Path) -> anyhow::Result<()> {
    if !lnquorum_setup::is_current_backup(directory, output_path)? {
        return write_backup(directory, output_path);
    }
    println!("{} already has these keys.", output_path.display());
    Ok(())
}

impl InitArgs {
    /// Creates the keys and the configuration. Returns the path of the identity file.
    pub fn create_participant(&self) -> anyhow::Result<PathBuf> {
        let cookie_file = self
            .ledger_cookie_file
            .as_ref()
            .map(std::path::absolute)
            .transpose()?;
        let options = InitOptions {
            is_dormant: self.dormant,
            name: self.name,
            address: self.address.clone(),
            listen: self.listen,
            ledger: self.ledger_url.as_ref().map(|url| RpcConfig {
                cookie_file,
                ..RpcConfig::new(url)
            }),
            passphrase: (!self.no_passphrase)
                .then(Passphrase::read_new)
                .transpose()?,
        };
        let (participant, path) =
            lnquorum_setup::initialize_participant(&self.dir, &self.exchange, options)?;
        println!(
            "Created {} with public key {}",
            participant.name, participant.identity
        );
        if self.dormant {
            println!(
                "While dormant, {} counts as one of the K-1 failures that the cluster tolerates. \
                 Only one voter can be dormant.",
                participant.name
            );
        }
        Ok(path)
    }

    /// Returns the path of the identity file, if an earlier run created keys that are in no roster yet.
    /// That run may have been killed before it created the store, or while it waited for the relay.
    fn resume_participant(&self) -> anyhow::Result<Option<PathBuf>> {
        let path = self.exchange.join(Participant::format_file_name(self.name));
        if !path.exists() || !self.dir.join(KEY_FILE).exists() {
            return Ok(None);
        }
        let keys = KeyFile::load(&self.dir)?;
        if keys.name != self.name || keys.fingerprint.is_some() {
            return Ok(None);
        }
        Participant::publish(&keys, self.address.clone(), &self.exchange)?;
        self.confirm_resumption()?;
        Ok(Some(path))
    }

    /// Refuses options that differ from the configuration of an earlier run, which is never replaced.
    pub fn confirm_resumption(&self) -> anyhow::Result<()> {
        let path = self.dir.join(CONFIG_FILE);
        let (listen, ledger, is_dormant) = match self.name.is_voter() {
            true => read_toml(&path)
                .map(|config: VoterConfig| (config.listen, config.ledger, config.dormant)),
            false => read_toml(&path)
                .map(|config: CoordinatorConfig| (config.listen, config.ledger, false)),
        }?;
        let cookie_file =
            (self.ledger_cookie_file.as_ref().map(std::path::absolute)).transpose()?;
        for (option, is_equal) in [
            ("--listen", self.listen.is_none() || self.listen == listen),
            (
                "--ledger-url",
                self.light || self.ledger_url.as_ref() == Some(&ledger.url),
            ),
            ("--light", self.light == ledger.url.is_empty()),
            ("--dormant", self.dormant == is_dormant),
            (
                "--ledger-cookie-file",
                cookie_file.is_none() || cookie_file == ledger.cookie_file,
            ),
        ] {
            anyhow::ensure!(
                is_equal,
                "{option} differs from {}; edit that file, or pass its value",
                path.display()
            );
        }
        println!(
            "Resuming with the keys and config.toml in {}.",
            self.dir.display()
        );
        Ok(())
    }

    pub fn create_store(&self) -> anyhow::Result<()> {
        if self.name.is_voter() {
            lnquorum_voter::create_store(&self.dir.join(lnquorum_setup::DATA_DIRECTORY))?;
        }
        Ok(())
    }
}

fn initialize_participant(args: InitArgs) -> anyhow::Result<()> {
    let path = match args.resume_participant()? {
        Some(path) => path,
        None => args.create_participant()?,
    };
    args.create_store()?;
    if !args.relay.is_set() {
        println!(
            "Copy {} to the host that builds the roster.",
            path.display()
        );
    }
    (args.relay).run_command(&args.exchange, MAX_ROTATION_BYTES, || Ok(()))
}

fn show_roster(exchange_directory: &Path) -> anyhow::Result<()> {
    let roster = RosterFile::load(exchange_directory)?;
    roster.check_identity_files(exchange_directory)?;
    print_roster(&roster)
}

fn create_roster(args: RosterArgs) -> anyhow::Result<()> {
    let limits = args
        .limits
        .as_deref()
        .map(lnquorum_setup::read_toml::<Limits>)
        .transpose()?;
    let options = RosterOptions {
        threshold: Threshold::new(args.threshold, args.devices)?,
        witness_count: args.witnesses,
        network: args.network,
        limits: limits.unwrap_or_default(),
        is_local: args.local,
        checkpoint: args
            .allow_light_voters
            .then(|| read_checkpoint(&args))
            .transpose()?,
    };
    if !args.relay.is_set() {
        return print_roster(&RosterFile::create(&args.exchange, options)?);
    }
    Quorums::derive(options.threshold, args.witnesses.into())?;
    // The operator lists the names, because a relay could add an identity of its own.
    let names = (0..args.devices)
        .map(Name::Device)
        .chain((0..args.witnesses).map(Name::Witness))
        .chain(args.coordinators)
        .collect();
    let exchange = args.exchange.clone();
    (args.relay).run_command(&args.exchange, MAX_SETUP_BYTES, move || {
        publish_roster(&exchange, names, options)
    })
}

fn read_checkpoint(args: &RosterArgs) -> anyhow::Result<Checkpoint> {
    let Some(url) = &args.ledger_url else {
        anyhow::ensure!(
            args.network == Network::Regtest,
            "--allow-light-voters needs --network bitcoin, and --ledger-url for the checkpoint"
        );
        return Ok(Checkpoint::from_genesis_block(args.network));
    };
    let config = RpcConfig {
        cookie_file: args.ledger_cookie_file.clone(),
        ..RpcConfig::new(url)
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let rpc = RpcClient::new(&config)?;
        let (expected, tip) = (args.network.to_core_arg(), rpc.get_tip().await?);
        anyhow::ensure!(
            tip.network == expected,
            "the ledger is on network {:?}, expected {expected:?}",
            tip.network
        );
        anyhow::ensure!(
            !tip.is_initial_download,
            "the ledger's initial block download is in progress"
        );
        Ok(rpc.read_checkpoint().await?)
    })
}

/// Asks before it writes the roster, because a relay never replaces one.
fn publish_roster(
    exchange_directory: &Path,
    names: Vec<Name>,
    options: RosterOptions,
) -> anyhow::Result<()> {
    let file_names = names.iter().copied().map(Participant::format_file_name);
    wait_for_files(exchange_directory, file_names.collect());
    let mut participants = Vec::new();
    for name in names {
        let path = exchange_directory.join(Participant::format_file_name(name));
        let participant = Participant::load(&path)?;
        anyhow::ensure!(
            participant.name == name,
            "{}: expected the identity of {name}, got that of {}",
            path.display(),
            participant.name
        );
        participants.push(participant);
    }
    let roster = RosterFile::from_participants(participants, options)?;
    print_roster(&roster)?;
    require_confirmation("Send this roster to all hosts?")?;
    Ok(roster.save(exchange_directory)?)
}

/// Blocks until `exchange_directory` has all of `file_names`, and prints the missing ones as they change.
pub(super) fn wait_for_files(exchange_directory: &Path, mut file_names: Vec<String>) {
    let mut reported_count = 0;
    loop {
        file_names.retain(|file_name| !exchange_directory.join(file_name).exists());
        if file_names.is_empty() {
            return;
        }
        if file_names.len() != reported_count {
            println!("Waiting for {}.", file_names.join(", "));
            reported_count = file_names.len();
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

pub(super) fn generate_keys(mut ceremony: KeyCeremony, should_wait: bool) -> anyhow::Result<()> {
    let mut reported_files = Vec::new();
    loop {
        let missing_files = match ceremony.advance()? {
            Progress::Complete(manifest) => {
                println!("Key generation is complete.");
                return print_manifest(&manifest);
            }
            Progress::Waiting(missing_files) => missing_files,
        };
        if missing_files != reported_files {
            println!("Waiting for {}.", missing_files.join(", "));
            reported_files = missing_files;
        }
        if !should_wait {
            return Err(MissingFiles::NotCopied.into());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn verify_directory(
    directory: &Path,
    deposit_address: Option<Address<NetworkUnchecked>>,
) -> anyhow::Result<()> {
    let keys = KeyFile::load(directory)?;
    let (name, identity, is_encrypted) = (
        keys.name,
        keys.identity.public_identity(),
        keys.is_encrypted(),
    );
    match name.is_voter() {
        true => VoterDirectory::load_with_keys(directory, keys).map(drop),
        false => CoordinatorDirectory::load_with_keys(directory, keys).map(drop),
    }?;
    let manifest = ManifestFile::load(&directory.join(MANIFEST_FILE))?;
    println!(
        "The keys and configuration of {name} are valid, and every voter signed the manifest."
    );
    if !is_encrypted {
        println!("Warning: {KEY_FILE} is not encrypted; `setup passphrase` encrypts it.");
    }
    println!("Public key:      {identity}");
    print_manifest(&manifest)?;
    if let Some(address) = deposit_address {
        let address = address.assume_checked();
        let is_owner = |account: &Account| {
            manifest
                .compute_address(*account)
                .is_ok_and(|own| own == address)
        };
        let account = Account::ALL.into_iter().find(is_owner).with_context(|| {
            format!("{address} does NOT belong to this cluster; send no funds to it")
        })?;
        println!("{address} belongs to this cluster. It is the {account}'s address.");
    }
    Ok(())
}

pub(super) fn print_manifest(manifest: &ManifestFile) -> anyhow::Result<()> {
    println!("Fingerprint:     {}", manifest.roster.compute_fingerprint());
    println!("Deposit address: {}", manifest.compute_deposit_address()?);
    println!(
        "Fee reserve:     {}",
        manifest.compute_address(Account::FeeReserve)?
    );
    if manifest.roster.checkpoint.is_some() {
        println!(
            "Light voters:    allowed; funds at these addresses then depend on proof of work: {}.",
            Checkpoint::ASSUMPTION
        );
    }
    if let Some(lineage) = manifest.to_manifest()?.lineage
        && !lineage.retired_slots.is_empty()
    {
        let slots = &lineage.retired_slots;
        println!(
            "Retired slots:   {slots:?} (a channel on them can only be force closed; if abandoned, only by its peer)"
        );
    }
    Ok(())
}

pub(super) fn print_roster(roster: &RosterFile) -> anyhow::Result<()> {
    let network = roster
        .to_roster()
        .get_network()
        .context("the network is unknown")?;
    let (k, n, witness_count) = (
        roster.threshold.k(),
        roster.threshold.n(),
        roster.witness_count,
    );
    println!("{k}-of-{n} devices and {witness_count} witnesses on {network}\n");
    for participant in &roster.participants {
        let address = participant.address.as_deref().unwrap_or("dials out");
        // A control character in an untrusted address could forge the fingerprint on a terminal.
        let address = address.escape_default();
        println!(
            "{:<11} {}  {address}",
            participant.name, participant.identity
        );
    }
    let has_operator = (roster.participants.iter()).any(|other| other.name == Name::Operator);
    if has_operator && !roster.restricts_operator {
        println!("\nWARNING: in this roster, the operator's key can close every channel.");
    }
    if roster.is_local {
        println!("\nThis is a local test cluster: its voters may share a host.");
    }
    println!("\nPolicy limits:\n{}", toml::to_string(&roster.limits)?);
    print_consequences(roster)?;
    println!("\nFingerprint: {}", roster.compute_fingerprint());
    Ok(())
}

fn print_consequences(roster: &RosterFile) -> Result<(), SetupError> {
    let (quorums, voter_count) = (roster.derive_quorums()?, roster.iter_voters().count());
    let (k, max_witness_count) = (
        roster.threshold.k(),
        Quorums::get_default_witness_count(roster.threshold),
    );
    match voter_count - quorums.update {
        0 => println!(
            "Updates need all {voter_count} voters: they stop while any one is down, and the slowest sets the pace."
        ),
        count => println!(
            "Updates need {} of {voter_count} voters, so any {count} may be slow or down.",
            quorums.update
        ),
    }
    println!(
        "A force close needs {} of {voter_count} voters, so any {} may be down.",
        quorums.close,
        voter_count - quorums.close
    );
    if usize::from(roster.witness_count) < max_witness_count {
        println!(
            "With --witnesses {max_witness_count}, updates would survive any {} failures.",
            k - 1
        );
    }
    if roster.witness_count > 0 {
        println!(
            "Witnesses hold no key share, but count toward the {k} compromised voters that put funds at risk."
        );
    }
    if let Some(checkpoint) = &roster.checkpoint {
        println!(
            "Voters may be light. They verify the chain from {checkpoint}; compare that with a bitcoind of your own."
        );
        println!(
            "All funds in channels, the wallet and the fee reserve then depend on proof of work: {}.",
            Checkpoint::ASSUMPTION
        );
    }
    println!("None of these numbers can be changed later.");
    Ok(())
}
