//! The set of HTLCs that pays one invoice. The voters store it, so that all of them end alike.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_crypto::{Digest, EncryptedSecret, hash_tagged};

use crate::ledger::LedgerView;
use crate::{Channel, Epoch, HtlcPreimage, Limits, Slot, SlotState, Source};

/// The most sources in one [`Receipt`], and the most ciphertexts in one [`EncryptedReceipt`].
pub const MAX_RECEIPT_SOURCE_COUNT: usize = 64;

/// A commitment and its HTLC transaction need one block each.
pub const MIN_CLAIM_BLOCKS: u32 = 2;

/// The height of a released receipt's preimage that a voter has adopted after a lost disk or a rotation.
/// Such a record may or may not have been timely, so a reader counts the voter as silent.
pub const ADOPTED_RECORD_HEIGHT: u32 = u32::MAX;

/// The bit of a recorded height that is the **use mark**: a process may have given the preimage to its
/// resolver. It is part of the height, so that reports and rotations carry it with the record.
const USE_MARK_BIT: u32 = 1 << 31;

/// Returns `height` with the use mark. An unknown or adopted height becomes one that no ledger reaches.
pub(crate) fn add_use_mark(height: Option<u32>) -> Option<u32> {
    Some(USE_MARK_BIT | height.unwrap_or(u32::MAX).min(USE_MARK_BIT - 2))
}

/// Returns a recorded `height` without the use mark, and whether it had that mark.
pub fn split_use_mark(height: Option<u32>) -> (Option<u32>, bool) {
    match height {
        Some(value) if (USE_MARK_BIT..ADOPTED_RECORD_HEIGHT).contains(&value) => {
            (Some(value - USE_MARK_BIT), true)
        }
        _ => (height, false),
    }
}

/// The `min_expiry` of an [isolated refusal](ReceiptHeader::is_isolated_refusal). No accepted HTLC has it.
pub const ISOLATED_REFUSAL_EXPIRY: u32 = 0;

/// Recorded preimages, each with the ledger's height at its first record, if that is known.
/// The heights that a voter stores and reports can have the [use mark](split_use_mark).
pub type PreimageHeights = BTreeMap<HtlcPreimage, Option<u32>>;

/// The parts of a received payment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt {
    /// The invoice's preimage, with which a node that lacks the invoice completes the payment.
    pub preimage: [u8; 32],
    /// The incoming HTLCs.
    pub sources: Vec<Source>,
}

/// The progress of a [`Receipt`]. Each stage reaches an update quorum before the next one starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ReceiptStage {
    /// Only the node's key decrypts it. No process that reads it fails a part before it times out.
    Accepted,
    /// The watchtowers' keys decrypt it too. Its preimage may be disclosed until it times out.
    Released,
    /// The node has found the disclosure complete. One report proves that, also after a part has finished.
    Disclosed,
}

/// The part of an [`EncryptedReceipt`] that voters can read. Each ciphertext authenticates it. Of
/// two receipts with a common source, the one that sorts last holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ReceiptHeader {
    /// The stage.
    pub stage: ReceiptStage,
    /// The epoch of the process that wrote the receipt.
    pub epoch: Option<Epoch>,
    /// The invoice's hash.
    pub payment_hash: [u8; 32],
    /// The incoming HTLCs.
    pub sources: Vec<Source>,
    /// The earliest expiry among `sources`.
    pub min_expiry: u32,
}

/// A [`Receipt`] as the voters store it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EncryptedReceipt {
    /// The header.
    pub header: ReceiptHeader,
    /// The preimage, from the node's key to each key that the stage admits.
    pub ciphertexts: Vec<EncryptedSecret>,
}

/// The heights that govern the first disclosure of a receipt's preimage, in ascending order.
#[derive(Clone, Copy, Debug)]
pub struct ReceiptDeadlines {
    /// From here on any reader discloses it, because a close will soon be due.
    pub due_height: u32,
    /// From here on nobody starts a disclosure, because a part's claim may not confirm.
    pub timeout_height: u32,
    /// From here on the parts of an undisclosed receipt fail. A disclosure in progress has ended.
    pub failure_height: u32,
}

