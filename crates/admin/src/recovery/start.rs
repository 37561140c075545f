//! The recovery coordinator's directory, and the freeze that names its key.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use lnquorum_crypto::DeviceSet;
use lnquorum_ledger::RpcConfig;
use lnquorum_protocol::{Cluster, Freeze};
use lnquorum_setup::{
    CONFIG_FILE, CoordinatorDirectory, InitOptions, KEY_FILE, ManifestFile, Name,
    initialize_participant, join_cluster, write_toml,
};

use crate::AdminError;

/// The parameters of [`start_recovery`].
pub struct StartOptions {
    /// A copy of any device's `manifest.bin`.
    pub manifest_path: PathBuf,
    /// The K remaining devices.
    pub devices: DeviceSet,
    /// The coordinator's bitcoind.
    pub ledger: RpcConfig,
    /// Where devices that dial out connect.
    pub listen: Option<SocketAddr>,
}

/// Creates the directory `path` with a fresh key unless it has one, and returns the freeze to
/// approve. The key can only close and sweep, so it has no passphrase.
pub fn start_recovery(path: &Path, options: StartOptions) -> Result<(Cluster, Freeze), AdminError> {
    let StartOptions {
        manifest_path,
        devices,
        ledger,
        listen,
    } = options;
    let roster = ManifestFile::load(&manifest_path)?.roster;
    if !path.join(KEY_FILE).exists() {
        let options = InitOptions {
            is_dormant: false,
            name: Name::Operator,
            address: None,
            listen,
            ledger: Some(ledger.clone()),
            passphrase: None,
        };
        initialize_participant(path, path, options)?;
    }
    let keys = lnquorum_setup::KeyFile::load(path)?;
    let coordinator_key = keys.identity.public_identity();
    if keys.name != Name::Operator
        || roster
            .participants
            .iter()
            .any(|participant| participant.identity == coordinator_key)
    {
        return Err(AdminError::Refused(format!(
            "{} belongs to {}; a recovery needs a directory of its own",
            path.display(),
            keys.name
        )));
    }
    join_cluster(path, &manifest_path, roster.compute_fingerprint())?;
    let CoordinatorDirectory {
        mut config,
        manifest,
        ..
    } = CoordinatorDirectory::load(path)?;
    // The addresses of lost voters may belong to somebody else by now.
    let survivors = roster
        .iter_voters()
        .filter(|voter| matches!(voter.name, Name::Device(device) if devices.contains(device)));
    config.voters = survivors
        .filter_map(|voter| {
            Some((
                voter.name,
                config
                    .voters
                    .remove(&voter.name)
                    .or(voter.address.clone())?,
            ))
        })
        .collect();
    (config.ledger, config.listen) = (ledger, listen);
    write_toml(&path.join(CONFIG_FILE), &config)?;
    Ok((
        Cluster::new(manifest)?,
        Freeze {
            devices,
            coordinator_key,
        },
    ))
}
