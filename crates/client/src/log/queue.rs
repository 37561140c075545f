//! The node's log. A step and its metadata are durable before this process uses its certificate. Certified
//! states and the slot pool are written later, because the voters can supply them again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::TryStreamExt;
use lnquorum_crypto::Digest;
use lnquorum_protocol::{
    Attested, CertifiedState, Channel, CoordinatorSignature, SignatureProof, Slot, SlotStatement,
    Step, StepHeader,
};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::{SetOnce, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Client;
use crate::error::Result;
use crate::hosts::step_stream::StepStream;
use crate::log::step_log::{LogError, LogKey, LogWrite, StepLog};
use crate::slots::{CheckedOffer, SlotData};

/// How long a certified state waits for its write. Later steps in that time share the write.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(1);

/// Deferred records in one commit, few enough not to delay the steps in it.
const MAX_DEFERRED_COUNT: usize = 32;

/// From `standby_steps_per_s`, commits start at least this far apart, because each writes about 7 KB
/// besides its data. Steps that share a signature also share their frames, and on each voter a sync and a signature.
const HIGH_LOAD_COMMIT_INTERVAL: Duration = Duration::from_millis(2);

const MAX_STEP_COUNT: usize = 256;
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

/// A value of the log. A new format adds a variant.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    CheckpointV1 {
        certified: Arc<CertifiedState>,
        proof: Option<(Digest, Box<SignatureProof>)>,
    },
    StepV1 {
        step: Step,
        step_metadata: Vec<u8>,
    },
    FreeSlotV1 {
        slot: Slot,
        statements: Vec<Attested<SlotStatement>>,
    },
    /// Its points may have a Shamir sharing.
    CheckpointV2 {
        certified: Arc<CertifiedState>,
        proof: Option<(Digest, Box<SignatureProof>)>,
    },
    /// Its points may have a Shamir sharing.
    StepV2 {
        step: Step,
        step_metadata: Vec<u8>,
    },
    /// The metadata of the last valid step, which replaces a step that was rejected during its sync.
    StepMetadataV1 {
        header: StepHeader,
        step_metadata: Vec<u8>,
    },
    CheckpointV3 {
        certified: Arc<CertifiedState>,
        checked_offer: Option<CheckedOffer>,
    },
    /// A sign check can turn false, so a logged step must not depend on new statements.
    StepV3 {
        step: Step,
        step_metadata: Vec<u8>,
        checked_offer: Option<CheckedOffer>,
    },
    ChannelMetadataV1 {
        slot: Slot,
        bytes: Vec<u8>,
    },
}

#[derive(Clone, Copy)]
pub(crate) enum RecordKind {
    Checkpoint = 0,
    Step = 1,
    FreeSlot = 2,
    ChannelMetadata = 3,
}

pub(crate) enum LogCommand {
    /// Writes one record. With `signing`, it first signs the digest of a step's request.
    Write {
        write: LogWrite,
        signing: Option<(Digest, oneshot::Sender<CoordinatorSignature>)>,
        done: oneshot::Sender<Result<(), LogError>>,
    },
    /// Writes all deferred records.
    Flush(oneshot::Sender<Result<(), LogError>>),
}

pub(crate) struct LogQueue {
    /// Bounded by the permits for active steps.
    pub(super) commands: mpsc::UnboundedSender<LogCommand>,
    /// Records to bring up to date, each with its due time. At most three a slot.
    deferred: Mutex<VecDeque<(Instant, RecordKind, Slot)>>,
    pub(super) channel_metadata_by_slot: Mutex<BTreeMap<Slot, Vec<u8>>>,
    /// The error of the first failed commit.
    failure: SetOnce<LogError>,
}

impl LogQueue {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<LogCommand>) {
        let (commands, receiver) = mpsc::unbounded_channel();
        (
            Self {
                commands,
                deferred: Mutex::default(),
                channel_metadata_by_slot: Mutex::default(),
                failure: SetOnce::new(),
            },
            receiver,
        )
    }

    /// Queues the write. The returned receiver is closed if the writer has stopped.
    pub(super) fn write_channel_metadata(
        &self,
        slot: Slot,
        bytes: Vec<u8>,
        stream: &StepStream,
    ) -> oneshot::Receiver<Result<(), LogError>> {
        let (done, result) = oneshot::channel();
        let record = Record::ChannelMetadataV1 { slot, bytes };
        let write = encode_write(RecordKind::ChannelMetadata, slot, Some(&record));
        stream.send_write(&write);
        let command = LogCommand::Write {
            write,
            signing: None,
            done,
        };
        self.commands.send(command).ok();
        result
    }
}

