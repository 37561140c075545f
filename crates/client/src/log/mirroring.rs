//! The log's records as a standby gets and keeps them.

use std::sync::Arc;

use lnquorum_protocol::{Slot, StepHeader};

use super::queue::{Record, RecordKind, build_key, encode_write, find_needed_offer};
use crate::hosts::message::{RecordVersions, compute_roster_version, compute_version};
use crate::slots::{SlotData, SlotEntry};
use crate::{Client, LogError, LogKey, LogWrite, WarmStart};

impl Record {
    pub fn decode(value: &[u8]) -> Result<Self, LogError> {
        borsh::from_slice(value)
            .map_err(|error| LogError(format!("a record does not decode: {error}")))
    }

    pub fn get_key(&self) -> LogKey {
        match self {
            Self::CheckpointV1 { certified, .. }
            | Self::CheckpointV2 { certified, .. }
            | Self::CheckpointV3 { certified, .. } => {
                build_key(RecordKind::Checkpoint, certified.state.slot)
            }
            Self::StepV1 { step, .. } | Self::StepV2 { step, .. } | Self::StepV3 { step, .. } => {
                build_key(RecordKind::Step, step.header.slot)
            }
            Self::StepMetadataV1 { header, .. } => build_key(RecordKind::Step, header.slot),
            Self::FreeSlotV1 { slot, .. } => build_key(RecordKind::FreeSlot, *slot),
            Self::ChannelMetadataV1 { slot, .. } => build_key(RecordKind::ChannelMetadata, *slot),
        }
    }

    pub fn get_step_metadata(&self) -> Option<&[u8]> {
        Some(self.get_header_and_metadata()?.1)
    }

    /// Returns a value that differs between two records of one key, unless a standby may keep either.
    pub fn compute_version(&self) -> u64 {
        match self {
            Self::CheckpointV1 { certified, .. }
            | Self::CheckpointV2 { certified, .. }
            | Self::CheckpointV3 { certified, .. } => compute_version(&certified.certificate),
            // A rotation changes every statement.
            Self::FreeSlotV1 { statements, .. } => compute_version(&statements.first()),
            Self::ChannelMetadataV1 { bytes, .. } => compute_version(bytes),
            _ => compute_version(&self.get_header_and_metadata()),
        }
    }

    fn get_header_and_metadata(&self) -> Option<(&StepHeader, &[u8])> {
        match self {
            Self::StepV1 {
                step,
                step_metadata,
            }
            | Self::StepV2 {
                step,
                step_metadata,
            }
            | Self::StepV3 {
                step,
                step_metadata,
                ..
            } => Some((&step.header, step_metadata)),
            Self::StepMetadataV1 {
                header,
                step_metadata,
            } => Some((header, step_metadata)),
            _ => None,
        }
    }
}

/// Returns the position of the previous step, which the step with `header` and `step_metadata` waits for. Returns `None`
/// if it must wait for itself, because this host lacks the step metadata of its parent state.
pub(super) fn find_covering_position(
    data: &SlotData,
    header: &StepHeader,
    step_metadata: &[u8],
) -> Option<u64> {
    let has_parent_step_metadata =
        (data.step_metadata.as_ref()).is_some_and(|(previous, bytes)| {
            previous.state == header.parent_state && !bytes.is_empty()
        });
    (has_parent_step_metadata || step_metadata.is_empty()).then_some(data.stream_position)
}

/// Returns the record of the slot's last logged step.
fn build_step_record(data: &SlotData) -> Option<Record> {
    let (header, step_metadata) = data.step_metadata.clone()?;
    Some(
        match data.pending_steps.iter().find(|step| step.header == header) {
            Some(step) => Record::StepV3 {
                step: step.clone(),
                step_metadata,
                checked_offer: find_needed_offer(data),
            },
            None => Record::StepMetadataV1 {
                header,
                step_metadata,
            },
        },
    )
}

impl Client {
    /// Starts from what a standby has in memory.
    pub(crate) async fn load_warm_start(&self, warm_start: Arc<WarmStart>) {
        let record_count = warm_start.records.len();
        let load = self.compute(record_count, move |client| {
            let WarmStart {
                records, points, ..
            } = Arc::unwrap_or_clone(warm_start);
            (records.into_iter()).for_each(|record| client.load_record(record));
            let roster_version = compute_roster_version(client.cluster());
            for point in points
                .into_iter()
                .filter(|point| point.roster_version == roster_version)
            {
                client.insert_streamed_point(point);
            }
        });
        load.await;
    }

    /// Queues the `write` of a step of `slot` for the standby.
    pub(super) fn stream_step_write(&self, slot: Slot, write: &LogWrite) {
        let entry = self.shared.slots.get_or_insert_entry(slot);
        let mut data = entry.data.lock();
        data.stream_position = self.shared.step_stream.send_write(write);
    }

    /// Queues the slot's last step for a standby that has connected during its sync. Returns its position.
    pub(super) fn stream_missed_step(&self, slot: Slot, entry: &SlotEntry) -> u64 {
        let (stream, mut data) = (&self.shared.step_stream, entry.data.lock());
        if stream.has_missed(data.stream_position) {
            let write = encode_write(RecordKind::Step, slot, build_step_record(&data).as_ref());
            data.stream_position = stream.send_write(&write);
        }
        data.stream_position
    }

    /// Queues the records of `slot` that differ from a standby's `versions`. Each is queued under the lock of
    /// its source, so that it cannot overtake a later write.
    pub(crate) fn stream_slot_records(&self, slot: Slot, versions: &RecordVersions) {
        let stream = &self.shared.step_stream;
        let send_record = |kind, record: Option<Record>| {
            let index = versions.binary_search_by_key(&build_key(kind, slot), |(key, _)| *key);
            let version = index.ok().map(|index| versions[index].1);
            if let Some(record) = record.filter(|record| Some(record.compute_version()) != version)
            {
                stream.send_write(&encode_write(kind, slot, Some(&record)));
            }
        };
        let statements = self.shared.slot_pool.get_statements(slot);
        send_record(
            RecordKind::FreeSlot,
            statements.map(|statements| Record::FreeSlotV1 { slot, statements }),
        );
        if let Some(channel_metadata_by_slot) = self
            .shared
            .log
            .as_ref()
            .map(|log| log.channel_metadata_by_slot.lock())
        {
            let bytes = channel_metadata_by_slot.get(&slot).cloned();
            send_record(
                RecordKind::ChannelMetadata,
                bytes.map(|bytes| Record::ChannelMetadataV1 { slot, bytes }),
            );
        }
        if let Some(entry) = self.shared.slots.find_entry(slot) {
            let data = entry.data.lock();
            let checked_offer = find_needed_offer(&data);
            let certified = data.certified.clone();
            send_record(
                RecordKind::Checkpoint,
                certified.map(|certified| Record::CheckpointV3 {
                    certified,
                    checked_offer,
                }),
            );
            // Otherwise this connection has carried a step that may still be in its sync.
            if stream.has_missed(data.stream_position) {
                send_record(RecordKind::Step, build_step_record(&data));
            }
            self.stream_ready_points(slot, &data, None);
        }
    }
}
