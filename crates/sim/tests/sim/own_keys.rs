//! A hostile node presents the cluster's own keys as a peer's.

use std::sync::Arc;

use bitcoin::{OutPoint, ScriptBuf};
use lnquorum_channel::{ClosingProposal, ClosingVariant, PartyKeys, Side};
use lnquorum_crypto::{PartialSignature, PublicNonce};
use lnquorum_protocol::{
    Closing, Operation, PeerSignatures, Request, Rule, SigningTarget, Slot, get_party_keys,
};
use lnquorum_testkit::script::{
    ChannelOptions, Coordinator, Counterparty, Disk, InProcessCluster, ScriptError,
};
use parking_lot::Mutex;

use crate::approvals::FailingReader;
use crate::offer_statements::start_cluster;
use crate::rotation::refresh_keys;

fn get_keys(node: &Coordinator, slot: Slot) -> PartyKeys {
    get_party_keys(&node.get_state(slot).unwrap().keys)
}

/// Builds the `Open` of the reserved `slot`, after `change_keys` on the peer's keys.
fn build_open(
    node: &Coordinator,
    slot: Slot,
    change_keys: impl FnOnce(&mut PartyKeys),
) -> Operation {
    let (state, terms) = (node.get_state(slot).unwrap(), ChannelOptions::default());
    let mut opening = Counterparty::new(0)
        .build_opening(&state, terms, |_| OutPoint::null())
        .unwrap();
    change_keys(&mut opening.remote_keys);
    Operation::Open(Box::new(opening))
}

/// Builds the `Open` of `slot` with the funding key of `peer_slot` as the peer's.
fn build_self_open(node: &Coordinator, slot: Slot, peer_slot: Slot) -> Operation {
    build_open(node, slot, |keys| {
        keys.funding_key = get_keys(node, peer_slot).funding_key
    })
}

fn build_nonce() -> PublicNonce {
    Counterparty::new(0).generate_nonce().unwrap()
}

/// Builds a `StoreLocalCommitment` without valid signatures, which no voter checks in a certified state.
fn build_hold(number: u64) -> Operation {
    let signatures = Arc::new(PeerSignatures {
        partial_signature: PartialSignature([0; 32]),
        nonce: build_nonce(),
        htlc_signatures: Vec::new(),
    });
    Operation::StoreLocalCommitment {
        number,
        updates: Vec::new(),
        signatures,
    }
}

fn build_sign_remote(number: u64) -> Operation {
    Operation::SignRemote {
        number,
        updates: Vec::new(),
        dropped_htlc_ids: Vec::new(),
    }
}

/// Certifies `open`, both commitments 0 and `Ready` under the rules of format 4.
fn open_in_format_4(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    slot: Slot,
    open: Operation,
) {
    let voters =
        Vec::from_iter((0..7).map(|voter| Arc::new(cluster.keys.create_colluder(voter).unwrap())));
    let remote_point = Counterparty::new(0).derive_point(1);
    let operations = vec![
        open,
        build_hold(0),
        build_sign_remote(0),
        Operation::Ready { remote_point },
    ];
    node.submit_format_4_step(&voters, slot, operations)
        .unwrap();
}

#[track_caller]
fn assert_refused<T>(result: Result<T, ScriptError>) {
    let error = result.map(drop).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::OpenParameters), "{error}");
}

#[test]
fn open_with_a_key_of_the_same_slot_is_refused() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    node.reserve_slot(1).unwrap();
    let changes: [fn(&mut PartyKeys, PartyKeys); 5] = [
        |keys, own| keys.funding_key = own.funding_key,
        |keys, own| keys.revocation_basepoint = own.revocation_basepoint,
        |keys, own| keys.payment_basepoint = own.payment_basepoint.negate(),
        |keys, own| keys.delayed_payment_basepoint = own.htlc_basepoint,
        |keys, own| keys.htlc_basepoint = own.delayed_payment_basepoint,
    ];
    for change_keys in changes {
        let open = build_open(node, 1, |keys| change_keys(keys, get_keys(node, 1)));
        assert_refused(node.submit(1, vec![open]));
    }
    node.submit(1, vec![build_open(node, 1, |_| {})]).unwrap();
}

/// The quorums share the two colluders and voter 4, which has no certificate for the first `Open`.
#[test]
fn one_common_honest_voter_refuses_the_second_end() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    // A copy of the cluster certifies the reservations, so that no voter here has them.
    let reserving_node = &mut start_cluster().connect_node();
    for slot in [1, 2] {
        reserving_node.reserve_slot(slot).unwrap();
    }
    node.certified = reserving_node.certified.clone();
    node.colluders = [0, 1]
        .map(|voter| Arc::new(cluster.keys.create_colluder(voter).unwrap()))
        .into();
    node.targets = vec![2, 3, 4];
    let step = node.prepare_step(1, vec![build_self_open(node, 1, 2)]);
    assert_eq!(node.collect_votes(&step).votes.len(), 5);
    node.targets = vec![4, 5, 6];
    assert_refused(node.submit(2, vec![build_self_open(node, 2, 1)]));
}

