//! Per-commitment secrets as weighted sums of one term per group.
//!
//! Group A's term is v_A = PRF(k_A, slot, number), and its point is T_A = v_A * G. The secret is
//! the sum of w_A * v_A, where each weight w_A hashes the whole list of points, so that the only
//! reporter of a group cannot choose a point that cancels the others.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::curve::{self, Sum};
use crate::error::check_length;
use crate::hash::evaluate_prf;
use crate::point::{CompressedPoint, derive_points};
use crate::scalar::{encode_scalar, reduce_scalar};
use crate::shamir::evaluate_group_polynomial;
use crate::{CryptoError, DeviceSet, Digest, GroupKeys, Point, Threshold, hash_tagged};

/// Names one per-commitment point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PointId {
    /// The key slot.
    pub slot: u32,
    /// The commitment number.
    pub number: u64,
}

/// One device's term points for a state, in the order of its groups.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermPoints(pub Vec<Point>);

/// One device's part of a state's secret: its terms in the order of its groups, or one Shamir share.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct Terms(pub Vec<[u8; 32]>);

/// A group's entry in a [`TermList`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TermEntry {
    /// The group's term point.
    Point(Point),
    /// Two members reported different points, so the term is left out. The caller checks the evidence.
    Disputed,
}

/// One entry per group, in canonical order. Call [`Self::validate`] on a deserialized list. An
/// encoding that is no point fails both [`Self::compute_point`] and [`Self::check_and_compute_point`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermList(Box<[Option<CompressedPoint>]>);

/// A per-commitment secret that matches its point.
#[derive(Clone, PartialEq, Eq)]
pub struct AssembledSecret {
    /// The secret.
    pub secret: [u8; 32],
    /// Devices found to have sent terms that do not match the list. Single terms are checked only
    /// if the optimistic sum fails.
    pub culprits: DeviceSet,
}

impl GroupKeys {
    /// Returns this device's term points for state `number` of `slot`.
    pub fn compute_term_points(&self, slot: u32, number: u64) -> TermPoints {
        TermPoints(derive_points(&self.derive_term_scalars(slot, number)))
    }

    /// [`Self::compute_term_points`] for each of `ids`.
    pub fn compute_term_point_batch(&self, ids: &[PointId]) -> Vec<TermPoints> {
        let group_count = self.threshold().device_group_count();
        let mut scalars = Zeroizing::new(Vec::with_capacity(ids.len() * group_count));
        for id in ids {
            scalars.extend_from_slice(&self.derive_term_scalars(id.slot, id.number));
        }
        (derive_points(&scalars).chunks(group_count))
            .map(|points| TermPoints(points.to_vec()))
            .collect()
    }

    /// [`TermList::check_and_compute_point`] for each of `lists`, which comes with its `own_digest`.
    pub fn check_and_sum_terms(
        &self,
        lists: &[(PointId, &TermList, Option<Digest>)],
    ) -> Result<Vec<Point>, CryptoError> {
        let mut own_sums = Zeroizing::new(Vec::with_capacity(lists.len()));
        let (mut encodings, mut weight_lists) = (Vec::new(), Vec::new());
        for &(id, list, own_digest) in lists {
            list.check_own_entries(self, own_digest, id)?;
            let (own_sum, others) = list.split_terms(self, id);
            own_sums.push(*own_sum);
            encodings.extend(others.iter().map(|(point, _)| point.to_bytes()));
            weight_lists.push(Vec::from_iter(others.into_iter().map(|(_, weight)| weight)));
        }
        let points = curve::decompress_points(&encodings).into_iter();
        let points = (points.collect::<Option<Vec<_>>>()).ok_or(CryptoError::InvalidPoint)?;
        let mut points = points.into_iter();
        // An own sum is zero, and its point infinity, if all of this device's groups are disputed.
        let own_points = curve::multiply_generator(&own_sums).into_iter();
        let sums = own_points.zip(weight_lists).map(|(addend, weights)| Sum {
            addend,
            products: points.by_ref().take(weights.len()).zip(weights).collect(),
        });
        (curve::compute_sums(&Vec::from_iter(sums)).into_iter())
            .map(|point| point.ok_or(CryptoError::PointAtInfinity))
            .collect()
    }

