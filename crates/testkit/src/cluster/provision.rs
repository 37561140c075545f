//! Set-up of a local cluster, with the commands that an operator runs on real hosts.
//! Each command is a process of its own, which opens one participant's directory.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::Command;

use lnquorum_setup::{MANIFEST_FILE, Name, RosterFile, write_toml};

use super::child::POLL_INTERVAL;
use super::directory::{EXCHANGE_DIRECTORY, LOG_DIRECTORY};
use super::{Child, ClusterError, ClusterOptions};

/// The node comes first.
pub(super) const COORDINATORS: [Name; 4] = [
    Name::Node,
    Name::Watchtower(0),
    Name::Watchtower(1),
    Name::Operator,
];

/// Creates every participant's directory. `voters` has each voter's name and listen address.
pub(super) fn provision_participants(
    options: &ClusterOptions,
    voters: &[(Name, SocketAddr)],
    coordinator_addresses: &BTreeMap<Name, SocketAddr>,
    ledger_url: &str,
) -> Result<(), ClusterError> {
    let exchange = options.directory.join(EXCHANGE_DIRECTORY);
    let build_command = |step: &str, name: Option<Name>| {
        let mut command = options.build_command();
        command.args(["setup", step]);
        if let Some(name) = name {
            command
                .arg("--dir")
                .arg(options.directory.join(name.to_string()));
        }
        command
    };

    let addresses = (0..).zip(voters).map(|(voter, &(name, address))| {
        (
            name,
            (!options.dial_out_voters.contains(&voter)).then_some(address),
        )
    });
    let participants = (addresses
        .chain(COORDINATORS.map(|name| (name, coordinator_addresses.get(&name).copied()))))
    .map(|(name, address)| (name, address.map(|address| address.to_string())));
    run_commands(
        options,
        participants.map(|(name, address)| {
            let mut command = build_command("init", Some(name));
            command.arg("--exchange").arg(&exchange);
            command.args(["--name", &name.to_string(), "--no-passphrase"]);
            let get_name = |&voter: &u8| Some(voters.get(usize::from(voter))?.0);
            match (options.light_voters.iter()).any(|voter| get_name(voter) == Some(name)) {
                true => command.arg("--light"),
                false => command.args(["--ledger-url", ledger_url]),
            };
            let is_dormant = options.dormant_voter.as_ref().and_then(get_name) == Some(name);
            command.args(is_dormant.then_some("--dormant"));
            if let Some(address) = address {
                command.args(["--address", &address, "--listen", &address]);
            }
            command
        }),
    )?;

    let limits_path = exchange.join("limits.toml");
    write_toml(&limits_path, &options.limits)?;
    let witness_count = voters.len() - usize::from(options.device_count);
    let mut command = build_command("roster", None);
    command
        .arg("--exchange")
        .arg(&exchange)
        .arg("--limits")
        .arg(limits_path);
    command.args((!options.light_voters.is_empty()).then_some("--allow-light-voters"));
    command.args(["--network", "regtest", "--local"]);
    command.args(["--threshold", &options.threshold.to_string()]);
    command.args(["--devices", &options.device_count.to_string()]);
    command.args(["--witnesses", &witness_count.to_string()]);
    run_commands(options, [command])?;
    let fingerprint = RosterFile::load(&exchange)?
        .compute_fingerprint()
        .to_string();

    run_commands(
        options,
        voters.iter().map(|&(name, _)| {
            let mut command = build_command("keygen", Some(name));
            command.arg("--exchange").arg(&exchange).args([
                "--fingerprint",
                &fingerprint,
                "--wait",
            ]);
            command
        }),
    )?;
    run_commands(
        options,
        COORDINATORS.map(|name| {
            let mut command = build_command("join", Some(name));
            command.arg("--manifest").arg(exchange.join(MANIFEST_FILE));
            command.args(["--fingerprint", &fingerprint]);
            command
        }),
    )
}

/// Runs `commands` concurrently. The first failure kills the others.
pub(super) fn run_commands(
    options: &ClusterOptions,
    commands: impl IntoIterator<Item = Command>,
) -> Result<(), ClusterError> {
    let log_path = options.directory.join(LOG_DIRECTORY).join("setup.log");
    let children = commands
        .into_iter()
        .map(|command| Child::spawn(command, &log_path));
    let mut children = children.collect::<Result<Vec<_>, _>>()?;
    loop {
        let mut is_running = false;
        for child in &mut children {
            match child.poll_exit()? {
                None => is_running = true,
                Some(status) if status.success() => {}
                Some(status) => {
                    let log_tail = child.read_log_tail();
                    return Err(ClusterError::Exited {
                        name: "setup".into(),
                        status,
                        log_tail,
                    });
                }
            }
        }
        if !is_running {
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
