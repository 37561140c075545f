//! `lnquorum bench-storage`: measures the voter's history store on this disk.

mod probes;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, ensure};
use lnquorum_protocol::history::{HistoryChunk, HistoryEntry, HistoryHead};
use lnquorum_storage::{Batch, HashedChunk, SECRETS_PER_PAGE, Store};
use rand::RngExt;
use rand::seq::SliceRandom;
use rayon::prelude::*;

/// The number of secrets that are appended through commits; the rest are preloaded.
const APPEND_COUNT: u64 = 400_000;
const APPENDS_PER_COMMIT: usize = 64;
const PRELOAD_THREAD_COUNT: usize = 6;
const PRELOAD_CHUNK_SIZE: u64 = 500 * SECRETS_PER_PAGE;
const LOOKUP_COUNT: usize = 10_000;
const MAX_BYTES_PER_SECRET: u64 = 34;

/// The options of `bench-storage`.
#[derive(clap::Args)]
pub struct Args {
    /// The number of channels.
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    channel_count: u32,
    /// The number of secrets in each channel.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..=1_000_000_000))]
    secret_count: u64,
    /// The directory in which a temporary store is created and then deleted.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Print the result as one JSON object.
    #[arg(long)]
    json: bool,
}

/// Fills a store, restarts it, and verifies cold random lookups.
pub fn run(args: Args) -> anyhow::Result<()> {
    let total_count = u64::from(args.channel_count) * args.secret_count;
    let directory = tempfile::Builder::new()
        .prefix("lnquorum-bench-storage-")
        .tempdir_in(&args.directory)
        .with_context(|| format!("cannot write to --directory {}", args.directory.display()))?;
    let directory = directory.path();
    let required_bytes = total_count * MAX_BYTES_PER_SECRET;
    let free_bytes = probes::measure_free_bytes(directory)?;
    ensure!(
        required_bytes <= free_bytes,
        "{total_count} secrets need {required_bytes} bytes, but --directory {} has {free_bytes} free",
        args.directory.display()
    );

    let store = Store::open(directory)?;
    let append_counts = plan_append_counts(&args);
    let started_at = Instant::now();
    let heads = preload_channels(&store, args.secret_count, &append_counts)?;
    let preload_s = started_at.elapsed().as_secs_f64();
    let appends_per_s = append_interleaved(&store, heads, &append_counts)?;
    drop(store);

    probes::evict_directory(directory)?;
    let started_at = Instant::now();
    let store = Store::open(directory)?;
    store.flush_history()?;
    let restart_ms = started_at.elapsed().as_secs_f64() * 1e3;
    let stored_count = store.get_history_progress().stored_count;
    ensure!(
        stored_count == total_count,
        "the store holds {stored_count} secrets after a restart, expected {total_count}"
    );
    let lookups = measure_lookups(&store, directory, &args)?;

    let disk_bytes = probes::measure_disk_bytes(directory)?;
    let report = serde_json::json!({
        "channel_count": args.channel_count,
        "secret_count": args.secret_count,
        "bytes_per_secret": disk_bytes as f64 / total_count as f64,
        "appends_per_s": appends_per_s,
        "preload_s": preload_s,
        "verified_lookup_count": lookups.latencies_us.len(),
        "lookup_p50_us": lookups.latencies_us[LOOKUP_COUNT / 2],
        "lookup_p99_us": lookups.latencies_us[LOOKUP_COUNT * 99 / 100],
        "lookup_reads_max": lookups.max_read_count,
        "lookup_disk_bytes_mean": lookups.disk_bytes.map(|bytes| bytes / LOOKUP_COUNT as u64),
        "restart_ms": restart_ms,
        "peak_rss_mib": probes::read_peak_rss_mib(),
    });
    if args.json {
        println!("{report}");
    } else {
        for (key, value) in report.as_object().into_iter().flatten() {
            match value.as_f64().filter(|_| value.is_f64()) {
                Some(value) => println!("{key:<24} {value:.2}"),
                None => println!("{key:<24} {value}"),
            }
        }
    }
    Ok(())
}

/// Returns how many of each channel's secrets are appended, with Zipf skew.
fn plan_append_counts(args: &Args) -> Vec<u64> {
    let weights = (1..=args.channel_count).map(|rank| 1.0 / f64::from(rank));
    let scale = APPEND_COUNT as f64 / weights.clone().sum::<f64>();
    weights
        .map(|weight| ((weight * scale) as u64).clamp(1, args.secret_count))
        .collect()
}

