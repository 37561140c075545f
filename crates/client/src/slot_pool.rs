//! The pool of unused key slots, and their reservation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, try_join_all};
use lnquorum_crypto::SlotKeys;
use lnquorum_protocol::{
    Attested, Operation, PAYMENT_SLOT, Request, Reservation, Response, Rule, Slot, SlotState,
    SlotStatement, VoterIndex,
};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout_at};

use crate::client::flatten_task_result;
use crate::error::{ClientError, Result};
use crate::log::queue::RecordKind;
use crate::steps::driver::StepDriver;
use crate::{Client, StepRequest};

/// Slots in one request, which takes a device about 4 ms.
const CHUNK_SLOT_COUNT: usize = 32;

/// Requests in flight to each device while the pool is less than half full; otherwise one.
const URGENT_CHUNK_COUNT: usize = 16;

const REFILL_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The statements of all N devices on one slot, in device order.
type Statements = Vec<Attested<SlotStatement>>;

#[derive(Default)]
pub(crate) struct SlotPool {
    state: Mutex<PoolState>,
    slot_taken: Notify,
    refill_finished: Notify,
}

#[derive(Default)]
struct PoolState {
    slots: BTreeMap<Slot, Statements>,
    /// One more than the highest slot that was ever in the pool.
    next_slot: Slot,
    refill_error: Option<ClientError>,
}

impl SlotPool {
    pub fn get_statements(&self, slot: Slot) -> Option<Statements> {
        self.state.lock().slots.get(&slot).cloned()
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        self.state.lock().slots.keys().copied().collect()
    }

    /// Returns the number of slots for channels, and why the last refill failed.
    pub fn get_summary(&self) -> (u64, Option<String>) {
        let state = self.state.lock();
        (
            state.count_channel_slots() as u64,
            state.refill_error.as_ref().map(ToString::to_string),
        )
    }
}

impl PoolState {
    fn count_channel_slots(&self) -> usize {
        self.slots.len() - usize::from(self.slots.contains_key(&PAYMENT_SLOT))
    }
}

impl Client {
    /// Reserves an unused key slot, which fixes our keys and our points 0 and 1.
    pub async fn reserve_slot(&self) -> Result<Arc<SlotState>> {
        self.check_proposing()?;
        let task = self.spawn(async |client| {
            loop {
                let (slot, statements) = client.take_free_slot().await?;
                let driver = StepDriver::lock_slot(&client, slot).await;
                match client.run_reservation(driver, slot, statements).await {
                    // An earlier process has reserved the slot.
                    Err(ClientError::Superseded) => {}
                    result => return result,
                }
            }
        });
        flatten_task_result(task.await)
    }

    /// Reserves [`PAYMENT_SLOT`] unless that has been done, and returns its state.
    pub async fn reserve_payment_slot(&self) -> Result<Arc<SlotState>> {
        self.check_proposing()?;
        let task = self.spawn(async |client| {
            let mut driver = StepDriver::lock_slot(&client, PAYMENT_SLOT).await;
            driver.finish_pending_steps().await?;
            if let Some(state) = client.get_state(PAYMENT_SLOT) {
                return Ok(state);
            }
            let pooled = client
                .shared
                .slot_pool
                .state
                .lock()
                .slots
                .remove(&PAYMENT_SLOT);
            let statements = match pooled {
                Some(statements) => statements,
                None => client
                    .fetch_slots(PAYMENT_SLOT..PAYMENT_SLOT + 1)
                    .await?
                    .concat(),
            };
            client
                .run_reservation(driver, PAYMENT_SLOT, statements)
                .await
        });
        flatten_task_result(task.await)
    }

    /// Puts a slot into the pool, unless its share points are from before a rotation.
    pub(crate) fn insert_free_slot(&self, slot: Slot, statements: Statements) {
        let mut state = self.shared.slot_pool.state.lock();
        let cluster = self.cluster();
        if cluster.manifest().lineage.is_none()
            || (statements.first()).is_some_and(|first| cluster.verify_attested(first).is_ok())
        {
            state.next_slot = state.next_slot.max(slot + 1);
            state.slots.insert(slot, statements);
        }
    }

