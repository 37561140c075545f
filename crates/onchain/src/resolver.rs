//! One pass over one closing channel: look at the ledger, then broadcast what is missing.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;

use bitcoin::{OutPoint, Txid};
use futures::future::{Either, join_all, select};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{OutputKind, Side, compute_payment_hash};
use lnquorum_client::SignedClose;
use lnquorum_ledger::{ConfirmedSpend, FinalView, LedgerView, SearchStage, error_code};
use lnquorum_protocol::spend::CommitmentKey;
use lnquorum_protocol::{Backing, Channel, Evidence, Limits, Slot, Source, Ticket};
use parking_lot::Mutex;

use crate::broadcast::Broadcaster;
use crate::budgets::{ChannelBudgets, RecordedClose};
use crate::closing::{Closing, ClosingKind};
use crate::commitment::PendingClose;
use crate::deadlines::compute_commitment_deadline;
use crate::mempool::{PreimageScan, find_spender, find_transaction};
use crate::outputs::{ClaimClass, Claimable, OutputScan, Outputs};
use crate::scheduler::Scheduler;
use crate::spend_events::{ReportedSpends, ScannedSpend, SpendType};
use crate::{
    ChannelRecord, CloseReason, ClosingType, OnChainError, OnChainEvent, ResolutionStatus, Role,
};

/// BOLT 5's depth at which an output is irrevocably resolved.
const FINAL_DEPTH: u32 = 100;

/// Results of earlier passes. Losing them costs time and repeats events, nothing else.
#[derive(Default)]
pub(super) struct PassCache {
    pub status: Option<ResolutionStatus>,
    pub recorded_close: Option<RecordedClose>,
    signed_commitment: Option<SignedClose>,
    closing: Option<Closing>,
    preimage_scan: PreimageScan,
    sent_events: HashSet<EventKey>,
    reported_spends: ReportedSpends,
}

#[derive(PartialEq, Eq, Hash)]
enum EventKey {
    Closing,
    Confirmed,
    HtlcFulfilled(Ticket),
    RouteFulfilled(Source),
    HtlcFailed(Ticket),
    Resolved,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// The mempool or confirmed transaction that spends the funding output.
    pub spending_txid: Txid,
    /// Whether the mempool has a transaction of ours, or can get one that reveals a preimage.
    pub has_unconfirmed_transactions: bool,
    pub is_final: bool,
}

pub(super) struct Pass<'a> {
    pub scheduler: &'a Scheduler,
    pub slot: Slot,
    pub reason: CloseReason,
    /// The height by which the channel's most urgent HTLC claim should confirm.
    pub deadline: Option<u32>,
    pub cache: &'a mut PassCache,
}

impl<'a> Pass<'a> {
    pub async fn run(mut self) -> Result<Progress, OnChainError> {
        self.send_event(
            EventKey::Closing,
            OnChainEvent::Closing {
                slot: self.slot,
                reason: self.reason,
            },
        )
        .await;
        let follower = &self.scheduler.follower;
        let (record, limits) = (self.get_record()?, self.scheduler.backend.get_limits());
        let funding_outpoint = record.state.get_channel()?.parameters().funding_outpoint;
        if let Some(SearchStage::Absent | SearchStage::Spent { .. }) =
            follower.get_search_stage(&funding_outpoint)
        {
            return Err(OnChainError::Unavailable(format!(
                "the search for the spend of {funding_outpoint} is in progress"
            )));
        }
        let Some(height) = follower.get_height() else {
            // A watchtower finishes the close through its own ledger. Without `tip_error` the view is
            // only starting, and may be about to show that the channel is closed.
            if self.reason != CloseReason::FundingSpent
                && !follower.is_known_spent(&funding_outpoint)
                && follower.get_progress().tip_error.is_some()
            {
                self.sign_commitment().await?;
            }
            return Err(OnChainError::Unavailable("the ledger view is stale".into()));
        };
        match follower.get_spend(&funding_outpoint).into_found() {
            Some(spend) => self.resolve_closing(record, &spend, &limits, height).await,
            None => {
                self.cache.status = None;
                let spending_txid = self
                    .close_channel(
                        &self.build_broadcaster(&record, &limits, height),
                        funding_outpoint,
                    )
                    .await?;
                Ok(Progress {
                    spending_txid,
                    has_unconfirmed_transactions: true,
                    is_final: false,
                })
            }
        }
    }

