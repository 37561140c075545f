//! The rounds of votes in which the voters agree on the next roster or the current one.
//!
//! A voter votes once a round. A quorum of commits or of aborts in one round is a
//! certificate, and those two quorums share an honest voter. Odd rounds decide only a commit, and even ones only
//! an abort. A vote needs a certificate of its outcome from the last round that could decide the other one, so
//! none can follow a decision against it. The signatures on the manifest are the certificate of round 0.
//!
//! `lnquorum_model::rotation_votes` checks these rules.

use std::collections::BTreeMap;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, IdentityKey, Signature, hash_tagged};
use lnquorum_protocol::{Epoch, Quorums, VoterIndex};

use super::plan::Plan;
use super::votes::Votes;
use super::{ATTEMPT_FILE, SEAL_FILE, VOTES_FILE, get_rotation_path, is_present};
use crate::SetupError;
use crate::file::Record;

/// The final votes of format 4, which these rounds would not respect.
const FORMAT_4_VOTE_FILES: [&str; 2] = ["commit.bin", "abort.bin"];

/// What a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Outcome {
    /// The current roster.
    Abort,
    /// The next roster.
    Commit,
}

/// The only manifest that a voter signs. A replacement can sign another one until it votes.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct SignedAttempt {
    /// The epoch of the drain.
    pub epoch: Epoch,
    pub manifest_digest: Digest,
}

/// A round and an outcome.
type Subject = (u32, Outcome);

/// The content of `NAME.ROUND.vote`.
#[derive(BorshSerialize, BorshDeserialize)]
struct RoundVote {
    outcome: Outcome,
    signature: Signature,
    /// What justifies or decides `outcome`. Other voters may lack a byzantine voter's part of it.
    certificate: Option<(Subject, Votes)>,
}

/// One voter's votes, and the certificates that it has found.
pub(super) struct Agreement<'a> {
    plan: &'a Plan,
    identity: &'a IdentityKey,
    directory: &'a Path,
    exchange_directory: &'a Path,
    quorums: Quorums,
    manifest_digest: Option<Digest>,
    /// From round 1 on.
    own_votes: Vec<RoundVote>,
    certificates: BTreeMap<Subject, Votes>,
}

impl Outcome {
    /// Lists the outcome that `round` can decide, and then the other one.
    fn list_by_preference(round: u32) -> [Self; 2] {
        match round % 2 {
            0 => [Self::Abort, Self::Commit],
            _ => [Self::Commit, Self::Abort],
        }
    }
}

fn is_decisive((round, outcome): Subject) -> bool {
    Outcome::list_by_preference(round)[0] == outcome
}

/// Returns the subject whose certificate justifies a vote. An abort in round 1 needs none.
fn find_precondition((round, outcome): Subject) -> Option<Subject> {
    let mut earlier = (0..round).map(|earlier_round| (earlier_round, outcome));
    earlier.rfind(|subject| !is_decisive(*subject))
}

impl SignedAttempt {
    pub fn find(directory: &Path) -> Result<Option<Self>, SetupError> {
        let path = get_rotation_path(directory, ATTEMPT_FILE);
        is_present(&path)?.then(|| Self::read(&path)).transpose()
    }
}

impl<'a> Agreement<'a> {
    /// Loads the votes of the voter of `directory`, whose next key is `identity`.
    pub fn open(
        plan: &'a Plan,
        identity: &'a IdentityKey,
        directory: &'a Path,
        exchange_directory: &'a Path,
    ) -> Result<Self, SetupError> {
        for file_name in FORMAT_4_VOTE_FILES {
            if is_present(&get_rotation_path(directory, file_name))? {
                let reason =
                    "an earlier release has cast this voter's vote; finish it with that release";
                return Err(SetupError::Rotation(reason.into()));
            }
        }
        let votes_path = get_rotation_path(directory, VOTES_FILE);
        let own_votes: Vec<RoundVote> = match is_present(&votes_path)? {
            true => Record::read(&votes_path)?,
            false => Vec::new(),
        };
        let certificates = own_votes.iter().filter_map(|vote| vote.certificate.clone());
        Ok(Self {
            plan,
            identity,
            directory,
            exchange_directory,
            quorums: plan.manifest.roster.derive_quorums()?,
            manifest_digest: SignedAttempt::find(directory)?.map(|signed| signed.manifest_digest),
            certificates: certificates.collect(),
            own_votes,
        })
    }

