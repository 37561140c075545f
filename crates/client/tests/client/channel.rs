//! A channel with a single-key peer, which verifies every output of the client.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use lnquorum_channel::{FundingKey, PartyConfig, PartyKeys, Side};
use lnquorum_client::{
    CertifiedStep, Client, ClientError, CommitmentSignatures, MemoryLog, SignedClose, StepRequest,
};
use lnquorum_crypto::{PartialSignature, Point, PublicNonce, SchnorrSignature, hash_tagged};
use lnquorum_protocol::{
    AllowanceUpdate, Backing, Charge, ChargeSubject, LocalUpdate, Opening, Operation, PAYMENT_SLOT,
    PeerSignatures, RemoteSecret, RemoteUpdate, Slot, SlotState, Update,
};
use secp256k1::musig::{self, AggregatedNonce, Session};
use secp256k1::{Keypair, Scalar, SecretKey};

use crate::cluster::{HEIGHT, TestCluster};

/// The peer's funding key and all its basepoints.
const PEER_SECRET: [u8; 32] = [7; 32];
const OFFER_MSAT: u64 = 2_000_000;
const OFFER_HASH: [u8; 32] = [1; 32];
const CHARGED_OFFER_COUNT: u64 = 32;

#[derive(Clone)]
pub struct TestChannel {
    pub client: Client,
    pub slot: Slot,
}

/// Starts a cluster and a node, and opens one channel.
pub async fn start_with_channel(
    witness_count: usize,
) -> (TestCluster, Arc<MemoryLog>, TestChannel) {
    let (cluster, log) = (TestCluster::new(witness_count), Arc::default());
    let channel = TestChannel::open(&cluster, &cluster.start_node(&log).await).await;
    (cluster, log, channel)
}

pub fn derive_peer_secret(number: u64) -> [u8; 32] {
    hash_tagged("test/peer-secret", &number)
}

pub fn derive_peer_point(number: u64) -> Point {
    Point::from_secret(&derive_peer_secret(number)).unwrap()
}

pub fn derive_peer_nonce(seed: u64) -> PublicNonce {
    PublicNonce([
        derive_peer_point(seed + 1000),
        derive_peer_point(seed + 2000),
    ])
}

pub fn build_offer(offer_id: u64, cltv_expiry: u32) -> LocalUpdate {
    Update::Add {
        amount_msat: OFFER_MSAT,
        payment_hash: OFFER_HASH,
        cltv_expiry,
        funding: (offer_id, Backing::DailyLimit),
    }
}

impl TestChannel {
    pub async fn open(cluster: &TestCluster, client: &Client) -> Self {
        let slot = client.reserve_slot().await.unwrap().slot;
        let channel = Self {
            client: client.clone(),
            slot,
        };
        let key = Point::from_secret(&PEER_SECRET).unwrap();
        let config = PartyConfig::with_reserve(1000);
        let funding_outpoint = OutPoint {
            txid: Txid::all_zeros(),
            vout: slot,
        };
        let open = Operation::Open(Box::new(Opening {
            peer_id: key.to_compressed(),
            open_height: HEIGHT,
            funder: Side::Remote,
            funding_outpoint,
            funding_sat: 10_000_000,
            push_msat: 5_000_000_000,
            push_approval: None,
            feerate_per_kw: 500,
            local_config: config,
            remote_config: config,
            remote_keys: PartyKeys {
                funding_key: key,
                revocation_basepoint: key,
                payment_basepoint: key,
                delayed_payment_basepoint: key,
                htlc_basepoint: key,
            },
            remote_point: derive_peer_point(0),
        }));
        let step = channel.submit(vec![open], None).await.unwrap();
        let output = step
            .state
            .get_channel()
            .unwrap()
            .setup
            .context
            .build_funding_output();
        cluster
            .ledger
            .outputs
            .lock()
            .insert(funding_outpoint, output);
        channel.sign_remote(Vec::new()).await.unwrap();
        let ready = Operation::Ready {
            remote_point: derive_peer_point(1),
        };
        channel
            .submit(vec![channel.build_hold(), ready], None)
            .await
            .unwrap();
        channel.charge_offers().await;
        channel
    }

