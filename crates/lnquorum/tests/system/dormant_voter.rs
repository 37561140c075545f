//! A cluster of real processes whose light device 4 has `dormant = true`.

use lnquorum_client::{VoterHealth, VoterState};
use lnquorum_testkit::cluster::{LocalRotation, Process};

use crate::admin::amend_settings;
use crate::node::fixture::{Fixture, wait_until};

const DORMANT_VOTER: u8 = 4;

async fn start_fixture() -> Fixture {
    let configure = |options: &mut lnquorum_testkit::cluster::ClusterOptions| {
        options.light_voters = vec![DORMANT_VOTER];
        options.dormant_voter = Some(DORMANT_VOTER);
        options.starts_watchtower = true;
    };
    Fixture::start_with(configure, |_| {}).await
}

/// Waits until the node and an update quorum have read the tip.
async fn wait_for_current_quorum(fixture: &Fixture) {
    let height = fixture.ledger.mine(0).await.unwrap();
    wait_until("an update quorum with the tip", async || {
        let info = fixture.control.get_info().await.ok()?;
        let voters: Vec<VoterHealth> =
            serde_json::from_value(info.health["voters"].clone()).unwrap();
        let current = voters.iter().filter(|voter| {
            matches!(voter.state, VoterState::Ready | VoterState::Slow)
                && voter.ledger_height == Some(height)
        });
        (current.count() >= 5 && info.health["is_available"] == true).then_some(())
    })
    .await;
}

/// Kills two other devices, so that every vote and every signature needs the dormant one.
async fn forward_without_two_devices(fixture: &mut Fixture) {
    let session_count = fixture.count_sessions();
    // The node is stopped, so that no peer's connection spans the loss of the quorum.
    fixture.cluster.kill(Process::Node);
    fixture.cluster.kill(Process::Voter(0));
    fixture.cluster.kill(Process::Voter(1));
    fixture.start_node().await;
    wait_for_current_quorum(fixture).await;
    fixture.wait_for_watchtower_state(true).await;
    wait_until("the peers to reconnect", async || {
        (fixture.count_sessions() >= session_count + 2).then_some(())
    })
    .await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn dormant_device_replaces_two_crashed_ones_after_an_amendment_and_a_rotation() {
    let mut fixture = start_fixture().await;
    fixture.check_forwarding().await;
    let root = fixture.cluster.directory().to_owned();
    amend_settings(&root, "limits", "limits daily_spending_limit_sat=12345");
    fixture.wait_for_settings_version(1).await;
    fixture.wait_until_both_idle(0).await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.switch_running_cluster().unwrap();
    forward_without_two_devices(&mut fixture).await;
}

#[tokio::test]
#[ignore = "needs LNQUORUM_EMULATED_DEVICE, which `.ci/aarch64` builds"]
async fn aarch64_device_replaces_two_crashed_ones() {
    let emulated_device = std::env::var_os("LNQUORUM_EMULATED_DEVICE").unwrap();
    let mut fixture = start_fixture().await;
    fixture.check_forwarding().await;
    fixture.wait_until_both_idle(0).await;
    let (cluster, process) = (&mut fixture.cluster, Process::Voter(DORMANT_VOTER));
    cluster.kill(process);
    cluster.set_executable(emulated_device.into());
    cluster.start(process).unwrap();
    cluster.set_executable(crate::command::EXECUTABLE.into());
    forward_without_two_devices(&mut fixture).await;
}
