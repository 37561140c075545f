//! Admin operations, each of which takes the approval of K device consoles.

use std::io;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use bitcoin::{OutPoint, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter;
use lnquorum_crypto::{DeviceSet, Digest, IdentityKey, PublicIdentity, VoterSet, hash_tagged};

use crate::spend::{Account, WalletInput, compute_wallet_spend_weight};
use crate::{
    Attested, Cluster, InvalidRequest, Refusal, Report, Rule, Settings, Slot, Statement, Violation,
    Vote, VoterIndex,
};

/// An admin operation that the operator is asked to approve.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Unix time from which the admin operation can no longer be approved or started.
    pub expires_at_s: u64,
    /// The admin operation.
    pub admin_operation: AdminOperation,
}

impl Statement for Proposal {
    const TAG: &'static str = "lnquorum/console-approval/v1";
}

/// What K consoles can authorize.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum AdminOperation {
    /// Changes limits, suspension or coordinator keys. After its expiry it spreads only as
    /// [`list_recorded_amendments`] allows.
    Amend(Settings),
    /// Allows a payment, with its retries and parts.
    Pay(Payment),
    /// Allows `push_msat` in the channel that we fund on one slot.
    Push {
        /// The reserved slot.
        slot: Slot,
        /// The amount given to the peer.
        amount_msat: u64,
    },
    /// A withdrawal in a proposal file of format 1 or 2. It can be read, and allows nothing.
    ObsoleteWithdrawal(ObsoleteWithdrawal),
    /// Starts a recovery: the named devices stop voting on steps for good.
    Freeze(Freeze),
    /// Lets the frozen devices close without a close quorum, and sweep.
    Recover(RecoveryPlan),
    /// Allows the listed transactions, which pay from the wallet or the fee reserve.
    Withdraw(Withdrawal),
    /// Like [`Self::Pay`], for a BOLT 11 invoice. Each console checks that `payment` matches it.
    PayInvoice {
        /// What the voters enforce.
        payment: Payment,
        /// The invoice, in lower case.
        invoice: String,
    },
}

impl AdminOperation {
    /// Returns the payment that the admin operation allows.
    pub fn get_payment(&self) -> Option<Payment> {
        match self {
            Self::Pay(payment) | Self::PayInvoice { payment, .. } => Some(*payment),
            _ => None,
        }
    }
}

/// An approved payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// The hash that every part pays.
    pub payment_hash: [u8; 32],
    /// The amount for the recipient.
    pub amount_msat: u64,
    /// What routing may cost in addition.
    pub fee_limit_msat: u64,
}

/// The most inputs of all transactions of a withdrawal. Each takes 44 bytes of its approval.
pub const MAX_WITHDRAWAL_INPUT_COUNT: usize = 32_768;

/// An approved withdrawal. Each transaction has exactly the listed inputs, so it pays once.
#[derive(Clone, Debug, PartialEq)]
pub struct Withdrawal {
    /// The recipient.
    pub script_pubkey: ScriptBuf,
    /// The `nLockTime` of its transactions, which tells them from those of an equal withdrawal. It is
    /// a random one of [`Self::LOCK_TIMES`], or 0 in an approval from before format 5.
    pub lock_time: u32,
    /// One part for each transaction.
    pub parts: Vec<WithdrawalPart>,
}

/// Precedes a nonzero `lock_time`, where earlier formats have the number of parts.
const LOCK_TIME_MARKER: u32 = u32::MAX;

impl BorshSerialize for Withdrawal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh_adapter::serialize(&self.script_pubkey, writer)?;
        if self.lock_time != 0 {
            (LOCK_TIME_MARKER, self.lock_time).serialize(writer)?;
        }
        self.parts.serialize(writer)
    }
}

impl BorshDeserialize for Withdrawal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let script_pubkey = borsh_adapter::deserialize(reader)?;
        let (lock_time, part_count) = match u32::deserialize_reader(reader)? {
            LOCK_TIME_MARKER => (
                NonZeroU32::deserialize_reader(reader)?.get(),
                u32::deserialize_reader(reader)?,
            ),
            part_count => (0, part_count),
        };
        let parts = (0..part_count).map(|_| WithdrawalPart::deserialize_reader(reader));
        Ok(Self {
            script_pubkey,
            lock_time,
            parts: parts.collect::<Result<_, _>>()?,
        })
    }
}

impl Withdrawal {
    /// Unix times before the genesis block, so always final, and above those of BOLT 3's commitments.
    pub const LOCK_TIMES: Range<u32> = 0x2100_0000..1_231_006_505;

    /// Returns the largest total of the fees.
    pub fn sum_max_fees_sat(&self) -> u64 {
        let fees_sat = self.parts.iter().map(|part| part.max_fee_sat);
        fees_sat.fold(0, u64::saturating_add)
    }
}

