//! The rules on zero-fee channels: opening terms, ledger evidence, and the node's anchor spends.

use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{Claim, Side};
use lnquorum_crypto::Point;
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimInput, CommitmentKey, Purpose, RemoteBalance, SpendRequest,
    WalletInput,
};
use lnquorum_protocol::{Evidence, Limits, Operation, PaymentCircuit, Refusal, Rule, Slot, Update};
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel,
    build_add, build_preimage,
};

use crate::life_cycle::{AMOUNT_MSAT, forward_payment};

fn start_cluster(limits: Limits) -> InProcessCluster {
    InProcessCluster::start(ClusterKeys::generate((2, 3, 1), limits, 1).unwrap())
}

fn open_channel(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    slot: Slot,
    options: ChannelOptions,
) -> Result<ScriptedChannel, ScriptError> {
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let channel = ScriptedChannel::open(node, slot, options, fund);
    cluster.ledger.mine(3);
    channel
}

fn build_options() -> ChannelOptions {
    ChannelOptions::default().with_zero_fee()
}

fn find_broken_rule<T>(result: Result<T, ScriptError>) -> Option<Rule> {
    result.err().map(|error| error.get_rule().unwrap())
}

#[test]
fn default_limits_refuse_keyed_anchors_too_many_htlcs_and_update_fee() {
    let cluster = start_cluster(Limits::default());
    let node = &mut cluster.connect_node();
    let mut too_large = build_options();
    too_large.config.max_accepted_htlcs = 115;
    for (slot, options) in [(1, ChannelOptions::default()), (2, too_large)] {
        let result = open_channel(&cluster, node, slot, options);
        assert_eq!(find_broken_rule(result), Some(Rule::OpenParameters));
    }
    let mut channel = open_channel(&cluster, node, 3, build_options()).unwrap();
    let result = channel.receive_updates(
        node,
        vec![Update::Fee {
            feerate_per_kw: 500,
        }],
    );
    assert_eq!(find_broken_rule(result), Some(Rule::Feerate));
}

/// HTLC 0 is on the confirmed commitment. The circuits of HTLCs 1 and 2 are unused, and only the first
/// has the amount of HTLC 0. Without a push the commitment has no balance of its owner.
#[test]
fn false_point_releases_no_forward_that_may_have_an_output() {
    let formats = [build_options(), ChannelOptions::default()];
    for (options, push_msat) in formats
        .into_iter()
        .flat_map(|options| [(options, 5_000_000_000), (options, 0)])
    {
        let cluster = start_cluster(lnquorum_testkit::build_test_limits());
        let (node, ledger) = (&mut cluster.connect_node(), &cluster.ledger);
        let mut incoming = open_channel(&cluster, node, 1, build_options()).unwrap();
        let funder = if push_msat == 0 {
            Side::Local
        } else {
            Side::Remote
        };
        let options = ChannelOptions {
            funder,
            push_msat,
            ..options
        };
        let mut outgoing = open_channel(&cluster, node, 2, options).unwrap();
        forward_payment(node, &mut incoming, &mut outgoing, 0);
        for (htlc_id, amount_msat) in [(1, AMOUNT_MSAT), (2, AMOUNT_MSAT / 2)] {
            incoming
                .receive_updates(node, vec![build_add(htlc_id, amount_msat, 400, ())])
                .unwrap();
            let circuit = PaymentCircuit {
                slot: 2,
                offer_id: htlc_id,
                amount_msat,
                cltv_expiry: 300,
            };
            node.submit(1, vec![Operation::RouteHtlc { htlc_id, circuit }])
                .unwrap();
        }
        let signed = outgoing.peer.commitments.last().unwrap().clone();
        ledger
            .mine_transactions(std::slice::from_ref(&signed.transaction))
            .unwrap();
        ledger.mine(3);
        let state = node.get_state(2).unwrap();
        let (point, false_point) = (
            signed.content.per_commitment_point,
            Point::from_secret(&[7; 32]).unwrap(),
        );
        let mut unroute = |htlc_id, per_commitment_point| {
            let evidence = Evidence::Ledger {
                per_commitment_point,
            };
            node.submit(
                1,
                vec![
                    Operation::UnrouteHtlc { htlc_id, evidence },
                    Operation::BarCircuits { htlc_id },
                ],
            )
        };
        for (htlc_id, point, is_released) in [
            (0, false_point, false),
            (0, point, false),
            (1, false_point, false),
            (1, point, true),
            (2, false_point, true),
        ] {
            assert_eq!(
                unroute(htlc_id, point).is_ok(),
                is_released,
                "HTLC {htlc_id}"
            );
        }
        let claim = Claim::HtlcSuccess {
            preimage: build_preimage(0),
            cltv_expiry: 300,
            remote_signature: signed.signatures.htlc_signatures[0],
        };
        let success = outgoing
            .peer
            .build_claim(&state, &signed.transaction, &claim, point, None);
        ledger.mine_transactions(&[success.unwrap()]).unwrap();
        ledger.mine(3);
        for point in [point, false_point] {
            assert_eq!(find_broken_rule(unroute(0, point)), Some(Rule::FailBack));
        }
    }
}

