//! Keeps the sum of a channel's entries equal to the balance of its latest certified state, or to
//! zero after its close, in whichever order the channel's task and the block scanner run.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::{Channel, Slot, SlotState};

use super::entry::{EntryValue, HtlcKey};
use super::{
    ACCOUNT_TABLE, AccountKind, Accounting, CHANNEL_TABLE, ENTRY_TABLE, Entry, EntryKind, Origin,
    build_htlc_key, encode_entry, encode_write,
};
use crate::payment_store::Write;

/// A summary of one channel's entries, which is committed with them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ChannelAccount {
    /// `None` for a channel of format 4, until its task has recorded a state.
    checkpoint: Option<Checkpoint>,
    close_entry: Option<Box<Entry>>,
}

/// The certified state whose balance is the sum of the entries other than `channel_close`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    sequence: u64,
    balance_msat: i64,
    next_local_htlc_id: u64,
    next_remote_htlc_id: u64,
    live_htlcs: Vec<HtlcKey>,
}

impl ChannelAccount {
    /// Tells whether `entry` is that of an HTLC whose settlement the entries already add up to.
    pub fn has_finished(&self, entry: &Entry) -> bool {
        (self.checkpoint.as_ref().zip(entry.get_htlc_key()))
            .is_some_and(|(checkpoint, key)| checkpoint.is_finished(key))
    }

    pub fn get_sequence(&self) -> Option<u64> {
        Some(self.checkpoint.as_ref()?.sequence)
    }
}

impl Checkpoint {
    fn new(sequence: u64, channel: &Channel) -> Self {
        let htlcs = channel.htlcs.iter();
        Self {
            sequence,
            balance_msat: channel.local_balance_msat.cast_signed(),
            next_local_htlc_id: channel.next_local_htlc_id,
            next_remote_htlc_id: channel.next_remote_htlc_id,
            live_htlcs: htlcs.map(|live| build_htlc_key(&live.htlc)).collect(),
        }
    }

    /// Tells whether the HTLC had left the state, so that `balance_msat` includes its settlement.
    fn is_finished(&self, key: HtlcKey) -> bool {
        let next_id = match key.is_offered {
            true => self.next_local_htlc_id,
            false => self.next_remote_htlc_id,
        };
        key.id < next_id && !self.live_htlcs.contains(&key)
    }
}

impl Accounting {
    /// Brings the channel's entries up to `state`. `settlements` are those of HTLCs that have left it,
    /// and may be repeated or incomplete. Returns the index of a batch that makes them durable, or
    /// `None` if `state` has no channel.
    pub(crate) fn record_state(
        &self,
        state: &SlotState,
        mut settlements: Vec<&Entry>,
        time_s: u64,
    ) -> Option<u64> {
        let (slot, sequence, channel) = (state.slot, state.sequence, state.channel.as_ref()?);
        let mut accounts = self.accounts.lock();
        let account = accounts.entry(slot).or_default();
        let mut writes = self.open_account(slot, channel, &settlements, time_s);
        // After a restart, the voters can lack the certificate of the last recorded step.
        if (account.checkpoint.as_ref()).is_none_or(|previous| previous.sequence < sequence) {
            let checkpoint = Checkpoint::new(sequence, channel);
            if let Some(previous) = &account.checkpoint {
                settlements.retain(|entry| {
                    !entry
                        .get_htlc_key()
                        .is_some_and(|key| previous.is_finished(key))
                });
                let missing_msat =
                    checkpoint.balance_msat - previous.balance_msat - sum_amounts(&settlements);
                if missing_msat != 0 {
                    writes.push(encode_entry(&Entry::new(
                        time_s,
                        EntryKind::Correction,
                        AccountKind::Channel,
                        Some(slot),
                        Origin::Step { sequence },
                        missing_msat,
                    )));
                }
            }
            writes.extend(settlements.into_iter().map(encode_entry));
            if let Some(entry) = &mut account.close_entry {
                entry.value.amount_msat = -checkpoint.balance_msat;
                writes.push(encode_entry(entry));
            }
            account.checkpoint = Some(checkpoint);
            writes.push(encode_write(ACCOUNT_TABLE, slot, Some(&*account)));
        }
        Some(self.queue_writes(writes))
    }

    /// Queues `entry`, the `channel_close` for the balance of `channel` in `state`. A later state
    /// changes its amount.
    pub(super) fn record_close(&self, state: &SlotState, channel: &Channel, mut entry: Entry) {
        let mut accounts = self.accounts.lock();
        let account = accounts.entry(state.slot).or_default();
        // A channel that closes before it is ready has no entry yet.
        let time_s = u64::from_be_bytes(entry.key.time_s);
        let mut writes = self.open_account(state.slot, channel, &[], time_s);
        if !writes.is_empty() {
            account.checkpoint = Some(Checkpoint::new(state.sequence, channel));
        } else if let Some(checkpoint) = &account.checkpoint
            && checkpoint.sequence > state.sequence
        {
            entry.value.amount_msat = -checkpoint.balance_msat;
        }
        // The scanner repeats the close if it has crashed before its height was committed.
        if let Some(replaced) = &account.close_entry {
            writes.push(encode_write(ENTRY_TABLE, &replaced.key, None::<EntryValue>));
        }
        writes.push(encode_entry(&entry));
        account.close_entry = Some(Box::new(entry));
        writes.push(encode_write(ACCOUNT_TABLE, state.slot, Some(&*account)));
        self.queue_writes(writes);
    }

    /// Removes every `channel_close`, and queues that together with `writes`.
    pub(super) fn remove_closes(&self, mut writes: Vec<Write>) {
        let mut accounts = self.accounts.lock();
        for (slot, account) in accounts.iter_mut() {
            if let Some(entry) = account.close_entry.take() {
                writes.push(encode_write(ENTRY_TABLE, &entry.key, None::<EntryValue>));
                writes.push(encode_write(ACCOUNT_TABLE, slot, Some(&*account)));
            }
        }
        self.queue_writes(writes);
    }

    /// Returns the writes for the first entry of `channel`, or none if it has one. The balance of
    /// `channel` includes `settlements`, which the caller queues too.
    fn open_account(
        &self,
        slot: Slot,
        channel: &Channel,
        settlements: &[&Entry],
        time_s: u64,
    ) -> Vec<Write> {
        let channel_id = ChannelId::from_funding_outpoint(&channel.parameters().funding_outpoint);
        if self.channel_ids.lock().insert(slot, channel_id).is_some() {
            return Vec::new();
        }
        let kind = match (channel.next_local_htlc_id, channel.next_remote_htlc_id) {
            (0, 0) if !self.inherited_slots.lock().contains_key(&slot) => EntryKind::ChannelOpen,
            _ => EntryKind::OpeningBalance,
        };
        // After a crash, the first entry must still precede those in the step metadata.
        let times_s = (settlements.iter()).map(|entry| u64::from_be_bytes(entry.key.time_s));
        let entry = Entry::new(
            times_s.fold(time_s, u64::min),
            kind,
            AccountKind::Channel,
            Some(slot),
            Origin::Balance,
            channel.local_balance_msat.cast_signed() - sum_amounts(settlements),
        );
        vec![
            encode_write(CHANNEL_TABLE, slot, Some(channel_id)),
            encode_entry(&entry),
        ]
    }
}

fn sum_amounts(entries: &[&Entry]) -> i64 {
    entries.iter().map(|entry| entry.value.amount_msat).sum()
}
