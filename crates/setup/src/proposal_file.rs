//! The file that carries a proposal from console to console and gathers their signatures.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bitcoin::{Address, Amount, Network, Script};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::invoice::{DecodedInvoice, InvoiceError};
use lnquorum_crypto::{DeviceSet, Digest};
use lnquorum_protocol::spend::{Account, MAX_SPEND_INPUT_COUNT};
use lnquorum_protocol::{
    AdminOperation, Approval, Cluster, MAX_AMENDMENTS_BYTES, MAX_WITHDRAWAL_INPUT_COUNT,
    ManifestError, PAYMENT_SLOT, Proposal, Refusal, Settings, Withdrawal, check_size,
};

use crate::file::Record;
use crate::{Name, SetupError};

/// The longest time for which a proposal can be valid. An approved amendment reserves its version
/// until it expires.
pub const MAX_PROPOSAL_LIFETIME_S: u64 = 7 * 24 * 3600;

const MAX_ROLE_KEY_COUNT: usize = 32;
/// The part of [`MAX_AMENDMENTS_BYTES`] that only the response to an incident can use.
const RESERVED_AMENDMENT_BYTES: usize = 1 << 20;
/// An upper bound on the encoding of an approval's votes.
const MAX_VOTES_BYTES: usize = 8 << 10;

/// A proposal and its signatures so far. It holds no secret.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ProposalFile {
    /// The cluster that the proposal is for.
    pub cluster_id: Digest,
    /// For an amendment, all earlier ones, so that an offline console can show what it changes.
    pub amendments: Vec<Arc<Approval>>,
    /// The proposal and the signatures.
    pub approval: Approval,
}

/// Why a proposal is not created, approved or submitted.
#[derive(Debug, thiserror::Error)]
pub enum ApprovalError {
    /// A file cannot be read or written.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The manifest is unusable.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// Only devices approve.
    #[error("{0} is not a device; only a device's console can approve")]
    NotADevice(Name),
    /// The file names another manifest.
    #[error("the proposal is for another cluster")]
    ForeignCluster(Digest),
    /// The proposal is too old.
    #[error("the proposal expired {age_s} s ago; propose it again")]
    Expired {
        /// The time since its expiry.
        age_s: u64,
    },
    /// This release no longer carries out the admin operation.
    #[error("the proposal is from an earlier release; propose it again")]
    Obsolete,
    /// The admin operation makes no sense, or the file is inconsistent.
    #[error("invalid proposal: {0}")]
    Invalid(String),
    /// Two amendments with one version would split the voters.
    #[error(
        "this console approved a different amendment for settings version {version}; \
         submit that one, or wait until it expires at Unix time {expires_at_s}"
    )]
    ConflictingAmendment {
        /// The version.
        version: u32,
        /// The expiry of the earlier amendment.
        expires_at_s: u64,
    },
    /// One of several copies is unusable, or does not match the earlier ones.
    #[error("{}: {reason}", path.display())]
    InvalidCopy {
        /// The copy.
        path: PathBuf,
        /// What is wrong.
        reason: String,
    },
    /// More consoles must approve.
    #[error("the proposal has {approval_count} of {required_count} approvals")]
    Incomplete {
        /// The signatures in the file.
        approval_count: usize,
        /// K.
        required_count: usize,
    },
}

impl From<Refusal> for ApprovalError {
    fn from(refusal: Refusal) -> Self {
        Self::Invalid(refusal.to_string())
    }
}

impl ProposalFile {
    /// Returns a valid file without signatures. `amendments` is empty unless the admin operation is one.
    pub fn new(
        cluster: &Cluster,
        proposal: Proposal,
        amendments: Vec<Arc<Approval>>,
    ) -> Result<Self, ApprovalError> {
        let file = Self {
            cluster_id: *cluster.id(),
            amendments,
            approval: Approval::new(proposal),
        };
        file.verify(cluster)?;
        file.check_amendment_capacity(cluster)?;
        Ok(file)
    }

    /// Reads the file at `path`, and verifies it for `cluster`.
    pub fn load(path: &Path, cluster: &Cluster) -> Result<Self, ApprovalError> {
        let file = Self::read(path)?;
        file.verify(cluster)?;
        Ok(file)
    }

