//! Idle connections on the gateway's port.

use lnquorum_gateway::proto::GetInfoRequest;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use super::fixture::Fixture;
use crate::node::connections::open_idle_connections;
use crate::node::fixture::TIMEOUT;

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_are_closed_and_block_no_caller() {
    let mut fixture = Fixture::start().await;
    let address = fixture.endpoint.uri().authority().unwrap().as_str();
    let streams = open_idle_connections(address.parse().unwrap(), 300).await;
    fixture.signer.get_info(GetInfoRequest {}).await.unwrap();
    for mut stream in streams {
        timeout(TIMEOUT, stream.read_u8())
            .await
            .unwrap()
            .unwrap_err();
    }
}