pub(crate) fn build_key(kind: RecordKind, slot: Slot) -> LogKey {
    let mut key = [kind as u8; 5];
    key[1..].copy_from_slice(&slot.to_be_bytes());
    key
}

pub(super) fn encode_write(kind: RecordKind, slot: Slot, record: Option<&Record>) -> LogWrite {
    (
        build_key(kind, slot),
        record.map(|record| borsh::to_vec(record).expect("writing to a vector cannot fail")),
    )
}

/// Returns the slot's statements, if its certified state still requires them.
pub(super) fn find_needed_offer(data: &SlotData) -> Option<CheckedOffer> {
    let channel = data.certified.as_ref()?.state.channel.as_ref();
    let is_needed = channel.is_some_and(Channel::needs_signature_proof);
    data.checked_offer.clone().filter(|_| is_needed)
}

impl Client {
    /// Waits until a write of the log has failed. The client is then unavailable for good, and the
    /// process must exit. It never returns once the client is fenced, because a restarted process
    /// would fence the successor.
    pub async fn wait_for_log_failure(&self) -> LogError {
        if let Some(log) = &self.shared.log
            && let error = log.failure.wait().await
            && !self.is_fenced()
        {
            return error.clone();
        }
        std::future::pending().await
    }

    pub(crate) fn check_log(&self) -> Result<(), LogError> {
        let failure = self.shared.log.as_ref().and_then(|log| log.failure.get());
        failure.cloned().map_or(Ok(()), Err)
    }

    pub(crate) async fn load_log(&self, log: &dyn StepLog) -> Result<()> {
        let mut chunks = log.load();
        while let Some(values) = chunks.try_next().await? {
            self.load_values(values).await?;
        }
        Ok(())
    }

    async fn load_values(&self, values: Vec<Vec<u8>>) -> Result<()> {
        self.compute(values.len(), move |client| {
            let records = values.par_iter().map(|value| Record::decode(value));
            let records = records.collect::<Result<Vec<_>, _>>()?;
            records
                .into_iter()
                .for_each(|record| client.load_record(record));
            Ok(())
        })
        .await
    }

    pub(crate) fn schedule_checkpoint(&self, slot: Slot) {
        let entry = self.shared.slots.get_or_insert_entry(slot);
        if !std::mem::replace(&mut entry.data.lock().is_checkpoint_scheduled, true) {
            self.defer_write(RecordKind::Checkpoint, slot);
        }
    }

    /// Writes the record's then current value, or deletes it, after [`CHECKPOINT_DELAY`].
    pub(crate) fn defer_write(&self, kind: RecordKind, slot: Slot) {
        if let Some(log) = &self.shared.log {
            log.deferred
                .lock()
                .push_back((Instant::now() + CHECKPOINT_DELAY, kind, slot));
        }
    }

    pub(crate) async fn flush_log(&self) -> Result<(), LogError> {
        let (done, result) = oneshot::channel();
        if let Some(log) = &self.shared.log
            && log.commands.send(LogCommand::Flush(done)).is_ok()
        {
            return result.await.unwrap_or(Ok(()));
        }
        Ok(())
    }

    /// Signs all steps that arrived during the previous commit together, and then commits them.
    pub(crate) async fn run_log_writer(
        self,
        log: Arc<dyn StepLog>,
        mut receiver: mpsc::UnboundedReceiver<LogCommand>,
    ) {
        let (mut result, mut has_backlog) = (Ok(()), false);
        loop {
            let mut commands = Vec::new();
            let wait = if has_backlog {
                Duration::ZERO
            } else {
                IDLE_INTERVAL
            };
            timeout(wait, receiver.recv_many(&mut commands, MAX_STEP_COUNT))
                .await
                .ok();
            let started_at = Instant::now();
            let (mut writes, mut signings, mut waiters) = (Vec::new(), Vec::new(), Vec::new());
            let mut is_flush = false;
            for command in commands {
                match command {
                    LogCommand::Write {
                        write,
                        signing,
                        done,
                    } => {
                        writes.push(write);
                        signings.extend(signing);
                        waiters.push(done);
                    }
                    LogCommand::Flush(done) => {
                        is_flush = true;
                        waiters.push(done);
                    }
                }
            }
            self.sign_steps(signings);
            let deferred = self.take_deferred_writes(writes.len(), is_flush);
            has_backlog = deferred.len() >= MAX_DEFERRED_COUNT;
            for write in &deferred {
                self.shared.step_stream.send_write(write);
            }
            writes.extend(deferred);
            if result.is_ok() && !writes.is_empty() {
                result = log.commit(writes).await;
                if let (Err(error), Some(queue)) = (&result, &self.shared.log) {
                    tracing::error!("{error}");
                    queue.failure.set(error.clone()).ok();
                    self.update_availability();
                }
            }
            for done in waiters {
                done.send(result.clone()).ok();
            }
            if self.has_standby_rate() && receiver.len() < MAX_STEP_COUNT {
                sleep_until(started_at + HIGH_LOAD_COMMIT_INTERVAL).await;
            }
        }
    }

