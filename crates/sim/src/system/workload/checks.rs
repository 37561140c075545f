//! What must hold during a run: at each answer, and whenever all faults are repaired.

use std::collections::BTreeMap;
use std::rc::Rc;

use bitcoin::Txid;
use bitcoin::hex::FromHex;
use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::{Htlc, Side, compute_payment_hash};
use lnquorum_node::control::{
    AccountKind, ChannelPhase, ChannelSummary, EntryKind, HistoryEntry, HistoryPage, NodeInfo,
    PaymentReceipt, Request,
};
use lnquorum_protocol::Response;
use lnquorum_protocol::spend::Account;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::ChannelSnapshot;
use serde_json::Value;

use super::Workload;
use super::outages::Outage;
use crate::reference::{Chain, Entry, EntryClass, EntrySubject, ExpectedBalances, Purpose};
use crate::rpc::LedgerHost;
use crate::{Property, Violation};

/// The blocks within which a close or a funding that is done must confirm.
const MAX_CONFIRMATION_BLOCKS: usize = 12;
/// The blocks before an HTLC's deadline in which the node's claim may replace a withdrawal.
const NODE_URGENT_BLOCKS: u32 = 6;
/// Likewise for a watchtower: the last 12 blocks of the close, whose deadline is up to 12 blocks earlier.
const WATCHTOWER_URGENT_BLOCKS: u32 = 26;

pub(super) type Snapshots = BTreeMap<ChannelId, ChannelSnapshot>;

impl Workload {
    /// Checks the content of a successful answer to `request`.
    pub fn check_result(&self, request: &Request, result: Value) -> Result<(), Violation> {
        match request {
            Request::Pay(request) => {
                let inbound_payment = serde_json::from_value::<PaymentReceipt>(result);
                Property::Answer.require(
                    inbound_payment.is_ok_and(|inbound_payment| {
                        compute_payment_hash(&inbound_payment.preimage) == request.payment_hash
                    }),
                    format_args!("a payment was answered with a wrong preimage"),
                )
            }
            Request::CloseChannel { channel_id, .. } => {
                let funding_outpoint = self.list_funded_channels()[channel_id].funding_outpoint;
                let txid = serde_json::from_value::<Txid>(result).ok();
                let report = txid.and_then(|txid| self.simulation.ledger.get_transaction(txid));
                Property::Answer.require(
                    report.is_none_or(|report| {
                        report.transaction.input[0].previous_output == funding_outpoint
                    }),
                    format_args!(
                        "the close of {channel_id} was answered with {txid:?}, which is none"
                    ),
                )
            }
            _ => Ok(()),
        }
    }

    pub fn check_closes(&self) -> Result<(), Violation> {
        let ledger = &self.simulation.ledger;
        (self.get_model()).check_closes(|outpoint| Some(ledger.get_spend(&outpoint)?.transaction))
    }

    /// Checks what each new broadcast of ours has replaced.
    pub fn check_replacements(&self) -> Result<(), Violation> {
        let broadcasts = self.simulation.broadcasts.lock();
        for broadcast in &broadcasts[self.checked_broadcast_count.replace(broadcasts.len())..] {
            let urgent_blocks = match broadcast.host {
                LedgerHost::Node(_) => NODE_URGENT_BLOCKS,
                LedgerHost::Watchtower(_) => WATCHTOWER_URGENT_BLOCKS,
                _ => continue,
            };
            for replaced in &broadcast.replaced {
                let transactions = [&broadcast.transaction, replaced];
                (self.get_model()).check_replacement(
                    &self.read_chain(),
                    transactions,
                    broadcast.height,
                    urgent_blocks,
                )?;
            }
        }
        Ok(())
    }

    /// Checks the fee of each confirmed transaction that a process of ours has broadcast.
    pub fn check_fees(&self) -> Result<(), Violation> {
        let (simulation, chain, model) = (&self.simulation, self.read_chain(), self.get_model());
        let scripts =
            Account::ALL.map(|account| simulation.keys.cluster.get_script(account).clone());
        let peak_sat_per_vb = simulation.funds.get_peak_sat_per_vb();
        (simulation.broadcasts.lock().iter()).try_for_each(|broadcast| {
            model.check_fee(&chain, &broadcast.transaction, &scripts, peak_sat_per_vb)
        })
    }

