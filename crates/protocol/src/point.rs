//! Our per-commitment points, the sharings of their secrets, and the evidence for each.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{
    AssembledSecret, CryptoError, Digest, Endorsement, GroupKeys, Point, PointId, SharePoints,
    TermList, TermPoints, Terms, Threshold, hash_tagged,
};

use crate::{Attested, Cluster, Refusal, Rule, Slot, Statement};

/// Format 1 had weighted terms only, as lists, and certificates sign that encoding. So the Shamir
/// variants start with this value, where a list has its length.
const SHAMIR_MARKER: u32 = u32::MAX;

/// One of our per-commitment points.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CommitmentPoint {
    /// The commitment number.
    pub number: u64,
    /// How the secret is split among the devices.
    pub sharing: Sharing,
    /// The point.
    pub point: Point,
}

/// The public side of a split secret. The two secrets of one commitment number are independent.
#[derive(Clone, Debug, PartialEq)]
pub enum Sharing {
    /// The point is the weighted sum of this list, which any K devices can report.
    Weighted(TermList),
    /// The secret has a Shamir sharing, as only format 2 fixed it.
    Shamir(SharePoints),
}

/// A per-commitment point with what a device needs to accept it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PointProposal {
    /// The point.
    pub point: Arc<CommitmentPoint>,
    /// The evidence for its kind of sharing.
    pub evidence: PointEvidence,
}

/// Shows that fewer than K devices cannot know a point's secret.
#[derive(Clone, Debug, PartialEq)]
pub enum PointEvidence {
    /// For [`Sharing::Weighted`]: at most one statement a device. For each term that the list leaves
    /// out, two of them must differ on it.
    Disputes(Vec<Attested<TermStatement>>),
    /// For [`Sharing::Shamir`], in a step that format 2 left pending. Voters may be locked on that
    /// step, so the others must still vote for it. Devices issue no further endorsement.
    Endorsement(Endorsement),
}

/// A device's term points for one commitment.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct TermStatement {
    /// The slot.
    pub slot: Slot,
    /// The commitment number.
    pub number: u64,
    /// One point for each of the device's groups.
    pub points: TermPoints,
}

impl Statement for TermStatement {
    const TAG: &'static str = "lnquorum/term-points/v1";
}

impl TermStatement {
    /// Returns the point that the statement is about.
    pub fn get_id(&self) -> PointId {
        let (slot, number) = (self.slot, self.number);
        PointId { slot, number }
    }
}

impl CommitmentPoint {
    /// Returns a device's part of the secret, for the sharing that this point names or a rotation gave it.
    pub fn derive_terms(&self, keys: &GroupKeys, slot: Slot) -> Terms {
        let number = self.number;
        let id = PointId { slot, number };
        match self.sharing {
            Sharing::Weighted(_) if !keys.is_carried(id) => keys.derive_terms(slot, number),
            _ => keys.derive_secret_share(id),
        }
    }

    /// Assembles the secret from `(device, terms)` pairs. Any K valid ones suffice; otherwise
    /// [`CryptoError::MissingTerms`] names the devices with invalid ones.
    pub fn assemble_secret<'a>(
        &self,
        threshold: Threshold,
        slot: Slot,
        terms: impl IntoIterator<Item = (u8, &'a Terms)>,
    ) -> Result<AssembledSecret, CryptoError> {
        match &self.sharing {
            Sharing::Weighted(list) => {
                list.assemble_secret(threshold, slot, self.number, &self.point, terms)
            }
            Sharing::Shamir(points) => points.assemble_secret(threshold, &self.point, terms),
        }
    }
}

