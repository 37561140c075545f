//! The reasons for which a node does not offer an HTLC.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::{Missing, Refusal, Rule};
use serde::{Deserialize, Serialize};

/// Which HTLCs share the cause of a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalScope {
    /// Every new HTLC, until the cause ends.
    Outage,
    /// Those beyond a limit of the node or the cluster.
    Limit,
    /// Only those with the same circuit. The operator has nothing to repair.
    PaymentCircuit,
}

macro_rules! define_refusals {
    ($($variant:ident = $name:literal, $scope:ident, $description:literal, $remedy:literal;)*) => {
        /// Why a forward or a payment is not offered to the next peer.
        #[derive(
            Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
        )]
        pub enum HtlcRefusal {
            $(#[doc = $description] #[serde(rename = $name)] $variant,)*
        }

        impl HtlcRefusal {
            /// Every reason, in the order of the discriminants.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the stable name, which is the `reason` in metrics and logs.
            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// Returns the text that `Display` writes.
            pub fn get_description(self) -> &'static str {
                match self { $(Self::$variant => $description,)* }
            }

            /// Returns which other HTLCs are affected.
            pub fn get_scope(self) -> RefusalScope {
                match self { $(Self::$variant => RefusalScope::$scope,)* }
            }

            /// Returns what the operator should do. It is empty in [`RefusalScope::PaymentCircuit`].
            pub fn get_remedy(self) -> &'static str {
                match self { $(Self::$variant => $remedy,)* }
            }
        }
    };
}

define_refusals! {
    NoQuorum = "no_quorum", Outage,
        "fewer voters than an update quorum are reachable",
        "start the missing voters, or check their logs and links";
    NoWatchtower = "no_watchtower", Outage,
        "no watchtower has completed a recent pass",
        "start a watchtower, or check its log";
    Suspended = "suspended", Outage,
        "new HTLCs are suspended",
        "approve and submit the amendment `resume`";
    StaleLedger = "stale_ledger", Outage,
        "the ledger view is stale",
        "check the bitcoinds of the node and of the STALE voters";
    OldTip = "old_tip", Outage,
        "the ledger's tip is too old",
        "check that bitcoind receives blocks";
    FeeReserve = "fee_reserve", Limit,
        "the fee reserve, or the peer's quota of it, backs no more forwards",
        "deposit to the fee reserve, and raise fee_reserve_sat";
    DustExposure = "dust_exposure", Limit,
        "the forwards that are not worth claiming exceed max_dust_exposure_sat",
        "raise max_dust_exposure_sat if you accept that loss in a close";
    StepLimit = "step_limit", Limit,
        "the steps in flight have reached max_in_flight_step_count",
        "check the voters' CPU, disks and links, or raise that limit";
    SlowSteps = "slow_steps", Limit,
        "steps take longer than max_mean_step_ms",
        "check the voters' CPU, disks and links, or raise that limit";
    AdmissionTimeout = "admission_timeout", Limit,
        "the HTLC has waited too long for admission",
        "check the voters' CPU, disks and links, or raise max_mean_step_ms";
    SignCheck = "sign_check", Limit,
        "the commitment with the HTLC was replaced without being signed",
        "read the rule in the devices' logs";
    Policy = "policy", Limit,
        "a policy rule rejects the forward",
        "read the rule in the node's debug log, or in the gateway's error";
    InvalidPacket = "invalid_packet", PaymentCircuit, "the routing packet is malformed", "";
    Uncovered = "uncovered", PaymentCircuit,
        "the incoming HTLC does not cover the amount or the expiry gap", "";
    InvalidExpiry = "invalid_expiry", PaymentCircuit, "cltv_expiry is too near or too far", "";
    IncomingClosing = "incoming_closing", PaymentCircuit, "the incoming channel is shutting down", "";
    UnknownChannel = "unknown_channel", PaymentCircuit, "the outgoing channel is unknown", "";
    ChannelNotReady = "channel_not_ready", PaymentCircuit, "one of the two channels is not ready", "";
    PeerOffline = "peer_offline", PaymentCircuit, "the outgoing peer is offline", "";
    TooManyCircuits = "too_many_routes", PaymentCircuit, "the outgoing channel has too many routes", "";
    OfferCancelled = "offer_cancelled", PaymentCircuit,
        "the outgoing channel cannot offer the HTLC in time, or within its balance and limits", "";
    FeeInsufficient = "fee_insufficient", PaymentCircuit,
        "the forward pays less than the routing fee of the outgoing channel", "";
    UnreservedAllowanceSlot = "unreserved_allowance_slot", Outage,
        "allowance_slot is not a reserved slot",
        "amend it to a slot that `lnquorum channel reserve` prints";
    MissingStatements = "missing_statements", Limit,
        "no update quorum has admitted the last budget",
        "check that the voters' bitcoinds show the fee outputs, and read the log of the node or gateway";
}

impl fmt::Display for HtlcRefusal {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        output.write_str(self.get_description())
    }
}

impl HtlcRefusal {
    /// Returns its bit in [`lnquorum_protocol::Overview::refusal_mask`].
    pub fn get_mask(self) -> u64 {
        1 << self as u32
    }

    /// Returns the reason for a forward whose step is rejected with `refusal`.
    pub fn from_rejection(refusal: &Refusal) -> Self {
        match refusal {
            Refusal::Policy(violation) if violation.rule == Rule::FeeReserve => Self::FeeReserve,
            Refusal::Policy(violation) if violation.rule == Rule::DustExposure => {
                Self::DustExposure
            }
            Refusal::NotYet(Missing::Ledger) => Self::StaleLedger,
            _ => Self::Policy,
        }
    }
}