    /// Requires that every call finishes, that new calls succeed, and that its reports are right.
    pub async fn check_quiescent_state(self: &Rc<Self>) -> Result<(), Violation> {
        self.simulation.ledger.set_behavior(Behavior {
            lacks_estimate: false,
            estimate_sat_per_vb: None,
            transaction_index: Default::default(),
            ..Behavior::clone(&self.simulation.ledger.get_behavior())
        });
        self.wait_until_settled().await?;
        self.clear_mempool_pressure();
        self.finish_withdrawals().await?;
        for remaining_count in (0..MAX_CONFIRMATION_BLOCKS).rev() {
            self.excuse_preceded_fundings();
            let Some(call) = self.get_model().find_unconfirmed_call(&self.read_chain()) else {
                break;
            };
            Property::Answer.require(remaining_count > 0, format_args!("{call}"))?;
            self.mine_block(&Outage::default()).await?;
        }
        self.check_reports().await?;
        self.check_liveness().await
    }

    /// A withdrawal that was evicted before a process started can still take its input from a later funding.
    fn excuse_preceded_fundings(&self) {
        let (chain, broadcasts) = (self.read_chain(), self.simulation.broadcasts.lock());
        let find_index = |txid| {
            (broadcasts.iter()).position(|broadcast| broadcast.transaction.compute_txid() == txid)
        };
        for (id, channel) in self.list_funded_channels() {
            let Some(index) = find_index(channel.funding_outpoint.txid) else {
                continue;
            };
            if (broadcasts[index].transaction.input.iter())
                .filter_map(|input| {
                    find_index(chain.find_spend(input.previous_output)?.0.compute_txid())
                })
                .any(|spend_index| spend_index < index)
            {
                self.get_model().allow_close(id.0);
            }
        }
    }

    /// Waits until each channel without a reason to close is usable and idle, and each of its HTLCs
    /// waits for a peer or for the ledger.
    pub async fn wait_until_settled(&self) -> Result<(), Violation> {
        let chain = self.read_chain();
        (self.system.wait_until(async || {
            self.simulation.record_result(self.check_closes());
            self.simulation
                .record_result(self.system.nodes.restart_fenced_node().await);
            let snapshots = self.take_open_snapshots().await;
            snapshots.iter().find_map(|(id, snapshot)| {
                if !snapshot.is_usable || !snapshot.is_idle {
                    return Some(format!("channel {id} is not usable and idle: {snapshot:?}"));
                }
                let stuck = (snapshot.htlcs.iter())
                    .find(|htlc| !self.may_wait(htlc, &snapshots, &chain))?;
                Some(format!("channel {id} does not settle {stuck:?}"))
            })
        }))
        .await
    }

    /// Returns a closed channel whose peer still waits for an answer to `channel_reestablish`.
    fn find_unanswered_channel(&self) -> Option<String> {
        let (model, chain) = (self.get_model(), self.read_chain());
        let height = self.simulation.ledger.get_height();
        let observed = self.system.peers.observed.borrow();
        let id = (observed.unanswered_channels.keys())
            .find(|id| model.is_closed(id.0, &chain, height))?;
        Some(format!("channel_reestablish of {id} has no answer"))
    }

    /// Returns the peers' view of the channels that are at depth, and have no reason to close.
    pub async fn take_open_snapshots(&self) -> Snapshots {
        let (ledger, mut snapshots) = (&self.simulation.ledger, Snapshots::new());
        for (id, channel) in self.list_funded_channels() {
            let report = ledger.get_transaction(channel.funding_outpoint.txid);
            let height = report.and_then(|report| report.height);
            if height.is_some_and(|height| height + 2 <= ledger.get_height())
                && !self.get_model().may_close(id.0)
                && let Some(snapshot) = self.system.peers.take_snapshot(id).await
            {
                snapshots.insert(id, snapshot);
            }
        }
        snapshots
    }

