//! Recovery with three devices that have voted differently.

use bitcoin::Network;
use lnquorum_admin::AdminError;
use lnquorum_admin::audit::AuditReport;
use lnquorum_admin::recovery::{PlanReview, review_plan};
use lnquorum_protocol::{AdminOperation, Operation, Output, RecoveryPlan, VoterIndex};
use lnquorum_setup::{ProposalFile, VoterDirectory};
use lnquorum_testkit::cluster::Process;

use super::split_close::{confirm_split_close, start_forwards};
use super::{ALL_VOTERS, Testbed};
use crate::admin::{
    approve_file, build_external_address, edit_stored_votes, run_audit, run_command,
};
use crate::command::wait_for_value;
use crate::command::{assert_failure, build_command};

const DEVICES: [VoterIndex; 3] = [2, 3, 4];

impl Testbed {
    /// Stops every other voter, and freezes `DEVICES`.
    fn freeze_devices(&mut self) {
        (ALL_VOTERS
            .into_iter()
            .filter(|voter| !DEVICES.contains(voter)))
        .for_each(|voter| self.cluster.kill(Process::Voter(voter)));
        let (directory, url) = (
            self.cluster.directory(),
            self.cluster.get_ledger_config().url,
        );
        run_command(
            directory,
            &format!(
                "recover start --dir recovery --manifest device2/manifest.bin --devices 2,3,4 --ledger-url {url} --output freeze"
            ),
        );
        approve_file(directory, "freeze", &DEVICES);
        run_command(directory, "approval submit --dir device2 freeze");
    }

    /// Plans and sweeps, and requires all funds at the destination.
    fn recover_funds(&mut self) {
        let mut scripts = self.list_account_scripts();
        let deposit_sat = self.sum_balances_sat(&scripts);
        let address = build_external_address(Network::Regtest);
        let directory = self.cluster.directory().to_owned();
        run_command(
            &directory,
            &format!("recover plan --dir recovery --destination {address} --yes --output plan"),
        );
        approve_file(&directory, "plan", &DEVICES);
        let path = directory.display();
        let arguments =
            format!("recover sweep --slot-count=0 --dir={path}/recovery --plan={path}/plan");
        self.cluster.spawn("sweep", arguments.split(' ')).unwrap();
        // A close that starts near its deadline pays its cap at once.
        let outpoints = [1, 2].map(|slot| {
            let state = self.node.get_state(slot).unwrap();
            state.get_channel().unwrap().parameters().funding_outpoint
        });
        wait_for_value("both closes", || {
            let spends = self.runtime.block_on(self.ledger.get_spends(&outpoints));
            spends.unwrap().iter().all(Option::is_some).then_some(())
        });
        let status = wait_for_value("the end of the sweep", || {
            self.mine(4);
            std::thread::sleep(std::time::Duration::from_millis(100));
            let sweep = self.cluster.get_child(Process::Other("sweep")).unwrap();
            sweep.poll_exit().unwrap()
        });
        assert!(status.success());
        assert_eq!(self.sum_balances_sat(&scripts), 0);
        scripts.push(address.script_pubkey());
        self.check_final_balance(&scripts, deposit_sat);
        run_audit(&directory);
    }

    /// Has the console of `device` review a plan with our newest certified commitment of slot 1.
    fn review_certified_commitment(&self, device: VoterIndex) -> Result<PlanReview, AdminError> {
        let state = self.node.get_state(1).unwrap();
        let plan = RecoveryPlan {
            devices: DEVICES.into_iter().collect(),
            destination: build_external_address(Network::Regtest).script_pubkey(),
            commitments: vec![state.get_newest_local_commitment().unwrap().compute_id()],
        };
        let path = self.cluster.get_directory(Process::Voter(device));
        let directory = VoterDirectory::load(&path).unwrap();
        self.runtime.block_on(review_plan(&directory, &plan))
    }

    /// Leaves device 2 with a merged step whose certificate the node hides, device 3 with a sibling,
    /// and device 4 with neither. Only those steps have the preimage of payment 1.
    fn hide_merged_step(&mut self) {
        let [mut channel, _] = start_forwards(self);
        self.corrupt_devices();
        let [hidden, sibling] = [2, 3].map(|count| self.prepare_merged_step(&mut channel, count));
        self.node.targets = vec![2, 5, 6];
        assert_eq!(self.node.collect_votes(&hidden).votes.len(), 5);
        self.node.targets = vec![3];
        assert_eq!(self.node.collect_votes(&sibling).votes.len(), 3);
    }
}

