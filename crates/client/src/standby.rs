//! Under high load, a step goes to one quorum only, and the other devices stand by.
//!
//! A device on standby gets the step with its certificate, and records it without a curve
//! operation. The price is a timeout if a member of the quorum stalls, so under ordinary load every
//! voter gets every step. See `journal/standby-devices.md`.

use std::time::Duration;

use lnquorum_crypto::DeviceSet;
use tokio::time::Instant;

use crate::Client;

const RATE_WINDOW: Duration = Duration::from_millis(250);

/// The devices that are asked for a vote only if the others fail or are late.
#[derive(Clone, Copy)]
pub(crate) struct Standby {
    pub devices: DeviceSet,
    pub late_at: Instant,
}

/// Counts steps in consecutive windows.
#[derive(Default)]
pub(crate) struct StepRate {
    window: Option<(Instant, u32)>,
    steps_per_s: f64,
}

impl StepRate {
    /// Counts one step, and returns the rate in the last complete window.
    fn count_step(&mut self, now: Instant) -> f64 {
        let (start, step_count) = self.window.get_or_insert((now, 0));
        *step_count += 1;
        if now - *start >= RATE_WINDOW {
            self.steps_per_s = f64::from(*step_count) / (now - *start).as_secs_f64();
            self.window = None;
        }
        self.steps_per_s
    }
}

impl Client {
    /// Chooses the devices that stand by for one step. `signers` are those that its outputs need.
    pub(crate) fn plan_standby(
        &self,
        signers: Option<DeviceSet>,
        job_count: usize,
    ) -> Option<Standby> {
        let now = Instant::now();
        let witnesses = self.list_voters().difference(self.list_devices());
        if self.shared.step_rate.lock().count_step(now) < self.shared.options.standby_steps_per_s
            || witnesses.len() + self.get_signer_count() < self.cluster().quorums().update
        {
            return None;
        }
        let (fastest, timeout) = self.select_signers(
            signers.map_or(DeviceSet::EMPTY, |signers| {
                self.list_devices().difference(signers)
            }),
            job_count,
        )?;
        let is_prompt = |witness| {
            self.is_responding(witness)
                && self.lock_link(witness).latency.estimate_latency(now) < timeout / 2
        };
        witnesses.iter().all(is_prompt).then(|| Standby {
            devices: self.list_devices().difference(fastest),
            late_at: now + timeout,
        })
    }
}
