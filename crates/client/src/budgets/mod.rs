//! The coordinator's side of budgets. See `journal/budget-client.md`.
//!
//! The step that routes an HTLC requests its budgets, and the votes on it carry the statements. The
//! channel's next step admits them, and a later one ends them. The client adds these operations to its
//! caller's steps, and makes a step of its own only if none is due.
//!
//! | Job | Module |
//! |---|---|
//! | choose outputs, within the peers' quotas | [`allocator`], [`inventory`], [`quotas`] |
//! | bound the HTLCs that are too small for a budget | [`unbudgeted`] |
//! | back a forward or a received payment | [`backing`], [`requests`] |
//! | collect statements, and admit or end with them | [`progress`], [`statements`], [`steps`] |
//! | free the outputs of stalled HTLCs | [`stalled`] |
//! | publish the counts, and retire outputs | [`maintenance`] |

mod allocator;
mod backing;
mod inventory;
mod maintenance;
mod progress;
mod quotas;
mod requests;
mod stalled;
pub(crate) mod statements;
mod steps;
mod tracker;
mod unbudgeted;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::time::Duration;

use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::fee_outputs::list_fee_outputs;
use lnquorum_protocol::spend::{Account, WalletInput};
use lnquorum_protocol::{
    Budget, BudgetId, Channel, HtlcRouting, IncomingHtlcId, LiveHtlc, OfferId, Slot, SlotState,
    Step,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::allocator::Allocator;
use self::backing::PartStatus;
use self::progress::SlotProgress;
use self::quotas::Quotas;
use self::stalled::Stall;
use self::tracker::HtlcTracker;
use self::unbudgeted::{UnbudgetedHtlc, UnbudgetedHtlcs};
use crate::Client;
use crate::error::{ClientError, Result};

/// How long an HTLC waits for the statements on its budgets, and how long one query for them runs.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long [`Client::lacks_budget_statements`] reports such a timeout.
const TIMEOUT_REPORT_DURATION: Duration = Duration::from_secs(60);
/// An HTLC that ends later than this after its arrival lowers its peer's score.
const MAX_PROMPT_DURATION: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(crate) struct Budgets {
    /// `None` until a client with a log has read all slots.
    index: Mutex<Option<BudgetIndex>>,
    /// Signalled when a [`PartStatus`] stops being pending.
    part_decided: Notify,
    /// See [`Client::set_part_filter`].
    part_filter: OnceLock<PartFilter>,
}

type PartFilter = Box<dyn Fn(&Htlc) -> bool + Send + Sync>;

/// What the client derives from all slots' states, and its work in progress. A restart rebuilds it.
#[derive(Default)]
struct BudgetIndex {
    allocator: Allocator,
    unbudgeted: UnbudgetedHtlcs,
    tracker: HtlcTracker,
    /// The view from which `allocator` has its outputs, or `None` if they must be replaced.
    ledger_version: Option<LedgerVersion>,
    /// The fee outputs at depth in that view.
    ledger_outputs: Vec<WalletInput>,
    /// For each outgoing budget that is not obsolete, by its circuit's slot and offer id, the slot that has it.
    incoming_slots: BTreeSet<(Slot, OfferId, Slot)>,
    progress: BTreeMap<Slot, SlotProgress>,
    parts: BTreeMap<IncomingHtlcId, PartStatus>,
    stalls: BTreeMap<IncomingHtlcId, Stall>,
    /// When an HTLC last timed out waiting for statements, unless a budget has got them since.
    statement_timeout_at: Option<Instant>,
}

/// The height, the balance of the fee outputs and `confirmation_depth`.
type LedgerVersion = (u32, u64, u32);

impl Client {
    /// Tells whether the last HTLC that waited for statements on its budgets got none, within the last
    /// minute and although an update quorum responds.
    pub fn lacks_budget_statements(&self) -> bool {
        let index = self.shared.budgets.index.lock();
        let timeout_at = index.as_ref().and_then(|index| index.statement_timeout_at);
        self.is_available()
            && timeout_at.is_some_and(|time| time.elapsed() < TIMEOUT_REPORT_DURATION)
    }

    /// Follows a later certified state of `slot`, and starts what that makes due.
    pub(crate) fn observe_budgets(&self, slot: Slot) {
        let mut guard = self.shared.budgets.index.lock();
        // The state is read under the lock, so that concurrent calls cannot reorder states.
        let Some((index, state)) = guard.as_mut().zip(self.get_state(slot)) else {
            return;
        };
        index.observe_state(&state, Instant::now());
        let mut slots = index.take_ended_incoming_slots(&state);
        slots.insert(slot);
        for slot in slots {
            self.advance_slot(index, slot);
        }
    }

    /// Calls `modify` with the index, which the first call builds. It fails until all slots are read.
    fn with_index<T>(&self, modify: impl FnOnce(&mut BudgetIndex) -> T) -> Result<T> {
        let mut guard = self.shared.budgets.index.lock();
        if guard.is_none() {
            self.shared.log.as_ref().ok_or(ClientError::ReadOnly)?;
            if !self.has_quorum_reports() {
                return Err(ClientError::from_unavailable("the slots are being read"));
            }
        }
        Ok(modify(guard.get_or_insert_with(|| self.build_index())))
    }

    fn build_index(&self) -> BudgetIndex {
        let (mut index, now) = (BudgetIndex::default(), Instant::now());
        for (slot, entry) in self.shared.slots.list_entries() {
            let Some(state) = self.get_state(slot) else {
                continue;
            };
            if let Some(channel) = &state.channel {
                index.restore_channel(slot, channel);
            }
            index.observe_state(&state, now);
            let pending_steps = entry.data.lock().pending_steps.clone();
            (pending_steps.iter()).for_each(|step| self.bind_pending_step(&mut index, step));
        }
        index
    }

    /// Binds the outputs that another process's uncertified `step` requests.
    fn bind_pending_step(&self, index: &mut BudgetIndex, step: &Step) {
        let (slot, sequence) = (step.header.slot, step.header.sequence);
        if requests::count_requests(&step.operations) == 0 {
            return;
        }
        let Ok(transition) = self.replay_step(self.get_certified(slot).as_deref(), step) else {
            return;
        };
        let (state, ids) = (transition.state, transition.effects.requested_budget_ids);
        (index.allocator).modify_requests(slot, get_peer_id(&state), |requests| {
            for budget in ids.iter().filter_map(|&id| state.find_budget(id)) {
                let is_known =
                    (requests.iter_budgets()).any(|known| known.outputs == budget.outputs);
                (requests.proposed).extend((!is_known).then(|| (sequence, budget.clone())));
            }
        });
    }

    /// Gives the allocator the ledger's fee outputs if they may have changed. Returns the view's height,
    /// or `None` if it is stale or still searches for them.
    fn refresh_outputs(&self, index: &mut BudgetIndex) -> Option<u32> {
        let (ledger, cluster) = (&*self.shared.options.ledger, self.cluster());
        let height = ledger.get_height().filter(|_| ledger.is_balance_known())?;
        let depth = self.get_settings().limits.confirmation_depth;
        let balance_sat = ledger.get_balance_sat(cluster.get_script(Account::FeeOutput));
        let version = Some((height, balance_sat, depth));
        let previous = std::mem::replace(&mut index.ledger_version, version);
        if previous != version {
            let outputs = list_fee_outputs(ledger, cluster, depth);
            // Most blocks change no fee output.
            if previous.is_none() || outputs != index.ledger_outputs {
                (index.allocator)
                    .replace_outputs(outputs.iter().copied().map(maintenance::build_output));
                index.ledger_outputs = outputs;
            }
        }
        Some(height)
    }
}

impl BudgetIndex {
    /// Takes over a channel from before the start. Its small HTLCs count whatever the limits.
    fn restore_channel(&mut self, slot: Slot, channel: &Channel) {
        let peer_id = channel.setup.peer_id;
        // A state does not tell how or when its earlier HTLCs ended, so they all count as prompt.
        let ended_count = channel.next_remote_htlc_id - iter_incoming(channel).count() as u64;
        self.modify_scores(|quotas| quotas.record_prompt_htlcs(peer_id, ended_count));
        for live in iter_incoming(channel).filter(|live| live.link != HtlcRouting::Unroutable) {
            // The devices may still count the forward of a failed HTLC.
            let amount_msat = (live.get_circuit().map(|circuit| circuit.amount_msat))
                .or(live.removal.map(|_| live.htlc.amount_msat))
                .filter(|&amount_msat| channel.is_unbudgeted(&live.htlc, amount_msat));
            if let Some(amount_msat) = amount_msat {
                let htlc_id = live.htlc.id;
                let htlc = UnbudgetedHtlc::new(channel, &live.htlc, amount_msat);
                self.unbudgeted
                    .insert_htlc(IncomingHtlcId { slot, htlc_id }, htlc);
            }
        }
    }

    fn observe_state(&mut self, state: &SlotState, now: Instant) {
        let slot = state.slot;
        if !state.budgets.is_empty() || self.allocator.find_requests(slot).is_some() {
            (self.allocator).modify_requests(slot, get_peer_id(state), |requests| {
                if count_retirements(&requests.certified) != count_retirements(&state.budgets) {
                    self.ledger_version = None;
                }
                requests.certified.clone_from(&state.budgets);
                (requests.proposed).retain(|(sequence, _)| *sequence > state.sequence);
            });
        }
        let Some(channel) = &state.channel else {
            return;
        };
        let peer_id = channel.setup.peer_id;
        for htlc in self.tracker.compare_state(slot, channel, now) {
            if htlc.duration > MAX_PROMPT_DURATION {
                self.modify_scores(|quotas| quotas.record_late_htlc(peer_id));
            } else if htlc.is_fulfilled {
                self.modify_scores(|quotas| quotas.record_prompt_htlcs(peer_id, 1));
            }
        }
        let open_htlcs = iter_incoming(channel).filter(|live| live.link != HtlcRouting::Unroutable);
        let open_ids = BTreeSet::from_iter(open_htlcs.map(|live| live.htlc.id));
        let has_ended = |id| id < channel.next_remote_htlc_id && !open_ids.contains(&id);
        self.unbudgeted.remove_ended(slot, has_ended);
        (self.parts)
            .extract_if(build_incoming_htlc_id_range(slot), |part, _| {
                has_ended(part.htlc_id)
            })
            .for_each(drop);
        self.update_stalls(state, channel, now);
    }

    /// Returns the slots with an outgoing budget that `state` makes obsolete.
    fn take_ended_incoming_slots(&mut self, state: &SlotState) -> BTreeSet<Slot> {
        let Some(channel) = &state.channel else {
            return BTreeSet::new();
        };
        let keys = (state.slot, 0, 0)..=(state.slot, OfferId::MAX, Slot::MAX);
        let ended = self.incoming_slots.extract_if(keys, |&(_, offer_id, _)| {
            !channel.offer_ids.is_unused(offer_id) && channel.find_offered_htlc(offer_id).is_none()
        });
        ended.map(|(.., incoming_slot)| incoming_slot).collect()
    }

    /// Yields the budgets whose outputs are about to be free, each with its slot.
    fn iter_ending_budgets(&self) -> impl Iterator<Item = (Slot, BudgetId)> {
        (self.progress.iter())
            .flat_map(|(&slot, progress)| progress.iter_ending_ids().map(move |id| (slot, id)))
    }

    fn modify_scores(&mut self, modify: impl Fn(&mut Quotas)) {
        modify(&mut self.allocator.quotas);
        modify(&mut self.unbudgeted.quotas);
    }
}

/// Yields the peer's HTLCs in any commitment of `channel` that can still confirm.
fn iter_incoming(channel: &Channel) -> impl Iterator<Item = &LiveHtlc> {
    (channel.htlcs.iter().chain(&channel.replaced_htlcs))
        .filter(|live| live.htlc.offerer == Side::Remote)
}

fn count_retirements(budgets: &[Budget]) -> usize {
    budgets
        .iter()
        .filter(|budget| budget.is_retirement())
        .count()
}

fn get_peer_id(state: &SlotState) -> Option<quotas::PeerId> {
    Some(state.channel.as_ref()?.setup.peer_id)
}

/// Returns the range of all incoming HTLCs of `slot`.
fn build_incoming_htlc_id_range(slot: Slot) -> RangeInclusive<IncomingHtlcId> {
    let build_incoming_htlc_id = |htlc_id| IncomingHtlcId { slot, htlc_id };
    build_incoming_htlc_id(0)..=build_incoming_htlc_id(u64::MAX)
}