#[test]
fn three_devices_recover_all_funds_while_a_merged_step_is_pending() {
    let mut testbed = Testbed::start();
    testbed.hide_merged_step();
    testbed.freeze_devices();
    testbed.recover_funds();
}

/// Under an approved plan, the share of device 4 and the colluders' keys would sign a commitment
/// whose secret the peer has.
#[test]
fn console_refuses_a_commitment_that_a_pending_merged_step_revokes() {
    let mut testbed = Testbed::start();
    testbed.hide_merged_step();
    testbed.freeze_devices();
    let error = testbed.review_certified_commitment(2).unwrap_err();
    assert!(
        error.to_string().contains("has revoked commitment"),
        "{error}"
    );
    testbed.review_certified_commitment(4).unwrap();
}

#[test]
fn audit_reports_an_unknown_outcome_for_a_share_after_a_vote_whose_certificate_is_hidden() {
    let mut testbed = Testbed::start();
    testbed.hide_merged_step();
    let state = testbed.node.get_state(1).unwrap();
    testbed.cluster.stop_all().unwrap();
    let directory = testbed.cluster.directory();
    run_audit(directory);

    let commitment = state.get_newest_local_commitment().unwrap();
    let number = commitment.compute_id().number;
    let (_, session) = commitment.build_session(&state).unwrap();
    edit_stored_votes(directory, 2, state.slot, |votes, keys| {
        let share = keys.sign_commitment_share(&session);
        votes.outputs.push(Output::Signed { number, share });
        votes.sign_watermark = Some(number);
    });
    let output = build_command(directory, "audit --dir . --json")
        .output()
        .unwrap();
    let report: AuditReport = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report.undecided_commitments, [(state.slot, number)].into());
    assert_eq!(output.status.code(), Some(3), "{report}");
}

/// The device could vote to revoke the commitment between the review and the freeze.
#[test]
fn console_refuses_a_plan_before_its_device_is_frozen() {
    let mut testbed = Testbed::start();
    testbed.open_channel();
    let error = testbed.review_certified_commitment(2).unwrap_err();
    assert!(error.to_string().contains("is not frozen"), "{error}");
}

#[test]
fn merged_step_with_an_invalid_signature_blocks_no_recovery() {
    let mut testbed = Testbed::start();
    let [mut channel, _] = start_forwards(&mut testbed);
    let step = channel.build_merged_step(&mut testbed.node, false, Vec::new());
    let mut operations = step.unwrap();
    if let Operation::StoreLocalCommitment { signatures, .. } = &mut operations[0] {
        std::sync::Arc::make_mut(signatures).partial_signature.0[31] ^= 1;
    }
    let step = testbed.node.prepare_step(channel.slot, operations);
    assert_eq!(testbed.node.collect_votes(&step).votes.len(), 2);
    testbed.freeze_devices();
    testbed.recover_funds();
    // A running voter omits the void step from its records, but its disk has it.
    testbed.cluster.stop_all().unwrap();
    run_audit(testbed.cluster.directory());
}

/// The plan must name that commitment, whose HTLC transactions it authorizes.
#[test]
fn confirmed_commitment_that_a_device_has_revoked_blocks_no_recovery() {
    let mut testbed = Testbed::start();
    confirm_split_close(&mut testbed, &[2, 3], |node, commitment| {
        node.targets = vec![0, 1, 4, 5, 6];
        let certificate = node.certify_close(commitment).unwrap();
        node.sign_close(&certificate).unwrap()
    });
    testbed.freeze_devices();
    testbed.recover_funds();
}

/// Devices 3 and 4 are bound to a hold, and device 2 has the certificate of a sibling without one.
#[test]
fn second_recovery_closes_with_the_certified_commitment_if_the_bound_one_is_refused() {
    let mut testbed = Testbed::start();
    let mut channel = testbed.open_channel();
    let node = &mut testbed.node;
    let operations = channel.build_merged_step(node, false, Vec::new());
    let step = node.prepare_step(channel.slot, operations.unwrap());
    node.targets = vec![3];
    node.collect_votes(&step);
    node.targets = vec![0, 1, 2, 5, 6];
    let sibling = node.prepare_step(channel.slot, vec![Operation::ForgetRelease(7)]);
    let votes = node.collect_votes(&sibling);
    let certified = node.certify_step(&sibling, &votes).unwrap();
    node.targets = vec![2];
    node.deliver_certificate(&certified);

    testbed.mine(3);
    let (directory, url) = (
        testbed.cluster.directory(),
        testbed.cluster.get_ledger_config().url,
    );
    let address = build_external_address(Network::Regtest);
    let start = "recover start --dir first --manifest device1/manifest.bin --devices 1,3,4";
    run_command(
        directory,
        &format!("{start} --ledger-url {url} --expires-in-s 3600 --output first-freeze"),
    );
    approve_file(directory, "first-freeze", &[1, 3, 4]);
    run_command(directory, "approval submit --dir device1 first-freeze");
    let plan = format!("recover plan --destination {address} --yes");
    run_command(
        directory,
        &format!("{plan} --dir first --expires-in-s 3600 --output first-plan"),
    );
    approve_file(directory, "first-plan", &[1, 3, 4]);

    testbed.freeze_devices();
    let directory = testbed.cluster.directory();
    run_command(directory, &format!("{plan} --dir recovery --output plan"));
    approve_file(directory, "plan", &DEVICES);
    let file = ProposalFile::load(&directory.join("plan"), &testbed.node.cluster).unwrap();
    let expected = certified
        .state
        .get_newest_local_commitment()
        .unwrap()
        .compute_id();
    assert!(
        matches!(file.admin_operation(), AdminOperation::Recover(plan) if plan.commitments == [expected])
    );
}

