//! Sets of devices and of voters. They are separate types, because a witness holds no key share.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

macro_rules! define_index_set {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub u16);

        impl $name {
            /// The empty set.
            pub const EMPTY: Self = Self(0);
            /// One more than the largest index.
            pub const CAPACITY: u8 = 16;

            /// Returns whether `index` is a member.
            pub fn contains(self, index: u8) -> bool {
                self.0 & Self::get_bit(index) != 0
            }

            /// Adds `index` and returns whether the set changed. An index of 16 or more is ignored.
            pub fn insert(&mut self, index: u8) -> bool {
                let previous = self.0;
                self.0 |= Self::get_bit(index);
                self.0 != previous
            }

            /// Removes `index`.
            pub fn remove(&mut self, index: u8) {
                self.0 &= !Self::get_bit(index);
            }

            /// The number of members.
            pub fn len(self) -> usize {
                self.0.count_ones() as usize
            }

            /// Returns whether the set has no member.
            pub fn is_empty(self) -> bool {
                self.0 == 0
            }

            /// The members of `self` that are not in `other`.
            pub fn difference(self, other: Self) -> Self {
                Self(self.0 & !other.0)
            }

            /// The members in ascending order.
            pub fn iter(self) -> impl Iterator<Item = u8> + Clone {
                (0..Self::CAPACITY).filter(move |&index| self.contains(index))
            }

            fn get_bit(index: u8) -> u16 {
                1u16.checked_shl(index.into()).unwrap_or(0)
            }
        }

        impl FromIterator<u8> for $name {
            fn from_iter<I: IntoIterator<Item = u8>>(indexes: I) -> Self {
                Self(
                    indexes
                        .into_iter()
                        .fold(0, |mask, index| mask | Self::get_bit(index)),
                )
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.debug_set().entries(self.iter()).finish()
            }
        }
    };
}

define_index_set! {
    /// A set of device indexes below 16, as a bitmask.
    DeviceSet
}

define_index_set! {
    /// A set of indexes below 16 of devices and witnesses, as a bitmask.
    VoterSet
}

/// A device has the same index among the voters.
impl From<DeviceSet> for VoterSet {
    fn from(devices: DeviceSet) -> Self {
        Self(devices.0)
    }
}