    fn may_wait(&self, htlc: &Htlc, snapshots: &Snapshots, chain: &Chain) -> bool {
        let list_siblings = |offerer| {
            let htlcs = snapshots.values().flat_map(|snapshot| &snapshot.htlcs);
            htlcs.filter(move |other| {
                (other.offerer, other.payment_hash) == (offerer, htlc.payment_hash)
            })
        };
        let model = self.get_model();
        match (htlc.offerer, model.get_purpose(htlc.payment_hash)) {
            (Side::Remote, _) => self.held_payments.borrow().contains_key(&htlc.payment_hash),
            (_, Some(Purpose::Forward)) => {
                let forward = model.find_forward(htlc.payment_hash, htlc.amount_msat);
                forward.is_some_and(|forward| {
                    model.may_close(forward.outgoing)
                        && !model.is_forward_resolved(
                            chain,
                            &forward,
                            self.simulation.ledger.get_height(),
                        )
                }) || list_siblings(Side::Remote).any(|offer| offer.amount_msat == htlc.amount_msat)
            }
            (_, Some(Purpose::Invoice { amount_msat })) => {
                list_siblings(Side::Local)
                    .map(|part| part.amount_msat)
                    .sum::<u64>()
                    < amount_msat
            }
            _ => false,
        }
    }

    /// Compares the node's history and its list of channels with the ledger and the peers.
    pub async fn check_reports(self: &Rc<Self>) -> Result<(), Violation> {
        let result = self.system.wait_until(async || {
            (self.find_overview_error().await).or(self.find_pass_error().await)
        });
        (result.await).map_err(|violation| Property::Answer.build_violation(violation.detail))?;
        if let Some(router) = self.system.nodes.get_router() {
            let result = self
                .system
                .wait_until(async || router.find_report_error(&self.read_chain()).await)
                .await;
            return result.map_err(|violation| Property::Answer.build_violation(violation.detail));
        }
        // A new history begins at the tip, and lists a later transaction only at depth.
        let ledger = &self.simulation.ledger;
        while ledger.get_height() < self.system.nodes.record_synchronization() + 2 {
            self.mine_block(&Outage::default()).await?;
        }
        self.wait_until_settled().await?;
        self.simulation
            .count_event("workload/checks of the history");
        let result = self.system.wait_until(async || {
            let snapshots = self.take_open_snapshots().await;
            (self.find_history_error(&snapshots).await)
                .or(self.find_listing_error(&snapshots).await)
                .or(self.find_info_error(&snapshots).await)
                .or_else(|| self.find_unanswered_channel())
        });
        (result.await).map_err(|violation| Property::Answer.build_violation(violation.detail))
    }

    async fn find_history_error(self: &Rc<Self>, snapshots: &Snapshots) -> Option<String> {
        let Some(page) = self
            .query_node::<HistoryPage>(Request::ListHistory(Default::default()))
            .await
        else {
            return Some("the node does not list its history".into());
        };
        if !page
            .entries
            .iter()
            .any(|entry| entry.account == AccountKind::Wallet)
        {
            return Some("the history has not begun".into());
        }
        self.system.nodes.record_history_listing();
        let cluster = &self.simulation.keys.cluster;
        let reserve_accounts = Account::ALL
            .into_iter()
            .filter(|account| *account != Account::Wallet);
        let compute_balance_msat = |snapshot: &ChannelSnapshot| {
            let offered = snapshot
                .htlcs
                .iter()
                .filter(|htlc| htlc.offerer == Side::Remote);
            snapshot.remote_balance_msat + offered.map(|htlc| htlc.amount_msat).sum::<u64>()
        };
        let expected = ExpectedBalances {
            height: self.simulation.ledger.get_height() - 2,
            wallet_script: cluster.get_script(Account::Wallet).clone(),
            reserve_scripts: reserve_accounts
                .map(|account| cluster.get_script(account).clone())
                .collect(),
            channels_msat: (snapshots.iter())
                .map(|(id, snapshot)| (id.0, compute_balance_msat(snapshot)))
                .collect(),
        };
        let entries = Vec::from_iter(page.entries.iter().map(convert_entry));
        let error = (self.get_model()).find_history_error(&self.read_chain(), &entries, &expected);
        error.inspect(|_| tracing::trace!("history: {:#?}", page.entries))
    }

