//! The calls on the wallet and the policy.

use bitcoin::{Amount, TxOut, Txid};
use lnquorum_channel::Side;
use lnquorum_protocol::Opening;
use lnquorum_testkit::ledger::Behavior;

use super::cancellation::{cancel_call, delay_quorum};
use super::*;
use crate::admin::{amend_settings, approve_admin_operation};
use crate::node::fixture::wait_until;

const DEPOSIT_SAT: u64 = 20_000_000;
const DESTINATION: &str = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";

async fn list_wallet_outputs(fixture: &Fixture) -> Vec<proto::AccountOutput> {
    let outputs = call_twice!(fixture, list_outputs, proto::ListOutputsRequest {}).unwrap();
    assert!(!outputs.fee_reserve.is_empty());
    outputs.wallet
}

async fn deposit_output(fixture: &Fixture) -> proto::WalletInput {
    let output = TxOut {
        value: Amount::from_sat(DEPOSIT_SAT),
        script_pubkey: fixture.observer.cluster().wallet_script().clone(),
    };
    fixture.ledger.fund(&[output]).await.unwrap();
    fixture.ledger.mine(3).await.unwrap();
    let [output] = list_wallet_outputs(fixture).await.try_into().unwrap();
    assert!(output.spending_txid.is_empty());
    output.input.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_reports_the_amended_policy_and_withdraws_once() {
    let mut fixture = Fixture::start().await;
    assert_eq!(deposit_output(&fixture).await.value_sat, DEPOSIT_SAT);
    let directory = fixture.cluster.directory().to_owned();
    amend_settings(&directory, "limits", "limits max_funding_fee_sat=1234");
    amend_settings(
        &directory,
        "allowlist",
        &format!("withdrawal-addresses {DESTINATION}"),
    );
    fixture.restart_gateway(true).await;
    let policy = call_twice!(fixture, get_policy, proto::GetPolicyRequest {}).unwrap();
    assert_eq!(
        (policy.version, policy.limits.unwrap().max_funding_fee_sat),
        (2, 1234)
    );
    let info = call_twice!(fixture, get_info, proto::GetInfoRequest {}).unwrap();
    assert_eq!(info.settings_version, 2);

    approve_admin_operation(
        &directory,
        "withdrawal",
        &format!("withdrawal --address {DESTINATION} --amount-sat 70000"),
    );
    let approval = std::fs::read(directory.join("limits")).unwrap();
    assert_code(
        call_twice!(fixture, withdraw, proto::WithdrawRequest { approval }),
        Code::InvalidArgument,
    );
    let approval = std::fs::read(directory.join("withdrawal")).unwrap();
    let request = proto::WithdrawRequest { approval };
    let txids = call_twice!(fixture, withdraw, request.clone())
        .unwrap()
        .txids;
    assert_eq!(
        txids,
        [list_wallet_outputs(&fixture).await.remove(0).spending_txid]
    );
    fixture.ledger.mine_mempool().await.unwrap();
    let response = call_twice!(fixture, withdraw, request).unwrap();
    assert_eq!((response.txids, response.is_confirmed), (txids, true));
    let script = bitcoin::Script::from_bytes(&policy.withdrawal_scripts[0]);
    assert_eq!(
        fixture.ledger.get_balance(script).await.unwrap().to_sat(),
        70_000
    );
}

/// Opens a channel that the wallet's only output funds. Returns the request that broadcasts it.
async fn open_own_channel(fixture: &mut Fixture) -> proto::SignFundingRequest {
    let (inputs, fee_sat) = (vec![deposit_output(fixture).await], 300);
    let terms = ChannelOptions {
        funder: Side::Local,
        push_msat: 0,
        ..Default::default()
    };
    let fund = async |fixture: &Fixture, opening: &Opening, _| {
        let request = proto::BuildFundingRequest {
            slot: fixture.slot,
            counterparty_funding_key: opening.remote_keys.funding_key.to_compressed().into(),
            funding_sat: opening.funding_sat,
            inputs: inputs.clone(),
            fee_sat,
        };
        let funding = call_twice!(fixture, build_funding, request).unwrap();
        bitcoin::OutPoint::new(
            Txid::from_slice(&funding.funding_outpoint.unwrap().txid).unwrap(),
            0,
        )
    };
    fixture.open_channel_with(terms, fund).await;
    proto::SignFundingRequest {
        slot: fixture.slot,
        inputs,
        fee_sat,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_funding_releases_its_inputs() {
    let mut fixture = Fixture::start().await;
    let funding = open_own_channel(&mut fixture).await;
    let directory = fixture.cluster.directory().to_owned();
    let admin_operation = format!("withdrawal --address {DESTINATION} --amount-sat 70000");
    approve_admin_operation(&directory, "withdrawal", &admin_operation);
    let approval = std::fs::read(directory.join("withdrawal")).unwrap();
    let _links = delay_quorum(&mut fixture).await;
    fixture.get_channel().await;

    cancel_call(fixture.signer.broadcast_funding(funding)).await;
    // The funding itself spends the input if the cancellation is late.
    wait_until("a spend of the funding's input", async || {
        let approval = approval.clone();
        drop(
            (fixture
                .signer
                .clone()
                .withdraw(proto::WithdrawRequest { approval }))
            .await,
        );
        let output = list_wallet_outputs(&fixture).await.remove(0);
        (!output.spending_txid.is_empty()).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_raises_the_fee_of_a_funding_transaction_until_it_confirms() {
    let mut fixture = Fixture::start().await;
    let request = open_own_channel(&mut fixture).await;
    let mismatched = proto::SignFundingRequest {
        fee_sat: request.fee_sat + 1,
        ..request.clone()
    };
    assert_code(
        call_twice!(fixture, broadcast_funding, mismatched),
        Code::FailedPrecondition,
    );
    let broadcast_funding =
        async || call_twice!(fixture, broadcast_funding, request.clone()).unwrap();
    assert!(!broadcast_funding().await.is_confirmed);
    let behavior = Behavior {
        mining_sat_per_vb: 20,
        estimate_sat_per_vb: Some(20),
        ..Behavior::default()
    };
    fixture.ledger.set_behavior(&behavior).await.unwrap();
    for expected in [false, true] {
        fixture.ledger.mine(1).await.unwrap();
        assert_eq!(broadcast_funding().await.is_confirmed, expected);
    }
}
