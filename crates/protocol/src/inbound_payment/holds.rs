//! Which incoming HTLCs one node process may fail, and which it may list in an inbound payment record.

use std::collections::{BTreeMap, BTreeSet};

use crate::IncomingHtlcId;

/// What a node process knows about an incoming HTLC. One without a status can be failed or listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartStatus {
    /// An earlier process may have proposed an inbound payment record for it.
    Inherited,
    /// This process has a queued or pending inbound payment record for it.
    Proposed,
    /// A certified inbound payment record lists it.
    Listed,
    /// A quorum has its preimage.
    Paid,
    /// This process may have failed it, so no new inbound payment record lists it.
    Failing,
}

impl PartStatus {
    /// Tells whether the HTLC can be neither failed nor fulfilled yet.
    pub fn is_held(self) -> bool {
        matches!(self, Self::Inherited | Self::Proposed | Self::Listed)
    }
}

/// The statuses of a node process's incoming HTLCs.
#[derive(Debug, Default)]
pub struct PartHolds {
    /// `None` until [`Self::inherit_parts`]: any HTLC may be inherited.
    statuses: Option<BTreeMap<IncomingHtlcId, PartStatus>>,
}

impl PartHolds {
    /// Starts with the unrouted HTLCs that the process has found at its start.
    pub fn inherit_parts(&mut self, parts: impl IntoIterator<Item = IncomingHtlcId>) {
        let inherited = parts.into_iter().map(|part| (part, PartStatus::Inherited));
        self.statuses = Some(inherited.collect());
    }

    /// Returns the status of `part`.
    pub fn get_status(&self, part: IncomingHtlcId) -> Option<PartStatus> {
        match &self.statuses {
            Some(statuses) => statuses.get(&part).copied(),
            None => Some(PartStatus::Inherited),
        }
    }

    /// Iterates over the HTLCs that have a status.
    pub fn iter(&self) -> impl Iterator<Item = (IncomingHtlcId, PartStatus)> {
        (self.statuses.iter().flatten()).map(|(&part, &status)| (part, status))
    }

    /// Holds all `parts` for a new inbound payment record, or none if one has a status. Returns whether it did.
    pub fn propose_parts(&mut self, parts: &[IncomingHtlcId]) -> bool {
        let are_free = parts.iter().all(|&part| self.get_status(part).is_none());
        if are_free {
            self.set_statuses(parts, PartStatus::Proposed);
        }
        are_free
    }

    /// Lets the process fail all `parts`, or returns the first that is held or paid.
    pub fn fail_parts(
        &mut self,
        parts: &[IncomingHtlcId],
    ) -> Result<(), (IncomingHtlcId, PartStatus)> {
        for &part in parts {
            match self.get_status(part) {
                None | Some(PartStatus::Failing) => {}
                Some(status) => return Err((part, status)),
            }
        }
        self.set_statuses(parts, PartStatus::Failing);
        Ok(())
    }

    /// Notes that a quorum has the preimage of `parts`.
    pub fn mark_paid(&mut self, parts: &[IncomingHtlcId]) {
        self.set_statuses(parts, PartStatus::Paid);
    }

    /// Follows the certified state of slot 0, in which inbound payment records have the live parts `listed`. This process
    /// must have no pending step there, and `queued` has the parts of the inbound payment records that it has yet to submit.
    pub fn reconcile_parts(
        &mut self,
        listed: &BTreeSet<IncomingHtlcId>,
        queued: &BTreeSet<IncomingHtlcId>,
    ) {
        self.retain_parts(|part, status| match status {
            PartStatus::Proposed | PartStatus::Listed => queued.contains(&part),
            PartStatus::Inherited => !listed.contains(&part),
            PartStatus::Paid | PartStatus::Failing => true,
        });
        if let Some(statuses) = &mut self.statuses {
            for &part in listed {
                statuses.entry(part).or_insert(PartStatus::Listed);
            }
        }
    }

