//! The last phase of a recovery: close, resolve, and drain the wallet.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{OutPoint, Script, ScriptBuf, Txid};
use lnquorum_client::SlotRecord;
use lnquorum_ledger::{LedgerView, RpcError, SearchStage, SyncError};
use lnquorum_onchain::{ChannelRecord, OnChain, OnChainConfig, OnChainError};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    AdminOperation, Approval, Channel, CommitmentId, RecoveryPlan, Slot, SlotState,
};
use tokio::sync::watch;

use super::backend::RecoveryBackend;
use super::channels::list_commitments;
use super::key_search::{KeySearch, KeySearchProgress};
use super::{FundingStatus, Recovery, convert_client_error};
use crate::AdminError;

/// The resolver's passes run in the background, so their results are polled.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What [`Recovery::sweep_funds`] may do.
#[derive(Clone, Debug, Default)]
pub struct SweepOptions {
    /// The approved plan. Without one, only channels that peers close are swept, into the wallet.
    pub plan: Option<Approval>,
    /// Whether to drain the wallet before every channel is resolved. The payout still waits for the
    /// planned closes, until `confirmation_depth` blocks have confirmed none.
    pub drains_early: bool,
    /// Whether that early payout includes the fee reserve, except the budgets of unresolved HTLCs.
    pub drains_reserve: bool,
    /// The key slots to search; by default all that the devices may not know. The slot of each pending opening is searched too.
    pub slot_count: Option<Slot>,
}

/// The state of a sweep.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Channels whose funding output no confirmed transaction spends.
    pub open_count: usize,
    /// Closed channels with outputs that are or may become ours.
    pub resolving_count: usize,
    /// Channels with nothing left for us that is worth its fee.
    pub resolved_count: usize,
    /// Channels whose funding transaction is in no block. They are not waited for.
    pub unconfirmed_count: usize,
    /// Channels whose funding output or closing transaction the ledger view has yet to find.
    pub searched_count: usize,
    /// The total of the outputs that are or may become ours.
    pub pending_sat: u64,
    /// The total of our channel outputs that are worth less than their fee.
    pub abandoned_sat: u64,
    /// The confirmed balance of the wallet and the fee reserve.
    pub wallet_sat: u64,
    /// The search for channels without a record, if its last pass has succeeded.
    /// The totals above include its amounts.
    pub key_search: Option<KeySearchProgress>,
    /// In the result of a sweep with a plan, what each script has received from the accounts since
    /// its start. That includes withdrawals and the payouts of replaced plans.
    pub payouts_sat: BTreeMap<ScriptBuf, u64>,
    /// In that result, the unconfirmed payouts whose inputs are too small for a replacement at the
    /// estimate. `wallet_sat` includes those inputs.
    pub irreplaceable_txids: BTreeSet<Txid>,
}

impl Progress {
    /// Returns [`KeySearchProgress::uncertified_count`]. The payout does not wait for those channels.
    pub fn count_uncertified(&self) -> usize {
        (self.key_search.as_ref()).map_or(0, |search| search.uncertified_count)
    }
}

impl Recovery {
    /// Resolves every channel and, with a plan, pays all funds to its destination. It returns once
    /// that is at depth, and calls `report` whenever the progress changes. If a device has lost its
    /// state, more channels may exist, so without a plan it never returns.
    pub async fn sweep_funds(
        &self,
        options: SweepOptions,
        report: impl FnMut(&Progress),
    ) -> Result<Progress, AdminError> {
        let (sender, search_progress) = watch::channel(None);
        let slot_counts = self.count_searched_slots(options.slot_count);
        let search = KeySearch::new(self, slot_counts).run(sender);
        let result = tokio::select! {
            biased;
            result = self.run_sweep(options, search_progress, report) => result,
            never = search => match never {},
            never = self.limits.poll_amendments() => match never {},
        };
        self.store_ledger_index().await;
        result
    }