    /// Compares with the ledger what `status` reads from each honest voter.
    async fn find_overview_error(&self) -> Option<String> {
        let (simulation, chain) = (&self.simulation, self.read_chain());
        let clients = self.system.nodes.list_clients();
        let client = clients.iter().find(|client| !client.is_fenced())?;
        let reserve_sat: u64 = (Account::ALL.into_iter())
            .filter(|account| *account != Account::Wallet)
            .map(|account| {
                (simulation.ledger)
                    .get_balance(simulation.keys.cluster.get_script(account))
                    .to_sat()
            })
            .sum();
        let open_count = (self.list_confirmed_channels().values())
            .filter(|channel| chain.find_spend(channel.funding_outpoint).is_none())
            .count();
        for voter in
            (simulation.plan.list_voters()).filter(|voter| !simulation.plan.is_faulty(*voter))
        {
            let response = client
                .request(voter, lnquorum_protocol::Request::GetOverview)
                .await;
            let is_right = matches!(&response, Ok(Response::Overview(overview))
                if overview.channels.open_channel_count == open_count as u64
                    && overview.fee_reserve.is_some_and(|reserve| reserve.balance_sat == reserve_sat));
            if !is_right {
                return Some(format!(
                    "voter {voter} reports {response:?}, expected {open_count} channels and a reserve of {reserve_sat} sat"
                ));
            }
        }
        None
    }

    /// Requires that the last pass of each watchtower has failed on no channel, which `status` would report.
    async fn find_pass_error(&self) -> Option<String> {
        let plan = &self.simulation.plan;
        let voter = plan.list_voters().find(|voter| !plan.is_faulty(*voter))?;
        let clients = self.system.nodes.list_clients();
        let client = clients.iter().find(|client| !client.is_fenced())?;
        match client
            .request(voter, lnquorum_protocol::Request::GetStatus)
            .await
        {
            Ok(Response::Status(status)) => (status.watchtower_passes.iter())
                .find(|(_, pass)| pass.failing_channel_count > 0)
                .map(|(_, pass)| format!("a watchtower keeps failing: {pass:?}")),
            response => Some(format!("voter {voter} reports {response:?}")),
        }
    }

    /// Compares with the ledger and the peers what `status` reads from the node.
    async fn find_info_error(self: &Rc<Self>, snapshots: &Snapshots) -> Option<String> {
        let ledger = &self.simulation.ledger;
        let info = self.query_node::<NodeInfo>(Request::GetInfo).await;
        let wallet_sat = ledger
            .get_balance(self.simulation.keys.cluster.wallet_script())
            .to_sat();
        let is_right = info.as_ref().is_some_and(|info| {
            (info.height, info.wallet_balance_sat) == (Some(ledger.get_height()), wallet_sat)
                && info.usable_channel_count >= snapshots.len()
        });
        (!is_right)
            .then(|| format!("the node reports {info:?}, and its wallet has {wallet_sat} sat"))
    }

    async fn find_listing_error(self: &Rc<Self>, snapshots: &Snapshots) -> Option<String> {
        let Some(summaries) = self
            .query_node::<Vec<ChannelSummary>>(Request::ListChannels)
            .await
        else {
            return Some("the node does not list its channels".into());
        };
        self.list_confirmed_channels()
            .into_iter()
            .find_map(|(id, channel)| {
                let summary = summaries.iter().find(|summary| summary.channel_id == id);
                let spend = self.simulation.ledger.get_spend(&channel.funding_outpoint);
                let is_right = summary.is_some_and(|summary| match snapshots.get(&id) {
                    Some(snapshot) => {
                        (summary.phase, summary.is_usable) == (ChannelPhase::Ready, true)
                            && summary.local_balance_msat == snapshot.remote_balance_msat
                            && summary.pending_htlc_count == snapshot.htlcs.len()
                    }
                    None if spend.is_some_and(|spend| spend.height.is_some()) => {
                        matches!(summary.phase, ChannelPhase::Closing | ChannelPhase::Closed)
                    }
                    None => summary.phase != ChannelPhase::Closed,
                });
                (!is_right).then(|| format!("the node lists channel {id} as {summary:?}"))
            })
    }
}

fn convert_entry(entry: &HistoryEntry) -> Entry {
    let parse_key = |text: &Option<String>| <[u8; 32]>::from_hex(text.as_deref()?).ok();
    Entry {
        subject: match entry.account {
            AccountKind::Channel => {
                EntrySubject::Channel(parse_key(&entry.channel_id).unwrap_or_default())
            }
            AccountKind::Wallet => EntrySubject::Wallet,
            _ => EntrySubject::FeeReserve,
        },
        amount_msat: entry.amount_msat,
        fee_msat: entry.fee_msat,
        hash: parse_key(&entry.payment_hash),
        txid: entry.txid,
        class: match entry.kind {
            EntryKind::Deposit => EntryClass::Deposit,
            EntryKind::Withdrawal => EntryClass::Withdrawal,
            _ => EntryClass::Other,
        },
    }
}
