use bitcoin::constants::ChainHash;
use lnquorum_channel::wire::{
    ChannelUpdate, Failure, FailureCode, ForwardingTerms, NodeKey, ShortChannelId,
};

use super::*;

const PAYEE_ID: [u8; 33] = [3; 33];

fn build_key(byte: u8) -> NodeKey {
    NodeKey::from_hash(&[byte; 32])
}

fn build_hop(channel: u64, terms_text: &str) -> Hop {
    let node_id = build_key(1).get_node_id().0;
    format!("{node_id}/{channel}{terms_text}").parse().unwrap()
}

fn build_channels(max_msat: u64) -> [FirstChannel; 1] {
    [FirstChannel {
        slot: 1,
        peer_id: build_key(1).get_node_id().to_compressed(),
        range_msat: 1..=max_msat,
    }]
}

fn build_failure(code: FailureCode) -> RemoteFailure {
    RemoteFailure {
        hop_index: 0,
        failure: Failure::new(code),
    }
}

/// Pays over one channel of the peer for each of `balances_msat`. Returns the number of failed parts.
fn simulate_payment(amount_msat: u64, mut balances_msat: Vec<u64>) -> Result<usize, PlanError> {
    let paths = (0..balances_msat.len() as u64).map(|channel| vec![build_hop(channel, "")]);
    let mut router = Router::new(PAYEE_ID, paths.collect(), true, 1000);
    let (mut unsent_msat, mut failure_count) = (amount_msat, 0);
    while unsent_msat > 0 {
        let parts = router.plan_parts(unsent_msat, &build_channels(unsent_msat), 0)?;
        assert_eq!(
            parts.iter().map(|part| part.amount_msat).sum::<u64>(),
            unsent_msat
        );
        for part in parts {
            router.record_offer(&part);
            let balance_msat = &mut balances_msat[part.hops[0].short_channel_id.0 as usize];
            if *balance_msat >= part.amount_msat {
                *balance_msat -= part.amount_msat;
                unsent_msat -= part.amount_msat;
            } else {
                let failure = build_failure(FailureCode::TEMPORARY_CHANNEL_FAILURE);
                assert!(router.record_failure(&part, Some(&failure)));
                failure_count += 1;
            }
        }
    }
    Ok(failure_count)
}

#[test]
fn parts_adapt_to_unknown_balances() {
    assert_eq!(simulate_payment(500_000, vec![600_000, 0]), Ok(0));
    assert_eq!(simulate_payment(400_000, vec![300_000, 300_000]), Ok(1));
    for balances_msat in [
        vec![0, 500_000],
        vec![100_000, 450_000],
        vec![300_000, 210_000],
        vec![200_000; 3],
    ] {
        let result = simulate_payment(500_000, balances_msat.clone());
        assert!(matches!(result, Ok(..=20)), "{balances_msat:?}: {result:?}");
    }
    let result = simulate_payment(500_000, vec![499_999]);
    assert!(matches!(result, Err(PlanError::RouteCapacity { .. })));
}

#[test]
fn only_a_signed_update_changes_the_fee_and_the_limit_still_applies() {
    for (signer, is_adopted) in [(1, true), (2, false)] {
        let mut router = Router::new(PAYEE_ID, vec![vec![build_hop(7, "")]], true, 1000);
        let channels = build_channels(10_000_000);
        let part = router
            .plan_parts(1_000_000, &channels, 0)
            .unwrap()
            .remove(0);
        router.record_offer(&part);
        let terms = ForwardingTerms {
            cltv_expiry_delta: 40,
            htlc_minimum_msat: 1,
            fee_base_msat: 1000,
            fee_proportional_millionths: 500,
            htlc_maximum_msat: u64::MAX,
        };
        let update = ChannelUpdate::sign(
            &build_key(signer),
            &PAYEE_ID,
            ChainHash::REGTEST,
            ShortChannelId(7),
            1,
            terms,
        );
        let mut remote = build_failure(FailureCode::FEE_INSUFFICIENT);
        remote.failure.channel_update = Some(Box::new(update));
        router.record_failure(&part, Some(&remote));
        assert_eq!(
            router.plan_parts(1_000_000, &channels, 1500).is_ok(),
            is_adopted
        );
        let expected = PlanError::FeeLimit {
            fee_msat: 1500,
            limit_msat: 1499,
        };
        assert_eq!(
            router.plan_parts(1_000_000, &channels, 1499) == Err(expected),
            is_adopted
        );
    }
}

#[test]
fn payloads_add_each_hop_s_fee_and_expiry_delta() {
    let part = PlannedPart {
        slot: 1,
        hops: vec![build_hop(1, "/1000/100/40"), build_hop(2, "/200/2000/20")],
        amount_msat: 4_999_999,
    };
    let payload = FinalPayload {
        amount_msat: part.amount_msat,
        cltv_expiry: 500,
        payment_data: None,
        metadata: None,
    };
    let (cltv_expiry, hops) = part.build_onion_hops(build_key(3).get_node_id(), payload);
    let forwarded = Vec::from_iter(hops.iter().filter_map(|hop| match &hop.payload {
        HopPayload::Forward(payload) => Some((payload.amount_msat, payload.cltv_expiry)),
        HopPayload::Final(_) => None,
    }));
    assert_eq!(forwarded, [(5_010_198, 520), (4_999_999, 500)]);
    assert_eq!((part.compute_offered_msat(), cltv_expiry), (5_011_699, 560));
    assert_eq!(subtract_fees(&part.hops, 5_011_699), 4_999_999);
    assert_eq!(subtract_fees(&part.hops, 1000), 0);
}

#[test]
fn payee_without_parts_gets_one_and_extreme_terms_do_not_overflow() {
    let extreme = build_hop(1, "/4294967295/4294967295/65535");
    let paths = vec![vec![extreme; 20], vec![build_hop(2, "/5/0/40")]];
    let router = Router::new(PAYEE_ID, paths, false, u32::MAX);
    let parts = router
        .plan_parts(100, &build_channels(105), u64::MAX)
        .unwrap();
    assert_eq!(
        Vec::from_iter(parts.iter().map(PlannedPart::compute_fee_msat)),
        [5]
    );
    let amount_msat = u64::MAX;
    let result = router.plan_parts(amount_msat, &build_channels(1 << 60), u64::MAX);
    assert_eq!(result, Err(PlanError::SinglePart { amount_msat }));
}
