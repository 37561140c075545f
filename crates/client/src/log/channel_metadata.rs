//! What the caller stores about a slot between steps. Nothing here needs a voter.

use crate::Client;
use crate::error::{ClientError, Result};
use lnquorum_protocol::Slot;

impl Client {
    /// Returns the channel metadata of `slot`, whose write may still be in progress.
    pub fn get_channel_metadata(&self, slot: Slot) -> Option<Vec<u8>> {
        let channel_metadata_by_slot = &self.shared.log.as_ref()?.channel_metadata_by_slot;
        channel_metadata_by_slot.lock().get(&slot).cloned()
    }

    /// Replaces the channel metadata of `slot` by the result of `update`, and returns once that is durable.
    /// Concurrent updates are applied and written in one order.
    pub async fn update_channel_metadata(
        &self,
        slot: Slot,
        update: impl FnOnce(Option<&[u8]>) -> Vec<u8>,
    ) -> Result<()> {
        let log = self.shared.log.as_ref().ok_or(ClientError::ReadOnly)?;
        let result = {
            let mut channel_metadata_by_slot = log.channel_metadata_by_slot.lock();
            let bytes = update(channel_metadata_by_slot.get(&slot).map(Vec::as_slice));
            channel_metadata_by_slot.insert(slot, bytes.clone());
            log.write_channel_metadata(slot, bytes, &self.shared.step_stream)
        };
        Ok(result.await.map_err(|_| ClientError::from_shutdown())??)
    }

    /// Returns the metadata of the last logged step of `slot`, which need not be certified. If the client's
    /// own step has emptied an outdated one, it returns that.
    pub fn get_logged_step_metadata(&self, slot: Slot) -> Option<Vec<u8>> {
        let entry = self.shared.slots.find_entry(slot)?;
        let data = entry.data.lock();
        Some(
            data.dropped_step_metadata
                .as_ref()
                .or(data
                    .step_metadata
                    .as_ref()
                    .map(|(_, step_metadata)| step_metadata))?
                .clone(),
        )
    }

    /// Tells whether `slot` has a certified step that is later than that of [`Self::get_logged_step_metadata`].
    pub fn has_outdated_step_metadata(&self, slot: Slot) -> bool {
        self.shared.slots.find_entry(slot).is_some_and(|entry| {
            let data = entry.data.lock();
            data.dropped_step_metadata.is_some()
                || (data.step_metadata.as_ref())
                    .is_some_and(|(header, _)| header.sequence + 1 < data.get_step_count())
        })
    }
}
