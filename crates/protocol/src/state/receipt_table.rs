//! The decisions to settle received payments, in the state of [`crate::PAYMENT_SLOT`].

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::compute_payment_hash;
use lnquorum_crypto::{Digest, EncryptedSecret, IdentityKey, PublicIdentity, hash_tagged};
use rand::CryptoRng;

use crate::{Refusal, Rule, Settings, Source, check_size};

/// The most parts of a received payment.
pub const MAX_RECEIPT_PART_COUNT: usize = 64;

/// The largest encoding of one node key's receipts. With two watchtowers, that is about 750 payments of one part.
pub const MAX_RECEIPT_TABLE_BYTES: usize = 256 << 10;

/// The decision to settle a received payment. Voters check only its size and its `node_key`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The invoice's hash.
    pub payment_hash: [u8; 32],
    /// The incoming HTLCs, in ascending order. The first one identifies the receipt.
    pub parts: Vec<Source>,
    /// The key that made `ciphertexts`, which an amendment can replace.
    pub node_key: PublicIdentity,
    /// The preimage, encrypted for the node and each watchtower.
    pub ciphertexts: Vec<EncryptedSecret>,
}

/// The receipts of the payments with a part that has not ended, by their first parts.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptTable(Arc<BTreeMap<Source, Arc<Receipt>>>);

/// A change to the [`ReceiptTable`].
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptUpdate {
    /// The first parts of the receipts to remove.
    pub removed: Vec<Source>,
    /// The receipts to add, after the removals.
    pub added: Vec<Arc<Receipt>>,
}

impl Receipt {
    /// Builds the receipt of `parts`, with `preimage` encrypted from `identity` to each coordinator in `settings`.
    pub fn encrypt(
        preimage: &[u8; 32],
        parts: Vec<Source>,
        identity: &IdentityKey,
        settings: &Settings,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let mut receipt = Self {
            payment_hash: compute_payment_hash(preimage),
            parts,
            node_key: identity.public_identity(),
            ciphertexts: Vec::new(),
        };
        let context = receipt.compute_context();
        // Nobody holds an exchange key of small order, so its error only omits a ciphertext.
        receipt.ciphertexts = (std::iter::once(&settings.node_key)
            .chain(&settings.watchtower_keys))
        .filter_map(|key| identity.encrypt_secret(key, &context, preimage, rng).ok())
        .collect();
        receipt
    }

    /// Returns the preimage, if the receipt has a ciphertext of it for `identity`.
    pub fn decrypt_preimage(&self, identity: &IdentityKey) -> Option<[u8; 32]> {
        (identity.decrypt_secret(&self.node_key, &self.compute_context(), &self.ciphertexts))
            .filter(|preimage| compute_payment_hash(preimage) == self.payment_hash)
    }

    fn compute_context(&self) -> Digest {
        hash_tagged("lnquorum/receipt/v2", &(self.payment_hash, &self.parts))
    }
}

impl ReceiptTable {
    /// Tells whether the table has no receipt.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the receipts.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Receipt>> {
        self.0.values()
    }

    /// Returns the receipt that lists `part`.
    pub fn find_receipt(&self, part: Source) -> Option<&Arc<Receipt>> {
        self.iter().find(|receipt| receipt.parts.contains(&part))
    }

    /// Applies `update`, and ignores a receipt without parts. After an error the table is unusable.
    ///
    /// Only the receipts of the current `node_key` count toward the limit. A successor must keep those of
    /// a replaced key, with which a hostile node could otherwise stop its payments for good.
    pub fn apply_update(
        &mut self,
        update: &ReceiptUpdate,
        node_key: &PublicIdentity,
    ) -> Result<(), Refusal> {
        Rule::HtlcPreimage.require(
            (update.added.iter()).all(|receipt| receipt.node_key == *node_key),
            "a receipt from the current node key",
            "another key",
        )?;
        let receipts = Arc::make_mut(&mut self.0);
        for first_part in &update.removed {
            receipts.remove(first_part);
        }
        let added = update.added.iter();
        receipts
            .extend(added.filter_map(|receipt| Some((*receipt.parts.first()?, receipt.clone()))));
        let own =
            Vec::from_iter((self.0.iter()).filter(|(_, receipt)| receipt.node_key == *node_key));
        check_size("table of receipts", &own, MAX_RECEIPT_TABLE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PaymentTable;

    fn get_node_key(seed: u8) -> PublicIdentity {
        IdentityKey::from_seed(&[seed; 32]).public_identity()
    }

    fn build_receipt(htlc_id: u64) -> Arc<Receipt> {
        Arc::new(Receipt {
            payment_hash: [1; 32],
            parts: Vec::from_iter((1..=64).map(|slot| Source { slot, htlc_id })),
            node_key: get_node_key(2),
            ciphertexts: Vec::new(),
        })
    }

    #[test]
    fn table_round_trips_and_an_emptied_one_has_the_encoding_of_format_5() {
        let (mut payments, receipt) = (PaymentTable::default(), build_receipt(0));
        let mut update = ReceiptUpdate::default();
        update.added.push(receipt.clone());
        payments
            .receipts
            .apply_update(&update, &get_node_key(2))
            .unwrap();
        let decoded: PaymentTable = borsh::from_slice(&borsh::to_vec(&payments).unwrap()).unwrap();
        assert_eq!(
            decoded.receipts.find_receipt(receipt.parts[9]),
            Some(&receipt)
        );
        (update.added, update.removed) = (Vec::new(), vec![receipt.parts[0]]);
        payments
            .receipts
            .apply_update(&update, &get_node_key(2))
            .unwrap();
        assert_eq!(borsh::to_vec(&payments).unwrap(), [0; 12]);
    }

    #[test]
    fn update_above_the_size_limit_is_refused() {
        for (receipt_count, is_accepted) in [(290, true), (300, false)] {
            let update = ReceiptUpdate {
                added: (0..receipt_count).map(build_receipt).collect(),
                ..ReceiptUpdate::default()
            };
            let result = ReceiptTable::default().apply_update(&update, &get_node_key(2));
            assert_eq!(result.is_ok(), is_accepted, "{result:?}");
        }
    }

    #[test]
    fn replaced_key_takes_no_space_of_its_successor() {
        let build_update = |htlc_ids: std::ops::Range<u64>, seed| ReceiptUpdate {
            added: Vec::from_iter(htlc_ids.map(|htlc_id| {
                let mut receipt = build_receipt(htlc_id);
                Arc::make_mut(&mut receipt).node_key = get_node_key(seed);
                receipt
            })),
            ..ReceiptUpdate::default()
        };
        let mut table = ReceiptTable::default();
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
