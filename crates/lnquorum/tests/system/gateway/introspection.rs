//! The standard services for health checks and reflection.

use lnquorum_gateway::{CREDENTIALS_DIRECTORY, build_client_tls_config};
use lnquorum_testkit::cluster::Process;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

use super::fixture::Fixture;
use crate::node::fixture::wait_until;

#[tokio::test(flavor = "multi_thread")]
async fn health_follows_the_quorum_and_reflection_describes_the_signer() {
    let mut fixture = Fixture::start().await;
    let links = fixture.shape_device_links().await;
    let directory = fixture.cluster.get_directory(Process::Node);
    let tls_config = build_client_tls_config(&directory.join(CREDENTIALS_DIRECTORY)).unwrap();
    let channel = (fixture.endpoint.clone().tls_config(tls_config).unwrap()).connect_lazy();
    for (is_partitioned, expected) in [
        (false, ServingStatus::Serving),
        (true, ServingStatus::NotServing),
        (false, ServingStatus::Serving),
    ] {
        links.set_partitioned(is_partitioned);
        for service in ["", "lnquorum.v1.Signer"] {
            wait_until(expected.as_str_name(), async || {
                let service = service.into();
                let response = HealthClient::new(channel.clone())
                    .check(HealthCheckRequest { service })
                    .await;
                (response.unwrap().get_ref().status() == expected).then_some(())
            })
            .await;
        }
    }

    let request = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::FileContainingSymbol(
            "lnquorum.v1.Signer.UpdateChannel".into(),
        )),
    };
    let mut client = ServerReflectionClient::new(channel);
    let responses = client
        .server_reflection_info(futures::stream::iter([request]))
        .await;
    let response = responses
        .unwrap()
        .get_mut()
        .message()
        .await
        .unwrap()
        .unwrap();
    let Some(MessageResponse::FileDescriptorResponse(files)) = response.message_response else {
        panic!("expected a file descriptor, got {response:?}");
    };
    assert!(String::from_utf8_lossy(&files.file_descriptor_proto[0]).contains("lnquorum.proto"));
}