    /// Charges the first HTLCs of [`build_offer`] ahead of time. Like a forward, each then needs no
    /// step of the allowance table on its critical path.
    async fn charge_offers(&self) {
        let build_charge = |offer_id| Charge {
            subject: ChargeSubject::Payment {
                slot: self.slot,
                offer_id,
                payment_hash: OFFER_HASH,
            },
            amount_msat: OFFER_MSAT,
            valid_until_s: u64::MAX,
        };
        self.add_charges((0..CHARGED_OFFER_COUNT).map(build_charge).collect())
            .await;
    }

    pub async fn add_charges(&self, charged: Vec<Charge>) {
        let update = AllowanceUpdate {
            charged,
            ..AllowanceUpdate::default()
        };
        self.client.reserve_payment_slot().await.unwrap();
        let request = StepRequest {
            slot: PAYMENT_SLOT,
            operations: vec![Operation::UpdateAllowances(Box::new(update))],
            step_metadata: Vec::new(),
            peer_nonce: None,
        };
        self.client.submit(request).await.unwrap();
    }

    pub fn get_state(&self) -> Arc<SlotState> {
        self.client.get_state(self.slot).unwrap()
    }

    /// Submits a step whose metadata is its sequence number.
    pub async fn submit(
        &self,
        operations: Vec<Operation>,
        peer_nonce: Option<PublicNonce>,
    ) -> Result<CertifiedStep, ClientError> {
        let step_metadata = vec![(self.get_state().sequence + 1) as u8];
        self.client
            .submit(StepRequest {
                slot: self.slot,
                operations,
                step_metadata,
                peer_nonce,
            })
            .await
    }

    /// Runs a full update that offers one more HTLC.
    pub async fn run_update(&self) {
        let offer_id = self.get_state().get_channel().unwrap().next_local_htlc_id;
        self.sign_remote(vec![build_offer(offer_id, HEIGHT + 100)])
            .await
            .unwrap();
        self.store_secret_and_hold().await;
        self.revoke_local().await.unwrap();
    }

    pub async fn sign_remote(&self, updates: Vec<LocalUpdate>) -> Result<(), ClientError> {
        let number = self.get_state().get_channel().unwrap().next_remote_number;
        let operation = Operation::SignRemote {
            number,
            updates,
            dropped_htlc_ids: Vec::new(),
        };
        let step = self
            .submit(vec![operation], Some(derive_peer_nonce(number)))
            .await?;
        self.verify_signatures(&step.signatures.unwrap().await?, derive_peer_nonce(number));
        Ok(())
    }

    pub fn build_peer_revocation(&self) -> Operation {
        let number = self.get_state().get_channel().unwrap().history.count;
        Operation::StoreRemoteSecret {
            number,
            secret: RemoteSecret(derive_peer_secret(number)),
            next_point: derive_peer_point(number + 2),
            proof: None,
        }
    }

    pub async fn store_secret_and_hold(&self) {
        let store = self.build_peer_revocation();
        let hold = self.build_hold_after(std::slice::from_ref(&store));
        self.submit(vec![store, hold], None).await.unwrap();
    }

    /// Revokes our oldest commitment, and returns its verified secret.
    pub async fn revoke_local(&self) -> Result<[u8; 32], ClientError> {
        let operation = self.client.prepare_revocation(self.slot).await?;
        let step = self.submit(vec![operation], None).await?;
        let secret = step.secret.unwrap().await?;
        assert_eq!(secret.number + 1, step.state.revoked_count);
        assert!(
            step.state
                .get_point(secret.number)
                .unwrap()
                .point
                .matches_secret(&secret.secret)
        );
        Ok(secret.secret)
    }

    pub fn build_hold(&self) -> Operation {
        self.build_hold_after(&[])
    }

