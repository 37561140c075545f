//! A commitment of the peer that the voters have only as an uncertified step.

use std::sync::Arc;

use async_trait::async_trait;
use bitcoin::Transaction;
use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, ClosedRecords, SignedClose};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig};
use lnquorum_onchain::{
    Backend, ChannelRecord, OnChain, OnChainConfig, OnChainError, OnChainEvent,
};
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse};
use lnquorum_protocol::spend::{Account, SpendRequest};
use lnquorum_protocol::{
    Backing, CertifiedState, Cluster, CoordinatorSignature, Limits, LocalUpdate, OfferId,
    Operation, SignedStep, Slot, Step, StepHeader, Update, VoterIndex,
};
use lnquorum_setup::{CoordinatorDirectory, Name};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, Misbehavior, PeerSeed, Resolution};
use lnquorum_voter::IRREVOCABLE_DEPTH;

use super::scenario::*;
use crate::node::fixture::Fixture;

/// Signs with the real cluster, but reports `record` instead of the voters' latest.
struct FixedRecordBackend {
    client: Client,
    record: ChannelRecord,
}

#[async_trait]
impl Backend for FixedRecordBackend {
    fn get_cluster(&self) -> &Cluster {
        self.client.get_cluster()
    }

    fn get_limits(&self) -> Limits {
        self.client.get_limits()
    }

    async fn sign_spend(&self, request: SpendRequest) -> Result<Transaction, OnChainError> {
        Backend::sign_spend(&self.client, request).await
    }

    async fn force_close(&self, slot: Slot) -> Result<SignedClose, OnChainError> {
        Backend::force_close(&self.client, slot).await
    }

    async fn read_record(&self, _: Slot) -> Result<ChannelRecord, OnChainError> {
        Ok(self.record.clone())
    }

    async fn record_close(&self, slot: Slot) -> Result<ClosedRecords, OnChainError> {
        Backend::record_close(&self.client, slot).await
    }

    async fn request_history(
        &self,
        voter: VoterIndex,
        request: HistoryRequest,
    ) -> Result<HistoryResponse, OnChainError> {
        Backend::request_history(&self.client, voter, request).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_htlc_that_only_a_pending_step_has_is_claimed() {
    let mut scenario = Scenario::start(|_| {}).await;
    let directory = scenario
        .cluster
        .load_coordinator(Name::Watchtower(0))
        .unwrap();
    let client = Client::connect(&directory).await.unwrap();
    let slot = scenario
        .wait_for_channel(scenario.first, |_| true)
        .await
        .slot;
    let parent = wait_until("the record", async || {
        client.read_record(slot).await.ok()?.certified
    })
    .await;

    let hidden = TestForward {
        payment_id: 6,
        outgoing_sat: 23_000,
        ..OFFERED_UNPAID
    };
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Misbehave(Misbehavior::WithholdRevocation),
        )
        .await;
    scenario.send_forward(hidden, Resolution::Hold).await;
    scenario.wait_for_peer_htlc_count(scenario.first, 5).await;
    scenario.cluster.kill(Process::Node);
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Broadcast(CommitmentChoice::Latest),
        )
        .await;
    let closing = scenario.confirm_closing(scenario.first).await;
    scenario.mine_to_offset(hidden.expiry_offset).await;

    let record = ChannelRecord::new(parent.state.clone());
    let wallet_scripts = vec![scenario.wallet_script.clone()];
    let chain_tracker = ChainTracker::start(
        scenario.ledger.get_rpc().clone(),
        ChainTrackerConfig {
            wallet_scripts,
            ..ChainTrackerConfig::default()
        },
    );
    let (onchain, _) = OnChain::start(
        Arc::new(FixedRecordBackend {
            client,
            record: record.clone(),
        }),
        chain_tracker,
        OnChainConfig::for_watchtower(),
    );
    onchain.update_records([record.clone()]);
    scenario
        .wait_for_claim(&closing, OFFERED_UNPAID.outgoing_sat)
        .await;
    assert_eq!(
        wait_until("a status", async || onchain.get_resolution(slot))
            .await
            .unknown_output_count,
        1
    );
    assert!(
        scenario
            .get_spend(find_output(&closing, hidden.outgoing_sat))
            .await
            .is_none()
    );

