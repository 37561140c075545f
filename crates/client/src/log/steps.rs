//! Logs and signs a new step. See `journal/overlapped-log.md`.
//!
//! A channel's update is sent during its own sync. A crash can then leave the voters one step ahead of
//! the log, as they can be of a standby, and the next process finds that step in their promises.

use std::sync::Arc;

use lnquorum_protocol::{CoordinatorSignature, Operation, SignedStep, Step, StepHeader};
use tokio::sync::oneshot;
use tokio::task::yield_now;

use super::mirroring::find_covering_position;
use super::queue::{LogCommand, Record, RecordKind, encode_write, find_needed_offer};
use crate::error::{ClientError, Result};
use crate::{Client, LogError};

/// What waits for the sync of a step's record.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum SyncDeadline {
    Proposal,
    /// Also the proposal, if the log lacks the step metadata of the parent state.
    Certificate,
}

/// The sync of a step's record. The default has finished.
#[derive(Default)]
#[must_use]
pub(crate) struct PendingSync(Option<oneshot::Receiver<Result<(), LogError>>>);

impl PendingSync {
    /// Waits until the record is durable. Only the first call reports a failure.
    pub async fn wait_until_durable(&mut self) -> Result<()> {
        match self.0.take() {
            Some(result) => Ok(result.await.map_err(|_| ClientError::from_shutdown())??),
            None => Ok(()),
        }
    }
}

impl Client {
    /// Starts to make `step` and `step_metadata` durable, and runs `check` during that sync. If `check` passes,
    /// it marks the step as pending and signs it. Otherwise it restores the slot's previous step metadata.
    pub(crate) async fn log_step<T>(
        &self,
        step: Step,
        mut step_metadata: Vec<u8>,
        deadline: SyncDeadline,
        check: impl Future<Output = Result<T>>,
    ) -> Result<(Arc<SignedStep>, PendingSync, T)> {
        // It stays in memory until the slot's next step, and `borsh::to_vec` allocates 1 KiB.
        step_metadata.shrink_to_fit();
        let header = step.header;
        let entry = self.shared.slots.get_or_insert_entry(header.slot);
        let is_storing =
            |operation: &Operation| matches!(operation, Operation::StoreRemoteSecret { .. });
        let (checked_offer, previous_position) = {
            let data = entry.data.lock();
            (
                find_needed_offer(&data),
                find_covering_position(&data, &header, &step_metadata),
            )
        };
        let record = Record::StepV3 {
            step: step.clone(),
            step_metadata,
            checked_offer: checked_offer.filter(|_| step.operations.iter().any(is_storing)),
        };
        let is_overlapped = deadline == SyncDeadline::Certificate && previous_position.is_some();
        let (sender, signature) = oneshot::channel();
        let batched_signer = match is_overlapped && !self.has_batching_load() {
            true => {
                sender.send(self.sign_request(&header)).ok();
                None
            }
            false => Some(sender),
        };
        let mut sync = self.append_record(&header, Some(&record), batched_signer)?;
        if !is_overlapped {
            // The log writer was woken on this thread, and would otherwise wait for `check`.
            yield_now().await;
        }
        let checked = check.await;
        if !is_overlapped || checked.is_err() {
            sync.wait_until_durable().await?;
        }
        if checked.is_ok() {
            self.load_record(record);
        } else {
            let previous = entry.data.lock().step_metadata.clone();
            let previous = previous.map(|(header, step_metadata)| Record::StepMetadataV1 {
                header,
                step_metadata,
            });
            let mut restoration = self.append_record(&header, previous.as_ref(), None)?;
            restoration.wait_until_durable().await?;
        }
        let position = self.stream_missed_step(header.slot, &entry);
        let checked = checked?;
        let signature = signature.await.map_err(|_| ClientError::from_shutdown())?;
        (self.shared.step_stream)
            .wait_for_position(previous_position.unwrap_or(position))
            .await;
        Ok((Arc::new(SignedStep { step, signature }), sync, checked))
    }

    /// Queues the replacement of the step record of the slot of `header`. When its commit starts,
    /// `signer` gets the signature on the request for `header`.
    fn append_record(
        &self,
        header: &StepHeader,
        record: Option<&Record>,
        signer: Option<oneshot::Sender<CoordinatorSignature>>,
    ) -> Result<PendingSync> {
        let log = self.shared.log.as_ref().ok_or(ClientError::ReadOnly)?;
        let (done, result) = oneshot::channel();
        let write = encode_write(RecordKind::Step, header.slot, record);
        self.stream_step_write(header.slot, &write);
        let command = LogCommand::Write {
            write,
            signing: signer.map(|signer| (self.cluster().hash_request(header), signer)),
            done,
        };
        (log.commands.send(command)).map_err(|_| ClientError::from_shutdown())?;
        Ok(PendingSync(Some(result)))
    }
}