    pub fn verify_signatures(&self, signatures: &CommitmentSignatures, peer_nonce: PublicNonce) {
        let state = self.get_state();
        let channel = state.get_channel().unwrap();
        let content = channel.get_remote_commitment(signatures.number).unwrap();
        let commitment = channel.setup.context.build_commitment(&content).unwrap();
        let musig = &channel.setup.musig;
        assert!(musig.verify_local_signature(
            &commitment.funding_sighash,
            &signatures.nonce,
            &peer_nonce,
            &signatures.partial_signature
        ));
        assert_eq!(signatures.htlc_signatures.len(), commitment.htlcs.len());
        for (signature, htlc) in signatures.htlc_signatures.iter().zip(&commitment.htlcs) {
            assert!(signature.verify(
                &commitment.htlc_keys.as_ref().unwrap().local.key,
                &htlc.sighash
            ));
        }
    }

    /// Checks the witness of `close`, and returns its commitment number.
    pub fn verify_close(&self, close: &SignedClose) -> u64 {
        let state = self.get_state();
        let (commitment, _) = close.certificate.commitment.build_session(&state).unwrap();
        assert_eq!(close.transaction.compute_txid(), commitment.txid);
        let signature = SchnorrSignature(close.transaction.input[0].witness[0].try_into().unwrap());
        assert!(signature.verify(
            &state.get_channel().unwrap().setup.musig.output_key(),
            &commitment.funding_sighash
        ));
        close.certificate.commitment.content.number
    }

    /// Returns the peer's signatures on our next commitment, as it is after `operations`.
    pub fn build_hold_after(&self, operations: &[Operation]) -> Operation {
        self.build_hold_with(operations, Vec::new())
    }

    /// As [`Self::build_hold_after`], with the peer's `updates`.
    pub fn build_hold_with(
        &self,
        operations: &[Operation],
        updates: Vec<RemoteUpdate>,
    ) -> Operation {
        let number = self.get_state().get_next_local_number();
        let build_hold = |signatures| Operation::StoreLocalCommitment {
            number,
            updates: updates.clone(),
            signatures: Arc::new(signatures),
        };
        let unsigned = PeerSignatures {
            partial_signature: PartialSignature([0; 32]),
            nonce: derive_peer_nonce(0),
            htlc_signatures: Vec::new(),
        };
        let state = self
            .client
            .dry_run(self.slot, &[operations, &[build_hold(unsigned)]].concat())
            .unwrap()
            .state;
        let (commitment, _) = state
            .get_local_commitment(number)
            .unwrap()
            .build_session(&state)
            .unwrap();

        let secret = SecretKey::from_secret_bytes(PEER_SECRET).unwrap();
        let keypair = Keypair::from_secret_key(&secret);
        let musig = &state.get_channel().unwrap().setup.musig;
        let cache = FundingKey::new(&musig.local_key(), &musig.peer_key())
            .unwrap()
            .build_key_agg_cache()
            .unwrap();
        let (secret_nonce, nonce) =
            cache.nonce_gen(number, &keypair, &commitment.funding_sighash, None);
        let our_nonce = self
            .client
            .compute_verification_nonce(self.slot, number)
            .unwrap();
        let our_nonce = musig::PublicNonce::from_byte_array(&our_nonce.to_bytes()).unwrap();
        let session = Session::new(
            &cache,
            AggregatedNonce::new(&[&nonce, &our_nonce]),
            &commitment.funding_sighash,
        );
        let htlc_signatures = commitment.htlcs.iter().map(|htlc| {
            let tweak =
                Scalar::from_be_bytes(commitment.htlc_keys.as_ref().unwrap().remote.tweak).unwrap();
            let keypair = Keypair::from_secret_key(&secret.add_tweak(&tweak).unwrap());
            SchnorrSignature(
                keypair
                    .sign_schnorr_no_aux_rand(&htlc.sighash)
                    .to_byte_array(),
            )
        });
        build_hold(PeerSignatures {
            partial_signature: PartialSignature(
                session
                    .partial_sign(secret_nonce, &keypair, &cache)
                    .serialize(),
            ),
            nonce: PublicNonce::from_bytes(&nonce.serialize()).unwrap(),
            htlc_signatures: htlc_signatures.collect(),
        })
    }
}