    async fn run_sweep(
        &self,
        options: SweepOptions,
        search_progress: watch::Receiver<Option<KeySearchProgress>>,
        mut report: impl FnMut(&Progress),
    ) -> Result<Progress, AdminError> {
        let plan = match &options.plan {
            Some(approval) => Some(self.activate_plan(approval).await?),
            None => None,
        };
        let commitments = plan.map_or_else(Vec::new, |plan| plan.commitments.clone());
        let backend = RecoveryBackend {
            client: self.client.clone(),
            limits: self.limits.clone(),
            commitments: (commitments.iter())
                .filter_map(|id| {
                    let index = self
                        .records
                        .binary_search_by_key(&id.slot, |record| record.slot);
                    let known = list_commitments(&self.records[index.ok()?]);
                    known
                        .into_iter()
                        .map(|(local, _)| local)
                        .find(|known| known.compute_id() == *id)
                })
                .collect(),
        };
        let (onchain, _) = OnChain::start(
            Arc::new(backend),
            self.chain_tracker.clone(),
            OnChainConfig::for_recovery(),
        );
        // All records come first, because one channel's record has the preimages for another.
        onchain.update_records(
            self.records
                .iter()
                .filter(|record| !self.misfunded_slots.contains(&record.slot))
                .filter_map(|record| convert_record(record, false)),
        );

        let recorded = self.client.list_preimages_from(self.devices.len()).await;
        let recorded = recorded.map_err(convert_client_error)?;
        let legacy_parts = (self.client).list_legacy_part_preimages(&recorded, self.devices.len());
        for (part, preimage) in legacy_parts.await.map_err(convert_client_error)? {
            onchain.add_preimage(part.slot, Some(part.htlc_id), preimage);
        }
        for (slot, preimages) in recorded {
            for item in preimages {
                onchain.add_preimage(slot, item.htlc_id, item.preimage);
            }
        }

        let (mut reported, mut last_error, mut waiting_height) = (None, None, None);
        let measure_progress = || self.measure_progress(&onchain, search_progress.borrow().clone());
        let (mut first_drain_height, mut redirection_height) = (None, None);
        // The number of planned channels that may be open, and the height of its last change.
        let (mut last_unclosed_count, mut last_close_height) = (0, 0);
        let mut unrequested = commitments;
        let (mut account_outpoints, mut payout_errors) = (BTreeSet::new(), BTreeSet::new());
        let mut irreplaceable_txids = BTreeSet::new();
        loop {
            account_outpoints.extend(self.list_account_outpoints());
            self.request_closes(&onchain, &mut unrequested);
            // Before the progress, so that a close between the two readings cannot hide a planned channel.
            let omitted_count = plan.map_or(0, |plan| self.count_omitted_channels(&onchain, plan));
            let progress = measure_progress();
            let is_unchanged = reported.as_ref() == Some(&progress);
            if !is_unchanged {
                report(reported.insert(progress.clone()));
            }
            // One reading can miss a preimage that moves between two channels while they are read.
            let is_idle = is_unchanged && progress.open_count + progress.resolving_count == 0;
            // The sweeps of the search by key pay their own fees, so the payout does not wait for them.
            let is_searched =
                (progress.key_search.as_ref()).is_some_and(KeySearchProgress::is_idle);
            let is_resolved = is_idle && progress.searched_count == 0;
            let ledger = self.chain_tracker.get_progress();
            // A search that cannot end is an error only once every other channel is done.
            let is_stuck = is_idle && !is_resolved && !options.drains_early;
            let error = ledger
                .tip_error
                .or(ledger.search_error.filter(|_| is_stuck));
            if let Some(error) = error.filter(SyncError::is_permanent) {
                return Err(error.into());
            }
            if options.plan.is_none()
                && is_resolved
                && is_searched
                && self.lost_devices.is_empty()
                && progress.count_uncertified() == 0
            {
                return Ok(progress);
            }
            let awaits_only_peers = is_unchanged
                && progress.open_count == omitted_count
                && progress.resolving_count + progress.searched_count == 0;
            let height = self.chain_tracker.get_height();
            let depth = self.limits.get_limits().confirmation_depth;
            let unclosed_count =
                (progress.open_count + progress.searched_count).saturating_sub(omitted_count);
            if let Some(height) = height.filter(|_| unclosed_count != last_unclosed_count) {
                (last_unclosed_count, last_close_height) = (unclosed_count, height);
            }
            let drains_early = options.drains_early
                && (unclosed_count == 0 || height >= Some(last_close_height + depth));
            // The fee reserve stays for HTLC transactions, or for a later plan that names an omitted channel.
            let accounts: &[Account] = if is_resolved || drains_early && options.drains_reserve {
                &Account::ALL
            } else if drains_early || awaits_only_peers {
                &[Account::Wallet]
            } else {
                &[]
            };
            // The payout of a replaced plan confirms unless it is replaced now.
            if let Some(plan) = plan
                && accounts != Account::ALL
                && ledger.is_wallet_known
                && redirection_height != height
                && redirect_payouts(&onchain, &plan.destination, &mut last_error).await
            {
                redirection_height = height;
            }
            if let Some(plan) = plan
                && !accounts.is_empty()
                && let Some(height) = height
            {
                let start_height = *first_drain_height.get_or_insert(height);
                let drain = self.drain_wallet(
                    &onchain,
                    &plan.destination,
                    (accounts, !is_resolved),
                    &mut account_outpoints,
                    &mut payout_errors,
                    &mut irreplaceable_txids,
                );
                let error = match drain.await {
                    Ok(true) => {
                        waiting_height = Some(height + depth);
                        None
                    }
                    Ok(false)
                        if is_resolved
                            && is_searched
                            && ledger.is_wallet_known
                            && waiting_height.is_none_or(|waiting| height >= waiting) =>
                    {
                        let payouts = async {
                            let payout_height = self
                                .find_shallow_payout(
                                    &account_outpoints,
                                    &plan.destination,
                                    start_height,
                                )
                                .await?;
                            Ok::<_, RpcError>((
                                payout_height,
                                self.sum_payouts_sat(&account_outpoints).await?,
                            ))
                        };
                        match payouts.await {
                            Ok((Some(payout_height), _)) => {
                                waiting_height = Some(payout_height + depth - 1);
                                None
                            }
                            Ok((None, payouts_sat)) => {
                                return Ok(Progress {
                                    payouts_sat,
                                    irreplaceable_txids,
                                    ..self.measure_progress(&onchain, progress.key_search)
                                });
                            }
                            Err(error) => Some(error.into()),
                        }
                    }
                    result => result.err(),
                };
                if let Some(error) = error
                    && last_error.replace(error.to_string()) != Some(error.to_string())
                {
                    tracing::warn!(%error, "cannot drain the wallet; retrying");
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Submits the plan. Devices that have recorded it accept it again after its expiry.
    async fn activate_plan<'a>(
        &self,
        approval: &'a Approval,
    ) -> Result<&'a RecoveryPlan, AdminError> {
        let AdminOperation::Recover(plan) = &approval.proposal.admin_operation else {
            return Err(AdminError::Refused(
                "the proposal is not a recovery plan".into(),
            ));
        };
        self.client
            .submit_approval(Arc::new(approval.clone()))
            .await
            .map_err(convert_client_error)?;
        Ok(plan)
    }

    /// Starts the close of each channel of `commitments` that is funded, and removes it from them.
    fn request_closes(&self, onchain: &OnChain, commitments: &mut Vec<CommitmentId>) {
        let mut records = Vec::new();
        commitments.retain(|id| {
            let index = self
                .records
                .binary_search_by_key(&id.slot, |record| record.slot);
            let is_funded = |record: &ChannelRecord| {
                record.state.channel.as_ref().is_some_and(|channel| {
                    let stage = (self.chain_tracker)
                        .get_search_stage(&channel.parameters().funding_outpoint);
                    let status = self.get_funding_status(id.slot, channel);
                    matches!(status, FundingStatus::Open | FundingStatus::Spent)
                        || stage == Some(SearchStage::Failed)
                })
            };
            let record = index
                .ok()
                .and_then(|index| convert_record(&self.records[index], true))
                .filter(is_funded);
            let is_waiting = record.is_none();
            records.extend(record);
            is_waiting
        });
        if !records.is_empty() {
            onchain.update_records(records);
        }
    }

    fn measure_progress(
        &self,
        onchain: &OnChain,
        key_search: Option<KeySearchProgress>,
    ) -> Progress {
        let mut progress = Progress {
            wallet_sat: Account::ALL
                .iter()
                .map(|&account| onchain.get_wallet().get_balance_sat(account))
                .sum(),
            pending_sat: key_search.as_ref().map_or(0, |search| search.pending_sat),
            abandoned_sat: key_search.as_ref().map_or(0, |search| search.abandoned_sat),
            unconfirmed_count: key_search
                .as_ref()
                .map_or(0, |search| search.unfunded_count),
            key_search,
            ..Progress::default()
        };
        for (state, channel) in self.iter_channels() {
            let resolution = onchain.get_resolution(state.slot);
            let is_known =
                (self.chain_tracker).is_history_known(&channel.parameters().funding_outpoint);
            let is_resolved = resolution.as_ref().is_some_and(|status| {
                // With a lost state, no record will ever explain the remaining outputs.
                let is_unexplained =
                    !self.lost_devices.is_empty() && status.unknown_output_count > 0;
                status.awaits_only_preimages || (is_unexplained && status.pending_sat == 0)
            });
            let abandoned_value_at_risk_sat = onchain.get_abandoned_value_at_risk_sat(state.slot);
            progress.abandoned_sat += abandoned_value_at_risk_sat.unwrap_or(0);
            *match self.get_funding_status(state.slot, channel) {
                FundingStatus::Open if abandoned_value_at_risk_sat.is_some() => {
                    &mut progress.resolved_count
                }
                FundingStatus::Unconfirmed => &mut progress.unconfirmed_count,
                FundingStatus::Open => &mut progress.open_count,
                FundingStatus::Spent if is_resolved => &mut progress.resolved_count,
                FundingStatus::Spent if is_known => &mut progress.resolving_count,
                FundingStatus::Spent | FundingStatus::Unknown => &mut progress.searched_count,
            } += 1;
            if let Some(status) = resolution {
                // What remains on a resolved channel are HTLCs that return to the peer.
                if !is_resolved {
                    progress.pending_sat += status.pending_sat;
                }
                progress.abandoned_sat += status.abandoned_sat;
            }
        }
        progress
    }

    /// Counts the open channels that `plan` omits. Only their peers can close them.
    fn count_omitted_channels(&self, onchain: &OnChain, plan: &RecoveryPlan) -> usize {
        let is_omitted = |&(state, channel): &(&SlotState, &Channel)| {
            (plan
                .commitments
                .binary_search_by_key(&state.slot, |id| id.slot))
            .is_err()
                && self.get_funding_status(state.slot, channel) == FundingStatus::Open
                && onchain
                    .get_abandoned_value_at_risk_sat(state.slot)
                    .is_none()
        };
        self.iter_channels().filter(is_omitted).count()
    }

    /// Returns whether a payout of `accounts` has failed, or any wallet output has a spend that is not
    /// confirmed yet. Adds the inputs of the payouts to `account_outpoints`, and logs each error that
    /// `last_errors`, those of the previous call, lacks. It updates `irreplaceable_txids`, and ignores
    /// those spends.
    async fn drain_wallet(
        &self,
        onchain: &OnChain,
        destination: &Script,
        (accounts, keeps_budgets): (&[Account], bool),
        account_outpoints: &mut BTreeSet<OutPoint>,
        last_errors: &mut BTreeSet<String>,
        irreplaceable_txids: &mut BTreeSet<Txid>,
    ) -> Result<bool, OnChainError> {
        let outpoints = self.list_account_outpoints();
        let openings = (self.openings.iter()).filter_map(|(state, _)| state.channel.as_ref());
        let funding_scripts = (self.iter_channels().map(|(_, channel)| channel))
            .chain(openings)
            .filter(|channel| {
                let outpoint = &channel.parameters().funding_outpoint;
                self.chain_tracker
                    .get_unspent_output(outpoint)
                    .into_found()
                    .is_none()
                    && !self.chain_tracker.is_known_spent(outpoint)
            })
            .map(|channel| channel.setup.context.build_funding_output().script_pubkey)
            .collect();
        let wallet = onchain.get_wallet();
        let drain = wallet
            .drain(destination, accounts, keeps_budgets, &funding_scripts)
            .await?;
        for txid in &drain.payout_txids {
            tracing::info!(%txid, "paid the wallet to the destination");
        }
        account_outpoints.extend(drain.outpoints);
        let errors = BTreeSet::from_iter(drain.errors.iter().map(ToString::to_string));
        for error in errors.difference(last_errors) {
            tracing::warn!(%error, "cannot drain the wallet; retrying");
        }
        *last_errors = errors;
        for txid in drain.irreplaceable_txids.difference(irreplaceable_txids) {
            tracing::warn!(%txid, "no fee within the caps replaces this payout at the estimate");
        }
        *irreplaceable_txids = drain.irreplaceable_txids;
        let spenders = self
            .chain_tracker
            .get_rpc()
            .get_mempool_spenders(&Vec::from_iter(outpoints.iter().copied()))
            .await?;
        // A block may have taken a spend out of the mempool, and brought change.
        self.chain_tracker.wait_until_current().await;
        Ok(!drain.payout_txids.is_empty()
            || !last_errors.is_empty()
            || (spenders.iter().flatten()).any(|txid| !irreplaceable_txids.contains(txid))
            || self.list_account_outpoints() != outpoints)
    }
}

fn convert_record(record: &SlotRecord, is_close_requested: bool) -> Option<ChannelRecord> {
    Some(ChannelRecord {
        is_close_requested,
        ..ChannelRecord::from_slot_record(record.clone())?
    })
}

/// Returns whether the mempool is known to have no payout to another script than `destination`.
/// It logs an error that differs from `last_error`.
async fn redirect_payouts(
    onchain: &OnChain,
    destination: &Script,
    last_error: &mut Option<String>,
) -> bool {
    let error = match onchain.get_wallet().redirect_payouts(destination).await {
        Ok(drain) => {
            for txid in drain.payout_txids {
                tracing::info!(%txid, "replaced a payout to a superseded destination");
            }
            drain.errors.into_iter().next()
        }
        Err(error) => Some(error),
    };
    if let Some(error) = &error
        && last_error.replace(error.to_string()) != Some(error.to_string())
    {
        tracing::warn!(%error, "cannot replace the payouts of an earlier plan; retrying");
    }
    error.is_none()
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "channels: {} open, {} resolving, {} resolved, {} unfunded, {} being searched; sat: {} pending, {} abandoned, {} in the wallet",
            self.open_count + self.count_uncertified(),
            self.resolving_count,
            self.resolved_count,
            self.unconfirmed_count,
            self.searched_count,
            self.pending_sat,
            self.abandoned_sat,
            self.wallet_sat
        )?;
        (self
            .key_search
            .iter()
            .filter(|search| search.slot_count > 0))
        .try_for_each(|search| {
            write!(
                formatter,
                "; keys: {} of {} slots searched, {} outputs found",
                search.searched_slot_count, search.slot_count, search.found_count
            )
        })
    }
}
