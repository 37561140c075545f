//! The rules on funding transactions, claims and withdrawals, on the states of a running cluster.

use std::sync::Arc;

use bitcoin::{OutPoint, ScriptBuf};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{Claim, CommitmentFormat};
use lnquorum_client::Client;
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig};
use lnquorum_node::control::Request;
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimInput, CommitmentKey, Purpose, SpendRequest, WalletInput,
};
use lnquorum_protocol::{
    AdminOperation, Approval, CertifiedState, Cluster, Proposal, Refusal, Rule, Slot, StateSource,
    ValidationContext, Vote, Withdrawal, WithdrawalPart,
};
use lnquorum_setup::{Name, VoterDirectory};
use lnquorum_testkit::cluster::Process;

use super::scenario::*;

struct States(Vec<Arc<CertifiedState>>);

impl StateSource for States {
    fn get_certified(&self, slot: Slot) -> Option<Arc<CertifiedState>> {
        self.0
            .iter()
            .find(|certified| certified.state.slot == slot)
            .cloned()
    }
}

fn approve_withdrawal(
    scenario: &Scenario,
    cluster: &Cluster,
    withdrawal: Withdrawal,
    device_count: u8,
) -> Approval {
    let proposal = Proposal {
        expires_at_s: u32::MAX.into(),
        admin_operation: AdminOperation::Withdraw(withdrawal),
    };
    let sign_proposal = |voter| {
        let identity = VoterDirectory::load(&scenario.cluster.get_directory(Process::Voter(voter)))
            .unwrap()
            .identity;
        Vote {
            voter,
            attestation: identity.attest(&cluster.hash_statement(&proposal)),
        }
    };
    Approval {
        votes: (0..device_count).map(sign_proposal).collect(),
        proposal,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_spend_rule_accepts_its_limit_and_refuses_more() {
    let scenario = Scenario::start(|options| options.set_format(CommitmentFormat::Anchors)).await;
    let client = Client::connect(
        &scenario
            .cluster
            .load_coordinator(Name::Watchtower(0))
            .unwrap(),
    )
    .await
    .unwrap();
    let records = wait_until("the records", async || client.list_records().await.ok()).await;
    let states = States(
        records
            .into_iter()
            .filter_map(|record| record.certified)
            .collect(),
    );
    let (cluster, settings) = (client.cluster().clone(), client.get_settings());
    let ledger = ChainTracker::start(
        scenario.ledger.get_rpc().clone(),
        ChainTrackerConfig::default(),
    );
    let validation_context = ValidationContext {
        cluster: &cluster,
        settings: &settings,
        recovery_plan: None,
        states: &states,
        ledger: &ledger,
        now_s: 0,
    };
    let find_broken_rule =
        |purpose: &Purpose, wallet_inputs: &[WalletInput], fee_sat| match (SpendRequest {
            account: Account::Wallet,
            purpose: purpose.clone(),
            wallet_inputs: wallet_inputs.to_vec(),
            fee_sat,
        })
        .prepare(&validation_context)
        {
            Ok(_) => None,
            Err(Refusal::Policy(violation)) => Some(violation.rule),
            Err(refusal) => panic!("{refusal}"),
        };
    let first_slot = scenario
        .wait_for_channel(scenario.first, |_| true)
        .await
        .slot;
    let second_slot = scenario
        .wait_for_channel(scenario.second, |_| true)
        .await
        .slot;

    let funding = scenario
        .ledger
        .get_transaction(scenario.second.funding_outpoint.txid)
        .await
        .unwrap()
        .unwrap();
    let deposit = [WalletInput {
        outpoint: funding.transaction.input[0].previous_output,
        value_sat: DEPOSITS_SAT[0],
    }];
    let (purpose, fee_sat) = (Purpose::Funding(vec![second_slot]), funding.fee.to_sat());
    assert_eq!(find_broken_rule(&purpose, &deposit, fee_sat), None);
    // Another fee gives another txid, which no certified commitment spends.
    assert_eq!(
        find_broken_rule(&purpose, &deposit, fee_sat + 1),
        Some(Rule::Funding)
    );
    assert_eq!(
        find_broken_rule(&Purpose::Funding(vec![first_slot]), &deposit, fee_sat),
        Some(Rule::Funding)
    );
    assert_eq!(
        find_broken_rule(&Purpose::Drain(ScriptBuf::new()), &deposit, fee_sat),
        Some(Rule::ClaimDestination)
    );
    let change = WalletInput {
        outpoint: OutPoint::new(scenario.second.funding_outpoint.txid, 1),
        value_sat: 100_000,
    };
    let small_change = WalletInput {
        value_sat: 13_000,
        ..change
    };
    for (inputs, fee_sat, expected) in [
        (vec![change], 50_000, None),
        (vec![change], 50_001, Some(Rule::Funding)),
        (vec![small_change], 501, Some(Rule::Funding)),
        (vec![deposit[0]], 500, Some(Rule::Funding)),
        (vec![change, deposit[0]], 500, Some(Rule::Funding)),
    ] {
        let bump = Purpose::FundingBump(second_slot);
        assert_eq!(find_broken_rule(&bump, &inputs, fee_sat), expected);
    }
    let request = SpendRequest {
        account: Account::Wallet,
        purpose,
        wallet_inputs: deposit.to_vec(),
        fee_sat,
    };
    assert!(
        client.sign_spend(request).await.is_err(),
        "a watchtower's key funded a channel"
    );

    let build_claims = |key, outpoint, value_sat, claim| {
        Purpose::Claims(Box::new(ChannelClaims {
            slot: first_slot,
            key,
            inputs: vec![ClaimInput {
                outpoint,
                value_sat,
                claim,
            }],
            extra_change_sat: Vec::new(),
        }))
    };
    let sweep = build_claims(
        CommitmentKey::Unknown,
        OutPoint::null(),
        10_000,
        Claim::ToRemote,
    );
    assert_eq!(find_broken_rule(&sweep, &[], 5_000), None);
    assert_eq!(find_broken_rule(&sweep, &[], 5_001), Some(Rule::ClaimFee));
    assert_eq!(
        find_broken_rule(&sweep, &deposit, 100),
        Some(Rule::ClaimFee)
    );

    let closed = wait_until("a close", async || {
        client.force_close(first_slot).await.ok()
    })
    .await;
    let (key, outpoint) = (
        CommitmentKey::Commitment {
            transaction: Consensus(closed.transaction.clone()),
            local_point: Some(closed.certificate.commitment.content.per_commitment_point),
        },
        OutPoint::new(closed.transaction.compute_txid(), 0),
    );
    let build_anchor_claim =
        |key, outpoint| build_claims(key, outpoint, ANCHOR_SAT, Claim::LocalCommitmentAnchor);
    assert_eq!(
        find_broken_rule(
            &build_anchor_claim(key.clone(), outpoint),
            &deposit,
            200_000
        ),
        None
    );
    // Within half of the value at risk, but above `max_bump_feerate_per_kw`.
    assert_eq!(
        find_broken_rule(
            &build_anchor_claim(key.clone(), outpoint),
            &deposit,
            305_000
        ),
        Some(Rule::ClaimFee)
    );
    assert_eq!(
        find_broken_rule(&build_anchor_claim(key, OutPoint::null()), &deposit, 100),
        Some(Rule::ClaimDestination)
    );
    let point = CommitmentKey::Point(closed.certificate.commitment.content.per_commitment_point);
    assert_eq!(
        find_broken_rule(&build_anchor_claim(point, outpoint), &[], 0),
        Some(Rule::ClaimDestination)
    );

    let required_input = OutPoint {
        vout: 1,
        ..deposit[0].outpoint
    };
    let inputs = [WalletInput {
        outpoint: required_input,
        value_sat: DEPOSITS_SAT[1],
    }];
    let withdrawal = Withdrawal {
        lock_time: Withdrawal::LOCK_TIMES.start,
        script_pubkey: ScriptBuf::new().to_p2wsh(),
        parts: vec![WithdrawalPart {
            account: Account::Wallet,
            inputs: inputs.into(),
            amount_sat: Some(50_000),
            max_fee_sat: 1_000,
        }],
    };
    let build_withdrawal = |device_count| {
        Purpose::Withdrawal(Box::new(approve_withdrawal(
            &scenario,
            &cluster,
            withdrawal.clone(),
            device_count,
        )))
    };
    assert_eq!(find_broken_rule(&build_withdrawal(3), &inputs, 1_000), None);
    assert_eq!(
        find_broken_rule(&build_withdrawal(3), &inputs, 1_001),
        Some(Rule::Withdrawal)
    );
    assert_eq!(
        find_broken_rule(&build_withdrawal(3), &deposit, 1_000),
        Some(Rule::Withdrawal)
    );
    assert_eq!(
        find_broken_rule(&build_withdrawal(2), &inputs, 1_000),
        Some(Rule::ConsoleApproval)
    );

    let approval = borsh::to_vec(&approve_withdrawal(
        &scenario,
        &cluster,
        withdrawal.clone(),
        3,
    ))
    .unwrap();
    let withdraw = async || {
        scenario
            .control
            .call::<Vec<Option<bitcoin::Txid>>>(Request::Withdraw {
                approval: approval.clone(),
            })
            .await
    };
    withdraw().await.unwrap();
    // A repetition can at most replace the first transaction.
    let _ = withdraw().await;
    scenario.mine(1).await;
    let _ = withdraw().await;
    scenario.mine(1).await;
    assert_eq!(
        scenario
            .ledger
            .get_balance(&withdrawal.script_pubkey)
            .await
            .unwrap()
            .to_sat(),
        50_000
    );
}
