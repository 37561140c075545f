//! What the voters' ledger views allow, where that differs from the client's own view.

use bitcoin::FeeRate;
use lnquorum_protocol::{Missing, Refusal, Settings, Transition, ValidationContext};

use crate::Client;
use crate::options::StaleLedger;

impl Client {
    /// Returns the K-th highest of the feerates by which the responding devices limit the node's claims.
    pub fn get_device_feerate(&self) -> Option<FeeRate> {
        let get_feerate =
            |device| Some(self.lock_link(device).status.as_ref()?.feerate_sat_per_kwu);
        let devices = (self.list_devices().iter()).filter(|&device| self.is_responding(device));
        let mut feerates = Vec::from_iter(devices.filter_map(get_feerate));
        feerates.sort_unstable();
        let feerate = feerates.into_iter().nth_back(self.get_signer_count() - 1);
        feerate.map(FeeRate::from_sat_per_kwu)
    }

    /// Checks the rules of `transition` that span slots. A proposed step cannot be withdrawn, so one
    /// that needs a ledger view gets [`Missing::Ledger`] while stale views leave no update quorum.
    pub(crate) fn check_links(
        &self,
        settings: &Settings,
        transition: &Transition,
    ) -> Result<(), Refusal> {
        let lacks_fresh_quorum = self.lacks_fresh_quorum(0);
        self.with_validation_context(settings, |validation_context| {
            transition.check_probe_expiries(validation_context)?;
            transition.check_links(validation_context)?;
            let stale_context = ValidationContext {
                ledger: &StaleLedger,
                ..*validation_context
            };
            match lacks_fresh_quorum.then(|| transition.check_links(&stale_context)) {
                Some(Err(refusal @ Refusal::NotYet(Missing::Ledger))) => Err(refusal),
                _ => Ok(()),
            }
        })
    }

    /// Tells whether an update quorum responds, but not without a voter whose view is stale or below
    /// `min_height`.
    pub(crate) fn lacks_fresh_quorum(&self, min_height: u32) -> bool {
        let (mut responding_count, mut fresh_count) = (0, 0);
        for voter in self
            .list_voters()
            .iter()
            .filter(|&voter| self.is_responding(voter))
        {
            let status = &self.lock_link(voter).status;
            responding_count += 1;
            fresh_count += usize::from(
                status
                    .as_ref()
                    .is_some_and(|status| status.ledger_height >= Some(min_height)),
            );
        }
        let quorum = self.cluster().quorums().update;
        fresh_count < quorum && quorum <= responding_count
    }
}
