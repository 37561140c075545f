//! Preimages that the voters keep outside a channel's sequence, for the claim on the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use lnquorum_channel::{Htlc, Side, compute_payment_hash};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    HtlcPreimage, IncomingHtlcId, MAX_PREIMAGE_SLOT_COUNT, MAX_TIP_AGE_S, Missing, PreimageHeights,
    Refusal, Request, Response, Rule, Settlement, Slot, SlotState, check_funding,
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
    /// The height that K reporters have reached.
    pub(crate) voter_height: Option<u32>,
    /// Why a payment's preimage is left out of `heights`: no quorum has stored it for all parts.
    error: Option<ClientError>,
}

impl PreimageListing {
    /// Returns the usable preimages.
    pub fn list_preimages(&self) -> RecordedPreimages {
        (self.heights.iter())
            .map(|(&slot, heights)| (slot, heights.keys().copied().collect()))
            .collect()
    }

    /// Returns the usable preimage of `htlc`, the incoming HTLC `incoming_htlc_id`.
    pub fn find_preimage(&self, incoming_htlc_id: IncomingHtlcId, htlc: &Htlc) -> Option<[u8; 32]> {
        (self.heights.get(&incoming_htlc_id.slot)?.keys())
            .filter(|item| item.htlc_id.is_none_or(|id| id == incoming_htlc_id.htlc_id))
            .map(|item| item.preimage)
            .find(|preimage| compute_payment_hash(preimage) == htlc.payment_hash)
    }

    /// Returns an error if a reported preimage is left out. Use the others, and read again.
    pub fn check_complete(&self) -> Result<()> {
        self.error.clone().map_or(Ok(()), Err)
    }
}

