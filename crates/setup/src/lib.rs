//! A participant's directory, and the dealerless set-up that fills it.
//!
//! Every voter and coordinator has one directory:
//!
//! | Entry | Content |
//! |---|---|
//! | `config.toml` | addresses: [`VoterConfig`] or [`CoordinatorConfig`] |
//! | `keys.bin` | the identity key and, on a device, the group keys |
//! | `manifest.bin` | the manifest, signed by all voters |
//! | `approvals.bin` | on a device, the amendments that its [`Console`] has approved |
//! | `rotation/` | on a voter, the next keys and the progress of a [`rotation`] |
//! | `data/` | channel records |
//!
//! Set-up runs [`initialize_participant`] on every host, [`RosterFile::create`] once,
//! [`KeyCeremony`] on every voter and [`join_cluster`] on every coordinator. Hosts exchange
//! public files only.

mod backup;
mod ceremony;
mod config;
mod console;
mod directory;
mod erasure;
mod error;
mod file;
mod key_file;
mod key_names;
mod manifest_file;
mod participant;
mod passphrase;
mod proposal_file;
mod roster;
pub mod rotation;

pub use backup::{check_backup_path, create_backup, is_current_backup, restore_backup};
pub use ceremony::{KeyCeremony, Progress, join_cluster};
pub use config::{CoordinatorConfig, FailoverConfig, NodeConfig, NodeId, NodeLimits, VoterConfig};
pub use console::{Console, approve_locally, get_unix_time_s};
pub use directory::{
    CONFIG_FILE, CoordinatorDirectory, DATA_DIRECTORY, KEY_FILE, MANIFEST_FILE, OPERATOR_NAME,
    VoterDirectory,
};
pub use error::SetupError;
pub use file::{create_private_directory, read_toml, write_toml};
pub use key_file::{KeyFile, change_passphrase, inherit_node_id};
pub use key_names::KeyNames;
pub use manifest_file::ManifestFile;
pub use participant::{InitOptions, Name, Participant, initialize_participant};
pub use passphrase::{PASSPHRASE_FILE_VARIABLE, Passphrase};
pub use proposal_file::{ApprovalError, MAX_PROPOSAL_LIFETIME_S, ProposalFile, decode_invoice};
pub use roster::{Fingerprint, RosterFile, RosterOptions};
