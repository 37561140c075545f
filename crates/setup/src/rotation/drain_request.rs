//! How `rotation drain` asks a running node to drain itself, so that its peers stay connected.

use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::Epoch;

use super::{PauseRequest, is_present};
use crate::SetupError;
use crate::file::Record;

/// It has an effect only during a [`PauseRequest`].
const DRAIN_REQUEST_FILE: &str = "drain-request.bin";
/// Only the node writes it, so a result cannot replace the request of a repeated command.
const DRAIN_RESULT_FILE: &str = "drain-result.bin";

/// The parameters of a drain.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct DrainRequest {
    /// Tells this request from that of another command.
    id: [u8; 16],
    /// The voters that the drain does not wait for.
    pub replaced: VoterSet,
    timeout_ms: u64,
}

/// The requests that the node process of `epoch` has answered.
#[derive(BorshSerialize, BorshDeserialize)]
struct DrainResult {
    epoch: Epoch,
    request_ids: Vec<[u8; 16]>,
}

impl DrainRequest {
    /// Writes a request to the node's `directory`, and then requests the pause. A node that has not
    /// drained itself within `timeout` closes its log.
    pub fn submit(
        directory: &Path,
        replaced: VoterSet,
        timeout: Duration,
    ) -> Result<(Self, PauseRequest), SetupError> {
        let request = Self {
            id: rand::random(),
            replaced,
            timeout_ms: timeout.as_millis().try_into().unwrap_or(u64::MAX),
        };
        request.write(&directory.join(DRAIN_REQUEST_FILE))?;
        Ok((request, PauseRequest::acquire(directory)?))
    }

    /// Returns the unanswered request in `directory`, if a command holds a pause.
    pub fn find_active(directory: &Path) -> Result<Option<Self>, SetupError> {
        let path = directory.join(DRAIN_REQUEST_FILE);
        if !PauseRequest::is_active(directory) || !is_present(&path)? {
            return Ok(None);
        }
        Ok(Some(Self::read(&path)?).filter(|request| request.find_result(directory).is_none()))
    }

    /// Returns how long the node may take.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    /// States that the node process of `epoch` has finished its steps, and takes no further one
    /// with the current roster.
    pub fn write_result(&self, directory: &Path, epoch: Epoch) -> Result<(), SetupError> {
        let path = directory.join(DRAIN_RESULT_FILE);
        let mut request_ids = match DrainResult::read(&path) {
            Ok(stored) if stored.epoch == epoch => stored.request_ids,
            _ => Vec::new(),
        };
        request_ids.push(self.id);
        DrainResult { epoch, request_ids }.write(&path)
    }

    /// Returns the epoch of [`Self::write_result`], once the node has answered this request. A missing
    /// or damaged file is no answer, and the node replaces it.
    pub fn find_result(&self, directory: &Path) -> Option<Epoch> {
        let stored = DrainResult::read(&directory.join(DRAIN_RESULT_FILE)).ok()?;
        (stored.request_ids.contains(&self.id)).then_some(stored.epoch)
    }
}

impl Record for DrainRequest {
    const KIND: &str = "drain-request";
    const VERSION: u32 = 2;
}

impl Record for DrainResult {
    const KIND: &str = "drain-result";
}