/// A quorum has voted to revoke the certified commitment, and the frozen one of them has an old disk.
#[test]
fn plan_takes_a_pending_merged_step_from_its_source() {
    let mut testbed = Testbed::start();
    let mut channel = testbed.open_channel();
    testbed.cluster.snapshot(Process::Voter(2)).unwrap();
    let node = &mut testbed.node;
    let operations = channel.build_merged_step(node, false, Vec::new());
    let step = node.prepare_step(channel.slot, operations.unwrap());
    node.targets = vec![0, 1, 2, 5, 6];
    assert_eq!(node.collect_votes(&step).votes.len(), 5);
    testbed.cluster.rollback(Process::Voter(2)).unwrap();
    (testbed.cluster.wait_until_listening(Process::Voter(2))).unwrap();
    testbed.freeze_devices();
    testbed.cluster.start(Process::Voter(5)).unwrap();
    (testbed.cluster.wait_until_listening(Process::Voter(5))).unwrap();
    testbed.mine(3);

    let (directory, address) = (
        testbed.cluster.directory(),
        build_external_address(Network::Regtest),
    );
    let plan = "recover plan --dir recovery --source device2 --yes --output plan";
    run_command(directory, &format!("{plan} --destination {address}"));
    approve_file(directory, "plan", &DEVICES);
    let file = ProposalFile::load(&directory.join("plan"), &testbed.node.cluster).unwrap();
    let expected = step
        .state
        .unwrap()
        .get_newest_local_commitment()
        .unwrap()
        .compute_id();
    assert!(
        matches!(file.admin_operation(), AdminOperation::Recover(plan) if plan.commitments == [expected]),
        "expected {expected:?}, got {:?}",
        file.admin_operation()
    );
}

/// A first plan proposes the hold on the devices' old disks, and nobody approves it.
#[test]
fn unapproved_plan_keeps_no_later_state_from_devices_with_old_disks() {
    let mut testbed = Testbed::start();
    let mut channel = testbed.open_channel();
    for index in 0..2 {
        let node = &mut testbed.node;
        let operations = channel.build_merged_step(node, false, Vec::new());
        let step = node.prepare_step(channel.slot, operations.unwrap());
        let votes = node.collect_votes(&step);
        for device in DEVICES.into_iter().filter(|_| index == 0) {
            testbed.cluster.snapshot(Process::Voter(device)).unwrap();
        }
        let certified = node.certify_step(&step, &votes).unwrap();
        node.deliver_certificate(&certified);
    }
    for device in DEVICES.map(Process::Voter) {
        testbed.cluster.rollback(device).unwrap();
        testbed.cluster.wait_until_listening(device).unwrap();
    }
    testbed.freeze_devices();
    testbed.cluster.start(Process::Voter(5)).unwrap();
    (testbed.cluster.wait_until_listening(Process::Voter(5))).unwrap();
    let address = build_external_address(Network::Regtest);
    let propose = format!("recover plan --dir recovery --destination {address} --yes --output");
    testbed.mine(3);
    for arguments in ["stale", "plan --source device2"] {
        run_command(
            testbed.cluster.directory(),
            &format!("{propose} {arguments}"),
        );
    }
    for device in DEVICES {
        testbed.review_certified_commitment(device).unwrap();
    }
    let arguments = "approval approve --dir device2 --yes stale";
    let mut command = build_command(testbed.cluster.directory(), arguments);
    assert_failure(&mut command, "has revoked commitment");
    approve_file(testbed.cluster.directory(), "plan", &DEVICES);
}
