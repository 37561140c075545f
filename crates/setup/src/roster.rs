//! The roster file: everything that the operator confirms before keys are generated.

use std::collections::BTreeSet;
use std::path::Path;
use std::str::FromStr;
use std::{fmt, io};

use bitcoin::Network;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, Threshold, hash_tagged};
use lnquorum_protocol::{Checkpoint, Limits, Quorums, Roster, Settings};

use crate::file::Record;
use crate::{Name, Participant, SetupError};

pub(crate) const ROSTER_FILE: &str = "roster.bin";

/// The hash of a [`RosterFile`], displayed as eight groups of eight hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint(pub Digest);

/// The operator's choices for a new cluster.
pub struct RosterOptions {
    /// K and N.
    pub threshold: Threshold,
    /// W.
    pub witness_count: u8,
    /// The ledger.
    pub network: Network,
    /// The limits of the policy rules.
    pub limits: Limits,
    /// Allows several voters on one host. Valid on regtest only.
    pub is_local: bool,
    /// Allows light voters, which verify the chain from it.
    pub checkpoint: Option<Checkpoint>,
}

/// The participants, the threshold and the initial policy.
#[derive(Clone, Debug, PartialEq)]
pub struct RosterFile {
    /// The ledger's BOLT 0 `chain_hash`.
    pub chain_hash: [u8; 32],
    /// K and N.
    pub threshold: Threshold,
    /// W.
    pub witness_count: u8,
    /// Whether this is a test cluster, whose voters may share a host.
    pub is_local: bool,
    /// Whether the operator's key may only read and submit approved admin operations. In a roster of format 1
    /// or 2, it is a watchtower key.
    pub restricts_operator: bool,
    /// See [`Roster::forbids_merged_steps`]. It is false in a roster of formats 1 to 4.
    pub forbids_merged_steps: bool,
    /// Sorted by name: devices, witnesses, the node, the watchtowers, then the operator.
    pub participants: Vec<Participant>,
    /// The limits of the policy rules.
    pub limits: Limits,
    /// Present if voters may be light.
    pub checkpoint: Option<Checkpoint>,
}

impl RosterFile {
    /// The roster's name in an exchange directory.
    pub const FILE_NAME: &str = ROSTER_FILE;

    /// Builds the roster from the `*.identity` files in `exchange_directory`, and writes it there.
    pub fn create(exchange_directory: &Path, options: RosterOptions) -> Result<Self, SetupError> {
        let mut participants = Vec::new();
        let entries = exchange_directory.read_dir();
        for entry in entries.map_err(SetupError::from_io(exchange_directory))? {
            let path = entry
                .map_err(SetupError::from_io(exchange_directory))?
                .path();
            if path
                .extension()
                .is_some_and(|extension| extension == Participant::KIND)
            {
                participants.push(Participant::read(&path)?);
            }
        }
        let roster = Self::from_participants(participants, options)?;
        roster.save(exchange_directory)?;
        Ok(roster)
    }

    /// Builds and validates the roster of a new cluster.
    pub fn from_participants(
        mut participants: Vec<Participant>,
        options: RosterOptions,
    ) -> Result<Self, SetupError> {
        participants.sort_by_key(|participant| participant.name);
        let roster = Self {
            chain_hash: options.network.chain_hash().to_bytes(),
            threshold: options.threshold,
            witness_count: options.witness_count,
            is_local: options.is_local,
            restricts_operator: true,
            forbids_merged_steps: options.threshold.has_disjoint_signer_sets(),
            participants,
            limits: options.limits,
            checkpoint: options.checkpoint,
        };
        roster.validate()?;
        roster
            .check_watchtower_hosts()
            .map_err(SetupError::InvalidRoster)?;
        Ok(roster)
    }

    /// Writes the roster to `exchange_directory`.
    pub fn save(&self, exchange_directory: &Path) -> Result<(), SetupError> {
        self.write(&exchange_directory.join(ROSTER_FILE))
    }

    /// Refuses the roster if it contradicts an identity file in `exchange_directory`, such as the host's own.
    pub fn check_identity_files(&self, exchange_directory: &Path) -> Result<(), SetupError> {
        for participant in &self.participants {
            let path = exchange_directory.join(Participant::format_file_name(participant.name));
            if path.exists() && Participant::read(&path)? != *participant {
                return Err(SetupError::InvalidRoster(format!(
                    "its {} differs from {}, so it may be substituted",
                    participant.name,
                    path.display()
                )));
            }
        }
        Ok(())
    }