/// One transaction of a withdrawal. The node chooses only its fee.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct WithdrawalPart {
    /// The owner of the inputs and of the change.
    pub account: Account,
    /// The inputs, in order.
    pub inputs: Vec<WalletInput>,
    /// The amount for the recipient; `None` for all inputs less the fee.
    pub amount_sat: Option<u64>,
    /// The largest fee.
    pub max_fee_sat: u64,
}

impl WithdrawalPart {
    /// Returns the total of the inputs.
    pub fn sum_inputs_sat(&self) -> u64 {
        let values_sat = self.inputs.iter().map(|input| input.value_sat);
        values_sat.fold(0, u64::saturating_add)
    }

    /// Returns an upper bound on the transaction's weight.
    pub fn compute_weight(&self) -> u64 {
        let change_count = usize::from(self.amount_sat.is_some());
        compute_wallet_spend_weight(self.inputs.len(), 1 + change_count)
    }
}

/// The content of [`AdminOperation::ObsoleteWithdrawal`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ObsoleteWithdrawal {
    /// The recipient.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub script_pubkey: ScriptBuf,
    /// The amount for the recipient.
    pub amount_sat: u64,
    /// The largest fee.
    pub max_fee_sat: u64,
    /// A wallet output that the transaction had to spend.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub required_input: OutPoint,
}

/// The first admin operation of a recovery.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Freeze {
    /// The K remaining devices.
    pub devices: DeviceSet,
    /// The key of the recovery coordinator, which gets the rights of a watchtower.
    pub coordinator_key: PublicIdentity,
}

/// The second admin operation of a recovery, built from the reports of the frozen devices.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryPlan {
    /// Exactly the frozen devices.
    pub devices: DeviceSet,
    /// Where all funds go.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub destination: ScriptBuf,
    /// The highest certified commitment of each channel, in slot order.
    pub commitments: Vec<CommitmentId>,
}

impl RecoveryPlan {
    /// The past `nLockTime` of every payout, which tells it from a withdrawal.
    pub const PAYOUT_LOCK_TIME: u32 = bitcoin::absolute::LOCK_TIME_THRESHOLD;
}

/// Names one version of one of our commitments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitmentId {
    /// The channel.
    pub slot: Slot,
    /// The commitment number.
    pub number: u64,
    /// The digest of the content and the peer's signatures.
    pub version: Digest,
}

/// A proposal with the signatures of the devices that approved it, in index order.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    /// The proposal.
    pub proposal: Proposal,
    /// One signature for each approving device.
    pub votes: Vec<Vote>,
}

impl Approval {
    /// Returns `proposal` without signatures.
    pub fn new(proposal: Proposal) -> Self {
        Self {
            proposal,
            votes: Vec::new(),
        }
    }

    /// Adds or replaces the signature of `device`, whose key is `identity`, and drops those of earlier rosters.
    pub fn add_vote(&mut self, cluster: &Cluster, device: VoterIndex, identity: &IdentityKey) {
        let digest = cluster.hash_statement(&self.proposal);
        let attestation = identity.attest(&digest);
        (self.votes)
            .retain(|vote| vote.voter != device && cluster.verify_vote(&digest, vote).is_ok());
        self.votes.push(Vote {
            voter: device,
            attestation,
        });
        self.votes.sort_by_key(|vote| vote.voter);
    }

    /// Tells whether all signatures are of the current roster.
    pub fn has_current_signatures(&self, cluster: &Cluster) -> bool {
        let digest = cluster.hash_statement(&self.proposal);
        cluster.verify_quorum(&digest, &self.votes, 0).is_ok()
    }

    /// Returns the admin operation if K devices of the current roster approved it. Expiry is a separate check,
    /// [`check_expiry`].
    pub fn verify(&self, cluster: &Cluster) -> Result<&AdminOperation, Refusal> {
        let admin_operation = self.verify_with_any_roster(cluster)?;
        Rule::ConsoleApproval.require(
            self.has_current_signatures(cluster),
            "approvals from after the last rotation",
            "earlier ones; approve the same file again",
        )?;
        Ok(admin_operation)
    }

    /// Like [`Self::verify`], for an admin operation that voters have recorded. A signature has no date, so a key
    /// that a rotation has replaced can still complete any other approval of its roster.
    pub fn verify_with_any_roster(&self, cluster: &Cluster) -> Result<&AdminOperation, Refusal> {
        cluster.verify_quorum_of_any_roster(
            &cluster.hash_statement(&self.proposal),
            &self.votes,
            0,
        )?;
        let device_count = cluster.count_device_votes(&self.votes);
        let signer_count = usize::from(cluster.threshold().k());
        Rule::ConsoleApproval.require_at_least("device approvals", device_count, signer_count)?;
        Ok(&self.proposal.admin_operation)
    }
}

