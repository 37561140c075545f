//! What the devices sign with fee outputs as inputs.

use bitcoin::Transaction;
use lnquorum_protocol::Rule;
use lnquorum_protocol::spend::{Purpose, SpendRequest, WalletInput};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::Coordinator;

use super::*;
use crate::hostile_node::anchor_attacks::{Anchor, assert_broken_rule};

/// The value at risk allows 100,000 sat. An extra output has 43 vB, and the close without it about 330.
#[test]
fn extra_change_of_the_pool_raises_the_cap_only_by_its_weight() {
    let testbed = &mut start_with_daily_limit(RESERVE_SAT);
    testbed.cluster.kill(Process::Watchtower);
    testbed.open_channel(1, build_terms(200_000_000)).unwrap();
    let Purpose::Claims(claims) = Anchor::from_close(testbed, 1).build_claim() else {
        unreachable!("an anchor spend is a claim");
    };
    let (state, limits) = (
        testbed.node.get_state(1).unwrap(),
        &testbed.node.settings.limits,
    );
    let weight = (claims.compute_terms(&state, limits).unwrap()).compute_package_weight(1);
    let directory = testbed.cluster.load_coordinator(Name::Watchtower(0));
    let mut watchtower = Coordinator::connect(&directory.unwrap()).unwrap();
    watchtower.targets = HONEST_VOTERS.into();
    watchtower.fetch_state(1).unwrap();
    for output_count in [0, 1, 16] {
        let mut sign_spend = |fee_sat| {
            let mut claims = claims.clone();
            claims.extra_change_sat = vec![25_000; output_count as usize];
            let request = SpendRequest {
                purpose: Purpose::Claims(claims),
                wallet_inputs: vec![testbed.reserve],
                fee_sat,
                account: Account::FeeReserve,
            };
            watchtower.sign_spend(request, &Ledger::new(), 0)
        };
        let cap_sat = 100_000 * (weight + 172 * output_count) / weight;
        sign_spend(cap_sat).unwrap();
        assert_broken_rule(sign_spend(cap_sat + 1), Rule::ClaimFee);
    }
}

#[test]
fn only_a_watchtower_spends_fee_outputs_and_for_at_most_half_of_the_value_at_risk() {
    let testbed = &mut start_with_outputs(&[AMOUNT_SAT; 2]);
    testbed.cluster.kill(Process::Watchtower);
    testbed.open_channel(1, build_terms(AMOUNT_MSAT)).unwrap();
    let Purpose::Claims(mut claims) = Anchor::from_close(testbed, 1).build_claim() else {
        unreachable!("an anchor spend is a claim");
    };
    claims.extra_change_sat = vec![AMOUNT_SAT];
    let inputs = (testbed.node.list_free_outputs().into_iter()).map(|output| WalletInput {
        outpoint: output.outpoint,
        value_sat: output.value_sat,
    });
    // `max_bump_feerate_per_kw` would allow about 260,000 sat.
    let valid = SpendRequest {
        purpose: Purpose::Claims(claims),
        wallet_inputs: inputs.collect(),
        fee_sat: AMOUNT_SAT / 2,
        account: Account::FeeOutput,
    };
    let directory = testbed.cluster.load_coordinator(Name::Watchtower(0));
    let mut watchtower = Coordinator::connect(&directory.unwrap()).unwrap();
    watchtower.targets = HONEST_VOTERS.into();
    watchtower.fetch_state(1).unwrap();
    let sign_spend = |coordinator: &mut Coordinator, edit_request: fn(&mut SpendRequest)| {
        let mut request = valid.clone();
        edit_request(&mut request);
        coordinator.sign_spend(request, &Ledger::new(), 0)
    };
    let result = sign_spend(&mut testbed.node, |request| {
        if let Purpose::Claims(claims) = &mut request.purpose {
            claims.extra_change_sat.clear();
        }
        request.wallet_inputs.truncate(1);
        request.fee_sat = 100;
    });
    assert_broken_rule(result, Rule::ClaimFee);
    assert_broken_rule(
        sign_spend(&mut watchtower, |request| request.fee_sat += 1),
        Rule::ClaimFee,
    );
    let result = sign_spend(&mut watchtower, |request| {
        request.account = Account::FeeReserve
    });
    assert_broken_rule(result, Rule::ClaimFee);

    let Transaction { output, .. } = sign_spend(&mut watchtower, |_| ()).unwrap();
    let script = testbed.node.cluster.get_script(Account::FeeChange);
    assert!(
        output.iter().all(|output| output.script_pubkey == *script),
        "the change pays another account"
    );
    assert_eq!((output.len(), output[0].value.to_sat()), (2, AMOUNT_SAT));
}
