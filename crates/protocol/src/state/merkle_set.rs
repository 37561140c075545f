//! A persistent set whose clone, update, digest and totals cost only the entries that change.
//!
//! It is a radix trie of fixed depth, so its shape and its digest depend only on its entries. Clones
//! share their nodes, and each node caches its digest and its totals.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, hash_tagged};

use crate::count_encoded_bytes;

/// The bits of a key that select a node's child. A leaf has the keys that differ only in as many.
const LEVEL_BITS: u32 = 4;
const ROOT_SHIFT: u32 = u32::BITS - LEVEL_BITS;

/// An entry of a [`MerkleSet`].
pub trait SetEntry: Copy + Ord + BorshSerialize + BorshDeserialize {
    /// Returns the key that selects the entry's leaf. Several entries may have one key.
    fn get_key(&self) -> u32;

    /// Returns what the entry adds to [`MerkleSet::get_total_msat`].
    fn get_amount_msat(&self) -> u64;

    /// Returns the height or the time that [`MerkleSet::remove_expired`] compares.
    fn get_expiry(&self) -> u64;
}

/// A set of entries with amounts and expiries. It is encoded as a list.
#[derive(Clone)]
pub struct MerkleSet<T>(Arc<Node<T>>);

#[derive(Clone)]
struct Node<T> {
    /// By key prefix. None is empty, and a leaf has none.
    children: Vec<(u32, Arc<Self>)>,
    /// Sorted. Only a leaf has any.
    entries: Vec<T>,
    totals: OnceLock<Totals>,
    digest: OnceLock<Digest>,
}

#[derive(Clone, Copy)]
struct Totals {
    entry_count: usize,
    size_bytes: usize,
    amount_msat: u64,
    min_expiry: u64,
}

impl<T: SetEntry> MerkleSet<T> {
    /// Returns the number of entries.
    pub fn count_entries(&self) -> usize {
        self.0.get_totals().entry_count
    }

    /// Returns the length of the entries' encodings.
    pub fn count_entry_bytes(&self) -> usize {
        self.0.get_totals().size_bytes
    }

    /// Returns the saturating sum of the entries' amounts.
    pub fn get_total_msat(&self) -> u64 {
        self.0.get_totals().amount_msat
    }

    /// Returns the earliest expiry of an entry, or `u64::MAX` without any.
    pub fn get_min_expiry(&self) -> u64 {
        self.0.get_totals().min_expiry
    }

    /// Returns the root of the Merkle tree.
    pub fn get_digest(&self) -> Digest {
        self.0.get_digest()
    }

    /// Lists all entries.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.iter_from(0)
    }

    /// Lists the entries whose key is at least `first_key`, by ascending leaf.
    pub fn iter_from(&self, first_key: u32) -> impl Iterator<Item = &T> {
        let mut stack = vec![(&*self.0, ROOT_SHIFT)];
        let nodes = std::iter::from_fn(move || {
            let (node, shift) = stack.pop()?;
            let children = (node.children.iter().rev())
                .take_while(|(prefix, _)| *prefix >= first_key >> shift);
            stack.extend(children.map(|(_, child)| (&**child, shift - LEVEL_BITS)));
            Some(node)
        });
        (nodes.flat_map(|node| &node.entries))
            .filter(move |entry| first_key == 0 || entry.get_key() >= first_key)
    }

    /// Returns the sorted entries of the leaf that has all entries with `key`.
    pub fn get_leaf(&self, key: u32) -> &[T] {
        let (mut node, mut shift) = (&*self.0, ROOT_SHIFT);
        while let Ok(index) = node.find_child(key >> shift) {
            (node, shift) = (&node.children[index].1, shift - LEVEL_BITS);
        }
        &node.entries
    }

    /// Tells whether the set has `entry`.
    pub fn contains(&self, entry: &T) -> bool {
        self.get_leaf(entry.get_key()).binary_search(entry).is_ok()
    }

    /// Adds `entry`, and returns whether it is new.
    pub fn insert(&mut self, entry: T) -> bool {
        let key = entry.get_key();
        let result = self.get_leaf(key).binary_search(&entry);
        if let Err(index) = result {
            (self.0).modify_leaf(key, ROOT_SHIFT, |entries| entries.insert(index, entry));
        }
        result.is_err()
    }

    /// Removes `entry`, and returns whether the set had it.
    pub fn remove(&mut self, entry: &T) -> bool {
        let key = entry.get_key();
        let result = self.get_leaf(key).binary_search(entry);
        if let Ok(index) = result {
            self.0.modify_leaf(key, ROOT_SHIFT, |entries| {
                entries.remove(index);
            });
        }
        result.is_ok()
    }

    /// Removes and returns the entries whose expiry is below `min_expiry`.
    pub fn remove_expired(&mut self, min_expiry: u64) -> Vec<T> {
        let mut removed = Vec::new();
        self.0.remove_expired(min_expiry, &mut removed);
        removed
    }
}

