//! Mines blocks during the load, and follows force closes and breaches on the ledger.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bitcoin::{OutPoint, ScriptBuf, Txid};
use lnquorum_channel::wire::ChannelId;
use lnquorum_ledger::RpcError;
use tokio::sync::mpsc;

use super::session::Watchdog;
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::peers::{ChannelAction, Command};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The polling of many outputs takes at most one part in this many of the time.
const POLL_DUTY_DIVISOR: u32 = 4;
/// After the load, blocks come at this interval until nothing is outstanding.
const FINAL_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer blocks than the contest delay are mined in this time.
const FINAL_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// On every channel whose index is a multiple of this, a cheating peer also races the penalty with
/// second-level transactions.
const SECOND_LEVEL_DIVISOR: u32 = 4;

/// What the session asks of the [`ChainMonitor`]. A run sends one request per channel at most.
pub enum ChainRequest {
    WatchForceClose {
        outpoint: OutPoint,
        requested_at: Timestamp,
    },
    /// `outpoints` are the revocable outputs of the revoked commitment `txid`.
    WatchBreach {
        channel: u32,
        channel_id: ChannelId,
        txid: Txid,
        outpoints: Vec<OutPoint>,
    },
    /// The load has ended.
    Finish,
}

/// What the ledger showed.
#[derive(Debug, Default)]
pub struct ChainOutcome {
    pub force_close_time: Option<Duration>,
    pub penalty_time: Option<Duration>,
    /// By channel: revoked outputs whose value has not reached the wallet in a block.
    pub unpunished_counts: BTreeMap<u32, usize>,
}

/// The task that mines and watches.
pub struct ChainMonitor {
    ledger: LedgerClient,
    wallet_script: ScriptBuf,
    peer_commands: mpsc::Sender<Command>,
    /// In a fee spike, a force close ends in a block instead of the mempool.
    has_fee_spike: bool,
    force_closes: Vec<(OutPoint, Timestamp)>,
    unconfirmed_breaches: Vec<Breach>,
    breaches: Vec<Breach>,
    outcome: ChainOutcome,
}

struct Breach {
    channel: u32,
    channel_id: ChannelId,
    txid: Txid,
    /// On the ledger's clock. Taken when the first penalty is seen.
    mined_at: Option<Timestamp>,
    unpunished: Vec<OutPoint>,
}

impl ChainMonitor {
    pub fn new(
        ledger: LedgerClient,
        wallet_script: ScriptBuf,
        peer_commands: mpsc::Sender<Command>,
        has_fee_spike: bool,
    ) -> Self {
        Self {
            ledger,
            wallet_script,
            peer_commands,
            has_fee_spike,
            force_closes: Vec::new(),
            unconfirmed_breaches: Vec::new(),
            breaches: Vec::new(),
            outcome: ChainOutcome::default(),
        }
    }

    /// Runs until [`ChainRequest::Finish`], and then until everything is resolved or stalls.
    pub async fn run(
        mut self,
        mut requests: mpsc::UnboundedReceiver<ChainRequest>,
        mut block_interval: Duration,
    ) -> Result<ChainOutcome, RpcError> {
        let (mut mined_at, mut final_watchdog) = (Instant::now(), None);
        loop {
            let unconfirmed_count = self.unconfirmed_breaches.len();
            while let Ok(request) = requests.try_recv() {
                match request {
                    ChainRequest::WatchForceClose {
                        outpoint,
                        requested_at,
                    } => self.force_closes.push((outpoint, requested_at)),
                    ChainRequest::WatchBreach {
                        channel,
                        channel_id,
                        txid,
                        outpoints,
                    } => {
                        self.unconfirmed_breaches.push(Breach {
                            channel,
                            channel_id,
                            txid,
                            mined_at: None,
                            unpunished: outpoints,
                        });
                    }
                    ChainRequest::Finish => {
                        block_interval = FINAL_BLOCK_INTERVAL;
                        final_watchdog = Some(Watchdog::new(FINAL_IDLE_TIMEOUT));
                    }
                }
            }
            // A batch of breaches is mined as soon as it stops growing.
            let is_batch_complete =
                unconfirmed_count > 0 && unconfirmed_count == self.unconfirmed_breaches.len();
            if is_batch_complete || mined_at.elapsed() >= block_interval {
                self.mine_breaches().await?;
                self.ledger.mine(1).await?;
                mined_at = Instant::now();
                self.check_breach_confirmations().await?;
            }
            let poll_start = Instant::now();
            self.check_force_closes().await?;
            self.check_penalties().await?;
            let breaches = || self.breaches.iter().chain(&self.unconfirmed_breaches);
            let remaining_count = self.force_closes.len()
                + breaches()
                    .map(|breach| breach.unpunished.len())
                    .sum::<usize>();
            if final_watchdog.as_mut().is_some_and(|watchdog| {
                remaining_count == 0 || watchdog.has_expired(remaining_count)
            }) {
                let unpunished_counts = breaches()
                    .map(|breach| (breach.channel, breach.unpunished.len()))
                    .collect();
                return Ok(ChainOutcome {
                    unpunished_counts,
                    ..self.outcome
                });
            }
            tokio::time::sleep(POLL_INTERVAL.max(poll_start.elapsed() * (POLL_DUTY_DIVISOR - 1)))
                .await;
        }
    }

