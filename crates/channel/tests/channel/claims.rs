//! Every claim, checked by Bitcoin Core's script interpreter.

use bitcoin::{
    Amount, OutPoint, Sequence, Transaction, TxOut, absolute::LockTime, transaction::Version,
};
use lnquorum_channel::*;

use crate::fixture::*;

/// Enough seeds to give every key both parities.
const SEED_COUNT: u8 = 12;

fn build_commitment(parties: &Parties, owner: Side) -> Commitment {
    let htlcs = vec![
        build_htlc(Side::Local, 1, 20_000_500),
        build_htlc(Side::Remote, 2, 30_000_000),
    ];
    parties
        .build_context()
        .build_commitment(&parties.build_content(owner, htlcs))
        .unwrap()
}

fn build_sweep(
    plan: &SpendPlan,
    parent: &Transaction,
    output_index: usize,
) -> (Transaction, [TxOut; 1]) {
    let transaction = Transaction {
        version: Version::TWO,
        lock_time: plan.lock_time.get_minimum(),
        input: vec![plan.build_input(OutPoint::new(parent.compute_txid(), output_index as u32))],
        output: vec![TxOut {
            value: Amount::from_sat(300),
            script_pubkey: plan.script_pubkey.clone(),
        }],
    };
    (transaction, [parent.output[output_index].clone()])
}

fn resolve_claim(parties: &Parties, claim: &Claim) -> SpendPlan {
    let point = parties.derive_commitment_point(claim.get_commitment_owner());
    claim.resolve(&parties.build_context(), point).unwrap()
}

fn assert_sweep_is_valid(
    parties: &Parties,
    claim: &Claim,
    parent: &Transaction,
    output_index: usize,
) -> Transaction {
    assert_eq!(
        &borsh::from_slice::<Claim>(&borsh::to_vec(claim).unwrap()).unwrap(),
        claim
    );
    let plan = resolve_claim(parties, claim);
    let (mut sweep, prevouts) = build_sweep(&plan, parent, output_index);
    parties.sign_input(&plan, &mut sweep, 0, &prevouts);
    assert_valid_input(&sweep, 0, &prevouts);
    assert_eq!(
        sweep.input[0].segwit_weight().to_wu(),
        plan.compute_input_weight()
    );

    // The script enforces the whole delay: a correctly signed spend one block earlier is invalid.
    if plan.get_delay_blocks() > 0 {
        let mut early_plan = plan.clone();
        early_plan.sequence = Sequence::from_height(plan.get_delay_blocks() - 1);
        let (mut early_sweep, _) = build_sweep(&early_plan, parent, output_index);
        parties.sign_input(&early_plan, &mut early_sweep, 0, &prevouts);
        assert!(!verify_input(&early_sweep, 0, &prevouts));
    }
    sweep
}

fn find_output(commitment: &Commitment, kind: OutputKind) -> usize {
    commitment
        .output_kinds
        .iter()
        .position(|candidate| *candidate == kind)
        .unwrap()
}

#[test]
fn balance_and_anchor_claims_are_valid() {
    for parties in (0..SEED_COUNT).flat_map(Parties::for_each_format) {
        let has_keyed_anchors = parties.format == CommitmentFormat::Anchors;
        for (claim, kind, expected_delay_blocks) in [
            (Claim::ToLocal, OutputKind::ToLocal, 144),
            (
                Claim::LocalCommitmentAnchor,
                OutputKind::Anchor(Side::Local),
                0,
            ),
            (
                Claim::ToRemote,
                OutputKind::ToRemote,
                has_keyed_anchors.into(),
            ),
            (
                Claim::RemoteCommitmentAnchor,
                OutputKind::Anchor(Side::Local),
                0,
            ),
            (Claim::RevokedToLocal, OutputKind::ToLocal, 0),
        ] {
            if claim.is_anchor() && !has_keyed_anchors {
                continue;
            }
            let commitment = build_commitment(&parties, claim.get_commitment_owner());
            assert_sweep_is_valid(
                &parties,
                &claim,
                &commitment.transaction,
                find_output(&commitment, kind),
            );
            assert_eq!(
                resolve_claim(&parties, &claim).get_delay_blocks(),
                expected_delay_blocks
            );
        }
    }
}

#[test]
fn htlc_claims_on_the_remote_commitment_are_valid() {
    for parties in (0..SEED_COUNT).flat_map(Parties::for_each_format) {
        let commitment = build_commitment(&parties, Side::Remote);
        assert_eq!(commitment.htlcs.len(), 2);
        for CommitmentHtlc {
            htlc,
            output_index,
            transaction,
            ..
        } in &commitment.htlcs
        {
            let (output_index, preimage) = (*output_index as usize, build_preimage(htlc.id));
            let (claim, expected_preimage) = match htlc.offerer {
                Side::Local => (
                    Claim::RemoteHtlcTimeout {
                        payment_hash: htlc.payment_hash,
                        cltv_expiry: htlc.cltv_expiry,
                    },
                    None,
                ),
                Side::Remote => (Claim::RemoteHtlcPreimage { preimage }, Some(preimage)),
            };
            let sweep =
                assert_sweep_is_valid(&parties, &claim, &commitment.transaction, output_index);
            assert_eq!(
                extract_preimage(&sweep.input[0].witness, &htlc.payment_hash),
                expected_preimage
            );
            assert_eq!(extract_preimage(&sweep.input[0].witness, &[9; 32]), None);
            assert_sweep_is_valid(
                &parties,
                &Claim::from_revoked_htlc(htlc),
                &commitment.transaction,
                output_index,
            );
            assert_sweep_is_valid(&parties, &Claim::RevokedSecondLevel, transaction, 0);
        }
    }
}

