//! Adds the entries that only the other host has, in place of the corrections that stood for them.
//!
//! An HTLC's entry is identified by its slot, its direction and its id. Its time differs between hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use lnquorum_protocol::Slot;

use super::channel_account::ChannelAccount;
use super::entry::{EntryKey, EntryValue, HtlcKey};
use super::journal::{Row, read_batch};
use super::{
    ACCOUNT_TABLE, AccountKind, Accounting, ENTRY_TABLE, Entry, EntryKind, Origin, decode_value,
    encode_entry, encode_write,
};
use crate::payment_store::{PaymentStore, Write};

/// What this host has recorded for one channel since the hosts' histories diverged.
#[derive(Default)]
struct OwnEntries {
    htlc_keys: BTreeSet<HtlcKey>,
    /// By their encoded keys.
    corrections: BTreeMap<Vec<u8>, Entry>,
    opening_balance: Option<Entry>,
}

/// Returns the entries of the HTLCs and the first balances in batch `number`. It blocks on the disk.
pub(crate) fn list_mergeable_entries(store: &PaymentStore, number: u64) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for row in read_batch(store, number)?.rows {
        if let Some((key, Some(value))) = decode_row(&row)? {
            let entry = Entry { key, value };
            entries.extend(
                (entry.get_htlc_key().is_some() || is_first_balance(&entry.key)).then_some(entry),
            );
        }
    }
    Ok(entries)
}

/// Keeps those of `entries`, which come from step metadata, that the history in `store` does not cover. It blocks on the disk.
pub(crate) fn select_unrecorded_entries(
    store: &PaymentStore,
    entries: Vec<Entry>,
) -> io::Result<Vec<Entry>> {
    let mut unrecorded = Vec::new();
    for entry in entries {
        let value =
            store.read_value(ACCOUNT_TABLE, &borsh::to_vec(&entry.key.slot.unwrap_or(0))?)?;
        let account: Option<ChannelAccount> =
            value.map(|value| decode_value(&value)).transpose()?;
        if !account.is_some_and(|account| account.has_finished(&entry)) {
            unrecorded.push(entry);
        }
    }
    Ok(unrecorded)
}

impl Accounting {
    /// Durably adds those of `entries` that this history lacks. The other host has made them after batch
    /// `shared_number`. A repetition changes nothing.
    pub(crate) async fn merge_entries(
        self: Arc<Self>,
        mut entries: Vec<Entry>,
        shared_number: u64,
        time_s: u64,
    ) -> io::Result<()> {
        let _guard = self.commit_lock.lock().await;
        // The channel's task records an HTLC that has not finished, and no longer one that has.
        let mut sequences = BTreeMap::new();
        entries.retain(|entry| {
            let (accounts, slot) = (self.accounts.lock(), entry.key.slot.unwrap_or(0));
            let account = (accounts.get(&slot))
                .filter(|account| account.has_finished(entry) || is_first_balance(&entry.key));
            let sequence = account.and_then(ChannelAccount::get_sequence);
            sequences.extend(sequence.map(|sequence| (slot, sequence)));
            sequence.is_some()
        });
        self.commit_locked_queue().await?;
        let numbers = shared_number + 1..=self.get_last_batch_number();
        let plan_merge = move |store: &PaymentStore| {
            let mut channels: BTreeMap<_, _> = sequences
                .keys()
                .map(|&slot| (slot, OwnEntries::default()))
                .collect();
            for number in numbers {
                for row in read_batch(store, number)?.rows {
                    if let Some((key, value)) = decode_row(&row)?
                        && let Some(own) = key.slot.and_then(|slot| channels.get_mut(&slot))
                    {
                        own.apply_write(row.1, key, value);
                    }
                }
            }
            let (mut writes, mut added_msat) = (Vec::new(), BTreeMap::<Slot, i64>::new());
            for entry in entries {
                let (slot, write) = (entry.key.slot.unwrap_or(0), encode_entry(&entry));
                if store.read_value(ENTRY_TABLE, &write.1)?.is_none()
                    && let Some(amount_msat) =
                        (channels.get_mut(&slot)).and_then(|own| own.add_entry(&entry, &mut writes))
                {
                    writes.push(write);
                    let total_msat = added_msat.entry(slot).or_default();
                    *total_msat = total_msat.wrapping_add(amount_msat);
                }
            }
            for (slot, added_msat) in added_msat {
                let origin = Origin::Step {
                    sequence: sequences[&slot],
                };
                let empty = Entry::new(
                    time_s,
                    EntryKind::Correction,
                    AccountKind::Channel,
                    Some(slot),
                    origin,
                    0,
                );
                writes.extend(channels[&slot].reduce_corrections(added_msat, empty));
            }
            Ok(writes)
        };
        self.queue_writes(self.store.run_blocking(plan_merge).await?);
        self.commit_locked_queue().await
    }
}

