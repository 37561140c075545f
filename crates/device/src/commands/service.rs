//! `setup install-service`: runs a participant under systemd, with systemd's own tools.

use std::ffi::OsString;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use lnquorum_setup::{
    CoordinatorDirectory, KeyFile, Name, VoterDirectory, create_private_directory,
};

/// Where an administrator, an archive and a Debian package put units.
const UNIT_DIRECTORIES: [&str; 3] = [
    "etc/systemd/system",
    "usr/local/lib/systemd/system",
    "usr/lib/systemd/system",
];
const CREDENTIAL_DIRECTORY: &str = "etc/lnquorum";

#[derive(clap::Args)]
pub(super) struct Args {
    /// The participant's directory: /var/lib/lnquorum/voter, or /var/lib/lnquorum-NAME/NAME for a coordinator.
    #[arg(long)]
    dir: PathBuf,
    /// Add the service's user to this group, which can read bitcoind's cookie file.
    #[arg(long, value_parser = parse_group)]
    group: Option<String>,
    /// With the node's directory, run the gateway instead of the node.
    #[arg(long)]
    gateway: bool,
    /// For tests: the root of all paths. The unit is then enabled, but not started.
    #[arg(long, hide = true)]
    root: Option<PathBuf>,
}

/// The names and relative paths that a unit in `deploy/` expects.
struct Service {
    program: &'static str,
    unit_name: String,
    unit_file_name: &'static str,
    unit_text: &'static str,
    user_name: String,
    directory_name: String,
    credential_file_name: String,
}

pub(super) fn run(args: Args) -> anyhow::Result<()> {
    let root = args.root.as_deref().unwrap_or(Path::new("/"));
    let keys = KeyFile::load(&args.dir)?;
    let service = Service::select(keys.name, args.gateway)?;
    let passphrase = (keys.get_passphrase().cloned())
        .context("the unit needs an encrypted key file; run `setup passphrase` first")?;
    match keys.name.is_voter() {
        true => VoterDirectory::load_with_keys(&args.dir, keys).map(drop),
        false => CoordinatorDirectory::load_with_keys(&args.dir, keys).map(drop),
    }?;
    let (user_name, unit_name) = (&service.user_name, &service.unit_name);
    let home_directory = root.join("var/lib").join(user_name);
    let expected_directory = home_directory.join(&service.directory_name);
    ensure!(
        expected_directory.canonicalize().ok() == Some(args.dir.canonicalize()?),
        "{unit_name} uses the directory {}, got --dir {}; move it there",
        expected_directory.display(),
        args.dir.display()
    );
    service.install_unit(root)?;

    let root_option = args.root.as_ref().map(|root| {
        let mut option = OsString::from("--root=");
        option.push(root);
        option
    });
    let mut users = format!("u {user_name} - - /var/lib/{user_name}\n");
    if let Some(group) = &args.group {
        users += &format!("m {user_name} {group}\n");
    }
    run_program(
        Command::new("systemd-sysusers").args(&root_option).arg("-"),
        users.as_bytes(),
    )?;
    run_program(
        Command::new("chown")
            .args(["-R", &format!("{user_name}:")])
            .arg(&home_directory),
        &[],
    )?;
    let credential_directory = root.join(CREDENTIAL_DIRECTORY);
    create_private_directory(&credential_directory)?;
    run_program(
        Command::new("systemd-creds")
            .args(["encrypt", "--name=lnquorum-passphrase", "-"])
            .arg(credential_directory.join(&service.credential_file_name)),
        passphrase.expose_bytes(),
    )?;
    run_program(
        Command::new("systemctl")
            .args(&root_option)
            .args(["enable", unit_name])
            // With `--root`, this option would still start the unit of the running system.
            .args(args.root.is_none().then_some("--now")),
        &[],
    )?;
    println!(
        "{unit_name} is enabled, as the user {user_name}. `journalctl -u {unit_name}` shows its log.\n\
         Run later commands for this directory in `runuser --login --shell /bin/bash {user_name}`."
    );
    Ok(())
}

/// Returns the name and the text of the file `deploy/lnquorum-KIND.service`.
macro_rules! include_unit {
    ($kind:literal) => {
        (
            concat!("lnquorum-", $kind, ".service"),
            include_str!(concat!("../../../../deploy/lnquorum-", $kind, ".service")),
        )
    };
}

impl Service {
    fn select(name: Name, is_gateway: bool) -> anyhow::Result<Self> {
        let (unit_file_name, unit_text) = match (name, is_gateway) {
            (Name::Node, true) => include_unit!("gateway"),
            (_, true) => bail!("--gateway needs the directory of node, got that of {name}"),
            (Name::Node, _) => include_unit!("node"),
            (Name::Watchtower(_), _) => include_unit!("watchtower@"),
            (Name::Device(_) | Name::Witness(_), _) => include_unit!("voter"),
            (Name::Operator, _) => bail!("the operator's key is for commands, and has no service"),
        };
        let (program, user_name, directory_name, credential_name) = match name.is_voter() {
            true => (
                "lnquorum-device",
                "lnquorum".into(),
                "voter".into(),
                "passphrase".into(),
            ),
            false => (
                "lnquorum",
                format!("lnquorum-{name}"),
                name.to_string(),
                name.to_string(),
            ),
        };
        Ok(Self {
            program,
            unit_name: unit_file_name.replace('@', &format!("@{name}")),
            unit_file_name,
            unit_text,
            user_name,
            directory_name,
            credential_file_name: format!("{credential_name}.cred"),
        })
    }

    /// Keeps an installed unit, because a copy in `/etc` would hide its upgrades or edits.
    fn install_unit(&self, root: &Path) -> anyhow::Result<()> {
        let paths =
            UNIT_DIRECTORIES.map(|directory| root.join(directory).join(self.unit_file_name));
        if paths.iter().any(|path| path.exists()) {
            return Ok(());
        }
        let program_path = root.join("usr/local/bin").join(self.program);
        ensure!(
            program_path.exists(),
            "{} runs {}, which does not exist; install it there, or install the package {}",
            self.unit_file_name,
            program_path.display(),
            self.program
        );
        std::fs::create_dir_all(root.join(UNIT_DIRECTORIES[0]))
            .and_then(|()| std::fs::write(&paths[0], self.unit_text))
            .with_context(|| format!("cannot write {}", paths[0].display()))
    }
}

/// Runs `command` with `input` as its standard input, and requires the exit status 0.
fn run_program(command: &mut Command, input: &[u8]) -> anyhow::Result<()> {
    let program = command.get_program().display().to_string();
    let mut child = (command.stdin(Stdio::piped()).spawn())
        .with_context(|| format!("cannot run {program}; expected systemd 250 or later"))?;
    let write_result = (child.stdin.take()).map_or(Ok(()), |mut pipe| pipe.write_all(input));
    let status = child.wait()?;
    ensure!(
        status.success(),
        "{program} failed with {status}; repair the cause above, and repeat this command as root"
    );
    write_result.with_context(|| format!("cannot write to {program}"))
}

/// The name becomes a field of a `sysusers.d` line.
fn parse_group(text: &str) -> Result<String, String> {
    let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"_-".contains(&byte);
    match !text.is_empty() && text.bytes().all(is_valid) {
        true => Ok(text.into()),
        false => Err("expected a group name of letters, digits, `_` and `-`".into()),
    }
}
