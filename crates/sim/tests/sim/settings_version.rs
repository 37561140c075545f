//! A hostile node goes on naming the settings from before an amendment.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::Side;
use lnquorum_protocol::spend::{
    Account, Purpose, SpendRequest, WalletInput, build_funding_transaction,
};
use lnquorum_protocol::{
    AdminOperation, Backing, IncomingHtlcId, Limits, Operation, PaymentCircuit, Request, Rule,
    Settings, Update,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel,
    build_add,
};

use crate::life_cycle::open_channel;
use crate::offer_statements::{reboot_from_format, start_cluster};

const AMOUNT_MSAT: u64 = 1_000_000_000;
/// Has an output only in the outgoing channel.
const DUST_MSAT: u64 = 900_000;

/// Gives every voter version 1, and returns versions 0 and 1. `node` stays at version 0.
pub fn amend_limits(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    change_limits: impl Fn(&mut Limits),
) -> [Settings; 2] {
    let mut settings = Settings {
        version: 1,
        ..node.settings.clone()
    };
    change_limits(&mut settings.limits);
    let admin_operation = AdminOperation::Amend(settings.clone());
    let approval = Arc::new(
        cluster
            .keys
            .approve_admin_operation(admin_operation, ClusterKeys::NOW_S + 60),
    );
    for voter in node.list_honest_targets() {
        node.call(voter, Request::SubmitApproval(approval.clone()));
    }
    [node.settings.clone(), settings]
}

/// Forwards `amount_msat` after an amendment. `versions` are those of the circuit, of a later step
/// of the incoming channel, and of the offer.
fn forward_payment(
    change_limits: fn(&mut Limits),
    amount_msat: u64,
    versions: [usize; 3],
) -> Result<(), ScriptError> {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut terms = ChannelOptions::default();
    terms.config.dust_limit_sat = 1_000;
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let mut incoming = ScriptedChannel::open(node, 1, terms, fund).unwrap();
    let mut outgoing = open_channel(&cluster, node, 2);
    (incoming.receive_updates(node, vec![build_add(0, amount_msat, 400, ())])).unwrap();
    let settings = amend_limits(&cluster, node, change_limits);
    let (htlc_id, circuit) = (
        0,
        PaymentCircuit {
            slot: 2,
            offer_id: 0,
            amount_msat,
            cltv_expiry: 300,
        },
    );
    let operations = [
        Operation::RouteHtlc { htlc_id, circuit },
        Operation::ForgetRelease(0),
    ];
    for (operation, version) in operations.into_iter().zip(versions) {
        node.settings = settings[version].clone();
        node.submit(1, vec![operation]).unwrap();
    }
    node.settings = settings[versions[2]].clone();
    let backing = Backing::Forward(IncomingHtlcId { slot: 1, htlc_id });
    outgoing.send_updates(node, vec![build_add(0, amount_msat, 300, (0, backing))])
}

fn forbid_dust(limits: &mut Limits) {
    limits.max_dust_exposure_sat = 0;
}

fn raise_contest_delay(limits: &mut Limits) {
    limits.min_contest_delay_blocks = 1000;
}

#[test]
fn forward_is_signed_only_if_both_channels_name_the_tightened_limits() {
    for versions in [[0, 0, 0], [0, 0, 1], [1, 1, 0]] {
        let error = forward_payment(forbid_dust, AMOUNT_MSAT, versions).unwrap_err();
        let expected = "expected settings version 1, which tightens max_dust_exposure_sat, got 0";
        assert!(error.to_string().contains(expected), "{error}");
    }
    forward_payment(forbid_dust, AMOUNT_MSAT, [1, 1, 1]).unwrap();
}

#[test]
fn later_step_does_not_validate_a_circuit_of_an_older_version() {
    let error = forward_payment(forbid_dust, DUST_MSAT, [0, 1, 1]).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::SettingsVersion));
}

/// The amendment only builds the state: no current vote allows the whole limit in each direction.
#[test]
fn pending_commitment_of_format_4_keeps_the_dust_limit_for_each_direction() {
    const TRIMMED_MSAT: u64 = 300_000;
    for format in [4, 5] {
        let cluster = start_cluster();
        let node = &mut cluster.connect_node();
        let mut terms = ChannelOptions::default();
        terms.config.htlc_minimum_msat = 1_000;
        let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
        let outgoing = ScriptedChannel::open(node, 2, terms, fund).unwrap();
        let mut channels = [open_channel(&cluster, node, 1), outgoing];
        for (slot, channel) in (1..).zip(&mut channels) {
            (channel.receive_updates(node, vec![build_add(0, TRIMMED_MSAT, 400, ())])).unwrap();
            let circuit = PaymentCircuit {
                slot: 3 - slot,
                offer_id: 0,
                amount_msat: TRIMMED_MSAT,
                cltv_expiry: 300,
            };
            (node.submit(
                slot,
                vec![Operation::RouteHtlc {
                    htlc_id: 0,
                    circuit,
                }],
            ))
            .unwrap();
        }
        let [_, current_settings] = amend_limits(&cluster, node, |limits| {
            limits.max_dust_exposure_sat = TRIMMED_MSAT / 1000
        });
        let backing = Backing::Forward(IncomingHtlcId {
            slot: 1,
            htlc_id: 0,
        });
        let offer = vec![build_add(0, TRIMMED_MSAT, 300, (0, backing))];
        channels[1].send_updates(node, offer).unwrap_err();
        node.settings = current_settings;
        for slot in [1, 2] {
            (node.submit(slot, vec![Operation::RaiseOfferIdFloor(0)])).unwrap();
        }
        reboot_from_format(&cluster, node, format);
        let refusal = channels[1].send_signatures(node).err();
        let expected = (format == 5).then_some(Some(Rule::DustExposure));
        assert_eq!(refusal.map(|error| error.get_rule()), expected);
    }
}

