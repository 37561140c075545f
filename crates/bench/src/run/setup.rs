//! The untimed set-up: opens the channels, funds both sides, and commits the held HTLCs.

use std::time::Duration;

use bitcoin::{Amount, TxOut};
use lnquorum_node::control::{NodeInfo, OpenRequest, OpenedChannel, Request};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;

use super::load::settle_channels;
use super::session::{IDLE_TIMEOUT, Session, Watchdog};
use super::{BenchError, TargetOptions};
use crate::load::{ChannelPlan, LoadGenerator, plan_held_forwards};
use crate::workload::Workload;
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::cluster::build_fee_outputs;
use lnquorum_testkit::ledger::{Behavior, LedgerClient};
use lnquorum_testkit::peers::{ChannelAction, Command, Payment, PeerSeed, UNKNOWN_PAYMENT_ID};

/// Openings, or updates, that are outstanding at a time for each core. Longer queues would only
/// bring the voters' response times near the client's timeouts.
const WINDOW_SIZE_PER_CORE: usize = 64;
/// A deployed cluster has at least this many hosts like the node's.
const DEPLOYED_HOST_COUNT: usize = 4;
const MAX_CORE_COUNT: usize = 32;
/// Forwards use this much less of the window, because the node refuses them while steps queue.
const FORWARD_WINDOW_DIVISOR: usize = 6;
/// The node funds this many channels; peers fund the others and push the node's balance.
const MAX_NODE_FUNDED_COUNT: u32 = 4;
/// The default fee reserve backs one transfer of this amount to each of those channels.
const MAX_TRANSFER_SAT: u64 = 250_000;
const MAX_ATTEMPT_COUNT: usize = 8;
const WALLET_OUTPUT_SAT: u64 = 200_000;
const SPARE_WALLET_OUTPUT_COUNT: u32 = 16;
const RESERVE_OUTPUT_COUNT: usize = 16;
/// An upper bound on a commitment with a few HTLCs, its anchor spend, and one output of a split.
const CLOSE_VSIZE: u64 = 500;
const UNPAID_EXPIRY_BLOCKS: u32 = 800;
const CONFIRMATION_DEPTH: u32 = 3;
const MINING_INTERVAL: Duration = Duration::from_millis(250);

/// The steps of the set-up, with what they share.
pub struct Setup<'a> {
    pub session: &'a mut Session,
    pub workload: &'a Workload,
    pub plans: &'a [ChannelPlan],
    pub ledger: &'a LedgerClient,
    pub cluster: &'a Cluster,
    pub window_size: usize,
}

/// Returns the [`Setup::window_size`] for the cores of `target`.
pub fn compute_window_size(target: &TargetOptions) -> usize {
    let host_count = match target {
        TargetOptions::Local { .. } => 1,
        TargetOptions::Deployed { .. } => DEPLOYED_HOST_COUNT,
    };
    WINDOW_SIZE_PER_CORE
        * host_count
        * std::thread::available_parallelism()
            .map_or(1, usize::from)
            .min(MAX_CORE_COUNT / host_count)
}

