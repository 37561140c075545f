//! Checks that service has returned after the faults: a forward reaches every peer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::BenchError;
use super::load::settle_channels;
use super::session::{IDLE_TIMEOUT, Session};

/// Longer than a peer takes to replace a half-open connection.
const PROBE_TIMEOUT: Duration = Duration::from_secs(40);
/// The forwards come from this many channels. A peer that sends would notice a half-open connection.
const SOURCE_COUNT: usize = 16;
const FORWARD_COUNT_PER_SOURCE: usize = 4;

/// Sends an untimed forward, which the peer fails, to one open channel of each of `peer_count` peers.
/// A channel that none reaches counts as failed.
pub async fn probe_peers(session: &mut Session, peer_count: u32) -> Result<(), BenchError> {
    let usable_channels = session.list_channels(|_, state| {
        state.is_open() && (state.snapshot.as_ref()).is_some_and(|snapshot| snapshot.is_usable)
    });
    let has_liquidity = |channel: &u32| session.generator.has_liquidity(*channel);
    let sources = usable_channels
        .iter()
        .filter(|channel| has_liquidity(channel).0);
    let sources = Vec::from_iter(sources.copied().take(SOURCE_COUNT));
    let by_peer = usable_channels
        .iter()
        .filter(|channel| has_liquidity(channel).1)
        .map(|channel| (channel % peer_count, *channel));
    let mut targets = Vec::from_iter(BTreeMap::from_iter(by_peer).into_values());
    let mut deadline = Instant::now() + PROBE_TIMEOUT;
    while !sources.is_empty() && !targets.is_empty() && Instant::now() < deadline {
        // The history check reports these forwards as stuck, and no batch waits for them.
        let stuck_count = session.generator.get_active_count();
        let mut has_timed_out = false;
        let (first_index, target_count) = (
            session.generator.get_history().forwards.len(),
            targets.len(),
        );
        for batch in targets.chunks(sources.len() * FORWARD_COUNT_PER_SOURCE) {
            for (source, target) in sources.iter().cycle().zip(batch) {
                session.generator.start_probe((*source, *target));
            }
            let count_active = |session: &Session| {
                session
                    .generator
                    .get_active_count()
                    .saturating_sub(stuck_count)
            };
            has_timed_out = session.wait_for_zero(IDLE_TIMEOUT, count_active).await? > 0;
            if has_timed_out {
                break;
            }
        }
        settle_channels(session).await?;
        let mut forwards = session.generator.get_history().forwards[first_index..].iter();
        targets.retain(|_| {
            !forwards
                .next()
                .is_some_and(|forward| forward.is_forwarded())
        });
        if targets.len() < target_count && !has_timed_out {
            deadline = Instant::now() + PROBE_TIMEOUT;
        }
    }
    for channel in targets {
        let reason =
            format!("no forward reached it within {PROBE_TIMEOUT:?} after all faults ended");
        session.channels[channel as usize]
            .failure
            .get_or_insert(reason);
    }
    Ok(())
}