impl<T: SetEntry> Node<T> {
    fn find_child(&self, prefix: u32) -> Result<usize, usize> {
        (self.children).binary_search_by_key(&prefix, |(prefix, _)| *prefix)
    }

    fn is_empty(&self) -> bool {
        self.children.is_empty() && self.entries.is_empty()
    }

    /// Copies the node if it is shared, and clears its caches.
    fn make_mutable(self: &mut Arc<Self>) -> &mut Self {
        let node = Arc::make_mut(self);
        (node.totals, node.digest) = Default::default();
        node
    }

    fn modify_leaf(self: &mut Arc<Self>, key: u32, shift: u32, modify: impl FnOnce(&mut Vec<T>)) {
        let (node, prefix) = (self.make_mutable(), key >> shift);
        if shift == 0 {
            return modify(&mut node.entries);
        }
        let index = node.find_child(prefix).unwrap_or_else(|index| {
            node.children.insert(index, (prefix, Arc::default()));
            index
        });
        let child = &mut node.children[index].1;
        child.modify_leaf(key, shift - LEVEL_BITS, modify);
        if child.is_empty() {
            node.children.remove(index);
        }
    }

    fn remove_expired(self: &mut Arc<Self>, min_expiry: u64, removed: &mut Vec<T>) {
        if self.get_totals().min_expiry >= min_expiry {
            return;
        }
        let node = self.make_mutable();
        removed.extend((node.entries).extract_if(.., |entry| entry.get_expiry() < min_expiry));
        node.children.retain_mut(|(_, child)| {
            child.remove_expired(min_expiry, removed);
            !child.is_empty()
        });
    }

    fn get_totals(&self) -> Totals {
        *self.totals.get_or_init(|| {
            let of_entries = self.entries.iter().map(|entry| Totals {
                entry_count: 1,
                size_bytes: count_encoded_bytes(entry),
                amount_msat: entry.get_amount_msat(),
                min_expiry: entry.get_expiry(),
            });
            let of_children = self.children.iter().map(|(_, child)| child.get_totals());
            (of_entries.chain(of_children)).fold(Totals::EMPTY, Totals::add_totals)
        })
    }

    fn get_digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let digests = Vec::from_iter(self.children.iter().map(|(_, child)| child.get_digest()));
            hash_tagged("lnquorum/merkle-set/v1", &(digests, &self.entries))
        })
    }
}

impl Totals {
    const EMPTY: Self = Self {
        entry_count: 0,
        size_bytes: 0,
        amount_msat: 0,
        min_expiry: u64::MAX,
    };

    fn add_totals(self, other: Self) -> Self {
        Self {
            entry_count: self.entry_count + other.entry_count,
            size_bytes: self.size_bytes + other.size_bytes,
            amount_msat: self.amount_msat.saturating_add(other.amount_msat),
            min_expiry: self.min_expiry.min(other.min_expiry),
        }
    }
}

impl<T> Default for Node<T> {
    fn default() -> Self {
        Self {
            children: Vec::new(),
            entries: Vec::new(),
            totals: OnceLock::new(),
            digest: OnceLock::new(),
        }
    }
}

