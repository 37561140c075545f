//! Cluster size, fault assumptions and injected rule violations.

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K: the number of devices that a signature or a secret needs.
    pub threshold: usize,
    /// N, including Byzantine devices.
    pub device_count: usize,
    /// W, including Byzantine witnesses.
    pub witness_count: usize,
    /// Devices that vote for everything and contribute every share.
    pub byzantine_device_count: usize,
    /// Witnesses that vote for everything.
    pub byzantine_witness_count: usize,
    /// Distinct honest voters that may roll back, each any number of times.
    pub rollback_voter_count: usize,
    /// When those voters may roll back.
    pub rollback: Rollback,
    /// How secret terms leave a device.
    pub output_path: OutputPath,
    /// The highest commitment number: 2 reuses one base nonce pair, 3 reuses both. At most 5.
    pub last_commitment: u8,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// The states in which a voter's disk may be rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rollback {
    /// Any state. The voter counts as faulty, so a close must succeed without it.
    Unrestricted,
    /// Only when none of the voter's votes can still become part of a new certificate.
    /// The voter counts as honest.
    AfterCertification,
}

/// How a device releases the terms of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputPath {
    /// On request, after it has recorded the revocation certificate.
    Certificate,
    /// With its vote, readable once a quorum has voted. The certificate path remains available.
    VoteLocked,
}

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// Both quorums are any K voters.
    ThresholdQuorums,
    /// A vote is sent before its write is synced, so a crash may discard the write.
    VoteBeforeSync,
    /// One step holds n+1 and revokes n.
    MergedHoldAndRevoke,
    /// Voters check neither watermark.
    NoWatermarkCheck,
    /// A starting voter collects no reports.
    NoRestart,
}

impl Config {
    /// A cluster without faults, on the certificate path, with commitments 0 to 3.
    pub fn new(threshold: usize, device_count: usize, witness_count: usize) -> Self {
        Self {
            threshold,
            device_count,
            witness_count,
            byzantine_device_count: 0,
            byzantine_witness_count: 0,
            rollback_voter_count: 0,
            rollback: Rollback::Unrestricted,
            output_path: OutputPath::Certificate,
            last_commitment: 3,
            mutation: None,
        }
    }

    pub(crate) fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    pub(crate) fn byzantine_count(&self) -> usize {
        self.byzantine_device_count + self.byzantine_witness_count
    }

    pub(crate) fn update_quorum(&self) -> usize {
        let [first, second] = self.quorum_sizes();
        first.max(second)
    }

    pub(crate) fn close_quorum(&self) -> usize {
        let [first, second] = self.quorum_sizes();
        first.min(second)
    }

    /// 2K-1 and M-K+1.
    fn quorum_sizes(&self) -> [usize; 2] {
        if self.has_mutation(Mutation::ThresholdQuorums) {
            return [self.threshold; 2];
        }
        let voter_count = self.device_count + self.witness_count;
        [2 * self.threshold - 1, voter_count - self.threshold + 1]
    }
}
