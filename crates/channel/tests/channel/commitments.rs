//! Commitment construction and recognition.

use bitcoin::{Transaction, TxOut};
use lnquorum_channel::{borsh_adapter::Consensus, *};
use proptest::prelude::*;

use crate::fixture::*;

fn sum_outputs_sat(transaction: &Transaction) -> u64 {
    transaction
        .output
        .iter()
        .map(|output| output.value.to_sat())
        .sum()
}

#[test]
fn both_parties_build_the_same_valid_commitment() {
    for (parties, owner) in (0..8).flat_map(|seed| SIDES.map(|owner| (Parties::new(seed), owner))) {
        let context = parties.build_context();
        let content = parties.build_content(
            owner,
            vec![
                build_htlc(Side::Local, 0, 900_000),
                build_htlc(Side::Remote, 0, 900_000),
            ],
        );
        let commitment = context.build_commitment(&content).unwrap();
        let peer_context = ChannelContext::new(context.parameters().swap_sides()).unwrap();
        let peer_commitment = peer_context
            .build_commitment(&content.swap_sides())
            .unwrap();
        assert_eq!(commitment.transaction, peer_commitment.transaction);
        let list_sighashes = |commitment: &Commitment| {
            commitment
                .htlcs
                .iter()
                .map(|htlc| htlc.sighash)
                .collect::<Vec<_>>()
        };
        assert_eq!(
            list_sighashes(&commitment),
            list_sighashes(&peer_commitment)
        );

        let signed = attach_funding_signature(
            &commitment.transaction,
            &parties.sign_funding_spend(&commitment.funding_sighash),
        );
        assert_valid_input(&signed, 0, &[context.build_funding_output()]);
        assert!(signed.weight().to_wu() <= compute_commitment_weight(2));
        assert!(context.is_signed_commitment(&content, &signed));
        let other_signature = parties.sign_funding_spend(&[1; 32]);
        let forged = attach_funding_signature(&commitment.transaction, &other_signature);
        for unsigned in [&commitment.transaction, &forged] {
            assert!(!context.is_signed_commitment(&content, unsigned));
        }
        assert_eq!(
            FUNDING_SAT - sum_outputs_sat(&signed),
            compute_commitment_fee_sat(2500, 2)
        );
    }
}

#[test]
fn largest_commitment_has_valid_htlc_transactions() {
    let parties = Parties::new(3);
    let context = parties.build_context();
    let htlcs = SIDES.iter().flat_map(|&offerer| {
        (0..483).map(move |id| build_htlc(offerer, id, 1_000_000 + id % 7 * 1000))
    });
    let mut content = parties.build_content(Side::Local, htlcs.collect());
    let commitment = context.build_commitment(&content).unwrap();
    assert_eq!(
        (commitment.htlcs.len(), commitment.transaction.output.len()),
        (966, 970)
    );
    assert!(commitment.transaction.output.is_sorted());
    for htlc in commitment.htlcs.iter().step_by(5) {
        let plan = parties
            .build_second_level_claim(&commitment, htlc)
            .resolve(&context, content.per_commitment_point)
            .unwrap();
        let prevouts = [commitment.transaction.output[htlc.output_index as usize].clone()];
        let mut transaction = htlc.transaction.clone();
        parties.sign_input(&plan, &mut transaction, 0, &prevouts);
        assert!(verify_input(&transaction, 0, &prevouts));
    }
    let kinds = context.classify_outputs(
        &commitment.transaction,
        Side::Local,
        content.per_commitment_point,
        &content.htlcs,
    );
    assert_eq!(kinds.unwrap(), commitment.output_kinds);

    content.htlcs.push(build_htlc(Side::Remote, 483, 0));
    assert_eq!(
        context.build_commitment(&content),
        Err(ChannelError::TooManyHtlcs {
            offerer: Side::Remote,
            htlc_count: 484
        })
    );
}

