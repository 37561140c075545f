//! A force close of the latest state while two devices withhold their shares or send wrong ones.

use lnquorum_bench::workload::LieBehavior::{self, Silent, WrongSignature};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::faulty_voter::write_behavior_file;

use super::run_audit;
use crate::onchain::scenario::*;

async fn close_with_faulty_devices(witness_count: u8, behaviors: [LieBehavior; 2]) {
    let mut scenario = Scenario::start(|options| {
        (options.witness_count, options.starts_watchtower) = (Some(witness_count), true)
    })
    .await;
    let directory = scenario.cluster.directory().to_owned();
    for (device, behavior) in (0..).zip(behaviors) {
        let path = directory.join(format!("behavior{device}"));
        write_behavior_file(&path, Some(behavior)).unwrap();
        let arguments = [
            "sim-voter".into(),
            format!("--behavior-file={}", path.display()),
        ];
        scenario
            .cluster
            .set_command(Process::Voter(device), arguments);
        scenario.cluster.restart(Process::Voter(device)).unwrap();
    }
    scenario.force_close(scenario.first).await;
    let closing = scenario.confirm_closing(scenario.first).await;
    for forward in PENDING_FORWARDS {
        find_output(&closing, forward.get_first_sat());
    }
    scenario.mine_to_offset(OFFERED_UNPAID.expiry_offset).await;
    scenario
        .wait_for_claim(&closing, OFFERED_UNPAID.outgoing_sat)
        .await;
    scenario.mine(144).await;
    let balance_sat = FIRST_BALANCE_SAT - OFFERED_PAID.outgoing_sat - OFFERED_UNPAID.outgoing_sat;
    scenario.wait_for_claim(&closing, balance_sat).await;

    scenario.cluster.stop_all().unwrap();
    assert!(run_audit(&directory).full_signature_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_silent_devices_with_witnesses() {
    close_with_faulty_devices(2, [Silent, Silent]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_wrong_shares_with_witnesses() {
    close_with_faulty_devices(2, [WrongSignature, WrongSignature]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_silent_devices_without_witnesses() {
    close_with_faulty_devices(0, [Silent, Silent]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_wrong_shares_without_witnesses() {
    close_with_faulty_devices(0, [WrongSignature, WrongSignature]).await;
}
