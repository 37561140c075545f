//! A device locks on a step before it checks the peer's signatures, and must still give no vote.

use std::sync::Arc;

use lnquorum_protocol::{Operation, Rule};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::script::{ClusterKeys, InProcessCluster, build_add};

use crate::life_cycle::open_channel;

#[test]
fn repeated_step_with_an_invalid_peer_signature_gets_only_the_witnesses_votes() {
    let keys = ClusterKeys::generate((3, 5, 2), build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let mut node = cluster.connect_node();
    let mut channel = open_channel(&cluster, &mut node, 1);
    let updates = vec![build_add(0, 1_000_000, 1000, ())];
    let mut hold = channel.build_hold(&node, updates).unwrap();
    let Operation::StoreLocalCommitment { signatures, .. } = &mut hold else {
        panic!("expected StoreLocalCommitment, got {hold:?}");
    };
    Arc::make_mut(signatures).htlc_signatures[0].0[63] ^= 1;

    let step = node.prepare_step(channel.slot, vec![hold.clone()]);
    for _ in 0..2 {
        let ballot = node.collect_votes(&step);
        let voters = Vec::from_iter(ballot.votes.keys().copied());
        assert_eq!(voters, [5, 6]);
    }
    let error = node.submit(channel.slot, vec![hold]).map(drop).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::PeerSignature));
    node.force_close(channel.slot).unwrap();
}