#[test]
fn identical_outputs_are_ordered_by_expiry() {
    let parties = Parties::new(1);
    let htlcs = [(0, 700), (1, 500), (2, 600)].map(|(id, cltv_expiry)| Htlc {
        id,
        cltv_expiry,
        ..build_htlc(Side::Local, 0, 5_000_999 - id)
    });
    let commitment = parties
        .build_context()
        .build_commitment(&parties.build_content(Side::Local, htlcs.to_vec()))
        .unwrap();
    let lock_times: Vec<u32> = commitment
        .htlcs
        .iter()
        .map(|htlc| htlc.transaction.lock_time.to_consensus_u32())
        .collect();
    assert_eq!(lock_times, [500, 600, 700]);
}

#[test]
fn trimming_uses_the_dust_limit_of_the_owner() {
    let parties = Parties::new(1);
    let htlcs: Vec<Htlc> = (0..)
        .zip([353_999, 354_000, 545_999, 546_000])
        .map(|(id, amount_msat)| build_htlc(Side::Local, id, amount_msat))
        .collect();
    for (owner, expected_count) in [(Side::Local, 3), (Side::Remote, 1)] {
        let commitment = parties
            .build_context()
            .build_commitment(&parties.build_content(owner, htlcs.clone()))
            .unwrap();
        assert_eq!(commitment.htlcs.len(), expected_count);
    }
}

#[test]
fn funder_that_cannot_pay_has_no_output_and_no_anchor() {
    let parties = Parties::new(1);
    let context = parties.build_context();
    let build = |local_balance_msat, htlcs: Vec<Htlc>| {
        let htlc_total_msat: u64 = htlcs.iter().map(|htlc| htlc.amount_msat).sum();
        let remote_balance_msat = FUNDING_SAT * 1000 - local_balance_msat - htlc_total_msat;
        context.build_commitment(&CommitmentContent {
            local_balance_msat,
            remote_balance_msat,
            ..parties.build_content(Side::Local, htlcs)
        })
    };
    assert_eq!(
        build(1_000_000, vec![]).unwrap().output_kinds,
        [OutputKind::Anchor(Side::Remote), OutputKind::ToRemote]
    );
    let kinds = build(1_000_000, vec![build_htlc(Side::Remote, 0, 900_000)])
        .unwrap()
        .output_kinds;
    assert!(
        kinds.contains(&OutputKind::Anchor(Side::Local)) && !kinds.contains(&OutputKind::ToLocal)
    );
    assert_eq!(
        build(329_000, vec![]),
        Err(ChannelError::AmountsExceedFunding {
            funding_sat: FUNDING_SAT
        })
    );
}

#[test]
fn outputs_are_classified_by_what_is_known() {
    let parties = Parties::new(1);
    let context = parties.build_context();
    let htlc = build_htlc(Side::Remote, 1, 900_000);
    let content = parties.build_content(Side::Remote, vec![htlc]);
    let point = content.per_commitment_point;
    let commitment = context.build_commitment(&content).unwrap();
    let classify = |owner, point: Option<_>, candidates: &[Htlc]| {
        context
            .classify_outputs(&commitment.transaction, owner, point, candidates)
            .unwrap()
    };
    let count_unknown = |kinds: Vec<OutputKind>| {
        kinds
            .iter()
            .filter(|kind| **kind == OutputKind::Unknown)
            .count()
    };
    let absent_htlc = build_htlc(Side::Remote, 0, 900_000);
    assert_eq!(
        classify(Side::Remote, Some(point), &[absent_htlc, htlc]),
        commitment.output_kinds
    );
    assert_eq!(
        count_unknown(classify(Side::Remote, Some(point), &[absent_htlc])),
        1
    );
    assert_eq!(count_unknown(classify(Side::Remote, None, &[htlc])), 3);
    assert_eq!(
        count_unknown(classify(Side::Local, Some(point), &[htlc])),
        5
    );

    for (output, kind) in commitment
        .transaction
        .output
        .iter()
        .zip(&commitment.output_kinds)
    {
        let script = match kind {
            OutputKind::ToLocal => context.build_to_local_script(Side::Remote, &point).unwrap(),
            OutputKind::ToRemote => context.build_to_remote_script(Side::Remote),
            OutputKind::Anchor(Side::Remote) => context
                .build_owner_anchor_script(Side::Remote, &point)
                .unwrap(),
            OutputKind::Anchor(Side::Local) => {
                context.build_counterparty_anchor_script(Side::Remote)
            }
            OutputKind::Htlc(htlc) => context
                .build_htlc_script(Side::Remote, &point, htlc)
                .unwrap(),
            OutputKind::Unknown | OutputKind::SharedAnchor => panic!("unexpected output {kind:?}"),
        };
        assert_eq!(output.script_pubkey, script);
    }
    let second_level_script = context
        .build_second_level_script(Side::Remote, &point)
        .unwrap();
    assert_eq!(
        commitment.htlcs[0].transaction.output[0].script_pubkey,
        second_level_script
    );
}

