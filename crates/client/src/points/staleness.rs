//! Detects logged steps whose points derive from the group keys of an earlier roster.
//!
//! A rotation drains one log. The log of a standby host, or a restored one, can still have a step
//! that no voter has seen. Devices refuse its points, so a decision for it would stall the slot.

use lnquorum_crypto::PointId;
use lnquorum_protocol::{CommitmentPoint, Operation, Sharing, Slot, Step};

use crate::Client;
use crate::error::{ClientError, Result};

impl Client {
    /// Tells whether `step` fixes a point that a rotation or a certified step has made obsolete.
    pub(crate) async fn has_stale_point(&self, step: &Step) -> Result<bool> {
        let cluster = self.cluster();
        if cluster.manifest().lineage.is_none() {
            return Ok(false);
        }
        for operation in &step.operations {
            let is_stale = match operation {
                Operation::Reserve(reservation) => (reservation.share_points.first())
                    .is_some_and(|first| cluster.verify_attested(first).is_err()),
                Operation::RevokeLocal { next_point, .. } => {
                    (self.is_point_stale(step.header.slot, &next_point.point)).await?
                }
                _ => false,
            };
            if is_stale {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Compares `logged` with the devices' current terms. At least one group has no byzantine
    /// member, so two lists from the same keys share its term.
    async fn is_point_stale(&self, slot: Slot, logged: &CommitmentPoint) -> Result<bool> {
        let number = logged.number;
        let current = match self.wait_for_point(PointId { slot, number }, true).await {
            Err(ClientError::Superseded) => return Ok(true),
            result => result?,
        };
        Ok(match (&logged.sharing, &current.point.sharing) {
            (Sharing::Weighted(logged), Sharing::Weighted(current)) => !logged.shares_term(current),
            // Only format 2 fixed Shamir sharings, and it had no rotations.
            _ => true,
        })
    }
}
