//! Preimages that the voters keep outside a channel's sequence, for the claim on the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use lnquorum_channel::{Claim, Side};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::ClaimInput;
use lnquorum_protocol::{
    Channel, HtlcPreimage, Limits, MAX_PREIMAGE_SLOT_COUNT, MAX_TIP_AGE_S, Missing,
    PreimageHeights, Receipt, Refusal, Request, Response, Rule, Slot, SlotState, Source,
    check_funding,
};
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::{Exchange, QuorumRead};
use crate::preimage_tally::PreimageTally;

/// The requests for preimages that are in flight to each voter.
pub(crate) const MAX_CONCURRENT_READ_COUNT: usize = 16;

/// How long a disputed read waits for voters whose links are down.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a fulfillment may take before its preimage is recorded separately.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// How long an HTLC may stay in its channel before a preimage that a state has is recorded too.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(10);

/// Blocks between the last acceptance of an HTLC and the force close for its claim, which comes half
/// of `min_expiry_gap_blocks` before its expiry.
const SETTLEMENT_MARGIN_BLOCKS: u32 = 2;

/// The recorded preimages of each slot that has any.
pub type RecordedPreimages = BTreeMap<Slot, BTreeSet<HtlcPreimage>>;

/// The result of a read of preimages.
#[derive(Debug, Default)]
pub struct PreimageListing {
    /// The usable preimages of each slot that has any, with the height by which K voters had them.
    pub heights: BTreeMap<Slot, PreimageHeights>,
    /// The receipts whose preimages are left out, because they may be undisclosed.
    pub withheld_receipts: Vec<Receipt>,
    /// Those of `withheld_receipts` that another process may be claiming, because their records may be complete.
    pub undetermined_receipts: Vec<Receipt>,
    /// Those of `withheld_receipts` that have the use mark.
    pub marked_receipts: BTreeSet<Receipt>,
}

/// Returns the preimages that a claim of `inputs` reveals.
pub(crate) fn list_revealed_preimages(inputs: &[ClaimInput]) -> BTreeSet<[u8; 32]> {
    BTreeSet::from_iter(inputs.iter().filter_map(|input| match input.claim {
        Claim::HtlcSuccess { preimage, .. } | Claim::RemoteHtlcPreimage { preimage } => {
            Some(preimage)
        }
        _ => None,
    }))
}

impl PreimageListing {
    /// Returns the usable preimages.
    pub fn list_preimages(&self) -> RecordedPreimages {
        (self.heights.iter())
            .map(|(&slot, heights)| (slot, heights.keys().copied().collect()))
            .collect()
    }
}

impl Client {
    /// Checks that the incoming HTLC `source` can be claimed, and sets its allowance aside.
    ///
    /// Call it for every part of a received payment right before releasing the preimage, also for a
    /// part that passed earlier. It does not wait, and a repeated call changes nothing. It returns
    /// [`Missing::Ledger`] while the ledger view is stale, behind K voters, or still searches for the
    /// funding output or the fee reserve, and until the voters' views have confirmed the allowance. See
    /// [`Self::wait_for_allowances`].
    pub fn accept_payment_part(&self, source: Source) -> Result<()> {
        let Source { slot, htlc_id } = source;
        let state = self.require_state(slot)?;
        let channel = state.get_channel()?;
        let confirmed_height = self.get_confirmed_height();
        let htlc = self.with_validation_context(&self.get_settings(), |validation_context| {
            let live = (channel.find_htlc(Side::Remote, htlc_id))
                .filter(|live| live.removal.is_none() || live.is_fulfilled())
                .ok_or_else(|| {
                    let actual = format_args!("unknown or failed id {htlc_id}");
                    Rule::FeeReserve.build_violation("an incoming HTLC", actual)
                })?;
            Rule::FeeReserve.require(
                channel.is_irrevocable(live),
                "an irrevocably committed HTLC",
                format_args!("revocable id {htlc_id}"),
            )?;
            // The time is read first, so that the height is at least that of its block.
            let ledger = validation_context.ledger;
            let (tip_time_s, own_height) =
                (ledger.get_tip_time_s().zip(ledger.get_height())).ok_or(Missing::Ledger)?;
            Rule::ExpiryMargin.require_at_most(
                "age of the ledger's tip in seconds",
                validation_context.now_s.saturating_sub(tip_time_s),
                MAX_TIP_AGE_S,
            )?;
            let height = own_height.max(confirmed_height.ok_or(Missing::Ledger)?);
            let gap_blocks = validation_context.settings.limits.min_expiry_gap_blocks;
            Rule::ExpiryMargin.require_at_least(
                "blocks until expiry",
                live.htlc.cltv_expiry.saturating_sub(height),
                gap_blocks / 2 + SETTLEMENT_MARGIN_BLOCKS + 1,
            )?;
            let outpoint = &channel.parameters().funding_outpoint;
            let is_current = own_height == height && ledger.is_history_known(outpoint);
            if !is_current && !ledger.is_known_spent(outpoint) {
                return Err(Missing::Ledger.into());
            }
            check_funding(channel, validation_context)?;
            Ok::<_, Refusal>(live.htlc)
        })?;
        self.check_watchtowers().map_err(Refusal::from)?;
        self.check_allowance_slot().map_err(Refusal::from)?;
        let is_balance_known = self.shared.options.ledger.is_balance_known();
        match self.request_allowance(&state, &htlc) {
            Err(_) if !is_balance_known => Err(Refusal::from(Missing::Ledger).into()),
            // No watchtower pays from an unconfirmed allowance.
            Ok(()) if !self.is_htlc_backed(slot, channel, &htlc) => {
                Err(Refusal::from(Missing::Ledger).into())
            }
            result => result,
        }
    }

