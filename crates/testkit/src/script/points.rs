//! Per-commitment points: weighted ones, those of format 2, and forged ones.

use std::sync::Arc;

use lnquorum_crypto::{
    Endorsement, EndorsementShare, GroupKeys, Point, PointId, SharedKey, TermEntry, TermList,
};
use lnquorum_protocol::{
    Attested, CommitmentPoint, PointEvidence, PointProposal, Request, Response, Sharing, Slot,
    TermStatement, VoterIndex,
};

use super::{Coordinator, ScriptError};

/// A way to propose a point whose secret the coordinator and its colluders know.
#[derive(Clone, Copy, Debug)]
pub enum PointForgery {
    /// The list has a chosen point for each group without a colluder.
    ReplacedTerms,
    /// The list leaves out each group without a colluder, although its members agree.
    FalseDisputes,
    /// The list is the true one, but the point is not its weighted sum.
    ReplacedSum,
    /// The point is a share point. Endorsement shares that no colluder gives are guessed.
    SharePoint,
}

impl PointForgery {
    /// All variants.
    pub const ALL: [Self; 4] = [
        Self::ReplacedTerms,
        Self::FalseDisputes,
        Self::ReplacedSum,
        Self::SharePoint,
    ];
}

impl Coordinator {
    /// Builds our point `number` from the terms of K devices, or from [`Self::format_2_keys`].
    pub fn build_point(&mut self, slot: Slot, number: u64) -> Result<PointProposal, ScriptError> {
        let (threshold, id) = (self.cluster.threshold(), PointId { slot, number });
        if let Some(devices) = &self.format_2_keys {
            let derive_share = |keys: &GroupKeys| keys.derive_secret_share(id).0[0];
            let find_keys = |device: u8| devices.get(usize::from(device));
            return self.build_share_point(id, devices.iter().map(derive_share), find_keys);
        }
        let statements = self.collect_term_statements(id);
        Ok(PointProposal::from_term_statements(
            threshold,
            id,
            statements.iter(),
        )?)
    }

    /// Builds a point `id` that every honest device must refuse.
    pub fn forge_point(
        &mut self,
        id: PointId,
        forgery: PointForgery,
    ) -> Result<PointProposal, ScriptError> {
        const KNOWN_SECRET: [u8; 32] = [1; 32];
        let (threshold, known_point) =
            (self.cluster.threshold(), Point::from_secret(&KNOWN_SECRET)?);
        let replacement = match forgery {
            PointForgery::ReplacedTerms => Some(TermEntry::Point(known_point)),
            PointForgery::FalseDisputes => Some(TermEntry::Disputed),
            PointForgery::ReplacedSum => None,
            PointForgery::SharePoint => {
                let shares = threshold.devices().iter().map(|_| KNOWN_SECRET);
                let find_keys = |device| self.find_colluder(device)?.group_keys.as_ref();
                return self.build_share_point(id, shares, find_keys);
            }
        };
        let statements = self.collect_term_statements(id);
        let reports =
            (statements.iter()).map(|attested| (attested.vote.voter, &attested.statement.points));
        let mut entries = TermList::from_reports(threshold, reports)?.decompress_entries()?;
        for (entry, group) in entries.iter_mut().zip(threshold.iter_groups()) {
            if group
                .iter()
                .all(|device| self.find_colluder(device).is_none())
            {
                *entry = replacement.unwrap_or(*entry);
            }
        }
        let list = TermList::from_entries(threshold, entries)?;
        let point = match replacement {
            Some(_) => list.compute_point(id.slot, id.number)?,
            None => known_point,
        };
        Ok(PointProposal {
            point: Arc::new(CommitmentPoint {
                number: id.number,
                sharing: Sharing::Weighted(list),
                point,
            }),
            evidence: PointEvidence::Disputes(statements),
        })
    }

    /// Builds the point of the `shares` of all devices. The endorsement has a guess for each device
    /// whose keys `find_keys` lacks.
    fn build_share_point<'a>(
        &self,
        id: PointId,
        shares: impl Iterator<Item = [u8; 32]>,
        find_keys: impl Fn(VoterIndex) -> Option<&'a GroupKeys>,
    ) -> Result<PointProposal, ScriptError> {
        let threshold = self.cluster.threshold();
        let points = shares.map(|share| Point::from_secret(&share));
        let key = SharedKey::from_share_points(threshold, &points.collect::<Result<Vec<_>, _>>()?)?;
        let (point, share_points) = (key.public_key(), key.into());
        let endorsement = (0..threshold.k()).map(|device| {
            find_keys(device).map_or(EndorsementShare([1; 32]), |keys| {
                keys.derive_endorsement_share(id, &point, &share_points)
            })
        });
        Ok(PointProposal {
            evidence: PointEvidence::Endorsement(Endorsement(endorsement.collect())),
            point: Arc::new(CommitmentPoint {
                number: id.number,
                sharing: Sharing::Shamir(share_points),
                point,
            }),
        })
    }

    fn collect_term_statements(&mut self, id: PointId) -> Vec<Attested<TermStatement>> {
        let signer_count = self.cluster.threshold().k().into();
        (self.list_devices().into_iter())
            .filter_map(|device| self.fetch_term_points(device, id))
            .take(signer_count)
            .collect()
    }

    fn fetch_term_points(
        &mut self,
        device: VoterIndex,
        id: PointId,
    ) -> Option<Attested<TermStatement>> {
        if let Some(colluder) = self.find_colluder(device) {
            let PointId { slot, number } = id;
            let points = (colluder.group_keys.as_ref()?).compute_term_points(slot, number);
            return Some(colluder.attest(TermStatement {
                slot,
                number,
                points,
            }));
        }
        match self.call(device, Request::GetTermPoints(Arc::new(vec![id])))? {
            Response::TermPoints(mut statements) => statements.pop(),
            _ => None,
        }
    }
}
