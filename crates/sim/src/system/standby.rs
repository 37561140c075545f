//! Directed runs of a node with a linked standby: takeovers under load, and a full data log.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_client::HostLink;
use lnquorum_node::NodeHandle;
use lnquorum_node::control::{
    AccountKind, ControlError, EntryKind, FeePolicy, FeeSchedule, HistoryPage, HistoryRequest,
    Invoice, NodeInfo, PayRequest, PaymentReceipt, Request,
};
use lnquorum_protocol::PAYMENT_SLOT;
use lnquorum_testkit::peers::{
    ChannelAction, Forward, HtlcChange, Instruction, Payment, Resolution,
};
use tokio::time::sleep;

use super::nodes::Standby;
use super::peers::PEER_COUNT;
use super::{OpenChannel, System};
use crate::{Property, Violation};

const UNSYNCED_CRASH_COUNT: u32 = 10;
const EXPIRY_GAP_BLOCKS: u32 = 40;
/// Each HTLC adds its payment id, so that no two entries are equal.
const AMOUNT_MSAT: u64 = 8_000_000;
const PAYMENT_MSAT: u64 = 500_000;
/// Above every fee that a run sets.
const FEE_MSAT: u64 = 50_000;

/// The channel id, the amount, the fee and the kind of a history entry.
type EntrySummary = (String, i64, i64, String);

/// The active node, and the link to its standby.
struct Pair {
    host: usize,
    handle: NodeHandle,
    /// The active host's end, and the other's.
    links: (HostLink, HostLink),
}

/// What the peers and the operator have asked for.
#[derive(Default)]
struct Load {
    /// The entries that are due if a peer sees the HTLC with that id and offerer fulfilled.
    entries: Vec<(u64, Side, EntrySummary)>,
    /// Each confirmed invoice, with the ids of the HTLCs that were sent for it.
    invoices: Vec<(Invoice, Vec<u64>)>,
    payments: Vec<PayRequest>,
}

fn summarize_entry(
    channel: OpenChannel,
    kind: EntryKind,
    amount_msat: i64,
    fee_msat: i64,
) -> EntrySummary {
    (
        channel.id.to_string(),
        amount_msat,
        fee_msat,
        format!("{kind:?}"),
    )
}

fn require(is_met: bool, describe: impl FnOnce() -> String) -> Result<(), Violation> {
    (is_met.then_some(())).ok_or_else(|| Property::Execution.build_violation(describe()))
}

impl System {
    /// Takes over `takeover_count` times under load, and then compares the history with what the peers saw.
    /// If `may_detach`, half of the takeovers follow a long partition of the link. Otherwise half of them
    /// lose the active disk.
    pub(super) async fn take_over_repeatedly(
        self: &Rc<Self>,
        takeover_count: u32,
        may_detach: bool,
    ) -> Result<(), Violation> {
        let (simulation, load) = (&self.simulation, Rc::new(RefCell::new(Load::default())));
        let mut pair = self.link_first_host().await?;
        for round in 0..takeover_count {
            let standby = self.attach_standby(&pair).await?;
            let policy = FeePolicy {
                base_msat: round,
                proportional_ppm: 1,
            };
            let addresses = vec![format!("peer-{round}.example:9735")];
            let results = tokio::join!(
                self.nodes
                    .call::<FeeSchedule>(0, Request::SetDefaultFee(policy)),
                pair.handle.store_peer_addresses([2; 33], addresses.clone())
            );
            require(results.0.is_ok() && results.1.is_ok(), || {
                format!("cannot store the settings: {results:?}")
            })?;
            self.send_load(&load, simulation.draw_range(100..=1_300))
                .await;
            // What the link has in flight is lost. Below 250 ms, the standby is still attached.
            let is_detached = may_detach && simulation.draw_bool(0.5);
            pair.links.0.set_reachable(false);
            let stall_ms = if is_detached { 6_000..=7_000 } else { 0..=120 };
            self.send_load(&load, simulation.draw_range(stall_ms)).await;
            require(standby.is_complete(), || "the standby is incomplete".into())?;

            let is_fenced = may_detach && simulation.draw_bool(0.3);
            if !is_fenced {
                self.nodes.crash_node(pair.host, false);
            }
            let old_host = pair.host;
            pair = self.promote(standby, 1 - old_host).await?;
            self.send_load(&load, simulation.draw_range(0..=300)).await;
            self.nodes.crash_node(old_host, false);
            if !may_detach && simulation.draw_bool(0.5) {
                self.nodes.wipe_host(old_host);
            }
            let fees = self
                .nodes
                .call::<FeeSchedule>(0, Request::GetFees)
                .await
                .map(|fees| fees.default);
            let stored = pair.handle.list_peer_addresses().await.remove(&[2; 33]);
            require(fees == Ok(policy) && stored == Some(addresses), || {
                format!("takeover {round} left {fees:?} and {stored:?}")
            })?;
        }
        if may_detach {
            self.attach_standby(&pair).await?;
        }
        self.finish_load(&load, may_detach).await?;
        let load = load.take();
        self.check_history(&load).await?;
        // The standby's copy must be as exact.
        let standby = self.attach_standby(&pair).await?;
        self.nodes.wipe_host(pair.host);
        let _pair = self.promote(standby, 1 - pair.host).await?;
        self.wait_until_idle().await?;
        self.check_history(&load).await
    }