    /// Tells whether a ledger view that is not behind K voters shows no spend of the funding output.
    pub fn is_funding_unspent(&self, channel: &Channel) -> bool {
        let (ledger, outpoint) = (
            &self.shared.options.ledger,
            &channel.parameters().funding_outpoint,
        );
        let height = ledger.get_height();
        height.is_some()
            && height >= self.get_confirmed_height()
            && ledger.is_history_known(outpoint)
            && !ledger.is_known_spent(outpoint)
    }

    /// Stores `preimages`, which settle incoming HTLCs of `slot`, on an update quorum. Every
    /// watchtower and every recovery then finds them. No step or close of the channel delays it.
    pub async fn record_preimages(&self, slot: Slot, preimages: &[HtlcPreimage]) -> Result<()> {
        let state = self.require_state(slot)?;
        let channel = state.get_channel()?;
        let preimages = BTreeSet::from_iter(preimages.iter().copied());
        Rule::HtlcPreimage
            .require(
                channel.select_incoming_preimages(preimages.clone()) == preimages,
                "the preimage of an incoming HTLC",
                "another value",
            )
            .map_err(|violation| ClientError::Rejected(violation.into()))?;
        let request = Request::RecordPreimages {
            slot,
            sequence: state.sequence,
            preimages: Vec::from_iter(preimages),
        };
        let expected = "an update quorum to record the preimages";
        self.record_on_quorum(request, expected).await
    }

    /// Sends `request` until an update quorum has recorded it. A timeout names what is `expected`.
    pub(crate) async fn record_on_quorum(&self, request: Request, expected: &str) -> Result<()> {
        (self.record_on_voters(request, self.cluster().quorums().update, expected)).await
    }

    /// Sends `request` until `voter_count` voters have recorded it. A timeout names what is `expected`.
    pub(crate) async fn record_on_voters(
        &self,
        request: Request,
        voter_count: usize,
        expected: &str,
    ) -> Result<()> {
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let (deadline, mut missing_count) = (self.compute_deadline(), voter_count);
        while missing_count > 0 {
            match exchange.require_response(deadline, expected).await? {
                (_, Response::Recorded) => missing_count -= 1,
                (voter, _) => exchange.schedule_retry(voter),
            }
        }
        Ok(())
    }

    /// Returns at once, and records `preimage` if no certified state has it after half a second, or if
    /// its HTLC stays for ten seconds: only the record proves to a watchtower that it was known in time.
    /// A node calls it for each preimage that it learns; a timely fulfillment then costs no request.
    pub fn record_preimage_if_unsettled(&self, source: Source, preimage: [u8; 32]) {
        let preimage = HtlcPreimage {
            htlc_id: Some(source.htlc_id),
            preimage,
        };
        let key = (source.slot, preimage);
        self.shared.unrecorded_preimages.lock().insert(key);
        self.spawn(async move |client| {
            let is_finished = || {
                let state = client.get_state(source.slot);
                (state.iter().flat_map(|state| &state.channel))
                    .all(|channel| channel.find_htlc(Side::Remote, source.htlc_id).is_none())
            };
            loop {
                sleep(SETTLEMENT_TIMEOUT).await;
                if !is_finished() && !client.is_awaiting_preimage(source) {
                    sleep(REMOVAL_TIMEOUT).await;
                }
                if is_finished() {
                    break;
                }
                let result = client.record_preimages(source.slot, &[preimage]).await;
                if !result.is_err_and(|error| error.is_retryable()) {
                    break;
                }
            }
            client.shared.unrecorded_preimages.lock().remove(&key);
        });
    }

