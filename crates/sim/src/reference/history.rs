//! The node's history must add up to the ledger and to the peers' view of each channel.

use std::collections::BTreeMap;

use bitcoin::{ScriptBuf, Txid};

use super::{Chain, ChannelKey, Direction, Model, PaymentHash, format_key};

/// One change of one balance.
#[derive(Debug)]
pub(crate) struct Entry {
    pub subject: EntrySubject,
    pub amount_msat: i64,
    pub fee_msat: i64,
    /// Set for the settlement of an HTLC.
    pub hash: Option<PaymentHash>,
    pub txid: Option<Txid>,
    pub class: EntryClass,
}

/// The kinds of entries that the blocks alone can tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryClass {
    Deposit,
    Withdrawal,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EntrySubject {
    Channel(ChannelKey),
    Wallet,
    FeeReserve,
}

/// What the history is compared with.
pub(crate) struct ExpectedBalances {
    /// The highest block that has `confirmation_depth`.
    pub height: u32,
    pub wallet_script: ScriptBuf,
    pub reserve_scripts: Vec<ScriptBuf>,
    /// Our balance in each idle channel according to its peer, with the HTLCs that we have offered.
    pub channels_msat: BTreeMap<ChannelKey, u64>,
}

impl Model {
    /// Returns the first difference between `entries` and what has happened.
    pub fn find_history_error(
        &self,
        chain: &Chain,
        entries: &[Entry],
        expected: &ExpectedBalances,
    ) -> Option<String> {
        (self.find_wrong_sum(chain, entries, expected))
            .or_else(|| self.find_wrong_settlement(entries))
            .or_else(|| self.find_wrong_transaction(chain, entries, expected))
    }

    fn find_wrong_sum(
        &self,
        chain: &Chain,
        entries: &[Entry],
        expected: &ExpectedBalances,
    ) -> Option<String> {
        let compute_balance_msat =
            |scripts| chain.compute_balance_sat(scripts, expected.height) * 1000;
        let mut balances_msat = vec![
            (
                EntrySubject::Wallet,
                compute_balance_msat(std::slice::from_ref(&expected.wallet_script)),
            ),
            (
                EntrySubject::FeeReserve,
                compute_balance_msat(&expected.reserve_scripts),
            ),
        ];
        for (key, channel) in &self.channels {
            let balance_msat = match chain.find_spend(channel.funding_outpoint) {
                Some((_, height)) => (*height <= expected.height).then_some(0),
                None => expected.channels_msat.get(key).copied(),
            };
            balances_msat.extend(balance_msat.map(|msat| (EntrySubject::Channel(*key), msat)));
        }
        balances_msat
            .into_iter()
            .find_map(|(subject, balance_msat)| {
                let own_entries = entries.iter().filter(|entry| entry.subject == subject);
                let sum_msat: i64 = own_entries.map(|entry| entry.amount_msat).sum();
                let name = match subject {
                    EntrySubject::Channel(key) => format!("channel {}", format_key(&key)),
                    account => format!("{account:?}"),
                };
                (sum_msat != balance_msat as i64).then(|| {
                    format!(
                        "the history of {name} adds up to {sum_msat} msat, expected {balance_msat}"
                    )
                })
            })
    }

    /// Each entry of an HTLC needs a fulfilled HTLC of its own.
    fn find_wrong_settlement(&self, entries: &[Entry]) -> Option<String> {
        let mut fulfilled =
            Vec::from_iter(self.htlcs.iter().filter(|htlc| htlc.fulfilled_at.is_some()));
        for entry in entries.iter().filter(|entry| entry.hash.is_some()) {
            let index = fulfilled.iter().position(|htlc| {
                let sign = if htlc.direction == Direction::Incoming {
                    1
                } else {
                    -1
                };
                entry.subject == EntrySubject::Channel(htlc.channel)
                    && entry.hash == Some(htlc.terms.hash)
                    && entry.amount_msat == sign * htlc.terms.amount_msat as i64
            });
            let Some(index) = index else {
                return Some(format!(
                    "the history has {entry:?}, which matches no fulfilled HTLC"
                ));
            };
            fulfilled.swap_remove(index);
        }
        None
    }

    /// A transaction of the accounts has its fee once, and exactly the deposits and withdrawals are listed as such.
    fn find_wrong_transaction(
        &self,
        chain: &Chain,
        entries: &[Entry],
        expected: &ExpectedBalances,
    ) -> Option<String> {
        let own_scripts = [
            std::slice::from_ref(&expected.wallet_script),
            &expected.reserve_scripts,
        ]
        .concat();
        let is_ours = |script: &ScriptBuf| own_scripts.contains(script);
        entries.iter().find_map(|entry| {
            let txid = entry.txid?;
            let Some(transaction) = chain.get_transaction(txid) else {
                return Some(format!("the history has the unconfirmed transaction {txid}"));
            };
            let is_withdrawal = (transaction.output.iter())
                .any(|output| self.withdrawals_sat.contains_key(&output.script_pubkey));
            let is_claim = self.find_incoming_channel(chain, transaction, &own_scripts, 2).is_some();
            let has_own_input = (transaction.input.iter())
                .filter_map(|input| chain.get_output(input.previous_output))
                .any(|output| is_ours(&output.script_pubkey));
            let is_deposit = !is_claim && !has_own_input && !matches!(entry.subject, EntrySubject::Channel(_));
            if (entry.class == EntryClass::Withdrawal) != is_withdrawal
                || (entry.class == EntryClass::Deposit) != is_deposit
            {
                return Some(format!("the history has the wrong kind for {entry:?}"));
            }
            let mut fee_sat = -(transaction.output.iter()).map(|output| output.value.to_sat() as i64).sum::<i64>();
            for input in &transaction.input {
                let spent = chain.get_output(input.previous_output)?;
                fee_sat += is_ours(&spent.script_pubkey).then_some(spent.value.to_sat() as i64)?;
            }
            let siblings = entries.iter().filter(|other| other.txid == entry.txid);
            let listed_msat: i64 = siblings.map(|other| other.fee_msat).sum();
            (listed_msat != -fee_sat * 1000).then(|| {
                format!("the history has a fee of {listed_msat} msat for {txid}, which paid {fee_sat} sat")
            })
        })
    }
}