/// Requires that an approval with `expires_at_s` is still valid at `now_s`.
pub fn check_expiry(expires_at_s: u64, now_s: u64) -> Result<(), Violation> {
    Rule::ConsoleApproval.require(
        now_s < expires_at_s,
        format_args!("a Unix time before {expires_at_s}"),
        now_s,
    )
}

/// Returns the consecutive amendments after `version` that K voters state in `reports` that they
/// have recorded. One of those voters is honest, so an honest voter recorded each before its expiry.
/// Reports with an invalid signature, and those beyond the number of voters, are ignored.
pub fn list_recorded_amendments(
    cluster: &Cluster,
    reports: &[Arc<Attested<Report>>],
    version: u32,
) -> Vec<Arc<Approval>> {
    list_reported_amendments(cluster, reports, version, cluster.threshold().k().into())
}

/// Returns the amendments, from version 1, that replace the list `current` if it has an abandoned one.
///
/// Consoles reuse the version of an expired amendment that a close quorum lacks, although another
/// voter or a coordinator may have it. K reports can prove both amendments, so a replacement takes a
/// quorum. It must also expire later, so that old reports cannot undo it.
pub fn find_replacement_amendments(
    cluster: &Cluster,
    reports: &[Arc<Attested<Report>>],
    current: &[Arc<Approval>],
    now_s: u64,
) -> Option<Vec<Arc<Approval>>> {
    // An update quorum can be all voters, including the one that has `current`.
    let quorums = cluster.quorums();
    let required_count = (quorums.update.min(cluster.voters().len() - 1)).max(quorums.close);
    let reported = list_reported_amendments(cluster, reports, 0, required_count);
    let mut amendments = current.to_vec();
    for (own, other) in amendments.iter_mut().zip(&reported) {
        let Proposal {
            expires_at_s,
            admin_operation,
        } = &own.proposal;
        if *expires_at_s <= now_s
            && other.proposal.admin_operation != *admin_operation
            && other.proposal.expires_at_s > *expires_at_s
        {
            *own = other.clone();
        }
    }
    let is_replaced = amendments != current;
    amendments.extend(reported.into_iter().skip(current.len()));
    is_replaced.then_some(amendments)
}

fn list_reported_amendments(
    cluster: &Cluster,
    reports: &[Arc<Attested<Report>>],
    version: u32,
    required_count: usize,
) -> Vec<Arc<Approval>> {
    let reports: Vec<_> = (reports.iter().take(cluster.voters().len()))
        .filter(|report| cluster.verify_attested(report).is_ok())
        .collect();
    let find_recorded = |version: u32| {
        let stated = reports.iter().filter_map(|report| {
            let Report {
                request,
                amendments,
                ..
            } = &report.statement;
            let index = version
                .checked_sub(request.settings_version)?
                .checked_sub(1)?;
            Some((report.vote.voter, amendments.get(index as usize)?))
        });
        // A change that was approved again has several approvals, so only the admin operations are compared.
        let mut approvals = stated.clone().map(|(_, approval)| approval);
        approvals.find(|approval| {
            let admin_operation = &approval.proposal.admin_operation;
            let agreeing = stated
                .clone()
                .filter(|(_, other)| other.proposal.admin_operation == *admin_operation);
            let voters: VoterSet = agreeing.map(|(voter, _)| voter).collect();
            voters.len() >= required_count
                && matches!(admin_operation, AdminOperation::Amend(settings) if settings.version == version)
                && approval.verify_with_any_roster(cluster).is_ok()
        })
    };
    (version + 1..).map_while(find_recorded).cloned().collect()
}

impl Settings {
    /// Returns the digest by which a coordinator compares its `versions`, from 0 on, with a voter's.
    pub fn compute_digest(versions: &[Arc<Self>]) -> Digest {
        hash_tagged("lnquorum/settings/v1", &versions)
    }

    /// Verifies `amendments`, which start at version 1, and returns the settings after the last.
    pub fn from_amendments(
        cluster: &Cluster,
        amendments: &[Arc<Approval>],
    ) -> Result<Self, Refusal> {
        let mut current = &cluster.manifest().settings;
        for amendment in amendments {
            let version = current.version + 1;
            current = match amendment.verify_with_any_roster(cluster)? {
                AdminOperation::Amend(settings) if settings.version == version => settings,
                _ => {
                    return Err(Refusal::Invalid(InvalidRequest::AmendmentOrder { version }));
                }
            };
        }
        Ok(current.clone())
    }
}
