//! Steps, their operations and their certificates.

use std::sync::Arc;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{PartyConfig, PartyKeys, Side, borsh_adapter};
use lnquorum_crypto::{
    Attestation, Digest, PartialSignature, Point, PublicIdentity, PublicNonce, SlotSharePoints,
    hash_tagged,
};

use crate::{
    AllowanceUpdate, Approval, Attested, Backing, Cluster, InvalidRequest, OfferId, PaymentCircuit,
    PeerSignatures, PointProposal, Refusal, ShareAssignment, Slot, Statement, Vote,
};

/// What a vote is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StepHeader {
    /// The slot.
    pub slot: Slot,
    /// The position in the slot's sequence, from 0.
    pub sequence: u64,
    /// The digest of the parent state; zero at sequence 0.
    pub parent_state: Digest,
    /// The settings version under which the step is judged.
    pub settings_version: u32,
    /// The digest of the operations.
    pub operations: Digest,
    /// The digest of the resulting state.
    pub state: Digest,
}

impl Statement for StepHeader {
    const TAG: &'static str = "lnquorum/step-vote/v1";
}

/// One or more operations on a slot, which are certified together.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// The header.
    pub header: StepHeader,
    /// The operations, in the order of their peer messages.
    pub operations: Vec<Operation>,
}

/// Returns the digest that a header names for `operations`.
pub fn hash_operations(operations: &[Operation]) -> Digest {
    hash_tagged("lnquorum/step-operations/v1", &operations)
}

/// A coordinator's signature, with which a voter can report a request to a starting voter.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CoordinatorSignature {
    /// The signer.
    pub key: PublicIdentity,
    /// The signature on [`Cluster::hash_request`].
    pub attestation: Attestation,
}

impl Cluster {
    /// Returns the digest that a coordinator signs to ask for votes on `statement`.
    pub fn hash_request<T: Statement>(&self, statement: &T) -> Digest {
        hash_tagged(
            "lnquorum/coordinator-request/v1",
            &self.hash_statement(statement),
        )
    }
}

impl CoordinatorSignature {
    /// Checks the signature on a request for `statement`, but not the role of its key.
    pub fn verify<T: Statement>(&self, cluster: &Cluster, statement: &T) -> Result<(), Refusal> {
        if !cluster.verifier().verify(
            &self.key,
            &cluster.hash_request(statement),
            &self.attestation,
        ) {
            return Err(Refusal::Invalid(InvalidRequest::CoordinatorSignature));
        }
        Ok(())
    }
}

/// A step with the node's signature on its header.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedStep {
    /// The step.
    pub step: Step,
    /// The node's signature.
    pub signature: CoordinatorSignature,
}

/// The votes of an update quorum on a step.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The step's header.
    pub header: StepHeader,
    /// The votes, in voter order.
    pub votes: Vec<Vote>,
}

impl Certificate {
    /// Checks that an update quorum voted for the header. That of an earlier roster counts only on a
    /// slot whose keys the last rotation has carried, and below [`crate::Lineage::step_limits`].
    pub fn verify(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let (digest, quorum) = (
            cluster.hash_statement(&self.header),
            cluster.quorums().update,
        );
        (cluster.verify_quorum(&digest, &self.votes, quorum)).or_else(|refusal| {
            let is_valid = (cluster.iter_certifying_rosters(&self.header)).any(|voters| {
                (cluster.verify_quorum_of(voters, &digest, &self.votes, quorum)).is_ok()
            });
            is_valid.then_some(()).ok_or(refusal)
        })
    }
}