    fn get_record(&self) -> Result<ChannelRecord, OnChainError> {
        self.scheduler
            .get_record(self.slot)
            .ok_or_else(|| OnChainError::Refused(format!("slot {} is unknown", self.slot)))
    }

    fn build_broadcaster<'b>(
        &self,
        record: &'b ChannelRecord,
        limits: &'b Limits,
        height: u32,
    ) -> Broadcaster<'b>
    where
        'a: 'b,
    {
        let Scheduler {
            backend,
            follower,
            wallet,
            fee_estimator,
            ..
        } = self.scheduler;
        Broadcaster {
            backend: backend.as_ref(),
            rpc: follower.get_rpc(),
            wallet,
            fee_estimator,
            record,
            limits,
            height,
            role: self.scheduler.config.role,
            budgets: const { &ChannelBudgets::EMPTY },
            scheduler: self.scheduler,
        }
    }

    /// Makes sure that the mempool has a spend of the funding output that will confirm in time.
    async fn close_channel(
        &mut self,
        broadcaster: &Broadcaster<'_>,
        funding_outpoint: OutPoint,
    ) -> Result<Txid, OnChainError> {
        let (rpc, channel) = (broadcaster.rpc, broadcaster.record.state.get_channel()?);
        // The node alone must be able to get its commitment confirmed.
        let spends_anchors =
            broadcaster.role != Role::Node || !channel.parameters().format.has_commitment_fee();
        let spender = find_spender(rpc, funding_outpoint).await;
        let disconnected = (self.cache.closing.as_ref()).map(|closing| closing.transaction.clone());
        if let Some(txid) =
            (self.check_force_close(channel, spender, disconnected.as_deref())).await?
        {
            return Ok(txid);
        }
        let budgets = match self.deadline {
            Some(_) => self.load_budgets(None, broadcaster.limits).await,
            None => ChannelBudgets::EMPTY,
        };
        let broadcaster = &Broadcaster {
            budgets: &budgets,
            ..*broadcaster
        };
        let close = self.assess_close(broadcaster, spender).await;
        if let Some(txid) = spender {
            let target = broadcaster.compute_fee_target(spender, None, &[], close.deadline);
            // With budgets, the feerate of a commitment rises even if it pays the estimate.
            let is_sufficient = target.await.is_none()
                && (budgets.is_empty() || !broadcaster.is_commitment(txid).await);
            if is_sufficient
                || spends_anchors && self.bump_commitment(broadcaster, txid, close).await?
            {
                return Ok(txid);
            }
        }
        let signed = self.sign_commitment().await?;
        let point = signed.certificate.commitment.content.per_commitment_point;
        let anchor = broadcaster.find_anchor(&signed.transaction, Some(point));
        match (anchor.filter(|_| spends_anchors), spender) {
            (Some(anchor), _) => {
                (broadcaster.confirm_commitment(&signed.transaction, anchor, close)).await?
            }
            (None, Some(txid)) if broadcaster.is_commitment(txid).await => return Ok(txid),
            (None, _) => {
                broadcaster
                    .broadcast_commitment(&signed.transaction)
                    .await?
            }
        }
        let local_txid = signed.transaction.compute_txid();
        let txid = (find_spender(rpc, funding_outpoint).await).unwrap_or(local_txid);
        // No fee within the caps replaces a mutual close whose fee is too low.
        if txid != local_txid
            && Some(txid) == spender
            && close.deadline.is_none()
            && !channel.parameters().format.has_commitment_fee()
            && !broadcaster.is_commitment(txid).await
        {
            // The stake is worth a close, so a recovery must not end without this channel.
            if broadcaster.role != Role::Recovery {
                let stake_sat = close.stake.total_sat;
                return Err(OnChainError::NotWorthFee { stake_sat });
            }
            return Err(OnChainError::AwaitingBlock(format!(
                "mutual close {txid} pays less than the estimate, and no fee within the caps replaces it"
            )));
        }
        Ok(txid)
    }

    /// Has our commitment signed, once. Its close request also tells the watchtowers of the close.
    pub async fn sign_commitment(&mut self) -> Result<&SignedClose, OnChainError> {
        let signed = match self.cache.signed_commitment.take() {
            Some(signed) => signed,
            None => {
                let signed = self.scheduler.backend.force_close(self.slot).await?;
                tracing::info!(slot = self.slot, txid = %signed.transaction.compute_txid(), reason = ?self.reason, "force closing");
                signed
            }
        };
        Ok(self.cache.signed_commitment.insert(signed))
    }

    async fn assess_close(
        &self,
        broadcaster: &Broadcaster<'_>,
        spender: Option<Txid>,
    ) -> PendingClose {
        let (record, limits) = (broadcaster.record, broadcaster.limits);
        let deadline = (self.deadline).map(|height| compute_commitment_deadline(height, limits));
        let estimate = broadcaster.estimate_feerate(deadline).await;
        let preimages = self.scheduler.collect_preimages(self.slot);
        let claimable = (self.scheduler).update_claimable_htlcs(self.slot, broadcaster.height);
        let stake = claimable.compute_stake(
            record,
            &preimages,
            &self.scheduler.list_routes_into(self.slot),
            limits.compute_min_claimable_sat(estimate.get_lower_bound()),
            broadcaster.budgets,
        );
        PendingClose {
            spender,
            deadline: deadline.filter(|_| stake.has_htlc),
            stake,
        }
    }

    /// Raises the feerate of the mempool's `txid` if it is a commitment with an anchor of ours: of
    /// either party and in any version. A child costs less than a replacement, which would have to
    /// pay for the peer's descendants. Returns false if only our newest commitment is left.
    async fn bump_commitment(
        &self,
        broadcaster: &Broadcaster<'_>,
        txid: Txid,
        close: PendingClose,
    ) -> Result<bool, OnChainError> {
        let signed = self.cache.signed_commitment.as_ref();
        if signed.is_some_and(|signed| signed.transaction.compute_txid() == txid)
            || !self.may_be_funded(broadcaster.record.state.get_channel()?)
        {
            return Ok(false);
        }
        let Some(commitment) = find_transaction(broadcaster.rpc, txid).await.map(Arc::new) else {
            return Ok(false);
        };
        let local = Closing::identify_local(broadcaster.record, &commitment)?;
        let local_point = local.and_then(|closing| closing.get_point());
        let Some(anchor) = broadcaster.find_anchor(&commitment, local_point) else {
            return Ok(false);
        };
        match (broadcaster.confirm_commitment(&commitment, anchor, close)).await {
            Err(OnChainError::Ledger(error)) if error.get_code() == Some(error_code::REJECTED) => {
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    /// Tells whether the funding outpoint has the channel's script and amount, or its look-up failed.
    /// A hostile node can name an output of its own, and give its spend any size and any anchor.
    fn may_be_funded(&self, channel: &Channel) -> bool {
        let (follower, context) = (&self.scheduler.follower, &channel.setup.context);
        let outpoint = &channel.parameters().funding_outpoint;
        match follower.get_unspent_output(outpoint).into_found() {
            Some(unspent) => unspent.output == context.build_funding_output(),
            None => follower.get_search_stage(outpoint) == Some(SearchStage::Failed),
        }
    }

    async fn resolve_closing(
        &mut self,
        mut record: ChannelRecord,
        spend: &ConfirmedSpend,
        limits: &Limits,
        height: u32,
    ) -> Result<Progress, OnChainError> {
        if let Some(progress) = self
            .resolve_settled_breach(&mut record, spend, limits)
            .await?
        {
            return Ok(progress);
        }
        let is_breach = |closing: &Closing| matches!(closing.kind, ClosingKind::Revoked { .. });
        let was_breach = self.cache.closing.as_ref().is_some_and(is_breach);
        // Whatever is known is claimed even if a later look-up fails.
        let mut identification = self.identify_closing(&mut record, spend).await;
        let mut closing =
            self.cache.closing.clone().ok_or_else(|| {
                OnChainError::Refused("the closing transaction is unreadable".into())
            })?;
        if is_breach(&closing) && !was_breach {
            tracing::warn!(slot = self.slot, txid = %closing.txid, "the peer broadcast a revoked commitment");
        }
        let mut progress = self
            .resolve_outputs(&record, &closing, spend.depth, limits, height)
            .await;
        if !closing.is_complete() && is_breach(&closing) {
            let breach = Mutex::new(closing);
            identification = (self.complete_breach(&breach, &record).await).and(identification);
            closing = breach.into_inner();
            record = self.get_record()?;
            self.cache.closing = Some(closing.clone());
            progress = self
                .resolve_outputs(&record, &closing, spend.depth, limits, height)
                .await;
        }
        identification.and(progress)
    }

    /// Explains the unknown outputs of `breach` with the HTLC history, or identifies it as our own
    /// commitment in a version that `record` lacks. Neither query waits for the other: a lying voter
    /// can prolong the first, and only the second needs a close quorum.
    async fn complete_breach(
        &self,
        breach: &Mutex<Closing>,
        record: &ChannelRecord,
    ) -> Result<(), OnChainError> {
        let backend = self.scheduler.backend.as_ref();
        let identify_local = async {
            (self.scheduler).update_record(backend.read_record(self.slot).await?);
            Closing::identify_local(&self.get_record()?, &breach.lock().transaction)
        };
        let (fetch_htlcs, identify_local) = (
            pin!(Closing::fetch_htlcs(
                breach,
                backend,
                record,
                Closing::is_complete
            )),
            pin!(identify_local),
        );
        let local = match select(fetch_htlcs, identify_local).await {
            Either::Left((Ok(()), _)) => return Ok(()),
            Either::Left((Err(error), identify_local)) => identify_local.await?.ok_or(error)?,
            Either::Right((Ok(Some(local)), _)) => local,
            Either::Right((_, fetch_htlcs)) => return fetch_htlcs.await,
        };
        *breach.lock() = local;
        Ok(())
    }

    /// Reports the outcomes of a breach that is settled so deeply that the voters delete its history,
    /// unless this process has already read that history.
    async fn resolve_settled_breach(
        &mut self,
        record: &mut ChannelRecord,
        spend: &ConfirmedSpend,
        limits: &Limits,
    ) -> Result<Option<Progress>, OnChainError> {
        let view = FinalView {
            ledger: &self.scheduler.follower,
            depth: FINAL_DEPTH.max(limits.confirmation_depth),
            wallet_script: self.scheduler.backend.get_cluster().wallet_script(),
        };
        let is_explained =
            |closing: &Closing| closing.is_complete() && !closing.needs_secret(record);
        if spend.depth < view.depth
            || self.cache.closing.as_ref().is_some_and(is_explained)
            || !view.is_breach_settled(&spend.transaction)
        {
            return Ok(None);
        }
        let closing = Closing::identify(record, spend.transaction.clone())?;
        let is_revoked = matches!(closing.kind, ClosingKind::Revoked { .. });
        if is_explained(&closing) || !(is_revoked || closing.needs_secret(record)) {
            return Ok(None);
        }
        let mut outputs = Outputs::from_settled_breach(&closing, &view);
        self.report_offered_htlcs(record, &outputs, None).await;
        // A failure must not be reported for an HTLC that only a ballot's version shows as fulfilled.
        // The other roles have read the ballots with their records.
        if self.scheduler.config.role == Role::Node {
            (self.scheduler).update_record(self.scheduler.backend.read_record(self.slot).await?);
            *record = self.get_record()?;
            if Closing::identify_local(record, &closing.transaction)?.is_some() {
                return Ok(None);
            }
        }
        let (slot, channel) = (self.slot, record.state.get_channel()?);
        let spends = std::mem::take(&mut outputs.spends);
        self.report_spends(channel, &closing, ClosingType::Breach, spends)
            .await;
        let evidence = closing.build_evidence(channel);
        self.report_offered_htlcs(record, &outputs, Some(evidence))
            .await;
        self.send_event(
            EventKey::Confirmed,
            OnChainEvent::Confirmed { slot, evidence },
        )
        .await;
        self.send_event(
            EventKey::Resolved,
            OnChainEvent::Resolved { slot, evidence },
        )
        .await;
        tracing::info!(slot = self.slot, txid = %closing.txid, "an earlier breach is settled");
        self.cache.status = Some(ResolutionStatus {
            closing_txid: closing.txid,
            closing_type: ClosingType::Breach,
            pending_sat: 0,
            abandoned_sat: 0,
            unknown_output_count: 0,
            is_resolved: true,
            awaits_only_preimages: true,
        });
        Ok(Some(Progress {
            spending_txid: closing.txid,
            has_unconfirmed_transactions: false,
            is_final: true,
        }))
    }

    /// Updates `cache.closing`, and `record` if it does not explain the transaction.
    async fn identify_closing(
        &mut self,
        record: &mut ChannelRecord,
        spend: &ConfirmedSpend,
    ) -> Result<(), OnChainError> {
        let backend = self.scheduler.backend.as_ref();
        let is_settled = |closing: &Closing| {
            closing.is_complete() || matches!(closing.kind, ClosingKind::Revoked { .. })
        };
        let cached = self
            .cache
            .closing
            .take()
            .filter(|closing| closing.transaction == spend.transaction && is_settled(closing));
        // An earlier record may have lacked the version of our commitment that has confirmed.
        let cached = match cached {
            Some(closing) if !matches!(closing.kind, ClosingKind::Local(_)) => {
                Closing::identify_local(record, &closing.transaction)?.or(Some(closing))
            }
            // The peer's commitment may be the same transaction, and revoked since.
            Some(_) if record.state.get_channel()?.check_distinct_keys().is_err() => None,
            cached => cached,
        };
        let closing = self.cache.closing.insert(
            cached.map_or_else(|| Closing::identify(record, spend.transaction.clone()), Ok)?,
        );
        if !is_settled(closing) && !closing.needs_secret(record) {
            self.scheduler
                .update_record(backend.read_record(self.slot).await?);
            *record = self
                .scheduler
                .get_record(self.slot)
                .unwrap_or_else(|| record.clone());
            *closing = Closing::identify(record, spend.transaction.clone())?;
        }
        // The secret can arrive after the commitment was identified, in a step that is never certified.
        if let ClosingKind::Remote { number, .. } = closing.kind
            && closing.is_complete()
        {
            let received = self.scheduler.get_remote_secret(self.slot);
            for secret in record.list_pending_secrets(number).chain(received) {
                closing.apply_secret(secret);
            }
        }
        // This also covers a commitment that was revoked after it confirmed.
        if closing.needs_secret(record) {
            match closing.fetch_secret(backend, record).await {
                Ok(revoked) => *closing = revoked,
                // It may be our own commitment, in a version that only a ballot has.
                Err(error) => {
                    (self.scheduler).update_record(backend.read_record(self.slot).await?);
                    return Err(error);
                }
            }
        }
        if !is_settled(closing) {
            return Err(OnChainError::Unavailable(format!(
                "no record explains all outputs of {}",
                closing.txid
            )));
        }
        Ok(())
    }

    async fn resolve_outputs(
        &mut self,
        record: &ChannelRecord,
        closing: &Closing,
        closing_depth: u32,
        limits: &Limits,
        height: u32,
    ) -> Result<Progress, OnChainError> {
        let channel = record.state.get_channel()?;
        let preimages = self.scheduler.collect_preimages(self.slot);
        let ledger = &self.scheduler.follower;
        let mut outputs = OutputScan {
            channel,
            closing,
            closing_depth,
            ledger,
            height,
            limits,
            preimages: &preimages,
        }
        .scan_outputs()?;
        let closing_type = match closing.kind {
            ClosingKind::Mutual => ClosingType::Mutual,
            ClosingKind::Local(_) => ClosingType::Local,
            ClosingKind::Remote { .. } => ClosingType::Remote,
            ClosingKind::Revoked { .. } => ClosingType::Breach,
        };
        let spends = std::mem::take(&mut outputs.spends);
        self.report_spends(channel, closing, closing_type, spends)
            .await;
        // The peer can keep its claim unconfirmed until the incoming HTLC has expired.
        let scan = &mut self.cache.preimage_scan;
        let awaits_preimage = scan
            .scan_spends(ledger.get_rpc(), &outputs.unspent_offered_htlcs)
            .await;
        outputs.revealed_preimages.extend(&scan.preimages);
        let evidence = closing.build_evidence(channel);
        let is_at_depth = closing.is_complete() && closing_depth >= limits.confirmation_depth;
        self.report_offered_htlcs(record, &outputs, is_at_depth.then_some(evidence))
            .await;

        if is_at_depth {
            self.send_event(
                EventKey::Confirmed,
                OnChainEvent::Confirmed {
                    slot: self.slot,
                    evidence,
                },
            )
            .await;
        }

        let claimable = std::mem::take(&mut outputs.claimable);
        let claimable_sat: u64 = claimable.iter().map(|output| output.input.value_sat).sum();
        let budgets = match claimable.iter().any(|output| output.htlc_key.is_some()) {
            true => self.load_budgets(Some(&closing.transaction), limits).await,
            false => ChannelBudgets::EMPTY,
        };
        let broadcaster = Broadcaster {
            budgets: &budgets,
            ..self.build_broadcaster(record, limits, height)
        };
        let result = self.claim_outputs(&broadcaster, closing, claimable).await;
        let abandoned_sat = *result.as_ref().unwrap_or(&0);
        let pending_sat = outputs.waiting_sat + claimable_sat - abandoned_sat;
        let awaits_only_preimages = is_at_depth
            && pending_sat == outputs.locked_by_preimage_sat
            && outputs.min_spend_depth >= limits.confirmation_depth;
        let is_resolved = awaits_only_preimages && pending_sat == 0;
        self.cache.status = Some(ResolutionStatus {
            closing_txid: closing.txid,
            closing_type,
            pending_sat,
            abandoned_sat,
            unknown_output_count: closing
                .output_kinds
                .iter()
                .filter(|kind| **kind == OutputKind::Unknown)
                .count(),
            is_resolved,
            awaits_only_preimages,
        });
        if is_resolved {
            self.send_event(
                EventKey::Resolved,
                OnChainEvent::Resolved {
                    slot: self.slot,
                    evidence,
                },
            )
            .await;
        }
        // A newer record can show the peer's commitment as revoked while a penalty is still possible.
        let final_depth = match closing.kind {
            ClosingKind::Remote { .. } => {
                FINAL_DEPTH.max(channel.parameters().get_contest_delay(Side::Remote).into())
            }
            _ => FINAL_DEPTH,
        };
        result.map(|_| Progress {
            spending_txid: closing.txid,
            has_unconfirmed_transactions: claimable_sat > abandoned_sat || awaits_preimage,
            is_final: is_resolved && abandoned_sat == 0 && outputs.min_spend_depth >= final_depth,
        })
    }

    /// Reports `closing` as the spend of the funding output, and then `spends`.
    async fn report_spends(
        &mut self,
        channel: &Channel,
        closing: &Closing,
        closing_type: ClosingType,
        spends: Vec<ScannedSpend>,
    ) {
        if !self.scheduler.config.reports_spends {
            return;
        }
        let close = ScannedSpend {
            outpoint: channel.parameters().funding_outpoint,
            value_sat: channel.parameters().funding_sat,
            transaction: closing.transaction.clone(),
            expected_type: SpendType::Close(closing_type),
        };
        let (slot, cluster) = (self.slot, self.scheduler.backend.get_cluster());
        for spend in [close].into_iter().chain(spends) {
            if let Some(spend) = self.cache.reported_spends.record_spend(cluster, spend) {
                let event = OnChainEvent::OutputSpent { slot, spend };
                // The receiver is dropped at shutdown.
                let _ = self.scheduler.events.send(event).await;
            }
        }
    }

    /// Passes on the preimages of offered HTLCs, and with `evidence` their failures.
    async fn report_offered_htlcs(
        &mut self,
        record: &ChannelRecord,
        outputs: &Outputs,
        evidence: Option<Evidence>,
    ) {
        let slot = self.slot;
        // A peer can claim an HTLC on the ledger and then fail it, which removes it from the record.
        if !outputs.revealed_preimages.is_empty() {
            (self.scheduler).distribute_preimages(&outputs.revealed_preimages);
        }
        self.report_unoffered_routes(record, outputs).await;
        for offered in Vec::from_iter(record.list_offered_htlcs()) {
            let (ticket, backing, payment_hash) =
                (offered.ticket, offered.backing, &offered.payment_hash);
            if let Some(preimage) = outputs
                .revealed_preimages
                .get(payment_hash)
                .copied()
                .or_else(|| record.find_preimage(payment_hash))
                // Any preimage settles a forward, but a payment's parts add up to what the peer got.
                && !(matches!(backing, Backing::Payment | Backing::DailyLimit)
                    && outputs.is_unclaimed(record, &offered))
            {
                if let Backing::Forward(source) = backing {
                    self.scheduler
                        .add_preimage(source.slot, Some(source.htlc_id), preimage);
                }
                self.send_event(
                    EventKey::HtlcFulfilled(ticket),
                    OnChainEvent::HtlcFulfilled {
                        slot,
                        ticket,
                        backing,
                        preimage,
                        is_uncertain: matches!(backing, Backing::Payment | Backing::DailyLimit)
                            && outputs.is_outcome_unknown(record, &offered),
                    },
                )
                .await;
            } else if let Some(evidence) = evidence.filter(|_| outputs.is_settled(&offered)) {
                self.send_event(
                    EventKey::HtlcFailed(ticket),
                    OnChainEvent::HtlcFailed {
                        slot,
                        ticket,
                        backing,
                        evidence,
                    },
                )
                .await;
            }
        }
    }

    /// Reports a route whose forward is not offered as fulfilled, if the close reveals the preimage for
    /// another HTLC. The voters match releases by payment hash, so the route can never be removed.
    async fn report_unoffered_routes(&mut self, record: &ChannelRecord, outputs: &Outputs) {
        let mut preimages = outputs.revealed_preimages.clone();
        let decided = (record.ballot_versions.iter()).flat_map(|version| &version.preimages);
        preimages.extend(decided.map(|preimage| (compute_payment_hash(preimage), *preimage)));
        if preimages.is_empty() {
            return;
        }
        for (source, ticket, payment_hash) in self.scheduler.list_route_sources(self.slot) {
            let (slot, backing) = (self.slot, Backing::Forward(source));
            let is_offered =
                (record.list_offered_htlcs()).any(|offered| offered.backing == backing);
            if let Some(&preimage) = preimages.get(&payment_hash).filter(|_| !is_offered) {
                let event = OnChainEvent::HtlcFulfilled {
                    slot,
                    ticket,
                    backing,
                    preimage,
                    is_uncertain: false,
                };
                self.send_event(EventKey::RouteFulfilled(source), event)
                    .await;
            }
        }
    }

    /// Broadcasts every batch, even if some fail. Returns the total that is not worth its fee.
    async fn claim_outputs(
        &self,
        broadcaster: &Broadcaster<'_>,
        closing: &Closing,
        claimable: Vec<Claimable>,
    ) -> Result<u64, OnChainError> {
        let batches = broadcaster.group_claims(claimable).await;
        let sweep_key = match closing.kind {
            ClosingKind::Revoked { secret, .. } => CommitmentKey::Secret(secret),
            _ => closing
                .get_point()
                .map_or(CommitmentKey::Unknown, CommitmentKey::Point),
        };
        let claims = batches.into_iter().map(|batch| {
            let key = match batch.class {
                ClaimClass::SecondLevel(_) => CommitmentKey::Commitment {
                    transaction: Consensus(closing.transaction.as_ref().clone()),
                    local_point: closing.get_point(),
                },
                _ => sweep_key.clone(),
            };
            broadcaster.claim_batch(batch, key)
        });
        join_all(Vec::from_iter(claims)).await.into_iter().sum()
    }

    async fn send_event(&mut self, key: EventKey, event: OnChainEvent) {
        if self.cache.sent_events.insert(key) {
            // A recovery drops the receiver.
            let _ = self.scheduler.events.send(event).await;
        }
    }
}
