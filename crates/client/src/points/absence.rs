//! Points that are fetched while a device is disconnected.
//!
//! A byzantine device can then be the only reporter of a group, and its wrong term causes no dispute.
//! So an unused point is fetched again once the device has returned. See `journal/seed-sweep.md`.

use std::time::Duration;

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{Slot, VoterIndex};
use tokio::time::sleep;

use super::{BATCH_INTERVAL, PointState};
use crate::Client;
use crate::slots::SlotEntry;

/// How often the background checks whether an absent device has returned.
const RETURN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Adds the devices that are disconnected or starting to `absent`.
    pub(super) fn add_absent_devices(&self, absent: &mut DeviceSet) {
        for device in self.list_devices().iter() {
            if !self.lock_link(device).is_signing() {
                absent.insert(device);
            }
        }
    }

    /// Returns the devices of `absent` that could dispute the terms of `reporters`.
    pub(super) fn list_missing_reporters(
        &self,
        reporters: DeviceSet,
        absent: DeviceSet,
    ) -> DeviceSet {
        // 2K-1 reporters include K honest ones, which cover every group.
        match reporters.len() < 2 * self.get_signer_count() - 1 {
            true => absent.difference(reporters),
            false => DeviceSet::EMPTY,
        }
    }

    /// Makes [`Self::run_point_refetcher`] watch `devices`, after their points are queued.
    pub(super) fn watch_absent_devices(&self, devices: DeviceSet) {
        for device in devices.iter() {
            self.shared
                .point_fetcher
                .absent_devices
                .lock()
                .insert(device);
        }
    }

    /// Returns those of `devices` that are connected again and not marked slow.
    pub(super) fn list_returned_devices(&self, devices: DeviceSet) -> DeviceSet {
        let is_responsive = |device: &VoterIndex| self.list_responsive_devices().contains(*device);
        devices.iter().filter(is_responsive).collect()
    }

    /// Requests the points of `slot` again that lack the report of one of `returned`. Returns their count.
    pub(super) fn refetch_points(
        &self,
        entry: &SlotEntry,
        slot: Slot,
        returned: DeviceSet,
        is_urgent: bool,
    ) -> usize {
        let is_unchecked = |(_, state): &mut (u64, PointState)| matches!(state, PointState::Ready(_, absent, _) if absent.difference(returned) != *absent);
        let unchecked =
            Vec::from_iter((entry.data.lock().points.points).extract_if(.., is_unchecked));
        for (number, _) in &unchecked {
            self.request_points(entry, slot, *number..number + 1, is_urgent);
        }
        unchecked.len()
    }

    /// Refetches the points of idle channels after a device's return, one batch in each interval.
    pub(super) async fn run_point_refetcher(&self) {
        let absent_devices = &self.shared.point_fetcher.absent_devices;
        loop {
            sleep(RETURN_CHECK_INTERVAL).await;
            let absent = *absent_devices.lock();
            let returned = self.list_returned_devices(absent);
            if returned.is_empty() {
                continue;
            }
            for device in returned.iter() {
                absent_devices.lock().remove(device);
            }
            let mut point_count = 0;
            for (slot, entry) in self.shared.slots.list_entries() {
                point_count += self.refetch_points(&entry, slot, returned, false);
                if point_count >= self.get_batch_length() {
                    point_count = 0;
                    sleep(BATCH_INTERVAL).await;
                }
            }
        }
    }
}
