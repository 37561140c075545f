//! Pending steps that a voter accepted above the size limit, under format 1 or 2.
//!
//! Records list only their headers. A hostile node may hold the certificate of such a step, so its
//! HTLCs and preimages still count: it is fetched once, in a frame of its own.

use std::sync::Arc;

use lnquorum_protocol::{Operation, Request, Response, SignedStep, VoterIndex, hash_operations};

use super::MAX_ITEM_COUNT;
use crate::Client;

impl Client {
    /// Returns the channel operations of the step that `voter` has listed as `abridged`, whose
    /// signature is verified. Returns `None` until they are fetched.
    pub(super) fn complete_step(
        &self,
        voter: VoterIndex,
        abridged: Arc<SignedStep>,
    ) -> Option<Arc<SignedStep>> {
        let header = abridged.step.header;
        let entry = self.shared.slots.find_entry(header.slot)?;
        let data = entry.data.lock();
        // No funds depend on a step of a slot without a channel.
        (data.certified.as_ref()?.state.channel.as_ref())
            .filter(|_| header.sequence == data.get_step_count())?;
        let mut fetched_count = 0;
        for (source, signed) in &data.oversized_steps {
            if signed.step.header == header {
                return Some(signed.clone());
            }
            fetched_count += usize::from(*source == voter);
        }
        drop(data);
        let link = &self.shared.links[usize::from(voter)];
        let fetch_guard = link.step_fetch.clone().try_lock_owned().ok();
        let fetch_guard = fetch_guard.filter(|_| fetched_count < MAX_ITEM_COUNT)?;
        self.spawn(async move |client| {
            let _fetch_guard = fetch_guard;
            if let Some(signed) = client.fetch_step(voter, abridged).await {
                entry.data.lock().oversized_steps.push((voter, signed));
            }
        });
        None
    }

    async fn fetch_step(
        &self,
        voter: VoterIndex,
        mut signed: Arc<SignedStep>,
    ) -> Option<Arc<SignedStep>> {
        let header = signed.step.header;
        let request = Request::GetPendingStep(Box::new(header));
        let Response::PendingStep(whole) = self.start_transfer(voter, request).await? else {
            return None;
        };
        self.compute(usize::MAX, move |_| {
            let mut operations = Arc::unwrap_or_clone(whole?).step.operations;
            (hash_operations(&operations) == header.operations).then_some(())?;
            // In a valid step, only these have unbounded fields.
            operations.retain(|operation| {
                !matches!(
                    operation,
                    Operation::Open(_) | Operation::RevokeLocal { .. }
                )
            });
            Arc::make_mut(&mut signed).step.operations = operations;
            Some(signed.abridge_if_oversized())
        })
        .await
    }
}
