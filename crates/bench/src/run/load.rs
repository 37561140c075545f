//! The timed part of a run: arrivals and faults on schedule, then the drain.

use std::time::{Duration, Instant};

use bitcoin::Txid;
use lnquorum_node::control::Request;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::catch_up::CatchUpMonitor;
use super::chain::ChainRequest;
use super::faults::list_transitions;
use super::session::{Input, Session, Watchdog};
use super::target::TestbedHandle;
use super::{BenchError, ProgressSink};
use crate::checker::Ending;
use crate::load::arrivals::PoissonStarts;
use crate::workload::{FaultKind, Workload};
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::peers::{ChannelAction, Command, CommitmentChoice, ConnectionAction};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// Faults that outlast the load stay until the drain makes no progress for this long, so that
/// the last arrivals do not benefit from their end.
const FAULTY_DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Channels count as settled when no HTLC has changed for this long.
const QUIET_TIME: Duration = Duration::from_millis(300);
/// The longest wait for channels that keep changing.
pub const SETTLE_TIMEOUT: Duration = Duration::from_secs(120);

/// One load on prepared channels.
pub struct Load<'a> {
    pub session: &'a mut Session,
    pub workload: &'a Workload,
    pub testbed: &'a TestbedHandle,
    pub catch_ups: &'a CatchUpMonitor,
    pub inputs: &'a mpsc::Sender<Input>,
    pub progress: &'a ProgressSink,
    pub start: Timestamp,
    /// The time of the last progress line, and [`Session::committed_htlc_count`] at that time.
    pub last_report: (Instant, u64),
}

impl Load<'_> {
    /// Runs the arrivals and the faults, drains, and ends all faults. Returns the times of each
    /// `reconnect_all`, each `node_fault` and each launch of a node.
    pub async fn run(&mut self) -> Result<Vec<Timestamp>, BenchError> {
        let (heal, healed) = oneshot::channel();
        let injector = AbortOnDropHandle::new(tokio::spawn(inject_faults(
            self.workload.clone(),
            self.testbed.clone(),
            self.catch_ups.clone(),
            self.inputs.clone(),
            self.progress.clone(),
            self.start,
            healed,
        )));
        let scheduler = self.spawn_arrival_thread()?;
        let mut rng = StdRng::seed_from_u64(self.workload.seed.rotate_left(32));
        let end = self.start + self.workload.get_duration() + Duration::from_millis(50);
        while Timestamp::now() < end || !scheduler.is_finished() || !self.session.inputs.is_empty()
        {
            self.process_tick(&mut rng).await?;
        }
        self.drain_forwards(FAULTY_DRAIN_TIMEOUT, &mut rng).await?;
        let _ = heal.send(());
        while !injector.is_finished() {
            self.drain_forwards(Duration::ZERO, &mut rng).await?;
        }
        self.drain_forwards(DRAIN_TIMEOUT, &mut rng).await?;
        injector.await?
    }

    /// Handles the events and the due faults of one tick, and reports the progress when that is due.
    async fn process_tick(&mut self, rng: &mut StdRng) -> Result<(), BenchError> {
        self.session.process_events().await?;
        for kind in std::mem::take(&mut self.session.due_faults) {
            self.apply_channel_fault(&kind, rng).await?;
        }
        let (reported_at, reported_count) = self.last_report;
        if reported_at.elapsed() >= PROGRESS_INTERVAL {
            let count = self.session.committed_htlc_count;
            let rate = (count - reported_count) as f64 / reported_at.elapsed().as_secs_f64();
            let active_count = self.session.generator.get_active_count();
            report_progress(
                self.progress,
                self.start,
                &format!("{rate:.0} HTLC changes/s committed, {active_count} payments in flight"),
            );
            self.last_report = (Instant::now(), count);
        }
        Ok(())
    }

    /// Sleeps on a thread, because a tokio timer would add up to 1 ms to each latency.
    fn spawn_arrival_thread(&self) -> std::io::Result<std::thread::JoinHandle<()>> {
        let (offsets, start, inputs) = (
            PoissonStarts::new(self.workload),
            self.start,
            self.inputs.clone(),
        );
        std::thread::Builder::new()
            .name("arrivals".into())
            .spawn(move || {
                for scheduled_at in offsets.map(|offset| start + offset) {
                    std::thread::sleep(scheduled_at.get_remaining());
                    if inputs.blocking_send(Input::Arrival(scheduled_at)).is_err() {
                        return;
                    }
                }
            })
    }

    async fn drain_forwards(
        &mut self,
        idle_timeout: Duration,
        rng: &mut StdRng,
    ) -> Result<(), BenchError> {
        let mut watchdog = Watchdog::new(idle_timeout);
        loop {
            self.process_tick(rng).await?;
            let refused_count = self.session.generator.refuse_deadlocked_forwards();
            if refused_count > 0 {
                let text =
                    format!("{refused_count} forwards have no liquidity, and count as refused");
                report_progress(self.progress, self.start, &text);
            }
            if self.session.generator.get_active_count() == 0
                || watchdog.has_expired(self.session.committed_htlc_count as usize)
            {
                return Ok(());
            }
        }
    }

    async fn apply_channel_fault(
        &mut self,
        kind: &FaultKind,
        rng: &mut StdRng,
    ) -> Result<(), BenchError> {
        let session = &mut *self.session;
        let ending = match kind {
            FaultKind::ForceClose { .. } => Ending::ForceClose,
            FaultKind::PeerBreach { .. } => Ending::Breach,
            // Those peers keep their own schedule.
            FaultKind::Jam { .. } => return Ok(()),
            _ => {
                return session
                    .send_command(Command::Connection {
                        peer_index: None,
                        action: ConnectionAction::Reconnect,
                    })
                    .await;
            }
        };
        let open_channels = session.list_channels(|_, state| state.is_open());
        let channels: Vec<u32> = open_channels
            .sample(rng, kind.get_closed_channel_count() as usize)
            .copied()
            .collect();
        session.generator.close_channels(&channels);
        let requested_at = Timestamp::now();
        for channel in channels {
            let state = &mut session.channels[channel as usize];
            state.ending = ending;
            if ending == Ending::Breach {
                session
                    .send_action(
                        channel,
                        ChannelAction::Broadcast(CommitmentChoice::RandomRevoked),
                    )
                    .await?;
            } else if let Some((channel_id, outpoint)) = state.funding {
                let _ = session.chain_requests.send(ChainRequest::WatchForceClose {
                    outpoint,
                    requested_at,
                });
                let node = session.node.clone();
                session.tasks.spawn(async move {
                    // The checker judges the result by the ledger.
                    if let Err(error) = node
                        .call::<Txid>(Request::CloseChannel {
                            channel_id,
                            force: true,
                        })
                        .await
                    {
                        tracing::debug!(channel, %error, "a force close is refused or pending");
                    }
                    Ok(())
                });
            }
        }
        Ok(())
    }
}

