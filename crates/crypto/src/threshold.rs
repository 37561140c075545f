//! The K-of-N parameters.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CryptoError, DeviceSet};

/// Valid K-of-N parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct Threshold {
    k: u8,
    n: u8,
}

/// Why K-of-N parameters are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ThresholdError {
    /// K < 2.
    #[error("threshold K = {k} is below 2: one device would hold every key")]
    ThresholdTooLow {
        /// The requested K.
        k: u8,
    },
    /// N < 2K-1.
    #[error(
        "device count N = {n} is below 2K-1 for K = {k}: K-1 faulty devices would leave fewer than K to close a channel"
    )]
    TooFewDevices {
        /// The requested K.
        k: u8,
        /// The requested N.
        n: u8,
    },
    /// N > 10.
    #[error(
        "device count N = {n} is above 10: the cost of an update grows with C(N, K-1), the number of groups"
    )]
    TooManyDevices {
        /// The requested N.
        n: u8,
    },
}

impl Threshold {
    /// The largest N.
    pub const MAX_DEVICE_COUNT: u8 = 10;

    /// Validates `k`-of-`n`.
    pub fn new(k: u8, n: u8) -> Result<Self, ThresholdError> {
        if k < 2 {
            Err(ThresholdError::ThresholdTooLow { k })
        } else if n > Self::MAX_DEVICE_COUNT {
            Err(ThresholdError::TooManyDevices { n })
        } else if u16::from(n) < 2 * u16::from(k) - 1 {
            Err(ThresholdError::TooFewDevices { k, n })
        } else {
            Ok(Self { k, n })
        }
    }

    /// The number of devices that can sign.
    pub fn k(self) -> u8 {
        self.k
    }

    /// The number of devices.
    pub fn n(self) -> u8 {
        self.n
    }

    /// Tells whether N is at least 2K, so that two sets of K devices can be disjoint.
    pub fn has_disjoint_signer_sets(self) -> bool {
        self.n() >= 2 * self.k()
    }

    /// The set of all devices.
    pub fn devices(self) -> DeviceSet {
        DeviceSet((1 << self.n) - 1)
    }

    /// Every subset of `size` devices, by ascending bitmask.
    pub fn iter_subsets(self, size: u8) -> impl Iterator<Item = DeviceSet> {
        (0..1 << self.n)
            .map(DeviceSet)
            .filter(move |set| set.len() == usize::from(size))
    }

    /// Every group of N-K+1 devices in canonical order, which defines the group index.
    pub fn iter_groups(self) -> impl Iterator<Item = DeviceSet> {
        self.iter_subsets(self.n - self.k + 1)
    }

    /// The group index and members of each group that contains `device`, in canonical order.
    pub fn iter_device_groups(self, device: u8) -> impl Iterator<Item = (usize, DeviceSet)> {
        self.iter_groups()
            .enumerate()
            .filter(move |(_, group)| group.contains(device))
    }

    /// The number of groups, C(N, K-1).
    pub fn group_count(self) -> usize {
        self.iter_groups().count()
    }

    /// The number of groups that contain any one device, C(N-1, K-1).
    pub fn device_group_count(self) -> usize {
        self.iter_device_groups(0).count()
    }

    /// Collects distinct device indexes below N.
    pub(crate) fn collect_devices(
        self,
        devices: impl IntoIterator<Item = u8>,
    ) -> Result<DeviceSet, CryptoError> {
        let mut set = DeviceSet::EMPTY;
        for device in devices {
            if device >= self.n || !set.insert(device) {
                return Err(CryptoError::InvalidDevice { device });
            }
        }
        Ok(set)
    }

    /// Collects at least K distinct device indexes below N.
    pub(crate) fn collect_signers(
        self,
        devices: impl IntoIterator<Item = u8>,
    ) -> Result<DeviceSet, CryptoError> {
        let signers = self.collect_devices(devices)?;
        let (required, actual) = (usize::from(self.k), signers.len());
        if actual < required {
            return Err(CryptoError::MissingShares { required, actual });
        }
        Ok(signers)
    }
}

impl fmt::Display for Threshold {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-of-{}", self.k, self.n)
    }
}

impl BorshDeserialize for Threshold {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (k, n) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(k, n).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