    /// Drops the free slots after a change of the roster. The refill takes the same slot numbers.
    pub(crate) fn clear_slot_pool(&self) {
        let pool = &self.shared.slot_pool;
        let mut state = pool.state.lock();
        if let Some(&first_slot) = state.slots.keys().find(|slot| **slot != PAYMENT_SLOT) {
            let after_last_used = self.shared.slots.get_last_slot().map_or(0, |slot| slot + 1);
            state.next_slot = first_slot.max(after_last_used);
        }
        state.slots.clear();
        pool.slot_taken.notify_one();
    }

    /// Keeps the pool full.
    pub(crate) async fn run_slot_pool(&self) {
        let pool = &self.shared.slot_pool;
        let after_last_used = self.shared.slots.get_last_slot().map_or(0, |slot| slot + 1);
        {
            let mut state = pool.state.lock();
            state.next_slot = state.next_slot.max(after_last_used);
            for (slot, _) in state
                .slots
                .extract_if(.., |slot, _| self.shared.slots.is_used(*slot))
            {
                self.defer_write(RecordKind::FreeSlot, slot);
            }
        }
        loop {
            let slots = self.plan_refill();
            if slots.is_empty() {
                pool.slot_taken.notified().await;
                continue;
            }
            let error = self.refill_slots(slots).await.err();
            let has_failed = error.is_some();
            pool.state.lock().refill_error = error;
            pool.refill_finished.notify_waiters();
            if has_failed {
                let has_all_devices = self
                    .list_devices()
                    .iter()
                    .all(|device| self.lock_link(device).supplies_slot_points());
                // With all devices up, a failure is a lie or a limit, and will probably repeat.
                sleep(REFILL_RETRY_INTERVAL * if has_all_devices { 20 } else { 1 }).await;
            }
        }
    }

    fn plan_refill(&self) -> Range<Slot> {
        let target_count = self.shared.options.slot_pool_size.max(1);
        let state = self.shared.slot_pool.state.lock();
        let free_count = state.count_channel_slots();
        let chunk_count = if free_count < target_count / 2 {
            URGENT_CHUNK_COUNT
        } else {
            1
        };
        let missing_count = target_count
            .saturating_sub(free_count)
            .min(chunk_count * CHUNK_SLOT_COUNT);
        state.next_slot..state.next_slot.saturating_add(missing_count as Slot)
    }

    async fn refill_slots(&self, slots: Range<Slot>) -> Result<()> {
        let max_slot_count = self.get_settings().limits.max_slot_count;
        let limit_check =
            Rule::KeySlot.require_at_most("slot count", slots.start + 1, max_slot_count);
        limit_check.map_err(|violation| ClientError::Rejected(violation.into()))?;
        let slots = slots.start..slots.end.min(max_slot_count);
        let first_slots = slots.clone().step_by(CHUNK_SLOT_COUNT);
        let chunks = first_slots
            .map(|first| self.fetch_slots(first..slots.end.min(first + CHUNK_SLOT_COUNT as Slot)));
        for (slot, statements) in slots
            .clone()
            .zip(try_join_all(chunks).await?.into_iter().flatten())
        {
            self.insert_free_slot(slot, statements);
            self.defer_write(RecordKind::FreeSlot, slot);
        }
        Ok(())
    }

