//! The relay rules that depend on one transaction and its spent outputs (`policy/policy.cpp`).

use bitcoin::{Amount, OutPoint, Script, ScriptBuf, TxIn, TxOut, Weight, taproot};

use super::{MempoolPolicy, Rejection, consensus::Candidate};

const MAX_STANDARD_WEIGHT: Weight = Weight::from_wu(400_000);
const MIN_BASE_SIZE: usize = 65;
const MAX_SCRIPT_SIG_SIZE: usize = 1_650;
const MAX_WITNESS_SCRIPT_SIZE: usize = 3_600;
const MAX_STACK_ITEM_COUNT: usize = 100;
const MAX_STACK_ITEM_SIZE: usize = 80;

pub(super) fn list_dust_outpoints(candidate: &Candidate) -> impl Iterator<Item = OutPoint> {
    let is_dust = |output: &TxOut| output.value < output.script_pubkey.minimal_non_dust();
    ((0..).zip(&candidate.transaction.output))
        .filter(move |(_, output)| is_dust(output))
        .map(|(vout, _)| OutPoint::new(candidate.txid, vout))
}

pub(super) fn check_standardness(
    candidate: &Candidate,
    policy: MempoolPolicy,
) -> Result<(), Rejection> {
    let (inputs, outputs) = (&candidate.transaction.input, &candidate.transaction.output);
    let scripts = || outputs.iter().map(|output| &*output.script_pubkey);
    let script_sigs = || inputs.iter().map(|input| &input.script_sig);
    let data_carriers = Vec::from_iter(scripts().filter(|script| script.is_op_return()));
    let (max_data_carrier_count, max_data_size) = match policy {
        MempoolPolicy::Core29 => (1, 83),
        MempoolPolicy::Core31 => (usize::MAX, 100_000),
    };
    // Ephemeral dust: a transaction without a fee may have one dust output.
    let max_dust_count = usize::from(candidate.fee == Amount::ZERO);
    let spent_scripts = || (candidate.spent_outputs.iter()).map(|output| &*output.script_pubkey);
    let rules = [
        (
            "version",
            (1..=3).contains(&candidate.transaction.version.0),
        ),
        ("tx-size", candidate.weight <= MAX_STANDARD_WEIGHT),
        (
            "scriptsig-size",
            script_sigs().all(|script| script.len() <= MAX_SCRIPT_SIG_SIZE),
        ),
        (
            "scriptsig-not-pushonly",
            script_sigs().all(|script| script.is_push_only()),
        ),
        ("scriptpubkey", scripts().all(is_standard_output)),
        (
            "dust",
            list_dust_outpoints(candidate).count() <= max_dust_count,
        ),
        (
            "multi-op-return",
            data_carriers.len() <= max_data_carrier_count,
        ),
        (
            "datacarrier",
            data_carriers
                .iter()
                .map(|script| script.len())
                .sum::<usize>()
                <= max_data_size,
        ),
        (
            "tx-size-small",
            candidate.transaction.base_size() >= MIN_BASE_SIZE,
        ),
        (
            "bad-txns-nonstandard-inputs",
            spent_scripts().all(is_known_type),
        ),
        (
            "bad-witness-nonstandard",
            inputs.iter().zip(spent_scripts()).all(is_standard_witness),
        ),
    ];
    match rules.into_iter().find(|(_, is_met)| !is_met) {
        Some((reason, _)) => Err(Rejection::Malformed(reason)),
        None => Ok(()),
    }
}

fn is_anchor(script: &Script) -> bool {
    *script == ScriptBuf::new_p2a()
}

fn is_known_type(script: &Script) -> bool {
    script.is_p2tr()
        || script.is_p2wsh()
        || script.is_p2wpkh()
        || script.is_p2sh()
        || script.is_p2pkh()
        || script.is_p2pk()
        || script.is_multisig()
        || is_anchor(script)
}

fn is_standard_output(script: &Script) -> bool {
    let is_future_witness_program =
        (script.witness_version()).is_some_and(|version| version.to_num() > 0);
    let is_data_carrier = script.is_op_return() && script[1..].is_push_only();
    is_known_type(script) || is_future_witness_program || is_data_carrier
}

fn is_standard_witness((input, spent_script): (&TxIn, &Script)) -> bool {
    let witness = &input.witness;
    let are_items_small = |script_item_count: usize| {
        (witness
            .iter()
            .take(witness.len().saturating_sub(script_item_count)))
        .all(|item| item.len() <= MAX_STACK_ITEM_SIZE)
    };
    if spent_script.is_p2wsh() {
        witness
            .last()
            .is_none_or(|script| script.len() <= MAX_WITNESS_SCRIPT_SIZE)
            && witness.len() <= MAX_STACK_ITEM_COUNT + 1
            && are_items_small(1)
    } else if spent_script.is_p2tr() && witness.len() >= 2 {
        // An annex or an unknown leaf version is reserved for upgrades.
        let first_byte = witness.last().and_then(<[u8]>::first);
        first_byte.is_some_and(|byte| {
            byte & taproot::TAPROOT_LEAF_MASK == taproot::TAPROOT_LEAF_TAPSCRIPT
        }) && are_items_small(2)
    } else {
        witness.is_empty() || !is_anchor(spent_script)
    }
}
