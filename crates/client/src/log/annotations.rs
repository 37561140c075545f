//! What the caller stores about a slot between steps. Nothing here needs a voter.

use crate::Client;
use crate::error::{ClientError, Result};
use lnquorum_protocol::Slot;

impl Client {
    /// Returns the annotation of `slot`, whose write may still be in progress.
    pub fn get_annotation(&self, slot: Slot) -> Option<Vec<u8>> {
        let annotations = &self.shared.log.as_ref()?.annotations;
        annotations.lock().get(&slot).cloned()
    }

    /// Replaces the annotation of `slot` by the result of `update`, and returns once that is durable.
    /// Concurrent updates are applied and written in one order.
    pub async fn update_annotation(
        &self,
        slot: Slot,
        update: impl FnOnce(Option<&[u8]>) -> Vec<u8>,
    ) -> Result<()> {
        let log = self.shared.log.as_ref().ok_or(ClientError::ReadOnly)?;
        let result = {
            let mut annotations = log.annotations.lock();
            let bytes = update(annotations.get(&slot).map(Vec::as_slice));
            annotations.insert(slot, bytes.clone());
            log.write_annotation(slot, bytes, &self.shared.step_stream)
        };
        Ok(result.await.map_err(|_| ClientError::from_shutdown())??)
    }

    /// Returns the note of the last logged step of `slot`, which need not be certified. If the client's
    /// own step has emptied an outdated one, it returns that.
    pub fn get_logged_note(&self, slot: Slot) -> Option<Vec<u8>> {
        let entry = self.shared.slots.find_entry(slot)?;
        let data = entry.data.lock();
        Some(
            data.dropped_note
                .as_ref()
                .or(data.note.as_ref().map(|(_, note)| note))?
                .clone(),
        )
    }

    /// Tells whether `slot` has a certified step that is later than that of [`Self::get_logged_note`].
    pub fn has_outdated_note(&self, slot: Slot) -> bool {
        self.shared.slots.find_entry(slot).is_some_and(|entry| {
            let data = entry.data.lock();
            data.dropped_note.is_some()
                || (data.note.as_ref())
                    .is_some_and(|(header, _)| header.sequence + 1 < data.get_step_count())
        })
    }
}