    /// Adds all voters' `signatures` on the manifest, in roster order.
    pub fn add_manifest_signatures(&mut self, signatures: Vec<Signature>) {
        self.add_certificate((0, Outcome::Commit), (0..).zip(signatures).collect());
    }

    /// Returns all voters' signatures on the manifest, if they were added or are part of a vote.
    pub fn find_manifest_signatures(&self) -> Option<Vec<Signature>> {
        let signatures = self.certificates.get(&(0, Outcome::Commit))?;
        Some(signatures.values().cloned().collect())
    }

    /// Returns the outcome that a certificate decides.
    pub fn find_decision(&self) -> Option<Outcome> {
        self.find_decisive_subject().map(|(_, outcome)| outcome)
    }

    /// Tells whether this voter may sign a [`super::votes::Commit`]. A close quorum of those then
    /// follows a decision, or is one in round 1.
    pub fn allows_commit(&self) -> bool {
        let first_outcome = self.own_votes.first().map(|vote| vote.outcome);
        let first_outcome =
            first_outcome.filter(|_| self.quorums.close >= self.quorums.rotation_commit);
        self.find_decision().or(first_outcome) == Some(Outcome::Commit)
    }

    /// Casts every vote that the files allow. In round 1 it votes only for `requested`. Returns the
    /// missing files, which are none once this voter needs to cast no further vote, or only lacks a
    /// signature on the manifest.
    pub fn exchange_votes(&mut self, requested: Outcome) -> Result<Vec<String>, SetupError> {
        self.publish_votes()?;
        // An unsealed voter that has voted signs no manifest, so no commit is ever justified.
        if !is_present(&get_rotation_path(self.directory, SEAL_FILE))? {
            while self.own_votes.len() < 2 {
                self.cast_vote(Outcome::Abort, None)?;
            }
            return Ok(Vec::new());
        }
        loop {
            let (mut missing_files, mut is_round_due) = (Vec::new(), true);
            let round = self.get_next_round();
            for earlier_round in 1..round {
                let vote_count = self.read_round(earlier_round, &mut missing_files)?;
                is_round_due = vote_count >= self.quorums.rotation_commit;
            }
            let mut next_files = Vec::new();
            self.read_round(round, &mut next_files)?;
            // The others can decide in any later round without this voter.
            let mut later_round = round + 1;
            while self.has_vote_files(later_round)? && self.find_decision().is_none() {
                self.read_round(later_round, &mut Vec::new())?;
                later_round += 1;
            }
            if let Some(subject) = self.find_decisive_subject() {
                let mut published = self.own_votes.iter().flat_map(|vote| &vote.certificate);
                if !published.any(|(subject, _)| is_decisive(*subject)) {
                    self.cast_vote(subject.1, Some(subject))?;
                }
                return Ok(Vec::new());
            }
            let justified = Outcome::list_by_preference(round)
                .into_iter()
                .find(|outcome| {
                    (round > 1 || *outcome == requested) && self.is_justified((round, *outcome))
                });
            match justified {
                Some(outcome) if is_round_due => {
                    self.cast_vote(outcome, find_precondition((round, outcome)))?;
                    continue;
                }
                _ if is_round_due || missing_files.is_empty() => missing_files.extend(next_files),
                _ => {}
            }
            if missing_files.is_empty() && round > 1 {
                let reason = "too many .vote files are invalid; copy each from its voter again";
                return Err(SetupError::from_invalid_file(
                    self.exchange_directory,
                    reason,
                ));
            }
            return Ok(missing_files);
        }
    }