    /// Returns this device's secret terms for state `number` of `slot`. Releasing them revokes it.
    pub fn derive_terms(&self, slot: u32, number: u64) -> Terms {
        Terms(
            self.derive_term_scalars(slot, number)
                .iter()
                .map(encode_scalar)
                .collect(),
        )
    }

    fn derive_term_scalars(&self, slot: u32, number: u64) -> Zeroizing<Vec<Scalar>> {
        self.derive_group_scalars("term/value", &(slot, number))
    }
}

impl TermPoints {
    /// Returns the point that `device` reports for `group_index`, or `None` if it is not a member
    /// or the report is too short.
    pub fn get_point(&self, threshold: Threshold, device: u8, group_index: usize) -> Option<Point> {
        self.iter_points(threshold, device)
            .find_map(|(index, point)| (index == group_index).then_some(point))
    }

    /// The group index and reported point of each group of `device`.
    pub fn iter_points(
        &self,
        threshold: Threshold,
        device: u8,
    ) -> impl Iterator<Item = (usize, Point)> {
        threshold
            .iter_device_groups(device)
            .map(|(group_index, _)| group_index)
            .zip(self.0.iter().copied())
    }

    /// Returns what a device keeps of its own points for [`TermList::check_and_compute_point`].
    pub fn compute_digest(&self) -> Digest {
        hash_device_entries(self.0.iter().map(|point| Some(point.into())))
    }

    /// Checks that there is one point per group of a device.
    pub fn validate(&self, threshold: Threshold) -> Result<(), CryptoError> {
        check_length("term points", threshold.device_group_count(), self.0.len())
    }
}

impl TermList {
    /// Builds a list from one entry per group, in canonical order.
    pub fn from_entries(
        threshold: Threshold,
        entries: Vec<TermEntry>,
    ) -> Result<Self, CryptoError> {
        let compress_entry = |entry: &TermEntry| match entry {
            TermEntry::Point(point) => Some(point.into()),
            TermEntry::Disputed => None,
        };
        let list = Self(entries.iter().map(compress_entry).collect());
        list.validate(threshold)?;
        Ok(list)
    }

    /// Builds a list from `(device, points)` reports, disputing each group whose members disagree.
    pub fn from_reports<'a>(
        threshold: Threshold,
        reports: impl IntoIterator<Item = (u8, &'a TermPoints)>,
    ) -> Result<Self, CryptoError> {
        Self::from_entries(threshold, merge_reports(threshold, reports)?)
    }

    /// [`Self::from_reports`] and [`Self::compute_point`], without a square root for each entry.
    pub fn from_reports_with_point<'a>(
        threshold: Threshold,
        PointId { slot, number }: PointId,
        reports: impl IntoIterator<Item = (u8, &'a TermPoints)>,
    ) -> Result<(Self, Point), CryptoError> {
        let entries = merge_reports(threshold, reports)?;
        let list = Self::from_entries(threshold, entries.clone())?;
        let point = list.sum_entries(slot, number, &entries)?;
        Ok((list, point))
    }

    /// Checks that there is one entry per group, and that not all are disputed.
    pub fn validate(&self, threshold: Threshold) -> Result<(), CryptoError> {
        check_length("term list", threshold.group_count(), self.0.len())?;
        self.check_undisputed_entry()
    }

    /// Returns the entries, by group index.
    pub fn decompress_entries(&self) -> Result<Vec<TermEntry>, CryptoError> {
        let decompress_entry = |entry: &Option<CompressedPoint>| match entry {
            Some(point) => point.decompress().map(TermEntry::Point),
            None => Ok(TermEntry::Disputed),
        };
        self.0.iter().map(decompress_entry).collect()
    }

    /// The indexes of the disputed groups.
    pub fn iter_disputed_groups(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(|&group_index| self.0[group_index].is_none())
    }

    /// Checks that the list is valid, and that its entry for each group of `device` is disputed or
    /// equals the point in `points`.
    pub fn check_device_entries(
        &self,
        threshold: Threshold,
        device: u8,
        points: &TermPoints,
    ) -> Result<(), CryptoError> {
        self.validate(threshold)?;
        threshold.collect_devices([device])?;
        points.validate(threshold)?;
        for (group_index, point) in points.iter_points(threshold, device) {
            if self.0[group_index].is_some_and(|listed| listed != (&point).into()) {
                return Err(CryptoError::TermMismatch { group_index });
            }
        }
        Ok(())
    }

