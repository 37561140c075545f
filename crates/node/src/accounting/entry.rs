//! One change of one account's balance.

use bitcoin::Txid;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::Slot;
use serde::{Deserialize, Serialize};

/// What holds a balance.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AccountKind {
    /// The entry's channel.
    Channel,
    /// The on-chain wallet.
    Wallet,
    /// The fee reserve.
    FeeReserve,
}

/// Why a balance changed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// The balance when the history began.
    OpeningBalance,
    /// Our first balance in a channel, or the wallet's funding transaction.
    ChannelOpen,
    /// The incoming HTLC of a forward.
    ForwardIn,
    /// The outgoing HTLC of a forward.
    ForwardOut,
    /// A part of our own payment.
    Payment,
    /// A part that paid our invoice.
    Invoice,
    /// The spend of a funding output.
    ChannelClose,
    /// A transaction without an input of ours.
    Deposit,
    /// A transaction that pays a foreign script.
    Withdrawal,
    /// A transaction that pays only our own scripts.
    Transfer,
    /// A claim or a penalty that pays its own fee.
    Sweep,
    /// An anchor spend or an HTLC transaction with an input of the wallet or the fee reserve.
    FeeBump,
    /// The net amount of a channel's settlements that have no entry, as after a failover.
    Correction,
}

/// The stored form of a [`crate::control::HistoryEntry`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub key: EntryKey,
    pub value: EntryValue,
}

/// The identity of an entry, so that a repeated write adds nothing. Its encoding sorts by time.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryKey {
    /// Unix time in big-endian order.
    pub time_s: [u8; 8],
    pub kind: EntryKind,
    pub account: AccountKind,
    pub slot: Option<Slot>,
    pub origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Origin {
    Balance,
    Htlc { id: u64 },
    Transaction(Consensus<Txid>),
    Step { sequence: u64 },
}

/// Identifies an HTLC within its channel.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct HtlcKey {
    pub is_offered: bool,
    pub id: u64,
}

pub(crate) fn build_htlc_key(htlc: &Htlc) -> HtlcKey {
    HtlcKey {
        is_offered: htlc.offerer == Side::Local,
        id: htlc.id,
    }
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryValue {
    pub amount_msat: i64,
    pub fee_msat: i64,
    pub other_slot: Option<Slot>,
    pub payment_hash: Option<[u8; 32]>,
}

impl Entry {
    /// Returns the HTLC whose settlement this entry is.
    pub fn get_htlc_key(&self) -> Option<HtlcKey> {
        let Origin::Htlc { id } = self.key.origin else {
            return None;
        };
        let is_offered = matches!(self.key.kind, EntryKind::ForwardOut | EntryKind::Payment);
        Some(HtlcKey { is_offered, id })
    }

    /// Returns an entry without a fee.
    pub fn new(
        time_s: u64,
        kind: EntryKind,
        account: AccountKind,
        slot: Option<Slot>,
        origin: Origin,
        amount_msat: i64,
    ) -> Self {
        Self {
            key: EntryKey {
                time_s: time_s.to_be_bytes(),
                kind,
                account,
                slot,
                origin,
            },
            value: EntryValue {
                amount_msat,
                ..EntryValue::default()
            },
        }
    }
}