    fn has_vote_files(&self, round: u32) -> Result<bool, SetupError> {
        for voter in self.plan.list_voters().iter() {
            if is_present(&(self.exchange_directory).join(self.format_file_name(voter, round)))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn get_next_round(&self) -> u32 {
        self.own_votes.len() as u32 + 1
    }

    fn find_decisive_subject(&self) -> Option<Subject> {
        (self.certificates.keys().copied()).find(|subject| is_decisive(*subject))
    }

    fn is_justified(&self, subject: Subject) -> bool {
        find_precondition(subject).is_none_or(|earlier| self.certificates.contains_key(&earlier))
    }

    /// Collects the certificates in and from the votes of `round`, and returns the number of justified
    /// votes. It ignores an invalid file, which a byzantine voter can write.
    fn read_round(
        &mut self,
        round: u32,
        missing_files: &mut Vec<String>,
    ) -> Result<usize, SetupError> {
        let mut votes = BTreeMap::<Subject, Votes>::new();
        for voter in self.plan.list_voters().iter() {
            let file_name = self.format_file_name(voter, round);
            let path = self.exchange_directory.join(&file_name);
            if !is_present(&path)? {
                missing_files.extend((voter != self.plan.voter).then_some(file_name));
            } else if let Ok(vote) = RoundVote::read(&path)
                && self.is_signed(voter, (round, vote.outcome), &vote.signature)
            {
                (votes.entry((round, vote.outcome)).or_default()).insert(voter, vote.signature);
                if let Some((subject, signatures)) = vote.certificate {
                    self.add_certificate(subject, signatures);
                }
            }
        }
        let mut justified_count = 0;
        for (subject, signatures) in votes {
            if self.is_justified(subject) {
                justified_count += signatures.len();
            }
            self.add_certificate(subject, signatures);
        }
        Ok(justified_count)
    }

    /// Keeps `signatures` if they are a certificate of `subject`.
    fn add_certificate(&mut self, subject: Subject, signatures: Votes) {
        let quorum = match subject {
            (0, _) => self.plan.list_voters().len(),
            (_, Outcome::Abort) => self.quorums.rotation_abort,
            (_, Outcome::Commit) => self.quorums.rotation_commit,
        };
        if !self.certificates.contains_key(&subject)
            && signatures.len() >= quorum
            && (signatures.iter())
                .all(|(voter, signature)| self.is_signed(*voter, subject, signature))
        {
            self.certificates.insert(subject, signatures);
        }
    }

    fn is_signed(&self, voter: VoterIndex, subject: Subject, signature: &Signature) -> bool {
        let digest = match subject {
            (0, outcome) => self.manifest_digest.filter(|_| outcome == Outcome::Commit),
            _ => Some(self.hash_subject(subject)),
        };
        let author = self.plan.manifest.roster.iter_voters().nth(voter.into());
        (author.zip(digest))
            .is_some_and(|(author, digest)| author.identity.verify(&digest, signature))
    }

    fn hash_subject(&self, subject: Subject) -> Digest {
        let fingerprint = self.plan.manifest.roster.compute_fingerprint();
        hash_tagged("lnquorum/rotation-vote/v1", &(fingerprint, subject))
    }

    /// Records and then publishes the next round's vote for `outcome`, with the certificate of `certified`.
    fn cast_vote(
        &mut self,
        outcome: Outcome,
        certified: Option<Subject>,
    ) -> Result<(), SetupError> {
        let digest = self.hash_subject((self.get_next_round(), outcome));
        self.own_votes.push(RoundVote {
            outcome,
            signature: self.identity.sign(&digest),
            certificate: certified.map(|subject| (subject, self.certificates[&subject].clone())),
        });
        (self.own_votes).write(&get_rotation_path(self.directory, VOTES_FILE))?;
        self.publish_votes()
    }

    fn publish_votes(&self) -> Result<(), SetupError> {
        for (round, vote) in (1..).zip(&self.own_votes) {
            let path =
                (self.exchange_directory).join(self.format_file_name(self.plan.voter, round));
            if !is_present(&path)? {
                vote.write(&path)?;
            }
        }
        Ok(())
    }

    fn format_file_name(&self, voter: VoterIndex, round: u32) -> String {
        let name = self.plan.get_participant(voter).name;
        format!("{name}.{round}.{}", RoundVote::KIND)
    }
}

impl Record for RoundVote {
    const KIND: &str = "vote";
    const MAX_BYTES: u64 = 4096;
}

impl Record for Vec<RoundVote> {
    const KIND: &str = "own-votes";
}

impl Record for SignedAttempt {
    const KIND: &str = "signed-attempt";
}
