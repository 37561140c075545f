//! Silence and recovery on an in-memory link. All durations are simulated, so they are exact.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::redial::race_attempts;
use crate::{ConnectError, Connection, Limits};

/// The largest TLS record, which is decrypted only when it is complete.
const RECORD_BYTES: usize = 16 << 10;

/// The conditions of the direction from the remote side to the local one.
#[derive(Clone, Copy, Default)]
struct Conditions {
    delay: Duration,
    /// Added to every third record.
    jitter: Duration,
    time_per_byte: Duration,
    is_partitioned: bool,
}

struct TestLink {
    local: Connection,
    remote: Connection,
    conditions: Arc<Mutex<Conditions>>,
}

fn start_connection(stream: DuplexStream) -> Connection {
    Connection::start(
        stream,
        Arc::default(),
        [0; 32],
        CancellationToken::new(),
        Limits::default(),
    )
}

/// The local side's bytes are never read, as if one large frame filled that direction.
fn start_link(conditions: Conditions) -> TestLink {
    let ((local, mut output), (remote, mut input)) = (duplex(RECORD_BYTES), duplex(RECORD_BYTES));
    let conditions = Arc::new(Mutex::new(conditions));
    let (record_sender, mut records) = mpsc::unbounded_channel();
    let shared = conditions.clone();
    tokio::spawn(async move {
        for index in 0u32.. {
            let mut record = Vec::with_capacity(RECORD_BYTES);
            if input.read_buf(&mut record).await.unwrap() == 0 {
                return;
            }
            let conditions = *shared.lock();
            sleep(conditions.time_per_byte * record.len() as u32).await;
            let delay = conditions.delay + conditions.jitter * u32::from(index % 3 == 0);
            record_sender.send((Instant::now() + delay, record)).ok();
        }
    });
    let shared = conditions.clone();
    tokio::spawn(async move {
        while let Some((due_at, record)) = records.recv().await {
            sleep_until(due_at).await;
            while shared.lock().is_partitioned {
                sleep(Duration::from_millis(1)).await;
            }
            output.write_all(&record).await.ok();
        }
    });
    TestLink {
        local: start_connection(local),
        remote: start_connection(remote),
        conditions,
    }
}

async fn read_frames(mut connection: Connection) {
    while connection.receiver.receive().await.is_ok() {}
}

/// Reads `connection` in the background, and returns whether it is silent.
fn watch_silence(connection: Connection) -> watch::Receiver<bool> {
    let silence = connection.receiver.subscribe_silence();
    tokio::spawn(read_frames(connection));
    silence
}

#[tokio::test(start_paused = true)]
async fn partition_is_detected_within_a_second_and_ends_at_once() {
    let link = start_link(Conditions::default());
    let mut silence = watch_silence(link.local);
    for offset_ms in (0..300).step_by(37) {
        sleep(Duration::from_millis(offset_ms)).await;
        for (is_partitioned, limit_ms) in [(true, 750), (false, 2)] {
            link.conditions.lock().is_partitioned = is_partitioned;
            let start = Instant::now();
            let change = silence.wait_for(|is_silent| *is_silent == is_partitioned);
            change.await.unwrap();
            assert!(start.elapsed() <= Duration::from_millis(limit_ms));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_link_with_jitter_and_large_frames_is_never_silent() {
    let link = start_link(Conditions::default());
    let local_sender = link.local.sender.clone();
    let mut silence = watch_silence(link.local);
    sleep(Duration::from_secs(1)).await;
    // The link turns slow at once, and carries 1 Mbit/s.
    *link.conditions.lock() = Conditions {
        delay: Duration::from_millis(300),
        jitter: Duration::from_millis(300),
        time_per_byte: Duration::from_micros(8),
        is_partitioned: false,
    };
    sleep(Duration::from_secs(10)).await;
    for sender in [&local_sender, &link.remote.sender] {
        sender.try_send(&vec![1; 4 << 20]).unwrap();
    }
    let change = timeout(Duration::from_secs(60), silence.changed()).await;
    assert!(change.is_err(), "the link was silent, or closed");
}

#[tokio::test(start_paused = true)]
async fn stall_of_the_reader_is_no_silence() {
    let link = start_link(Conditions::default());
    let silence = watch_silence(link.local);
    sleep(Duration::from_secs(1)).await;
    // A process that is resumed can see its expired timers before its readable sockets.
    link.conditions.lock().is_partitioned = true;
    tokio::time::advance(Duration::from_secs(10)).await;
    sleep(Duration::from_millis(10)).await;
    link.conditions.lock().is_partitioned = false;
    sleep(Duration::from_secs(1)).await;
    assert!(!silence.has_changed().unwrap());
}

#[tokio::test(start_paused = true)]
async fn silent_connection_is_replaced_when_the_partition_heals() {
    let old = start_link(Conditions::default());
    // The old connection stays in its retransmission backoff.
    old.conditions.lock().is_partitioned = true;
    let (old_sender, healed_at) = (
        old.local.sender.clone(),
        Instant::now() + Duration::from_millis(7_100),
    );
    let send_syn = move || async move {
        match Instant::now() < healed_at {
            true => std::future::pending().await,
            false => io::Result::Ok(duplex(RECORD_BYTES).0),
        }
    };
    let dial = || async {
        let attempts = timeout(Limits::default().handshake_timeout, race_attempts(send_syn));
        let stream = attempts.await.map_err(|_| ConnectError::Timeout)??;
        Ok(start_connection(stream))
    };
    let replacement = old.local.serve_until_replaced(read_frames, dial).await;
    assert!(replacement.is_some() && old_sender.is_closed());
    assert!(healed_at.elapsed() <= Duration::from_millis(250));
}

#[tokio::test(start_paused = true)]
async fn connection_that_is_heard_again_is_kept() {
    let link = start_link(Conditions::default());
    link.conditions.lock().is_partitioned = true;
    let dial = || async {
        sleep(Duration::from_secs(2)).await;
        Ok(start_connection(duplex(RECORD_BYTES).0))
    };
    let serving = tokio::spawn(link.local.serve_until_replaced(read_frames, dial));
    sleep(Duration::from_secs(2)).await;
    link.conditions.lock().is_partitioned = false;
    assert!(timeout(Duration::from_secs(60), serving).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn slow_heartbeats_keep_a_connection_until_they_stop() {
    let (local, remote) = duplex(1 << 20);
    let (mut local, remote) = (start_connection(local), start_connection(remote));
    let silence = local.receiver.subscribe_silence();
    local.sender.set_slow_heartbeats(true);
    remote.sender.set_slow_heartbeats(true);
    let result = timeout(Duration::from_secs(200), local.receiver.receive()).await;
    assert!(result.is_err() && !silence.has_changed().unwrap());

    let (stream, mut raw) = duplex(1 << 20);
    let (mut local, started_at) = (start_connection(stream), Instant::now());
    local.sender.set_slow_heartbeats(true);
    assert!(local.receiver.receive().await.is_err());
    assert_eq!(started_at.elapsed(), Duration::from_secs(35));
    drop(local);
    assert_eq!(raw.read_to_end(&mut Vec::new()).await.unwrap(), 5);
}
