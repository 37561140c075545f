//! The latency and CPU time of record overwrites under an open-loop load with Zipf skew.
//!
//! Run with `cargo bench -p lnquorum-storage`.

use std::time::{Duration, Instant};

use lnquorum_storage::{Batch, StorageError, Store, Table};
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};

const DURATION: Duration = Duration::from_secs(6);
const COMMIT_INTERVAL: Duration = Duration::from_millis(1);
const MAX_BATCH_WRITE_COUNT: u32 = 500;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for (key_count, writes_per_s) in [(2_000, 1_600), (2_000, 15_000), (100_000, 15_000)] {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let store = Store::open(directory.path())?;
        for first_key in (0..key_count).step_by(100) {
            commit_keys(&store, first_key..first_key + 100)?;
        }
        let cpu_before_us = read_cpu_time_us();
        let latencies = run_load(&store, key_count, writes_per_s)?;
        let cpu_us = (read_cpu_time_us() - cpu_before_us) / latencies.len() as f64;
        let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
        println!(
            "{key_count} keys, {writes_per_s} writes/s: {cpu_us:.0} us of CPU a write, \
             p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}"
        );
    }
    Ok(())
}

/// Returns, in ascending order, each write's time from its arrival until it is durable.
fn run_load(
    store: &Store,
    key_count: u32,
    writes_per_s: u32,
) -> Result<Vec<Duration>, StorageError> {
    let (start, interval) = (Instant::now(), Duration::from_secs(1) / writes_per_s);
    let mut latencies = Vec::new();
    while start.elapsed() < DURATION {
        let commit_start = Instant::now();
        let done_count = latencies.len() as u32;
        let due_count = (start.elapsed().div_duration_f64(interval) as u32)
            .min(done_count + MAX_BATCH_WRITE_COUNT);
        // A log-uniform rank has Zipf exponent 1; the multiplier scatters the ranks over the keys.
        let draw_key = |_| f64::from(key_count).powf(rand::random()) as u32 * 7_919 % key_count;
        commit_keys(store, (done_count..due_count).map(draw_key))?;
        let now = start.elapsed();
        latencies.extend((done_count..due_count).map(|index| now - interval * index));
        std::thread::sleep(COMMIT_INTERVAL.saturating_sub(commit_start.elapsed()));
    }
    latencies.sort();
    Ok(latencies)
}

/// Writes about 5 KB to each key, and 200 KB to one in a thousand.
fn commit_keys(store: &Store, keys: impl Iterator<Item = u32>) -> Result<(), StorageError> {
    let mut rng = rand::rng();
    let mut batch = Batch::default();
    for key in keys {
        let length = if rng.random_ratio(1, 1_000) {
            200_000
        } else {
            rng.random_range(4_800..5_200)
        };
        batch.put(Table(0), key.to_be_bytes(), vec![rng.random(); length]);
    }
    store.commit(batch)
}

fn read_cpu_time_us() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
