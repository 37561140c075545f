//! The signatures that prove to every host that [`super::agreement`] has decided for the next roster.

use std::collections::BTreeMap;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, Signature, hash_tagged};
use lnquorum_protocol::VoterIndex;

use super::is_present;
use crate::file::Record;
use crate::{RosterFile, SetupError};

/// The signatures of distinct voters on one digest.
pub(crate) type Votes = BTreeMap<VoterIndex, Signature>;

/// A signature of a voter's new identity, on [`hash_commit`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Commit(pub Signature);

impl Record for Commit {
    const KIND: &str = "commit";
}

/// Returns the digest that a [`Commit`] signs.
pub(super) fn hash_commit(manifest_digest: &Digest) -> Digest {
    hash_tagged("lnquorum/rotation-commit/v1", manifest_digest)
}

impl Commit {
    /// Reads at least `quorum` votes on `digest` from `exchange_directory`, or lists the missing
    /// files. An invalid file is an error only without a quorum.
    pub fn collect_quorum(
        roster: &RosterFile,
        exchange_directory: &Path,
        digest: &Digest,
        quorum: usize,
        format_file_name: impl Fn(VoterIndex) -> String,
    ) -> Result<Result<Votes, Vec<String>>, SetupError> {
        let (mut votes, mut missing_files, mut error) = (Votes::new(), Vec::new(), None);
        for (voter, author) in (0..).zip(roster.iter_voters()) {
            let path = exchange_directory.join(format_file_name(voter));
            if !is_present(&path)? {
                missing_files.push(format_file_name(voter));
                continue;
            }
            match Self::read(&path) {
                Ok(Self(signature)) if author.identity.verify(digest, &signature) => {
                    votes.insert(voter, signature);
                }
                Ok(_) => {
                    let reason =
                        format!("{} did not sign this file for this rotation", author.name);
                    error = Some(SetupError::from_invalid_file(&path, reason));
                }
                Err(cause) => error = Some(cause),
            }
        }
        if votes.len() >= quorum {
            return Ok(Ok(votes));
        }
        error.map_or(Ok(Err(missing_files)), Err)
    }
}

/// Requires `commits` of a close quorum of `roster` on the manifest at `path`.
pub(crate) fn verify_commits(
    roster: &RosterFile,
    manifest_digest: &Digest,
    commits: &Votes,
    path: &Path,
) -> Result<(), SetupError> {
    let (digest, quorum) = (hash_commit(manifest_digest), roster.derive_quorums()?.close);
    let valid = (0..).zip(roster.iter_voters()).filter(|(voter, author)| {
        (commits.get(voter)).is_some_and(|signature| author.identity.verify(&digest, signature))
    });
    let commit_count = valid.count();
    if commit_count < quorum {
        let reason = format!("expected {quorum} votes to commit this rotation, got {commit_count}");
        return Err(SetupError::from_invalid_file(path, reason));
    }
    Ok(())
}
