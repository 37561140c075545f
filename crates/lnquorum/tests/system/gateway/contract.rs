//! A refused call changes nothing, and only the peer's own fault fails the channel.

use super::*;
use crate::admin::run_command;
use crate::node::fixture::wait_until;
use crate::onchain::preimages::{DEPOSIT_SAT, ExpectedClaim};

/// Returns an offer of [`AMOUNT_MSAT`] under the daily limit.
pub fn build_offer(offer_id: u64, cltv_expiry: u32) -> update::Kind {
    update::Kind::Add(proto::AddHtlc {
        amount_msat: AMOUNT_MSAT,
        payment_hash: vec![offer_id as u8; 32],
        cltv_expiry,
        backing: Some(proto::Backing {
            kind: proto::backing::Kind::Allowance.into(),
            ticket: offer_id,
            ..Default::default()
        }),
    })
}

pub fn build_closing(
    fixture: &mut Fixture,
    is_closer: bool,
    fee_sat: u64,
) -> proto::SignMutualCloseRequest {
    proto::SignMutualCloseRequest {
        slot: fixture.slot,
        is_closer,
        counterparty_script: fixture.peer.build_payout_script().into_bytes(),
        fee_sat,
        counterparty_nonce: fixture.peer.generate_nonce().unwrap().to_bytes().into(),
        ..Default::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_mutual_close_leaves_the_channel_open() {
    let mut fixture = Fixture::start_with_channel().await;
    let before = fixture.read_state().await;
    let without_nonce = build_closing(&mut fixture, false, 500);
    let too_expensive = build_closing(&mut fixture, true, 1_000_000);
    for (request, code) in [
        (without_nonce, Code::InvalidArgument),
        (too_expensive, Code::FailedPrecondition),
    ] {
        assert_code(call_twice!(fixture, sign_mutual_close, request), code);
        assert_eq!(fixture.read_state().await.sequence, before.sequence);
    }
    receive_htlc(&mut fixture, PREIMAGE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn push_approval_of_a_fundee_is_refused() {
    let fixture = Fixture::start_with_channel().await;
    let request = proto::SetupChannelRequest {
        push_approval: vec![0],
        ..fixture.setup.clone()
    };
    let status = call_twice!(fixture, setup_channel, request).unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument);
    assert!(status.message().contains("is_funder"), "{status}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_closing_proposal_keeps_the_closee_nonce() {
    let mut fixture = Fixture::start_with_channel().await;
    let request = proto::ChannelRequest { slot: fixture.slot };
    let nonce = call_twice!(fixture, create_closing_nonce, request).unwrap();
    let mut request = build_closing(&mut fixture, false, 500);
    request.set_outputs(proto::sign_mutual_close_request::Outputs::CloserOnly);
    let result = call_twice!(fixture, sign_mutual_close, request);
    assert_code(result, Code::FailedPrecondition);
    let request = build_closing(&mut fixture, false, 500);
    let signature = call_twice!(fixture, sign_mutual_close, request).unwrap();
    assert_eq!(signature.nonce, nonce.nonce);
}

#[tokio::test(flavor = "multi_thread")]
async fn offer_that_fails_a_sign_check_is_not_recorded() {
    let mut fixture = Fixture::start_with_channel().await;
    let before = fixture.get_channel().await;
    let height = fixture.ledger.mine(0).await.unwrap();
    // The first expires too soon, and the second exceeds the daily limit of 0.
    for cltv_expiry in [height + 1, height + 100] {
        let request = fixture
            .build_signing(vec![build_offer(0, cltv_expiry)])
            .await;
        let status = call_twice!(fixture, sign_counterparty_commitment, request).unwrap_err();
        assert_eq!(status.code(), Code::FailedPrecondition);
        assert_eq!(status.metadata().get("lnquorum-ticket").unwrap(), "0");
        assert_eq!(fixture.get_channel().await, before);
    }
    receive_htlc(&mut fixture, PREIMAGE).await;
}

/// The gateway's own check passes, because only the devices know the total under the daily limit.
#[tokio::test(flavor = "multi_thread")]
async fn offer_that_only_the_devices_refuse_is_reported_by_the_replay() {
    let mut fixture = Fixture::start_with(|options| {
        options.limits.daily_spending_limit_sat = AMOUNT_MSAT / 1000;
    })
    .await;
    fixture.open_channel().await;
    let expiry = fixture.ledger.mine(0).await.unwrap() + 100;
    let offers = vec![build_offer(0, expiry), build_offer(1, expiry)];
    let request = fixture.build_signing(offers).await;
    let first = fixture.signer.sign_counterparty_commitment(request.clone());
    assert_code(first.await, Code::Unavailable);
    let status = call_twice!(fixture, sign_counterparty_commitment, request.clone()).unwrap_err();
    assert_eq!(status.code(), Code::FailedPrecondition);
    for trailer in ["lnquorum-ticket", "lnquorum-htlc-id"] {
        assert_eq!(status.metadata().get(trailer).unwrap(), "1");
    }
    let replacement = proto::SignCounterpartyCommitmentRequest {
        updates: Vec::new(),
        dropped_tickets: vec![1],
        ..request.clone()
    };
    let signatures = call_twice!(fixture, sign_counterparty_commitment, replacement).unwrap();
    assert_eq!(signatures.htlc_signatures.len(), 1);
    // The signatures of the replacement are not those of the first version.
    let result = call_twice!(fixture, sign_counterparty_commitment, request);
    assert_code(result, Code::FailedPrecondition);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_out_of_order_do_not_fail_the_channel_but_an_invalid_signature_does() {
    let mut fixture = Fixture::start_with_channel().await;
    let (update, encoded) = build_addition(AMOUNT_MSAT, PREIMAGE);
    let request = fixture.build_validation(vec![update], vec![encoded]).await;
    let (mut early, mut invalid) = (request.clone(), request);
    early.commitment_number += 1;
    let result = call_twice!(fixture, validate_holder_commitment, early);
    assert_code(result, Code::FailedPrecondition);
    let result = (fixture.validate_revocation(1, fixture.peer.derive_secret(1))).await;
    assert_code(result, Code::FailedPrecondition);
    invalid.signatures.as_mut().unwrap().partial_signature[31] ^= 1;
    let result = call_twice!(fixture, validate_holder_commitment, invalid);
    assert_code(result, Code::Aborted);
}

#[tokio::test(flavor = "multi_thread")]
async fn allowance_for_a_received_payment_needs_a_funded_reserve() {
    let mut fixture = Fixture::start_with(|options| options.funds_fee_reserve = false).await;
    fixture.open_channel().await;
    let (update, encoded) =
        super::build_addition(lnquorum_protocol::MIN_BUDGETED_SAT * 1000, PREIMAGE);
    fixture.receive_update(update, encoded).await;
    let (slot, htlc_id) = (fixture.slot, 0);
    let request = proto::RequestAllowanceRequest { slot, htlc_id };
    let cluster = fixture.observer.cluster().clone();
    let status = call_twice!(fixture, request_allowance, request).unwrap_err();
    assert_eq!(
        (status.code(), get_rule(&status)),
        (Code::FailedPrecondition, "fee_reserve")
    );
    let outputs = lnquorum_testkit::cluster::build_fee_outputs(&cluster);
    fixture.ledger.fund(&outputs).await.unwrap();
    fixture.ledger.mine(3).await.unwrap();
    call_twice!(fixture, request_allowance, request).unwrap();

    call_twice!(fixture, force_close, proto::ChannelRequest { slot }).unwrap();
    let result = call_twice!(fixture, request_allowance, request);
    assert_code(result, Code::FailedPrecondition);
}

#[tokio::test(flavor = "multi_thread")]
async fn offer_without_its_circuit_or_payment_gets_a_final_refusal() {
    let mut fixture = Fixture::start_with_channel().await;
    let expiry = fixture.ledger.mine(0).await.unwrap() + 100;
    for kind in [proto::backing::Kind::Forward, proto::backing::Kind::Payment] {
        let offer = update::Kind::Add(proto::AddHtlc {
            amount_msat: AMOUNT_MSAT,
            payment_hash: vec![0; 32],
            cltv_expiry: expiry,
            backing: Some(proto::Backing {
                kind: kind.into(),
                source_slot: fixture.slot,
                ..Default::default()
            }),
        });
        let request = fixture.build_signing(vec![offer]).await;
        let result = call_twice!(fixture, sign_counterparty_commitment, request);
        assert_code(result, Code::FailedPrecondition);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_htlcs_are_refused_while_all_watchtowers_lag() {
    let mut fixture = Fixture::start_with(|options| {
        options.limits.daily_spending_limit_sat = AMOUNT_MSAT / 1000;
        options.starts_watchtower = true;
    })
    .await;
    fixture.open_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let request = proto::RequestAllowanceRequest {
        slot: fixture.slot,
        htlc_id: 0,
    };
    call_twice!(fixture, request_allowance, request).unwrap();
    fixture.cluster.kill(Process::Watchtower);
    let height = fixture
        .ledger
        .mine(lnquorum_protocol::WATCHTOWER_LAG_BLOCKS)
        .await
        .unwrap();
    let refused_allowance = wait_until("a refusal", async || {
        fixture
            .signer
            .clone()
            .request_allowance(request)
            .await
            .err()
    })
    .await;
    let info = call_twice!(fixture, get_info, proto::GetInfoRequest {}).unwrap();
    assert!(!info.has_current_watchtower);
    let request = fixture
        .build_signing(vec![build_offer(0, height + 100)])
        .await;
    let refused_offer = call_twice!(fixture, sign_counterparty_commitment, request).unwrap_err();
    for status in [refused_allowance, refused_offer] {
        assert_eq!(status.code(), Code::FailedPrecondition);
        assert!(status.message().contains("a watchtower's pass"), "{status}");
    }
}

/// The peer goes offline while it owes a revocation, and the node then learns the preimage.
#[tokio::test(flavor = "multi_thread")]
async fn watchtower_claims_an_htlc_whose_fulfillment_could_not_be_signed() {
    let mut fixture = start_with_unresponsive_peer().await;
    let request = (fixture.build_signing(vec![build_fulfillment(0, PREIMAGE)])).await;
    let result = call_twice!(fixture, sign_counterparty_commitment, request);
    assert_code(result, Code::FailedPrecondition);
    fixture.cluster.start(Process::Watchtower).unwrap();
    check_claim(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn watchtower_claims_an_htlc_whose_preimage_is_recorded_after_the_close() {
    let mut fixture = start_with_unresponsive_peer().await;
    let slot = fixture.slot;
    call_twice!(fixture, force_close, proto::ChannelRequest { slot }).unwrap();
    let build_request = |preimage: [u8; 32]| proto::RecordPreimageRequest {
        slot,
        htlc_id: Some(0),
        preimage: preimage.into(),
    };
    let result = call_twice!(fixture, record_preimage, build_request([9; 32]));
    assert_code(result, Code::FailedPrecondition);
    call_twice!(fixture, record_preimage, build_request(PREIMAGE)).unwrap();
    for voter in (0..fixture.cluster.voter_count()).map(Process::Voter) {
        fixture.cluster.kill(voter);
    }
    fixture.cluster.start_all().unwrap();
    fixture.restart_gateway(false).await;
    let htlcs = fixture.get_channel().await.htlcs;
    assert_eq!(htlcs[0].recorded_preimage, PREIMAGE);
    fixture.cluster.start(Process::Watchtower).unwrap();
    check_claim(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_claims_an_htlc_whose_preimage_is_recorded() {
    let mut fixture = start_with_unresponsive_peer().await;
    let (slot, preimage) = (fixture.slot, PREIMAGE.into());
    let request = proto::RecordPreimageRequest {
        slot,
        preimage,
        htlc_id: None,
    };
    call_twice!(fixture, record_preimage, request).unwrap();
    for voter in [1, 3, 5, 6].map(Process::Voter) {
        fixture.cluster.kill(voter);
    }
    let directory = fixture.cluster.directory().to_owned();
    let url = fixture.cluster.get_ledger_config().url;
    let start = format!("start --manifest device0/manifest.bin --devices 0,2,4 --ledger-url {url}");
    let plan = format!("plan --destination {DESTINATION} --yes");
    for (step, file) in [(start, "freeze"), (plan, "plan")] {
        run_command(
            &directory,
            &format!("recover {step} --dir rescue --output {file}"),
        );
        for device in [0, 2, 4] {
            run_command(
                &directory,
                &format!("approval approve --dir device{device} --yes {file}"),
            );
        }
        run_command(&directory, &format!("approval submit --dir device0 {file}"));
    }
    let build_option = |name, file| format!("--{name}={}", directory.join(file).display());
    let (rescue, plan) = (build_option("dir", "rescue"), build_option("plan", "plan"));
    let arguments = ["recover", "sweep", "--slot-count=0", &rescue, &plan];
    fixture.cluster.spawn("sweep", arguments).unwrap();
    check_claim(&fixture).await;
}

const DESTINATION: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
const CLAIMED_SAT: u64 = 300_000;

/// Leaves incoming HTLC 0 of [`CLAIMED_SAT`], and a peer that owes a revocation.
async fn start_with_unresponsive_peer() -> Fixture {
    let mut fixture = Fixture::start_with_channel().await;
    let deposit = bitcoin::TxOut {
        value: bitcoin::Amount::from_sat(DEPOSIT_SAT),
        script_pubkey: fixture.observer.cluster().wallet_script().clone(),
    };
    fixture.ledger.fund(&[deposit]).await.unwrap();
    fixture.ledger.mine(1).await.unwrap();
    for (amount_msat, preimage) in [(CLAIMED_SAT * 1000, PREIMAGE), (1000, [8; 32])] {
        let (update, encoded) = build_addition(amount_msat, preimage);
        fixture.receive_update(update, encoded).await;
    }
    let request = fixture.build_signing(vec![update::Kind::Fail(1)]).await;
    call_twice!(fixture, sign_counterparty_commitment, request).unwrap();
    fixture
}

/// Requires a close before the expiry and the claim of HTLC 0, to the satoshi.
async fn check_claim(fixture: &Fixture) {
    let state = fixture.observer.get_state(fixture.slot).unwrap();
    let parameters = state.get_channel().unwrap().parameters();
    let claim = ExpectedClaim {
        funding_outpoint: parameters.funding_outpoint,
        funding_sat: parameters.funding_sat,
        balance_sat: ChannelOptions::default().push_msat / 1000,
        htlc_sat: CLAIMED_SAT,
        cltv_expiry: INCOMING_EXPIRY,
    };
    let destination = DESTINATION.parse::<bitcoin::Address<_>>().unwrap();
    let scripts = [
        fixture.observer.cluster().wallet_script().clone(),
        (fixture
            .observer
            .cluster()
            .get_script(lnquorum_protocol::spend::Account::FeeReserve))
        .clone(),
        destination.assume_checked().script_pubkey(),
    ];
    claim.check(&fixture.ledger, &scripts).await;
}
