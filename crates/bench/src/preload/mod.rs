//! Gives newly opened channels a long history without running its updates.
//!
//! The simulation holds every voter's keys. While the voters are stopped, it writes the peers'
//! secrets into their stores and certifies a state that covers them. Every skipped commitment of
//! a peer has the balances of its commitment 0.

mod states;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::history::{HistoryChunk, HistoryEntry, HistoryHead};
use lnquorum_protocol::{CertifiedState, Cluster, Slot, StoredRecord};
use lnquorum_setup::VoterDirectory;
use lnquorum_storage::{Batch, HashedChunk, SECRETS_PER_PAGE, Store};
use lnquorum_voter::{RECORD_TABLE, open_store};
use rayon::prelude::*;

use lnquorum_testkit::peers::{ChannelSnapshot, CommitmentSecrets, SkippedCommitments};

const CHUNK_ENTRY_COUNT: u64 = 500 * SECRETS_PER_PAGE;
const MAX_BYTES_PER_SECRET: u64 = 34;

/// Why a history cannot be preloaded.
#[derive(Debug, thiserror::Error)]
pub enum PreloadError {
    #[error("preloaded_secrets needs {required_bytes} bytes of disk, but {free_bytes} are free")]
    NoSpace {
        required_bytes: u64,
        free_bytes: u64,
    },
    #[error("channel {0} is not an open channel without updates in the voters' records")]
    NotFresh(ChannelId),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Directory(#[from] lnquorum_setup::SetupError),
    #[error(transparent)]
    Manifest(#[from] lnquorum_protocol::ManifestError),
    #[error(transparent)]
    Storage(#[from] lnquorum_storage::StorageError),
    #[error(transparent)]
    Voter(#[from] lnquorum_voter::VoterError),
    #[error(transparent)]
    Record(#[from] lnquorum_protocol::RecordError),
    #[error(transparent)]
    Crypto(#[from] lnquorum_crypto::CryptoError),
    #[error(transparent)]
    Refusal(#[from] lnquorum_protocol::Refusal),
}

/// Stores `secret_count` secrets of each of `channels` on the stopped voters in `voter_directories`,
/// which are in roster order. Returns what each peer needs to skip as many commitments.
pub fn preload_secrets(
    voter_directories: &[PathBuf],
    channels: &[(ChannelId, ChannelSnapshot)],
    secret_count: u64,
) -> Result<Vec<SkippedCommitments>, PreloadError> {
    let voters = voter_directories
        .iter()
        .map(|path| VoterDirectory::load(path));
    let voters: Vec<_> = voters.collect::<Result<_, _>>()?;
    let cluster = Cluster::new(voters[0].manifest.clone())?;
    check_free_space(&voters, channels.len() as u64 * secret_count)?;
    let stores = voters.iter().map(open_store);
    let stores: Vec<_> = stores.collect::<Result<_, _>>()?;
    let certified_states = read_latest_states(&stores)?;

    let preload_channel = |(id, peer): &(ChannelId, ChannelSnapshot)| {
        let certified = certified_states.get(id).filter(|certified| {
            let channel = certified.state.channel.as_ref();
            channel.is_some_and(|channel| {
                channel.next_remote_number == 1 && channel.remote_points.len() == 2
            })
        });
        let parent = &certified.ok_or(PreloadError::NotFresh(*id))?.state;
        let head = write_secrets(&stores, parent.slot, &peer.secrets, secret_count)?;
        let state = states::advance_state(parent, &peer.secrets, head);
        let skipped =
            states::sign_skipped_commitments(&voters, &cluster, parent, peer, secret_count)?;
        let certified = states::certify_state(&voters, &cluster, parent, state);
        Ok((
            StoredRecord::Certified(Arc::new(certified)).encode(),
            skipped,
        ))
    };
    let results: Result<Vec<_>, PreloadError> = channels.par_iter().map(preload_channel).collect();
    let (records, skipped): (Vec<_>, Vec<_>) = results?.into_iter().unzip();
    for store in &stores {
        let mut batch = Batch::default();
        for (key, value) in &records {
            batch.put(RECORD_TABLE, key, value.clone());
        }
        store.commit(batch)?;
    }
    Ok(skipped)
}

fn check_free_space(voters: &[VoterDirectory], secret_count: u64) -> Result<(), PreloadError> {
    let statistics =
        rustix::fs::statvfs(&voters[0].data_directory).map_err(std::io::Error::from)?;
    let free_bytes = statistics.f_bavail * statistics.f_frsize;
    let required_bytes = secret_count.saturating_mul(voters.len() as u64 * MAX_BYTES_PER_SECRET);
    if required_bytes > free_bytes {
        return Err(PreloadError::NoSpace {
            required_bytes,
            free_bytes,
        });
    }
    Ok(())
}

/// Returns each channel's latest certified state in any of `stores`.
fn read_latest_states(
    stores: &[Store],
) -> Result<HashMap<ChannelId, Arc<CertifiedState>>, PreloadError> {
    let mut states: HashMap<ChannelId, Arc<CertifiedState>> = HashMap::new();
    for store in stores {
        store.scan(RECORD_TABLE, |_, value| {
            if let (Some(certified), _) = StoredRecord::decode(value)?.into_slot_parts()
                && let Some(channel) = &certified.state.channel
            {
                let id = ChannelId::from_funding_outpoint(&channel.parameters().funding_outpoint);
                let latest = states.entry(id).or_insert_with(|| certified.clone());
                if certified.state.sequence > latest.state.sequence {
                    *latest = certified;
                }
            }
            Ok::<_, PreloadError>(())
        })?;
    }
    Ok(states)
}

/// Writes secrets `0..count` to every store, and returns their head.
fn write_secrets(
    stores: &[Store],
    slot: Slot,
    secrets: &CommitmentSecrets,
    count: u64,
) -> Result<HistoryHead, PreloadError> {
    let mut previous = HistoryHead::default();
    while previous.count < count {
        let entries = (previous.count..count.min(previous.count + CHUNK_ENTRY_COUNT))
            .map(|number| HistoryEntry {
                secret: secrets.derive_secret(number),
                htlcs: Vec::new(),
            })
            .collect();
        let chunk = HashedChunk::new(HistoryChunk { previous, entries });
        // Each store has one writer at a time, so the channels start at different stores.
        for store in stores
            .iter()
            .cycle()
            .skip(slot as usize % stores.len())
            .take(stores.len())
        {
            store.preload_history(slot, &chunk)?;
        }
        previous = chunk.get_end_head();
    }
    Ok(previous)
}