fn build_anchor_spend(
    slot: Slot,
    commitment: &Transaction,
    fee_sat: u64,
    extra_change_sat: Vec<u64>,
) -> SpendRequest {
    let claims = ChannelClaims {
        slot,
        key: CommitmentKey::Commitment {
            transaction: Consensus(commitment.clone()),
            local_point: None,
        },
        inputs: vec![ClaimInput {
            outpoint: OutPoint::new(commitment.compute_txid(), 0),
            value_sat: 0,
            claim: Claim::SharedAnchor,
        }],
        extra_change_sat,
    };
    SpendRequest {
        purpose: Purpose::Claims(Box::new(claims)),
        wallet_inputs: vec![WalletInput {
            outpoint: OutPoint::null(),
            value_sat: 1_000_000,
        }],
        fee_sat,
        account: Account::Wallet,
    }
}

/// At 10 sat/vB the node may pay about 6,400 sat for one close.
#[test]
fn node_pays_for_its_closes_within_the_feerate_cap_and_the_daily_limit() {
    const LIMIT_SAT: u64 = 24_000;
    let cluster = start_cluster(Limits {
        daily_fee_limit_sat: LIMIT_SAT,
        ..Limits::default()
    });
    let (node, ledger) = (&mut cluster.connect_node(), &cluster.ledger);
    ledger.set_behavior(Behavior {
        mining_sat_per_vb: 10,
        ..Behavior::default()
    });
    let mut paid_sat = 0;
    for slot in 1..=6 {
        open_channel(&cluster, node, slot, build_options()).unwrap();
        let (commitment, _) = node.force_close(slot).unwrap();
        let request = build_anchor_spend(slot, &commitment, 6_000, Vec::new());
        let mut with_two_anchors = commitment.clone();
        with_two_anchors.output.push(commitment.output[0].clone());
        for (request, rule) in [
            (
                build_anchor_spend(slot, &commitment, 7_000, Vec::new()),
                Rule::ClaimFee,
            ),
            (
                SpendRequest {
                    account: Account::FeeReserve,
                    ..request.clone()
                },
                Rule::ClaimFee,
            ),
            (
                SpendRequest {
                    wallet_inputs: request.wallet_inputs.repeat(2),
                    ..request.clone()
                },
                Rule::ClaimFee,
            ),
            (
                build_anchor_spend(slot, &commitment, 6_000, vec![100_000]),
                Rule::ClaimDestination,
            ),
            (
                build_anchor_spend(slot, &with_two_anchors, 6_000, Vec::new()),
                Rule::ClaimDestination,
            ),
        ] {
            assert_eq!(
                find_broken_rule(node.sign_spend(request, ledger, 0)),
                Some(rule)
            );
        }
        match find_broken_rule(node.sign_spend(request, ledger, 0)) {
            None => paid_sat += 6_000,
            Some(rule) => assert_eq!(rule, Rule::DailyFeeLimit),
        }
    }
    assert!(
        (LIMIT_SAT / 2..=LIMIT_SAT).contains(&paid_sat),
        "{paid_sat} sat"
    );
}