    /// Reads and validates the roster in `exchange_directory`.
    pub fn load(exchange_directory: &Path) -> Result<Self, SetupError> {
        let roster = Self::read(&exchange_directory.join(ROSTER_FILE))?;
        roster.validate()?;
        Ok(roster)
    }

    /// Returns the fingerprint that the operator compares on every console.
    pub fn compute_fingerprint(&self) -> Fingerprint {
        Fingerprint(hash_tagged("lnquorum/roster-file/v1", self))
    }

    /// Returns the quorum sizes.
    pub fn derive_quorums(&self) -> Result<Quorums, SetupError> {
        let mut quorums = Quorums::derive(self.threshold, self.witness_count.into())?;
        quorums.allows_merged_steps &= !self.forbids_merged_steps;
        Ok(quorums)
    }

    /// Iterates over the devices, then the witnesses.
    pub fn iter_voters(&self) -> impl Iterator<Item = &Participant> {
        self.participants
            .iter()
            .filter(|participant| participant.name.is_voter())
    }

    /// Returns the protocol's view of the voters.
    pub fn to_roster(&self) -> Roster {
        let voters = self.iter_voters().map(|voter| voter.identity).collect();
        Roster {
            chain_hash: self.chain_hash,
            threshold: self.threshold,
            voters,
            forbids_merged_steps: self.forbids_merged_steps,
            checkpoint: self.checkpoint,
        }
    }

    pub(crate) fn to_settings(&self) -> Result<Settings, SetupError> {
        let mut coordinators = self
            .participants
            .iter()
            .filter(|other| !other.name.is_voter());
        let node = coordinators.next().filter(|first| first.name == Name::Node);
        let node =
            node.ok_or_else(|| SetupError::InvalidRoster("node.identity is missing".into()))?;
        let (operators, watchtowers): (Vec<_>, Vec<_>) =
            coordinators.partition(|other| self.restricts_operator && other.name == Name::Operator);
        let list_keys = |role: Vec<&Participant>| role.iter().map(|other| other.identity).collect();
        Ok(Settings {
            version: 0,
            node_key: node.identity,
            watchtower_keys: list_keys(watchtowers),
            operator_keys: list_keys(operators),
            withdrawal_scripts: Vec::new(),
            suspended: false,
            limits: self.limits.clone(),
        })
    }

    /// Requires that the roster has the fingerprint `expected`.
    pub fn check_fingerprint(&self, expected: Fingerprint) -> Result<(), SetupError> {
        let actual = self.compute_fingerprint();
        if actual != expected {
            return Err(SetupError::FingerprintMismatch { expected, actual });
        }
        Ok(())
    }

    pub(crate) fn validate(&self) -> Result<(), SetupError> {
        self.derive_quorums()?;
        self.limits.validate().map_err(SetupError::InvalidRoster)?;
        self.check_participants()
            .map_err(SetupError::InvalidRoster)?;
        self.to_settings().map(drop)
    }

    fn check_participants(&self) -> Result<(), String> {
        let devices = (0..self.threshold.n()).map(Name::Device);
        let expected: Vec<Name> = devices
            .chain((0..self.witness_count).map(Name::Witness))
            .collect();
        let actual: Vec<Name> = self.iter_voters().map(|voter| voter.name).collect();
        if let Some(name) = expected.iter().find(|name| !actual.contains(name)) {
            return Err(format!("{name}.identity is missing"));
        }
        if let Some(name) = actual.iter().find(|name| !expected.contains(name)) {
            let (device_count, witness_count) = (self.threshold.n(), self.witness_count);
            return Err(format!(
                "{name} has no index among {device_count} devices and {witness_count} witnesses"
            ));
        }
        match self.to_roster().get_network() {
            None => return Err("chain_hash is not that of a known network".into()),
            Some(network) if self.is_local && network != Network::Regtest => {
                return Err(format!(
                    "a local test cluster must use regtest, not {network}"
                ));
            }
            Some(network) => (self.checkpoint.iter())
                .try_for_each(|checkpoint| checkpoint.check_network(network))?,
        }
        for (index, second) in self.participants.iter().enumerate() {
            self.participants[..index]
                .iter()
                .try_for_each(|first| self.check_pair(first, second))?;
        }
        let has_listening_node = self
            .participants
            .iter()
            .any(|other| other.name == Name::Node && other.address.is_some());
        match self.iter_voters().find(|voter| voter.address.is_none()) {
            Some(voter) if !has_listening_node => Err(format!(
                "neither {} nor the node has an address for the other to dial",
                voter.name
            )),
            _ => Ok(()),
        }
    }

