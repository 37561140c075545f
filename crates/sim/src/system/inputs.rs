//! Bad input that must cost nothing: false funding outpoints, oversized steps and random bytes.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::constants::genesis_block;
use bitcoin::hashes::Hash;
use bitcoin::{Network, OutPoint, Txid};
use lnquorum_client::Client;
use lnquorum_protocol::{
    CoordinatorSignature, MAX_STEP_BYTES, PAYMENT_SLOT, Request, SignedStep, Step, Transition,
    count_encoded_bytes,
};
use lnquorum_transport::MAX_FRAME_BYTES;
use rand::{Rng, RngExt};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::System;
use super::peers::PeerDriver;
use crate::scenario::Scenario;
use lnquorum_testkit::ledger::{Behavior, LedgerClient};
use lnquorum_testkit::peers::{Command, PeerOptions};
use lnquorum_testkit::script::Counterparty;

const OPENING_TIMEOUT: Duration = Duration::from_secs(3);

impl System {
    /// Has a new peer open a channel on an outpoint that is not its funding output, and then leave.
    pub async fn open_misfunded_channel(&self) {
        let simulation = &self.simulation;
        let genesis = OutPoint::new(genesis_block(Network::Regtest).txdata[0].compute_txid(), 0);
        let random_txid = Txid::from_byte_array(simulation.get_rng().random());
        let deposit = self.account.borrow().first_deposit;
        let faucet_input = (simulation.ledger.get_transaction(deposit.txid))
            .map_or(deposit, |report| {
                report.transaction.input[0].previous_output
            });
        let missing_output = OutPoint::new(deposit.txid, u16::MAX.into());
        let (outpoint, event) = simulation.choose(&[
            (genesis, "inputs/channels on the genesis output"),
            (genesis, "inputs/channels on the genesis output"),
            (
                OutPoint::new(random_txid, 0),
                "inputs/channels on an unknown transaction",
            ),
            (missing_output, "inputs/channels on a missing output"),
            (deposit, "inputs/channels on a deposit"),
            (faucet_input, "inputs/channels on a spent output"),
        ]);
        simulation.false_funding_outpoint.set(Some(outpoint));
        let process = simulation.stopped.child_token();
        let stranger = PeerDriver::start_with(
            simulation,
            &self.nodes,
            PeerOptions::new(!simulation.plan.seed),
            LedgerClient::with_fixed_faucet(outpoint),
            &process,
        );
        let _process_guard = process.drop_guard();
        let open_channel = async {
            // One request at a time, because all would name the same outpoint.
            let mut request_count = 0;
            while stranger.observed.borrow().funded_channels.is_empty() {
                simulation.sleep_between(300..=400).await;
                if stranger.observed.borrow().failed_open_ids.len() == request_count {
                    request_count += 1;
                    stranger.send_command(Command::OpenChannel {
                        peer_index: 0,
                        request_id: 0,
                        funding_sat: 1_000_000,
                        push_msat: 0,
                    });
                }
            }
            simulation.count_event("inputs/channels on a false outpoint");
            simulation.count_event(event);
        };
        // The node accepts a spent or missing output only while its transaction looks unconfirmed.
        let hides_transaction = [missing_output, faucet_input].contains(&outpoint);
        let (ledger, method) = (&simulation.ledger, "getrawtransaction");
        if hides_transaction {
            let behavior = Behavior::clone(&ledger.get_behavior());
            let message = "No such mempool or blockchain transaction. Use gettransaction";
            ledger.set_behavior(behavior.with_error(method, -5, message));
        }
        timeout(OPENING_TIMEOUT, open_channel).await.ok();
        if hides_transaction {
            let mut behavior = Behavior::clone(&ledger.get_behavior());
            behavior.errors.remove(method);
            ledger.set_behavior(behavior);
        }
    }

    /// Sends random bytes to the node's peer port.
    pub async fn send_random_bytes(&self) {
        let simulation = &self.simulation;
        simulation.count_event("inputs/random bytes on the peer port");
        let mut bytes = vec![0; simulation.choose(&[1, 50, 116, 70_000])];
        simulation.get_rng().fill_bytes(&mut bytes);
        if let Some(mut stream) = self.nodes.connect_peer(0) {
            stream.write_all(&bytes).await.ok();
            simulation.sleep_between(10..=5_000).await;
        }
    }

    /// Proposes, with the node's key, an `Open` that is valid but for its size, and reads it back.
    pub async fn propose_oversized_step(&self, client: Client) -> Option<()> {
        let (simulation, cluster) = (&self.simulation, &self.simulation.keys.cluster);
        let mut states = client.list_states().into_iter();
        let slot =
            (states.rfind(|state| state.channel.is_none() && state.slot != PAYMENT_SLOT))?.slot;
        let parent = client.read_record(slot).await.ok()?.certified?;
        let build_request = |padding_count| {
            let operations = vec![Counterparty::build_padded_opening(
                &parent.state,
                padding_count,
            )];
            let parent = Some((&*parent.state, parent.certificate.header.state));
            let settings = &cluster.manifest().settings;
            let header =
                (Transition::compute(cluster, settings, slot, parent, &operations).ok()?).header;
            let signature = CoordinatorSignature {
                key: simulation.keys.node.public_identity(),
                attestation: simulation.keys.node.attest(&cluster.hash_request(&header)),
            };
            let step = Step { header, operations };
            Some(Request::Propose {
                step: Arc::new(SignedStep { step, signature }),
                outputs: None,
                statements: Arc::default(),
                decision: None,
            })
        };
        let free_bytes = MAX_FRAME_BYTES - count_encoded_bytes(&vec![(0u64, build_request(0)?)]);
        let padding_bytes = if simulation.draw_bool_for(Scenario::FullFrame, 0.15) {
            free_bytes
        } else {
            MAX_STEP_BYTES
        };
        let request = build_request(padding_bytes / Counterparty::PADDING_ITEM_BYTES)?;
        simulation.count_event("inputs/oversized steps");
        let voter = simulation.draw_range(simulation.plan.list_voters());
        let response = client.request(voter, request).await;
        tracing::debug!(
            voter,
            slot,
            "oversized step: {:.150}",
            format!("{response:?}")
        );
        Some(())
    }
}