impl Setup<'_> {
    /// Opens every channel, and returns the node's balance on each at that moment.
    pub async fn open_channels(&mut self) -> Result<Vec<u64>, BenchError> {
        let peer_count = self.workload.get_peer_count() as usize;
        self.session
            .wait_for_all("peer connections", |session| {
                peer_count - session.connected_peers.len()
            })
            .await?;
        self.fund_wallet().await?;
        let miner = self
            .session
            .tasks
            .spawn(confirm_transactions(self.ledger.clone()));
        let mut balances_sat: Vec<u64> = self.plans.iter().map(|plan| plan.node_sat).collect();
        for (donor, channel) in self.list_transfers() {
            let transfer_sat = self.plans[channel as usize].peer_sat;
            balances_sat[donor as usize] -= transfer_sat;
            balances_sat[channel as usize] += transfer_sat;
            self.open_from_node(channel).await?;
        }
        self.open_from_peers(&balances_sat).await?;
        let count_unusable = |session: &Session| {
            session
                .channels
                .iter()
                .filter(|state| state.find_usable_time(Timestamp::default()).is_none())
                .count()
        };
        self.session
            .wait_for_all("channel_ready exchanges", count_unusable)
            .await?;
        miner.abort();
        Ok(balances_sat)
    }

    /// Funds the peers' side of the node's channels, commits the held HTLCs, and gives every
    /// channel a revoked state.
    pub async fn prepare_channels(&mut self) -> Result<(), BenchError> {
        let height = self.ledger.get_rpc().get_tip().await?.height;
        self.session.generator.set_height(height);
        let plans = self.plans;
        let transfers = self.list_transfers();
        let get_total_sat = |(_, channel): (u32, u32)| plans[channel as usize].peer_sat;
        let max_total_sat = transfers.iter().copied().map(get_total_sat).max();
        let part_count = max_total_sat.unwrap_or(0).div_ceil(MAX_TRANSFER_SAT);
        for part_index in 0..part_count {
            self.commit_forwards(transfers.clone(), |generator, channels| {
                let amount_sat = (get_total_sat(channels) + part_index) / part_count;
                generator.start_transfer(channels, amount_sat * 1000);
            })
            .await?;
        }
        self.commit_forwards(plan_held_forwards(plans), LoadGenerator::start_held_forward)
            .await?;
        for channel in 0..self.workload.channel_count {
            self.session.generator.free_slots(channel);
        }
        self.wait_for_forwards(0).await?;
        self.revoke_first_states().await
    }

    /// Gives each peer a record of one settled forward.
    pub async fn establish_peers(&mut self) -> Result<(), BenchError> {
        let channels = (0..self.workload.get_peer_count()).map(|channel| (channel, channel));
        let htlc_msat = self.workload.traffic.htlc_sat * 1000;
        self.commit_forwards(channels.collect(), |generator, channels| {
            generator.start_transfer(channels, htlc_msat)
        })
        .await?;
        settle_channels(self.session).await
    }

    /// Starts a forward on each pair of `channels`, and repeats those that are refused, as they are
    /// on an overloaded host, with half the window.
    async fn commit_forwards(
        &mut self,
        mut channels: Vec<(u32, u32)>,
        start_forward: impl Fn(&mut LoadGenerator, (u32, u32)),
    ) -> Result<(), BenchError> {
        for attempt in 0..MAX_ATTEMPT_COUNT {
            let window_size = (self.window_size / FORWARD_WINDOW_DIVISOR) >> attempt;
            let first_index = self.session.generator.get_history().forwards.len();
            for pair in channels {
                self.wait_for_forwards(window_size).await?;
                start_forward(&mut self.session.generator, pair);
            }
            self.wait_for_forwards(0).await?;
            channels = (self.session.generator.get_history().forwards[first_index..].iter())
                .filter(|forward| !forward.is_forwarded())
                .map(|forward| (forward.incoming_channel, forward.outgoing_channel))
                .collect();
            if channels.is_empty() {
                return Ok(());
            }
            settle_channels(self.session).await?;
        }
        Err(BenchError::Setup(format!(
            "{} forwards were refused {MAX_ATTEMPT_COUNT} times",
            channels.len()
        )))
    }

    /// Pairs each channel that the node funds with the channel whose peer pays its peer's balance.
    fn list_transfers(&self) -> Vec<(u32, u32)> {
        let channel_count = self.workload.channel_count;
        let count = MAX_NODE_FUNDED_COUNT
            .min(channel_count / 4)
            .min(self.workload.get_peer_count());
        (channel_count - count..channel_count)
            .map(|channel| (channel - count, channel))
            .collect()
    }

    fn get_peer_index(&self, channel: u32) -> u32 {
        channel % self.workload.get_peer_count()
    }

    fn get_funding_sat(&self, channel: u32) -> u64 {
        let plan = &self.plans[channel as usize];
        plan.node_sat + plan.peer_sat
    }

    /// Gives the wallet one output for each anchor and each funding transaction, and fills the fee
    /// reserve. For a fee spike, the reserve has the fees of all closes instead, and one output.
    async fn fund_wallet(&mut self) -> Result<(), BenchError> {
        let closed_count: u32 = self
            .workload
            .faults
            .iter()
            .map(|fault| fault.kind.get_closed_channel_count())
            .sum();
        let (anchor_count, spike_fees_sat, reserve_output_count) =
            match self.workload.spike_sat_per_vb {
                Some(rate) => (
                    0,
                    u64::from(closed_count) * CLOSE_VSIZE * u64::from(rate.get()),
                    1,
                ),
                None => (
                    closed_count + SPARE_WALLET_OUTPUT_COUNT,
                    0,
                    RESERVE_OUTPUT_COUNT,
                ),
            };
        let funding_amounts_sat = self
            .list_transfers()
            .into_iter()
            .map(|(_, channel)| self.get_funding_sat(channel));
        let outputs: Vec<TxOut> = (funding_amounts_sat.chain((0..anchor_count).map(|_| 0)))
            .map(|amount_sat| TxOut {
                value: Amount::from_sat(amount_sat + WALLET_OUTPUT_SAT),
                script_pubkey: self.cluster.wallet_script().clone(),
            })
            .collect();
        self.ledger.fund(&outputs).await?;
        self.fund_reserve(spike_fees_sat, reserve_output_count)
            .await?;
        self.ledger.mine_mempool().await?;
        let height = self.ledger.mine(CONFIRMATION_DEPTH).await?;
        let wait_for_node = async {
            while self
                .session
                .node
                .call::<NodeInfo>(Request::GetInfo)
                .await?
                .height
                < Some(height)
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        };
        let timeout = BenchError::Timeout {
            subject: "the node's view of the wallet",
            remaining_count: 1,
        };
        tokio::time::timeout(IDLE_TIMEOUT, wait_for_node)
            .await
            .unwrap_or(Err(timeout))
    }

    async fn fund_reserve(&self, surplus_sat: u64, output_count: usize) -> Result<(), BenchError> {
        let limits = &self.cluster.manifest().settings.limits;
        let reserve = TxOut {
            value: Amount::from_sat(
                (limits.fee_reserve_sat + surplus_sat).div_ceil(output_count as u64),
            ),
            script_pubkey: self.cluster.get_script(Account::FeeReserve).clone(),
        };
        let outputs = [vec![reserve; output_count], build_fee_outputs(self.cluster)].concat();
        self.ledger.fund(&outputs).await?;
        Ok(())
    }

    async fn open_from_node(&mut self, channel: u32) -> Result<(), BenchError> {
        let peer_index = self.get_peer_index(channel);
        let request = Request::OpenChannel(OpenRequest {
            peer_id: PeerSeed::new(self.workload.seed)
                .derive_node_id(peer_index)
                .to_compressed(),
            funding_sat: self.get_funding_sat(channel),
            feerate_per_kw: None,
            push_approval: Vec::new(),
        });
        let node = self.session.node.clone();
        self.session.node_openings.insert(peer_index, channel);
        self.session
            .tasks
            .spawn(async move { Ok(node.call::<OpenedChannel>(request).await.map(drop)?) });
        self.session
            .wait_for_all("channels that the node funds", |session| {
                session.node_openings.len()
            })
            .await
    }

    async fn open_from_peers(&mut self, balances_sat: &[u64]) -> Result<(), BenchError> {
        let mut unsent = self
            .session
            .list_channels(|_, state| state.funding.is_none());
        unsent.reverse();
        let mut watchdog = Watchdog::new(IDLE_TIMEOUT);
        let mut last_reason = "the node does not answer".to_owned();
        loop {
            let remaining_count = self.plans.len() - self.session.indexes.len();
            if remaining_count == 0 {
                return Ok(());
            }
            if watchdog.has_expired(remaining_count) {
                return Err(BenchError::Setup(format!(
                    "{remaining_count} channels cannot be opened: {last_reason}"
                )));
            }
            for (channel, reason) in std::mem::take(&mut self.session.failed_openings) {
                last_reason = reason;
                unsent.push(channel);
            }
            while remaining_count.saturating_sub(unsent.len()) < self.window_size
                && let Some(channel) = unsent.pop()
            {
                let command = Command::OpenChannel {
                    peer_index: self.get_peer_index(channel),
                    request_id: channel,
                    funding_sat: self.get_funding_sat(channel),
                    push_msat: balances_sat[channel as usize] * 1000,
                };
                self.session.send_command(command).await?;
            }
            self.session.process_events().await?;
        }
    }

    async fn wait_for_forwards(&mut self, max_count: usize) -> Result<(), BenchError> {
        let count_excess = |session: &Session| {
            session
                .generator
                .get_active_count()
                .saturating_sub(max_count)
        };
        self.session
            .wait_for_all("forwards of the set-up", count_excess)
            .await
    }

    /// Offers an HTLC that the node fails on each channel that has had no update. Leaves every channel
    /// settled, with a current snapshot.
    async fn revoke_first_states(&mut self) -> Result<(), BenchError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            settle_channels(self.session).await?;
            let channels = self.session.list_channels(|_, state| {
                state
                    .snapshot
                    .as_ref()
                    .is_none_or(|snapshot| snapshot.local_number == 0)
            });
            if channels.is_empty() {
                return Ok(());
            }
            let payment = Payment {
                payment_id: UNKNOWN_PAYMENT_ID,
                payment_hash: None,
                amount_msat: 1_000,
                cltv_expiry: self.ledger.get_rpc().get_tip().await?.height + UNPAID_EXPIRY_BLOCKS,
                forward: None,
            };
            let mut expected_count = self.session.committed_htlc_count as usize;
            for channel in channels {
                let min_count = expected_count.saturating_sub(self.window_size);
                let count_remaining = |session: &Session| {
                    min_count.saturating_sub(session.committed_htlc_count as usize)
                };
                if self
                    .session
                    .wait_for_zero(IDLE_TIMEOUT, count_remaining)
                    .await?
                    > 0
                {
                    break;
                }
                self.session
                    .send_action(channel, ChannelAction::AddHtlc(payment.clone()))
                    .await?;
                // The addition and the failure.
                expected_count += 2;
            }
        }
        Err(BenchError::Setup(
            "some channels have no revoked state".into(),
        ))
    }

    /// Raises the feerate, if the workload has a spike.
    pub async fn start_fee_spike(&self) -> Result<(), BenchError> {
        if let Some(sat_per_vb) = self.workload.spike_sat_per_vb {
            let behavior = Behavior {
                mining_sat_per_vb: sat_per_vb.get().into(),
                ..Behavior::default()
            };
            self.ledger.set_behavior(&behavior).await?;
        }
        Ok(())
    }
}

/// Brings whatever reaches the mempool to the confirmation depth.
async fn confirm_transactions(ledger: LedgerClient) -> Result<(), BenchError> {
    loop {
        tokio::time::sleep(MINING_INTERVAL).await;
        if ledger.get_mempool_size().await? > 0 {
            ledger.mine(CONFIRMATION_DEPTH).await?;
        }
        ledger.mine(1).await?;
    }
}