    /// Only a watchtower can claim an HTLC, so a new roster has one that outlasts the loss of any host.
    fn check_watchtower_hosts(&self) -> Result<(), String> {
        let list_hosts = |has_role: fn(Name) -> bool| {
            let participants = self
                .participants
                .iter()
                .filter(|other| has_role(other.name));
            BTreeSet::from_iter(participants.map(|participant| participant.host_id))
        };
        let watchtower_hosts = list_hosts(|name| matches!(name, Name::Watchtower(_)));
        let host_count = watchtower_hosts
            .difference(&list_hosts(|name| name == Name::Node))
            .count();
        if !self.is_local && host_count < 2 {
            return Err(format!(
                "expected watchtowers on 2 hosts other than the node's, got {host_count}; run `setup init` \
                 with `--name watchtower` and `--name watchtower1`, each on a host of a voter or of its own"
            ));
        }
        Ok(())
    }

    fn check_pair(&self, first: &Participant, second: &Participant) -> Result<(), String> {
        let (first_name, second_name) = (first.name, second.name);
        if first_name >= second_name {
            return Err(format!("{second_name} is listed twice or out of order"));
        }
        if first.identity.signing_key == second.identity.signing_key {
            return Err(format!("{first_name} and {second_name} have the same key"));
        }
        if !self.is_local && second_name.is_voter() && first.host_id == second.host_id {
            return Err(format!(
                "{first_name} and {second_name} were initialized on the same host, so one \
                 compromise would count twice; give each voter a host of its own"
            ));
        }
        Ok(())
    }
}

/// The flags share the byte that `is_local` has in formats 1 and 2, so that the fingerprints of
/// those rosters stay valid.
impl BorshSerialize for RosterFile {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.is_local)
            | u8::from(self.restricts_operator) << 1
            | u8::from(self.forbids_merged_steps) << 2
            | u8::from(self.checkpoint.is_some()) << 3;
        (
            self.chain_hash,
            self.threshold,
            self.witness_count,
            flags,
            &self.participants,
            &self.limits,
        )
            .serialize(writer)?;
        (self.checkpoint.iter()).try_for_each(|checkpoint| checkpoint.serialize(writer))
    }
}

impl BorshDeserialize for RosterFile {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (chain_hash, threshold, witness_count, flags, participants, limits) =
            <(_, _, _, u8, _, _)>::deserialize_reader(reader)?;
        if flags > 15 {
            let reason = format!("expected roster flags of at most 15, got {flags}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        Ok(Self {
            chain_hash,
            threshold,
            witness_count,
            is_local: flags & 1 != 0,
            restricts_operator: flags & 2 != 0,
            forbids_merged_steps: flags & 4 != 0,
            participants,
            limits,
            checkpoint: (flags & 8 != 0)
                .then(|| Checkpoint::deserialize_reader(reader))
                .transpose()?,
        })
    }
}

impl Record for RosterFile {
    const KIND: &str = "roster";
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(
            &self
                .0
                .chunks(4)
                .map(hex::encode)
                .collect::<Vec<_>>()
                .join("-"),
        )
    }
}

impl FromStr for Fingerprint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut digest = [0; 32];
        hex::decode_to_slice(text.trim().replace(['-', ' '], ""), &mut digest)
            .map_err(|_| format!("expected a fingerprint of 64 hex digits, got {text:?}"))?;
        Ok(Self(digest))
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_crypto::IdentityKey;

    use super::*;

    #[test]
    fn new_roster_needs_watchtowers_on_two_hosts_other_than_the_nodes() {
        let is_accepted = |hosts: &[u8]| {
            let names = [Name::Node, Name::Watchtower(0), Name::Watchtower(1)];
            let build_participant = |(name, host): (Name, &u8)| Participant {
                name,
                identity: IdentityKey::from_seed(&[*host; 32]).public_identity(),
                host_id: [*host; 32],
                address: None,
            };
            let roster = RosterFile {
                chain_hash: [0; 32],
                threshold: Threshold::new(2, 3).unwrap(),
                witness_count: 0,
                is_local: false,
                restricts_operator: true,
                forbids_merged_steps: false,
                participants: names
                    .into_iter()
                    .zip(hosts)
                    .map(build_participant)
                    .collect(),
                limits: Limits::default(),
                checkpoint: None,
            };
            roster.check_watchtower_hosts().is_ok()
        };
        assert!(is_accepted(&[1, 2, 3]));
        for hosts in [&[1][..], &[1, 2], &[1, 1, 2], &[1, 2, 2]] {
            assert!(!is_accepted(hosts), "{hosts:?}");
        }
    }
}
