//! Participants' names and public descriptions, and the first step of set-up.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, IdentityKey, PublicIdentity, Threshold, hash_tagged};
use lnquorum_ledger::RpcConfig;
use serde::{Deserialize, Serialize};

use crate::config::{check_ledger_url, parse_port};
use crate::file::Record;
use crate::{
    CONFIG_FILE, CoordinatorConfig, KEY_FILE, KeyFile, NodeConfig, Passphrase, SetupError,
    VoterConfig, create_private_directory, write_toml,
};

/// A participant's role and index. Names sort in roster order.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub enum Name {
    /// `device0`, `device1`, ...: a voter with key shares.
    Device(u8),
    /// `witness0`, ...: a voter without key shares.
    Witness(u8),
    /// `node`: the coordinator that proposes steps.
    Node,
    /// `watchtower`, `watchtower1`, ...: a coordinator that may only read, close, sweep and punish.
    Watchtower(u8),
    /// `operator`: a watchtower key for command-line tools.
    Operator,
}

/// What a participant publishes about itself, as `NAME.identity`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Participant {
    /// The role and index.
    pub name: Name,
    /// The public keys.
    pub identity: PublicIdentity,
    /// A hash of the machine id and the host name, to catch two voters on one host by mistake.
    pub host_id: Digest,
    /// `host:port` at which others reach the participant, if it listens.
    pub address: Option<String>,
}

/// The parameters of [`initialize_participant`].
pub struct InitOptions {
    /// The role and index.
    pub name: Name,
    /// `host:port` at which others reach the participant. A voter without one dials out.
    pub address: Option<String>,
    /// The local address to bind; by default all IPv4 interfaces at the port of `address`.
    pub listen: Option<SocketAddr>,
    /// The participant's bitcoind; `None` for a light voter.
    pub ledger: Option<RpcConfig>,
    /// See [`VoterConfig::dormant`].
    pub is_dormant: bool,
    /// Encrypts the key file.
    pub passphrase: Option<Passphrase>,
}

/// Creates `directory` with a new identity key and a configuration, and writes the public
/// `NAME.identity` to `exchange_directory`. Returns that description and its path.
pub fn initialize_participant(
    directory: &Path,
    exchange_directory: &Path,
    options: InitOptions,
) -> Result<(Participant, PathBuf), SetupError> {
    let InitOptions {
        name,
        address,
        listen,
        ledger,
        is_dormant,
        passphrase,
    } = options;
    let (key_path, config_path) = (directory.join(KEY_FILE), directory.join(CONFIG_FILE));
    if key_path.exists() {
        let reason = "the key file exists and is never replaced; use an empty directory";
        return Err(SetupError::from_invalid_file(&key_path, reason));
    }
    let (light, ledger) = (ledger.is_none(), ledger.unwrap_or_default());
    let ledger_check = match light {
        _ if is_dormant && !name.is_voter() => {
            Err(format!("only a voter can be dormant, not {name}"))
        }
        true if name.is_voter() => Ok(()),
        true => Err(format!(
            "only a voter can be light; {name} needs a bitcoind"
        )),
        false => check_ledger_url(&ledger),
    };
    let port = ledger_check
        .and_then(|()| address.as_deref().map(parse_port).transpose())
        .map_err(|reason| SetupError::from_invalid_file(&config_path, reason))?;
    let listen = listen.or(port.map(|port| (Ipv4Addr::UNSPECIFIED, port).into()));
    create_private_directory(directory)?;
    std::fs::create_dir_all(exchange_directory).map_err(SetupError::from_io(exchange_directory))?;
    if name.is_voter() {
        write_toml(
            &config_path,
            &VoterConfig {
                light,
                dormant: is_dormant,
                listen,
                ledger,
                ..Default::default()
            },
        )?;
    } else {
        write_toml(
            &config_path,
            &CoordinatorConfig {
                listen,
                ledger,
                node: (name == Name::Node).then(NodeConfig::default),
                ..Default::default()
            },
        )?;
    }
    let identity = IdentityKey::generate(&mut rand::rng());
    let participant = Participant {
        name,
        identity: identity.public_identity(),
        host_id: compute_host_id(),
        address,
    };
    let public_path = exchange_directory.join(Participant::format_file_name(name));
    participant.write(&public_path)?;
    if !name.is_voter() && participant.address.is_some() {
        // A rotation publishes this address for a replacement that dials out.
        participant.write(&directory.join(Participant::format_file_name(name)))?;
    }
    // Written last, so that an interrupted run can be repeated.
    KeyFile::new(key_path, name, identity, passphrase).save()?;
    Ok((participant, public_path))
}

