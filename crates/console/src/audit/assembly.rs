//! Attempts to build the full secret or the full signature of one commitment from real shares.

use lnquorum_crypto::{
    CommitmentSession, CryptoError, DeviceSet, GroupKeys, Point, PointId, SignatureShare,
    TermEntry, TermList, Terms, Threshold, assemble_shared_secret,
};
use lnquorum_protocol::{CommitmentPoint, LocalCommitment, Sharing, Slot, SlotState};

use super::SlotEvidence;

/// What the secret of one commitment must match.
pub(super) struct SecretTarget<'a> {
    slot: Slot,
    number: u64,
    point: Point,
    /// `None` once the states keep only the point.
    certified: Option<&'a CommitmentPoint>,
}

/// One version of a commitment with its signing session.
pub(super) struct SignatureTarget<'a> {
    state: &'a SlotState,
    commitment: LocalCommitment,
    session: CommitmentSession,
}

impl<'a> SecretTarget<'a> {
    pub fn find(evidence: &'a SlotEvidence, number: u64) -> Option<Self> {
        let slot = evidence.slot;
        if let Some(point) = evidence
            .states
            .iter()
            .find_map(|state| state.get_point(number))
        {
            return Some(Self {
                slot,
                number,
                point: point.point,
                certified: Some(point),
            });
        }
        let earlier = evidence
            .states
            .iter()
            .filter(|state| state.revoked_count.checked_sub(2) == Some(number))
            .filter_map(|state| state.earlier_point);
        let contents = evidence
            .commitments
            .iter()
            .map(|commitment| &commitment.content);
        let committed = contents
            .filter(|content| content.number == number)
            .map(|content| content.per_commitment_point);
        let point = earlier.chain(committed).next()?;
        Some(Self {
            slot,
            number,
            point,
            certified: None,
        })
    }

    /// Lists the groups whose terms the point leaves out. A member of each has reported a wrong term.
    pub fn list_disputed_groups(&self, threshold: Threshold) -> Vec<DeviceSet> {
        let Some(Sharing::Weighted(list)) = self.certified.map(|point| &point.sharing) else {
            return Vec::new();
        };
        (list.iter_disputed_groups())
            .filter_map(|group_index| threshold.iter_groups().nth(group_index))
            .collect()
    }

    /// Returns the part of the secret that `keys` give, for each sharing that the point may have.
    pub fn derive_terms(&self, keys: &GroupKeys) -> Vec<Terms> {
        let (slot, number) = (self.slot, self.number);
        match self.certified {
            Some(point) => vec![point.derive_terms(keys, slot)],
            None => vec![
                keys.derive_terms(slot, number),
                keys.derive_secret_share(PointId { slot, number }),
            ],
        }
    }

    /// Tells whether `terms` yield the secret of the point, and which devices' terms are wrong.
    pub fn assemble_secret(
        &self,
        threshold: Threshold,
        terms: &[(u8, &Terms)],
    ) -> (bool, DeviceSet) {
        let result = match self.certified {
            Some(point) => point.assemble_secret(threshold, self.slot, terms.iter().copied()),
            None => {
                // Every device is in at least two groups, so a single value is a Shamir share.
                let (shares, terms): (Vec<_>, Vec<_>) =
                    terms.iter().partition(|(_, terms)| terms.0.len() == 1);
                if assemble_shared_secret(threshold, &self.point, shares).is_some() {
                    return (true, DeviceSet::EMPTY);
                }
                let Some(list) = rebuild_list(threshold, &terms) else {
                    return (false, DeviceSet::EMPTY);
                };
                list.assemble_secret(threshold, self.slot, self.number, &self.point, terms)
            }
        };
        match result {
            Ok(assembled) => (true, assembled.culprits),
            Err(CryptoError::MissingTerms { culprits }) => (false, culprits),
            Err(_) => (false, DeviceSet::EMPTY),
        }
    }
}

/// Rebuilds a list without disputes from the terms themselves, with one multiplication a group.
fn rebuild_list(threshold: Threshold, terms: &[(u8, &Terms)]) -> Option<TermList> {
    let mut values = vec![None; threshold.group_count()];
    for (device, Terms(device_values)) in terms {
        for ((group_index, _), value) in threshold.iter_device_groups(*device).zip(device_values) {
            values[group_index].get_or_insert(value);
        }
    }
    let values: Vec<_> = values.into_iter().collect::<Option<_>>()?;
    let entries = values
        .into_iter()
        .map(|value| Point::from_secret(value).map(TermEntry::Point));
    TermList::from_entries(threshold, entries.collect::<Result<_, _>>().ok()?).ok()
}

impl<'a> SignatureTarget<'a> {
    /// Lists the distinct known versions of commitment `number`.
    pub fn list(evidence: &'a SlotEvidence, number: u64) -> Vec<Self> {
        let Some(state) = evidence.states.iter().find(|state| state.channel.is_some()) else {
            return Vec::new();
        };
        let held = evidence
            .states
            .iter()
            .filter_map(|state| state.get_local_commitment(number));
        let others = evidence
            .commitments
            .iter()
            .filter(|commitment| commitment.content.number == number);
        let mut targets: Vec<Self> = Vec::new();
        for commitment in held.chain(others.cloned()) {
            if targets.iter().all(|target| target.commitment != commitment)
                && let Ok((_, session)) = commitment.build_session(state)
            {
                targets.push(Self {
                    state,
                    commitment,
                    session,
                });
            }
        }
        targets
    }

    pub fn is_valid_share(&self, device: u8, share: &SignatureShare) -> bool {
        self.session.verify_share(&self.state.keys, device, share)
    }

    /// Tells whether the valid `shares`, the colluders' keys and the peer's partial signature yield
    /// a signature that verifies under the funding output's key.
    pub fn assemble_signature(
        &self,
        shares: &[(u8, SignatureShare)],
        colluders: &[&GroupKeys],
    ) -> bool {
        let computed = colluders
            .iter()
            .map(|keys| (keys.device(), self.compute_share(keys)));
        let mut shares: Vec<_> = computed.chain(shares.iter().copied()).collect();
        shares.sort_by_key(|(device, _)| *device);
        shares.dedup_by_key(|(device, _)| *device);
        self.session
            .combine_shares(
                &self.state.keys,
                &shares,
                &self.commitment.signatures.partial_signature,
            )
            .is_ok()
    }

    /// The share never leaves this process, so it does not use up a session of the base nonce.
    fn compute_share(&self, keys: &GroupKeys) -> SignatureShare {
        keys.sign_commitment_share(&self.session)
    }
}
