//! A breach whose HTLCs no single voter knows, and one of which none does.

use std::sync::Arc;

use bitcoin::Transaction;
use lnquorum_client::{Client, ClosedRecords, SignedClose};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig};
use lnquorum_onchain::{Backend, ChannelRecord, OnChain, OnChainConfig, OnChainError};
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse};
use lnquorum_protocol::spend::SpendRequest;
use lnquorum_protocol::{Cluster, Limits, Slot, VoterIndex};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;

use super::breach::{confirm_breach, revoke_saved_commitment};
use super::scenario::*;

/// By voter, the only forward whose HTLC record it returns.
const KNOWN_FORWARDS: [TestForward; 3] = [INCOMING_PAID, OFFERED_PAID, OFFERED_UNPAID];

struct PartialHistoryBackend(Client);

#[async_trait::async_trait]
impl Backend for PartialHistoryBackend {
    fn get_cluster(&self) -> &Cluster {
        Backend::get_cluster(&self.0)
    }

    fn get_limits(&self) -> Limits {
        Backend::get_limits(&self.0)
    }

    async fn sign_spend(&self, request: SpendRequest) -> Result<Transaction, OnChainError> {
        Backend::sign_spend(&self.0, request).await
    }

    async fn force_close(&self, slot: Slot) -> Result<SignedClose, OnChainError> {
        Backend::force_close(&self.0, slot).await
    }

    async fn read_record(&self, slot: Slot) -> Result<ChannelRecord, OnChainError> {
        Backend::read_record(&self.0, slot).await
    }

    async fn record_close(&self, slot: Slot) -> Result<ClosedRecords, OnChainError> {
        Backend::record_close(&self.0, slot).await
    }

    async fn request_history(
        &self,
        voter: VoterIndex,
        request: HistoryRequest,
    ) -> Result<HistoryResponse, OnChainError> {
        let known_sat = (KNOWN_FORWARDS.get(usize::from(voter))).map(TestForward::get_first_sat);
        let mut response = Backend::request_history(&self.0, voter, request).await?;
        match &mut response {
            HistoryResponse::Htlcs { htlcs, .. } => {
                htlcs.retain(|htlc| Some(htlc.amount_sat) == known_sat)
            }
            HistoryResponse::Chunk(chunk) => chunk.entries[0].htlcs.clear(),
            _ => {}
        }
        Ok(response)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn penalties_use_the_htlcs_of_all_voters_and_need_none_for_a_second_level_output() {
    let mut scenario = Scenario::start(|_| {}).await;
    revoke_saved_commitment(&mut scenario).await;
    let slot = scenario
        .control
        .show_channel(scenario.first.id)
        .await
        .unwrap()
        .slot;
    let directory = scenario
        .cluster
        .load_coordinator(Name::Watchtower(0))
        .unwrap();
    let backend = PartialHistoryBackend(Client::connect(&directory).await.unwrap());
    // The node reports no HTLC before the voters have certified its last step.
    wait_until("a certified state without HTLCs", async || {
        let record = backend.read_record(slot).await.ok()?;
        record
            .state
            .channel
            .as_ref()?
            .htlcs
            .is_empty()
            .then_some(())
    })
    .await;
    scenario.cluster.kill(Process::Node);
    let (breach, _) = confirm_breach(&scenario).await;
    let record = wait_until("the record", async || backend.read_record(slot).await.ok()).await;
    let chain_tracker = ChainTracker::start(
        scenario.ledger.get_rpc().clone(),
        ChainTrackerConfig::default(),
    );
    let (onchain, _) = OnChain::start(
        Arc::new(backend),
        chain_tracker,
        OnChainConfig::for_recovery(),
    );
    onchain.update_records([record]);
    for forward in KNOWN_FORWARDS {
        scenario
            .wait_for_claim(&breach, forward.get_first_sat())
            .await;
    }
    scenario
        .mine_to_offset(INCOMING_UNPAID.expiry_offset + 50)
        .await;

    let value_sat = INCOMING_UNPAID.get_first_sat();
    let unexplained = find_output(&breach, value_sat);
    assert!(scenario.get_spend(unexplained).await.is_none());
    assert_eq!(scenario.claim_as_peer(scenario.first).await, 1);
    scenario.mine(1).await;
    let second_level = scenario.wait_for_spend(unexplained).await;
    scenario
        .wait_for_claim(&second_level.transaction, value_sat)
        .await;
}
