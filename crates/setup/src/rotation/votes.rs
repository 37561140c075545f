//! The votes that end a rotation. A voter casts only one of the two kinds, and keeps both its keys until
//! it sees a close quorum of commits or an update quorum of aborts. Those quorums share an honest
//! voter, so all honest voters erase the keys of the same roster.
//!
//! Votes are final, so a round of requests keeps them from splitting. A sealed voter votes to abort only
//! once an update quorum has requested that. A voter that has requested it votes to commit only once so
//! many others have that this quorum cannot form.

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

/// A vote for the next roster, by a voter that has every signature on its manifest.
pub(super) type Commit = Vote<0>;
/// A vote for the current roster.
pub(super) type Abort = Vote<1>;
/// A request for an [`Abort`], by a voter that has cast no [`Commit`]. It decides nothing.
pub(super) type AbortRequest = Vote<2>;

/// A signature of a voter's new identity.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Vote<const KIND_INDEX: usize>(pub Signature);

impl<const KIND_INDEX: usize> Record for Vote<KIND_INDEX> {
    const KIND: &str = ["commit", "abort", "abort-request"][KIND_INDEX];
}

/// Returns the digest that a [`Commit`] signs.
pub(super) fn hash_commit(manifest_digest: &Digest) -> Digest {
    hash_tagged("lnquorum/rotation-commit/v1", manifest_digest)
}

impl<const KIND_INDEX: usize> Vote<KIND_INDEX> {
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