    /// Leaves a lone node's log one step behind the voters, as a standby's can be, and compares the history.
    pub(super) async fn crash_before_log_syncs(self: &Rc<Self>) -> Result<(), Violation> {
        let (simulation, load) = (&self.simulation, Rc::new(RefCell::new(Load::default())));
        for _ in 0..UNSYNCED_CRASH_COUNT {
            self.send_load(&load, simulation.draw_range(200..=900))
                .await;
            self.nodes.stall_log(0);
            self.send_load(&load, simulation.draw_range(0..=100)).await;
            self.nodes.crash_node(0, false);
            self.nodes.start_node(0).await?;
        }
        self.finish_load(&load, false).await?;
        self.check_history(&load.take()).await
    }

    /// Fills the data log while the standby is down.
    pub(super) async fn fill_data_log(self: &Rc<Self>) -> Result<(), Violation> {
        let (pair, load) = (
            self.link_first_host().await?,
            Rc::new(RefCell::new(Load::default())),
        );
        let create_invoice = || {
            self.nodes.call::<Invoice>(
                0,
                Request::CreateInvoice {
                    amount_msat: AMOUNT_MSAT,
                },
            )
        };
        let invoice = create_invoice()
            .await
            .map_err(|error| Property::Execution.build_violation(error))?;
        load.borrow_mut().invoices.push((invoice, Vec::new()));
        let store_addresses = |index: u32| {
            let mut peer_id = [2; 33];
            peer_id[..4].copy_from_slice(&index.to_le_bytes());
            pair.handle
                .store_peer_addresses(peer_id, vec!["a".repeat(256); 8])
        };
        let results = join_all((0..1_200).map(store_addresses)).await;
        let stored_count = results.iter().filter(|result| result.is_ok()).count();
        require((950..1_100).contains(&stored_count), || {
            format!("the log took {stored_count} records of 2 KB")
        })?;
        let info = self.nodes.call::<NodeInfo>(0, Request::GetInfo).await;
        require(info.is_ok_and(|info| info.is_data_log_full), || {
            "the node reports no full data log".into()
        })?;
        let payment = Request::Pay(self.build_payment(&load));
        for result in [
            create_invoice().await.map(drop),
            self.nodes
                .call::<PaymentReceipt>(0, payment)
                .await
                .map(drop),
        ] {
            let is_refused = matches!(&result, Err(ControlError::Unavailable(reason)) if reason.contains("data log"));
            require(is_refused, || {
                format!("expected a full data log, got {result:?}")
            })?;
        }
        self.wait_until_idle().await?;
        self.wait_for_change(
            self.pay_confirmed_invoice(&load, 0),
            Side::Local,
            HtlcChange::Failed,
        )
        .await?;
        self.require_fulfillment(self.send_paying_forward(
            &load,
            self.choose_route(),
            Resolution::Fulfill,
        ))
        .await?;

        // An empty host must not take over unasked, and its copy frees the log.
        pair.links.0.set_reachable(false);
        let standby = self.nodes.start_standby(1, pair.links.1.clone()).await?;
        sleep(Duration::from_secs(30)).await;
        require(!standby.is_complete(), || {
            "an empty standby counts as complete".into()
        })?;
        pair.links.0.set_reachable(true);
        self.wait_until(async || (create_invoice().await.err()).map(|error| error.to_string()))
            .await?;
        self.wait_until(async || {
            (!standby.is_attached()).then(|| "the standby is detached".into())
        })
        .await?;
        self.nodes.wipe_host(0);
        let pair = self.promote(standby, 1).await?;
        let address_count = pair.handle.list_peer_addresses().await.len();
        require(address_count == stored_count, || {
            format!("expected {stored_count} peers, got {address_count}")
        })?;
        self.finish_load(&load, false).await?;
        self.check_history(&load.take()).await
    }

