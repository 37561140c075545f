//! Keeps the charges of a step's write-offs valid while the voters check it.

use std::convert::Infallible;
use std::time::Duration;

use lnquorum_protocol::{ChargeSubject, Evidence, Operation, Source, Step};
use tokio::time::sleep;

use crate::Client;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Renews the charge of each write-off in `step`, whose parent is certified, until it is dropped.
    pub(super) async fn renew_write_off_charges(&self, step: &Step) -> Infallible {
        let charges = self.list_write_offs(step);
        if charges.is_empty() {
            return std::future::pending().await;
        }
        loop {
            for &(source, amount_msat) in &charges {
                let charge = self.obtain_charge(ChargeSubject::WriteOff(source), amount_msat);
                if let Err(error) = Box::pin(charge).await {
                    tracing::debug!(?source, "cannot renew the charge of a write-off: {error}");
                }
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Lists the incoming HTLCs that `step` writes off, each with its route's `amount_msat`.
    fn list_write_offs(&self, step: &Step) -> Vec<(Source, u64)> {
        let slot = step.header.slot;
        let find_write_off = |operation: &Operation| match *operation {
            Operation::UnrouteHtlc {
                htlc_id,
                evidence: Evidence::WriteOff,
            } => {
                let state = self.get_state(slot)?;
                let (_, route) = (state.list_routes()).find(|(live, _)| live.htlc.id == htlc_id)?;
                Some((Source { slot, htlc_id }, route.amount_msat))
            }
            _ => None,
        };
        step.operations.iter().filter_map(find_write_off).collect()
    }
}