    /// Starts the records that [`Self::record_preimage_if_unsettled`] has not finished, for the preimages that
    /// `inputs` reveal. A device that signs their claim has then got them, for all parts of a payment.
    pub(crate) fn send_unrecorded_preimages(&self, inputs: &[ClaimInput]) {
        let revealed = list_revealed_preimages(inputs);
        let mut unrecorded = self.shared.unrecorded_preimages.lock().clone();
        unrecorded.retain(|(_, item)| revealed.contains(&item.preimage));
        for (slot, item) in unrecorded {
            let Some(state) = self.get_state(slot) else {
                continue;
            };
            let request = Request::RecordPreimages {
                slot,
                sequence: state.sequence,
                preimages: vec![item],
            };
            // The requests are queued before those of the signature, which does not wait for the responses.
            let mut exchange = Exchange::start(self, self.list_voters(), request);
            let (deadline, voter_count) = (self.compute_deadline(), self.list_voters().len());
            self.spawn(async move |_| {
                for _ in 0..voter_count {
                    exchange.receive(deadline).await;
                }
            });
        }
    }

    /// Tells whether the incoming HTLC `source` is live, and neither it nor its forward is fulfilled.
    fn is_awaiting_preimage(&self, source: Source) -> bool {
        let state = self.get_state(source.slot);
        let channel = state.as_ref().and_then(|state| state.channel.as_ref());
        let live = channel.and_then(|channel| channel.find_htlc(Side::Remote, source.htlc_id));
        live.is_some_and(|live| {
            let outgoing = live
                .get_route()
                .and_then(|route| self.get_state(route.slot));
            let mut fulfillments = (outgoing.iter().flat_map(|state| &state.channel))
                .flat_map(|channel| &channel.tickets.fulfilled);
            !live.is_fulfilled() && fulfillments.all(|fulfillment| fulfillment.source != source)
        })
    }

    /// Returns the recorded preimages of the incoming HTLCs of `slot`, from a close quorum.
    pub async fn read_preimages(&self, slot: Slot) -> Result<BTreeSet<HtlcPreimage>> {
        let states = vec![self.require_state(slot)?];
        let read = self.list_preimages_of(states, self.cluster().quorums().close);
        Ok(read.await?.remove(&slot).unwrap_or_default())
    }

    /// Returns the recorded preimages of the incoming HTLCs in all states that the client knows,
    /// from the first `voter_count` voters that respond. Call it after [`Self::list_records`].
    pub async fn list_preimages_from(&self, voter_count: usize) -> Result<RecordedPreimages> {
        self.list_preimages_of(self.list_states(), voter_count)
            .await
    }

    /// Like [`Self::list_preimages_from`], for the incoming HTLCs in `states` only.
    pub async fn list_preimages_of(
        &self,
        states: Vec<Arc<SlotState>>,
        voter_count: usize,
    ) -> Result<RecordedPreimages> {
        let ledger = &*self.shared.options.ledger;
        Ok((self
            .list_preimage_heights(states, voter_count, ledger)
            .await?)
            .list_preimages())
    }

    /// Like [`Self::list_preimages_of`], with the heights of the records. It judges receipts by `ledger`.
    pub async fn list_preimage_heights(
        &self,
        states: Vec<Arc<SlotState>>,
        voter_count: usize,
        ledger: &dyn LedgerView,
    ) -> Result<PreimageListing> {
        self.read_preimage_chunks(states, voter_count, ledger, false)
            .await
    }

    /// Like [`Self::list_preimages_from`], but it discloses no receipt. It withholds each one whose
    /// record is incomplete, for the caller to judge: only one of K devices need have a complete one.
    /// It also withholds each one with a failed or expiring part.
    pub async fn list_recovery_preimages(&self, voter_count: usize) -> Result<PreimageListing> {
        let ledger = &*self.shared.options.ledger;
        self.read_preimage_chunks(self.list_states(), voter_count, ledger, true)
            .await
    }

    async fn read_preimage_chunks(
        &self,
        mut states: Vec<Arc<SlotState>>,
        voter_count: usize,
        ledger: &dyn LedgerView,
        is_recovery: bool,
    ) -> Result<PreimageListing> {
        states.retain(|state| has_incoming_htlcs(state));
        let reads: Vec<_> = (states.chunks(MAX_PREIMAGE_SLOT_COUNT))
            .map(|states| self.collect_preimages(states, voter_count, ledger, is_recovery))
            .collect();
        let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
        let mut listing = PreimageListing::default();
        while let Some(chunk) = reads.next().await.transpose()? {
            listing.heights.extend(chunk.heights);
            listing.withheld_receipts.extend(chunk.withheld_receipts);
            (listing.undetermined_receipts).extend(chunk.undetermined_receipts);
            listing.marked_receipts.extend(chunk.marked_receipts);
        }
        Ok(listing)
    }

