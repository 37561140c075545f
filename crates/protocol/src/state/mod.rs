//! The state that a certificate commits to.

mod allowance_table;
mod channel;
mod charge;
mod charge_list;
mod credit;
mod data_log;
mod encoding;
mod evicted_payments;
mod htlc;
mod inbound_payment_table;
mod merkle_set;
mod payment_record;

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, Point, SlotKeys, hash_tagged};

pub use allowance_table::*;
pub use channel::*;
pub use charge::*;
pub use charge_list::ChargeList;
pub use credit::*;
pub use data_log::{DataLog, DataLogUpdate, MAX_DATA_LOG_BYTES};
pub use evicted_payments::{EvictedPayments, PaymentFilter};
pub use htlc::*;
pub use inbound_payment_table::*;
pub use merkle_set::*;
pub use payment_record::*;

use crate::{Certificate, Cluster, CommitmentPoint, InvalidRequest, Payment, Refusal, legacy};

/// A key slot, which is a channel's identity inside the cluster.
pub type Slot = u32;

/// The slot that records approved payments and, by default, the allowances. It is reserved like any other, and never opened.
pub const PAYMENT_SLOT: Slot = 0;

/// The most approved payments in [`PAYMENT_SLOT`].
pub const MAX_PAYMENT_COUNT: usize = 1024;

/// Everything that is known about one slot after a step.
#[derive(Clone, Debug, PartialEq)]
pub struct SlotState {
    /// The slot.
    pub slot: Slot,
    /// The sequence number of the step that produced this state. `Reserve` is step 0.
    pub sequence: u64,
    /// The settings version under which that step was judged.
    pub settings_version: u32,
    /// The slot's public keys.
    pub keys: Arc<SlotKeys>,
    /// The salt of the nonces for our own commitments.
    pub nonce_salt: [u8; 32],
    /// Our commitments below this number are revoked.
    pub revoked_count: u64,
    /// Our points from commitment `revoked_count - 1` to `revoked_count + 1`.
    pub points: Vec<Arc<CommitmentPoint>>,
    /// Our point `revoked_count - 2`, for a peer that missed the last revocation.
    pub earlier_point: Option<Point>,
    /// The channel, from `Open` on.
    pub channel: Option<Channel>,
    /// The approved payments; empty except on [`PAYMENT_SLOT`].
    pub payments: PaymentTable,
    /// The budgets of the channel's incoming HTLCs and their forwards, and the retirements, oldest first.
    pub budgets: Vec<crate::Budget>,
    /// The fee outputs that the node asks the watchtowers to maintain. No safety rule reads it.
    pub fee_output_plan: Option<Arc<crate::fee_outputs::FeeOutputPlan>>,
}

/// The approved payments, and the allowances.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PaymentTable {
    /// Approvals that expire at or before this time cannot be added, so that a removed one stays used.
    pub expiry_floor_s: u64,
    /// The payments that were added and not removed.
    pub entries: Vec<PaymentEntry>,
    /// The allowance table, from the slot's first `UpdateAllowances` on.
    pub allowances: Option<Arc<AllowanceTable>>,
    /// The parts that are paid or may be, with or without an approval.
    pub records: PaymentRecords,
    /// The received payments that are to be settled.
    pub inbound_payments: InboundPaymentTable,
    /// The node's encrypted records, from the slot's first `UpdateDataLog` on.
    pub data_log: Option<Arc<DataLog>>,
}

/// Precedes the data log, if there is one. The rest of the encoding follows it.
const DATA_LOG_TAG: u32 = u32::from_le_bytes(*b"dlog");

/// Precedes the inbound payment records, if there are any. The rest of the encoding follows them.
const INBOUND_PAYMENTS_TAG: u32 = u32::from_le_bytes(*b"rcpt");

/// Precedes the payment records, if there are any. The rest of the encoding follows them.
const PAYMENT_RECORDS_TAG: u32 = u32::from_le_bytes(*b"paid");

/// Takes the place of the number of entries if a version and the allowance table precede them. A
/// state without that table so keeps the encoding that its certificate signs.
const ALLOWANCE_TABLE_TAG: u32 = u32::from_le_bytes(*b"allw");
const ALLOWANCE_TABLE_VERSION: u8 = 2;
/// This version appends a [`crate::TableBacking`].
const BACKED_TABLE_VERSION: u8 = 3;

impl BorshSerialize for PaymentTable {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.expiry_floor_s.serialize(writer)?;
        if let Some(data_log) = &self.data_log {
            (DATA_LOG_TAG, data_log).serialize(writer)?;
        }
        if !self.inbound_payments.is_empty() {
            (INBOUND_PAYMENTS_TAG, &self.inbound_payments).serialize(writer)?;
        }
        if !self.records.is_empty() {
            (PAYMENT_RECORDS_TAG, &self.records).serialize(writer)?;
        }
        match &self.allowances {
            Some(table) if table.is_legacy => legacy::allowance_table::write_table(table, writer)?,
            Some(table) => match &table.backing {
                Some(backing) => {
                    (ALLOWANCE_TABLE_TAG, BACKED_TABLE_VERSION, table, backing).serialize(writer)?
                }
                None => (ALLOWANCE_TABLE_TAG, ALLOWANCE_TABLE_VERSION, table).serialize(writer)?,
            },
            None => {}
        }
        self.entries.serialize(writer)
    }
}

