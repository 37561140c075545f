//! One attempt to get from a certified inbound payment record, or from a preimage record, to a usable preimage.

use crate::{Limits, Quorums};

/// A coordinator that can decrypt inbound payment records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Publisher {
    /// The node or the gateway.
    Node,
    /// A watchtower. Its deadline is later, so that it finishes for a node that has stopped.
    Watchtower,
}

impl Publisher {
    /// Returns the number of voters that must store its certificate, and then its preimage.
    pub fn get_voter_count(self, quorums: Quorums) -> usize {
        match self {
            Self::Node => quorums.update,
            Self::Watchtower => quorums.close,
        }
    }

    /// Returns the last height at which it publishes an inbound payment record whose first part expires at `min_expiry`.
    /// That is the height at which it closes the part's channel for a claim.
    pub fn compute_deadline(self, min_expiry: u32, limits: &Limits) -> Option<u32> {
        let gap_blocks = u64::from(limits.min_expiry_gap_blocks);
        let margin_blocks = match self {
            Self::Node => gap_blocks / 2,
            Self::Watchtower => gap_blocks * 2 / 5,
        };
        min_expiry.checked_sub(margin_blocks as u32)
    }
}

/// The state of one attempt. A driver performs [`Self::get_action`] and reports its result, until the
/// action is [`SettlementAction::UsePreimage`] or [`SettlementAction::Wait`]. An error ends the attempt.
pub struct Settlement {
    voter_count: usize,
    /// The last height at which the preimage may leave this process first, if it may at all.
    deadline_height: Option<u32>,
    action: SettlementAction,
}

/// What the driver of a [`Settlement`] does next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SettlementAction {
    /// Read the parts' preimage records and both heights, and call [`Settlement::handle_reports`].
    ReadRecords {
        /// Whether to store the inbound payment record's certificate on [`Settlement::voter_count`] voters meanwhile.
        stores_certificate: bool,
    },
    /// Decrypt the inbound payment record, and call [`Settlement::handle_decryption`].
    Decrypt,
    /// Record this preimage for all parts on [`Settlement::voter_count`] voters, in one request, and call
    /// [`Settlement::handle_storage`].
    StorePreimage([u8; 32]),
    /// Fulfill or claim every part with this preimage.
    UsePreimage([u8; 32]),
    /// No voter of a quorum has the preimage, and this process may not publish it.
    Wait,
}

/// The result of [`SettlementAction::ReadRecords`].
#[derive(Clone, Copy, Default)]
pub struct SettlementReports {
    /// The preimage, if any voter has it for any part. It proves itself, so one report suffices.
    pub preimage: Option<[u8; 32]>,
    /// Whether the voters have stored the inbound payment record's certificate.
    pub is_certificate_stored: bool,
    /// The height of the driver's ledger view, if that is current.
    pub own_height: Option<u32>,
    /// The height that K voters have reached.
    pub voter_height: Option<u32>,
}

impl Settlement {
    /// Starts from the parts of a payment, at the last known `height`. `deadline_height` is
    /// [`Publisher::compute_deadline`], or `None` without a certified inbound payment record of only unfailed parts.
    pub fn from_parts(
        voter_count: usize,
        deadline_height: Option<u32>,
        height: Option<u32>,
    ) -> Self {
        let stores_certificate = deadline_height.is_some() && height <= deadline_height;
        Self {
            voter_count,
            deadline_height,
            action: SettlementAction::ReadRecords { stores_certificate },
        }
    }

    /// Starts from a `preimage` that a voter or a peer already has. No height applies.
    pub fn from_record(voter_count: usize, preimage: [u8; 32]) -> Self {
        Self {
            voter_count,
            deadline_height: None,
            action: SettlementAction::StorePreimage(preimage),
        }
    }

    /// Returns the size of the quorum for each write.
    pub fn voter_count(&self) -> usize {
        self.voter_count
    }

    /// Returns the next action.
    pub fn get_action(&self) -> SettlementAction {
        self.action
    }

    /// Takes the result of [`SettlementAction::ReadRecords`]. The preimage may first leave only once every
    /// watchtower can find the inbound payment record, and while all parts can still be claimed.
    pub fn handle_reports(&mut self, reports: SettlementReports) {
        let is_timely = |height: Option<u32>| height.is_some() && height <= self.deadline_height;
        let may_publish = reports.is_certificate_stored
            && is_timely(reports.own_height)
            && is_timely(reports.voter_height);
        self.action = match reports.preimage {
            Some(preimage) => SettlementAction::StorePreimage(preimage),
            None if may_publish => SettlementAction::Decrypt,
            None => SettlementAction::Wait,
        };
    }

    /// Takes the result of [`SettlementAction::Decrypt`].
    pub fn handle_decryption(&mut self, preimage: Option<[u8; 32]>) {
        if self.action == SettlementAction::Decrypt {
            self.action = preimage.map_or(SettlementAction::Wait, SettlementAction::StorePreimage);
        }
    }

    /// Notes that [`SettlementAction::StorePreimage`] has reached its quorum.
    pub fn handle_storage(&mut self) {
        if let SettlementAction::StorePreimage(preimage) = self.action {
            self.action = SettlementAction::UsePreimage(preimage);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREIMAGE: [u8; 32] = [5; 32];

    #[test]
    fn default_deadlines_are_17_and_13_blocks_before_the_first_expiry() {
        let limits = Limits::default();
        assert_eq!(Publisher::Node.compute_deadline(100, &limits), Some(83));
        assert_eq!(
            Publisher::Watchtower.compute_deadline(100, &limits),
            Some(87)
        );
        assert_eq!(Publisher::Node.compute_deadline(16, &limits), None);
    }

    #[test]
    fn decryption_needs_a_stored_certificate_and_two_timely_heights() {
        for (deadline_height, is_certificate_stored, own_height, voter_height, may_decrypt) in [
            (Some(83), true, Some(83), Some(83), true),
            (Some(83), false, Some(83), Some(83), false),
            (Some(83), true, Some(84), Some(83), false),
            (Some(83), true, Some(83), Some(84), false),
            (Some(83), true, None, Some(83), false),
            (Some(83), true, Some(83), None, false),
            (None, true, Some(0), Some(0), false),
        ] {
            let mut settlement = Settlement::from_parts(5, deadline_height, None);
            settlement.handle_reports(SettlementReports {
                preimage: None,
                is_certificate_stored,
                own_height,
                voter_height,
            });
            settlement.handle_decryption(Some(PREIMAGE));
            let expected = match may_decrypt {
                true => SettlementAction::StorePreimage(PREIMAGE),
                false => SettlementAction::Wait,
            };
            assert!(
                settlement.get_action() == expected,
                "{own_height:?}, {voter_height:?}"
            );
        }
    }

    #[test]
    fn one_record_is_stored_and_then_used_at_any_height() {
        let mut settlement = Settlement::from_parts(5, Some(83), Some(500));
        let stores_certificate = false;
        assert!(settlement.get_action() == SettlementAction::ReadRecords { stores_certificate });
        settlement.handle_reports(SettlementReports {
            preimage: Some(PREIMAGE),
            ..SettlementReports::default()
        });
        assert!(settlement.get_action() == SettlementAction::StorePreimage(PREIMAGE));
        settlement.handle_storage();
        assert!(settlement.get_action() == SettlementAction::UsePreimage(PREIMAGE));
    }
}