#[test]
fn invalid_parameters_are_refused() {
    let mut parameters = Parties::new(1).build_parameters();
    let oversized = ChannelParameters {
        funding_sat: u64::MAX,
        ..parameters.clone()
    };
    assert_eq!(
        ChannelContext::new(oversized),
        Err(ChannelError::FundingTooLarge {
            funding_sat: u64::MAX
        })
    );
    parameters.remote_config.to_self_delay = 0;
    assert_eq!(
        ChannelContext::new(parameters),
        Err(ChannelError::ZeroToSelfDelay)
    );
}

#[test]
fn stored_types_round_trip_through_borsh() {
    let parties = Parties::new(1);
    let (context, content) = (
        parties.build_context(),
        parties.build_content(Side::Local, vec![build_htlc(Side::Local, 0, 900_000)]),
    );
    let transaction = attach_funding_signature(
        &context.build_commitment(&content).unwrap().transaction,
        &[1; 64],
    );
    let value = (
        Consensus(context.build_funding_output()),
        Consensus(transaction),
        context,
        content,
    );
    let decoded: (
        Consensus<TxOut>,
        Consensus<Transaction>,
        ChannelContext,
        CommitmentContent,
    ) = borsh::from_slice(&borsh::to_vec(&value).unwrap()).unwrap();
    assert_eq!(decoded, value);
}

fn generate_amount_msat() -> impl Strategy<Value = u64> {
    prop_oneof![6 => 0..2_000_000u64, 6 => 0..4_000_000_000u64, 1 => any::<u64>(), 1 => Just(u64::MAX)]
}

proptest! {
    #[test]
    fn any_content_gives_an_error_or_a_consistent_commitment(
        owner in prop::sample::select(&SIDES),
        number in prop_oneof![9 => 0..=MAX_COMMITMENT_NUMBER, 1 => any::<u64>()],
        feerate_per_kw in prop_oneof![0..20_000u32, any::<u32>()],
        balances_msat in [generate_amount_msat(), generate_amount_msat()],
        htlcs in prop::collection::vec((prop::sample::select(&SIDES), generate_amount_msat(), any::<u32>()), 0..4),
    ) {
        let parties = Parties::new(1);
        let context = parties.build_context();
        let htlcs = (0..).zip(htlcs).map(|(id, (offerer, amount_msat, cltv_expiry))| Htlc { cltv_expiry, ..build_htlc(offerer, id, amount_msat) });
        let content = CommitmentContent {
            number,
            feerate_per_kw,
            local_balance_msat: balances_msat[0],
            remote_balance_msat: balances_msat[1],
            htlcs: htlcs.collect(),
            ..parties.build_content(owner, vec![])
        };
        if let Ok(commitment) = context.build_commitment(&content) {
            prop_assert!(sum_outputs_sat(&commitment.transaction) <= FUNDING_SAT);
            prop_assert!(commitment.transaction.output.is_sorted());
            prop_assert_eq!(context.extract_commitment_number(&commitment.transaction), Some(number));
            let kinds = context.classify_outputs(&commitment.transaction, owner, content.per_commitment_point, &content.htlcs);
            prop_assert_eq!(kinds, Ok(commitment.output_kinds));
        }
    }
}
