//! Steps for which the voters' ledger views differ from the client's.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Witness};
use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{ClientError, ClientOptions};
use lnquorum_protocol::{
    Backing, ChargeSubject, Evidence, IncomingHtlcId, Missing, Operation,
    PADDING_HTLC_PAYMENT_HASH, PaymentCircuit, Request, Rule, Update,
};

use crate::channel::TestChannel;
use crate::cluster::{HEIGHT, TestCluster, TestLedger, wait_until};

const PREIMAGE: [u8; 32] = [9; 32];
const AMOUNT_MSAT: u64 = 2_000_000;
const OFFER_ID: u64 = 1000;

/// Returns a channel with a routed incoming HTLC, and the ledger view of its client.
async fn start_with_circuit(cluster: &TestCluster) -> (TestChannel, Arc<TestLedger>) {
    let ledger = Arc::new(TestLedger::default());
    let mut options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
    options.ledger = ledger.clone();
    let client = cluster.start_client(options).await;
    wait_until(|| client.is_available()).await;
    let channel = TestChannel::open(cluster, &client).await;
    let update = Update::Add {
        amount_msat: AMOUNT_MSAT,
        payment_hash: compute_payment_hash(&PREIMAGE),
        cltv_expiry: HEIGHT + 50,
        funding: (),
    };
    let circuit = PaymentCircuit {
        slot: channel.slot,
        offer_id: OFFER_ID,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: HEIGHT + 1,
    };
    let hold = channel.build_hold_with(&[], vec![update]);
    let operations = vec![
        hold,
        Operation::RouteHtlc {
            htlc_id: 0,
            circuit,
        },
    ];
    channel.submit(operations, None).await.unwrap();
    (channel, ledger)
}

async fn remove_circuit(channel: &TestChannel, evidence: Evidence) -> Result<(), ClientError> {
    let htlc_id = 0;
    let operations = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::BarCircuits { htlc_id },
    ];
    let result = tokio::time::timeout(Duration::from_secs(600), channel.submit(operations, None));
    result.await.expect("no result after 600 s").map(drop)
}

#[tokio::test(start_paused = true)]
async fn fail_back_is_not_proposed_before_the_voters_have_its_block() {
    let cluster = TestCluster::new(2);
    let (channel, ledger) = start_with_circuit(&cluster).await;
    let subject = ChargeSubject::WriteOff(IncomingHtlcId {
        slot: channel.slot,
        htlc_id: 0,
    });
    channel
        .client
        .obtain_charge(subject, AMOUNT_MSAT)
        .await
        .unwrap();
    *ledger.mined_count.lock() = 1;
    let result = remove_circuit(&channel, Evidence::WriteOff).await;
    assert_eq!(result, Err(ClientError::Rejected(Missing::Ledger.into())));
    channel.revoke_local().await.unwrap();
    assert!(!channel.client.wait_for_voter_views().await);
    *cluster.ledger.mined_count.lock() = 1;
    assert!(channel.client.wait_for_voter_views().await);
    assert_eq!(remove_circuit(&channel, Evidence::WriteOff).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn fail_back_is_not_proposed_while_the_tips_of_the_voters_are_too_old() {
    let cluster = TestCluster::new(2);
    let (channel, ledger) = start_with_circuit(&cluster).await;
    let cancellation = vec![Operation::CancelOfferId(OFFER_ID)];
    channel.submit(cancellation, None).await.unwrap();
    *ledger.mined_count.lock() = 1;
    let remove_circuit_at_age = async |tip_age_s| {
        *cluster.ledger.tip_age_s.lock() = tip_age_s;
        tokio::time::sleep(Duration::from_secs(1)).await;
        remove_circuit(&channel, Evidence::Certified).await
    };
    let result = remove_circuit_at_age(24 * 3600).await;
    assert_eq!(result, Err(ClientError::Rejected(Missing::Ledger.into())));
    channel.revoke_local().await.unwrap();
    assert_eq!(remove_circuit_at_age(3600).await, Ok(()));
}

/// Confirms a close of `channel`, and a spend of it with [`PREIMAGE`], in the voters' views only.
fn confirm_preimage(cluster: &TestCluster, channel: &TestChannel) {
    let state = channel.get_state();
    let mut outpoint = state.get_channel().unwrap().parameters().funding_outpoint;
    for witness in [
        Witness::new(),
        Witness::from_slice(&[&[0; 64][..], &PREIMAGE, &[0], &[0]]),
    ] {
        let transaction = Arc::new(Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn {
                previous_output: outpoint,
                witness,
                ..TxIn::default()
            }],
            output: vec![TxOut::NULL],
        });
        cluster
            .ledger
            .spends
            .lock()
            .insert(outpoint, transaction.clone());
        outpoint = OutPoint::new(transaction.compute_txid(), 0);
    }
}

