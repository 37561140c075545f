//! Each rule of the model accepts a right history, and refuses a wrong one.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, OutPoint, Transaction, TxIn, TxOut, Witness, absolute, transaction};

use super::*;

const PREIMAGE: [u8; 32] = [7; 32];
const CHANNELS: [ChannelKey; 2] = [[1; 32], [2; 32]];
const PART_MSAT: u64 = 100_000_000;

fn get_hash() -> PaymentHash {
    sha256::Hash::hash(&PREIMAGE).to_byte_array()
}

fn get_funding_outpoint(index: usize) -> OutPoint {
    OutPoint::new(bitcoin::Txid::all_zeros(), index as u32)
}

/// Returns a model with one HTLC of `PART_MSAT` on each channel.
fn build_model(purpose: Purpose, directions: [Direction; 2]) -> Model {
    let mut model = Model::default();
    if matches!(purpose, Purpose::Forward) {
        model.add_forward(ForwardTerms {
            hash: get_hash(),
            outgoing: CHANNELS[1],
            amount_msat: PART_MSAT,
            expiry: 500,
        });
    }
    model.add_purpose(get_hash(), purpose);
    for (index, direction) in directions.into_iter().enumerate() {
        let terms = HtlcTerms {
            id: 0,
            hash: get_hash(),
            amount_msat: PART_MSAT,
            expiry: 500,
        };
        model.add_channel(CHANNELS[index], get_funding_outpoint(index));
        model.add_htlc(CHANNELS[index], direction, terms).unwrap();
    }
    model
}

fn build_spend(previous_output: OutPoint, witness_element: [u8; 32]) -> Transaction {
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            previous_output,
            witness: Witness::from_slice(&[witness_element; 4]),
            ..TxIn::default()
        }],
        output: vec![TxOut {
            value: Amount::from_sat(PART_MSAT / 1000),
            ..TxOut::NULL
        }],
    }
}

/// Closes channel 1 with its HTLC, and spends that with `witness_element`.
fn build_chain(witness_element: [u8; 32]) -> Chain {
    build_chain_with_height(witness_element, 2)
}

fn build_chain_with_height(witness_element: [u8; 32], claim_height: u32) -> Chain {
    let commitment = build_spend(get_funding_outpoint(1), witness_element);
    let claim = build_spend(OutPoint::new(commitment.compute_txid(), 0), witness_element);
    Chain::from_iter([(commitment, 1), (claim, claim_height)])
}

fn find_broken_property(model: &Model, chain: &Chain) -> Option<Property> {
    let result = model.check_outcomes(chain, 0);
    result.err().map(|violation| violation.property)
}

#[test]
fn invoice_needs_all_parts_once_one_is_fulfilled() {
    let amount_msat = 2 * PART_MSAT;
    let mut model = build_model(Purpose::Invoice { amount_msat }, [Direction::Incoming; 2]);
    (model.remove_htlc(CHANNELS[0], Direction::Incoming, 0, false)).unwrap();
    assert_eq!(find_broken_property(&model, &build_chain(PREIMAGE)), None);
    assert_eq!(
        find_broken_property(&model, &build_chain([0; 32])),
        Some(Property::Atomicity)
    );
}

#[test]
fn paid_forward_needs_its_incoming_htlc() {
    let mut model = build_model(Purpose::Forward, [Direction::Incoming, Direction::Outgoing]);
    (model.remove_htlc(CHANNELS[0], Direction::Incoming, 0, true)).unwrap();
    assert_eq!(find_broken_property(&model, &build_chain([0; 32])), None);
    assert_eq!(
        find_broken_property(&model, &build_chain(PREIMAGE)),
        Some(Property::Balance)
    );
}

#[test]
fn breach_voids_only_an_unacknowledged_fulfillment() {
    let mut close = build_spend(get_funding_outpoint(1), [0; 32]);
    close.output[0].value = Amount::from_sat(1);
    let (close_txid, unconfirmed_txid) = (close.compute_txid(), bitcoin::Txid::all_zeros());
    let chain = Chain::from_iter([(close, 1)]);
    for (revoked_txid, is_acknowledged, is_paid) in [
        (close_txid, false, false),
        (close_txid, true, true),
        (unconfirmed_txid, false, true),
    ] {
        let mut model = build_model(Purpose::Forward, [Direction::Incoming, Direction::Outgoing]);
        model.record_node_revocation(CHANNELS[1]);
        (model.remove_htlc(CHANNELS[1], Direction::Outgoing, 0, false)).unwrap();
        if is_acknowledged {
            model.record_node_revocation(CHANNELS[1]);
        }
        model.record_breach(CHANNELS[1], revoked_txid);
        assert_eq!(model.check_claim_deadlines(&chain, 0).is_err(), is_paid);
        assert_eq!(
            find_broken_property(&model, &chain),
            is_paid.then_some(Property::Balance)
        );
    }
}

#[test]
fn failed_payment_pays_nothing() {
    let purpose = Purpose::Payment {
        amount_msat: 2 * PART_MSAT,
        is_approved: true,
    };
    let mut model = build_model(purpose, [Direction::Outgoing; 2]);
    let call = model.start_call(Subject::Payment(get_hash()), 0);
    assert_eq!(find_broken_property(&model, &build_chain(PREIMAGE)), None);
    model.end_call(call, Answer::Failed("3 parts were failed".into()));
    assert_eq!(find_broken_property(&model, &build_chain([0; 32])), None);
    assert_eq!(
        find_broken_property(&model, &build_chain(PREIMAGE)),
        Some(Property::Answer)
    );
}