impl BorshDeserialize for PaymentTable {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (expiry_floor_s, mut length) = <(u64, u32)>::deserialize_reader(reader)?;
        let mut data_log = None;
        if length == DATA_LOG_TAG {
            data_log = Some(Arc::new(DataLog::deserialize_reader(reader)?));
            length = u32::deserialize_reader(reader)?;
        }
        let mut inbound_payments = InboundPaymentTable::default();
        if length == INBOUND_PAYMENTS_TAG {
            (inbound_payments, length) = BorshDeserialize::deserialize_reader(reader)?;
        }
        let mut records = PaymentRecords::default();
        if length == PAYMENT_RECORDS_TAG {
            (records, length) = BorshDeserialize::deserialize_reader(reader)?;
        }
        let table = match length {
            legacy::allowance_table::TABLE_MARKER => {
                Some(legacy::allowance_table::read_table(reader)?)
            }
            ALLOWANCE_TABLE_TAG => match u8::deserialize_reader(reader)? {
                ALLOWANCE_TABLE_VERSION => Some(AllowanceTable::deserialize_reader(reader)?),
                BACKED_TABLE_VERSION => {
                    let (table, backing) = BorshDeserialize::deserialize_reader(reader)?;
                    Some(AllowanceTable {
                        backing: Some(backing),
                        ..table
                    })
                }
                version => {
                    let message = format!("unknown version {version} of the allowance table");
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                }
            },
            _ => None,
        };
        if table.is_some() {
            length = u32::deserialize_reader(reader)?;
        }
        let entries = (0..length).map(|_| PaymentEntry::deserialize_reader(reader));
        Ok(Self {
            expiry_floor_s,
            entries: entries.collect::<io::Result<_>>()?,
            allowances: table.map(Arc::new),
            records,
            inbound_payments,
            data_log,
        })
    }
}

/// An approved payment and the HTLCs that it pays for.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PaymentEntry {
    /// What was approved.
    pub payment: Payment,
    /// When the approval expires.
    pub expires_at_s: u64,
    /// The live and fulfilled parts.
    pub parts: Vec<PaymentCircuit>,
}

impl PaymentEntry {
    /// Tells whether an approval of `payment` expires later than the entry's, or at the same time with
    /// a higher limit. The order is strict, so a replaced approval can never be recorded again.
    pub fn is_superseded_by(&self, payment: &Payment, expires_at_s: u64) -> bool {
        (expires_at_s, payment.get_limit_msat())
            > (self.expires_at_s, self.payment.get_limit_msat())
    }
}

impl Payment {
    /// Returns the largest total of all parts.
    pub fn get_limit_msat(&self) -> u64 {
        self.amount_msat.saturating_add(self.fee_limit_msat)
    }
}

impl SlotState {
    /// Returns the digest that a step's header names.
    pub fn compute_digest(&self) -> Digest {
        if let Some((state, data_log)) = self.split_data_log() {
            let digests = [state.compute_digest(), data_log.compute_digest()];
            return hash_tagged("lnquorum/slot-state-with-data-log/v1", &digests);
        }
        if let Some((state, records)) = self.split_payment_records() {
            let digests = [state.compute_digest(), records.compute_digest()];
            return hash_tagged("lnquorum/slot-state-with-payment-records/v1", &digests);
        }
        match self.abridge_table() {
            Some(abridged) => hash_tagged("lnquorum/slot-state/v2", &abridged),
            None => hash_tagged("lnquorum/slot-state/v1", self),
        }
    }

    /// Returns the state without its data log, and that, if it has one.
    pub(crate) fn split_data_log(&self) -> Option<(Self, Arc<DataLog>)> {
        let (data_log, mut state) = (self.payments.data_log.clone()?, self.clone());
        state.payments.data_log = None;
        Some((state, data_log))
    }

    /// Returns the state without its payment records, and those, if it has any.
    pub(crate) fn split_payment_records(&self) -> Option<(Self, PaymentRecords)> {
        let mut state = (!self.payments.records.is_empty()).then(|| self.clone())?;
        let records = std::mem::take(&mut state.payments.records);
        Some((state, records))
    }

    /// Returns our point `number` with its sharing, if the state still or already has it.
    pub fn get_point(&self, number: u64) -> Option<&CommitmentPoint> {
        self.points
            .iter()
            .map(Arc::as_ref)
            .find(|point| point.number == number)
    }
}

impl PaymentTable {
    /// Returns the length of the encodings of the allowance table's entries, the payment records and the data log.
    pub fn count_entry_bytes(&self) -> usize {
        (self.allowances.as_deref()).map_or(0, AllowanceTable::count_entry_bytes)
            + self.records.count_entry_bytes()
            + self.data_log.as_deref().map_or(0, DataLog::count_bytes)
    }

    /// Tells whether a lagging voter should get the missed steps, because the state can be far larger.
    pub fn is_transferred_by_steps(&self) -> bool {
        self.allowances.is_some() || self.data_log.is_some()
    }

    /// Returns the payment with `payment_hash`.
    pub fn find_entry(&self, payment_hash: &[u8; 32]) -> Option<&PaymentEntry> {
        self.entries
            .iter()
            .find(|entry| entry.payment.payment_hash == *payment_hash)
    }
}

/// A state with the certificate of the step that produced it. It is all that a lagging voter needs.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedState {
    /// The certificate.
    pub certificate: Certificate,
    /// The state.
    pub state: Arc<SlotState>,
}

impl CertifiedState {
    /// Checks the votes, and that they are for this state.
    pub fn verify(&self, cluster: &Cluster) -> Result<(), Refusal> {
        self.certificate.verify(cluster)?;
        if self.certificate.header.state != self.state.compute_digest() {
            return Err(Refusal::Invalid(InvalidRequest::UncertifiedState));
        }
        Ok(())
    }
}