    fn sign_steps(&self, signings: Vec<(Digest, oneshot::Sender<CoordinatorSignature>)>) {
        let (digests, senders): (Vec<_>, Vec<_>) = signings.into_iter().unzip();
        let identity = &self.shared.options.identity;
        let key = identity.public_identity();
        for (sender, attestation) in senders.into_iter().zip(identity.attest_batch(&digests)) {
            sender.send(CoordinatorSignature { key, attestation }).ok();
        }
    }

    /// Encodes due records. The limit grows with `step_count`, so that the queue keeps pace.
    fn take_deferred_writes(&self, step_count: usize, is_flush: bool) -> Vec<LogWrite> {
        let Some(log) = &self.shared.log else {
            return Vec::new();
        };
        let now = Instant::now();
        let limit = if is_flush {
            usize::MAX
        } else {
            MAX_DEFERRED_COUNT.max(step_count)
        };
        let pop_due = || {
            log.deferred
                .lock()
                .pop_front_if(|(due_at, ..)| is_flush || *due_at <= now)
        };
        let encode = |(_, kind, slot)| {
            encode_write(kind, slot, self.build_deferred_record(kind, slot).as_ref())
        };
        std::iter::from_fn(pop_due)
            .take(limit)
            .map(encode)
            .collect()
    }

    fn build_deferred_record(&self, kind: RecordKind, slot: Slot) -> Option<Record> {
        if let RecordKind::FreeSlot = kind {
            return Some(Record::FreeSlotV1 {
                slot,
                statements: self.shared.slot_pool.get_statements(slot)?,
            });
        }
        let entry = self.shared.slots.find_entry(slot)?;
        let mut data = entry.data.lock();
        data.is_checkpoint_scheduled = false;
        Some(Record::CheckpointV3 {
            certified: data.certified.clone()?,
            checked_offer: find_needed_offer(&data),
        })
    }

    pub(super) fn load_record(&self, record: Record) {
        let slots = &self.shared.slots;
        match record {
            // The log of a standby, which no rotation drains, can have the only copy of a certificate.
            Record::CheckpointV1 { certified, .. }
            | Record::CheckpointV2 { certified, .. }
            | Record::CheckpointV3 { certified, .. }
                if self.cluster().is_void_certificate(&certified.certificate) => {}
            Record::CheckpointV1 { certified, .. } | Record::CheckpointV2 { certified, .. } => {
                slots.insert_state(certified);
            }
            Record::CheckpointV3 {
                certified,
                checked_offer,
            } => {
                let entry = slots.get_or_insert_entry(certified.state.slot);
                entry.data.lock().checked_offer = checked_offer;
                slots.insert_state(certified);
            }
            Record::StepV1 {
                step,
                step_metadata,
            }
            | Record::StepV2 {
                step,
                step_metadata,
            } => {
                self.load_record(Record::StepV3 {
                    step,
                    step_metadata,
                    checked_offer: None,
                });
            }
            Record::StepV3 {
                step,
                step_metadata,
                checked_offer,
            } => {
                let entry = slots.get_or_insert_entry(step.header.slot);
                let mut data = entry.data.lock();
                let is_empty = step_metadata.is_empty();
                let previous = data
                    .step_metadata
                    .replace((step.header, step_metadata))
                    .map(|(_, bytes)| bytes);
                let previous = previous.filter(|bytes| !bytes.is_empty());
                data.dropped_step_metadata = previous
                    .or(data.dropped_step_metadata.take())
                    .filter(|_| is_empty);
                if step.header.sequence >= data.get_step_count() {
                    data.pending_steps.push(step);
                    data.checked_offer = checked_offer.or(data.checked_offer.take());
                }
            }
            Record::StepMetadataV1 {
                header,
                step_metadata,
            } => {
                slots
                    .get_or_insert_entry(header.slot)
                    .data
                    .lock()
                    .step_metadata = Some((header, step_metadata));
            }
            Record::ChannelMetadataV1 { slot, bytes } => {
                if let Some(log) = &self.shared.log {
                    log.channel_metadata_by_slot.lock().insert(slot, bytes);
                }
            }
            Record::FreeSlotV1 { slot, statements } => self.insert_free_slot(slot, statements),
        }
    }
}
