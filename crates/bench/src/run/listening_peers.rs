//! Makes the peers listen, and gives the node their addresses.

use futures::{StreamExt, TryStreamExt, stream};
use lnquorum_node::control::{ConnectRequest, PeerSummary, Request};
use lnquorum_testkit::peers::{Command, ConnectionAction, PeerSeed};

use super::BenchError;
use super::session::Session;
use crate::workload::Workload;

/// Concurrent requests share a step of the data log.
const CONCURRENT_REQUEST_COUNT: usize = 512;

/// Does nothing unless `workload` has a `node_fault`, or peers that do not redial.
pub async fn store_peer_addresses(
    session: &mut Session,
    workload: &Workload,
) -> Result<(), BenchError> {
    let is_dialing = !workload.peers.never_redials;
    if is_dialing && !workload.has_node_fault() {
        return Ok(());
    }
    let action = ConnectionAction::Listen {
        address: ([127, 0, 0, 1], 0).into(),
        is_dialing,
        refuses_second_connection: false,
    };
    let (peer_index, peer_count) = (None, workload.get_peer_count() as usize);
    (session.send_command(Command::Connection { peer_index, action })).await?;
    let count_remaining = |session: &Session| peer_count - session.peer_addresses.len();
    (session.wait_for_all("listening peers", count_remaining)).await?;
    let (node, seed) = (&session.node, PeerSeed::new(workload.seed));
    let requests =
        stream::iter(session.peer_addresses.clone()).map(|(peer_index, address)| async move {
            let request = Request::ConnectPeer(ConnectRequest {
                peer_id: seed.derive_node_id(peer_index).to_compressed(),
                addresses: vec![address.map_err(BenchError::Setup)?.to_string()],
                skips_dial: true,
            });
            node.call::<PeerSummary>(request).await?;
            Ok(())
        });
    (requests
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_collect())
    .await
}
