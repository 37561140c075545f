//! The decisions to settle received payments, in the state of [`crate::PAYMENT_SLOT`].

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::compute_payment_hash;
use lnquorum_crypto::{Digest, EncryptedSecret, IdentityKey, PublicIdentity, hash_tagged};
use rand::CryptoRng;

use crate::{IncomingHtlcId, Refusal, Rule, Settings, check_size};

/// The most parts of a received payment.
pub const MAX_INBOUND_PAYMENT_PART_COUNT: usize = 64;

/// The largest encoding of one node key's inbound payment records. With two watchtowers, that is about 750 payments of one part.
pub const MAX_INBOUND_PAYMENT_TABLE_BYTES: usize = 256 << 10;

/// The decision to settle a received payment. Voters check only its size and its `node_key`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct InboundPayment {
    /// The invoice's hash.
    pub payment_hash: [u8; 32],
    /// The incoming HTLCs, in ascending order. The first one identifies the inbound payment record.
    pub parts: Vec<IncomingHtlcId>,
    /// The key that made `ciphertexts`, which an amendment can replace.
    pub node_key: PublicIdentity,
    /// The preimage, encrypted for the node and each watchtower.
    pub ciphertexts: Vec<EncryptedSecret>,
}

/// The inbound payment records of the payments with a part that has not ended, by their first parts.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct InboundPaymentTable(Arc<BTreeMap<IncomingHtlcId, Arc<InboundPayment>>>);

/// A change to the [`InboundPaymentTable`].
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct InboundPaymentUpdate {
    /// The first parts of the inbound payment records to remove.
    pub removed: Vec<IncomingHtlcId>,
    /// The inbound payment records to add, after the removals.
    pub added: Vec<Arc<InboundPayment>>,
}

impl InboundPayment {
    /// Builds the inbound payment record of `parts`, with `preimage` encrypted from `identity` to each coordinator in `settings`.
    pub fn encrypt(
        preimage: &[u8; 32],
        parts: Vec<IncomingHtlcId>,
        identity: &IdentityKey,
        settings: &Settings,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let mut inbound_payment = Self {
            payment_hash: compute_payment_hash(preimage),
            parts,
            node_key: identity.public_identity(),
            ciphertexts: Vec::new(),
        };
        let context = inbound_payment.compute_context();
        // Nobody holds an exchange key of small order, so its error only omits a ciphertext.
        inbound_payment.ciphertexts = (std::iter::once(&settings.node_key)
            .chain(&settings.watchtower_keys))
        .filter_map(|key| identity.encrypt_secret(key, &context, preimage, rng).ok())
        .collect();
        inbound_payment
    }

    /// Returns the preimage, if the inbound payment record has a ciphertext of it for `identity`.
    pub fn decrypt_preimage(&self, identity: &IdentityKey) -> Option<[u8; 32]> {
        (identity.decrypt_secret(&self.node_key, &self.compute_context(), &self.ciphertexts))
            .filter(|preimage| compute_payment_hash(preimage) == self.payment_hash)
    }

    fn compute_context(&self) -> Digest {
        hash_tagged("lnquorum/receipt/v2", &(self.payment_hash, &self.parts))
    }
}

