//! The BOLT 2 updates of one channel, and the commitment states that they produce.

use std::collections::VecDeque;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::OnionPacket;
use lnquorum_channel::{ChannelParameters, Htlc, Side, is_htlc_trimmed};

use super::Violation;

/// One `update_*` message.
#[derive(Clone, Debug)]
pub enum Update {
    Add {
        htlc: Htlc,
        onion: OnionPacket,
    },
    /// Fulfills `htlc` if `preimage` is present, else fails it.
    Remove {
        htlc: Htlc,
        preimage: Option<[u8; 32]>,
    },
    Fee {
        feerate_per_kw: u32,
    },
}

/// An update, with the number of the first local commitment that contains it.
#[derive(Clone, Debug)]
pub struct LogEntry {
    pub update: Update,
    pub local_number: Option<u64>,
}

/// One party's updates that are not yet irrevocably committed, indexed from the channel's start.
#[derive(Debug, Default)]
pub struct UpdateLog {
    start_index: u64,
    entries: VecDeque<LogEntry>,
}

impl UpdateLog {
    pub fn push(&mut self, update: Update) {
        self.entries.push_back(LogEntry {
            update,
            local_number: None,
        });
    }

    pub fn get_end_index(&self) -> u64 {
        self.start_index + self.entries.len() as u64
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Update> {
        self.entries.iter().map(|entry| &entry.update)
    }

    pub fn iter_range(&self, indexes: Range<u64>) -> impl Iterator<Item = &Update> {
        self.entries
            .range(self.to_offsets(indexes))
            .map(|entry| &entry.update)
    }

    pub fn set_local_number(&mut self, indexes: Range<u64>, number: u64) {
        let offsets = self.to_offsets(indexes);
        for entry in self.entries.range_mut(offsets) {
            entry.local_number = Some(number);
        }
    }

    /// Removes and returns the entries before `index`.
    pub fn take_before(&mut self, index: u64) -> Vec<LogEntry> {
        let count = index.saturating_sub(self.start_index);
        self.start_index += count;
        self.entries.drain(..count as usize).collect()
    }

    /// Removes and returns the updates from `index` on.
    pub fn take_from(&mut self, index: u64) -> Vec<Update> {
        let offset = (index - self.start_index) as usize;
        self.entries
            .drain(offset..)
            .map(|entry| entry.update)
            .collect()
    }

    fn to_offsets(&self, indexes: Range<u64>) -> Range<usize> {
        (indexes.start - self.start_index) as usize..(indexes.end - self.start_index) as usize
    }
}

/// The contents of one commitment, and how much of each log it contains.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommitmentState {
    pub number: u64,
    pub local_update_count: u64,
    pub remote_update_count: u64,
    pub feerate_per_kw: u32,
    pub local_balance_msat: u64,
    pub remote_balance_msat: u64,
    pub htlcs: Vec<Htlc>,
}

impl CommitmentState {
    /// Returns the next commitment, which contains each log up to the given count.
    pub fn build_next(
        &self,
        (local_log, local_update_count): (&UpdateLog, u64),
        (remote_log, remote_update_count): (&UpdateLog, u64),
    ) -> Result<Self, Violation> {
        let mut next = Self {
            number: self.number + 1,
            local_update_count,
            remote_update_count,
            ..self.clone()
        };
        let updates = || {
            let local = local_log.iter_range(self.local_update_count..local_update_count);
            local.chain(remote_log.iter_range(self.remote_update_count..remote_update_count))
        };
        // Adds come last, because they may spend what the other log's removals credit.
        let is_add = |update: &&Update| matches!(update, Update::Add { .. });
        for update in updates()
            .filter(|update| !is_add(update))
            .chain(updates().filter(is_add))
        {
            next.apply_update(update)?;
        }
        Ok(next)
    }

    pub fn apply_update(&mut self, update: &Update) -> Result<(), Violation> {
        match update {
            Update::Add { htlc, .. } => {
                let balance_msat = self.get_balance_mut(htlc.offerer);
                *balance_msat = balance_msat.checked_sub(htlc.amount_msat).ok_or_else(|| {
                    Violation(format!("HTLC {} exceeds the offerer's balance", htlc.id))
                })?;
                self.htlcs.push(*htlc);
            }
            Update::Remove { htlc, preimage } => {
                let index = self.htlcs.iter().position(|other| other == htlc);
                self.htlcs.swap_remove(index.ok_or_else(|| {
                    Violation(format!("removed HTLC {} is not on the commitment", htlc.id))
                })?);
                let payee = if preimage.is_some() {
                    htlc.offerer.opposite()
                } else {
                    htlc.offerer
                };
                *self.get_balance_mut(payee) += htlc.amount_msat;
            }
            Update::Fee { feerate_per_kw } => self.feerate_per_kw = *feerate_per_kw,
        }
        Ok(())
    }

    /// Checks the limits that apply when `offerer` has added an HTLC.
    pub fn check_offer_limits(
        &self,
        parameters: &ChannelParameters,
        offerer: Side,
    ) -> Result<(), Violation> {
        let limits = parameters.get_config(offerer.opposite());
        let offered = || self.htlcs.iter().filter(|htlc| htlc.offerer == offerer);
        let htlc_count = offered().count();
        if htlc_count > limits.max_accepted_htlcs.into() {
            return Err(Violation(format!(
                "{htlc_count} HTLCs exceed max_accepted_htlcs"
            )));
        }
        let total_msat: u64 = offered().map(|htlc| htlc.amount_msat).sum();
        if total_msat > limits.max_htlc_value_in_flight_msat {
            return Err(Violation(format!(
                "{total_msat} exceeds max_htlc_value_in_flight_msat"
            )));
        }
        let mut required_sat = limits.channel_reserve_sat;
        if parameters.funder == offerer {
            let is_untrimmed =
                |htlc: &&Htlc| !is_htlc_trimmed(htlc.amount_msat, limits.dust_limit_sat);
            let untrimmed_count = self.htlcs.iter().filter(is_untrimmed).count();
            required_sat += parameters
                .format
                .compute_funder_cost_sat(self.feerate_per_kw, untrimmed_count);
        }
        let balance_sat = offerer.select(self.local_balance_msat, self.remote_balance_msat) / 1000;
        if balance_sat < required_sat {
            return Err(Violation(format!(
                "the offerer's balance of {balance_sat} sat is below its reserve and fee of {required_sat} sat"
            )));
        }
        Ok(())
    }

    fn get_balance_mut(&mut self, side: Side) -> &mut u64 {
        side.select(&mut self.local_balance_msat, &mut self.remote_balance_msat)
    }
}