    /// Returns the per-commitment point of state `number` of `slot`.
    pub fn compute_point(&self, slot: u32, number: u64) -> Result<Point, CryptoError> {
        self.check_undisputed_entry()?;
        self.sum_entries(slot, number, &self.decompress_entries()?)
    }

    /// `entries` are this list's own.
    fn sum_entries(
        &self,
        slot: u32,
        number: u64,
        entries: &[TermEntry],
    ) -> Result<Point, CryptoError> {
        let products = (self.iter_weighted(slot, number))
            .filter_map(|(group_index, _, weight)| match entries[group_index] {
                TermEntry::Point(point) => Some((point, weight)),
                TermEntry::Disputed => None,
            })
            .collect();
        let point = Sum {
            addend: None,
            products,
        }
        .compute_point();
        point.ok_or(CryptoError::PointAtInfinity)
    }

    /// [`Self::check_device_entries`], then [`Self::compute_point`] at a lower cost: the device's own
    /// terms are summed as scalars. `own_digest` saves computing their points; it must be the
    /// [`TermPoints::compute_digest`] of `keys.compute_term_points(slot, number)`.
    pub fn check_and_compute_point(
        &self,
        keys: &GroupKeys,
        own_digest: Option<Digest>,
        slot: u32,
        number: u64,
    ) -> Result<Point, CryptoError> {
        Ok(keys.check_and_sum_terms(&[(PointId { slot, number }, self, own_digest)])?[0])
    }

    fn check_own_entries(
        &self,
        keys: &GroupKeys,
        own_digest: Option<Digest>,
        PointId { slot, number }: PointId,
    ) -> Result<(), CryptoError> {
        let (threshold, device) = (keys.threshold(), keys.device());
        self.validate(threshold)?;
        let own_groups = threshold.iter_device_groups(device);
        let own_entries = own_groups.map(|(group_index, _)| self.0[group_index]);
        if own_digest != Some(hash_device_entries(own_entries)) {
            self.check_device_entries(threshold, device, &keys.compute_term_points(slot, number))?;
        }
        Ok(())
    }

    /// Returns the weighted sum of the terms that `keys` has, and each other entry with its weight.
    fn split_terms(
        &self,
        keys: &GroupKeys,
        PointId { slot, number }: PointId,
    ) -> (Zeroizing<Scalar>, Vec<(CompressedPoint, Scalar)>) {
        let (threshold, device) = (keys.threshold(), keys.device());
        let scalars = keys.derive_term_scalars(slot, number);
        let mut own_terms = vec![None; self.0.len()];
        for ((group_index, _), term) in threshold.iter_device_groups(device).zip(scalars.iter()) {
            own_terms[group_index] = Some(term);
        }
        let mut own_sum = Zeroizing::new(Scalar::ZERO);
        let mut others = Vec::new();
        for (group_index, point, weight) in self.iter_weighted(slot, number) {
            match own_terms[group_index] {
                Some(term) => *own_sum += weight * term,
                None => others.push((point, weight)),
            }
        }
        (own_sum, others)
    }