#[test]
fn second_level_transactions_are_valid_with_a_fee_input_at_either_index() {
    for parties in (0..SEED_COUNT).flat_map(Parties::for_each_format) {
        let commitment = build_commitment(&parties, Side::Local);
        let balance_index = find_output(&commitment, OutputKind::ToLocal);
        let mut fee_plan = resolve_claim(&parties, &Claim::ToLocal);
        fee_plan.version = parties.format.get_version();
        let (fee_transaction, [fee_prevout]) =
            build_sweep(&fee_plan, &commitment.transaction, balance_index);
        for (htlc, fee_index) in commitment
            .htlcs
            .iter()
            .flat_map(|htlc| [(htlc, 0), (htlc, 1)])
        {
            let plan = resolve_claim(
                &parties,
                &parties.build_second_level_claim(&commitment, htlc),
            );
            let mut transaction = htlc.transaction.clone();
            let mut prevouts =
                vec![commitment.transaction.output[htlc.output_index as usize].clone()];
            transaction
                .input
                .insert(fee_index, fee_transaction.input[0].clone());
            transaction
                .output
                .insert(fee_index, fee_transaction.output[0].clone());
            prevouts.insert(fee_index, fee_prevout.clone());

            let htlc_index = 1 - fee_index;
            parties.sign_input(&plan, &mut transaction, htlc_index, &prevouts);
            parties.sign_input(&fee_plan, &mut transaction, fee_index, &prevouts);
            assert_valid_input(&transaction, 0, &prevouts);
            assert_valid_input(&transaction, 1, &prevouts);
            assert_eq!(
                transaction.input[htlc_index].segwit_weight().to_wu(),
                plan.compute_input_weight()
            );
            assert_sweep_is_valid(&parties, &Claim::SecondLevel, &transaction, htlc_index);
        }
    }
}

#[test]
fn sighash_is_refused_for_a_transaction_that_violates_the_plan() {
    let parties = Parties::new(1);
    let commitment = build_commitment(&parties, Side::Local);
    let htlc = &commitment.htlcs[0];
    let plan = resolve_claim(
        &parties,
        &parties.build_second_level_claim(&commitment, htlc),
    );
    let prevouts = vec![commitment.transaction.output[htlc.output_index as usize].clone()];
    assert!(
        plan.compute_sighash(&htlc.transaction, 0, &prevouts)
            .is_ok()
    );
    let mutations: [fn(&mut Transaction, &mut Vec<TxOut>); 10] = [
        |transaction, _| transaction.version = Version::ONE,
        |transaction, _| transaction.lock_time = LockTime::from_consensus(9999),
        |transaction, _| transaction.input[0].sequence = Sequence(2),
        |transaction, _| transaction.input.clear(),
        |transaction, _| transaction.output.clear(),
        |transaction, _| transaction.output[0].value -= Amount::ONE_SAT,
        |transaction, prevouts| {
            transaction.output[0].script_pubkey = prevouts[0].script_pubkey.clone()
        },
        |transaction, prevouts| prevouts[0] = transaction.output[0].clone(),
        |_, prevouts| prevouts.clear(),
        |_, prevouts| prevouts.push(TxOut::NULL),
    ];
    for (mutation_index, mutate) in mutations.into_iter().enumerate() {
        let (mut transaction, mut prevouts) = (htlc.transaction.clone(), prevouts.clone());
        mutate(&mut transaction, &mut prevouts);
        let result = plan.compute_sighash(&transaction, 0, &prevouts);
        assert!(
            matches!(result, Err(ChannelError::InvalidSpend { .. })),
            "mutation {mutation_index}"
        );
    }
}

#[test]
fn timeout_claim_is_invalid_before_the_expiry() {
    let parties = Parties::new(1);
    let commitment = build_commitment(&parties, Side::Remote);
    let CommitmentHtlc {
        htlc, output_index, ..
    } = &commitment.htlcs[0];
    let mut plan = resolve_claim(
        &parties,
        &Claim::RemoteHtlcTimeout {
            payment_hash: htlc.payment_hash,
            cltv_expiry: htlc.cltv_expiry,
        },
    );
    let (mut sweep, prevouts) = build_sweep(&plan, &commitment.transaction, *output_index as usize);
    sweep.lock_time = LockTime::from_consensus(htlc.cltv_expiry - 1);
    assert!(plan.compute_sighash(&sweep, 0, &prevouts).is_err());
    plan.lock_time = LockTimeRule::Any;
    parties.sign_input(&plan, &mut sweep, 0, &prevouts);
    assert!(!verify_input(&sweep, 0, &prevouts));
}

#[test]
fn missing_points_and_wrong_secrets_are_errors() {
    let parties = Parties::new(1);
    let context = parties.build_context();
    assert!(Claim::ToRemote.resolve(&context, None).is_ok());
    assert!(
        Claim::RemoteCommitmentAnchor
            .resolve(&context, None)
            .is_ok()
    );
    assert_eq!(
        Claim::ToLocal.resolve(&context, None),
        Err(ChannelError::MissingPerCommitmentPoint)
    );
    let key = resolve_claim(&parties, &Claim::RevokedToLocal).signing_key;
    let secret = parties.derive_secret(Side::Local, "revocation-basepoint");
    assert_eq!(
        key.derive_keypair(&secret, None).err(),
        Some(ChannelError::MissingPerCommitmentSecret)
    );
    assert_eq!(
        key.derive_keypair(&secret, Some(&secret)).err(),
        Some(ChannelError::SecretMismatch)
    );
}