impl InboundPaymentTable {
    /// Tells whether the table has no inbound payment record.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the inbound payment records.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<InboundPayment>> {
        self.0.values()
    }

    /// Returns the inbound payment record that lists `part`.
    pub fn find_inbound_payment(&self, part: IncomingHtlcId) -> Option<&Arc<InboundPayment>> {
        self.iter()
            .find(|inbound_payment| inbound_payment.parts.contains(&part))
    }

    /// Applies `update`, and ignores an inbound payment record without parts. After an error the table is unusable.
    ///
    /// Only the inbound payment records of the current `node_key` count toward the limit. A successor must keep those of
    /// a replaced key, with which a hostile node could otherwise stop its payments for good.
    pub fn apply_update(
        &mut self,
        update: &InboundPaymentUpdate,
        node_key: &PublicIdentity,
    ) -> Result<(), Refusal> {
        Rule::HtlcPreimage.require(
            (update.added.iter()).all(|inbound_payment| inbound_payment.node_key == *node_key),
            "a receipt from the current node key",
            "another key",
        )?;
        let inbound_payments = Arc::make_mut(&mut self.0);
        for first_part in &update.removed {
            inbound_payments.remove(first_part);
        }
        let added = update.added.iter();
        inbound_payments.extend(added.filter_map(|inbound_payment| {
            Some((*inbound_payment.parts.first()?, inbound_payment.clone()))
        }));
        let own = Vec::from_iter(
            (self.0.iter()).filter(|(_, inbound_payment)| inbound_payment.node_key == *node_key),
        );
        check_size("table of receipts", &own, MAX_INBOUND_PAYMENT_TABLE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PaymentTable;

    fn get_node_key(seed: u8) -> PublicIdentity {
        IdentityKey::from_seed(&[seed; 32]).public_identity()
    }

    fn build_inbound_payment(htlc_id: u64) -> Arc<InboundPayment> {
        Arc::new(InboundPayment {
            payment_hash: [1; 32],
            parts: Vec::from_iter((1..=64).map(|slot| IncomingHtlcId { slot, htlc_id })),
            node_key: get_node_key(2),
            ciphertexts: Vec::new(),
        })
    }

    #[test]
    fn table_round_trips_and_an_emptied_one_has_the_encoding_of_format_5() {
        let (mut payments, inbound_payment) = (PaymentTable::default(), build_inbound_payment(0));
        let mut update = InboundPaymentUpdate::default();
        update.added.push(inbound_payment.clone());
        payments
            .inbound_payments
            .apply_update(&update, &get_node_key(2))
            .unwrap();
        let decoded: PaymentTable = borsh::from_slice(&borsh::to_vec(&payments).unwrap()).unwrap();
        assert_eq!(
            decoded
                .inbound_payments
                .find_inbound_payment(inbound_payment.parts[9]),
            Some(&inbound_payment)
        );
        (update.added, update.removed) = (Vec::new(), vec![inbound_payment.parts[0]]);
        payments
            .inbound_payments
            .apply_update(&update, &get_node_key(2))
            .unwrap();
        assert_eq!(borsh::to_vec(&payments).unwrap(), [0; 12]);
    }

    #[test]
    fn update_above_the_size_limit_is_refused() {
        for (inbound_payment_count, is_accepted) in [(290, true), (300, false)] {
            let update = InboundPaymentUpdate {
                added: (0..inbound_payment_count)
                    .map(build_inbound_payment)
                    .collect(),
                ..InboundPaymentUpdate::default()
            };
            let result = InboundPaymentTable::default().apply_update(&update, &get_node_key(2));
            assert_eq!(result.is_ok(), is_accepted, "{result:?}");
        }
    }

    #[test]
    fn replaced_key_takes_no_space_of_its_successor() {
        let build_update = |htlc_ids: std::ops::Range<u64>, seed| InboundPaymentUpdate {
            added: Vec::from_iter(htlc_ids.map(|htlc_id| {
                let mut inbound_payment = build_inbound_payment(htlc_id);
                Arc::make_mut(&mut inbound_payment).node_key = get_node_key(seed);
                inbound_payment
            })),
            ..InboundPaymentUpdate::default()
        };
        let mut table = InboundPaymentTable::default();
        (table.apply_update(&build_update(0..290, 2), &get_node_key(2))).unwrap();
        let successor_update = build_update(290..580, 3);
        (table
            .clone()
            .apply_update(&successor_update, &get_node_key(2)))
        .unwrap_err();
        (table.apply_update(&successor_update, &get_node_key(3))).unwrap();
        (table.apply_update(&build_update(580..590, 3), &get_node_key(3))).unwrap_err();
    }
}