/// Preloads all but the appended secrets, and returns each channel's head.
fn preload_channels(
    store: &Store,
    secret_count: u64,
    append_counts: &[u64],
) -> anyhow::Result<Vec<HistoryHead>> {
    let preload_channel = |(slot, append_count): (usize, &u64)| {
        let slot = u32::try_from(slot)?;
        let preload_count = secret_count - append_count;
        let mut previous = HistoryHead::default();
        while previous.count < preload_count {
            let end = preload_count.min(previous.count + PRELOAD_CHUNK_SIZE);
            let entries = generate_entries(slot, previous.count..end);
            let chunk = HashedChunk::new(HistoryChunk { previous, entries });
            store.preload_history(slot, &chunk)?;
            previous = chunk.get_end_head();
        }
        Ok(previous)
    };
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(PRELOAD_THREAD_COUNT)
        .build()?;
    let channels = append_counts.par_iter().enumerate().with_max_len(1);
    pool.install(|| channels.map(preload_channel).collect())
}

/// Commits the remaining secrets in random channel order. Returns the rate, including the time
/// to move them from the journal into their final layout.
fn append_interleaved(
    store: &Store,
    mut heads: Vec<HistoryHead>,
    append_counts: &[u64],
) -> anyhow::Result<f64> {
    let mut slots: Vec<u32> = (0..)
        .zip(append_counts)
        .flat_map(|(slot, &count)| (0..count).map(move |_| slot))
        .collect();
    slots.shuffle(&mut rand::rng());
    let started_at = Instant::now();
    for group in slots.chunks(APPENDS_PER_COMMIT) {
        let mut batch = Batch::default();
        for &slot in group {
            let previous = heads[slot as usize];
            let entry = generate_entries(slot, previous.count..previous.count + 1).remove(0);
            heads[slot as usize] = previous.append(&entry);
            batch.append_history(slot, previous, entry);
        }
        store.commit(batch)?;
    }
    store.flush_history()?;
    Ok(slots.len() as f64 / started_at.elapsed().as_secs_f64())
}

struct LookupResults {
    /// Ascending.
    latencies_us: Vec<f64>,
    max_read_count: Option<u64>,
    disk_bytes: Option<u64>,
}

/// Looks up random secrets, each after evicting its files from the page cache.
fn measure_lookups(store: &Store, directory: &Path, args: &Args) -> anyhow::Result<LookupResults> {
    let mut rng = rand::rng();
    let io_probe = probes::IoProbe::open();
    let mut results = LookupResults {
        latencies_us: Vec::new(),
        max_read_count: None,
        disk_bytes: None,
    };
    for _ in 0..LOOKUP_COUNT {
        let slot = rng.random_range(0..args.channel_count);
        let number = rng.random_range(0..args.secret_count);
        probes::evict_file(&directory.join(format!("history/{slot}.secrets")))?;
        probes::evict_file(&directory.join("history/index.db"))?;
        let before = io_probe.read_counters();
        let started_at = Instant::now();
        let secret = store.read_secret(slot, number)?;
        let latency = started_at.elapsed();
        if let Some((before, after)) = before.zip(io_probe.read_counters()) {
            // The probe's own first read is counted too.
            let read_count = (after.read_count - before.read_count).saturating_sub(1);
            results.max_read_count = results.max_read_count.max(Some(read_count));
            *results.disk_bytes.get_or_insert(0) += after.disk_bytes - before.disk_bytes;
        }
        results.latencies_us.push(latency.as_secs_f64() * 1e6);
        ensure!(
            secret == Some(generate_entries(slot, number..number + 1)[0].secret),
            "secret {number} of channel {slot} is missing or wrong"
        );
    }
    results.latencies_us.sort_by(f64::total_cmp);
    Ok(results)
}

/// Returns independent pseudorandom secrets that depend only on `slot` and their numbers.
fn generate_entries(slot: u32, numbers: Range<u64>) -> Vec<HistoryEntry> {
    let mut stream = blake3::Hasher::new()
        .update(&slot.to_le_bytes())
        .finalize_xof();
    stream.set_position(numbers.start * 32);
    let mut secrets = vec![[0; 32]; numbers.count()];
    stream.fill(secrets.as_flattened_mut());
    secrets
        .into_iter()
        .map(|secret| HistoryEntry {
            secret,
            htlcs: Vec::new(),
        })
        .collect()
}
