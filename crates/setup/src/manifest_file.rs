//! `manifest.bin`: the roster and the result of key generation, signed by all voters.

use std::path::Path;

use bitcoin::Address;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, SharedKey, Signature, hash_tagged};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Cluster, Manifest};

use crate::file::Record;
use crate::rotation::format::{Rotation, read_with_rotation, write_with_rotation};
use crate::rotation::votes::verify_commits;
use crate::{RosterFile, SetupError};

/// The manifest with the voters' signatures. It holds no secret.
///
/// It has no Borsh encoding, so that no record can store it without its `rotation`.
#[derive(Clone, Debug, PartialEq)]
pub struct ManifestFile {
    /// What the operator confirmed.
    pub roster: RosterFile,
    pub(crate) group_commitments: Vec<Digest>,
    pub(crate) wallet_key: SharedKey,
    /// One signature per voter, in roster order.
    pub(crate) signatures: Vec<Signature>,
    /// `None` before the first rotation.
    pub(crate) rotation: Option<Rotation>,
}

/// The fields of a [`ManifestFile`] that version 1 stores. They lack the lineage, and so define no cluster.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ManifestBody {
    pub roster: RosterFile,
    group_commitments: Vec<Digest>,
    pub wallet_key: SharedKey,
    signatures: Vec<Signature>,
}

impl ManifestFile {
    /// Reads the file at `path`, and verifies the roster, every voter's signature and a rotation's commits.
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        let (body, rotation) = read_with_rotation(path)?;
        let file = Self::from_parts(body, rotation);
        file.verify(path)?;
        Ok(file)
    }

    pub(crate) fn save(&self, path: &Path) -> Result<(), SetupError> {
        write_with_rotation(self.to_body(), self.rotation.clone(), path)
    }

    pub(crate) fn from_parts(body: ManifestBody, rotation: Option<Rotation>) -> Self {
        Self {
            roster: body.roster,
            group_commitments: body.group_commitments,
            wallet_key: body.wallet_key,
            signatures: body.signatures,
            rotation,
        }
    }

    pub(crate) fn to_body(&self) -> ManifestBody {
        ManifestBody {
            roster: self.roster.clone(),
            group_commitments: self.group_commitments.clone(),
            wallet_key: self.wallet_key.clone(),
            signatures: self.signatures.clone(),
        }
    }

    /// Returns the protocol's view of the manifest.
    pub fn to_manifest(&self) -> Result<Manifest, SetupError> {
        Ok(Manifest {
            roster: self.roster.to_roster(),
            group_commitments: self.group_commitments.clone(),
            wallet_key: self.wallet_key.clone(),
            settings: self.roster.to_settings()?,
            lineage: (self.rotation.as_ref()).map(|rotation| rotation.lineage.clone()),
        })
    }

    /// Returns the wallet's BIP 86 address.
    pub fn compute_deposit_address(&self) -> Result<Address, SetupError> {
        self.compute_address(Account::Wallet)
    }

    /// Returns the address of `account`.
    pub fn compute_address(&self, account: Account) -> Result<Address, SetupError> {
        let cluster = Cluster::new(self.to_manifest()?)
            .map_err(|error| SetupError::InvalidRoster(error.to_string()))?;
        let network = cluster.manifest().roster.get_network();
        network
            .and_then(|network| Address::from_script(cluster.get_script(account), network).ok())
            .ok_or_else(|| SetupError::InvalidRoster("the wallet has no address".into()))
    }

    /// Returns the digest that each voter signs.
    pub(crate) fn compute_digest(&self) -> Digest {
        let content = (
            self.roster.compute_fingerprint(),
            &self.group_commitments,
            &self.wallet_key,
        );
        match &self.rotation {
            Some(Rotation {
                earlier_fingerprints,
                seals_digest,
                lineage,
                commits: _,
            }) => hash_tagged(
                "lnquorum/manifest-file/v2",
                &(content, earlier_fingerprints, seals_digest, lineage),
            ),
            None => hash_tagged("lnquorum/manifest-file/v1", &content),
        }
    }

    /// `path` is the file that an error names.
    pub(crate) fn verify(&self, path: &Path) -> Result<(), SetupError> {
        self.roster.validate()?;
        let digest = self.compute_digest();
        self.verify_signatures(&digest, path)?;
        (self.rotation.iter())
            .try_for_each(|rotation| verify_commits(&self.roster, &digest, &rotation.commits, path))
    }

    /// Checks every voter's signature on `digest`, which is from [`Self::compute_digest`].
    pub(crate) fn verify_signatures(&self, digest: &Digest, path: &Path) -> Result<(), SetupError> {
        for (index, voter) in self.roster.iter_voters().enumerate() {
            let signature = self.signatures.get(index);
            if !signature.is_some_and(|signature| voter.identity.verify(digest, signature)) {
                let reason = format!("{} did not sign this manifest", voter.name);
                return Err(SetupError::from_invalid_file(path, reason));
            }
        }
        Ok(())
    }
}

impl Record for ManifestBody {
    const KIND: &str = "manifest";
}
