//! Responses that wait for a sync, and the one signature that covers a batch of them.

use lnquorum_crypto::Digest;

use super::{RecordedVote, Voter};
use crate::{Attested, Refusal, Response, Slot, Statement, Vote};

/// A response that may not leave the voter until [`Voter::release_replies`].
pub struct Reply(Content);

enum Content {
    Complete(Response),
    /// The digests to sign, and what builds the response from one vote for each.
    Unsigned(Vec<Digest>, Box<dyn FnOnce(Vec<Vote>) -> Response + Send>),
}

/// How far [`Voter::start_request`] has served a request.
pub enum Progress {
    /// Only the sync remains.
    Finished(Reply),
    /// [`Voter::finish_vote`] remains too.
    Recorded(RecordedVote),
}

impl From<Reply> for Progress {
    fn from(reply: Reply) -> Self {
        Self::Finished(reply)
    }
}

impl From<Response> for Reply {
    fn from(response: Response) -> Self {
        Self(Content::Complete(response))
    }
}

impl Reply {
    /// Returns the slot whose later certified state would turn a "not yet" into an answer.
    pub fn get_missing_slot(&self) -> Option<Slot> {
        match &self.0 {
            Content::Complete(Response::Refused(Refusal::NotYet(missing))) => missing.get_slot(),
            _ => None,
        }
    }

    pub(super) fn from_vote(
        digest: Digest,
        build: impl FnOnce(Vote) -> Response + Send + 'static,
    ) -> Self {
        Self(Content::Unsigned(
            vec![digest],
            Box::new(|mut votes| build(votes.remove(0))),
        ))
    }
}

impl Voter {
    /// Turns replies into responses, in order. Call it only once the result of a
    /// [`Voter::take_writes`] that followed the [`Voter::start_request`] of each, and every earlier one, is durable.
    pub fn release_replies(&self, replies: Vec<Reply>) -> Vec<Response> {
        let digests: Vec<_> = replies
            .iter()
            .flat_map(|reply| match &reply.0 {
                Content::Complete(_) => &[][..],
                Content::Unsigned(digests, _) => digests,
            })
            .copied()
            .collect();
        let attestations = self.keys.identity.attest_batch(&digests);
        // The vote comes back in certificates, where it then costs no verification.
        if let Some((digest, attestation)) = digests.first().zip(attestations.first()) {
            self.cluster
                .verifier()
                .insert_own(&self.keys.identity, digest, attestation);
        }
        let mut votes = attestations.into_iter().map(|attestation| Vote {
            voter: self.index,
            attestation,
        });
        let responses = replies.into_iter().map(|reply| match reply.0 {
            Content::Complete(response) => response,
            Content::Unsigned(digests, build) => {
                build(votes.by_ref().take(digests.len()).collect())
            }
        });
        responses.collect()
    }

    pub(super) fn attest_statements<T: Statement + Send + 'static>(
        &self,
        statements: Vec<T>,
        wrap: fn(Vec<Attested<T>>) -> Response,
    ) -> Reply {
        let digests = statements
            .iter()
            .map(|statement| self.cluster.hash_statement(statement))
            .collect();
        let build = move |votes: Vec<Vote>| {
            wrap(
                statements
                    .into_iter()
                    .zip(votes)
                    .map(|(statement, vote)| Attested { statement, vote })
                    .collect(),
            )
        };
        Reply(Content::Unsigned(digests, Box::new(build)))
    }
}