/// Takes a snapshot of every channel at a time when the open ones are usable, idle and
/// acknowledged by the node, or when they stop approaching that state, or after [`SETTLE_TIMEOUT`].
pub async fn settle_channels(session: &mut Session) -> Result<(), BenchError> {
    let all_channels = session.list_channels(|_, _| true);
    let (mut channels, mut watchdog) = (all_channels.clone(), Watchdog::new(DRAIN_TIMEOUT));
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    loop {
        let committed_count = session.committed_htlc_count;
        session.refresh_snapshots(&channels).await?;
        if Instant::now() >= deadline {
            return Ok(());
        }
        session.wait_for_zero(QUIET_TIME, |_| 1).await?;
        channels = list_unsettled_channels(session);
        if session.committed_htlc_count != committed_count {
            channels.clone_from(&all_channels);
        } else if channels.is_empty() || watchdog.has_expired(channels.len()) {
            return Ok(());
        }
    }
}

/// Lists the open channels whose snapshots are not usable, idle and acknowledged by the node.
pub fn list_unsettled_channels(session: &Session) -> Vec<u32> {
    let histories = &session.generator.get_history().channels;
    session.list_channels(|channel, state| {
        let stored_count = histories[channel as usize].get_stored_secret_count();
        let is_settled = (state.snapshot.as_ref()).is_some_and(|snapshot| {
            snapshot.is_usable && snapshot.is_idle && snapshot.local_number == stored_count
        });
        state.is_open() && !is_settled
    })
}

/// Applies each transition at its time. Those after the load are applied at once when `healed`
/// completes.
async fn inject_faults(
    workload: Workload,
    testbed: TestbedHandle,
    catch_ups: CatchUpMonitor,
    inputs: mpsc::Sender<Input>,
    progress: ProgressSink,
    start: Timestamp,
    healed: oneshot::Receiver<()>,
) -> Result<Vec<Timestamp>, BenchError> {
    let healed = futures::FutureExt::shared(healed);
    let mut reconnect_times = Vec::new();
    for transition in list_transitions(&workload) {
        let due_in = Duration::try_from_secs_f64(transition.at_s)
            .map_or(Duration::MAX, |offset| (start + offset).get_remaining());
        let _ = tokio::time::timeout(due_in, healed.clone()).await;
        let kind = &workload.faults[transition.fault_index].kind;
        if transition.is_start {
            report_progress(&progress, start, &format!("fault: {kind}"));
        } else if !kind.is_instantaneous() {
            report_progress(&progress, start, &format!("fault ended: {kind}"));
        }
        if let (FaultKind::ReconnectAll | FaultKind::Failover | FaultKind::NodeFault(_), true)
        | (FaultKind::NodeRestart, false) = (kind, transition.is_start)
        {
            reconnect_times.push(Timestamp::now());
        }
        if kind.needs_testbed() {
            let launched_voters = testbed
                .call(move |testbed| {
                    testbed.apply_transition(transition.fault_index, transition.is_start)
                })
                .await?;
            for (voter, key, address) in launched_voters {
                catch_ups.watch_launch(voter, key, address);
            }
        } else if transition.is_start {
            let _ = inputs.send(Input::Fault(kind.clone())).await;
        }
    }
    Ok(reconnect_times)
}

fn report_progress(progress: &ProgressSink, start: Timestamp, text: &str) {
    progress(&format!("{:5.1} s  {text}", start.elapsed().as_secs_f64()));
}