impl Client {
    /// Checks that the incoming HTLC `incoming_htlc_id` can be claimed, and requests its budget.
    ///
    /// [`crate::PaymentReceiver::settle_payment`] calls it for every part, right before its decision.
    /// It does not wait, and a repeated call changes nothing. It returns
    /// [`Missing::Ledger`] while the ledger view is stale, behind K voters, or still searches for the
    /// funding output or the fee reserve, and until an update quorum has the admitted budget. See
    /// [`Self::wait_for_allowances`].
    pub fn accept_payment_part(&self, incoming_htlc_id: IncomingHtlcId) -> Result<()> {
        let IncomingHtlcId { slot, htlc_id } = incoming_htlc_id;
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
            Rule::ExpiryMargin.require_at_least(
                "blocks until expiry",
                live.htlc.cltv_expiry.saturating_sub(height),
                self.get_min_part_expiry_blocks(),
            )?;
            let outpoint = &channel.parameters().funding_outpoint;
            let is_current = own_height == height && ledger.get_spend(outpoint).is_known();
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
            // No watchtower pays from an unadmitted budget.
            Ok(()) if !self.is_part_backed(slot, &htlc) => {
                Err(Refusal::from(Missing::Ledger).into())
            }
            result => result,
        }
    }

    /// Returns the fewest blocks until its expiry with which an HTLC passes [`Self::accept_payment_part`].
    pub fn get_min_part_expiry_blocks(&self) -> u32 {
        self.get_settings().limits.min_expiry_gap_blocks / 2 + SETTLEMENT_MARGIN_BLOCKS + 1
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
        let mut unfrozen_count = self.list_voters().len();
        while missing_count > 0 {
            if unfrozen_count < voter_count {
                let reason =
                    format_args!("expected {expected}, but too many voters are frozen or sealed");
                return Err(ClientError::from_unavailable(reason));
            }
            match exchange.require_response(deadline, expected).await? {
                (_, Response::Recorded) => missing_count -= 1,
                (_, Response::Refused(Refusal::Frozen)) => unfrozen_count -= 1,
                (voter, _) => exchange.schedule_retry(voter),
            }
        }
        Ok(())
    }

    /// Returns at once, and records `preimage` if no certified state has it after half a second, or if
    /// its HTLC stays for ten seconds: only the record proves to a watchtower that it was known in time.
    /// A node calls it for each preimage that it learns; a timely fulfillment then costs no request.
    pub fn record_preimage_if_unsettled(
        &self,
        incoming_htlc_id: IncomingHtlcId,
        preimage: [u8; 32],
    ) {
        let preimage = HtlcPreimage {
            htlc_id: Some(incoming_htlc_id.htlc_id),
            preimage,
        };
        self.spawn(async move |client| {
            let is_finished = || {
                let state = client.get_state(incoming_htlc_id.slot);
                (state.iter().flat_map(|state| &state.channel)).all(|channel| {
                    channel
                        .find_htlc(Side::Remote, incoming_htlc_id.htlc_id)
                        .is_none()
                })
            };
            loop {
                sleep(SETTLEMENT_TIMEOUT).await;
                if !is_finished() && !client.is_awaiting_preimage(incoming_htlc_id) {
                    sleep(REMOVAL_TIMEOUT).await;
                }
                if is_finished() {
                    break;
                }
                let result = client
                    .record_preimages(incoming_htlc_id.slot, &[preimage])
                    .await;
                if !result.is_err_and(|error| error.is_retryable()) {
                    break;
                }
            }
        });
    }

    /// Tells whether the incoming HTLC `incoming_htlc_id` is live, and neither it nor its forward is fulfilled.
    fn is_awaiting_preimage(&self, incoming_htlc_id: IncomingHtlcId) -> bool {
        let state = self.get_state(incoming_htlc_id.slot);
        let channel = state.as_ref().and_then(|state| state.channel.as_ref());
        let live =
            channel.and_then(|channel| channel.find_htlc(Side::Remote, incoming_htlc_id.htlc_id));
        live.is_some_and(|live| {
            let outgoing = live
                .get_circuit()
                .and_then(|circuit| self.get_state(circuit.slot));
            let mut fulfillments = (outgoing.iter().flat_map(|state| &state.channel))
                .flat_map(|channel| &channel.offer_ids.fulfilled);
            !live.is_fulfilled()
                && fulfillments.all(|fulfillment| fulfillment.incoming_htlc_id != incoming_htlc_id)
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
        let listing = self.list_preimage_heights(states, voter_count).await?;
        listing.check_complete()?;
        Ok(listing.list_preimages())
    }

    /// Like [`Self::list_preimages_of`], with the heights of the records. A payment's preimage that a
    /// reporter lacks is first stored on `voter_count` voters, for all parts.
    pub async fn list_preimage_heights(
        &self,
        mut states: Vec<Arc<SlotState>>,
        voter_count: usize,
    ) -> Result<PreimageListing> {
        states.retain(|state| has_incoming_htlcs(state));
        let reads: Vec<_> = (states.chunks(MAX_PREIMAGE_SLOT_COUNT))
            .map(|states| self.read_tallies(states, voter_count))
            .collect();
        let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
        let mut tallies = Vec::new();
        while let Some(chunk) = reads.next().await.transpose()? {
            tallies.extend(chunk);
        }
        let mut listing = PreimageListing {
            voter_height: tallies
                .iter()
                .filter_map(PreimageTally::get_ledger_height)
                .max(),
            ..PreimageListing::default()
        };
        // The received payments with a record that some reporter lacks, by preimage.
        let mut payments = BTreeMap::<[u8; 32], BTreeSet<IncomingHtlcId>>::new();
        for (state, tally) in states.iter().zip(&tallies) {
            let (slot, heights) = (state.slot, tally.list_preimages());
            let mut others = Vec::new();
            for item in
                (heights.keys()).filter(|item| tally.count_reports(item) < tally.reporter_count)
            {
                match item.htlc_id.filter(|&htlc_id| tally.is_unrouted(htlc_id)) {
                    Some(htlc_id) => drop(
                        payments
                            .entry(item.preimage)
                            .or_default()
                            .insert(IncomingHtlcId { slot, htlc_id }),
                    ),
                    None => others.push(*item),
                }
            }
            if !others.is_empty() {
                self.spawn(async move |client| client.record_preimages(slot, &others).await);
            }
            if !heights.is_empty() {
                listing.heights.insert(slot, heights);
            }
        }
        let writes = (payments.iter()).map(|(&preimage, incoming_htlc_ids)| {
            self.replicate_payment_preimage(preimage, incoming_htlc_ids, voter_count)
        });
        let results = join_all(Vec::from_iter(writes)).await;
        for ((&preimage, incoming_htlc_ids), result) in payments.iter().zip(results) {
            let Err(error) = result else { continue };
            for incoming_htlc_id in incoming_htlc_ids {
                let htlc_id = Some(incoming_htlc_id.htlc_id);
                (listing.heights.entry(incoming_htlc_id.slot).or_default())
                    .remove(&HtlcPreimage { htlc_id, preimage });
            }
            listing.error = Some(error);
        }
        Ok(listing)
    }

    /// Stores the reported `preimage` of `incoming_htlc_ids` on `voter_count` voters, for all parts of their inbound payment records.
    async fn replicate_payment_preimage(
        &self,
        preimage: [u8; 32],
        incoming_htlc_ids: &BTreeSet<IncomingHtlcId>,
        voter_count: usize,
    ) -> Result<()> {
        let (inbound_payments, mut parts) =
            (self.get_inbound_payments(), incoming_htlc_ids.clone());
        for inbound_payment in incoming_htlc_ids
            .iter()
            .filter_map(|&incoming_htlc_id| inbound_payments.find_inbound_payment(incoming_htlc_id))
        {
            parts.extend(&inbound_payment.parts);
        }
        let mut settlement = Settlement::from_record(voter_count, preimage);
        self.store_preimage(&mut settlement, &Vec::from_iter(parts))
            .await
    }

    /// Counts the reports of `voter_count` voters on `states`. A dispute extends the read to all voters.
    async fn read_tallies<'a>(
        &self,
        states: &'a [Arc<SlotState>],
        voter_count: usize,
    ) -> Result<Vec<PreimageTally<'a>>> {
        let request = Request::GetPreimages(states.iter().map(|state| state.slot).collect());
        let mut read = QuorumRead::start(self, request, voter_count);
        let mut tallies = Vec::new();
        for state in states {
            let (threshold, channel) = (self.get_signer_count(), state.get_channel()?);
            tallies.push(PreimageTally::new(threshold, channel));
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
    fn compute_dispute_deadline(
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
}

fn has_incoming_htlcs(state: &SlotState) -> bool {
    (state.channel.iter())
        .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
        .any(|live| live.htlc.offerer == Side::Remote)
}