pub(crate) fn compute_host_id() -> Digest {
    let machine_id = std::fs::read("/etc/machine-id").unwrap_or_default();
    hash_tagged(
        "lnquorum/host/v1",
        &(machine_id, rustix::system::uname().nodename().to_bytes()),
    )
}

impl Participant {
    /// Reads the `NAME.identity` file at `path`.
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        Self::read(path)
    }

    /// Returns `NAME.identity`.
    pub fn format_file_name(name: Name) -> String {
        format!("{name}.{}", Self::KIND)
    }

    /// Requires that `address` has the form `host:port`.
    pub fn check_address(address: &str) -> Result<(), String> {
        parse_port(address).map(drop)
    }

    /// Writes the identity file of `keys` to `exchange_directory`. If it exists, requires that it
    /// has those keys and `address`.
    pub fn publish(
        keys: &KeyFile,
        address: Option<String>,
        exchange_directory: &Path,
    ) -> Result<Self, SetupError> {
        let path = exchange_directory.join(Self::format_file_name(keys.name));
        let mut participant = Self {
            name: keys.name,
            identity: keys.identity.public_identity(),
            host_id: compute_host_id(),
            address,
        };
        if !path.exists() {
            std::fs::create_dir_all(exchange_directory)
                .map_err(SetupError::from_io(exchange_directory))?;
            participant.write(&path)?;
        }
        let published = Self::read(&path)?;
        // The host name may have changed since the first run.
        participant.host_id = published.host_id;
        if published != participant {
            let reason = "it has another key or address than this participant; use the --dir and --address of the first run";
            return Err(SetupError::from_invalid_file(&path, reason));
        }
        Ok(participant)
    }
}

impl Record for Participant {
    const KIND: &str = "identity";
}

impl Name {
    /// Returns the name of the voter at `voter_index`. Devices come first.
    pub fn from_voter_index(threshold: Threshold, voter_index: u8) -> Self {
        voter_index
            .checked_sub(threshold.n())
            .map_or(Self::Device(voter_index), Self::Witness)
    }

    /// Whether this is a device or a witness.
    pub fn is_voter(self) -> bool {
        matches!(self, Self::Device(_) | Self::Witness(_))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&match self {
            Self::Device(index) => format!("device{index}"),
            Self::Witness(index) => format!("witness{index}"),
            Self::Node => "node".into(),
            Self::Watchtower(0) => "watchtower".into(),
            Self::Watchtower(index) => format!("watchtower{index}"),
            Self::Operator => "operator".into(),
        })
    }
}

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let role = text.trim_end_matches(|character: char| character.is_ascii_digit());
        match (role, text[role.len()..].parse()) {
            ("device", Ok(index)) => Ok(Self::Device(index)),
            ("witness", Ok(index)) => Ok(Self::Witness(index)),
            ("watchtower", Ok(index)) => Ok(Self::Watchtower(index)),
            _ if text == "watchtower" => Ok(Self::Watchtower(0)),
            _ if text == "node" => Ok(Self::Node),
            _ if text == "operator" => Ok(Self::Operator),
            _ => Err(format!(
                "expected a name like device0, witness0, node, watchtower or operator, got {text:?}"
            )),
        }
    }
}

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Name> for String {
    fn from(name: Name) -> Self {
        name.to_string()
    }
}