    /// Fetches and verifies the statements on each of `slots`.
    async fn fetch_slots(&self, slots: Range<Slot>) -> Result<Vec<Statements>> {
        let build_error = |device: VoterIndex| {
            ClientError::Unavailable(format!(
                "new key slots need all devices, but device {device} supplies no valid share points"
            ))
        };
        if let Some(device) = self
            .list_devices()
            .iter()
            .find(|device| !self.lock_link(*device).supplies_slot_points())
        {
            return Err(build_error(device));
        }
        let request = Request::GetSlotPoints {
            first_slot: slots.start,
            count: slots.end - slots.start,
        };
        let responses = join_all(
            self.list_devices()
                .iter()
                .map(|device| self.call(device, request.clone())),
        )
        .await;
        self.compute(slots.len() * 4, move |client| {
            let mut by_slot = vec![Statements::new(); slots.len()];
            for (device, response) in (0..).zip(responses) {
                let Some(Response::SlotPoints(statements)) = response else {
                    return Err(build_error(device));
                };
                let is_valid = statements
                    .iter()
                    .map(|attested| attested.statement.slot)
                    .eq(slots.clone())
                    && statements.iter().all(|attested| {
                        attested.vote.voter == device
                            && client.cluster().verify_attested(attested).is_ok()
                    });
                if !is_valid {
                    client.report_fault(device, "invalid statement on a key slot");
                    return Err(build_error(device));
                }
                by_slot
                    .iter_mut()
                    .zip(statements)
                    .for_each(|(list, attested)| list.push(attested));
            }
            let is_consistent = by_slot.par_iter().with_min_len(8).all(|statements| {
                let points: Vec<_> = statements
                    .iter()
                    .map(|attested| attested.statement.points.clone())
                    .collect();
                SlotKeys::from_share_points(
                    client.cluster().threshold(),
                    statements[0].statement.slot,
                    &points,
                )
                .is_ok()
            });
            if !is_consistent {
                return Err(ClientError::from_unavailable(
                    "the devices' share points of a key slot do not lie on one polynomial",
                ));
            }
            Ok(by_slot)
        })
        .await
    }

    /// Takes the lowest slot for a channel. If there is none, waits while refills succeed.
    async fn take_free_slot(&self) -> Result<(Slot, Statements)> {
        let pool = &self.shared.slot_pool;
        let mut failure_count = 0;
        loop {
            let refill_finished = pool.refill_finished.notified();
            pool.slot_taken.notify_one();
            {
                let mut state = pool.state.lock();
                if let Some(taken) = state
                    .slots
                    .extract_if(PAYMENT_SLOT + 1.., |_, _| true)
                    .next()
                {
                    return Ok(taken);
                }
                // A refill may have failed only because the last device was still starting.
                if let Some(error) = &state.refill_error {
                    failure_count += 1;
                    if failure_count > 20 || !error.is_retryable() {
                        return Err(error.clone());
                    }
                }
            }
            let result = timeout_at(self.compute_deadline(), refill_finished).await;
            result.map_err(|_| {
                ClientError::from_unavailable(
                    "the key slot pool is empty, and its refill timed out",
                )
            })?;
        }
    }

    async fn run_reservation(
        &self,
        driver: StepDriver,
        slot: Slot,
        statements: Statements,
    ) -> Result<Arc<SlotState>> {
        let result = self
            .submit_reservation(driver, slot, statements.clone())
            .await;
        if !self.shared.slots.is_used(slot) {
            self.insert_free_slot(slot, statements);
        }
        self.defer_write(RecordKind::FreeSlot, slot);
        result
    }

    async fn submit_reservation(
        &self,
        mut driver: StepDriver,
        slot: Slot,
        share_points: Statements,
    ) -> Result<Arc<SlotState>> {
        let points = async {
            let _permit = self.shared.steps.permits.acquire().await;
            self.fetch_first_points(slot).await
        };
        let (is_reserved, points) = join(driver.finish_pending_steps(), points).await;
        if is_reserved? {
            return Err(ClientError::Superseded);
        }
        let reservation = Reservation {
            share_points,
            nonce_salt: self.generate_randomness(),
            points: points?,
        };
        let operations = vec![Operation::Reserve(Box::new(reservation))];
        let step = driver
            .run_step(StepRequest {
                slot,
                operations,
                step_metadata: Vec::new(),
                peer_nonce: None,
            })
            .await?;
        Ok(step.state)
    }
}
