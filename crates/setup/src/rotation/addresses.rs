//! Gives a replacement that dials out the addresses of the coordinators that joined after the set-up.
//!
//! `NAME.address` is not authenticated, so it only adds an address. Links have pinned keys.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::is_present;
use crate::file::Record;
use crate::{
    CONFIG_FILE, MANIFEST_FILE, Name, Participant, SetupError, VoterConfig, read_toml, write_toml,
};

/// The `--address` of a coordinator's `setup init`.
#[derive(BorshSerialize, BorshDeserialize)]
struct CoordinatorAddress(String);

/// Writes the address of the coordinator `name` of `directory`, if it has one, to the
/// `exchange_directory` of an undecided rotation.
pub fn publish_address(
    directory: &Path,
    name: Name,
    exchange_directory: &Path,
) -> Result<(), SetupError> {
    let identity_path = directory.join(Participant::format_file_name(name));
    let path = exchange_directory.join(format_file_name(name));
    if is_present(&identity_path)?
        && !is_present(&path)?
        && !is_present(&exchange_directory.join(MANIFEST_FILE))?
        && let Some(address) = Participant::load(&identity_path)?.address
    {
        std::fs::create_dir_all(exchange_directory)
            .map_err(SetupError::from_io(exchange_directory))?;
        CoordinatorAddress(address).write(&path)?;
    }
    Ok(())
}

/// Adds the addresses in `exchange_directory` to the `dial` of the voter of `directory`, unless it listens.
pub(super) fn add_published_addresses(
    directory: &Path,
    exchange_directory: &Path,
) -> Result<(), SetupError> {
    let config_path = directory.join(CONFIG_FILE);
    let mut config: VoterConfig = read_toml(&config_path)?;
    if config.listen.is_some() {
        return Ok(());
    }
    let configured_count = config.dial.len();
    for name in std::iter::once(Name::Node).chain((0..=u8::MAX).map(Name::Watchtower)) {
        // An invalid file must not stop a rotation that is decided.
        if let Ok(CoordinatorAddress(address)) =
            Record::read(&exchange_directory.join(format_file_name(name)))
            && Participant::check_address(&address).is_ok()
            && !config.dial.contains(&address)
        {
            config.dial.push(address);
        }
    }
    if config.dial.len() > configured_count {
        write_toml(&config_path, &config)?;
    }
    Ok(())
}

fn format_file_name(name: Name) -> String {
    format!("{name}.{}", CoordinatorAddress::KIND)
}

impl Record for CoordinatorAddress {
    const KIND: &str = "address";
    const MAX_BYTES: u64 = 1024;
}