    /// Reads the copies of one proposal at `paths`, verifies each, and merges their signatures.
    pub fn load_copies(paths: &[PathBuf], cluster: &Cluster) -> Result<Self, ApprovalError> {
        let build_error = |path: &Path, reason: String| ApprovalError::InvalidCopy {
            path: path.into(),
            reason,
        };
        let load_copy = |path: &Path| {
            let copy = Self::read(path)?;
            (copy.verify(cluster)).map_err(|error| build_error(path, error.to_string()))?;
            Ok::<_, ApprovalError>(copy)
        };
        let (first_path, other_paths) = match paths {
            [] => return Err(ApprovalError::Invalid("expected at least one file".into())),
            [path] => return Self::load(path, cluster),
            [first_path, other_paths @ ..] => (first_path, other_paths),
        };
        let mut merged = load_copy(first_path)?;
        for path in other_paths {
            let copy = load_copy(path)?;
            if copy.approval.proposal != merged.approval.proposal {
                let field = match copy.admin_operation() == merged.admin_operation() {
                    true => "expiry",
                    false => "act",
                };
                let reason = format!(
                    "its {field} differs from that of {}; expected copies of the file from one `approval propose`",
                    first_path.display()
                );
                return Err(build_error(path, reason));
            }
            let votes = &mut merged.approval.votes;
            votes.extend(copy.approval.votes);
            votes.sort_by_key(|vote| vote.voter);
            votes.dedup_by_key(|vote| vote.voter);
            if merged.verify(cluster).is_err() {
                let reason = "a rotation separates its signatures from those of the earlier files; \
                    approve the older copies again";
                return Err(build_error(path, reason.into()));
            }
        }
        Ok(merged)
    }

    /// Parses the content of a file that errors call `name`. It does not verify the signatures.
    pub fn parse(bytes: &[u8], name: &str) -> Result<Self, SetupError> {
        Self::decode(bytes, Path::new(name))
    }

    /// Returns the content of the file, as the gateway takes it.
    pub fn to_bytes(&self) -> std::io::Result<Vec<u8>> {
        self.encode()
    }

    /// Atomically replaces the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), SetupError> {
        self.write(path)
    }

    /// Returns the admin operation.
    pub fn admin_operation(&self) -> &AdminOperation {
        &self.approval.proposal.admin_operation
    }

    /// Returns the devices whose signatures the file has.
    pub fn list_approvers(&self) -> DeviceSet {
        self.approval.votes.iter().map(|vote| vote.voter).collect()
    }

    /// Checks the cluster, the signatures so far, the earlier amendments and the admin operation's values.
    pub fn verify(&self, cluster: &Cluster) -> Result<(), ApprovalError> {
        if self.cluster_id != *cluster.id() {
            return Err(ApprovalError::ForeignCluster(self.cluster_id));
        }
        let Approval { proposal, votes } = &self.approval;
        cluster.verify_quorum_of_any_roster(&cluster.hash_statement(proposal), votes, 0)?;
        let base = Settings::from_amendments(cluster, &self.amendments)?;
        let required_devices = self.get_required_devices(cluster);
        let is_eligible = |voter| cluster.is_device(voter) && required_devices.contains(voter);
        if !votes.iter().all(|vote| is_eligible(vote.voter)) {
            return Err(ApprovalError::Invalid(
                "a voter that cannot approve it has signed it".into(),
            ));
        }
        validate_admin_operation(cluster, &base, &proposal.admin_operation)
            .map_err(ApprovalError::Invalid)
    }

    /// Requires that the voters have capacity for the admin operation of a verified file, if it is an amendment,
    /// and for later replacements of a stolen key. An approved one would reserve its version.
    pub(crate) fn check_amendment_capacity(&self, cluster: &Cluster) -> Result<(), ApprovalError> {
        let AdminOperation::Amend(settings) = self.admin_operation() else {
            return Ok(());
        };
        let base = match self
            .amendments
            .last()
            .map(|last| &last.proposal.admin_operation)
        {
            Some(AdminOperation::Amend(base)) => base,
            _ => &cluster.manifest().settings,
        };
        let revokes_key = base.node_key != settings.node_key
            || (base.watchtower_keys.iter()).any(|key| !settings.watchtower_keys.contains(key))
            || (base.operator_keys.iter()).any(|key| !settings.operator_keys.contains(key));
        let is_incident_response = revokes_key
            || base.watchtower_keys != settings.watchtower_keys
            || (base.suspended || settings.suspended)
                && base.operator_keys == settings.operator_keys;
        let (name, reserved_bytes) = match is_incident_response {
            true => ("list of all amendments", 0),
            false => (
                "list of all amendments, with one that adds an operator, or that changes limits or addresses without a suspension,",
                RESERVED_AMENDMENT_BYTES,
            ),
        };
        let amendments = (&self.amendments, &self.approval.proposal);
        let limit_bytes = MAX_AMENDMENTS_BYTES - MAX_VOTES_BYTES - reserved_bytes;
        Ok(check_size(name, &amendments, limit_bytes)?)
    }

    /// Returns the devices that can approve: those that a recovery names, or else all.
    pub fn get_required_devices(&self, cluster: &Cluster) -> DeviceSet {
        match self.admin_operation() {
            AdminOperation::Freeze(freeze) => freeze.devices,
            AdminOperation::Recover(plan) => plan.devices,
            _ => cluster.threshold().devices(),
        }
    }

    /// Requires an expiry after `now_s`, by at most [`MAX_PROPOSAL_LIFETIME_S`].
    pub fn check_expiry(&self, now_s: u64) -> Result<(), ApprovalError> {
        if let AdminOperation::ObsoleteWithdrawal(_) = self.admin_operation() {
            return Err(ApprovalError::Obsolete);
        }
        let expires_at_s = self.approval.proposal.expires_at_s;
        if expires_at_s <= now_s {
            return Err(ApprovalError::Expired {
                age_s: now_s - expires_at_s,
            });
        }
        let lifetime_s = expires_at_s - now_s;
        if lifetime_s > MAX_PROPOSAL_LIFETIME_S {
            return Err(ApprovalError::Invalid(format!(
                "it expires in {lifetime_s} s, expected at most {MAX_PROPOSAL_LIFETIME_S} s"
            )));
        }
        Ok(())
    }

    /// Requires the signatures of K devices and an expiry after `now_s`, in a verified file.
    pub fn check_approved(&self, cluster: &Cluster, now_s: u64) -> Result<(), ApprovalError> {
        self.check_expiry(now_s)?;
        self.check_approval_count(cluster)
    }

    /// Requires the signatures of K devices, in a verified file.
    pub fn check_approval_count(&self, cluster: &Cluster) -> Result<(), ApprovalError> {
        let approval_count = self.approval.votes.len();
        let required_count = cluster.threshold().k().into();
        if approval_count < required_count {
            return Err(ApprovalError::Incomplete {
                approval_count,
                required_count,
            });
        }
        Ok(())
    }
}

