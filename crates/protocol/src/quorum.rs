//! Quorum sizes, derived from the threshold and the witness count.

use lnquorum_crypto::Threshold;

/// A voter's position in the roster. Devices come first, so a device's index is its voter index.
pub type VoterIndex = u8;

/// The quorum sizes of a cluster. Any two conflicting quorums share K voters, and each quorum
/// contains at least K devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    /// Votes that certify a step.
    pub update: usize,
    /// Voters that share an honest one with every update quorum: enough to read the latest state.
    pub close: usize,
    /// Promises that justify a proposal. They share an honest voter with every update quorum.
    pub promise: usize,
    /// Votes that certify a force close. With merged steps that is an update quorum, so that any
    /// K devices include one that knows the version.
    pub close_votes: usize,
    /// Whether a step may hold a commitment and revoke the one before. A close can then need
    /// Byzantine agreement, which takes 3K-2 voters.
    pub allows_merged_steps: bool,
    /// Votes that commit a rotation. Below 3K-2 voters, this and `rotation_abort` are as equal as
    /// possible, because a decision needs the larger one to respond.
    pub rotation_commit: usize,
    /// Votes that abort a rotation. They share an honest voter with those that commit it.
    pub rotation_abort: usize,
}

/// More witnesses were requested than the threshold allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "witness_count {witness_count} exceeds the maximum of {max_witness_count} for this threshold: \
     with more, a quorum could contain fewer than K devices"
)]
pub struct TooManyWitnesses {
    /// The requested count.
    pub witness_count: usize,
    /// The largest valid count.
    pub max_witness_count: usize,
}

impl Quorums {
    /// Derives the quorums for `threshold` with `witness_count` witnesses.
    pub fn derive(threshold: Threshold, witness_count: usize) -> Result<Self, TooManyWitnesses> {
        let max_witness_count = Self::get_default_witness_count(threshold);
        if witness_count > max_witness_count {
            return Err(TooManyWitnesses {
                witness_count,
                max_witness_count,
            });
        }
        let signer_count = usize::from(threshold.k());
        let voter_count = usize::from(threshold.n()) + witness_count;
        let honest_majority = 2 * signer_count - 1;
        let all_but_faulty = voter_count - signer_count + 1;
        let rotation_commit = honest_majority.min((voter_count + signer_count) / 2);
        Ok(Self {
            rotation_commit,
            rotation_abort: voter_count + signer_count - rotation_commit,
            update: honest_majority.max(all_but_faulty),
            close: honest_majority.min(all_but_faulty),
            close_votes: all_but_faulty,
            allows_merged_steps: all_but_faulty >= honest_majority,
            promise: all_but_faulty,
        })
    }

    /// Returns the largest valid witness count, with which updates survive any K-1 faulty voters.
    pub fn get_default_witness_count(threshold: Threshold) -> usize {
        (3 * usize::from(threshold.k()) - 2).saturating_sub(usize::from(threshold.n()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_valid_cluster_has_intersecting_quorums() {
        let mut cluster_count = 0;
        for (k, n) in (2..=5).flat_map(|k| (2 * k - 1..=10).map(move |n| (k, n))) {
            let threshold = Threshold::new(k, n).unwrap();
            let (k, n) = (usize::from(k), usize::from(n));
            let max_witness_count = Quorums::get_default_witness_count(threshold);
            for witness_count in 0..=max_witness_count {
                let quorums = Quorums::derive(threshold, witness_count).unwrap();
                let voter_count = n + witness_count;
                assert!(quorums.update + quorums.close >= voter_count + k);
                assert!(quorums.close <= quorums.update);
                assert!(quorums.close >= witness_count + k);
                assert!(quorums.close + k - 1 <= voter_count);
                assert!((quorums.close..=quorums.update).contains(&quorums.close_votes));
                assert_eq!(quorums.allows_merged_steps, voter_count >= 3 * k - 2);
                let (commit, abort) = (quorums.rotation_commit, quorums.rotation_abort);
                assert_eq!(commit + abort, voter_count + k);
                assert!(quorums.close <= commit && commit <= abort && abort <= quorums.update);
                if witness_count == max_witness_count {
                    assert!(quorums.update + k - 1 <= voter_count);
                }
                cluster_count += 1;
            }
            assert!(Quorums::derive(threshold, max_witness_count + 1).is_err());
        }
        assert!(cluster_count > 20);
    }
}