    /// In a fee spike, the cheating peers pay a miner for their commitments.
    async fn mine_breaches(&self) -> Result<(), RpcError> {
        let mut commitments = Vec::new();
        for breach in self
            .unconfirmed_breaches
            .iter()
            .filter(|_| self.has_fee_spike)
        {
            let report = self.ledger.get_transaction(breach.txid).await?;
            commitments.extend(
                report
                    .filter(|report| report.height.is_none())
                    .map(|report| report.transaction),
            );
        }
        if !commitments.is_empty() {
            self.ledger.mine_transactions(&commitments).await?;
        }
        Ok(())
    }

    /// The end time is that of the poll, because the ledger may be on another host.
    async fn check_force_closes(&mut self) -> Result<(), RpcError> {
        let outpoints: Vec<_> = self
            .force_closes
            .iter()
            .map(|(outpoint, _)| *outpoint)
            .collect();
        let mut spends = self.ledger.get_spends(&outpoints).await?.into_iter();
        self.force_closes.retain(|(_, requested_at)| {
            let is_spent = (spends.next().flatten())
                .is_some_and(|spend| spend.height.is_some() || !self.has_fee_spike);
            if is_spent {
                self.outcome.force_close_time = self
                    .outcome
                    .force_close_time
                    .max(Some(requested_at.elapsed()));
            }
            !is_spent
        });
        Ok(())
    }

    async fn check_breach_confirmations(&mut self) -> Result<(), RpcError> {
        for mut breach in std::mem::take(&mut self.unconfirmed_breaches) {
            // The node's own commitment may have replaced the revoked one.
            let Some(report) = self.ledger.get_transaction(breach.txid).await? else {
                continue;
            };
            breach.mined_at = report.mined_at;
            if breach.mined_at.is_none() {
                self.unconfirmed_breaches.push(breach);
                continue;
            }
            if breach.channel % SECOND_LEVEL_DIVISOR == 0 {
                let command = Command::Channel {
                    channel_id: breach.channel_id,
                    action: ChannelAction::ClaimHtlcs,
                };
                let _ = self.peer_commands.send(command).await;
            }
            self.breaches.push(breach);
        }
        Ok(())
    }

    /// An output is punished once a confirmed transaction pays all of it to the wallet. If another
    /// transaction confirms, its output at the input's index must be punished instead.
    async fn check_penalties(&mut self) -> Result<(), RpcError> {
        let outpoints: Vec<_> = self
            .breaches
            .iter()
            .flat_map(|breach| breach.unpunished.iter().copied())
            .collect();
        let mut spends = self.ledger.get_spends(&outpoints).await?.into_iter();
        for breach in &mut self.breaches {
            breach.unpunished.retain_mut(|outpoint| {
                let Some(spend) = spends.next().flatten() else {
                    return true;
                };
                let transaction = &spend.transaction;
                let is_penalty = transaction
                    .output
                    .iter()
                    .all(|output| output.script_pubkey == self.wallet_script);
                if is_penalty && let Some(mined_at) = breach.mined_at.take() {
                    let time = spend.accepted_at.duration_since(mined_at);
                    self.outcome.penalty_time = self.outcome.penalty_time.max(Some(time));
                }
                if spend.height.is_none() {
                    return true;
                }
                let input_index = transaction
                    .input
                    .iter()
                    .position(|input| input.previous_output == *outpoint);
                *outpoint = OutPoint::new(spend.txid, input_index.unwrap_or(0) as u32);
                !is_penalty
            });
        }
        self.breaches.retain(|breach| !breach.unpunished.is_empty());
        Ok(())
    }
}