impl Record for ProposalFile {
    const KIND: &str = "proposal";
}

/// Parses a BOLT 11 invoice, which must be for the network of `cluster`.
pub fn decode_invoice(cluster: &Cluster, text: &str) -> Result<DecodedInvoice, InvoiceError> {
    let network = cluster.manifest().roster.get_network();
    DecodedInvoice::parse(text, network.unwrap_or(Network::Regtest))
}

fn validate_admin_operation(
    cluster: &Cluster,
    base: &Settings,
    admin_operation: &AdminOperation,
) -> Result<(), String> {
    let max_amount_sat = Amount::MAX_MONEY.to_sat();
    match admin_operation {
        AdminOperation::Amend(settings) => validate_amendment(cluster, base, settings),
        AdminOperation::Pay(payment) => {
            check_range("amount_msat", payment.amount_msat, 1, max_amount_sat * 1000)?;
            check_range(
                "fee_limit_msat",
                payment.fee_limit_msat,
                0,
                max_amount_sat * 1000,
            )
        }
        AdminOperation::PayInvoice { payment, invoice } => {
            let decoded = decode_invoice(cluster, invoice).map_err(|error| error.to_string())?;
            if decoded.text != *invoice || decoded.payment_hash != payment.payment_hash {
                return Err("payment_hash is not that of the invoice".into());
            }
            (decoded.select_amount_msat(Some(payment.amount_msat)))
                .map_err(|error| error.to_string())?;
            validate_admin_operation(cluster, base, &AdminOperation::Pay(*payment))
        }
        AdminOperation::Push {
            slot: PAYMENT_SLOT, ..
        } => Err(format!("slot {PAYMENT_SLOT} is never a channel")),
        AdminOperation::Push { amount_msat, .. } => {
            check_range("amount_msat", *amount_msat, 1, max_amount_sat * 1000)
        }
        AdminOperation::Withdraw(withdrawal) => validate_withdrawal(cluster, withdrawal),
        AdminOperation::ObsoleteWithdrawal(_) => Ok(()),
        AdminOperation::Freeze(freeze) => {
            validate_devices(cluster, freeze.devices)?;
            match cluster.find_voter(&freeze.coordinator_key) {
                Some(voter) => Err(format!("coordinator_key is the key of voter {voter}")),
                None => Ok(()),
            }
        }
        AdminOperation::Recover(plan) => {
            validate_devices(cluster, plan.devices)?;
            if !plan
                .commitments
                .is_sorted_by(|left, right| left.slot < right.slot)
            {
                return Err("the commitments must be of distinct slots, in slot order".into());
            }
            if plan.destination == *cluster.get_script(Account::FeeReserve) {
                return Err("the destination is the cluster's own fee reserve".into());
            }
            validate_destination(cluster, &plan.destination)
        }
    }
}

