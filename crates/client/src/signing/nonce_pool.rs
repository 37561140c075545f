//! One device's unused public nonces, and when to request more. No I/O and no clock.

use std::collections::VecDeque;
use std::time::Duration;

use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{NONCE_LIFETIME_S, NONCE_POOL_CAPACITY};
use tokio::time::Instant;

use crate::decaying_count::DecayingCount;

/// From this many jobs on, a subject leaves [`RESERVED_NONCE_COUNT`] nonces to smaller ones.
pub(crate) const LARGE_JOB_COUNT: usize = 64;
const RESERVED_NONCE_COUNT: usize = 256;

/// Nonces in one request, which takes a device about 2 ms.
pub(crate) const CHUNK_NONCE_COUNT: usize = 64;

/// Refill requests in flight to one device, besides those for the recent demand.
const MAX_REFILL_COUNT: usize = 8;

/// The pool and its refills grow by the nonces that small subjects asked for in about this time. So
/// they cover a refill's round trip at any rate, and a start fetches no more than an idle node needs.
const DEMAND_WINDOW: Duration = Duration::from_millis(500);

/// Leaves half of a device's capacity to the base size of the pool, and to discarded nonces.
const MAX_DEMAND_COUNT: usize = NONCE_POOL_CAPACITY / 2;

const MAX_NONCE_AGE: Duration = Duration::from_secs(NONCE_LIFETIME_S / 2);

/// One device's nonces, each with its id.
pub(crate) type Nonces = Vec<(u64, PublicNonce)>;

/// One device's unused nonces.
#[derive(Default)]
pub(crate) struct NoncePool {
    /// Oldest first, each with its time of arrival.
    nonces: VecDeque<(Instant, (u64, PublicNonce))>,
    refill_count: usize,
    demand: DecayingCount,
}

impl NoncePool {
    pub fn clear(&mut self) {
        self.nonces.clear();
    }

    /// Removes `count` nonces, or none.
    pub fn take_nonces(&mut self, count: usize, now: Instant) -> Option<Nonces> {
        let reserved_count = if count >= LARGE_JOB_COUNT {
            RESERVED_NONCE_COUNT
        } else {
            self.demand.add_count(count, now, DEMAND_WINDOW);
            0
        };
        (self.nonces.len() >= count + reserved_count)
            .then(|| self.nonces.drain(..count).map(|(_, nonce)| nonce).collect())
    }

    /// Drops old nonces, and returns whether to send one more refill request.
    pub fn start_refill(&mut self, target_count: usize, now: Instant) -> bool {
        while self
            .nonces
            .pop_front_if(|(time, _)| now - *time > MAX_NONCE_AGE)
            .is_some()
        {}
        let expected_count = self.nonces.len() + (self.refill_count + 1) * CHUNK_NONCE_COUNT;
        let demand_count = self
            .demand
            .get_count(now, DEMAND_WINDOW)
            .min(MAX_DEMAND_COUNT);
        let is_needed = target_count > 0
            && self.refill_count < MAX_REFILL_COUNT + demand_count / CHUNK_NONCE_COUNT
            && expected_count <= target_count + demand_count;
        self.refill_count += usize::from(is_needed);
        is_needed
    }

    /// Ends a refill request, which has yielded `nonces`.
    pub fn finish_refill(&mut self, nonces: Nonces, now: Instant) {
        self.refill_count -= 1;
        self.nonces
            .extend(nonces.into_iter().map(|nonce| (now, nonce)));
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_crypto::Point;

    use super::*;

    /// Returns a pool with the nonces `0..count`, which arrived at `now`.
    fn build_pool(count: u64, now: Instant) -> NoncePool {
        let nonce = PublicNonce([Point::from_secret(&[1; 32]).unwrap(); 2]);
        let mut pool = NoncePool::default();
        assert!(pool.start_refill(CHUNK_NONCE_COUNT, now));
        pool.finish_refill((0..count).map(|id| (id, nonce)).collect(), now);
        pool
    }

    fn count_refills(pool: &mut NoncePool, target_count: usize, now: Instant) -> usize {
        (0..)
            .take_while(|_| pool.start_refill(target_count, now))
            .count()
    }

    #[test]
    fn nonces_are_taken_once_and_oldest_first() {
        let mut pool = build_pool(3, Instant::now());
        let mut take_ids = |count| {
            let nonces = pool.take_nonces(count, Instant::now())?;
            Some(Vec::from_iter(nonces.iter().map(|(id, _)| *id)))
        };
        assert_eq!(take_ids(2), Some(vec![0, 1]));
        assert_eq!(take_ids(2), None);
        assert_eq!(take_ids(1), Some(vec![2]));
    }

    #[test]
    fn large_subject_leaves_the_reserve_to_small_ones() {
        let now = Instant::now();
        let mut pool = build_pool(320, now);
        assert!(pool.take_nonces(65, now).is_none());
        assert!(pool.take_nonces(64, now).is_some());
        assert!(pool.take_nonces(64, now).is_none());
        assert!(pool.take_nonces(63, now).is_some());
    }

    #[test]
    fn refills_cover_what_is_missing_or_old_up_to_their_limit() {
        let now = Instant::now();
        let mut pool = build_pool(128, now);
        assert_eq!(count_refills(&mut pool, 256, now + MAX_NONCE_AGE), 2);
        assert_eq!(count_refills(&mut pool, 256, now + MAX_NONCE_AGE * 2), 2);
        assert!(pool.take_nonces(1, now).is_none());
        assert_eq!(count_refills(&mut pool, 4096, now), MAX_REFILL_COUNT - 4);
    }

    #[test]
    fn pool_and_refills_grow_with_the_recent_demand() {
        let now = Instant::now();
        for (target_count, age, expected_count) in [
            (256, Duration::ZERO, 4 + 20),
            (4096, Duration::ZERO, MAX_REFILL_COUNT + 20),
            (256, DEMAND_WINDOW * 10, 4),
            (0, Duration::ZERO, 0),
        ] {
            let mut pool = NoncePool::default();
            assert!((0..CHUNK_NONCE_COUNT).all(|_| pool.take_nonces(20, now).is_none()));
            assert_eq!(
                count_refills(&mut pool, target_count, now + age),
                expected_count
            );
        }
    }
}
