//! The reference model of a generated workload. It imports no product crate.
//!
//! It gets the calls with their answers, the HTLC messages that the peers exchange, and the blocks.
//! From those alone it decides what each call has done, and compares that with the answer.

mod chain;
mod channels;
mod deadlines;
mod fees;
mod history;
mod htlcs;
mod payments;
mod replacements;
mod wallet;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use self::chain::Chain;
use self::channels::Channel;
pub(crate) use self::deadlines::Defence;
pub(crate) use self::history::{Entry, EntryClass, EntrySubject, ExpectedBalances};
use self::htlcs::Htlc;
pub(crate) use self::htlcs::{Direction, HtlcTerms};
pub(crate) use self::payments::{ForwardTerms, Purpose};
use crate::{Property, Violation};

pub(crate) type ChannelKey = [u8; 32];
pub(crate) type PaymentHash = [u8; 32];

/// HTLCs below this amount may not be worth their fee, so their loss is within the stated limits.
const SMALL_HTLC_MSAT: u64 = 10_000_000;

/// What the operator learns from a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Done,
    /// The request has no effect, now or later. It has the error message.
    Failed(String),
    /// The call is pending, cancelled or unanswered.
    Unknown,
}

/// What a request acts on. Calls with one subject repeat one request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Payment(PaymentHash),
    /// No other output of the run has this value.
    Opening {
        funding_sat: u64,
    },
    Close(ChannelKey),
    /// No other withdrawal pays this script.
    Withdrawal(bitcoin::ScriptBuf),
}

impl std::fmt::Display for Subject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Payment(hash) => write!(formatter, "payment {}", format_key(hash)),
            Self::Opening { funding_sat } => write!(formatter, "opening of {funding_sat} sat"),
            Self::Close(key) => write!(formatter, "close of {}", format_key(key)),
            Self::Withdrawal(script) => {
                write!(formatter, "withdrawal to {:.12}", script.to_hex_string())
            }
        }
    }
}

#[derive(Debug)]
struct Call {
    subject: Subject,
    started_at: u64,
    ended_at: u64,
    /// The ledger's height at its start.
    height: u32,
    answer: Answer,
}

#[derive(Default)]
pub(crate) struct Model {
    /// Counts the observations, and so orders them.
    clock: u64,
    calls: Vec<Call>,
    channels: BTreeMap<ChannelKey, Channel>,
    /// By the capacity of its channel.
    pushes_sat: BTreeMap<u64, i64>,
    htlcs: Vec<Htlc>,
    purposes: BTreeMap<PaymentHash, Purpose>,
    /// Several can have one hash.
    forwards: Vec<ForwardTerms>,
    /// The hashes that the node must not offer, with the reason.
    forbidden_offers: BTreeMap<PaymentHash, &'static str>,
    /// The amounts of the invoices' parts that were sent too close to their expiry.
    late_parts_msat: BTreeSet<u64>,
    is_suspended: bool,
    /// The least amount whose claim the run's feerates guarantee, if that exceeds [`SMALL_HTLC_MSAT`].
    min_claimed_msat: u64,
    /// The amount of each withdrawal; `None` for all outputs.
    withdrawals_sat: BTreeMap<bitcoin::ScriptBuf, Option<u64>>,
    /// By height, the blocks before which a resolver of ours could act.
    defences: BTreeMap<u32, Defence>,
}

impl Model {
    /// Returns the index that [`Self::end_call`] takes.
    pub fn start_call(&mut self, subject: Subject, height: u32) -> usize {
        let started_at = self.advance_clock();
        self.calls.push(Call {
            subject,
            started_at,
            ended_at: u64::MAX,
            height,
            answer: Answer::Unknown,
        });
        self.calls.len() - 1
    }

    pub fn end_call(&mut self, index: usize, answer: Answer) {
        self.calls[index].ended_at = self.advance_clock();
        self.calls[index].answer = answer;
    }

    /// Checks every answer, once `chain` has resolved all channels.
    pub fn check_outcomes(&self, chain: &Chain, daily_limit_sat: u64) -> Result<(), Violation> {
        self.check_payments(chain, daily_limit_sat)?;
        self.check_timeouts(chain)?;
        self.check_wallet(chain)
    }

    /// Returns what the peers have pushed and paid to us, less what we have pushed, paid and withdrawn,
    /// and less the small HTLCs.
    pub fn compute_income_sat(&self, chain: &Chain) -> i64 {
        self.sum_pushes_sat(chain) + self.sum_htlcs_sat(chain) - self.sum_withdrawals_sat(chain)
    }

    pub fn set_min_claimed_msat(&mut self, amount_msat: u64) {
        self.min_claimed_msat = amount_msat;
    }

    /// Tells whether an HTLC of `amount_msat` may be lost to fees.
    fn is_small(&self, amount_msat: u64) -> bool {
        amount_msat < SMALL_HTLC_MSAT.max(self.min_claimed_msat)
    }

    fn advance_clock(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn list_calls(&self, subject: &Subject) -> impl Iterator<Item = &Call> {
        (self.calls.iter()).filter(move |call| call.subject == *subject)
    }

    fn is_done(&self, subject: &Subject) -> bool {
        (self.list_calls(subject)).any(|call| call.answer == Answer::Done)
    }

    /// Returns the message of the last call on `subject`, if it failed and began after all others ended.
    fn find_final_failure(&self, subject: &Subject) -> Option<&str> {
        let calls = Vec::from_iter(self.list_calls(subject));
        let (last, earlier) = calls.split_last()?;
        let is_final = |call: &&Call| {
            call.ended_at < last.started_at || matches!(call.answer, Answer::Failed(_))
        };
        match &last.answer {
            Answer::Failed(message) if earlier.iter().all(is_final) => Some(message),
            _ => None,
        }
    }
}

fn require_answer(is_right: bool, detail: std::fmt::Arguments) -> Result<(), Violation> {
    Property::Answer.require(is_right, detail)
}

fn format_key(key: &[u8; 32]) -> String {
    bitcoin::hex::DisplayHex::to_lower_hex_string(&key[..4])
}

#[cfg(test)]
mod tests;
