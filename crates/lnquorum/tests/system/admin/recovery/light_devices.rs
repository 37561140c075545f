//! Recovery with three light devices, which have no bitcoind and no watchtower.

use lnquorum_admin::{OwnRecordReader, VoterConnection};
use lnquorum_protocol::chain_sync::{
    BlockDelivery, BlockDemand, BlockId, Consensus, LedgerRequest, LedgerResponse,
};
use lnquorum_protocol::{Proposal, RecoveryPlan};
use lnquorum_testkit::cluster::ClusterOptions;
use lnquorum_testkit::ledger::forge_block;

use super::*;
use crate::command::assert_failure;

const LIGHT_DEVICES: [u8; 3] = [0, 1, 4];

fn use_light_devices(options: &mut ClusterOptions) {
    options.light_voters = LIGHT_DEVICES.into();
    options.starts_watchtower = true;
}

#[tokio::test(flavor = "multi_thread")]
async fn light_devices_recover_all_funds() {
    let test = RecoveryTest::start_with(LIGHT_DEVICES, use_light_devices).await;
    let status = run_command(&test.directory, "status --dir node");
    let line = status.lines().find(|line| line.starts_with("Light voters"));
    assert!(
        line.is_some_and(|line| line.contains("sat") && line.contains("proof of work")),
        "{status}"
    );
    let verified = run_command(&test.directory, "setup verify --dir device0");
    assert!(verified.contains("proof of work"), "{verified}");
    let mut balance = build_command(&test.directory, "wallet balance --dir device0");
    assert_failure(&mut balance, "a light voter has no bitcoind");
    test.recover_funds(|_| {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn light_devices_without_their_indexes_punish_the_oldest_revoked_state() {
    let mut test = RecoveryTest::start_with(LIGHT_DEVICES, use_light_devices).await;
    test.destroy_others();
    for device in LIGHT_DEVICES {
        let cluster = &mut test.scenario.cluster;
        cluster.kill(Process::Voter(device));
        let index = cluster
            .get_data_directory(Process::Voter(device))
            .join("ledger-index.db");
        // The device may have been killed before it stored one.
        drop(std::fs::remove_file(index));
        test.start_device(device);
    }
    test.freeze_devices();
    test.start_tool(false);
    let penalty_sat = test
        .punish_first_peer(CommitmentChoice::OldestRevoked)
        .await;
    let closing = test.close_as_second_peer().await;
    test.time_out_forwards(&closing).await;
    test.wait_for_tool().await;
    assert!(test.approve_plan().contains("holds all 0 commitments"));
    test.start_tool(true);
    test.wait_for_tool().await;
    test.check_destination(penalty_sat + test.second_balance_sat, &closing)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_with_a_dormant_device_pays_out_all_funds() {
    let configure = |options: &mut ClusterOptions| {
        use_light_devices(options);
        options.dormant_voter = Some(4);
    };
    let test = RecoveryTest::start_with(LIGHT_DEVICES, configure).await;
    test.recover_funds(|_| {}).await;
}

/// A device that has lost its state may have revoked any commitment, so its console accepts only one
/// that the ledger has. The recovery's key is hostile.
#[tokio::test(flavor = "multi_thread")]
async fn console_refuses_a_commitment_without_its_signature_in_forged_blocks() {
    let mut test = RecoveryTest::start_with(LIGHT_DEVICES, use_light_devices).await;
    test.destroy_others();
    test.scenario.cluster.wipe(Process::Voter(1)).unwrap();
    test.start_device(1);
    test.freeze_devices();
    // This gives the device the states of the others.
    assert!(list_planned_slots(&test.directory, "empty").0.is_empty());

    let device =
        VoterDirectory::load(&test.scenario.cluster.get_directory(Process::Voter(1))).unwrap();
    let mut reader = OwnRecordReader::open(&device).await.unwrap();
    let (mut ids, mut commitments) = (Vec::new(), Vec::new());
    for record in reader
        .take_records(lnquorum_protocol::OWN_RECORD_SLOT_COUNT - 1)
        .await
        .unwrap()
    {
        if let Some(certified) = &record.certified
            && let Some(channel) = &certified.state.channel
        {
            let local = certified.state.get_newest_local_commitment().unwrap();
            let commitment = channel
                .setup
                .context
                .build_commitment(&local.content)
                .unwrap();
            ids.push(local.compute_id());
            commitments.push(lnquorum_channel::attach_funding_signature(
                &commitment.transaction,
                &[1; 64],
            ));
        }
    }
    assert_eq!(ids.len(), 2);
    let recovery = CoordinatorDirectory::load(&test.directory.join("recovery")).unwrap();
    let cluster = Cluster::new(recovery.manifest).unwrap();
    let proposal = Proposal {
        expires_at_s: std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600,
        admin_operation: AdminOperation::Recover(RecoveryPlan {
            devices: LIGHT_DEVICES.into_iter().collect(),
            destination: build_external_address(Network::Regtest).script_pubkey(),
            commitments: ids,
        }),
    };
    let file = ProposalFile::new(&cluster, proposal, Vec::new()).unwrap();
    file.save(&test.directory.join("hostile")).unwrap();

    let address = test.scenario.cluster.get_voter_address(1).to_string();
    let mut link = (VoterConnection::connect(&recovery.identity, &cluster.voters()[1], &address)
        .await)
        .unwrap();
    let rpc = test.scenario.ledger.get_rpc();
    let tip = rpc.get_tip().await.unwrap();
    let mut deliver = async |delivery: BlockDelivery| {
        let request = Request::Ledger(LedgerRequest::DeliverBlocks(delivery.into()));
        match link.send_request(request).await.unwrap() {
            Response::Ledger(LedgerResponse::Demand(demand)) => demand,
            response => panic!("{response:?}"),
        }
    };
    let mut demand = BlockDemand::default();
    loop {
        demand = deliver(
            rpc.read_delivery(BlockId::new(tip.height, tip.hash), &demand)
                .await
                .unwrap(),
        )
        .await;
        if demand == BlockDemand::default() {
            break;
        }
    }
    let (mut parent, mut transactions) = (
        rpc.get_block(tip.hash).await.unwrap().header,
        commitments.clone(),
    );
    for height in tip.height + 1..=tip.height + 6 {
        let block = forge_block(&parent, height, std::mem::take(&mut transactions));
        parent = block.header;
        deliver(BlockDelivery {
            tip: Consensus(block.block_hash()),
            headers: vec![Consensus(block.header)],
            blocks: vec![bitcoin::consensus::serialize(&block)],
        })
        .await;
    }
    for commitment in commitments {
        let request = LedgerRequest::GetSpend(Consensus(commitment.input[0].previous_output));
        let expected = LedgerResponse::Spend(Some(bitcoin::consensus::serialize(&commitment)));
        wait_until("the forged spend", async || {
            let response = link
                .send_request(Request::Ledger(request.clone()))
                .await
                .ok()?;
            (response == Response::Ledger(expected.clone())).then_some(())
        })
        .await;
    }
    assert_command_fails(
        &test.directory,
        "approval approve --dir device1 --yes hostile",
        "has revoked commitment",
    );
}