/// A change to a slot's state.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// Takes an unused slot. It is the only operation of step 0.
    Reserve(Box<Reservation>),
    /// Binds the peer's keys, the parameters and one funding outpoint.
    Open(Box<Opening>),
    /// Records the peer's point 1, once both commitments 0 exist.
    Ready {
        /// `second_per_commitment_point` of `channel_ready`.
        remote_point: Point,
    },
    /// Fixes the peer's commitment `number`, with our `updates` and those of the peer that we
    /// have acknowledged. Repeating the newest number replaces that commitment: the new version
    /// keeps all updates of the old one except `dropped_htlc_ids`, and later ids move down.
    SignRemote {
        /// The commitment number.
        number: u64,
        /// Our new updates.
        updates: Vec<LocalUpdate>,
        /// Newly offered HTLCs that failed a sign check; non-empty exactly in a replacement.
        dropped_htlc_ids: Vec<u64>,
    },
    /// Records the peer's `revoke_and_ack`.
    StoreRemoteSecret {
        /// The revoked commitment.
        number: u64,
        /// Its secret.
        secret: RemoteSecret,
        /// The peer's point `number + 2`.
        next_point: Point,
        /// `None` in a new step. Voters ignore it, but the digests of formats 1 and 2 cover it.
        proof: Option<Box<SignatureProof>>,
    },
    /// Records one version of our commitment `number`.
    StoreLocalCommitment {
        /// The commitment number.
        number: u64,
        /// The peer's updates since its last `commitment_signed`.
        updates: Vec<RemoteUpdate>,
        /// The peer's signatures.
        signatures: Arc<PeerSignatures>,
    },
    /// Revokes our commitment `number`. An earlier step must hold `number + 1`.
    RevokeLocal {
        /// The commitment number.
        number: u64,
        /// Our point `number + 2`.
        next_point: PointProposal,
    },
    /// Makes the balances final for a mutual close. No HTLC or update may remain.
    Shutdown,
    /// Lets an incoming HTLC back one offered HTLC. It needs no particular stage.
    RouteHtlc {
        /// The incoming HTLC.
        htlc_id: u64,
        /// The forward.
        circuit: PaymentCircuit,
    },
    /// Removes the circuit of an incoming HTLC, so that it can be failed or routed again. Unless the
    /// outgoing channel lists the offer id as released, the step must also fail the HTLC or bar its circuits.
    UnrouteHtlc {
        /// The incoming HTLC.
        htlc_id: u64,
        /// Why the forward can never be paid.
        evidence: Evidence,
    },
    /// Releases an unused offer id, for a circuit whose HTLC will not be offered.
    CancelOfferId(OfferId),
    /// Marks all offer ids below this one as used, which shortens the list of used offer ids.
    RaiseOfferIdFloor(OfferId),
    /// Drops a released offer id, once the step that removed its circuit is certified.
    ForgetRelease(OfferId),
    /// Drops a preimage, once its incoming HTLC is settled.
    ForgetPreimage {
        /// The forward's offer id.
        offer_id: OfferId,
        /// Why the incoming HTLC needs the preimage no longer.
        evidence: Evidence,
    },
    /// Records an approved payment, on [`crate::PAYMENT_SLOT`].
    AddPayment(Box<Approval>),
    /// Lets a payment back one offered HTLC.
    RoutePayment {
        /// The payment.
        payment_hash: [u8; 32],
        /// The part.
        circuit: PaymentCircuit,
    },
    /// Returns the amount of a part whose offer id is released.
    UnroutePayment {
        /// The payment.
        payment_hash: [u8; 32],
        /// The part.
        circuit: PaymentCircuit,
    },
    /// Drops a payment. Approvals that expire no later than its own can then not be added.
    RemovePayment {
        /// The payment.
        payment_hash: [u8; 32],
    },
    /// [`Self::UpdateAllowances`] in the steps of format 3, which leaves the table at version 1.
    UpdateLegacyAllowances(Box<AllowanceUpdate>),
    /// Records that the node is about to send `shutdown`, so that any later node repeats it.
    BeginShutdown,
    /// Records that an incoming HTLC without a circuit never gets one.
    BarCircuits {
        /// The incoming HTLC.
        htlc_id: u64,
    },
    /// Changes the allowance table, on [`crate::Limits::allowance_slot`]. The client makes these steps.
    UpdateAllowances(Box<AllowanceUpdate>),
    /// The signatures of an update quorum on the [`crate::StepCheck`] of the preceding operations. They
    /// replace each voter's own check of the limits, other slots and the ledger, except for a forward. The
    /// client appends this operation.
    AttachChecks(Vec<Vote>),
    /// Adds assignments to the allowance table. Only a step of format 5 has this operation or the next two.
    AssignShares(Vec<ShareAssignment>),
    /// Records that the allowance table has the entries of all HTLCs in flight.
    TakeOverAllowances,
    /// Confirms the entries of the parent's allowance table.
    ConfirmAllowances {
        /// An upper bound on the total of each watchtower's lock.
        max_locked_sat: u64,
    },
    /// [`Self::AddPayment`] for a hash that has an entry, which it drops with its parts. The approval
    /// must [supersede](crate::PaymentEntry::is_superseded_by) that entry's.
    ReplacePayment(Box<Approval>),
    /// Stores our funding transaction until the channel leaves [`crate::Phase::Opening`].
    SetFundingTerms(std::sync::Arc<crate::FundingTerms>),
    /// Adds or replaces the records of payments' parts, on [`crate::PAYMENT_SLOT`].
    AddPaymentRecords(Vec<crate::PaymentRecord>),
    /// Removes the record of a failed part, if it has one. The ledger must show no claim of the part.
    ReleasePaymentRecord {
        /// The payment.
        payment_hash: [u8; 32],
        /// The part.
        circuit: PaymentCircuit,
        /// Whether to record the failure. It is `false` if an approval overrides an unknown outcome.
        is_failed: bool,
    },
    /// Adds a budget or a retirement to the state, unadmitted. The client adds this operation and the
    /// next two.
    RequestBudget(crate::BudgetRequest),
    /// Admits requests of earlier steps, each with its [`crate::AdmissionStatement`]s.
    AdmitBudgets(Vec<crate::BudgetVotes>),
    /// Removes requests, each with its [`crate::EndStatement`]s.
    EndBudgets(Vec<crate::BudgetVotes>),
    /// Replaces [`crate::SlotState::fee_output_plan`], on [`crate::Limits::allowance_slot`].
    PublishFeeOutputPlan(Arc<crate::fee_outputs::FeeOutputPlan>),
    /// Adds and removes the inbound payment records of received payments, on [`crate::PAYMENT_SLOT`].
    UpdateInboundPayments(crate::InboundPaymentUpdate),
    /// Trims the node's data log and appends to it, on [`crate::PAYMENT_SLOT`].
    UpdateDataLog(crate::DataLogUpdate),
}

