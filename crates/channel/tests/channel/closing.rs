//! The `option_simple_close` transaction.

use bitcoin::ScriptBuf;
use lnquorum_channel::{ClosingVariant::*, *};

use crate::fixture::*;

fn build_script(prefix: &[u8], data_size: usize) -> ScriptBuf {
    ScriptBuf::from_bytes([prefix, &vec![7; data_size]].concat())
}

fn build_proposal(closer_balance_sat: u64) -> ClosingProposal {
    ClosingProposal {
        closer: Side::Remote,
        local_balance_msat: (FUNDING_SAT - closer_balance_sat) * 1000 - 1,
        remote_balance_msat: closer_balance_sat * 1000 + 1,
        closer_script: build_script(&[0x51, 32], 32),
        closee_script: build_script(&[0, 20], 20),
        fee_sat: 500,
        lock_time: 800_000,
    }
}

#[test]
fn every_variant_is_valid_and_the_closer_pays() {
    let parties = Parties::new(1);
    let context = parties.build_context();
    for (variant, expected_amounts_sat) in [
        (CloserOnly, &[5_999_500][..]),
        (CloseeOnly, &[3_999_999]),
        (CloserAndClosee, &[3_999_999, 5_999_500]),
    ] {
        let closing = context
            .build_closing_transaction(&build_proposal(6_000_000), variant)
            .unwrap();
        let signed = attach_funding_signature(
            &closing.transaction,
            &parties.sign_funding_spend(&closing.funding_sighash),
        );
        assert_valid_input(&signed, 0, &[context.build_funding_output()]);
        assert_eq!(
            signed
                .output
                .iter()
                .map(|output| output.value.to_sat())
                .collect::<Vec<_>>(),
            expected_amounts_sat
        );
        assert_eq!(
            (
                signed.input[0].sequence.0,
                signed.lock_time.to_consensus_u32()
            ),
            (0xffff_fffd, 800_000)
        );
        assert_eq!(context.extract_commitment_number(&signed), None);
    }
}

#[test]
fn closee_selects_a_variant_that_the_closer_signed() {
    for (closer_balance_sat, expected_variants, expected_selection) in [
        (829, &[CloseeOnly][..], CloseeOnly),
        (830, &[CloserAndClosee], CloserAndClosee),
        (6_000_000, &[CloserOnly, CloserAndClosee], CloserAndClosee),
        (FUNDING_SAT - 294, &[CloserOnly], CloserOnly),
    ] {
        let proposal = build_proposal(closer_balance_sat);
        let variants = proposal.list_closer_variants().unwrap();
        assert_eq!(variants, expected_variants);
        assert_eq!(
            proposal.select_closee_variant(variants.contains(&CloserAndClosee)),
            Ok(expected_selection)
        );
    }
}

#[test]
fn op_return_output_has_amount_zero() {
    let proposal = ClosingProposal {
        closer_script: build_script(&[0x6a, 6], 6),
        ..build_proposal(FUNDING_SAT - 1)
    };
    assert_eq!(proposal.list_closer_variants().unwrap(), [CloserOnly]);
    assert_eq!(proposal.build_outputs().unwrap().0.value.to_sat(), 0);
}

#[test]
fn excessive_amounts_are_refused() {
    let context = Parties::new(1).build_context();
    let expected = ChannelError::ClosingFeeExceedsBalance {
        fee_sat: 500,
        balance_sat: 499,
    };
    assert_eq!(
        context.build_closing_transaction(&build_proposal(499), CloseeOnly),
        Err(expected)
    );
    let proposal = ClosingProposal {
        local_balance_msat: u64::MAX,
        ..build_proposal(1000)
    };
    let expected = ChannelError::AmountsExceedFunding {
        funding_sat: FUNDING_SAT,
    };
    assert_eq!(
        context.build_closing_transaction(&proposal, CloseeOnly),
        Err(expected)
    );
}

#[test]
fn shutdown_scripts_follow_bolt_2() {
    for (prefix, data_size, expected) in [
        (&[0, 20][..], 20, true),
        (&[0, 32], 32, true),
        (&[0, 21], 21, false),
        (&[0x51, 32], 32, true),
        (&[0x60, 41], 41, false),
        (&[0x6a, 6], 6, true),
        (&[0x6a, 5], 5, false),
        (&[0x6a, 6], 7, false),
        (&[0x6a, 0x4c, 80], 80, true),
        (&[0x6a, 0x4c, 81], 81, false),
        (&[], 0, false),
    ] {
        assert_eq!(
            is_valid_shutdown_script(&build_script(prefix, data_size)),
            expected,
            "{prefix:?}"
        );
    }
}
