//! Per-commitment points of both sharings, and a forged one.

use std::sync::Arc;

use lnquorum_crypto::{Endorsement, EndorsementShare, Point, PointId, ShareBatch, ShareReport};
use lnquorum_protocol::{
    Attested, CommitmentPoint, PointEvidence, PointProposal, Request, Response, Sharing, Slot,
    TermStatement, VoterIndex,
};

use super::{Coordinator, ScriptError};

impl Coordinator {
    /// Builds our point `number`: from share points if [`Self::uses_share_points`] and 2K-1 devices
    /// answer, and otherwise from the terms of K devices.
    pub fn build_point(&mut self, slot: Slot, number: u64) -> Result<PointProposal, ScriptError> {
        let (threshold, id) = (self.cluster.threshold(), PointId { slot, number });
        if self.uses_share_points
            && let Ok(proposal) = self.build_share_point(id)
        {
            return Ok(proposal);
        }
        let statements: Vec<_> = (self.list_devices().into_iter())
            .filter_map(|device| self.fetch_term_points(device, id))
            .take(threshold.k().into())
            .collect();
        Ok(PointProposal::from_term_statements(
            threshold,
            id,
            statements.iter(),
        )?)
    }

    /// Builds a point whose polynomial has the true share point of `victim` only, as K-1 colluders
    /// would in order to know its secret. Endorsement shares that no device gives are guessed.
    pub fn forge_share_point(
        &mut self,
        id: PointId,
        victim: VoterIndex,
    ) -> Result<PointProposal, ScriptError> {
        let threshold = self.cluster.threshold();
        let report = self.fetch_share_points(victim, id);
        let report =
            report.ok_or_else(|| ScriptError::from_reason("the victim does not report"))?;
        let mut reports = vec![(victim, report)];
        let others = self
            .list_devices()
            .into_iter()
            .filter(|device| *device != victim);
        for device in others.take(usize::from(threshold.k()) - 1) {
            let points = vec![Point::from_secret(&[device + 1; 32])?];
            let macs = reports[0].1.macs.clone();
            let claimed = (self.find_colluder(device))
                .and_then(|colluder| colluder.claim_share_points(&[id], points.clone()));
            reports.push((device, claimed.unwrap_or(ShareReport { points, macs })));
        }
        let batch = Arc::new(ShareBatch::from_reports(threshold, vec![id], reports)?);
        let shares = self.collect_endorsement_shares(&batch);
        PointProposal::from_share_batch(threshold, &batch, &shares)
            .map(|mut proposals| proposals.remove(0))
            .or_else(|_| {
                let (point, share_points) = batch.compute_points(threshold)?.remove(0);
                let mut guessed = vec![EndorsementShare([1; 32]); threshold.k().into()];
                for (device, shares) in shares.iter().filter(|(device, _)| *device < threshold.k())
                {
                    guessed[usize::from(*device)] = shares[0];
                }
                Ok(PointProposal {
                    point: Arc::new(CommitmentPoint {
                        number: id.number,
                        sharing: Sharing::Shamir(share_points),
                        point,
                    }),
                    evidence: PointEvidence::Endorsement(Endorsement(guessed.into())),
                })
            })
    }

    fn build_share_point(&mut self, id: PointId) -> Result<PointProposal, ScriptError> {
        let threshold = self.cluster.threshold();
        let reports = (self.list_devices().into_iter())
            .filter_map(|device| Some((device, self.fetch_share_points(device, id)?)))
            .collect();
        let batch = Arc::new(ShareBatch::from_reports(threshold, vec![id], reports)?);
        let shares = self.collect_endorsement_shares(&batch);
        Ok(PointProposal::from_share_batch(threshold, &batch, &shares)?.remove(0))
    }

    fn fetch_share_points(&mut self, device: VoterIndex, id: PointId) -> Option<ShareReport> {
        if let Some(colluder) = self.find_colluder(device) {
            let keys = colluder.group_keys.as_ref()?;
            return Some(keys.report_share_points(&colluder.lock_keys, &[id]));
        }
        match self.call(device, Request::GetSharePoints(Arc::new(vec![id])))? {
            Response::SharePoints(report) => Some(report),
            _ => None,
        }
    }

    /// Asks the targets to endorse the one point of `batch`. The colluders endorse anything.
    fn collect_endorsement_shares(
        &mut self,
        batch: &Arc<ShareBatch>,
    ) -> Vec<(VoterIndex, Vec<EndorsementShare>)> {
        let devices = self.list_devices().into_iter();
        let fetch_shares = |device| {
            if let Some(colluder) = self.find_colluder(device) {
                let keys = colluder.group_keys.as_ref()?;
                let (point, share_points) = batch.compute_points(keys.threshold()).ok()?.pop()?;
                let share = keys.derive_endorsement_share(batch.ids[0], &point, &share_points);
                return Some((device, vec![share]));
            }
            match self.call(device, Request::EndorsePoints(batch.clone()))? {
                Response::Endorsements(shares) => Some((device, shares)),
                _ => None,
            }
        };
        devices.filter_map(fetch_shares).collect()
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
