//! Budgets as a caller of the client sees them. That caller never forgets an offer id or a preimage.

mod forwards;
mod maintenance;
mod restarts;

use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, TxOut, Txid};
use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, ClientError, MemoryLog};
use lnquorum_protocol::fee_outputs::FeeOutputPlan;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    Backing, Budget, Evidence, IncomingHtlcId, Limits, LocalUpdate, Operation, PaymentCircuit,
    RemoteUpdate, Update,
};
use tokio::time::sleep;

use crate::channel::TestChannel;
use crate::cluster::{HEIGHT, TestCluster, wait_until};

const AMOUNT_SAT: u64 = 30_000;
const PREIMAGE: [u8; 32] = [9; 32];
const OUTGOING_EXPIRY: u32 = HEIGHT + 100;
const INCOMING_EXPIRY: u32 = HEIGHT + 150;

/// A cluster with the default fee outputs, and two channels with one peer.
struct Fixture {
    cluster: TestCluster,
    log: Arc<MemoryLog>,
    incoming: TestChannel,
    outgoing: TestChannel,
}

/// An incoming HTLC with its circuit.
#[derive(Clone, Copy)]
struct Forward {
    incoming_htlc_id: IncomingHtlcId,
    circuit: PaymentCircuit,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with(Limits::default()).await
    }

    async fn start_with(limits: Limits) -> Self {
        let plan = FeeOutputPlan::default().scale_to_total(limits.fee_reserve_sat, &[]);
        Self::start_with_outputs(limits, plan.list_missing_values_sat(&[])).await
    }

    async fn start_with_outputs(limits: Limits, values_sat: Vec<u64>) -> Self {
        let (cluster, log) = (TestCluster::with_limits(2, limits), Arc::default());
        add_fee_outputs(&cluster, 0, values_sat);
        let client = cluster.start_node(&log).await;
        Self {
            incoming: TestChannel::open(&cluster, &client).await,
            outgoing: TestChannel::open(&cluster, &client).await,
            cluster,
            log,
        }
    }

    fn get_client(&self) -> &Client {
        &self.incoming.client
    }

    /// Replaces the node's process. A successor without the log is a standby on another host.
    async fn restart_node(&mut self, keeps_log: bool) {
        self.log = Arc::new(match keeps_log {
            true => self.log.take_snapshot(),
            false => MemoryLog::default(),
        });
        self.get_client().shut_down().await;
        let client = self.cluster.start_node(&self.log).await;
        for channel in [&mut self.incoming, &mut self.outgoing] {
            channel.client = client.clone();
            client.take_ownership(channel.slot).await.unwrap();
        }
    }

    /// Returns the next incoming HTLC's forward, and the step that holds and routes it.
    fn build_hold(&self, amount_sat: u64) -> (Forward, Vec<Operation>) {
        let (slot, amount_msat) = (self.incoming.slot, amount_sat * 1000);
        let htlc_id = (self.incoming.get_state().get_channel().unwrap()).next_remote_htlc_id;
        let circuit = PaymentCircuit {
            slot: self.outgoing.slot,
            offer_id: htlc_id,
            amount_msat,
            cltv_expiry: OUTGOING_EXPIRY,
        };
        let update = build_add(amount_msat, INCOMING_EXPIRY, ());
        let hold = self.incoming.build_hold_with(&[], vec![update]);
        let incoming_htlc_id = IncomingHtlcId { slot, htlc_id };
        let operations = vec![hold, Operation::RouteHtlc { htlc_id, circuit }];
        (
            Forward {
                incoming_htlc_id,
                circuit,
            },
            operations,
        )
    }

    /// Holds and routes an HTLC in one step, and acknowledges it. The peer owes its revocation.
    async fn hold_htlc(&self, amount_sat: u64) -> Forward {
        let (forward, operations) = self.build_hold(amount_sat);
        self.incoming.submit(operations, None).await.unwrap();
        acknowledge_updates(&self.incoming).await;
        forward
    }

    /// [`Self::hold_htlc`], and then the peer's revocation.
    async fn receive_htlc(&self, amount_sat: u64) -> Forward {
        let forward = self.hold_htlc(amount_sat).await;
        store_revocation(&self.incoming).await;
        forward
    }

    async fn offer_htlc(
        &self,
        Forward {
            incoming_htlc_id,
            circuit,
        }: Forward,
    ) -> Result<(), ClientError> {
        let funding = (circuit.offer_id, Backing::Forward(incoming_htlc_id));
        let update = build_add(circuit.amount_msat, circuit.cltv_expiry, funding);
        send_update(&self.outgoing, update).await
    }

    /// Has the next peer fulfill the offered `forward`, and fulfills its incoming HTLC.
    async fn fulfill_forward(
        &self,
        Forward {
            incoming_htlc_id,
            circuit,
        }: Forward,
    ) {
        let state = self.outgoing.get_state();
        let offered = state
            .get_channel()
            .unwrap()
            .find_offered_htlc(circuit.offer_id);
        receive_update(&self.outgoing, build_fulfill(offered.unwrap().htlc.id)).await;
        (send_update(&self.incoming, build_fulfill(incoming_htlc_id.htlc_id)).await).unwrap();
    }

    /// Cancels the offer id of `forward`, and signs the failure of its HTLC. The peer owes its revocation.
    async fn sign_failure(
        &self,
        Forward {
            incoming_htlc_id,
            circuit,
        }: Forward,
    ) {
        let cancellation = vec![Operation::CancelOfferId(circuit.offer_id)];
        self.outgoing.submit(cancellation, None).await.unwrap();
        let (htlc_id, evidence) = (incoming_htlc_id.htlc_id, Evidence::Certified);
        let unroute = vec![Operation::UnrouteHtlc { htlc_id, evidence }];
        self.incoming.submit(unroute, None).await.unwrap();
        (self
            .incoming
            .sign_remote(vec![Update::Fail { htlc_id }])
            .await)
            .unwrap();
    }

    async fn run_forward(&self, amount_sat: u64) {
        let forward = self.receive_htlc(amount_sat).await;
        self.offer_htlc(forward).await.unwrap();
        self.fulfill_forward(forward).await;
    }

    fn list_budgets(&self) -> Vec<Budget> {
        self.incoming.get_state().budgets.clone()
    }

    /// Waits until no state has a budget. Then requires that the peer can bind its whole quota, which is
    /// a quarter of the outputs.
    async fn assert_outputs_are_free(&self) {
        wait_until(|| self.list_budgets().is_empty()).await;
        let output_count = (self.cluster.ledger.outputs.lock().len() - 2) / 4 / 2 * 2;
        for _ in 0..output_count / 2 {
            self.receive_htlc(6_000).await;
        }
        let budgets = self.list_budgets().into_iter();
        assert_eq!(
            budgets.filter(|budget| budget.is_admitted).count(),
            output_count
        );
    }

    async fn mine_blocks(&self, block_count: u32) {
        *self.cluster.ledger.mined_count.lock() += block_count;
        sleep(Duration::from_secs(2)).await;
    }
}