impl<T> Default for MerkleSet<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: SetEntry> FromIterator<T> for MerkleSet<T> {
    fn from_iter<I: IntoIterator<Item = T>>(entries: I) -> Self {
        let mut set = Self::default();
        let sorted = Vec::from_iter(BTreeSet::from_iter(entries));
        let get_leaf_prefix = |entry: &T| entry.get_key() >> LEVEL_BITS;
        // Appending in ascending order keeps each leaf sorted.
        for chunk in sorted.chunk_by(|left, right| get_leaf_prefix(left) == get_leaf_prefix(right))
        {
            (set.0).modify_leaf(chunk[0].get_key(), ROOT_SHIFT, |entries| {
                entries.extend(chunk)
            });
        }
        set
    }
}

impl<T: SetEntry> PartialEq for MerkleSet<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.get_digest() == other.get_digest()
    }
}

impl<T: SetEntry + fmt::Debug> fmt::Debug for MerkleSet<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

impl<T: SetEntry> BorshSerialize for MerkleSet<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter()).serialize(writer)
    }
}

impl<T: SetEntry> BorshDeserialize for MerkleSet<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Allowance;

    fn build_allowance(slot: u32, cltv_expiry: u32) -> Allowance {
        Allowance {
            slot,
            first_htlc_id: 0,
            htlc_count: 1,
            amount_msat: u64::from(slot) + 1,
            cltv_expiry,
        }
    }

    fn count_unhashed_nodes(node: &Node<Allowance>) -> usize {
        let counts = (node.children.iter()).map(|(_, child)| count_unhashed_nodes(child));
        counts.sum::<usize>() + usize::from(node.digest.get().is_none())
    }

    #[test]
    fn set_agrees_with_a_btree_set_and_leaves_its_clones_unchanged() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut set, mut expected) = (MerkleSet::default(), BTreeSet::new());
        for _ in 0..2000 {
            let base = [0, 65_500, u32::MAX - 63][rng.random_range(0..3)];
            let entry = build_allowance(base + rng.random_range(0..64), rng.random_range(0..3));
            let (previous_set, previous_expected) = (set.clone(), expected.clone());
            match rng.random_range(0..100) {
                0..60 => assert_eq!(set.insert(entry), expected.insert(entry)),
                60..99 => assert_eq!(set.remove(&entry), expected.remove(&entry)),
                _ => {
                    let expired =
                        expected.extract_if(.., |old| old.cltv_expiry < entry.cltv_expiry);
                    let expired = Vec::from_iter(expired);
                    assert_eq!(set.remove_expired(entry.get_expiry()), expired);
                }
            }
            assert!(previous_set.iter().eq(&previous_expected));
            assert_eq!(previous_set == set, previous_expected == expected);
            let later = expected.iter().filter(|later| later.slot >= entry.slot);
            assert!(set.iter_from(entry.slot).eq(later));
            let total_msat: u64 = expected.iter().map(|entry| entry.amount_msat).sum();
            assert_eq!(set.get_total_msat(), total_msat);
            assert_eq!(set.count_entries(), expected.len());
            let bytes = borsh::to_vec(&set).unwrap();
            assert_eq!(set.count_entry_bytes() + 4, bytes.len());
            assert_eq!(borsh::from_slice::<MerkleSet<_>>(&bytes).unwrap(), set);
        }
    }

    #[test]
    fn change_of_one_entry_hashes_one_path() {
        let mut set = MerkleSet::from_iter((0..30_000).map(|slot| build_allowance(slot, slot)));
        let depth = (u32::BITS / LEVEL_BITS) as usize;
        set.get_digest();
        set.insert(build_allowance(20_000, 0));
        assert_eq!(count_unhashed_nodes(&set.0), depth);
        set.remove(&build_allowance(0, 0));
        set.get_digest();
        assert_eq!(set.remove_expired(1).len(), 1);
        assert_eq!(count_unhashed_nodes(&set.0), depth);
    }
}
