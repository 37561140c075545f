//! Gives the resolver its states, preimages and secrets, and logs its events.

use std::time::Duration;

use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, ClientError};
use lnquorum_ledger::ChainTracker;
use lnquorum_onchain::{ChannelRecord, OnChain, OnChainEvent};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Backing, HtlcPreimage, IncomingHtlcId, Slot};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::Service;
use super::events::EventLog;
use crate::proto;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Stops the resolver when it is dropped, although open connections still have handles to it.
struct Supervisor {
    client: Client,
    chain_tracker: ChainTracker,
    onchain: OnChain,
    event_log: EventLog,
}

impl Service {
    /// Runs the resolver until another gateway replaces this one, whose states are then stale.
    pub(super) fn supervise_resolver(
        &self,
        events: mpsc::Receiver<OnChainEvent>,
    ) -> AbortOnDropHandle<()> {
        let supervisor = Supervisor {
            client: self.client.clone(),
            chain_tracker: self.chain_tracker.clone(),
            onchain: self.onchain.clone(),
            event_log: self.event_log.clone(),
        };
        supervisor.load_states();
        let receiver = self.receiver.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let run = async {
                tokio::join!(
                    supervisor.load_preimages(),
                    receiver.run(&supervisor.onchain),
                    supervisor.follow_blocks(),
                    super::refusals::report_refusals(&supervisor.client),
                    supervisor.onchain.follow_close_requests(&supervisor.client),
                    supervisor.onchain.follow_voter_outcomes(&supervisor.client),
                    supervisor.relay_events(events)
                )
            };
            tokio::select! {
                _ = run => {}
                () = supervisor.client.wait_until_fenced() => {}
            }
        }))
    }

    /// Gives `preimages` to the resolver, and records them on the voters.
    pub(super) async fn store_preimages(
        &self,
        slot: Slot,
        preimages: &[HtlcPreimage],
    ) -> Result<(), ClientError> {
        for item in preimages {
            self.add_preimage(slot, item.htlc_id, item.preimage);
        }
        self.client.record_preimages(slot, preimages).await
    }

    /// Gives `preimage` to the resolver. Its claim reveals it even if the call fails and is never
    /// repeated, so a background task repeats the record until the voters have it.
    fn add_preimage(&self, slot: Slot, htlc_id: Option<u64>, preimage: [u8; 32]) {
        if let Some(incoming_htlc_id) = htlc_id.map(|htlc_id| IncomingHtlcId { slot, htlc_id })
            && !(self.onchain).has_preimage(incoming_htlc_id, compute_payment_hash(&preimage))
        {
            self.client
                .record_preimage_if_unsettled(incoming_htlc_id, preimage);
        }
        self.onchain.add_preimage(slot, htlc_id, preimage);
    }

    /// Gives the resolver the secret of `revocation`, which a close can keep from being certified.
    pub(super) fn keep_remote_secret(
        &self,
        slot: Slot,
        revocation: &proto::ValidateCounterpartyRevocationRequest,
    ) {
        if let Ok(secret) = revocation.per_commitment_secret[..].try_into() {
            self.onchain.add_remote_secret(slot, secret);
        }
    }
}

impl Supervisor {
    fn load_states(&self) {
        let records = (self.client.list_states().into_iter()).map(|state| ChannelRecord {
            is_close_requested: self.client.has_close_request(state.slot),
            ..ChannelRecord::new(state)
        });
        (self.onchain.get_wallet()).reserve_certified_fundings(&self.client);
        self.onchain.update_records(records);
    }

    async fn load_preimages(&self) {
        while self.onchain.load_preimages(&self.client).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Loads the states at each new height, because a step continues after its call is cancelled.
    async fn follow_blocks(&self) {
        let (mut changes, mut loaded_height) = (self.chain_tracker.subscribe_changes(), None);
        while changes.changed().await.is_ok() {
            let height = self.chain_tracker.get_height();
            if std::mem::replace(&mut loaded_height, height) != height {
                self.load_states();
            }
        }
    }

    async fn relay_events(&self, mut events: mpsc::Receiver<OnChainEvent>) {
        while let Some(event) = events.recv().await {
            if let OnChainEvent::HtlcFulfilled {
                backing: Backing::Forward(incoming_htlc_id),
                preimage,
                ..
            } = event
            {
                // The resolver may have found the preimage before it had the incoming channel.
                self.onchain.add_preimage(
                    incoming_htlc_id.slot,
                    Some(incoming_htlc_id.htlc_id),
                    preimage,
                );
                self.client
                    .record_preimage_if_unsettled(incoming_htlc_id, preimage);
            }
            self.event_log.append_event(event);
        }
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.onchain.stop_resolver();
        self.event_log.end_streams();
    }
}
