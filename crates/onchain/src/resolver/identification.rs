//! Which transaction has closed a channel, and what its outputs are.

use std::pin::pin;

use futures::future::{Either, select};
use lnquorum_ledger::{ConfirmedSpend, FinalView};
use lnquorum_protocol::Limits;
use parking_lot::Mutex;

use super::{EventKey, FINAL_DEPTH, Pass, Progress};
use crate::closing::{Closing, ClosingKind};
use crate::outputs::Outputs;
use crate::{ChannelRecord, ClosingType, OnChainError, OnChainEvent, ResolutionStatus, Role};

impl Pass<'_> {
    pub(super) async fn resolve_closing(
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
            ledger: &self.scheduler.chain_tracker,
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
}