/// Where a voter finds the end of an HTLC on another channel.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// In that channel's certified state.
    Certified,
    /// On the ledger: that channel's funding output is spent at depth, and the spending
    /// transaction has no such HTLC output, or has one that is spent at depth too.
    Ledger {
        /// The confirmed commitment's point. Unless an output proves it, every output of the HTLC's
        /// amount must be spent.
        per_commitment_point: Point,
    },
    /// Nowhere: the forward is small and has expired, and the allowance table has its charge.
    WriteOff,
}

/// A per-commitment secret of the peer.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemoteSecret(pub [u8; 32]);

impl std::fmt::Debug for RemoteSecret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("RemoteSecret(..)")
    }
}

/// The content of `Reserve`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    /// The statements of all N devices, in index order.
    pub share_points: Vec<Attested<SlotStatement>>,
    /// The salt of the nonces for our own commitments.
    pub nonce_salt: [u8; 32],
    /// Our points 0 and 1.
    pub points: [PointProposal; 2],
}

/// A device's share points for the nine secrets of a slot.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SlotStatement {
    /// The slot.
    pub slot: Slot,
    /// The points.
    pub points: SlotSharePoints,
}

impl Statement for SlotStatement {
    const TAG: &'static str = "lnquorum/slot-share-points/v1";
}

/// The content of `Open`. Our keys are the slot's.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    /// The peer's node id.
    pub peer_id: [u8; 33],
    /// The ledger's height, from which a chain tracker looks for the funding output.
    pub open_height: u32,
    /// Who funds the channel.
    pub funder: Side,
    /// The funding output.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub funding_outpoint: OutPoint,
    /// Its value.
    pub funding_sat: u64,
    /// What the funder gives to the other party.
    pub push_msat: u64,
    /// The approval of `push_msat`, if we fund and it is not zero.
    pub push_approval: Option<Approval>,
    /// The feerate of both commitments 0. As in BOLT 2, it is 0 exactly for zero-fee commitments.
    pub feerate_per_kw: u32,
    /// What we sent in `open_channel` or `accept_channel`.
    pub local_config: PartyConfig,
    /// What the peer sent.
    pub remote_config: PartyConfig,
    /// The peer's funding key and basepoints.
    pub remote_keys: PartyKeys,
    /// The peer's point 0.
    pub remote_point: Point,
}

/// A BOLT 2 update that we send.
pub type LocalUpdate = Update<(OfferId, Backing)>;

/// A BOLT 2 update that the peer sent.
pub type RemoteUpdate = Update<()>;

/// A BOLT 2 update. An added HTLC takes its sender's next id.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Update<F> {
    /// `update_add_htlc`.
    Add {
        /// The amount.
        amount_msat: u64,
        /// The hash.
        payment_hash: [u8; 32],
        /// The expiry.
        cltv_expiry: u32,
        /// For our HTLCs, the offer id and the backing.
        funding: F,
    },
    /// `update_fulfill_htlc`.
    Fulfill {
        /// The id that the other party gave the HTLC.
        htlc_id: u64,
        /// The preimage.
        preimage: [u8; 32],
    },
    /// `update_fail_htlc` or `update_fail_malformed_htlc`.
    Fail {
        /// The id that the other party gave the HTLC.
        htlc_id: u64,
    },
    /// `update_fee`.
    Fee {
        /// The new feerate.
        feerate_per_kw: u32,
    },
}

/// Our partial signature on a commitment of the peer, with both nonces. Whoever chooses the nonces
/// can forge one, so voters require an [`crate::OfferStatement`] instead.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignatureProof {
    /// The partial signature.
    pub partial_signature: PartialSignature,
    /// Our nonce.
    pub nonce: PublicNonce,
    /// The peer's nonce.
    pub peer_nonce: PublicNonce,
}
