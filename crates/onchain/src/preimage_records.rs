//! Gives the voters the preimages that a watchtower finds in certified states. Their records prove that
//! each was known in time: to other watchtowers, and to this one if it loses its file of claimable HTLCs.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use lnquorum_channel::Side;
use lnquorum_client::Client;
use lnquorum_protocol::{HtlcPreimage, Slot};

use crate::scheduler::Scheduler;

/// Records each preimage whose HTLC outlasts it by `interval`, so a timely removal costs no request.
pub(super) async fn record_lasting_preimages(
    client: &Client,
    scheduler: &Scheduler,
    interval: Duration,
) -> Infallible {
    let (mut previous, mut recorded) = (BTreeSet::new(), BTreeSet::new());
    loop {
        tokio::time::sleep(interval).await;
        let current = list_claimable_preimages(scheduler);
        recorded.retain(|item| current.contains(item));
        let due = (current.intersection(&previous)).filter(|item| !recorded.contains(*item));
        let requests = Vec::from_iter(due.map(|&(slot, preimage)| async move {
            let result = client.record_preimages(slot, &[preimage]).await;
            result.is_ok().then_some((slot, preimage))
        }));
        recorded.extend(join_all(requests).await.into_iter().flatten());
        previous = current;
    }
}

/// Lists only HTLCs that a certified state routes or fulfills, so that a record accepts no other one.
fn list_claimable_preimages(scheduler: &Scheduler) -> BTreeSet<(Slot, HtlcPreimage)> {
    let claimable_htlcs = scheduler.claimable_htlcs.lock().clone();
    let mut listed = BTreeSet::new();
    for (slot, claimable) in claimable_htlcs {
        let (record, preimages) = (
            scheduler.get_record(slot),
            scheduler.collect_preimages(slot),
        );
        let Some(channel) = record
            .as_ref()
            .and_then(|record| record.state.channel.as_ref())
        else {
            continue;
        };
        listed.extend(claimable.htlcs.iter().filter_map(|htlc| {
            let live = (channel.find_htlc(Side::Remote, htlc.id))
                .filter(|live| live.get_circuit().is_some() || live.is_fulfilled())?;
            let (htlc_id, preimage) = (Some(htlc.id), preimages.find_preimage(&live.htlc)?);
            Some((slot, HtlcPreimage { htlc_id, preimage }))
        }));
    }
    listed
}
