//! The order of freezes and of recovery plans, which keeps a replaced one from being replayed.
//!
//! They have no version, so their expiry times order them. That also refuses an earlier approval
//! that a coordinator has withheld from this device.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, hash_tagged};

use crate::{Proposal, Rule, Violation};

/// The order of each kind of admin operation that replaces an earlier one.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ApprovalOrders {
    pub(super) freezes: ApprovalOrder,
    pub(super) recovery_plans: ApprovalOrder,
}

/// The latest recorded approvals of one kind.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ApprovalOrder {
    expires_at_s: u64,
    /// The admin operations that were recorded with that expiry.
    admin_operation_digests: Vec<Digest>,
}

impl ApprovalOrder {
    /// Requires that `proposal`, whose admin operation is not the current one, follows all recorded ones.
    pub fn check_proposal(&self, proposal: &Proposal) -> Result<(), Violation> {
        Rule::ConsoleApproval.require(
            self.is_later(proposal),
            format_args!(
                "an approval that expires after the one that it replaces, at Unix time {}",
                self.expires_at_s
            ),
            format_args!("one that expires at {}", proposal.expires_at_s),
        )
    }

    /// Records that the admin operation of `proposal` is the current one.
    pub fn record_proposal(&mut self, proposal: &Proposal) {
        if proposal.expires_at_s > self.expires_at_s {
            self.expires_at_s = proposal.expires_at_s;
            self.admin_operation_digests.clear();
        }
        if self.is_later(proposal) {
            self.admin_operation_digests
                .push(hash_admin_operation(proposal));
        }
    }

    fn is_later(&self, proposal: &Proposal) -> bool {
        proposal.expires_at_s > self.expires_at_s
            || (proposal.expires_at_s == self.expires_at_s
                && !self
                    .admin_operation_digests
                    .contains(&hash_admin_operation(proposal)))
    }
}

fn hash_admin_operation(proposal: &Proposal) -> Digest {
    hash_tagged("lnquorum/recorded-act/v1", &proposal.admin_operation)
}
