//! A forward that the node starts before it has read an amendment.

use std::sync::Arc;

use lnquorum_protocol::{AdminOperation, Operation, Settings};
use lnquorum_setup::approve_locally;
use lnquorum_testkit::link::LinkConditions;
use lnquorum_testkit::peers::Resolution;

use super::faults::{PARTITIONED, wait_for_pending_step};
use super::fixture::{Fixture, wait_until};
use super::proxy::Sender;

/// The forward may be fulfilled or failed back. Both channels must stay open, with our total unchanged.
#[tokio::test]
async fn forward_that_a_tightened_limit_overtakes_is_resolved_without_a_close() {
    let fixture = Fixture::start().await;
    let operator = fixture.connect_watchtower().await;
    let slot = fixture.wait_until_idle(fixture.incoming, 0).await.slot;
    let mut settings = Settings::clone(&operator.get_settings());
    settings.version = 1;
    settings.limits.max_dust_exposure_sat -= 1;
    let admin_operation = AdminOperation::Amend(settings);
    let file = approve_locally(fixture.cluster.directory(), admin_operation, Vec::new()).unwrap();
    let interception =
        (fixture.proxy).intercept_message(Sender::Peer, fixture.incoming, "revoke_and_ack");
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    let revocation = interception.await;

    fixture.set_voter_links(0..4, PARTITIONED);
    revocation.deliver();
    wait_until("a vote on the peer's secret", async || {
        let operations = wait_for_pending_step(&operator, 4, slot).await;
        let is_secret = |operation| matches!(operation, Operation::StoreRemoteSecret { .. });
        operations.into_iter().any(is_secret).then_some(())
    })
    .await;
    fixture.set_voter_links(4..7, PARTITIONED);
    (operator.submit_approval(Arc::new(file.approval)).await).unwrap();
    fixture.set_voter_links(0..7, LinkConditions::default());
    fixture.wait_for_outcome(payment_id).await;
    fixture.wait_for_settings_version(1).await;
    fixture.check_forwarding().await;
}
