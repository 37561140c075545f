//! A voter releases no reply without proof of its sync.

use lnquorum_protocol::{Limits, Request};
use lnquorum_testkit::script::{ClusterKeys, InProcessCluster};

#[test]
#[should_panic(expected = "a reply is released before the sync of its writes")]
fn proof_of_an_earlier_sync_releases_no_reply() {
    let keys = ClusterKeys::generate((2, 3, 1), Limits::default(), 0).unwrap();
    let cluster = InProcessCluster::start(keys);
    let host = &mut *cluster.hosts[0].lock();
    let earlier_proof = host.disk.apply_writes(host.core.take_writes());
    let reply = host.handle_request(cluster.keys.node.public_identity(), Request::GetRecord(1));
    host.core.release_replies(vec![reply], earlier_proof);
}
