//! Keeps the charges of a step's write-offs valid while the voters check it.

use std::convert::Infallible;
use std::time::Duration;

use lnquorum_protocol::{ChargeSubject, Evidence, IncomingHtlcId, Operation, Step};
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
            for &(incoming_htlc_id, amount_msat) in &charges {
                let charge =
                    self.obtain_charge(ChargeSubject::WriteOff(incoming_htlc_id), amount_msat);
                if let Err(error) = Box::pin(charge).await {
                    tracing::debug!(
                        ?incoming_htlc_id,
                        "cannot renew the charge of a write-off: {error}"
                    );
                }
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Lists the incoming HTLCs that `step` writes off, each with its circuit's `amount_msat`.
    fn list_write_offs(&self, step: &Step) -> Vec<(IncomingHtlcId, u64)> {
        let slot = step.header.slot;
        let find_write_off = |operation: &Operation| match *operation {
            Operation::UnrouteHtlc {
                htlc_id,
                evidence: Evidence::WriteOff,
            } => {
                let state = self.get_state(slot)?;
                let (_, circuit) =
                    (state.list_circuits()).find(|(live, _)| live.htlc.id == htlc_id)?;
                Some((IncomingHtlcId { slot, htlc_id }, circuit.amount_msat))
            }
            _ => None,
        };
        step.operations.iter().filter_map(find_write_off).collect()
    }
}
