//! What a voter with `dormant = true` tells the coordinators. It serves every request as any other does.

use std::sync::atomic::Ordering;

use super::{Context, Voter};
use crate::Dormancy;

/// The node repeats an activation four times a second. It has ended after this long without one.
const ACTIVATION_TIMEOUT_S: u64 = 5;

impl Voter {
    /// Lets each coordinator stop its traffic to this voter while all other voters are healthy.
    pub fn allow_dormancy(&mut self) {
        self.allows_dormancy = true;
    }

    /// Tells whether [`Self::allow_dormancy`] was called.
    pub fn allows_dormancy(&self) -> bool {
        self.allows_dormancy
    }

    /// Only the node's activation counts, or two watchtowers would keep each other's links active.
    pub(super) fn record_activation(&self, is_active: bool, context: &Context) {
        if is_active && context.sender == self.get_settings().node_key {
            (self.activated_at_s).store(context.now_s, Ordering::Relaxed);
        }
    }

    /// Returns the dormancy at the Unix time `now_s`.
    pub fn get_dormancy(&self, now_s: Option<u64>) -> Dormancy {
        let activated_at_s = self.activated_at_s.load(Ordering::Relaxed);
        match now_s {
            _ if !self.allows_dormancy => Dormancy::Disabled,
            Some(now_s) if now_s.abs_diff(activated_at_s) <= ACTIVATION_TIMEOUT_S => {
                Dormancy::ActivatedByNode
            }
            _ => Dormancy::Allowed,
        }
    }
}