    /// Assembles the secret of `point`, which is [`Self::compute_point`], from `(device, terms)` pairs.
    ///
    /// Any K devices with valid terms suffice. Otherwise the error may be
    /// [`CryptoError::MissingTerms`], which names the devices whose terms do not match the list.
    pub fn assemble_secret<'a>(
        &self,
        threshold: Threshold,
        slot: u32,
        number: u64,
        point: &Point,
        terms: impl IntoIterator<Item = (u8, &'a Terms)>,
    ) -> Result<AssembledSecret, CryptoError> {
        self.validate(threshold)?;
        let mut culprits = DeviceSet::EMPTY;
        let mut candidates = vec![Vec::new(); self.0.len()];
        for (device, Terms(values)) in terms {
            threshold.collect_devices([device])?;
            if values.len() != threshold.device_group_count() {
                culprits.insert(device);
                continue;
            }
            for ((group_index, _), value) in threshold.iter_device_groups(device).zip(values) {
                candidates[group_index].push((device, value));
            }
        }
        let sum_first_candidates = |candidates: &[Vec<(u8, &[u8; 32])>], culprits| {
            self.iter_weighted(slot, number)
                .map(|(group_index, _, weight)| {
                    Some(weight * reduce_scalar(candidates[group_index].first()?.1))
                })
                .sum::<Option<Scalar>>()
                .map(|sum| AssembledSecret {
                    secret: encode_scalar(&sum),
                    culprits,
                })
                .ok_or(CryptoError::MissingTerms { culprits })
        };
        let optimistic = sum_first_candidates(&candidates, culprits)?;
        if point.matches_secret(&optimistic.secret) {
            return Ok(optimistic);
        }
        for (entry, group_candidates) in self.0.iter().zip(&mut candidates) {
            let Some(term_point) = entry else {
                continue;
            };
            let term_point = term_point.decompress()?;
            let valid_value = group_candidates
                .iter()
                .map(|(_, value)| *value)
                .find(|value| term_point.matches_secret(value));
            for (device, _) in
                group_candidates.extract_if(.., |(_, value)| Some(*value) != valid_value)
            {
                culprits.insert(device);
            }
        }
        let verified = sum_first_candidates(&candidates, culprits)?;
        if !point.matches_secret(&verified.secret) {
            return Err(CryptoError::KeyMismatch(
                "point is not the term list's point for this slot and number",
            ));
        }
        Ok(verified)
    }

    /// Converts the terms of `keys` into that device's share of a Shamir sharing of the secret.
    pub(crate) fn derive_shamir_share(
        &self,
        keys: &GroupKeys,
        slot: u32,
        number: u64,
    ) -> Zeroizing<Scalar> {
        let (threshold, device) = (keys.threshold(), keys.device());
        let weighted = Vec::from_iter(self.iter_weighted(slot, number));
        let (terms, mut share) = (
            keys.derive_term_scalars(slot, number),
            Zeroizing::new(Scalar::ZERO),
        );
        for ((group_index, group), term) in threshold.iter_device_groups(device).zip(terms.iter()) {
            if let Some((.., weight)) = weighted.iter().find(|entry| entry.0 == group_index) {
                let outsiders = threshold.devices().difference(group);
                *share += evaluate_group_polynomial(outsiders, device) * weight * term;
            }
        }
        share
    }

    /// The group index, point and weight of each undisputed entry.
    fn iter_weighted(
        &self,
        slot: u32,
        number: u64,
    ) -> impl Iterator<Item = (usize, CompressedPoint, Scalar)> {
        let list_digest = hash_tagged("term/list", &(slot, number, self));
        self.0
            .iter()
            .enumerate()
            .filter_map(move |(group_index, entry)| {
                let point = entry.as_ref()?;
                let weight = evaluate_prf(&list_digest, "term/weight", &(group_index as u64));
                Some((group_index, *point, reduce_scalar(&weight)))
            })
    }

    fn check_undisputed_entry(&self) -> Result<(), CryptoError> {
        if self.0.iter().all(Option::is_none) {
            return Err(CryptoError::AllTermsDisputed);
        }
        Ok(())
    }
}

fn merge_reports<'a>(
    threshold: Threshold,
    reports: impl IntoIterator<Item = (u8, &'a TermPoints)>,
) -> Result<Vec<TermEntry>, CryptoError> {
    let mut entries = vec![None; threshold.group_count()];
    for (device, points) in reports {
        threshold.collect_devices([device])?;
        points.validate(threshold)?;
        for (group_index, point) in points.iter_points(threshold, device) {
            let entry = entries[group_index].get_or_insert(TermEntry::Point(point));
            if *entry != TermEntry::Point(point) {
                *entry = TermEntry::Disputed;
            }
        }
    }
    let culprits = DeviceSet::EMPTY;
    (entries.into_iter().collect::<Option<_>>()).ok_or(CryptoError::MissingTerms { culprits })
}

fn hash_device_entries(entries: impl Iterator<Item = Option<CompressedPoint>>) -> Digest {
    hash_tagged("term/device-entries", &entries.collect::<Vec<_>>())
}

impl fmt::Debug for Terms {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Terms").finish_non_exhaustive()
    }
}

impl fmt::Debug for AssembledSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("AssembledSecret")
            .field("culprits", &self.culprits)
            .finish_non_exhaustive()
    }
}