#[test]
fn every_voter_knows_a_funding_key_after_a_rotation_a_wipe_and_archiving() {
    let mut cluster = start_cluster();
    let node = &mut cluster.connect_node();
    node.reserve_slot(1).unwrap();
    refresh_keys(&mut cluster, node);
    let mut host = cluster.hosts[1].lock();
    host.disk = Disk::default();
    host.reboot();
    drop(host);
    node.relay_reports();
    cluster.hosts[0].lock().core.checkpoint_states();
    node.call(0, Request::GetStatus);
    let mut host = cluster.hosts[0].lock();
    let reader = FailingReader(Mutex::new(host.disk.clone()));
    host.core.set_record_reader(Box::new(reader));
    host.core.archive_states([1]);
    assert_eq!(host.core.count_archived_states(), 1);
    drop(host);

    node.reserve_slot(2).unwrap();
    let step = node.prepare_step(2, vec![build_self_open(node, 2, 1)]);
    let ballot = node.collect_votes(&step);
    assert_eq!(ballot.refusals.len(), 7);
    for refusal in ballot.refusals {
        assert_refused(Err::<(), _>(ScriptError::Refused(vec![refusal])));
    }
}

#[test]
fn open_channel_between_two_slots_closes_only_into_the_wallet() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    for slot in [1, 2] {
        node.reserve_slot(slot).unwrap();
    }
    open_in_format_4(&cluster, node, 1, build_self_open(node, 1, 2));
    node.submit(1, vec![Operation::Shutdown]).unwrap();
    let wallet_script = node.cluster.wallet_script().clone();
    let mut sign_closing = |closer: Side, peer_script: &ScriptBuf, variant| {
        let balance_msat = ChannelOptions::default().push_msat;
        let proposal = ClosingProposal {
            closer,
            local_balance_msat: balance_msat,
            remote_balance_msat: balance_msat,
            closer_script: closer.select(&wallet_script, peer_script).clone(),
            closee_script: closer.select(peer_script, &wallet_script).clone(),
            fee_sat: 1_000,
            lock_time: 0,
        };
        let closing = Closing {
            slot: 1,
            proposal,
            variant,
            peer_nonce: build_nonce(),
        };
        let (_, job) = (node
            .with_validation_context(&cluster.ledger, 0, |context| closing.build_job(context)))
        .unwrap();
        let result = node.sign_subject(SigningTarget::Closing(Box::new(closing)), &[job]);
        result.map(drop).map_err(|error| error.get_rule())
    };
    let foreign_script = Counterparty::new(0).build_payout_script();
    for (closer, peer_script, variant) in [
        (
            Side::Local,
            &foreign_script,
            ClosingVariant::CloserAndClosee,
        ),
        (
            Side::Remote,
            &foreign_script,
            ClosingVariant::CloserAndClosee,
        ),
        (Side::Local, &wallet_script, ClosingVariant::CloserOnly),
        (Side::Remote, &wallet_script, ClosingVariant::CloseeOnly),
    ] {
        assert_eq!(
            sign_closing(closer, peer_script, variant),
            Err(Some(Rule::MutualClose))
        );
    }
    sign_closing(Side::Local, &wallet_script, ClosingVariant::CloserAndClosee).unwrap();
}

#[test]
fn open_channel_with_copied_keys_gets_no_signature_and_no_secret() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    node.reserve_slot(1).unwrap();
    let open = build_open(node, 1, |keys| {
        keys.payment_basepoint = get_keys(node, 1).payment_basepoint
    });
    open_in_format_4(&cluster, node, 1, open);
    let subject = SigningTarget::RemoteCommitment {
        slot: 1,
        sequence: 1,
        number: 0,
        peer_nonce: build_nonce(),
    };
    assert_refused(node.sign_subject(subject, &[]));
    assert_refused(node.submit(1, vec![build_sign_remote(1)]));
    let state = node.get_state(1).unwrap();
    let hold = Counterparty::new(0).build_hold(&node.cluster, &node.settings, &state, Vec::new());
    node.submit(1, vec![hold.unwrap()]).unwrap();
    let revocation = node.build_revocation(1).unwrap();
    assert_refused(node.submit(1, vec![revocation]));
    node.force_close(1).unwrap();
}
