//! Each device's limit on the forwards that are too small for a budget.

use lnquorum_protocol::{UNBUDGETED_EXPIRY_BLOCKS, Update};
use lnquorum_testkit::script::build_preimage;

use super::*;
use crate::lagging_ledger::close_channel;

const SMALL_MSAT: u64 = 5_999_999;
const LIMIT_MESSAGE: &str = "sat of forwards without a budget at most 12000";

/// Starts a cluster whose limit admits two forwards, and signs them for HTLCs 0 and 1 of [`INCOMING_SLOT`].
fn start_at_limit() -> Fixture {
    let mut fixture = Fixture::start_with_limits(Limits {
        max_unbudgeted_sat: 12_000,
        ..build_test_limits()
    });
    for offer_id in 0..2 {
        forward_htlc(&mut fixture, INCOMING_SLOT, offer_id, INCOMING_EXPIRY).unwrap();
    }
    fixture
}

/// Forwards a new HTLC of `slot`. The outgoing one expires 100 blocks from now.
fn forward_htlc(
    fixture: &mut Fixture,
    slot: Slot,
    offer_id: u64,
    cltv_expiry: u32,
) -> Result<(), ScriptError> {
    let incoming_htlc_id = fixture.receive_htlc(slot, SMALL_MSAT, cltv_expiry);
    let circuit = PaymentCircuit {
        slot: OUTGOING_SLOT,
        offer_id,
        amount_msat: SMALL_MSAT,
        cltv_expiry: fixture.cluster.ledger.get_height() + 100,
    };
    let htlc_id = incoming_htlc_id.htlc_id;
    (fixture.node).submit(slot, vec![Operation::RouteHtlc { htlc_id, circuit }])?;
    let add = build_add(
        htlc_id,
        SMALL_MSAT,
        circuit.cltv_expiry,
        (offer_id, Backing::Forward(incoming_htlc_id)),
    );
    let offer = fixture.channels[1].build_sign_remote(&fixture.node, vec![add])?;
    fixture.node.submit(OUTGOING_SLOT, vec![offer])?;
    sign_offer(fixture)?;
    fixture.channels[1].settle(&mut fixture.node)
}

/// Asks the liars and one honest device, which therefore counts every forward.
fn sign_offer(fixture: &mut Fixture) -> Result<(), ScriptError> {
    fixture.run_with_targets(&[0], |fixture| {
        fixture.channels[1].send_signatures(&mut fixture.node)
    })
}

#[test]
fn limit_spans_channels_and_restarts_until_the_incoming_htlc_is_finished() {
    let mut fixture = start_at_limit();
    let (htlc_id, preimage) = (0, build_preimage(0));
    let fulfillment = vec![Update::Fulfill { htlc_id, preimage }];
    (fixture.channels[1].receive_updates(&mut fixture.node, fulfillment)).unwrap();
    fixture.reboot_voters();
    assert_refused(
        forward_htlc(&mut fixture, OTHER_SLOT, 2, INCOMING_EXPIRY),
        LIMIT_MESSAGE,
    );
    let fulfillment = vec![Update::Fulfill { htlc_id, preimage }];
    (fixture.channels[0].send_updates(&mut fixture.node, fulfillment)).unwrap();
    fixture.reboot_voters();
    sign_offer(&mut fixture).unwrap();
    // A retransmission counts once, also after an amendment has lowered the limit.
    fixture.amend_settings(|settings| settings.limits.max_unbudgeted_sat = 0);
    sign_offer(&mut fixture).unwrap();
}

#[test]
fn forward_of_a_closed_channel_counts_for_144_blocks_after_its_expiry() {
    let mut fixture = start_at_limit();
    close_channel(&fixture.cluster, &fixture.channels[0]);
    fixture.mine_to_height(INCOMING_EXPIRY + UNBUDGETED_EXPIRY_BLOCKS - 1);
    assert_refused(
        forward_htlc(&mut fixture, OTHER_SLOT, 2, 1000),
        LIMIT_MESSAGE,
    );
    fixture.cluster.ledger.mine(1);
    sign_offer(&mut fixture).unwrap();
}

#[test]
fn forward_with_a_distant_incoming_expiry_is_not_signed() {
    let mut fixture = Fixture::start();
    let cltv_expiry = fixture.cluster.ledger.get_height() + 2 * 4032 + 1;
    assert_refused(
        forward_htlc(&mut fixture, INCOMING_SLOT, 0, cltv_expiry),
        Rule::ExpiryMargin,
    );
    fixture.cluster.ledger.mine(1);
    sign_offer(&mut fixture).unwrap();
}