/// What one voter reports about the preimages of one slot.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PreimageReport {
    /// The recorded preimages.
    pub preimages: PreimageHeights,
    /// [`ReceiptHeader::min_expiry`] of each released receipt, by HTLC id.
    pub receipt_expiries: BTreeMap<u64, u32>,
    /// The height of the voter's ledger view, by which a reader judges the receipts.
    pub height: Option<u32>,
}

impl Receipt {
    /// Returns the records that disclose the preimage for the sources in `slot`.
    pub fn list_preimages(&self, slot: Slot) -> Vec<HtlcPreimage> {
        (self.sources.iter().filter(|source| source.slot == slot))
            .map(|source| HtlcPreimage {
                htlc_id: Some(source.htlc_id),
                preimage: self.preimage,
            })
            .collect()
    }

    /// Tells whether `state` has a fulfilled source, or `ledger` a claim of one in its channel.
    pub fn is_disclosed_in(&self, state: &SlotState, ledger: &dyn LedgerView) -> bool {
        let payment_hash = compute_payment_hash(&self.preimage);
        let mut sources = (self.sources.iter()).filter(|source| source.slot == state.slot);
        state.channel.as_ref().is_some_and(|channel| {
            sources.any(|source| {
                (channel.find_htlc(Side::Remote, source.htlc_id))
                    .is_some_and(|live| live.is_fulfilled())
                    || channel.has_confirmed_claim(&payment_hash, ledger)
            })
        })
    }
}

impl ReceiptHeader {
    /// Returns the context that the ciphertexts authenticate.
    pub fn compute_digest(&self) -> Digest {
        hash_tagged("lnquorum/receipt/v1", self)
    }

    /// Tells whether this only records a gateway's refusal that has ended no payment. Such a record
    /// replaces no other.
    pub fn is_isolated_refusal(&self) -> bool {
        self.stage == ReceiptStage::Accepted && self.min_expiry == ISOLATED_REFUSAL_EXPIRY
    }

    /// Lists the ids of the sources that `state` has with the invoice's hash.
    pub fn list_live_htlc_ids(&self, state: &SlotState) -> Vec<u64> {
        (state.channel.iter())
            .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
            .map(|live| live.htlc)
            .filter(|htlc| htlc.offerer == Side::Remote && htlc.payment_hash == self.payment_hash)
            .map(|htlc| htlc.id)
            .filter(|&htlc_id| {
                let slot = state.slot;
                self.sources.contains(&Source { slot, htlc_id })
            })
            .collect()
    }
}

impl ReceiptDeadlines {
    /// Derives the deadlines of a receipt whose first part expires at `min_expiry`.
    pub fn new(min_expiry: u32, limits: &Limits) -> Self {
        let subtract_margin =
            |divisor| min_expiry.saturating_sub(limits.min_expiry_gap_blocks / divisor);
        Self {
            due_height: subtract_margin(2),
            timeout_height: subtract_margin(4),
            failure_height: subtract_margin(8),
        }
    }
}

impl Channel {
    /// Tells whether a confirmed transaction spends an output of this channel's close with the
    /// preimage of `payment_hash`.
    pub fn has_confirmed_claim(&self, payment_hash: &[u8; 32], ledger: &dyn LedgerView) -> bool {
        let Some(closing) = ledger.get_spend(&self.parameters().funding_outpoint) else {
            return false;
        };
        let txid = closing.transaction.compute_txid();
        (0..closing.transaction.output.len() as u32).any(|vout| {
            let outpoint = bitcoin::OutPoint { txid, vout };
            let spend = ledger.get_spend(&outpoint);
            (spend.iter().flat_map(|spend| &spend.transaction.input))
                .filter(|input| input.previous_output == outpoint)
                // The last element can be an annex, which any spend may carry.
                .flat_map(|input| {
                    input
                        .witness
                        .iter()
                        .take(input.witness.len().saturating_sub(1))
                })
                .filter_map(|element| element.try_into().ok())
                .any(|preimage| compute_payment_hash(preimage) == *payment_hash)
        })
    }
}