async fn submit_refused_fail_back(cluster: &TestCluster, channel: &TestChannel) {
    confirm_preimage(cluster, channel);
    let result = remove_circuit(channel, Evidence::Certified).await;
    assert!(
        matches!(&result, Err(ClientError::Unavailable(reason)) if reason.contains(Rule::FailBack.name())),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn refused_fail_back_blocks_no_later_step() {
    for witness_count in [0, 2] {
        let cluster = TestCluster::new(witness_count);
        let (channel, _) = start_with_circuit(&cluster).await;
        channel
            .submit(vec![Operation::CancelOfferId(OFFER_ID)], None)
            .await
            .unwrap();
        for _ in 0..2 {
            submit_refused_fail_back(&cluster, &channel).await;
        }
        let resumed = channel.client.resume_slot(channel.slot).await.unwrap();
        assert_eq!(resumed.state.list_circuits().count(), 1);
        channel.revoke_local().await.unwrap();
    }
}

/// A slot's first step in a process gets a decision, which cannot be withdrawn.
#[tokio::test(start_paused = true)]
async fn refused_fail_back_gets_no_decision() {
    let cluster = TestCluster::new(2);
    let (mut channel, ledger) = start_with_circuit(&cluster).await;
    channel
        .submit(vec![Operation::CancelOfferId(OFFER_ID)], None)
        .await
        .unwrap();
    let mut options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
    options.ledger = ledger;
    channel.client = cluster.start_client(options).await;
    wait_until(|| channel.client.is_available()).await;
    channel.client.resume_slot(channel.slot).await.unwrap();
    submit_refused_fail_back(&cluster, &channel).await;
    let resumed = channel.client.resume_slot(channel.slot).await;
    resumed.expect("the decided step blocks its slot");
    let resumed = channel.client.take_ownership(channel.slot).await.unwrap();
    assert_eq!(resumed.state.list_circuits().count(), 1);
    channel.revoke_local().await.unwrap();
}

/// An earlier process's step passes its check, and turns invalid as it gets its decision.
#[tokio::test(start_paused = true)]
async fn resumed_fail_back_that_turns_invalid_after_its_check_is_finished() {
    let cluster = TestCluster::new(2);
    let (channel, ledger) = start_with_circuit(&cluster).await;
    let cancellation = vec![Operation::CancelOfferId(OFFER_ID)];
    channel.submit(cancellation, None).await.unwrap();
    // Every voter gets the certificate. The clock is simulated.
    tokio::time::sleep(Duration::from_secs(1)).await;
    (2..7).for_each(|voter| cluster.lock_host(voter).drops_proposals = true);
    let fail_back = remove_circuit(&channel, Evidence::Certified);
    (tokio::time::timeout(Duration::from_secs(1), fail_back).await).unwrap_err();
    channel.client.shut_down().await;

    confirm_preimage(&cluster, &channel);
    let spends = std::mem::take(&mut *cluster.ledger.spends.lock());
    for voter in 0..7 {
        let (voters_ledger, spends) = (cluster.ledger.clone(), spends.clone());
        cluster.lock_host(voter).drops_proposals = false;
        cluster.set_hook(voter, move |request, response| {
            if matches!(request, Request::AcceptStep(_)) {
                voters_ledger.spends.lock().clone_from(&spends);
            }
            Some(response)
        });
    }
    let mut options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
    options.ledger = ledger;
    let client = cluster.start_client(options).await;
    wait_until(|| client.is_available()).await;
    let resumed = client.resume_slot(channel.slot).await;
    let state = resumed.expect("the decided step blocks its slot").state;
    assert_eq!(state.list_circuits().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn client_without_a_ledger_view_writes_off_a_forward_and_sends_a_padding_htlc() {
    let cluster = TestCluster::new(2);
    let (channel, _) = start_with_circuit(&cluster).await;
    channel.client.shut_down().await;
    *cluster.ledger.mined_count.lock() = 1;
    let mut options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
    options.ledger = ClientOptions::new(cluster.cluster.clone(), cluster.node_key.clone()).ledger;
    let client = cluster.start_client(options).await;
    wait_until(|| client.is_available() && client.get_confirmed_height() == Some(HEIGHT + 1)).await;
    let (slot, htlc_id) = (channel.slot, 0);
    let channel = TestChannel { client, slot };
    channel.client.resume_slot(slot).await.unwrap();

    let subject = ChargeSubject::WriteOff(IncomingHtlcId { slot, htlc_id });
    (channel.client.obtain_charge(subject, AMOUNT_MSAT).await).unwrap();
    remove_circuit(&channel, Evidence::WriteOff).await.unwrap();
    let padding_htlc = Update::Add {
        amount_msat: (channel.get_state().get_channel().unwrap().parameters())
            .remote_config
            .htlc_minimum_msat
            .max(1),
        payment_hash: PADDING_HTLC_PAYMENT_HASH,
        cltv_expiry: HEIGHT + 50,
        funding: (1, Backing::PaddingHtlc),
    };
    channel.sign_remote(vec![padding_htlc]).await.unwrap();
}
