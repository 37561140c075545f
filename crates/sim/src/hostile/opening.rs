//! The start of a hostile run: the funds, both channels, and what the watchtower can reach.

use std::cell::RefCell;
use std::rc::Rc;

use bitcoin::{OutPoint, TxOut};
use lnquorum_channel::CommitmentFormat;
use lnquorum_protocol::{Limits, Slot};
use rand::seq::SliceRandom;

use super::links::{HostileLinks, LinkState};
use super::peer_spends::{PEER_COIN_SAT, build_anchor_spend, build_keyless_output};
use super::{Adversary, CHANNEL_SLOTS};
use crate::Violation;
use crate::scenario::Scenario;
use crate::simulation::Simulation;
use lnquorum_testkit::script::{ChannelOptions, Coordinator, ScriptError, ScriptedChannel};

const FUNDING_SAT: u64 = 20_000_000;
const PEER_COIN_COUNT: usize = 6;
/// The slot of a channel that closes before the run's two channels open.
const EARLIER_SLOT: Slot = 4;

impl Adversary {
    pub(super) async fn open_channels(simulation: &Rc<Simulation>) -> Result<Self, Violation> {
        let links = Rc::new(RefCell::new(LinkState::default()));
        let connection = HostileLinks {
            simulation: simulation.clone(),
            state: links.clone(),
        };
        let mut node = Coordinator::new(
            simulation.keys.cluster.clone(),
            simulation.keys.node.clone(),
            connection,
            simulation.plan.seed,
        );
        node.colluders = simulation.checker.borrow().list_byzantine_voters();
        node.relay_reports();
        node.reserve_slot(node.settings.limits.allowance_slot)?;
        let peer_coins =
            (simulation.ledger).fund(&vec![build_keyless_output(PEER_COIN_SAT); PEER_COIN_COUNT]);
        let mut peer_coins = peer_coins.map_err(ScriptError::from_reason)?;
        // A hostile node can spend the whole wallet on channels.
        let needs_empty_wallet = simulation.plan.has_scenario(Scenario::SmallDeposits);
        simulation.deposit_funds(!needs_empty_wallet && simulation.draw_bool(0.55));
        restrict_watchtower(simulation);

        let (mut watchtower, mut fund_from_close) = (None, None);
        if simulation.draw_bool(0.2) {
            simulation.count_event("seeds/with a channel that an earlier close funds");
            fund_from_close = Some(close_earlier_channel(
                simulation,
                &mut node,
                peer_coins.remove(0),
            )?);
            watchtower = Some(simulation.start_watchtower(0).await?);
            simulation.sleep_between(0..=6_000).await;
            // A reservation needs all devices, and `HostileLinks` gets no response during a sync.
            let is_syncing = |voter| simulation.get_machine(voter).syncing_writes.is_some();
            while simulation.plan.list_voters().any(is_syncing) {
                simulation.sleep_between(1..=1).await;
            }
        }
        let refunded_slot = simulation.choose(&CHANNEL_SLOTS);
        let [first, second] = CHANNEL_SLOTS.map(|slot| {
            let has_push = slot != CHANNEL_SLOTS[0] || simulation.draw_bool(0.85);
            let fund_from_close = fund_from_close.take_if(|_| slot == refunded_slot);
            let options = match simulation.draw_format() {
                CommitmentFormat::Anchors => build_options(has_push),
                CommitmentFormat::ZeroFee => build_options(has_push).with_zero_fee(),
            };
            ScriptedChannel::open(&mut node, slot, options, |output| match fund_from_close {
                Some(fund_output) => fund_output(output),
                None => simulation.fund_output(output),
            })
        });
        simulation.back_up_disks();
        Ok(Self {
            channels: [first?, second?],
            states: node.certified.values().cloned().collect(),
            simulation: simulation.clone(),
            node,
            links,
            watchtower,
            peer_coins,
            reveal_offset_blocks: simulation.choose(&[-1_000, -1_000, 4, 10_000]),
            closes_at_expiry: simulation.draw_bool(0.8),
            races_claims: simulation.draw_bool(0.5),
            is_clock_controlled: true,
            is_settling: true,
            is_scripted: false,
            deviation_probability: 0.0,
            withholding_probability: 0.0,
            interference_probability: 0.0,
            due_block_count: 0,
            next_payment_id: 0,
            next_offer_id: 0,
            actions: Default::default(),
            balance: Default::default(),
            unfinished_steps: Default::default(),
            postponed_steps: Default::default(),
            close_certificates: Default::default(),
            ballots: Default::default(),
            confirmed_points: Default::default(),
            closes: Default::default(),
            breached_slots: Default::default(),
            routed_slots: Default::default(),
            node_fees_sat: Default::default(),
            peer_txids: Default::default(),
            expiries: Default::default(),
            follow_up: None,
        })
    }
}

fn build_options(has_push: bool) -> ChannelOptions {
    ChannelOptions {
        funding_sat: FUNDING_SAT,
        push_msat: u64::from(has_push) * FUNDING_SAT * 500,
        ..ChannelOptions::default()
    }
}

/// The watchtower reaches a close quorum. Either the byzantine voters are silent or lie, or they
/// answer it by the rules and the adversary cuts it off from any K-1 voters.
fn restrict_watchtower(simulation: &Simulation) {
    let mut voters = Vec::from_iter(simulation.plan.list_voters());
    voters.shuffle(&mut simulation.get_rng());
    let unreachable = match simulation.draw_range(0..5) {
        0 | 1 => &voters[..usize::from(simulation.plan.shape.0 - 1)],
        2 | 3 => &simulation.plan.byzantine_voters[..],
        _ => return simulation.set_lying(true),
    };
    for &voter in unreachable {
        simulation.get_machine(voter).link_faults.is_unreachable = true;
    }
}

/// Opens a channel with nothing of ours, which the peer closes. Returns a function that confirms a
/// funding output in a child of that commitment.
fn close_earlier_channel(
    simulation: &Simulation,
    node: &mut Coordinator,
    coin: OutPoint,
) -> Result<impl FnOnce(TxOut) -> OutPoint + use<>, ScriptError> {
    let fund_output = |output| simulation.fund_output(output);
    let peer = ScriptedChannel::open(node, EARLIER_SLOT, build_options(false), fund_output)?.peer;
    let (state, signed) = (node.get_state(EARLIER_SLOT)?, peer.commitments[0].clone());
    let ledger = simulation.ledger.clone();
    (ledger.mine_transactions(&[signed.transaction])).map_err(ScriptError::from_reason)?;
    Ok(move |output| {
        let commitment = (&signed.content, &signed.commitment);
        let funding = build_anchor_spend(&peer, &state, commitment, coin, vec![output]);
        let funding = funding.expect("the peer has an anchor on its commitment");
        let outpoint = OutPoint::new(funding.compute_txid(), 0);
        (ledger.mine_transactions(&[funding])).expect("the anchor and `coin` are unspent");
        ledger.mine(Limits::default().confirmation_depth);
        outpoint
    })
}
