//! An operator's key reads and submits approved admin operations, and does nothing else.

use std::sync::Arc;

use lnquorum_admin::Operator;
use lnquorum_client::Client;
use lnquorum_protocol::{CloseRequest, CoordinatorSignature, Request};
use lnquorum_setup::CoordinatorDirectory;

use super::run_command;
use crate::admin::approve_admin_operation;
use crate::node::fixture::Fixture;

/// Requires that every voter refuses a close request of the key in directory `name`,
/// and that the channel stays usable.
async fn assert_close_is_refused(fixture: &Fixture, name: &str) {
    let root = fixture.cluster.directory();
    let slot = fixture.wait_until_idle(fixture.outgoing, 0).await.slot;
    let directory = CoordinatorDirectory::load(&root.join(name)).unwrap();
    let client = Client::connect(&directory).await.unwrap();
    let record = client.read_record(slot).await.unwrap();
    let state = &record.certified.unwrap().state;
    let held = state.get_local_commitment(state.revoked_count).unwrap();
    let (commitment, operator) = (held.compute_id(), Operator::load(&root.join(name)).unwrap());
    let key = directory.identity;
    let request = Request::VoteClose(Arc::new(CloseRequest {
        commitment,
        signature: CoordinatorSignature {
            key: key.public_identity(),
            attestation: key.attest(&operator.cluster().hash_request(&commitment)),
        },
    }));
    for voter in 0..fixture.cluster.voter_count() {
        let mut link = operator.connect_voter(voter).await.unwrap();
        link.read_status().await.unwrap();
        let error = link.send_request(request.clone()).await.unwrap_err();
        assert!(error.to_string().contains("may not"), "{error}");
    }
    fixture.check_forwarding().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_key_of_a_new_cluster_reads_and_submits_but_cannot_close() {
    let fixture = Fixture::start().await;
    let directory = fixture.cluster.directory();
    assert_close_is_refused(&fixture, "operator").await;
    let status = run_command(directory, "status --dir operator").await;
    status.assert_status(0, "7 of 7 voters are healthy");
    let watchtower = run_command(directory, "watchtower --dir operator").await;
    watchtower.assert_status(1, "cannot close or punish");
    approve_admin_operation(directory, "limit", "limits daily_spending_limit_sat=1");
    let submission = run_command(directory, "approval submit --dir operator limit").await;
    submission.assert_status(0, "recorded");
}

/// A cluster of an earlier release has its operator's key among the watchtower keys.
#[tokio::test(flavor = "multi_thread")]
async fn approval_restricts_a_key_that_had_the_rights_of_a_watchtower() {
    let fixture = Fixture::start().await;
    let directory = fixture.cluster.directory();
    let admin_operation = "operators --add exchange/watchtower.identity";
    approve_admin_operation(directory, "restrict", admin_operation);
    let shown = run_command(directory, "approval show --dir device0 restrict").await;
    (shown.assert_status(0, "remove watchtower")).assert_status(0, "add operator");
    let submission = run_command(directory, "approval submit --dir device0 restrict").await;
    submission.assert_status(0, "recorded");
    assert_close_is_refused(&fixture, "watchtower").await;
}