#[test]
fn close_needs_a_request_or_a_deadline() {
    let mut model = build_model(
        Purpose::Invoice { amount_msat: 1 },
        [Direction::Incoming; 2],
    );
    let call = model.start_call(Subject::Close(CHANNELS[0]), 0);
    assert!(model.may_close(CHANNELS[0]));
    model.end_call(call, Answer::Failed("refused".into()));
    model.record_block(490, &[CHANNELS[1]]);
    let check_close = |index| {
        model.check_closes(|outpoint| {
            (outpoint == get_funding_outpoint(index)).then(|| build_spend(outpoint, [0; 32]))
        })
    };
    assert_eq!(
        check_close(0).unwrap_err().property,
        Property::NeedlessClose
    );
    assert_eq!(check_close(1), Ok(()));
}

#[test]
fn history_lists_a_settlement_once() {
    let mut model = build_model(
        Purpose::Invoice { amount_msat: 1 },
        [Direction::Incoming; 2],
    );
    (model.remove_htlc(CHANNELS[0], Direction::Incoming, 0, false)).unwrap();
    let find_error = |entry_count, balance_msat| {
        let entries = Vec::from_iter((0..entry_count).map(|_| Entry {
            subject: EntrySubject::Channel(CHANNELS[0]),
            amount_msat: PART_MSAT as i64,
            fee_msat: 0,
            hash: Some(get_hash()),
            txid: None,
            class: EntryClass::Other,
        }));
        let expected = ExpectedBalances {
            height: 0,
            wallet_script: Default::default(),
            reserve_scripts: Vec::new(),
            channels_msat: [(CHANNELS[0], balance_msat)].into(),
        };
        model.find_history_error(&Chain::default(), &entries, &expected)
    };
    assert_eq!(find_error(1, PART_MSAT), None);
    assert!(find_error(0, PART_MSAT).unwrap().contains("adds up to 0"));
    assert!(
        find_error(2, 2 * PART_MSAT)
            .unwrap()
            .contains("no fulfilled HTLC")
    );
}

#[test]
fn expired_offer_is_spent_once_a_resolver_has_had_enough_blocks() {
    for (defence, last_height) in [(Defence::Calm, 510), (Defence::Contested, 532)] {
        let mut model = build_model(Purpose::Forward, [Direction::Incoming, Direction::Outgoing]);
        let [timely, late] =
            [last_height, last_height + 1].map(|height| build_chain_with_height([0; 32], height));
        assert_eq!(find_broken_property(&model, &late), None);
        (500..540).for_each(|height| model.record_defence(height, defence));
        assert_eq!(find_broken_property(&model, &timely), None);
        assert_eq!(
            find_broken_property(&model, &late),
            Some(Property::Deadline)
        );
    }
}

#[test]
fn mutual_close_does_not_become_a_force_close() {
    let mut model = build_model(
        Purpose::Invoice { amount_msat: 1 },
        [Direction::Incoming; 2],
    );
    let mutual_close = build_spend(get_funding_outpoint(0), [0; 32]);
    let mut commitment = mutual_close.clone();
    commitment.input[0].sequence = bitcoin::Sequence(0x8000_0000);
    let is_allowed = |model: &Model, close: &Transaction| {
        (model
            .check_closes(|outpoint| (outpoint == get_funding_outpoint(0)).then(|| close.clone())))
        .is_ok()
    };
    model.allow_mutual_close(CHANNELS[0]);
    assert!(is_allowed(&model, &mutual_close) && !is_allowed(&model, &commitment));
    model.allow_commitment(CHANNELS[0]);
    assert!(is_allowed(&model, &commitment));
}

#[test]
fn only_an_urgent_claim_replaces_a_withdrawal() {
    let mut model = build_model(
        Purpose::Invoice { amount_msat: 1 },
        [Direction::Incoming; 2],
    );
    let claim = build_spend(OutPoint::null(), [0; 32]);
    let mut withdrawal = claim.clone();
    withdrawal.output[0].script_pubkey = vec![0x51].into();
    model.add_withdrawal(withdrawal.output[0].script_pubkey.clone(), None);
    let is_allowed = |transaction, height| {
        (model.check_replacement(&Chain::default(), [transaction, &withdrawal], height, 3)).is_ok()
    };
    assert!(is_allowed(&withdrawal, 400) && is_allowed(&claim, 497) && !is_allowed(&claim, 496));
}

#[test]
fn fee_without_a_deadline_follows_the_feerate() {
    let parent = build_spend(OutPoint::null(), [0; 32]);
    let mut child = build_spend(OutPoint::new(parent.compute_txid(), 0), [0; 32]);
    let fee_sat = 50 * child.vsize() as u64;
    child.output[0].value -= Amount::from_sat(fee_sat);
    let chain = Chain::from_iter([(parent, 1), (child.clone(), 10)]);
    let is_allowed = |peak_sat_per_vb| {
        (Model::default().check_fee(&chain, &child, &[], peak_sat_per_vb)).is_ok()
    };
    assert!(is_allowed(21) && !is_allowed(20));
}
