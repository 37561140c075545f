//! For unit tests: a cluster of 3 of 5 devices and the witnesses 5 and 6, whose update quorum is 5.

use lnquorum_crypto::{Digest, IdentityKey, Point, SharedKey, Threshold};
use lnquorum_protocol::{
    Cluster, Epoch, Limits, Manifest, ProposalEpoch, Roster, Settings, StepHeader, Vote, VoterIndex,
};

pub const EPOCH: ProposalEpoch = ProposalEpoch {
    key_version: 0,
    epoch: Epoch {
        number: 1,
        process_id: [0; 32],
    },
};
pub const SIBLING: StepHeader = StepHeader {
    state: [4; 32],
    ..HEADER
};
pub const HEADER: StepHeader = StepHeader {
    slot: 1,
    sequence: 7,
    parent_state: [1; 32],
    settings_version: 0,
    operations: [2; 32],
    state: [3; 32],
};

pub fn build_identity(voter: VoterIndex) -> IdentityKey {
    IdentityKey::from_seed(&[voter; 32])
}

pub fn build_cluster() -> Cluster {
    let threshold = Threshold::new(3, 5).unwrap();
    let share_points = [1, 2, 3, 4, 5].map(|index| Point::from_secret(&[index + 1; 32]).unwrap());
    let manifest = Manifest {
        roster: Roster {
            checkpoint: None,
            forbids_merged_steps: false,
            chain_hash: [0; 32],
            threshold,
            voters: Vec::from_iter((0..7).map(|voter| build_identity(voter).public_identity())),
        },
        group_commitments: Vec::new(),
        lineage: None,
        wallet_key: SharedKey::from_share_points(threshold, &share_points).unwrap(),
        settings: Settings {
            version: 0,
            node_key: build_identity(100).public_identity(),
            watchtower_keys: Vec::new(),
            operator_keys: Vec::new(),
            withdrawal_scripts: Vec::new(),
            suspended: false,
            limits: Limits::default(),
        },
    };
    Cluster::new(manifest).unwrap()
}

pub fn sign_vote(voter: VoterIndex, digest: Digest) -> Vote {
    let attestation = build_identity(voter).attest(&digest);
    Vote { voter, attestation }
}
