//! The requests that voters vote on, and bit sets of them.

/// A step or a close request. `version` is 0 or 1: the peer signs two versions of a commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proposal {
    /// `StoreLocalCommitment(number)`.
    Hold { number: u8, version: u8 },
    /// `RevokeLocal(number)`.
    Revoke { number: u8 },
    /// A force close with one version of commitment `number`.
    Close { number: u8, version: u8 },
}

/// A set of proposals. Steps use bits 0 to 17 in sequence order; close requests follow.
pub(crate) type ProposalSet = u32;

const FIRST_CLOSE_BIT: u8 = 18;
const MAX_COMMITMENT: u8 = 5;

impl Proposal {
    /// Every proposal on commitments 0 to `last_commitment`.
    pub(crate) fn list_all(last_commitment: u8) -> impl Iterator<Item = Self> {
        assert!(
            last_commitment <= MAX_COMMITMENT,
            "last_commitment {last_commitment} exceeds {MAX_COMMITMENT}"
        );
        (0..=last_commitment).flat_map(move |number| {
            let holds = [0, 1].map(|version| Self::Hold { number, version });
            let closes = [0, 1].map(|version| Self::Close { number, version });
            let revocation = (number < last_commitment).then_some(Self::Revoke { number });
            holds.into_iter().chain(closes).chain(revocation)
        })
    }

    /// The set that contains only this proposal.
    pub(crate) fn to_set(self) -> ProposalSet {
        1 << match self {
            Self::Hold { number: 0, version } => version,
            Self::Hold { number, version } => 3 * number - 1 + version,
            Self::Revoke { number } => 3 * number + 4,
            Self::Close { number, version } => FIRST_CLOSE_BIT + 2 * number + version,
        }
    }

    pub(crate) fn is_in(self, set: ProposalSet) -> bool {
        set & self.to_set() != 0
    }

    /// The steps that a vote for this one excludes: earlier steps, and others at its sequence number.
    pub(crate) fn excluded_steps(self) -> ProposalSet {
        match self {
            Self::Hold { number, version } => {
                let version = 1 - version;
                (self.to_set() - 1) | Self::Hold { number, version }.to_set()
            }
            Self::Revoke { .. } => self.to_set() - 1,
            Self::Close { .. } => 0,
        }
    }
}

/// The close requests whose commitments use the same base nonce pair as commitment `number`.
pub(crate) fn get_base_nonce_sessions(number: u8) -> ProposalSet {
    0x333 << (FIRST_CLOSE_BIT + 2 * (number % 2))
}

/// Exchanges versions 0 and 1 of commitment `number` in `set`.
pub(crate) fn swap_versions(set: ProposalSet, number: u8) -> ProposalSet {
    let version = 0;
    let low_bits =
        Proposal::Hold { number, version }.to_set() | Proposal::Close { number, version }.to_set();
    let high_bits = low_bits << 1;
    set & !(low_bits | high_bits) | (set & low_bits) << 1 | (set & high_bits) >> 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proposals_have_distinct_bits() {
        let mut union = 0;
        for proposal in Proposal::list_all(MAX_COMMITMENT) {
            assert!(!proposal.is_in(union), "{proposal:?} reuses a bit");
            union |= proposal.to_set();
        }
    }

    #[test]
    fn base_nonce_sessions_are_the_closes_of_equal_parity() {
        for proposal in Proposal::list_all(MAX_COMMITMENT) {
            let is_odd_close =
                matches!(proposal, Proposal::Close { number, .. } if number % 2 == 1);
            assert_eq!(proposal.is_in(get_base_nonce_sessions(1)), is_odd_close);
        }
    }
}