impl OwnEntries {
    fn apply_write(&mut self, key_bytes: Vec<u8>, key: EntryKey, value: Option<EntryValue>) {
        let kind = key.kind;
        let entry = value.map(|value| Entry { key, value });
        match (kind, entry) {
            (EntryKind::Correction, Some(entry)) => drop(self.corrections.insert(key_bytes, entry)),
            (EntryKind::Correction, None) => drop(self.corrections.remove(&key_bytes)),
            (EntryKind::OpeningBalance, Some(entry)) => self.opening_balance = Some(entry),
            (EntryKind::OpeningBalance, None) => {
                (self.opening_balance).take_if(|known| encode_entry(known).1 == key_bytes);
            }
            (_, entry) => self
                .htlc_keys
                .extend(entry.and_then(|entry| entry.get_htlc_key())),
        }
    }

    /// Returns by how much `entry` changes the channel's sum, or `None` if this host has its counterpart.
    fn add_entry(&mut self, entry: &Entry, writes: &mut Vec<Write>) -> Option<i64> {
        if let Some(key) = entry.get_htlc_key() {
            return self
                .htlc_keys
                .insert(key)
                .then_some(entry.value.amount_msat);
        }
        // The other host saw the channel first, so its entries follow its first balance.
        let replaced = self
            .opening_balance
            .take_if(|own| entry.key.time_s <= own.key.time_s)?;
        writes.push(encode_write(ENTRY_TABLE, &replaced.key, None::<EntryValue>));
        Some(
            entry
                .value
                .amount_msat
                .wrapping_sub(replaced.value.amount_msat),
        )
    }

    /// Replaces the corrections with one for what `added_msat` leaves unexplained, or with none.
    fn reduce_corrections(&self, added_msat: i64, empty: Entry) -> Vec<Write> {
        let delete = |entry: &Entry| encode_write(ENTRY_TABLE, &entry.key, None::<EntryValue>);
        let mut writes = Vec::from_iter(self.corrections.values().map(delete));
        let mut remainder = self
            .corrections
            .values()
            .next_back()
            .cloned()
            .unwrap_or(empty);
        let amounts_msat = self
            .corrections
            .values()
            .map(|entry| entry.value.amount_msat);
        remainder.value.amount_msat =
            amounts_msat.fold(added_msat.wrapping_neg(), i64::wrapping_add);
        writes.extend((remainder.value.amount_msat != 0).then(|| encode_entry(&remainder)));
        writes
    }
}

fn is_first_balance(key: &EntryKey) -> bool {
    key.account == AccountKind::Channel
        && matches!(key.kind, EntryKind::ChannelOpen | EntryKind::OpeningBalance)
}

/// Returns `None` for a row of another table than the entries'.
fn decode_row((table, key, value): &Row) -> io::Result<Option<(EntryKey, Option<EntryValue>)>> {
    if *table != ENTRY_TABLE.0 {
        return Ok(None);
    }
    let value = value.as_deref().map(decode_value).transpose()?;
    Ok(Some((borsh::from_slice(key)?, value)))
}
