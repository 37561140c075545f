//! The named policy rules and their violations.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

macro_rules! define_rules {
    ($($(#[$documentation:meta])* $variant:ident = $name:literal,)*) => {
        /// A policy rule. Its name is stable, and appears in errors, metrics and tests.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
        pub enum Rule {
            $($(#[$documentation])* $variant,)*
        }

        impl Rule {
            /// Every rule.
            pub const ALL: &[Rule] = &[$(Rule::$variant,)*];

            /// Returns the rule's stable name.
            pub fn name(self) -> &'static str {
                match self {
                    $(Rule::$variant => $name,)*
                }
            }
        }
    };
}

define_rules! {
    /// A slot is below the limit, and its keys come from all N devices.
    KeySlot = "key_slot",
    /// Both contest delays are within bounds.
    OpenContestDelay = "open_contest_delay",
    /// Capacity, dust limits, reserve and HTLC limits are within bounds.
    OpenParameters = "open_parameters",
    /// Nothing is pushed to the peer without an approval.
    OpenPush = "open_push",
    /// Only the funder sets the feerate, within bounds, and each commitment can be broadcast.
    Feerate = "feerate",
    /// Operations follow the order of BOLT 2.
    CommitmentOrder = "commitment_order",
    /// The peer's signatures on our commitment verify.
    PeerSignature = "peer_signature",
    /// The peer's secret matches its certified point.
    PeerSecret = "peer_secret",
    /// Our per-commitment point is the weighted sum of the devices' terms.
    CommitmentPoint = "commitment_point",
    /// A new HTLC is within the negotiated limits and its offerer's balance.
    HtlcLimits = "htlc_limits",
    /// An HTLC settles only with its preimage.
    HtlcPreimage = "htlc_preimage",
    /// An offered HTLC is backed by a committed incoming HTLC with the same hash.
    ForwardBacking = "forward_backing",
    /// A forward is at most the amount of its incoming HTLC.
    ForwardAmount = "forward_amount",
    /// A forward expires sufficiently before its incoming HTLC.
    ForwardExpiryGap = "forward_expiry_gap",
    /// One incoming HTLC backs one live or fulfilled forward.
    ForwardOnce = "forward_once",
    /// HTLCs without an output are bounded in total.
    DustExposure = "dust_exposure",
    /// Sign check: the funding outputs behind a new HTLC are at depth and unspent.
    FundingConfirmed = "funding_confirmed",
    /// Sign check: a new HTLC's expiry is neither near nor too far.
    ExpiryMargin = "expiry_margin",
    /// Sign check: the operator has not suspended new HTLCs.
    Suspended = "suspended",
    /// No step builds on newly offered HTLCs without the statements of K devices that signed them.
    SignatureProof = "signature_proof",
    /// An incoming HTLC is failed only if it has no live or fulfilled forward.
    FailBack = "fail_back",
    /// A preimage is kept until its incoming HTLC is settled.
    PreimageRetention = "preimage_retention",
    /// A payment is within its approval.
    PaymentApproval = "payment_approval",
    /// Sign check: payments without an approval fit the daily limit.
    DailyLimit = "daily_limit",
    /// A mutual close has no HTLCs, and pays our balance less a bounded fee to our wallet.
    MutualClose = "mutual_close",
    /// A funding transaction pays only certified channels and change, with a bounded fee.
    Funding = "funding",
    /// A sweep, penalty, anchor or HTLC transaction pays our wallet or a second-level output.
    ClaimDestination = "claim_destination",
    /// The fee of such a transaction is at most a fraction of the value at risk.
    ClaimFee = "claim_fee",
    /// A withdrawal matches an approval.
    Withdrawal = "withdrawal",
    /// An admin operation has K unexpired console approvals.
    ConsoleApproval = "console_approval",
    /// A forward has its budgets or fits `max_unbudgeted_sat`, and the node cannot spend the fee reserve.
    FeeReserve = "fee_reserve",
    /// Sign check: the fees that the channels funded in one day can cost fit the daily fee limit.
    DailyFeeLimit = "daily_fee_limit",
    /// The peer keeps a balance that covers the fee and the trimmed HTLCs of its revoked commitments.
    FeeExposure = "fee_exposure",
    /// The small forwards that are failed back in one day while they can be paid fit the daily limit.
    DailyWriteOffLimit = "daily_write_off_limit",
    /// Sign check: no new HTLC or channel rests on a limit that an amendment has tightened.
    SettingsVersion = "settings_version",
}

/// A broken rule, with its limit and the actual value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("rule {rule}: expected {limit}, got {actual}")]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// What the rule allows.
    pub limit: String,
    /// What the request has.
    pub actual: String,
}

impl Rule {
    /// Returns a violation of this rule unless `is_satisfied`.
    pub fn require(
        self,
        is_satisfied: bool,
        limit: impl Display,
        actual: impl Display,
    ) -> Result<(), Violation> {
        if is_satisfied {
            Ok(())
        } else {
            Err(self.build_violation(limit, actual))
        }
    }

    /// Requires `actual <= limit` of the parameter `name`.
    pub fn require_at_most<T: PartialOrd + Display>(
        self,
        name: &str,
        actual: T,
        limit: T,
    ) -> Result<(), Violation> {
        self.require(
            actual <= limit,
            format_args!("{name} at most {limit}"),
            &actual,
        )
    }

    /// Requires `actual >= limit` of the parameter `name`.
    pub fn require_at_least<T: PartialOrd + Display>(
        self,
        name: &str,
        actual: T,
        limit: T,
    ) -> Result<(), Violation> {
        self.require(
            actual >= limit,
            format_args!("{name} at least {limit}"),
            &actual,
        )
    }

    /// Requires `actual == expected` of the parameter `name`.
    pub fn require_equal<T: PartialEq + Display>(
        self,
        name: &str,
        actual: T,
        expected: T,
    ) -> Result<(), Violation> {
        self.require(
            actual == expected,
            format_args!("{name} {expected}"),
            &actual,
        )
    }

    /// Requires the parameter `name` to be within `range`.
    pub fn require_within<T: PartialOrd + Display>(
        self,
        name: &str,
        actual: T,
        range: RangeInclusive<T>,
    ) -> Result<(), Violation> {
        self.require(
            range.contains(&actual),
            format_args!("{name} from {} to {}", range.start(), range.end()),
            &actual,
        )
    }

    /// Builds a violation of this rule.
    pub fn build_violation(self, limit: impl Display, actual: impl Display) -> Violation {
        Violation {
            rule: self,
            limit: limit.to_string(),
            actual: actual.to_string(),
        }
    }
}

impl Display for Rule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