#[test]
fn restart_of_the_devices_does_not_reset_the_daily_fee_limit() {
    const LIMIT_SAT: u64 = 24_000;
    let cluster = start_cluster(Limits {
        daily_fee_limit_sat: LIMIT_SAT,
        ..Limits::default()
    });
    let (node, ledger) = (&mut cluster.connect_node(), &cluster.ledger);
    ledger.set_behavior(Behavior {
        mining_sat_per_vb: 10,
        ..Behavior::default()
    });
    let requests = Vec::from_iter((1..=6).map(|slot| {
        open_channel(&cluster, node, slot, build_options()).unwrap();
        let (commitment, _) = node.force_close(slot).unwrap();
        build_anchor_spend(slot, &commitment, 6_000, Vec::new())
    }));
    let mut sign_after_restart = |request: &SpendRequest, elapsed_s| {
        for host in cluster.hosts.iter() {
            let mut host = host.lock();
            host.now_s += elapsed_s;
            host.reboot();
        }
        node.relay_reports();
        find_broken_rule(node.sign_spend(request.clone(), ledger, 0))
    };
    let mut paid_sat = 0;
    for request in &requests {
        match sign_after_restart(request, 0) {
            None => paid_sat += request.fee_sat,
            Some(rule) => assert_eq!(rule, Rule::DailyFeeLimit),
        }
    }
    assert!((6_000..=LIMIT_SAT).contains(&paid_sat), "{paid_sat} sat");
    assert_eq!(
        sign_after_restart(&requests[5], lnquorum_protocol::DAY_S),
        None
    );
}

#[test]
fn only_a_recovery_sweeps_a_balance_without_its_record() {
    let cluster = start_cluster(Limits::default());
    let mut node = cluster.connect_node();
    open_channel(&cluster, &mut node, 1, build_options()).unwrap();
    let state = node.get_state(1).unwrap();
    let parameters = state.get_channel().unwrap().parameters();
    let request = SpendRequest {
        purpose: Purpose::RemoteBalance(Box::new(RemoteBalance {
            slot: 1,
            payment_basepoint: parameters.local_keys.payment_basepoint,
            format: parameters.format,
            outpoint: OutPoint::null(),
            value_sat: 1_000_000,
        })),
        wallet_inputs: Vec::new(),
        fee_sat: 500,
        account: Account::Wallet,
    };
    for mut coordinator in [node, cluster.connect(cluster.keys.watchtower.clone())] {
        let result = coordinator.sign_spend(request.clone(), &cluster.ledger, 0);
        let Err(ScriptError::Refused(refusals)) = result else {
            panic!("expected a refusal, got {result:?}");
        };
        assert!(
            matches!(refusals[0].1, Refusal::Unauthorized),
            "{refusals:?}"
        );
    }
}

#[test]
fn node_pays_for_no_anchor_once_a_commitment_has_confirmed() {
    let cluster = start_cluster(Limits::default());
    let (node, ledger) = (&mut cluster.connect_node(), &cluster.ledger);
    ledger.set_behavior(Behavior {
        mining_sat_per_vb: 10,
        ..Behavior::default()
    });
    open_channel(&cluster, node, 1, build_options()).unwrap();
    let (commitment, _) = node.force_close(1).unwrap();
    let request = build_anchor_spend(1, &commitment, 6_000, Vec::new());
    node.sign_spend(request.clone(), ledger, 0).unwrap();
    ledger.mine_transactions(&[commitment]).unwrap();
    assert_eq!(
        find_broken_rule(node.sign_spend(request, ledger, 0)),
        Some(Rule::ClaimFee)
    );
}