    let addition = Update::Add {
        amount_msat: hidden.outgoing_sat * 1000,
        payment_hash: compute_payment_hash(
            &PeerSeed::new(PEER_SEED).derive_preimage(hidden.payment_id),
        ),
        cltv_expiry: scenario.base_height + hidden.expiry_offset,
        funding: (0, Backing::DailyLimit),
    };
    onchain.update_records([ChannelRecord {
        pending_steps: vec![build_pending_step(&directory, &parent, addition)],
        ..record
    }]);
    scenario.wait_for_claim(&closing, hidden.outgoing_sat).await;
}

/// A node that starts long after a close can finish the pending step after the resolver's final pass.
#[tokio::test(flavor = "multi_thread")]
async fn an_htlc_that_appears_after_the_final_pass_is_reported_as_failed() {
    const TICKET: OfferId = 7;
    let fixture = Fixture::start().await;
    let slot = fixture.wait_until_idle(fixture.outgoing, 0).await.slot;
    let close = format!("channel close {}", fixture.outgoing);
    fixture.run_command(&close).await.unwrap();
    fixture.wait_for_closing(fixture.outgoing).await;
    let height = fixture.ledger.mine(2 * IRREVOCABLE_DEPTH).await.unwrap();

    let client = fixture.connect_watchtower().await;
    let parent = wait_until("the record", async || {
        client.read_record(slot).await.ok()?.certified
    })
    .await;
    let config = ChainTrackerConfig::for_accounts(client.cluster(), &Account::ALL);
    let follower = ChainTracker::start(fixture.ledger.get_rpc().clone(), config);
    let (onchain, mut events) =
        OnChain::start(Arc::new(client), follower, OnChainConfig::for_watchtower());
    onchain.update_state(parent.state.clone());
    wait_until("the final pass", async || {
        (onchain.get_resolution(slot)).filter(|status| status.is_resolved)
    })
    .await;

    let addition = Update::Add {
        amount_msat: 23_000_000,
        payment_hash: [1; 32],
        cltv_expiry: height,
        funding: (TICKET, Backing::DailyLimit),
    };
    let directory = (fixture.cluster.load_coordinator(Name::Watchtower(0))).unwrap();
    onchain.update_records([ChannelRecord {
        pending_steps: vec![build_pending_step(&directory, &parent, addition)],
        ..ChannelRecord::new(parent.state.clone())
    }]);
    wait_until("the failure of the HTLC", async || {
        std::iter::from_fn(|| events.try_recv().ok()).find(|event| {
            matches!(
                event,
                OnChainEvent::HtlcFailed {
                    offer_id: TICKET,
                    ..
                }
            )
        })
    })
    .await;
}

/// Returns the step after `parent` that signs the peer's commitment with `update`. Its signature is invalid.
fn build_pending_step(
    directory: &CoordinatorDirectory,
    parent: &CertifiedState,
    update: LocalUpdate,
) -> Arc<SignedStep> {
    let number = parent.state.channel.as_ref().unwrap().next_remote_number;
    let step = Step {
        header: StepHeader {
            sequence: parent.state.sequence + 1,
            ..parent.certificate.header
        },
        operations: vec![Operation::SignRemote {
            number,
            updates: vec![update],
            dropped_htlc_ids: Vec::new(),
        }],
    };
    let signature = CoordinatorSignature {
        key: directory.manifest.settings.node_key,
        attestation: directory.identity.attest(&[0; 32]),
    };
    Arc::new(SignedStep { step, signature })
}
