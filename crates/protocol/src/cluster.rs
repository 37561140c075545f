//! A validated manifest, and the verification of statements under it.

use bitcoin::ScriptBuf;
use bitcoin::script::Builder;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{
    Attestation, AttestationVerifier, CryptoError, Digest, KeyLabel, PublicIdentity, SigningKey,
    Threshold, hash_tagged,
};

use crate::spend::Account;
use crate::{InvalidRequest, Manifest, Quorums, Refusal, TooManyWitnesses, VoterIndex};

/// Verified batch signatures to remember, which covers several seconds of peak traffic.
const VERIFIED_SIGNATURE_CAPACITY: usize = 16_384;

/// Something that a voter or a coordinator signs.
pub trait Statement: BorshSerialize {
    /// The domain separation tag.
    const TAG: &'static str;
}

/// A statement with the signature of one voter.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Attested<T> {
    /// What the voter states.
    pub statement: T,
    /// Who states it, and the signature.
    pub vote: Vote,
}

/// One voter's signature on a statement that is known from the context.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The signer.
    pub voter: VoterIndex,
    /// The signature on [`Cluster::hash_statement`].
    pub attestation: Attestation,
}

/// Why a manifest is unusable.
#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    /// The roster is shorter than N.
    #[error("the roster has {voter_count} voters, fewer than device_count {device_count}")]
    TooFewVoters {
        /// The roster's length.
        voter_count: usize,
        /// N.
        device_count: usize,
    },
    /// The roster is longer than the threshold allows.
    #[error(transparent)]
    TooManyWitnesses(#[from] TooManyWitnesses),
    /// One key would have two votes.
    #[error("voter {0} has the same key as an earlier voter")]
    DuplicateVoter(usize),
    /// The wallet key has no taproot output key.
    #[error("invalid wallet key: {0}")]
    WalletKey(#[from] CryptoError),
}

/// A validated manifest with its quorums and a cache of verified signatures.
pub struct Cluster {
    manifest: Manifest,
    id: Digest,
    quorums: Quorums,
    /// In the order of [`Account::ALL`].
    account_scripts: Vec<ScriptBuf>,
    verifier: AttestationVerifier,
}

impl Cluster {
    /// Validates the roster of `manifest` and derives the quorums.
    pub fn new(manifest: Manifest) -> Result<Self, ManifestError> {
        let roster = &manifest.roster;
        let voter_count = roster.voters.len();
        let device_count = usize::from(roster.threshold.n());
        let witness_count =
            voter_count
                .checked_sub(device_count)
                .ok_or(ManifestError::TooFewVoters {
                    voter_count,
                    device_count,
                })?;
        let mut quorums = Quorums::derive(roster.threshold, witness_count)?;
        quorums.allows_merged_steps &= !roster.forbids_merged_steps;
        if let Some(index) =
            (1..voter_count).find(|&index| roster.voters[..index].contains(&roster.voters[index]))
        {
            return Err(ManifestError::DuplicateVoter(index));
        }
        Ok(Self {
            id: manifest.compute_cluster_id(),
            account_scripts: (Account::ALL.into_iter())
                .map(|account| build_script(&manifest, account))
                .collect::<Result<_, _>>()?,
            manifest,
            quorums,
            verifier: AttestationVerifier::new(VERIFIED_SIGNATURE_CAPACITY),
        })
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the cluster id.
    pub fn id(&self) -> &Digest {
        &self.id
    }

    /// Returns the quorum sizes.
    pub fn quorums(&self) -> Quorums {
        self.quorums
    }

    /// Tells whether a new step may be a merged one. Two disjoint sets of K devices could each sign
    /// another uncertified version with one nonce. An upgraded cluster with such sets keeps
    /// [`Quorums::allows_merged_steps`], because its pending steps can need ballots.
    pub fn allows_new_merged_steps(&self) -> bool {
        self.quorums.allows_merged_steps && !self.threshold().has_disjoint_signer_sets()
    }

    /// Returns K and N.
    pub fn threshold(&self) -> Threshold {
        self.manifest.roster.threshold
    }

    /// Returns the voters' keys, devices first.
    pub fn voters(&self) -> &[PublicIdentity] {
        &self.manifest.roster.voters
    }

    /// Returns the signing key of `account`.
    pub fn get_account_key(&self, account: Account) -> SigningKey {
        get_account_key(&self.manifest, account)
    }

    /// Returns the script of the outputs of `account`.
    pub fn get_script(&self, account: Account) -> &ScriptBuf {
        &self.account_scripts[account as usize]
    }

    /// Returns the script of the wallet's outputs.
    pub fn wallet_script(&self) -> &ScriptBuf {
        self.get_script(Account::Wallet)
    }

    /// Returns the cache of verified signatures.
    pub fn verifier(&self) -> &AttestationVerifier {
        &self.verifier
    }

    /// Tells whether `voter` holds key shares.
    pub fn is_device(&self, voter: VoterIndex) -> bool {
        voter < self.threshold().n()
    }

    /// Counts those of `votes` that name a device.
    pub fn count_device_votes(&self, votes: &[Vote]) -> usize {
        votes
            .iter()
            .filter(|vote| self.is_device(vote.voter))
            .count()
    }

    /// Returns the index of the voter that has `identity`.
    pub fn find_voter(&self, identity: &PublicIdentity) -> Option<VoterIndex> {
        (0..)
            .zip(self.voters())
            .find_map(|(index, voter)| (voter == identity).then_some(index))
    }

    /// Returns the digest that is signed for `statement` in this cluster.
    pub fn hash_statement<T: Statement>(&self, statement: &T) -> Digest {
        hash_tagged(T::TAG, &(&self.id, statement))
    }

    /// Checks one voter's signature on `digest`.
    pub fn verify_vote(&self, digest: &Digest, vote: &Vote) -> Result<(), Refusal> {
        self.verify_vote_of(self.voters(), digest, vote)
    }

    fn verify_vote_of(
        &self,
        voters: &[PublicIdentity],
        digest: &Digest,
        vote: &Vote,
    ) -> Result<(), Refusal> {
        voters
            .get(usize::from(vote.voter))
            .filter(|identity| self.verifier.verify(identity, digest, &vote.attestation))
            .map(drop)
            .ok_or(Refusal::Invalid(InvalidRequest::VoterSignature(vote.voter)))
    }

    /// Checks the signature of an attested statement.
    pub fn verify_attested<T: Statement>(&self, attested: &Attested<T>) -> Result<(), Refusal> {
        self.verify_vote(&self.hash_statement(&attested.statement), &attested.vote)
    }

    /// Checks that `votes` are signatures on `digest` of at least `quorum` current voters, in index order.
    pub fn verify_quorum(
        &self,
        digest: &Digest,
        votes: &[Vote],
        quorum: usize,
    ) -> Result<(), Refusal> {
        self.verify_quorum_of(self.voters(), digest, votes, quorum)
    }

    /// Like [`Self::verify_quorum`], but all `votes` may be of one earlier roster. Use it only for a
    /// statement that stays true after a rotation has dropped the pending steps and the promises.
    pub fn verify_quorum_of_any_roster(
        &self,
        digest: &Digest,
        votes: &[Vote],
        quorum: usize,
    ) -> Result<(), Refusal> {
        (self.verify_quorum(digest, votes, quorum)).or_else(|refusal| {
            let rosters =
                (self.manifest.lineage.iter()).flat_map(|lineage| &lineage.earlier_voters);
            let is_valid = (rosters.rev())
                .any(|voters| self.verify_quorum_of(voters, digest, votes, quorum).is_ok());
            is_valid.then_some(()).ok_or(refusal)
        })
    }

    pub(crate) fn verify_quorum_of(
        &self,
        voters: &[PublicIdentity],
        digest: &Digest,
        votes: &[Vote],
        quorum: usize,
    ) -> Result<(), Refusal> {
        if votes.len() < quorum || !votes.is_sorted_by(|left, right| left.voter < right.voter) {
            return Err(Refusal::Invalid(InvalidRequest::Quorum {
                quorum,
                vote_count: votes.len(),
            }));
        }
        (votes.iter()).try_for_each(|vote| self.verify_vote_of(voters, digest, vote))
    }
}

/// Each tweak of the reserve is a hash under another tag than BIP 341's, so it commits to no script.
fn get_account_key(manifest: &Manifest, account: Account) -> SigningKey {
    let tag = match account {
        Account::Wallet => None,
        Account::FeeReserve => Some("lnquorum/fee-reserve/v1"),
        Account::FeeOutput => Some("lnquorum/fee-output/v1"),
        Account::FeeChange => Some("lnquorum/fee-change/v1"),
    };
    let merkle_root = tag.map(|tag| hash_tagged(tag, &()));
    SigningKey::new(KeyLabel::Wallet, manifest.wallet_key.public_key())
        .with_taproot_tweak(merkle_root)
}

fn build_script(manifest: &Manifest, account: Account) -> Result<ScriptBuf, CryptoError> {
    let output_key = get_account_key(manifest, account).compute_public_key()?;
    Ok(Builder::new()
        .push_int(1)
        .push_slice(output_key.to_x_only())
        .into_script())
}