fn validate_withdrawal(cluster: &Cluster, withdrawal: &Withdrawal) -> Result<(), String> {
    validate_destination(cluster, &withdrawal.script_pubkey)?;
    if withdrawal.lock_time != 0 {
        let Range { start, end } = Withdrawal::LOCK_TIMES;
        check_range(
            "lock_time",
            withdrawal.lock_time.into(),
            start.into(),
            u64::from(end) - 1,
        )?;
    }
    let dust_limit_sat = withdrawal.script_pubkey.minimal_non_dust().to_sat();
    let max_amount_sat = Amount::MAX_MONEY.to_sat();
    let mut outpoints = BTreeSet::new();
    for part in &withdrawal.parts {
        let (input_count, input_sat) = (part.inputs.len() as u64, part.sum_inputs_sat());
        check_range(
            "a transaction's input count",
            input_count,
            1,
            MAX_SPEND_INPUT_COUNT as u64,
        )?;
        check_range("the total of the inputs", input_sat, 1, max_amount_sat)?;
        check_range("max_fee_sat", part.max_fee_sat, 1, input_sat)?;
        let available_sat = input_sat - part.max_fee_sat;
        let amount_sat = part.amount_sat.unwrap_or(available_sat);
        check_range("amount_sat", amount_sat, dust_limit_sat, available_sat)?;
        if let Some(input) = (part.inputs.iter()).find(|input| !outpoints.insert(input.outpoint)) {
            return Err(format!("input {} is listed twice", input.outpoint));
        }
    }
    check_range(
        "the input count",
        outpoints.len() as u64,
        1,
        MAX_WITHDRAWAL_INPUT_COUNT as u64,
    )
}

fn validate_amendment(
    cluster: &Cluster,
    base: &Settings,
    settings: &Settings,
) -> Result<(), String> {
    if settings.version != base.version + 1 {
        return Err(format!(
            "expected settings version {}, got {}",
            base.version + 1,
            settings.version
        ));
    }
    if *base
        == (Settings {
            version: base.version,
            ..settings.clone()
        })
    {
        return Err(format!(
            "the amendment changes nothing in settings version {}",
            base.version
        ));
    }
    settings.limits.validate()?;
    for (name, keys) in [
        ("the watchtower key count", &settings.watchtower_keys),
        ("the operator key count", &settings.operator_keys),
    ] {
        check_range(name, keys.len() as u64, 0, MAX_ROLE_KEY_COUNT as u64)?;
    }
    let mut signing_keys = BTreeSet::new();
    let mut keys = cluster
        .voters()
        .iter()
        .chain([&settings.node_key])
        .chain(&settings.watchtower_keys)
        .chain(&settings.operator_keys);
    match keys.find(|key| !signing_keys.insert(key.signing_key)) {
        Some(key) => Err(format!("key {key} would have two roles")),
        None => Ok(()),
    }
}

fn validate_devices(cluster: &Cluster, devices: DeviceSet) -> Result<(), String> {
    let threshold = cluster.threshold();
    if devices.len() != usize::from(threshold.k())
        || !devices.difference(threshold.devices()).is_empty()
    {
        return Err(format!(
            "expected {} distinct device indexes below {}, got {devices:?}",
            threshold.k(),
            threshold.n()
        ));
    }
    Ok(())
}

/// An operator can only check a script that has an address.
fn validate_destination(cluster: &Cluster, script: &Script) -> Result<(), String> {
    if script == cluster.wallet_script().as_script() {
        return Err("the destination is the cluster's own wallet".into());
    }
    Address::from_script(script, Network::Bitcoin)
        .map(drop)
        .map_err(|_| {
            format!(
                "the destination script {} has no address",
                script.to_hex_string()
            )
        })
}

fn check_range(name: &str, value: u64, minimum: u64, maximum: u64) -> Result<(), String> {
    if !(minimum..=maximum).contains(&value) {
        return Err(format!(
            "{name} must be from {minimum} to {maximum}, got {value}"
        ));
    }
    Ok(())
}
