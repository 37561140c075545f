//! FROST nonces, which live in memory only and are consumed by value.

use std::collections::{BTreeMap, HashMap};

use lnquorum_crypto::{DeviceSet, PublicIdentity, SecretNonce};
use rand::CryptoRng;

use super::{Context, Voter};
use crate::{
    InvalidRequest, MAX_NONCE_COUNT, Missing, NONCE_LIFETIME_S, NONCE_POOL_CAPACITY, Refusal,
    Response, Slot, StateSource,
};

pub(super) struct NoncePools {
    /// Starts at random, so that an id from before a restart names no nonce.
    next_id: u64,
    /// For each coordinator, its nonces by id, each with its expiry.
    pools: HashMap<PublicIdentity, BTreeMap<u64, (SecretNonce, u64)>>,
    closing_nonces: HashMap<Slot, (DeviceSet, SecretNonce)>,
}

impl NoncePools {
    pub fn new(rng: &mut impl CryptoRng) -> Self {
        Self {
            next_id: rng.next_u64() >> 1,
            pools: HashMap::new(),
            closing_nonces: HashMap::new(),
        }
    }

    /// Removes the sender's nonces `ids`. Those that exist are gone even if another is unknown.
    pub fn take_nonces(
        &mut self,
        ids: &[u64],
        context: &Context,
    ) -> Result<Vec<SecretNonce>, Refusal> {
        let pool = self
            .pools
            .get_mut(&context.sender)
            .ok_or(Refusal::UnknownNonce)?;
        let removed = ids.iter().filter_map(|id| pool.remove(id));
        let nonces: Vec<_> = removed
            .filter(|(_, expires_at_s)| context.now_s < *expires_at_s)
            .map(|(nonce, _)| nonce)
            .collect();
        if nonces.len() != ids.len() {
            return Err(Refusal::UnknownNonce);
        }
        Ok(nonces)
    }

    /// Removes the channel's closee nonce, which serves only the signer set that it was made for.
    pub fn take_closing_nonce(
        &mut self,
        slot: Slot,
        signers: DeviceSet,
    ) -> Result<SecretNonce, Refusal> {
        let entry = self
            .closing_nonces
            .remove(&slot)
            .filter(|(expected, _)| *expected == signers);
        entry.map(|(_, nonce)| nonce).ok_or(Refusal::UnknownNonce)
    }
}

impl Voter {
    pub(super) fn generate_nonces(
        &self,
        count: u32,
        context: &mut Context,
    ) -> Result<Response, Refusal> {
        self.get_group_keys()?;
        if count > MAX_NONCE_COUNT {
            return Err(Refusal::Invalid(InvalidRequest::NonceCount { count }));
        }
        let (secrets, nonces) = SecretNonce::generate_batch(count as usize, &mut context.rng);
        let mut pools = self.nonces.lock();
        let first_id = pools.next_id;
        pools.next_id += u64::from(count);
        let pool = pools.pools.entry(context.sender).or_default();
        pool.extend(
            (first_id..).zip(
                secrets
                    .into_iter()
                    .map(|secret| (secret, context.now_s + NONCE_LIFETIME_S)),
            ),
        );
        while pool.len() > NONCE_POOL_CAPACITY
            || pool
                .first_key_value()
                .is_some_and(|(_, (_, expires_at_s))| *expires_at_s <= context.now_s)
        {
            pool.pop_first();
        }
        Ok(Response::Nonces { first_id, nonces })
    }

    pub(super) fn generate_closing_nonce(
        &self,
        slot: Slot,
        signers: DeviceSet,
        context: &mut Context,
    ) -> Result<Response, Refusal> {
        self.get_group_keys()?;
        self.get_certified(slot).ok_or(Missing::State(slot))?;
        let (secret, nonce) = SecretNonce::generate(&mut context.rng);
        self.nonces
            .lock()
            .closing_nonces
            .insert(slot, (signers, secret));
        Ok(Response::ClosingNonce(Box::new(nonce)))
    }
}
