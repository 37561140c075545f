//! The limits that all K devices sign under. Each applies its own, and one may have missed an amendment.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use lnquorum_client::Client;
use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{Limits, Request, Response, Settings, VoterIndex};
use tokio::sync::watch;

use super::convert_client_error;
use crate::{AdminError, build_response_error};

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct DeviceLimits {
    client: Client,
    /// The latest settings of each frozen device.
    settings: watch::Sender<BTreeMap<VoterIndex, Settings>>,
}

impl DeviceLimits {
    /// Reads the amendments of `devices`, and gives them to `client`, which replays pending steps.
    pub async fn from_devices(client: Client, devices: DeviceSet) -> Result<Self, AdminError> {
        let initial = &client.cluster().manifest().settings;
        let settings = devices.iter().map(|device| (device, initial.clone()));
        let settings = watch::Sender::new(settings.collect());
        let limits = Self { client, settings };
        limits.read_amendments().await?;
        Ok(limits)
    }

    /// Returns the latest limits, with the lowest fee caps and the highest `confirmation_depth` and
    /// `max_slot_count` of any device.
    pub fn get_limits(&self) -> Limits {
        let latest = self.client.get_settings().limits.clone();
        let settings = self.settings.borrow();
        let device_limits = settings.values().map(|settings| &settings.limits);
        device_limits.fold(latest, |limits, other| Limits {
            max_claim_fee_percent: (limits.max_claim_fee_percent).min(other.max_claim_fee_percent),
            max_bump_feerate_per_kw: (limits.max_bump_feerate_per_kw)
                .min(other.max_bump_feerate_per_kw),
            confirmation_depth: limits.confirmation_depth.max(other.confirmation_depth),
            max_slot_count: limits.max_slot_count.max(other.max_slot_count),
            ..limits
        })
    }

    /// Follows the amendments that the operator submits, until the future is dropped.
    pub async fn poll_amendments(&self) -> Infallible {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            if let Err(error) = self.read_amendments().await {
                tracing::debug!(%error, "cannot read the devices' amendments; retrying");
            }
        }
    }

    async fn read_amendments(&self) -> Result<(), AdminError> {
        let versions = Vec::from_iter(
            (self.settings.borrow().iter()).map(|(device, settings)| (*device, settings.version)),
        );
        for (device, after_version) in versions {
            let response =
                (self.client).repeat_request(device, Request::GetAmendments { after_version });
            let Response::Amendments(amendments) = response.await.map_err(convert_client_error)?
            else {
                return Err(build_response_error("Amendments"));
            };
            let latest = self.client.adopt_device_amendments(&amendments);
            if let Some(latest) = latest.map_err(convert_client_error)? {
                self.settings.send_modify(|settings| {
                    settings.insert(device, latest);
                });
            }
        }
        Ok(())
    }
}