#[test]
fn amendment_that_tightens_nothing_fails_no_forward() {
    forward_payment(
        |limits| limits.max_dust_exposure_sat *= 2,
        DUST_MSAT,
        [0, 0, 0],
    )
    .unwrap();
}

#[test]
fn channel_with_the_terms_of_an_older_version_is_neither_signed_nor_funded() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let (manifest, value_sat, fee_sat) = (node.cluster.clone(), 50_000_000, 500);
    let deposit = TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: manifest.wallet_script().clone(),
    };
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let wallet_inputs = vec![WalletInput {
        outpoint: fund(deposit),
        value_sat,
    }];
    cluster.ledger.mine(1);
    let terms = ChannelOptions {
        funder: Side::Local,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    let mut channel = ScriptedChannel::open(node, 1, terms, |output| {
        let funding = build_funding_transaction(&manifest, vec![output], &wallet_inputs, fee_sat);
        OutPoint::new(funding.unwrap().compute_txid(), 0)
    })
    .unwrap();
    amend_limits(&cluster, node, raise_contest_delay);
    let request = SpendRequest {
        purpose: Purpose::Funding(vec![1]),
        wallet_inputs,
        fee_sat,
        account: Account::Wallet,
    };
    let error = (node.sign_spend(request, &cluster.ledger, ClusterKeys::NOW_S)).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::SettingsVersion));
    let error = channel.send_signatures(node).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::SettingsVersion));
    // A colluding peer needs no signature, so the voters refuse the `Open`.
    let result = ScriptedChannel::open(node, 2, ChannelOptions::default(), fund);
    assert_eq!(
        result.map(drop).unwrap_err().get_rule(),
        Some(Rule::SettingsVersion)
    );
    assert!(node.get_state(2).unwrap().channel.is_none());
}

#[test]
fn older_version_sets_no_feerate_outside_the_current_limits() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let terms = ChannelOptions {
        funder: Side::Local,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    let mut local = ScriptedChannel::open(node, 1, terms, fund).unwrap();
    let mut remote = open_channel(&cluster, node, 2);
    amend_limits(&cluster, node, |limits| {
        (limits.min_feerate_per_kw, limits.max_feerate_per_kw) = (1_000, 5_000)
    });
    for (excess_per_kw, expected) in [(1, Err(Some(Rule::SettingsVersion))), (0, Ok(()))] {
        let results = [
            local.send_updates(
                node,
                vec![Update::Fee {
                    feerate_per_kw: 5_000 + excess_per_kw,
                }],
            ),
            remote.receive_updates(
                node,
                vec![Update::Fee {
                    feerate_per_kw: 1_000 - excess_per_kw,
                }],
            ),
        ];
        assert_eq!(
            results.map(|result| result.map_err(|error| error.get_rule())),
            [expected; 2]
        );
    }
}

#[test]
fn older_version_opens_no_anchor_channel_once_they_are_forbidden() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    amend_limits(&cluster, node, |limits| {
        limits.allow_anchor_channels = false
    });
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let result = ScriptedChannel::open(node, 1, ChannelOptions::default(), fund);
    assert_eq!(
        result.map(drop).unwrap_err().get_rule(),
        Some(Rule::OpenParameters)
    );
    assert!(node.get_state(1).unwrap().channel.is_none());
}

#[test]
fn older_version_reserves_no_slot_above_the_current_limit() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    amend_limits(&cluster, node, |limits| limits.max_slot_count = 2);
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let results = [1, 2].map(|slot| {
        let result = ScriptedChannel::open(node, slot, ChannelOptions::default(), fund);
        result.map(drop).map_err(|error| error.get_rule())
    });
    assert_eq!(results, [Ok(()), Err(Some(Rule::KeySlot))]);
}

#[test]
fn padding_htlcs_fit_a_dust_limit_below_two_minimal_htlcs() {
    for (limit_sat, max_count) in [(998, 0), (1_997, 1), (1_998, 2)] {
        let cluster = start_cluster();
        let node = &mut cluster.connect_node();
        let mut terms = ChannelOptions::default();
        (terms.config.dust_limit_sat, terms.config.htlc_minimum_msat) = (1_000, 999_000);
        let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
        let mut channel = ScriptedChannel::open(node, 1, terms, fund).unwrap();
        // The node goes on naming the version with the higher limit.
        let [_, settings] = amend_limits(&cluster, node, |limits| {
            limits.max_dust_exposure_sat = limit_sat
        });
        for offer_id in 0..2 {
            let padding_htlc = Update::Add {
                amount_msat: 999_000,
                payment_hash: lnquorum_protocol::PADDING_HTLC_PAYMENT_HASH,
                cltv_expiry: 300,
                funding: (offer_id, Backing::PaddingHtlc),
            };
            let result = channel.send_updates(node, vec![padding_htlc]);
            let expected = (offer_id >= max_count).then_some(Some(Rule::DustExposure));
            assert_eq!(result.err().map(|error| error.get_rule()), expected);
        }
        let state = node.get_state(1).unwrap();
        let count = (settings.limits).compute_max_padding_htlc_count(state.get_channel().unwrap());
        assert_eq!(count as u64, max_count);
    }
}
