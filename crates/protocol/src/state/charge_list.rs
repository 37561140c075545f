//! The charges of the allowance table, with the order in which they were first added.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::hash_tagged;

use crate::{Charge, ChargeSubject, MerkleSet, OfferId, SetEntry, Slot};

/// Charges, of which no two are the same spend.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ChargeList {
    pub(crate) entries: MerkleSet<ListedCharge>,
    next_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct ListedCharge {
    index: u64,
    charge: Charge,
}

impl ChargeList {
    /// Returns the number of charges.
    pub fn count_charges(&self) -> usize {
        self.entries.count_entries()
    }

    /// Lists the charges in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Charge> {
        self.entries.iter().map(|listed| &listed.charge)
    }

    /// Lists the charges in the order in which they were first added.
    pub fn list_in_order(&self) -> Vec<Charge> {
        let mut entries = Vec::from_iter(self.entries.iter());
        entries.sort_unstable();
        entries.iter().map(|listed| listed.charge).collect()
    }

    /// Returns the listed charge that is the same spend as `charge`.
    pub fn find_charge(&self, charge: &Charge) -> Option<&Charge> {
        self.find_entry(charge).map(|listed| &listed.charge)
    }

    /// Lists the charges that were added before `charge`, or all if it is not listed.
    pub fn list_earlier(&self, charge: &Charge) -> impl Iterator<Item = &Charge> {
        let index = (self.find_entry(charge)).map_or(self.next_index, |listed| listed.index);
        (self.entries.iter())
            .filter(move |listed| listed.index < index)
            .map(|listed| &listed.charge)
    }

    /// Lists the payment charges on `payment_hash`, each with the slot and offer id of its part.
    pub fn list_payment_parts(
        &self,
        payment_hash: [u8; 32],
    ) -> impl Iterator<Item = ((Slot, OfferId), &Charge)> {
        self.iter().filter_map(move |charge| match charge.subject {
            ChargeSubject::Payment {
                slot,
                offer_id,
                payment_hash: charged_hash,
            } if charged_hash == payment_hash => Some(((slot, offer_id), charge)),
            _ => None,
        })
    }

    /// Appends `charge`, or extends the validity of the same spend.
    pub fn add_charge(&mut self, charge: Charge) {
        let known = self.find_entry(&charge).copied();
        let index = match known {
            Some(known) if known.charge.valid_until_s >= charge.valid_until_s => return,
            Some(known) => {
                self.entries.remove(&known);
                known.index
            }
            None => {
                self.next_index += 1;
                self.next_index - 1
            }
        };
        self.entries.insert(ListedCharge { index, charge });
    }

    /// Removes the charges that lapse by `time_s`, and returns the latest of their lapse times.
    pub fn remove_lapsed(&mut self, time_s: u64) -> Option<u64> {
        let removed = self.entries.remove_expired(time_s);
        (removed
            .iter()
            .map(|listed| listed.charge.get_lapse_time_s()))
        .max()
    }

    fn find_entry(&self, charge: &Charge) -> Option<&ListedCharge> {
        (self.entries.get_leaf(compute_key(charge)).iter())
            .find(|listed| listed.charge.is_same_spend(charge))
    }
}

fn compute_key(charge: &Charge) -> u32 {
    let [first, second, ..] = hash_tagged("lnquorum/charge-key/v1", &charge.subject);
    u16::from_le_bytes([first, second]).into()
}

impl SetEntry for ListedCharge {
    fn get_key(&self) -> u32 {
        compute_key(&self.charge)
    }

    fn get_amount_msat(&self) -> u64 {
        self.charge.amount_msat
    }

    /// The last second in which the charge counts.
    fn get_expiry(&self) -> u64 {
        self.charge.get_lapse_time_s() - 1
    }
}

impl FromIterator<Charge> for ChargeList {
    fn from_iter<I: IntoIterator<Item = Charge>>(charges: I) -> Self {
        let mut list = Self::default();
        (charges.into_iter()).for_each(|charge| list.add_charge(charge));
        list
    }
}

impl<'a> IntoIterator for &'a ChargeList {
    type Item = &'a Charge;
    type IntoIter = Box<dyn Iterator<Item = &'a Charge> + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}