    pub(super) async fn take_over_before_payment_record(self: &Rc<Self>) -> Result<(), Violation> {
        let (simulation, pair) = (&self.simulation, self.link_first_host().await?);
        let (standby, load) = (self.attach_standby(&pair).await?, RefCell::default());
        self.wait_until_idle().await?;
        let mut request = self.build_payment(&load);
        let (payment_id, resolution) = (request.amount_msat - PAYMENT_MSAT, Resolution::Hold);
        request.payload = Instruction {
            payment_id,
            resolution,
        }
        .to_payload();
        self.spawn_request(Request::Pay(request));
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Added)
            .await?;

        // The outcome's step waits behind this one, so no log has it.
        let set_lost_slot = |slot| {
            (simulation.plan.list_voters()).for_each(|voter| {
                simulation.get_machine(voter).link_faults.lost_proposal_slot = slot
            })
        };
        set_lost_slot(Some(PAYMENT_SLOT));
        self.spawn_request(Request::SetDefaultFee(FeePolicy::default()));
        for channel in self.list_channels() {
            let resolution = Resolution::Fulfill;
            (self.peers).send_action(
                channel.id,
                ChannelAction::ResolveHtlc {
                    payment_id,
                    resolution,
                },
            );
        }
        self.wait_for_change(payment_id, Side::Remote, HtlcChange::Fulfilled)
            .await?;
        sleep(Duration::from_secs(1)).await;
        self.nodes.wipe_host(0);
        set_lost_slot(None);
        let _pair = self.promote(standby, 1).await?;
        self.finish_load(&load, false).await?;
        self.check_history(&load.take()).await
    }

    pub(super) async fn switch_back_to_logged_record(self: &Rc<Self>) -> Result<(), Violation> {
        let (load, [incoming, outgoing]) = (RefCell::default(), self.choose_route());
        let mut request = self.build_payment(&load);
        request.peer_id = self
            .peers
            .seed
            .derive_node_id(outgoing.peer_index)
            .to_compressed();
        let request = Request::Pay(request);
        self.interrupt_step(0, || self.spawn_request(request.clone()))
            .await;
        for host in [1, 0] {
            self.nodes.crash_all_nodes();
            self.nodes.start_node(host).await?;
            (0..PEER_COUNT).for_each(|peer_index| self.nodes.move_peer(peer_index, host));
            self.wait_until_idle().await?;
            // Each forward raises the offer id floor of its outgoing channel.
            for channel in self
                .list_channels()
                .into_iter()
                .filter(|channel| channel.id != incoming.id)
            {
                let payment_id =
                    self.send_paying_forward(&load, [incoming, channel], Resolution::Fulfill);
                self.wait_for_outcome(payment_id).await?;
            }
            self.wait_until_idle().await?;
        }
        let result = self.nodes.call::<PaymentReceipt>(0, request).await;
        require(result.is_ok(), || {
            format!("the repeated payment got {result:?}")
        })
    }

    fn spawn_request(self: &Rc<Self>, request: Request) {
        let system = self.clone();
        self.simulation.spawn(&self.simulation.stopped, async move {
            system.nodes.send_request(0, request).await;
        });
    }

    /// Restarts the lone node as the active one of a pair.
    async fn link_first_host(&self) -> Result<Pair, Violation> {
        self.nodes.crash_node(0, false);
        let standby = self
            .nodes
            .start_standby(0, HostLink::create_pair().0)
            .await?;
        self.promote(standby, 0).await
    }

    async fn promote(&self, standby: Standby, host: usize) -> Result<Pair, Violation> {
        let links = HostLink::create_pair();
        let handle = self.nodes.promote_standby(standby, &links.0).await?;
        (0..PEER_COUNT).for_each(|peer_index| self.nodes.move_peer(peer_index, host));
        Ok(Pair {
            host,
            handle,
            links,
        })
    }

    async fn attach_standby(&self, pair: &Pair) -> Result<Standby, Violation> {
        let standby = self
            .nodes
            .start_standby(1 - pair.host, pair.links.1.clone())
            .await?;
        self.wait_until(async || {
            (!standby.is_attached()).then(|| "the standby is detached".into())
        })
        .await?;
        Ok(standby)
    }

    async fn send_load(self: &Rc<Self>, load: &Rc<RefCell<Load>>, duration_ms: u64) {
        let simulation = &self.simulation;
        let send_operations = async {
            // A long partition has a lower rate.
            let max_gap_ms = 60 + duration_ms / 10;
            loop {
                let (system, load) = (self.clone(), load.clone());
                let invoice_count = load.borrow().invoices.len();
                let mut route = self.choose_route();
                route.rotate_left(simulation.draw_range(0..2));
                match simulation.draw_range(0..12) {
                    0..6 => drop(self.send_paying_forward(&load, route, Resolution::Fulfill)),
                    6 => drop(self.send_paying_forward(&load, route, Resolution::Fail)),
                    7 => simulation.spawn(&simulation.stopped, async move {
                        let amount_msat = AMOUNT_MSAT;
                        if let Ok(invoice) = system
                            .nodes
                            .call(0, Request::CreateInvoice { amount_msat })
                            .await
                        {
                            load.borrow_mut().invoices.push((invoice, Vec::new()));
                        }
                    }),
                    8 | 9 if invoice_count > 0 => {
                        let index =
                            simulation.draw_range(invoice_count.saturating_sub(3)..invoice_count);
                        self.pay_confirmed_invoice(&load, index);
                    }
                    choice => {
                        let last = load
                            .borrow()
                            .payments
                            .last()
                            .cloned()
                            .filter(|_| choice == 10);
                        let request =
                            Request::Pay(last.unwrap_or_else(|| self.build_payment(&load)));
                        self.spawn_request(request);
                    }
                }
                simulation.sleep_between(0..=max_gap_ms).await;
            }
        };
        tokio::time::timeout(Duration::from_millis(duration_ms), send_operations)
            .await
            .ok();
    }

    fn send_paying_forward(
        &self,
        load: &RefCell<Load>,
        route: [OpenChannel; 2],
        resolution: Resolution,
    ) -> u64 {
        let ([incoming, outgoing], sent) = (route, self.add_payment(None));
        let (amount_msat, fee_msat) = (AMOUNT_MSAT + sent.id, FEE_MSAT + sent.id);
        let payment = Payment {
            payment_id: sent.id,
            payment_hash: None,
            amount_msat: amount_msat + fee_msat,
            cltv_expiry: sent.cltv_expiry,
            forward: Some(Forward {
                channel_id: outgoing.id,
                amount_msat,
                cltv_expiry: sent.cltv_expiry - EXPIRY_GAP_BLOCKS,
                resolution,
            }),
        };
        let (amount_msat, fee_msat) = (amount_msat.cast_signed(), fee_msat.cast_signed());
        load.borrow_mut().entries.extend([
            (
                sent.id,
                Side::Local,
                summarize_entry(
                    incoming,
                    EntryKind::ForwardIn,
                    amount_msat + fee_msat,
                    fee_msat,
                ),
            ),
            (
                sent.id,
                Side::Remote,
                summarize_entry(outgoing, EntryKind::ForwardOut, -amount_msat, 0),
            ),
        ]);
        (self.peers).send_action(incoming.id, ChannelAction::AddHtlc(payment));
        sent.id
    }

    fn pay_confirmed_invoice(&self, load: &RefCell<Load>, index: usize) -> u64 {
        let ([channel, _], sent, load) = (
            self.choose_route(),
            self.add_payment(None),
            &mut *load.borrow_mut(),
        );
        let (invoice, payment_ids) = &mut load.invoices[index];
        let amount_msat = invoice.amount_msat + sent.id;
        let payment = Payment {
            payment_id: sent.id,
            payment_hash: Some(invoice.payment_hash),
            amount_msat,
            cltv_expiry: sent.cltv_expiry,
            forward: None,
        };
        payment_ids.push(sent.id);
        (load.entries).push((
            sent.id,
            Side::Local,
            summarize_entry(channel, EntryKind::Invoice, amount_msat.cast_signed(), 0),
        ));
        (self.peers).send_action(channel.id, ChannelAction::AddHtlc(payment));
        sent.id
    }

    /// Its entry names no channel, because the node chooses that.
    fn build_payment(&self, load: &RefCell<Load>) -> PayRequest {
        let ([channel, _], payment_id) = (self.choose_route(), self.add_payment(None).id);
        let resolution = Resolution::Fulfill;
        let request = PayRequest {
            peer_id: self
                .peers
                .seed
                .derive_node_id(channel.peer_index)
                .to_compressed(),
            payment_hash: compute_payment_hash(&self.peers.seed.derive_preimage(payment_id)),
            amount_msat: PAYMENT_MSAT + payment_id,
            payload: Instruction {
                payment_id,
                resolution,
            }
            .to_payload(),
            approval: Vec::new(),
            ignores_old_payments: false,
        };
        let (_, amount_msat, fee_msat, kind) = summarize_entry(
            channel,
            EntryKind::Payment,
            -request.amount_msat.cast_signed(),
            0,
        );
        let load = &mut *load.borrow_mut();
        (load.entries).push((
            payment_id,
            Side::Remote,
            (String::new(), amount_msat, fee_msat, kind),
        ));
        load.payments.push(request.clone());
        request
    }

    async fn wait_until_idle(&self) -> Result<(), Violation> {
        self.wait_until(async || self.find_unsettled_payment().await)
            .await?;
        // The last step of a settlement follows the peer's last message.
        sleep(Duration::from_secs(3)).await;
        Ok(())
    }

    /// Repeats every payment, and pays every invoice again. Each invoice must then have been paid exactly once.
    async fn finish_load(&self, load: &RefCell<Load>, may_detach: bool) -> Result<(), Violation> {
        self.wait_until_idle().await?;
        let (payments, invoice_count) =
            (load.borrow().payments.clone(), load.borrow().invoices.len());
        for request in payments {
            self.wait_until(async || {
                let result = self
                    .nodes
                    .call::<PaymentReceipt>(0, Request::Pay(request.clone()))
                    .await;
                // A crash can precede the preimage's write, and a detached standby lacks the step metadata that has it.
                // A takeover can also leave the record of a part that was never offered.
                let change = self.get_change(request.amount_msat - PAYMENT_MSAT, Side::Remote);
                if (may_detach || change.is_none()) && matches!(&result, Err(ControlError::Pending(reason)) if reason.contains("is not on this node's disk")) {
                    self.simulation.count_event("standby/payments with an unknown outcome");
                    return None;
                }
                Some(format!(
                    "the payment of {} msat: {}",
                    request.amount_msat,
                    result.err()?
                ))
            })
            .await?;
        }
        for index in 0..invoice_count {
            self.wait_for_outcome(self.pay_confirmed_invoice(load, index))
                .await?;
        }
        self.wait_until_idle().await?;
        for (_, payment_ids) in &load.borrow().invoices {
            let changes = Vec::from_iter(
                payment_ids
                    .iter()
                    .map(|&id| self.get_change(id, Side::Local)),
            );
            let paid_count = changes
                .iter()
                .filter(|change| **change == Some(HtlcChange::Fulfilled))
                .count();
            require(paid_count == 1, || {
                format!("the HTLCs {payment_ids:?} of one invoice ended as {changes:?}")
            })?;
        }
        Ok(())
    }

    /// Requires one entry for each HTLC that a peer saw fulfilled, no other, and the peers' balances.
    async fn check_history(&self, load: &Load) -> Result<(), Violation> {
        let (mut entries, mut request) = (Vec::new(), HistoryRequest::default());
        loop {
            let page = self
                .nodes
                .call::<HistoryPage>(0, Request::ListHistory(request.clone()))
                .await;
            let page = page.map_err(|error| Property::Execution.build_violation(error))?;
            entries.extend(
                page.entries
                    .into_iter()
                    .filter(|entry| entry.account == AccountKind::Channel),
            );
            request.cursor = page.cursor;
            if request.cursor.is_empty() {
                break;
            }
        }
        let mut counts = BTreeMap::<EntrySummary, i64>::new();
        for entry in entries
            .iter()
            .filter(|entry| entry.kind != EntryKind::ChannelOpen)
        {
            let channel_id = entry
                .channel_id
                .clone()
                .filter(|_| entry.kind != EntryKind::Payment);
            let summary = (
                channel_id.unwrap_or_default(),
                entry.amount_msat,
                entry.fee_msat,
                format!("{:?}", entry.kind),
            );
            *counts.entry(summary).or_default() += 1;
        }
        for (payment_id, offerer, summary) in &load.entries {
            if self.get_change(*payment_id, *offerer) == Some(HtlcChange::Fulfilled) {
                self.simulation.count_event("standby/compared entries");
                *counts.entry(summary.clone()).or_default() -= 1;
            }
        }
        counts.retain(|_, count| *count != 0);
        require(counts.is_empty(), || {
            format!("the history's excess of each entry is {counts:?}")
        })?;
        for channel in self.list_channels() {
            let expected_msat = self
                .peers
                .take_snapshot(channel.id)
                .await
                .map(|snapshot| snapshot.remote_balance_msat);
            let own = entries
                .iter()
                .filter(|entry| entry.channel_id == Some(channel.id.to_string()));
            let sum_msat: i64 = own.map(|entry| entry.amount_msat).sum();
            require(Some(sum_msat.cast_unsigned()) == expected_msat, || {
                format!(
                    "the entries of {} add up to {sum_msat}, expected {expected_msat:?}",
                    channel.id
                )
            })?;
        }
        Ok(())
    }
}
