//! The calls that work in every state of a channel: reading it, and recording a preimage.

use std::time::Duration;

use bitcoin::{OutPoint, consensus};
use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Action, ClientError};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{HtlcPreimage, Rule, Slot, SlotState};

use super::Service;
use super::slot::require_channel;
use crate::error::{CallError, CallResult};
use crate::format::format_channel;
use crate::parse::parse_bytes;
use crate::proto;

/// How long a call waits for the ledger view to catch up.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);

impl Service {
    pub(super) async fn get_channel(
        &self,
        request: proto::ChannelRequest,
    ) -> CallResult<proto::Channel> {
        let slot = request.slot;
        self.read_reserved_state(slot).await?;
        // A watchtower closes without the gateway, so only the voters know.
        let (record, ()) =
            tokio::try_join!(self.client.read_record(slot), self.client.confirm_epoch())?;
        let is_force_closing = record.close_request.is_some();
        // A close by either side can block a pending step for good.
        let state = match is_force_closing {
            true => self.require_state(slot)?,
            false => match self.lock_slot(slot).await {
                Ok(locked) => locked.state,
                Err(_) if self.is_funding_spent(slot) => self.require_state(slot)?,
                Err(error) => return Err(error),
            },
        };
        let channel = require_channel(&state)?;
        let outpoint = channel.parameters().funding_outpoint;
        let is_ledger_stale = !self.look_up_outpoint(outpoint).await;
        let mut description = proto::Channel {
            is_force_closing,
            is_ledger_stale,
            ..format_channel(&state, channel)?
        };
        if let Some(spend) = self.chain_tracker.get_spend(&outpoint).into_found() {
            description.closing_transaction = consensus::serialize(&*spend.transaction);
            description.closing_depth = spend.depth;
        }
        for HtlcPreimage { htlc_id, preimage } in self.client.read_preimages(slot).await? {
            let payment_hash = compute_payment_hash(&preimage);
            (description
                .htlcs
                .iter_mut()
                .chain(&mut description.replaced_htlcs))
            .filter(|htlc| !htlc.is_offered && htlc.payment_hash == payment_hash)
            .filter(|htlc| htlc_id.is_none_or(|id| id == htlc.id))
            .for_each(|htlc| htlc.recorded_preimage = preimage.into());
        }
        Ok(description)
    }

    /// Takes no lock, because no step may delay it.
    pub(super) async fn record_preimage(
        &self,
        request: proto::RecordPreimageRequest,
    ) -> CallResult<proto::RecordPreimageResponse> {
        let preimage = parse_bytes("preimage", &request.preimage)?;
        let select_preimages = |state: &SlotState| -> CallResult<_> {
            let channel = require_channel(state)?;
            let build_item = |htlc_id| HtlcPreimage { htlc_id, preimage };
            let candidates = (channel.htlcs.iter().chain(&channel.replaced_htlcs))
                .map(|live| build_item(request.htlc_id.or(Some(live.htlc.id))));
            let preimages = Vec::from_iter(channel.select_incoming_preimages(candidates));
            Rule::HtlcPreimage.require(
                !preimages.is_empty(),
                "the preimage of an incoming HTLC",
                "another value",
            )?;
            Ok(preimages)
        };
        let state =
            self.read_checked_state(request.slot, |state| select_preimages(state).map(drop));
        let preimages = select_preimages(&*state.await?)?;
        match self.store_preimages(request.slot, &preimages).await {
            Ok(()) => Ok(proto::RecordPreimageResponse {}),
            Err(error @ ClientError::Rejected(_)) => Err(error.into()),
            // Some voters may have recorded it.
            Err(error) => Err(CallError::from_action(&error, Action::Retry)),
        }
    }

    /// Returns whether the view includes the ledger's tip and the wallet within [`LEDGER_TIMEOUT`].
    pub(super) async fn wait_for_ledger(&self) -> bool {
        let synchronization = tokio::time::timeout(LEDGER_TIMEOUT, async {
            self.chain_tracker.wait_until_current().await;
            (self
                .chain_tracker
                .wait_for_progress(|progress| progress.is_wallet_known))
            .await
        });
        matches!(synchronization.await, Ok(Ok(())))
    }

    /// Tells whether the view has the height that K voters report. A lagging bitcoind reports its own
    /// tip as the ledger's.
    pub(super) fn has_voters_height(&self) -> bool {
        self.chain_tracker.get_height() >= self.client.get_confirmed_height()
    }

    /// [`Self::wait_for_outpoints`] for the funding outputs of `slots`.
    pub(super) async fn wait_for_channels(&self, slots: &[Slot]) -> bool {
        let find_outpoint = |&slot: &Slot| {
            let state = self.client.get_state(slot)?;
            Some(state.channel.as_ref()?.parameters().funding_outpoint)
        };
        let outpoints = Vec::from_iter(slots.iter().filter_map(find_outpoint));
        self.wait_for_outpoints(&outpoints).await
    }

    /// Returns whether the view includes the ledger's tip and `outpoints` within [`LEDGER_TIMEOUT`].
    async fn wait_for_outpoints(&self, outpoints: &[OutPoint]) -> bool {
        let synchronization = self.chain_tracker.wait_for_outpoints(outpoints);
        (tokio::time::timeout(LEDGER_TIMEOUT, synchronization).await).is_ok()
    }

    fn is_funding_spent(&self, slot: Slot) -> bool {
        let outpoint = (self.client.get_state(slot))
            .and_then(|state| Some(state.channel.as_ref()?.parameters().funding_outpoint));
        outpoint.is_some_and(|outpoint| self.chain_tracker.get_spend(&outpoint).is_found())
    }

    /// Returns whether the view is current for the funding `outpoint`.
    pub(super) async fn look_up_outpoint(&self, outpoint: OutPoint) -> bool {
        let chain_tracker = &self.chain_tracker;
        chain_tracker.watch_outpoint(outpoint);
        let is_known = || {
            chain_tracker.get_height().is_some()
                && (chain_tracker.get_unspent_output(&outpoint).is_found()
                    || chain_tracker.get_spend(&outpoint).is_found())
        };
        if is_known() && self.has_voters_height() {
            return true;
        }
        (self.wait_for_outpoints(&[outpoint]).await || is_known()) && self.has_voters_height()
    }
}