/// Adds fee outputs of `values_sat` to the ledger, in a transaction that `seed` names.
fn add_fee_outputs(cluster: &TestCluster, seed: u8, values_sat: Vec<u64>) {
    let (txid, mut outputs) = (Txid::hash(&[seed]), cluster.ledger.outputs.lock());
    for (vout, value_sat) in (0..).zip(values_sat) {
        let output = TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: cluster.cluster.get_script(Account::FeeOutput).clone(),
        };
        outputs.insert(OutPoint { txid, vout }, output);
    }
}

fn build_add<F>(amount_msat: u64, cltv_expiry: u32, funding: F) -> Update<F> {
    Update::Add {
        amount_msat,
        payment_hash: compute_payment_hash(&PREIMAGE),
        cltv_expiry,
        funding,
    }
}

fn build_fulfill<F>(htlc_id: u64) -> Update<F> {
    let preimage = PREIMAGE;
    Update::Fulfill { htlc_id, preimage }
}

async fn acknowledge_updates(channel: &TestChannel) {
    channel.revoke_local().await.unwrap();
    channel.sign_remote(Vec::new()).await.unwrap();
}

async fn store_revocation(channel: &TestChannel) {
    let operations = vec![channel.build_peer_revocation()];
    channel.submit(operations, None).await.unwrap();
}

/// Makes our `update` irrevocable.
async fn send_update(channel: &TestChannel, update: LocalUpdate) -> Result<(), ClientError> {
    channel.sign_remote(vec![update]).await?;
    channel.store_secret_and_hold().await;
    channel.revoke_local().await.map(drop)
}

/// Makes the peer's `update` irrevocable.
async fn receive_update(channel: &TestChannel, update: RemoteUpdate) {
    let hold = channel.build_hold_with(&[], vec![update]);
    channel.submit(vec![hold], None).await.unwrap();
    acknowledge_updates(channel).await;
    store_revocation(channel).await;
}
