//! Measures full channel updates on one `vls-core` thread, with and without its `redb` store.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use lightning_signer::bitcoin::Network;
use lightning_signer::bitcoin::secp256k1::{PublicKey, Secp256k1, SecretKey};
use lightning_signer::lightning::ln::chan_utils::build_commitment_secret;
use lightning_signer::lightning::types::payment::PaymentHash;
use lightning_signer::node::{Node, NodeConfig, NodeServices};
use lightning_signer::persist::{DummyPersister, Persist};
use lightning_signer::policy::simple_validator::SimpleValidatorFactory;
use lightning_signer::signer::ClockStartingTimeFactory;
use lightning_signer::tx::tx::HTLCInfo2;
use lightning_signer::util::INITIAL_COMMITMENT_NUMBER;
use lightning_signer::util::clock::StandardClock;
use lightning_signer::util::status::Status;
use lightning_signer::util::test_utils::{
    TestChannelContext, TestNodeContext, channel_commitment, counterparty_sign_holder_commitment,
    fund_test_channel,
};
use vls_persist::kvv::redb::RedbKVVStore;
use vls_persist::kvv::{JsonFormat, KVVPersister};

const CHANNEL_VALUE_SAT: u64 = 3_000_000;
const HTLC_VALUE_SAT: u64 = 10_000;
const FEE_SAT: u64 = 2_000;
const FEERATE_PER_KW: u32 = 1_000;
const WARMUP_UPDATE_COUNT: u64 = 100;
const MEASURED_UPDATE_COUNT: u64 = 2_000;

fn main() -> Result<()> {
    // The system's temporary directory may be a tmpfs, where `fsync` is free.
    let store_directory = tempfile::tempdir_in(".").context("cannot create the store directory")?;
    let store = RedbKVVStore::new(store_directory.path());
    measure_updates("redb", Arc::new(KVVPersister(store, JsonFormat)))?;
    measure_updates("no store", Arc::new(DummyPersister))
}

fn measure_updates(label: &str, persister: Arc<dyn Persist>) -> Result<()> {
    let signer = Signer::open_channel(persister)?;
    let mut latencies = (1..=WARMUP_UPDATE_COUNT + MEASURED_UPDATE_COUNT)
        .map(|number| signer.run_update(number))
        .collect::<Result<Vec<_>>>()?
        .split_off(WARMUP_UPDATE_COUNT as usize);
    latencies.sort();
    let total_duration: Duration = latencies.iter().sum();
    println!(
        "{label}: {:.0} updates/s, p50 {:.2?}, p99 {:.2?}",
        latencies.len() as f64 / total_duration.as_secs_f64(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
    );
    Ok(())
}

/// A VLS node with one funded channel.
struct Signer {
    node: TestNodeContext,
    channel: TestChannelContext,
    /// Two approved outgoing HTLCs, present in every commitment after commitment 0.
    htlcs: Vec<HTLCInfo2>,
}

impl Signer {
    fn open_channel(persister: Arc<dyn Persist>) -> Result<Self> {
        let config = NodeConfig::new(Network::Regtest);
        let services = NodeServices {
            validator_factory: Arc::new(SimpleValidatorFactory::new()),
            starting_time_factory: ClockStartingTimeFactory::new(),
            persister: persister.clone(),
            clock: Arc::new(StandardClock()),
            trusted_oracle_pubkeys: vec![],
        };
        let node = Arc::new(Node::new(config, &[7; 32], vec![], services));
        let node_id = node.get_id();
        persister
            .new_node(&node_id, &config, &node.get_state())
            .and_then(|()| persister.new_tracker(&node_id, &node.get_tracker()))
            .map_err(|error| anyhow!("cannot store the node: {error:?}"))?;
        let node = TestNodeContext {
            node,
            secp_ctx: Secp256k1::signing_only(),
        };
        let channel = fund_test_channel(&node, CHANNEL_VALUE_SAT);

        let (_, point) = derive_peer_keypair(0)?;
        node.node
            .with_channel(&channel.channel_id, |channel| {
                let balance_sat = CHANNEL_VALUE_SAT - FEE_SAT;
                channel.sign_counterparty_commitment_tx_phase2(
                    &point,
                    0,
                    FEERATE_PER_KW,
                    balance_sat,
                    0,
                    vec![],
                    vec![],
                )
            })
            .map_err(convert_status)?;

        let htlcs = Vec::from([1, 2].map(|byte| HTLCInfo2 {
            value_sat: HTLC_VALUE_SAT,
            payment_hash: PaymentHash([byte; 32]),
            cltv_expiry: 500,
        }));
        for htlc in &htlcs {
            let is_approved = node
                .node
                .add_keysend(point, htlc.payment_hash, HTLC_VALUE_SAT * 1000)
                .map_err(convert_status)?;
            ensure!(
                is_approved,
                "payment {} was not approved",
                htlc.payment_hash
            );
        }
        Ok(Self {
            node,
            channel,
            htlcs,
        })
    }

    /// Advances both commitments to `number`. The returned duration excludes the peer's work.
    fn run_update(&self, number: u64) -> Result<Duration> {
        let balance_sat = CHANNEL_VALUE_SAT - FEE_SAT - 2 * HTLC_VALUE_SAT;
        let (peer_secret, _) = derive_peer_keypair(number - 1)?;
        let (_, peer_point) = derive_peer_keypair(number)?;
        let mut commitment = channel_commitment(
            &self.node,
            &self.channel,
            number,
            FEERATE_PER_KW,
            balance_sat,
            0,
            self.htlcs.clone(),
            vec![],
        );
        let (peer_signature, peer_htlc_signatures) =
            counterparty_sign_holder_commitment(&self.node, &self.channel, &mut commitment);
        let (node, channel_id) = (&self.node.node, &self.channel.channel_id);

        let start_time = Instant::now();
        let (_, htlc_signatures) = node
            .with_channel(channel_id, |channel| {
                channel.sign_counterparty_commitment_tx_phase2(
                    &peer_point,
                    number,
                    FEERATE_PER_KW,
                    balance_sat,
                    0,
                    vec![],
                    self.htlcs.clone(),
                )
            })
            .map_err(convert_status)?;
        node.with_channel(channel_id, |channel| {
            channel.validate_counterparty_revocation(number - 1, &peer_secret)
        })
        .map_err(convert_status)?;
        node.with_channel(channel_id, |channel| {
            channel.validate_holder_commitment_tx_phase2(
                number,
                FEERATE_PER_KW,
                balance_sat,
                0,
                self.htlcs.clone(),
                vec![],
                &peer_signature,
                &peer_htlc_signatures,
            )
        })
        .map_err(convert_status)?;
        let (_, secret) = node
            .with_channel(channel_id, |channel| {
                channel.revoke_previous_holder_commitment(number)
            })
            .map_err(convert_status)?;
        let duration = start_time.elapsed();

        ensure!(
            htlc_signatures.len() == 2,
            "update {number} returned {} HTLC signatures, expected 2",
            htlc_signatures.len()
        );
        ensure!(secret.is_some(), "update {number} released no secret");
        Ok(duration)
    }
}

/// The peer's per-commitment secret and point for commitment `number`.
fn derive_peer_keypair(number: u64) -> Result<(SecretKey, PublicKey)> {
    let bytes = build_commitment_secret(&[3; 32], INITIAL_COMMITMENT_NUMBER - number);
    let secret = SecretKey::from_slice(&bytes)?;
    Ok((secret, secret.public_key(&Secp256k1::signing_only())))
}

fn convert_status(status: Status) -> anyhow::Error {
    anyhow!("VLS refused a request: {status:?}")
}
