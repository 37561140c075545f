//! The claims of a confirmed close's outputs, and the channel's progress.

use futures::future::join_all;
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{OutputKind, Side};
use lnquorum_protocol::Limits;
use lnquorum_protocol::spend::CommitmentKey;

use super::{EventKey, FINAL_DEPTH, Pass, Progress};
use crate::broadcast::Broadcaster;
use crate::budgets::ChannelBudgets;
use crate::closing::{Closing, ClosingKind};
use crate::outputs::{ClaimClass, Claimable, OutputScan};
use crate::{ChannelRecord, ClosingType, OnChainError, OnChainEvent, ResolutionStatus};

impl Pass<'_> {
    pub(super) async fn resolve_outputs(
        &mut self,
        record: &ChannelRecord,
        closing: &Closing,
        closing_depth: u32,
        limits: &Limits,
        height: u32,
    ) -> Result<Progress, OnChainError> {
        let channel = record.state.get_channel()?;
        let preimages = self.scheduler.collect_preimages(self.slot);
        let ledger = &self.scheduler.chain_tracker;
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
}