    /// Counts the reports of `voter_count` voters on `states`. A dispute extends the read to all voters.
    pub(crate) async fn read_tallies<'a>(
        &self,
        states: &'a [Arc<SlotState>],
        limits: &'a Limits,
        voter_count: usize,
    ) -> Result<Vec<PreimageTally<'a>>> {
        let request = Request::GetPreimages(states.iter().map(|state| state.slot).collect());
        let mut read = QuorumRead::start(self, request, voter_count);
        let mut tallies = Vec::new();
        for state in states {
            let (threshold, channel) = (self.get_signer_count(), state.get_channel()?);
            tallies.push(PreimageTally::new(threshold, channel, limits));
        }
        let (mut reporters, mut dispute_deadline) = (VoterSet::EMPTY, None);
        loop {
            let mut next = read
                .receive_response("the preimages of a close quorum")
                .await?;
            let missing = self.list_voters().difference(reporters);
            if next.is_none()
                && !missing.is_empty()
                && tallies.iter().any(PreimageTally::is_disputed)
            {
                let deadline = self.compute_dispute_deadline(&mut dispute_deadline, missing);
                next = read.exchange.receive(deadline).await;
            }
            let Some((voter, response)) = next else { break };
            let Response::Preimages(reports) = response else {
                read.exchange.schedule_retry(voter);
                continue;
            };
            read.add_reporter(voter);
            reporters.insert(voter);
            for (tally, report) in tallies.iter_mut().zip(reports) {
                tally.add_report(report);
            }
        }
        Ok(tallies)
    }

    /// Returns until when a disputed read waits for the `missing` voters. The first call sets `max_deadline`.
    pub(crate) fn compute_dispute_deadline(
        &self,
        max_deadline: &mut Option<Instant>,
        missing: VoterSet,
    ) -> Instant {
        let deadline = *max_deadline.get_or_insert_with(|| self.compute_deadline());
        match missing.iter().any(|voter| self.is_responding(voter)) {
            true => deadline,
            false => deadline.min(Instant::now() + RECONNECT_TIMEOUT),
        }
    }

    /// Returns the reported preimages, after [`Self::apply_receipts`]. Also gives each of them to all
    /// voters again if one lacks it.
    async fn collect_preimages(
        &self,
        states: &[Arc<SlotState>],
        voter_count: usize,
        ledger: &dyn LedgerView,
        is_recovery: bool,
    ) -> Result<PreimageListing> {
        let settings = self.get_settings();
        let tallies = self
            .read_tallies(states, &settings.limits, voter_count)
            .await?;
        let mut heights = Vec::from_iter(tallies.iter().map(PreimageTally::list_preimages));
        let mut applications = Vec::new();
        for ((state, tally), preimages) in states.iter().zip(&tallies).zip(&mut heights) {
            if tally.needs_receipts() {
                let slot = state.slot;
                applications.push(self.apply_receipts(
                    slot,
                    tally,
                    preimages,
                    voter_count,
                    ledger,
                    is_recovery,
                ));
            }
        }
        let mut listing = PreimageListing::default();
        for (receipt, is_undetermined) in try_join_all(applications).await?.concat() {
            (listing.undetermined_receipts).extend(is_undetermined.then(|| receipt.clone()));
            let is_marked = states.iter().zip(&tallies).any(|(state, tally)| {
                (receipt.list_preimages(state.slot).iter()).any(|item| tally.count_marks(item) > 0)
            });
            (listing.marked_receipts).extend(is_marked.then(|| receipt.clone()));
            listing.withheld_receipts.push(receipt);
        }
        for ((state, tally), heights) in states.iter().zip(&tallies).zip(heights) {
            let (slot, preimages) = (state.slot, Vec::from_iter(heights.keys().copied()));
            if !heights.is_empty() {
                listing.heights.insert(slot, heights);
            }
            if (preimages.iter()).any(|item| tally.count_reports(item) < tally.reporter_count) {
                self.spawn(async move |client| client.record_preimages(slot, &preimages).await);
            }
        }
        Ok(listing)
    }
}

pub(crate) fn has_incoming_htlcs(state: &SlotState) -> bool {
    (state.channel.iter())
        .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
        .any(|live| live.htlc.offerer == Side::Remote)
}
