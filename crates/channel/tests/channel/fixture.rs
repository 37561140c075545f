//! Two single-key parties, with the key derivation of the BOLT's test vectors.

use bitcoin::{
    OutPoint, Transaction, TxOut, Txid, consensus,
    hashes::{Hash, sha256},
};
use lnquorum_channel::single_signer::to_point;
use lnquorum_channel::*;
use lnquorum_crypto::Point;
use secp256k1::{
    Keypair, SecretKey,
    musig::{AggregatedNonce, Session},
};

pub const FUNDING_SAT: u64 = 10_000_000;
pub const SIDES: [Side; 2] = [Side::Local, Side::Remote];

/// Derives both parties' secrets from a seed.
pub struct Parties {
    pub seed: [u8; 32],
    pub format: CommitmentFormat,
}

impl Parties {
    pub fn new(seed_byte: u8) -> Self {
        Self {
            seed: [seed_byte; 32],
            format: CommitmentFormat::Anchors,
        }
    }

    pub fn for_each_format(seed_byte: u8) -> [Self; 2] {
        CommitmentFormat::ALL.map(|format| Self {
            format,
            ..Self::new(seed_byte)
        })
    }

    pub fn derive_secret(&self, side: Side, name: &str) -> SecretKey {
        let label = format!("{}-{name}", side.select("local", "remote"));
        let digest = sha256::Hash::hash(&[&self.seed, label.as_bytes()].concat());
        SecretKey::from_secret_bytes(digest.to_byte_array()).unwrap()
    }

    pub fn derive_point(&self, side: Side, name: &str) -> Point {
        to_point(&self.derive_secret(side, name).public_key())
    }

    pub fn derive_commitment_point(&self, owner: Side) -> Point {
        self.derive_point(owner, "per-commit-secret")
    }

    /// The two configs differ, so that a value taken from the wrong side fails a test.
    pub fn build_parameters(&self) -> ChannelParameters {
        let derive_keys = |side| PartyKeys {
            funding_key: self.derive_point(side, "funding"),
            revocation_basepoint: self.derive_point(side, "revocation-basepoint"),
            payment_basepoint: self.derive_point(side, "payment-basepoint"),
            delayed_payment_basepoint: self.derive_point(side, "delayed-payment-basepoint"),
            htlc_basepoint: self.derive_point(side, "htlc-basepoint"),
        };
        let local_config = PartyConfig {
            dust_limit_sat: 354,
            to_self_delay: 6,
            channel_reserve_sat: 100_000,
            max_accepted_htlcs: 483,
            max_htlc_value_in_flight_msat: 5_000_000_000,
            htlc_minimum_msat: 1,
        };
        ChannelParameters {
            format: self.format,
            local_keys: derive_keys(Side::Local),
            remote_keys: derive_keys(Side::Remote),
            local_config,
            remote_config: PartyConfig {
                dust_limit_sat: 546,
                to_self_delay: 144,
                ..local_config
            },
            funder: Side::Local,
            funding_outpoint: OutPoint::new(Txid::from_byte_array(self.seed), 1),
            funding_sat: FUNDING_SAT,
        }
    }

    pub fn build_context(&self) -> ChannelContext {
        ChannelContext::new(self.build_parameters()).unwrap()
    }

    /// The remote party has 3,000,000 sat, and the local party has what `htlcs` leave.
    pub fn build_content(&self, owner: Side, htlcs: Vec<Htlc>) -> CommitmentContent {
        CommitmentContent {
            owner,
            number: 42,
            per_commitment_point: self.derive_commitment_point(owner),
            feerate_per_kw: 2500,
            local_balance_msat: 7_000_000_000
                - htlcs.iter().map(|htlc| htlc.amount_msat).sum::<u64>(),
            remote_balance_msat: 3_000_000_000,
            htlcs,
        }
    }

    /// Signs as `side`, who knows its counterparty's per-commitment secret.
    pub fn sign_message(&self, side: Side, key: &SigningKey, message: &[u8; 32]) -> [u8; 64] {
        let name = match key.basepoint {
            Basepoint::Revocation => "revocation-basepoint",
            Basepoint::Payment => "payment-basepoint",
            Basepoint::DelayedPayment => "delayed-payment-basepoint",
            Basepoint::Htlc => "htlc-basepoint",
        };
        let per_commitment_secret = self.derive_secret(side.opposite(), "per-commit-secret");
        let keypair = key
            .derive_keypair(
                &self.derive_secret(side, name),
                Some(&per_commitment_secret),
            )
            .unwrap();
        keypair.sign_schnorr_no_aux_rand(message).to_byte_array()
    }

