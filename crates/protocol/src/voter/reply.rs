//! Responses that wait for a sync, and the one signature that covers a batch of them.

use lnquorum_crypto::Digest;

use super::{RecordedVote, SyncProof, Voter, WriteNumber};
use crate::{Attested, Refusal, Request, Response, Slot, Statement, Vote};

/// A response that may not leave the voter until [`Voter::release_replies`].
pub struct Reply {
    content: Content,
    pub(super) required_writes: WriteNumber,
}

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

impl Progress {
    pub(super) fn require_writes(&mut self, number: WriteNumber) {
        match self {
            Self::Finished(reply) => reply.required_writes = number,
            Self::Recorded(vote) => vote.required_writes = number,
        }
    }
}

impl Request {
    /// Tells whether the response depends on a stored record, and so must wait for a sync.
    pub fn depends_on_records(&self) -> bool {
        !matches!(
            self,
            Self::Ledger(_) | Self::GetNonces { .. } | Self::GetTermPoints(_) | Self::SumTerms(_)
        )
    }
}

impl From<Reply> for Progress {
    fn from(reply: Reply) -> Self {
        Self::Finished(reply)
    }
}

impl From<Response> for Reply {
    fn from(response: Response) -> Self {
        Self::new(Content::Complete(response))
    }
}

impl Reply {
    fn new(content: Content) -> Self {
        Self {
            content,
            required_writes: WriteNumber::default(),
        }
    }

    /// Returns the slot whose later certified state would turn a "not yet" into an answer.
    pub fn get_missing_slot(&self) -> Option<Slot> {
        match &self.content {
            Content::Complete(Response::Refused(Refusal::NotYet(missing))) => missing.get_slot(),
            _ => None,
        }
    }

    pub(super) fn from_vote(
        digest: Digest,
        build: impl FnOnce(Vote) -> Response + Send + 'static,
    ) -> Self {
        Self::from_vote_pair(digest, None, |vote, _| build(vote))
    }

    /// `build` gets one vote for each of `digests`, in order.
    pub(super) fn from_votes(
        digests: Vec<Digest>,
        build: impl FnOnce(Vec<Vote>) -> Response + Send + 'static,
    ) -> Self {
        Self::new(Content::Unsigned(digests, Box::new(build)))
    }

    /// Like [`Self::from_vote`], with a second vote if there is a `second_digest`.
    pub(super) fn from_vote_pair(
        digest: Digest,
        second_digest: Option<Digest>,
        build: impl FnOnce(Vote, Option<Vote>) -> Response + Send + 'static,
    ) -> Self {
        Self::new(Content::Unsigned(
            [digest].into_iter().chain(second_digest).collect(),
            Box::new(|mut votes| build(votes.remove(0), votes.pop())),
        ))
    }
}

impl Voter {
    /// Turns replies into responses, in order.
    ///
    /// # Panics
    ///
    /// If `proof` is for writes that were taken before the [`Voter::start_request`] of a reply
    /// returned. A voter must stop rather than answer from records that a crash can lose.
    pub fn release_replies(&self, replies: Vec<Reply>, proof: SyncProof) -> Vec<Response> {
        assert!(
            (replies.iter()).all(|reply| proof.covers(reply.required_writes)),
            "a reply is released before the sync of its writes"
        );
        let digests: Vec<_> = replies
            .iter()
            .flat_map(|reply| match &reply.content {
                Content::Complete(_) => &[][..],
                Content::Unsigned(digests, _) => digests,
            })
            .copied()
            .collect();
        // The votes come back in certificates, where they then cost no verification.
        let attestations =
            (self.cluster.verifier()).attest_own_batch(&self.keys.identity, &digests);
        let mut votes = attestations.into_iter().map(|attestation| Vote {
            voter: self.index,
            attestation,
        });
        let responses = replies.into_iter().map(|reply| match reply.content {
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
        Reply::new(Content::Unsigned(digests, Box::new(build)))
    }
}