    /// Ends the hold `status` of `parts`, for which no step can certify an inbound payment record any more.
    pub fn release_parts(&mut self, parts: &[IncomingHtlcId], status: PartStatus) {
        let parts = BTreeSet::from_iter(parts);
        self.retain_parts(|part, current| current != status || !parts.contains(&part));
    }

    /// Tells whether the hold of a part that expires at `cltv_expiry` ends at `height`. Its peer would
    /// otherwise close the channel.
    pub fn is_expiring(cltv_expiry: u32, height: u32) -> bool {
        height.saturating_add(1) >= cltv_expiry
    }

    /// Ends the hold of `part`, for which a quorum has reported no preimage since it [was expiring](Self::is_expiring).
    pub fn expire_hold(&mut self, part: IncomingHtlcId) {
        if self.get_status(part).is_some_and(PartStatus::is_held) {
            self.set_statuses(&[part], PartStatus::Failing);
        }
    }

    /// Keeps the statuses for which `is_kept` holds.
    pub fn retain_parts(&mut self, is_kept: impl Fn(IncomingHtlcId, PartStatus) -> bool) {
        if let Some(statuses) = &mut self.statuses {
            statuses.retain(|&part, &mut status| is_kept(part, status));
        }
    }

    fn set_statuses(&mut self, parts: &[IncomingHtlcId], status: PartStatus) {
        if let Some(statuses) = &mut self.statuses {
            statuses.extend(parts.iter().map(|&part| (part, status)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARTS: [IncomingHtlcId; 2] = [
        IncomingHtlcId {
            slot: 1,
            htlc_id: 0,
        },
        IncomingHtlcId {
            slot: 2,
            htlc_id: 0,
        },
    ];

    #[test]
    fn inherited_part_is_held_until_its_release_unless_an_inbound_payment_lists_it() {
        let mut holds = PartHolds::default();
        assert!(holds.fail_parts(&PARTS).is_err());
        holds.inherit_parts(PARTS);
        assert!(holds.fail_parts(&PARTS[1..]).is_err() && !holds.propose_parts(&PARTS));
        holds.reconcile_parts(&[PARTS[0]].into(), &BTreeSet::new());
        holds.release_parts(&PARTS, PartStatus::Inherited);
        assert_eq!(
            holds.fail_parts(&PARTS),
            Err((PARTS[0], PartStatus::Listed))
        );
        assert_eq!(holds.get_status(PARTS[1]), None);
    }

    #[test]
    fn failure_and_proposal_exclude_each_other() {
        let mut holds = PartHolds::default();
        holds.inherit_parts([]);
        holds.fail_parts(&PARTS[..1]).unwrap();
        assert!(!holds.propose_parts(&PARTS));
        assert!(holds.propose_parts(&PARTS[1..]));
        holds.reconcile_parts(&BTreeSet::new(), &[PARTS[1]].into());
        assert_eq!(
            holds.fail_parts(&PARTS),
            Err((PARTS[1], PartStatus::Proposed))
        );
        // Another step has taken the inbound payment record's sequence number.
        holds.reconcile_parts(&BTreeSet::new(), &BTreeSet::new());
        assert_eq!(holds.fail_parts(&PARTS), Ok(()));
    }

    #[test]
    fn expiry_ends_only_the_hold_of_its_own_unpaid_part() {
        let mut holds = PartHolds::default();
        holds.inherit_parts([]);
        for _ in 0..2 {
            holds.reconcile_parts(&PARTS.into(), &BTreeSet::new());
            holds.expire_hold(PARTS[0]);
            assert_eq!(
                holds.fail_parts(&PARTS),
                Err((PARTS[1], PartStatus::Listed))
            );
        }
        holds.mark_paid(&PARTS);
        holds.expire_hold(PARTS[1]);
        assert_eq!(holds.get_status(PARTS[1]), Some(PartStatus::Paid));
        assert!(!PartHolds::is_expiring(100, 98) && PartHolds::is_expiring(100, 99));
    }
}
