//! The standard gRPC services for health checks and reflection.

use lnquorum_client::Client;
use tonic::server::NamedService;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};
use tonic_reflection::server::Builder;

use crate::proto::signer_server::SignerServer;
use crate::service::Service;

const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("lnquorum_descriptor");

/// Returns the services, which report `NOT_SERVING` until [`report_health`] runs.
pub(crate) async fn build_routes() -> (Routes, HealthReporter) {
    let (reporter, health) = health_reporter();
    set_status(&reporter, ServingStatus::NotServing).await;
    let configure_reflection = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let message = "the build has generated the descriptors";
    // Many clients, such as Python's, know only v1alpha.
    let routes = Routes::new(health)
        .add_service(configure_reflection().build_v1().expect(message))
        .add_service(configure_reflection().build_v1alpha().expect(message));
    (routes, reporter)
}

/// Reports `SERVING` whenever `client` reaches an update quorum. Returns once `client` has stopped.
pub(crate) async fn report_health(reporter: &HealthReporter, client: &Client) {
    let mut availability = client.subscribe_availability();
    loop {
        let status = match *availability.borrow_and_update() {
            true => ServingStatus::Serving,
            false => ServingStatus::NotServing,
        };
        set_status(reporter, status).await;
        if availability.changed().await.is_err() {
            return;
        }
    }
}

/// The empty name stands for the whole server.
async fn set_status(reporter: &HealthReporter, status: ServingStatus) {
    for name in ["", SignerServer::<Service>::NAME] {
        reporter.set_service_status(name, status).await;
    }
}