    /// Returns the claim of `htlc` on the local `commitment`, with the remote party's signature.
    pub fn build_second_level_claim(
        &self,
        commitment: &Commitment,
        htlc: &CommitmentHtlc,
    ) -> Claim {
        let key = commitment
            .htlc_keys
            .unwrap()
            .remote
            .to_signing_key(Basepoint::Htlc);
        let remote_signature = self.sign_message(Side::Remote, &key, &htlc.sighash);
        let Htlc {
            offerer,
            id,
            payment_hash,
            cltv_expiry,
            ..
        } = htlc.htlc;
        match offerer {
            Side::Local => Claim::HtlcTimeout {
                payment_hash,
                cltv_expiry,
                remote_signature,
            },
            Side::Remote => Claim::HtlcSuccess {
                preimage: build_preimage(id),
                cltv_expiry,
                remote_signature,
            },
        }
    }

    /// Signs input `input_index` of `transaction` as the local party.
    pub fn sign_input(
        &self,
        plan: &SpendPlan,
        transaction: &mut Transaction,
        input_index: usize,
        prevouts: &[TxOut],
    ) {
        let sighash = plan
            .compute_sighash(transaction, input_index, prevouts)
            .unwrap();
        let signature = self.sign_message(Side::Local, &plan.signing_key, &sighash);
        transaction.input[input_index].witness = plan.build_witness(&signature);
    }

    /// Runs a MuSig2 session of both funding keys.
    pub fn sign_funding_spend(&self, sighash: &[u8; 32]) -> [u8; 64] {
        let keypairs =
            SIDES.map(|side| Keypair::from_secret_key(&self.derive_secret(side, "funding")));
        let [first_key, second_key] = SIDES.map(|side| self.derive_point(side, "funding"));
        let cache = FundingKey::new(&first_key, &second_key)
            .unwrap()
            .build_key_agg_cache()
            .unwrap();
        let [first, second] = keypairs
            .each_ref()
            .map(|keypair| cache.nonce_gen(0, keypair, sighash, None));
        let session = Session::new(
            &cache,
            AggregatedNonce::new(&[&first.1, &second.1]),
            sighash,
        );
        let shares = [
            &session.partial_sign(first.0, &keypairs[0], &cache),
            &session.partial_sign(second.0, &keypairs[1], &cache),
        ];
        session
            .partial_sig_agg(&shares)
            .assume_valid()
            .to_byte_array()
    }
}

pub fn build_preimage(id: u64) -> [u8; 32] {
    [id as u8; 32]
}

pub fn build_htlc(offerer: Side, id: u64, amount_msat: u64) -> Htlc {
    Htlc {
        offerer,
        id,
        amount_msat,
        payment_hash: compute_payment_hash(&build_preimage(id)),
        cltv_expiry: 500 + id as u32,
    }
}

/// Runs Bitcoin Core's script interpreter on one input, with the taproot rules.
pub fn verify_input(transaction: &Transaction, input_index: usize, prevouts: &[TxOut]) -> bool {
    let spent_outputs: Vec<_> = prevouts
        .iter()
        .map(|prevout| bitcoinconsensus::Utxo {
            script_pubkey: prevout.script_pubkey.as_bytes().as_ptr(),
            script_pubkey_len: prevout.script_pubkey.len() as u32,
            value: prevout.value.to_sat() as i64,
        })
        .collect();
    let prevout = &prevouts[input_index];
    let encoded = consensus::serialize(transaction);
    bitcoinconsensus::verify(
        prevout.script_pubkey.as_bytes(),
        prevout.value.to_sat(),
        &encoded,
        Some(&spent_outputs),
        input_index,
    )
    .is_ok()
}

/// Asserts that the input is valid, and is not once any one of its witness elements is corrupted.
pub fn assert_valid_input(transaction: &Transaction, input_index: usize, prevouts: &[TxOut]) {
    assert!(
        verify_input(transaction, input_index, prevouts),
        "input {input_index} is invalid"
    );
    for element_index in 0..transaction.input[input_index].witness.len() {
        let mut corrupted = transaction.clone();
        let mut elements = corrupted.input[input_index].witness.to_vec();
        elements[element_index][5] ^= 1;
        corrupted.input[input_index].witness = elements.into();
        assert!(
            !verify_input(&corrupted, input_index, prevouts),
            "corrupted element {element_index} is accepted"
        );
    }
}