impl PointProposal {
    /// Builds weighted point `id` from the statements on it of at least K distinct devices.
    pub fn from_term_statements<'a>(
        threshold: Threshold,
        id: PointId,
        statements: impl Iterator<Item = &'a Attested<TermStatement>> + Clone,
    ) -> Result<Self, CryptoError> {
        let reports =
            (statements.clone()).map(|attested| (attested.vote.voter, &attested.statement.points));
        let (list, point) = TermList::from_reports_with_point(threshold, id, reports)?;
        let is_disputed = list.iter_disputed_groups().next().is_some();
        let disputes = statements.filter(|_| is_disputed).cloned().collect();
        Ok(Self::new_weighted(id.number, list, point, disputes))
    }

    /// `point` is the weighted sum of `list` for commitment `number`.
    pub fn new_weighted(
        number: u64,
        list: TermList,
        point: Point,
        disputes: Vec<Attested<TermStatement>>,
    ) -> Self {
        Self {
            point: Arc::new(CommitmentPoint {
                number,
                point,
                sharing: Sharing::Weighted(list),
            }),
            evidence: PointEvidence::Disputes(disputes),
        }
    }

    /// A device's check that fewer than K devices cannot know the secret. `own_digest` is what it has
    /// cached for this number: the digest of its term points, or [`hash_checked_sum`].
    pub(crate) fn verify(
        &self,
        cluster: &Cluster,
        keys: &GroupKeys,
        slot: Slot,
        own_digest: Option<Digest>,
    ) -> Result<(), Refusal> {
        let CommitmentPoint {
            number,
            ref sharing,
            ref point,
        } = *self.point;
        let id = PointId { slot, number };
        let rule = Rule::CommitmentPoint;
        let result = match (sharing, &self.evidence) {
            (Sharing::Weighted(list), PointEvidence::Disputes(disputes)) => {
                check_disputes(cluster, id, list, disputes)?;
                if own_digest == Some(hash_checked_sum(id, list, point)) {
                    return Ok(());
                }
                let expected = list.check_and_compute_point(keys, own_digest, slot, number);
                let actual = (expected.as_ref())
                    .map_or_else(ToString::to_string, |_| "another point".to_owned());
                let is_valid = expected.ok() == Some(*point);
                rule.require(is_valid, "the weighted sum of the devices' terms", actual)
            }
            (Sharing::Shamir(share_points), PointEvidence::Endorsement(endorsement)) => rule
                .require(
                    endorsement.verify(keys, id, point, share_points).is_ok(),
                    "weighted terms, or an endorsement from format 2",
                    "a new share point",
                ),
            _ => rule.require(false, "evidence for the point's sharing", "the other kind"),
        };
        Ok(result?)
    }
}

/// Returns what a device caches once it has checked its own terms in `list`, and computed `sum`.
pub(crate) fn hash_checked_sum(id: PointId, list: &TermList, sum: &Point) -> Digest {
    hash_tagged("lnquorum/checked-sum/v1", &(id, list, sum))
}

/// A term is left out only if two members of its group signed different points for it.
fn check_disputes(
    cluster: &Cluster,
    id: PointId,
    list: &TermList,
    disputes: &[Attested<TermStatement>],
) -> Result<(), Refusal> {
    let (threshold, rule) = (cluster.threshold(), Rule::CommitmentPoint);
    rule.require_at_most("dispute statements", disputes.len(), threshold.n().into())?;
    for attested in disputes {
        rule.require(
            attested.statement.get_id() == id && cluster.is_device(attested.vote.voter),
            "a device's statement on this point",
            "another statement",
        )?;
        cluster.verify_attested(attested)?;
    }
    for group_index in list.iter_disputed_groups() {
        let mut points = disputes.iter().filter_map(|Attested { statement, vote }| {
            (statement.points).get_point(threshold, vote.voter, group_index)
        });
        let is_proven = points
            .next()
            .is_some_and(|first| points.any(|other| other != first));
        rule.require(
            is_proven,
            format_args!("two signed points for disputed group {group_index}"),
            "fewer",
        )?;
    }
    Ok(())
}

impl BorshSerialize for Sharing {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Weighted(list) => list.serialize(writer),
            Self::Shamir(points) => (SHAMIR_MARKER, points).serialize(writer),
        }
    }
}

impl BorshDeserialize for Sharing {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        deserialize_variant(reader, Self::Weighted, Self::Shamir)
    }
}

impl BorshSerialize for PointEvidence {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Disputes(disputes) => disputes.serialize(writer),
            Self::Endorsement(endorsement) => (SHAMIR_MARKER, endorsement).serialize(writer),
        }
    }
}

impl BorshDeserialize for PointEvidence {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        deserialize_variant(reader, Self::Disputes, Self::Endorsement)
    }
}

/// Reads either a list `L`, or [`SHAMIR_MARKER`] and an `S`.
fn deserialize_variant<L: BorshDeserialize, S: BorshDeserialize, T>(
    reader: &mut impl Read,
    from_list: fn(L) -> T,
    from_shamir: fn(S) -> T,
) -> io::Result<T> {
    match u32::deserialize_reader(reader)? {
        SHAMIR_MARKER => S::deserialize_reader(reader).map(from_shamir),
        length => {
            L::deserialize_reader(&mut length.to_le_bytes().as_slice().chain(reader)).map(from_list)
        }
    }
}
