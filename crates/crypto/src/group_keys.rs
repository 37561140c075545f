//! A device's PRF keys, one for each group that it belongs to.

use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::error::check_length;
use crate::hash::evaluate_prf;
use crate::scalar::reduce_scalar;
use crate::shamir::evaluate_group_polynomial;
use crate::{CarriedSecrets, CryptoError, Digest, Threshold};

/// All the threshold key material of one device.
#[derive(Clone, PartialEq, Eq, BorshSerialize, ZeroizeOnDrop)]
pub struct GroupKeys {
    #[zeroize(skip)]
    threshold: Threshold,
    device: u8,
    keys: Vec<[u8; 32]>,
    /// f_A(`device`) for each group A of this device.
    #[borsh(skip)]
    #[zeroize(skip)]
    share_coefficients: Vec<Scalar>,
    /// Public, and stored in the manifest.
    #[borsh(skip)]
    #[zeroize(skip)]
    pub(crate) carried: Arc<CarriedSecrets>,
}

/// A device's public commitments to its group keys, in the order of its groups.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupCommitments(pub Vec<Digest>);

impl GroupKeys {
    pub(crate) fn new(
        threshold: Threshold,
        device: u8,
        keys: Vec<[u8; 32]>,
    ) -> Result<Self, CryptoError> {
        let mut group_keys = Self {
            threshold,
            device,
            keys,
            share_coefficients: Vec::new(),
            carried: Arc::default(),
        };
        threshold.collect_devices([device])?;
        check_length(
            "keys",
            threshold.device_group_count(),
            group_keys.keys.len(),
        )?;
        group_keys.share_coefficients = threshold
            .iter_device_groups(device)
            .map(|(_, group)| {
                evaluate_group_polynomial(threshold.devices().difference(group), device)
            })
            .collect();
        Ok(group_keys)
    }

    /// Gives keys from a rotation their shares of the earlier secrets.
    pub fn set_carried_secrets(&mut self, carried: Arc<CarriedSecrets>) {
        self.carried = carried;
    }

    /// The cluster's K-of-N parameters.
    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    /// This device's index.
    pub fn device(&self) -> u8 {
        self.device
    }

    /// Returns the commitments that the members of each group compare.
    pub fn compute_commitments(&self) -> GroupCommitments {
        GroupCommitments(
            self.keys
                .iter()
                .map(|key| evaluate_prf(key, "group/commitment", &()))
                .collect(),
        )
    }

    /// Returns PRF(k_A, `tag`, `label`) for each group A of this device.
    pub(crate) fn derive_group_scalars(
        &self,
        tag: &'static str,
        label: &impl BorshSerialize,
    ) -> Zeroizing<Vec<Scalar>> {
        Zeroizing::new(
            self.keys
                .iter()
                .map(|key| reduce_scalar(&evaluate_prf(key, tag, label)))
                .collect(),
        )
    }

    /// Returns this device's Shamir share of the sum, over all groups A, of PRF(k_A, `tag`, `label`).
    pub(crate) fn derive_share(
        &self,
        tag: &'static str,
        label: &impl BorshSerialize,
    ) -> Zeroizing<Scalar> {
        let scalars = self.derive_group_scalars(tag, label);
        let pairs = self.share_coefficients.iter().zip(scalars.iter());
        let summands = pairs.map(|(coefficient, scalar)| coefficient * scalar);
        Zeroizing::new(summands.sum())
    }
}

impl GroupCommitments {
    /// Checks that the members of every group agree, given the `commitments` of all N devices in
    /// device order. Returns one commitment per group, in canonical order.
    pub fn merge_all(
        threshold: Threshold,
        commitments: &[Self],
    ) -> Result<Vec<Digest>, CryptoError> {
        check_length("commitments", threshold.n().into(), commitments.len())?;
        let mut merged = vec![None; threshold.group_count()];
        for (device, Self(digests)) in (0..).zip(commitments) {
            check_length(
                "a device's commitments",
                threshold.device_group_count(),
                digests.len(),
            )?;
            for ((group_index, group), digest) in threshold.iter_device_groups(device).zip(digests)
            {
                if merged[group_index].get_or_insert(*digest) != digest {
                    return Err(CryptoError::GroupKeyMismatch { group });
                }
            }
        }
        Ok(merged.into_iter().flatten().collect())
    }
}

impl BorshDeserialize for GroupKeys {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (threshold, device, keys) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(threshold, device, keys)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl fmt::Debug for GroupKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "GroupKeys({}, device {})",
            self.threshold, self.device
        )
    }
}
