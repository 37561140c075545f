//! The passes of the watchtowers: a watchtower reports its own, and the node reads all of them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::{
    Request, Rule, Violation, VoterIndex, VoterStatus, WATCHTOWER_LAG_BLOCKS, WatchtowerPass,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Client;

/// How long all watchtowers may lag, after a burst of blocks or a restart of the voters.
const LAG_GRACE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Watchtowers {
    /// The last pass of this process, if it is a watchtower.
    own_pass: Mutex<Option<WatchtowerPass>>,
    /// Whether new HTLCs are accepted. It is false until the first current pass.
    has_current_pass: AtomicBool,
    lag: Mutex<Option<Lag>>,
}

/// A period in which no watchtower has a current pass.
struct Lag {
    started_at: Instant,
    is_logged: bool,
}

impl Watchtowers {
    fn record_observation(&self, is_current: bool, now: Instant) {
        let mut lag = self.lag.lock();
        if is_current {
            self.has_current_pass.store(true, Ordering::Relaxed);
            if lag.take().is_some_and(|lag| lag.is_logged) {
                tracing::info!("a watchtower is current again; accepting new HTLCs");
            }
            return;
        }
        let lag = lag.get_or_insert(Lag {
            started_at: now,
            is_logged: false,
        });
        if now - lag.started_at >= LAG_GRACE_PERIOD && !std::mem::replace(&mut lag.is_logged, true)
        {
            self.has_current_pass.store(false, Ordering::Relaxed);
            tracing::error!(
                "no watchtower has completed a pass in the last {WATCHTOWER_LAG_BLOCKS} blocks; refusing new HTLCs until one does"
            );
        }
    }
}

impl Client {
    /// Reports `pass` to every voter, now and with each status poll. It needs a watchtower's key.
    pub fn report_watchtower_pass(&self, pass: WatchtowerPass) {
        *self.shared.watchtowers.own_pass.lock() = Some(pass);
        for voter in self.list_voters().iter() {
            self.send_watchtower_pass(voter);
        }
    }

    /// Lists the key of each watchtower with its last pass that K voters confirm.
    pub fn list_watchtower_passes(&self) -> Vec<(PublicIdentity, Option<WatchtowerPass>)> {
        let statuses = self.list_statuses();
        let threshold = self.cluster().threshold().k();
        let select_pass = |key| WatchtowerPass::select_confirmed(&statuses, key, threshold);
        let settings = self.get_settings();
        let keys = settings.watchtower_keys.iter();
        keys.map(|key| (*key, select_pass(key))).collect()
    }

    /// Fails while all watchtowers lag. Only a watchtower can pay for the claim of an HTLC, so call it
    /// before forwarding, offering or settling a new one.
    pub fn check_watchtowers(&self) -> Result<(), Violation> {
        if self
            .shared
            .watchtowers
            .has_current_pass
            .load(Ordering::Relaxed)
        {
            return Ok(());
        }
        let expected =
            format_args!("a watchtower's pass in the last {WATCHTOWER_LAG_BLOCKS} blocks");
        Err(Rule::FeeReserve.build_violation(expected, "none"))
    }

    /// Updates the result of [`Self::check_watchtowers`] from the voters' statuses.
    pub(crate) fn update_watchtower_lag(&self) {
        if self.shared.log.is_none() {
            return;
        }
        let Some(height) = self.get_confirmed_height() else {
            return;
        };
        let mut passes = self.list_watchtower_passes().into_iter();
        let is_current = passes.any(|(_, pass)| pass.is_some_and(|pass| pass.is_current(height)));
        // Without a quorum, a missing pass says nothing about the watchtowers.
        if is_current || self.is_available() {
            self.shared
                .watchtowers
                .record_observation(is_current, Instant::now());
        }
    }

    /// Returns the K-th highest ledger height of the voters, which K-1 of them cannot raise.
    pub fn get_confirmed_height(&self) -> Option<u32> {
        let links = self.shared.links.iter();
        let mut heights =
            Vec::from_iter(links.filter_map(|link| link.lock().status.as_ref()?.ledger_height));
        heights.sort_unstable();
        heights.into_iter().nth_back(self.get_signer_count() - 1)
    }

    /// Returns the higher of this client's and K voters' ledger heights, because its own bitcoind can lag or fail.
    pub fn get_highest_height(&self) -> Option<u32> {
        (self.shared.options.ledger.get_height()).max(self.get_confirmed_height())
    }

    /// Returns the `open_height` of a new channel. With only a lagging `ledger_height`, its funding
    /// would time out early.
    pub fn select_open_height(&self, ledger_height: u32) -> u32 {
        ledger_height.max(self.get_confirmed_height().unwrap_or(0))
    }

    fn list_statuses(&self) -> Vec<VoterStatus> {
        let links = self.shared.links.iter();
        links
            .filter_map(|link| link.lock().status.clone())
            .collect()
    }

    pub(crate) fn send_watchtower_pass(&self, voter: VoterIndex) {
        let own_pass = *self.shared.watchtowers.own_pass.lock();
        if let Some(pass) = own_pass {
            // The next status poll repeats a request that fails.
            drop(self.call(voter, Request::RecordWatchtowerPass(pass)));
        }
    }
}
