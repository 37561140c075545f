//! The planner's decisions, on channel states that the tests build.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::{ChannelContext, ChannelParameters, Htlc, PartyConfig, PartyKeys, Side};
use lnquorum_client::peer_rules::compute_spendable_msat;
use lnquorum_crypto::{MusigContext, PartialSignature, Point, PublicNonce};
use lnquorum_protocol::{
    Backing, Channel, ChannelSetup, Evidence, HtlcRouting, LiveHtlc, LocalUpdate, Operation,
    PaymentCircuit, PeerSignatures, Phase, RemoteSecret, Stage, Update,
};
use tokio::time::Instant;

use super::peer_timing::PeerTiming;
use super::plan::{Item, Rejections};
use super::planner::{OwnUpdates, PeerMessages, Planner};
use super::queues::{Offer, QueuedMessage, QueuedOffer, Resolution, UpdateBatch};
use super::step_metadata::Instruction;

const FEERATE_PER_KW: u32 = 1000;
const TIMEOUT: Duration = Duration::from_secs(5);
/// The planner does not read the revocation, so the tests pass an operation that needs no point.
const REVOCATION: Operation = Operation::Shutdown;
const INSTRUCTION: Instruction = Instruction::Malformed {
    code: lnquorum_channel::wire::FailureCode::INVALID_ONION_VERSION,
    onion_hash: [0; 32],
};

/// The inputs of one channel, which we fund and whose whole balance of 1,000,000 sat is ours.
struct Fixture {
    channel: Channel,
    allows_merged_steps: bool,
    is_online: bool,
    is_connected: bool,
    queue: VecDeque<QueuedMessage>,
    instructions: BTreeMap<u64, Instruction>,
    offers: Vec<QueuedOffer>,
    resolutions: BTreeMap<u64, Resolution>,
    target_feerate_per_kw: u32,
    is_shutting_down: bool,
    rejections: Rejections,
    cleanup_operations: Vec<Operation>,
    now: Instant,
    timing: PeerTiming,
    wake_at: Option<Instant>,
}

impl Fixture {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            channel: build_channel(),
            allows_merged_steps: true,
            is_online: true,
            is_connected: true,
            queue: VecDeque::new(),
            instructions: BTreeMap::new(),
            offers: Vec::new(),
            resolutions: BTreeMap::new(),
            target_feerate_per_kw: FEERATE_PER_KW,
            is_shutting_down: false,
            rejections: Rejections::default(),
            cleanup_operations: Vec::new(),
            now,
            timing: PeerTiming::new(TIMEOUT, now),
            wake_at: None,
        }
    }

    fn get_peer_messages(&self) -> PeerMessages<'_> {
        PeerMessages {
            queue: &self.queue,
            has_unsigned_updates: false,
            is_connected: self.is_connected,
            timing: &self.timing,
        }
    }

    /// Returns a description of each operation of the next step.
    fn plan_step(&mut self) -> Vec<String> {
        let mut planner = Planner::new(&self.channel, 1, self.allows_merged_steps);
        let mut instructions = self.instructions.clone();
        if self.is_online {
            if planner.needs_revocation() {
                planner.add_revocation(REVOCATION);
            }
            if planner
                .add_peer_messages(&self.get_peer_messages())
                .is_some()
            {
                instructions.insert(0, INSTRUCTION);
            }
            if planner.needs_revocation() {
                planner.add_revocation(REVOCATION);
            }
        }
        for (htlc, _) in planner.list_unrouted_htlcs(&self.resolutions, &instructions) {
            planner.add_circuit(htlc.id, build_offer(0, htlc.amount_msat).circuit);
        }
        self.instructions = instructions;
        let is_deferred = self.rejections.poll_deferral(self.now).is_some();
        let updates = OwnUpdates {
            channel_id: ChannelId([0; 32]),
            offers: &self.offers,
            resolutions: &self.resolutions,
            target_feerate_per_kw: self.target_feerate_per_kw,
            is_shutting_down: self.is_shutting_down,
            rejections: self.rejections,
        };
        self.wake_at = planner.add_own_updates(&updates, self.now, |offer| {
            (offer.circuit.cltv_expiry > 0)
                .then_some(())
                .ok_or("expired")
        });
        let padding_htlc = Offer {
            backing: Backing::PaddingHtlc,
            ..build_offer(99, 1)
        };
        let list_cleanup_operations = || self.cleanup_operations.clone();
        let plan = planner.finish_plan(is_deferred, || Some(padding_htlc), list_cleanup_operations);
        let operations = plan.map(|plan| plan.build_operations(&plan.items).0);
        operations
            .iter()
            .flatten()
            .map(describe_operation)
            .collect()
    }

    fn queue_offer(&mut self, offer_id: u64, amount_msat: u64) {
        self.offers.push(QueuedOffer {
            offer: build_offer(offer_id, amount_msat),
            deadline: self.now + TIMEOUT,
        });
    }

    fn queue_commitment(&mut self) {
        self.queue_addition(1000);
    }

    /// Queues a commitment of the peer that adds HTLC 0.
    fn queue_addition(&mut self, amount_msat: u64) {
        let batch = UpdateBatch {
            updates: vec![Update::Add {
                amount_msat,
                payment_hash: [0; 32],
                cltv_expiry: 500,
                funding: (),
            }],
            onions: Vec::new(),
            add_times: Vec::new(),
        };
        let signatures = build_signatures();
        (self.queue).push_back(QueuedMessage::Commitment { batch, signatures });
    }

    fn queue_revocation(&mut self) {
        self.queue.push_back(QueuedMessage::Revocation {
            secret: RemoteSecret([1; 32]),
            next_point: build_point(1),
            nonce: Box::new(PublicNonce([build_point(1); 2])),
        });
    }

    /// Makes the state one in which the peer has not answered our last commitment.
    fn close_window(&mut self) {
        self.channel.next_remote_number += 1;
    }

    fn add_incoming_htlc(&mut self, id: u64, stage: Stage, circuit: Option<PaymentCircuit>) {
        self.channel.next_remote_htlc_id = id + 1;
        self.channel.htlcs.push(LiveHtlc {
            htlc: Htlc {
                offerer: Side::Remote,
                id,
                amount_msat: 1000,
                payment_hash: [0; 32],
                cltv_expiry: 500,
            },
            stage,
            removal: None,
            first_remote_number: None,
            link: HtlcRouting::Incoming(circuit),
        });
    }

    fn reject_item(&mut self, item: Item) {
        let (offers, retry_at) = (&mut self.offers, self.now + TIMEOUT);
        (self.rejections).reject_item(&item, offers, &mut self.resolutions, retry_at);
    }
}

fn build_point(byte: u8) -> Point {
    Point::from_secret(&[byte; 32]).unwrap()
}

fn build_signatures() -> Arc<PeerSignatures> {
    Arc::new(PeerSignatures {
        partial_signature: PartialSignature([1; 32]),
        nonce: PublicNonce([build_point(1); 2]),
        htlc_signatures: Vec::new(),
    })
}

fn build_offer(offer_id: u64, amount_msat: u64) -> Offer {
    Offer {
        circuit: PaymentCircuit {
            slot: 1,
            offer_id,
            amount_msat,
            cltv_expiry: 400,
        },
        backing: Backing::Payment,
        payment_hash: [0; 32],
        onion: Some(crate::failure_reason::EMPTY_ONION.clone()),
    }
}

fn build_channel() -> Channel {
    let [local_keys, remote_keys] = [10, 20].map(|first| PartyKeys {
        funding_key: build_point(first),
        revocation_basepoint: build_point(first + 1),
        payment_basepoint: build_point(first + 2),
        delayed_payment_basepoint: build_point(first + 3),
        htlc_basepoint: build_point(first + 4),
    });
    let config = PartyConfig {
        dust_limit_sat: 354,
        to_self_delay: 144,
        channel_reserve_sat: 10_000,
        max_accepted_htlcs: 30,
        max_htlc_value_in_flight_msat: u64::MAX,
        htlc_minimum_msat: 1,
    };
    let parameters = ChannelParameters {
        format: lnquorum_channel::CommitmentFormat::Anchors,
        local_keys,
        remote_keys,
        local_config: config,
        remote_config: config,
        funder: Side::Local,
        funding_outpoint: OutPoint::null(),
        funding_sat: 1_000_000,
    };
    Channel {
        setup: Arc::new(ChannelSetup {
            peer_id: [2; 33],
            open_height: 0,
            context: ChannelContext::new(parameters).unwrap(),
            musig: MusigContext::new(local_keys.funding_key, remote_keys.funding_key).unwrap(),
            push_expires_at_s: None,
        }),
        phase: Phase::Ready,
        local_balance_msat: 1_000_000_000,
        feerate_per_kw: FEERATE_PER_KW,
        fee_updates: Vec::new(),
        htlcs: Vec::new(),
        next_local_htlc_id: 0,
        next_remote_htlc_id: 0,
        local_versions: vec![build_signatures()],
        next_remote_number: 1,
        history: Default::default(),
        last_remote_secret: RemoteSecret([0; 32]),
        remote_points: Vec::new(),
        replaced_numbers: None,
        replaced_htlcs: Vec::new(),
        offer_ids: Default::default(),
        revoked_after_signing: false,
        extension: Default::default(),
        funding_terms: None,
    }
}

fn describe_operation(operation: &Operation) -> String {
    let describe_update = |update: &LocalUpdate| match update {
        Update::Add { funding, .. } => format!("add {}", funding.0),
        Update::Fulfill { htlc_id, .. } => format!("fulfill {htlc_id}"),
        Update::Fail { htlc_id } => format!("fail {htlc_id}"),
        Update::Fee { feerate_per_kw } => format!("fee {feerate_per_kw}"),
    };
    match operation {
        Operation::SignRemote { updates, .. } => {
            let updates: Vec<_> = updates.iter().map(describe_update).collect();
            format!("sign({})", updates.join(", "))
        }
        Operation::StoreRemoteSecret { .. } => "store".into(),
        Operation::StoreLocalCommitment { .. } => "hold".into(),
        Operation::RouteHtlc { htlc_id, .. } => format!("route {htlc_id}"),
        Operation::UnrouteHtlc { htlc_id, .. } => format!("unroute {htlc_id}"),
        Operation::CancelOfferId(offer_id) => format!("cancel {offer_id}"),
        Operation::ForgetRelease(offer_id) => format!("forget {offer_id}"),
        operation if *operation == REVOCATION => "revoke".into(),
        operation => panic!("unexpected operation {operation:?}"),
    }
}

#[test]
fn one_step_stores_holds_revokes_and_signs() {
    let mut fixture = Fixture::new();
    fixture.close_window();
    fixture.queue_revocation();
    fixture.queue_commitment();
    fixture.queue_revocation();
    fixture.queue_offer(7, 1000);
    assert_eq!(
        fixture.plan_step(),
        ["store", "hold", "revoke", "sign(add 7)"]
    );
}

#[test]
fn without_merged_steps_the_signature_waits_for_the_revocation() {
    let mut fixture = Fixture::new();
    fixture.allows_merged_steps = false;
    fixture.queue_commitment();
    fixture.queue_offer(7, 1000);
    assert_eq!(fixture.plan_step(), ["hold"]);

    // The queued commitment is now the peer's next one, which must follow our revocation.
    fixture.channel.local_versions.push(build_signatures());
    fixture.add_incoming_htlc(0, Stage::Proposed, None);
    fixture.offers.clear();
    assert_eq!(fixture.plan_step(), ["revoke", "sign()"]);
}

#[test]
fn last_messages_of_a_disconnected_peer_are_stored_without_a_signature() {
    let mut fixture = Fixture::new();
    fixture.is_connected = false;
    fixture.close_window();
    fixture.queue_revocation();
    fixture.queue_commitment();
    fixture.queue_offer(7, 1000);
    assert_eq!(fixture.plan_step(), ["store", "hold", "revoke"]);
}

#[test]
fn owed_message_is_awaited_until_the_merge_deadline() {
    let mut fixture = Fixture::new();
    let is_awaiting = |fixture: &Fixture, has_unsigned_updates, elapsed| {
        let messages = PeerMessages {
            has_unsigned_updates,
            ..fixture.get_peer_messages()
        };
        Planner::new(&fixture.channel, 1, true)
            .get_merge_deadline(&messages, fixture.now + elapsed)
            .is_some()
    };
    assert!(!is_awaiting(&fixture, false, Duration::ZERO));
    assert!(is_awaiting(&fixture, true, Duration::ZERO));
    assert!(!is_awaiting(&fixture, true, TIMEOUT));

    fixture.queue_commitment();
    assert!(!is_awaiting(&fixture, false, Duration::ZERO));
    fixture.close_window();
    assert!(is_awaiting(&fixture, false, Duration::ZERO));
    fixture.queue_revocation();
    assert!(!is_awaiting(&fixture, true, Duration::ZERO));
}

#[test]
fn crossing_commitment_waits_for_a_distant_peers_revocation() {
    let (mut fixture, round_trip) = (Fixture::new(), Duration::from_millis(40));
    let sent_at = fixture.now + round_trip;
    fixture.timing.record_sent_commitment(fixture.now);
    fixture.timing.record_received_revocation(sent_at);
    fixture.timing.record_sent_commitment(sent_at);
    fixture.close_window();
    fixture.queue_commitment();
    let planner = Planner::new(&fixture.channel, 1, true);
    let get_deadline = |now| planner.get_merge_deadline(&fixture.get_peer_messages(), now);
    let deadline = get_deadline(sent_at + round_trip + TIMEOUT).unwrap();
    assert_eq!(get_deadline(deadline), None);
}

#[test]
fn offer_waits_for_the_peer_and_is_cancelled_at_its_deadline() {
    for is_online in [true, false] {
        let mut fixture = Fixture::new();
        fixture.is_online = is_online;
        if is_online {
            fixture.close_window();
        }
        fixture.queue_offer(7, 1000);
        assert!(fixture.plan_step().is_empty());
        assert_eq!(fixture.wake_at, Some(fixture.now + TIMEOUT));
        fixture.now += TIMEOUT;
        assert_eq!(fixture.plan_step(), ["cancel 7"]);
    }
}

#[test]
fn unaffordable_expired_and_rejected_offers_do_not_block_later_ones() {
    let mut fixture = Fixture::new();
    for (offer_id, amount_msat) in (1..).zip([600_000_000, 600_000_000, 1000, 1000, 1000]) {
        fixture.queue_offer(offer_id, amount_msat);
    }
    fixture.offers[2].offer.circuit.cltv_expiry = 0;
    fixture.reject_item(Item::Offer(build_offer(4, 1000)));
    assert_eq!(
        fixture.plan_step(),
        ["cancel 2", "cancel 3", "cancel 4", "sign(add 1, add 5)"]
    );
}

#[test]
fn offer_leaves_the_fee_of_an_htlc_that_the_same_step_receives() {
    for (received_msat, is_offered) in [(1000, true), (1_000_000, false)] {
        let mut fixture = Fixture::new();
        fixture.queue_offer(7, compute_spendable_msat(&fixture.channel).unwrap());
        fixture.queue_addition(received_msat);
        let operations = fixture.plan_step();
        assert_eq!(
            operations.contains(&"sign(add 7)".into()),
            is_offered,
            "{operations:?}"
        );
    }
}

#[test]
fn shutdown_cancels_offers_and_stops_fee_updates() {
    let mut fixture = Fixture::new();
    fixture.target_feerate_per_kw = 2 * FEERATE_PER_KW;
    fixture.queue_offer(7, 1000);
    assert_eq!(fixture.plan_step(), ["sign(fee 2000, add 7)"]);
    fixture.is_shutting_down = true;
    assert_eq!(fixture.plan_step(), ["cancel 7"]);
}

#[test]
fn feerate_changes_only_by_a_large_amount_that_was_not_rejected() {
    let mut fixture = Fixture::new();
    fixture.reject_item(Item::Fee(1300));
    let plan_with_target = |target_feerate_per_kw| {
        fixture.target_feerate_per_kw = target_feerate_per_kw;
        fixture.plan_step().concat()
    };
    assert_eq!(
        [499, 500, 1250, 1251, 1300].map(plan_with_target),
        ["sign(fee 499)", "", "", "sign(fee 1251)", ""]
    );
}

#[test]
fn htlc_is_routed_in_the_step_that_makes_it_irrevocable() {
    let mut fixture = Fixture::new();
    fixture.close_window();
    fixture.add_incoming_htlc(0, Stage::Returned, None);
    fixture.instructions.insert(0, INSTRUCTION);
    assert!(fixture.plan_step().is_empty());
    fixture.queue_revocation();
    assert_eq!(fixture.plan_step(), ["store", "route 0"]);

    let circuit = build_offer(0, 1000).circuit;
    fixture.reject_item(Item::PaymentCircuit {
        htlc_id: 0,
        circuit,
    });
    assert_eq!(fixture.plan_step(), ["store", "sign(fail 0)"]);
}

#[test]
fn deferral_delays_the_failure_of_a_forward_but_no_fulfillment() {
    let mut fixture = Fixture::new();
    let resolutions = [
        Resolution::Fail(Evidence::Certified),
        Resolution::Fulfill([0; 32]),
    ];
    for (id, resolution) in (0..).zip(resolutions) {
        fixture.add_incoming_htlc(id, Stage::Committed, Some(build_offer(id, 1000).circuit));
        fixture.resolutions.insert(id, resolution);
    }
    fixture.reject_item(Item::Cancel(build_offer(3, 1000)));
    assert_eq!(fixture.plan_step(), ["sign(fulfill 1)"]);
    fixture.now += TIMEOUT;
    assert_eq!(
        fixture.plan_step(),
        ["unroute 0", "sign(fail 0, fulfill 1)"]
    );
}

/// The preimage of an abandoned output is never forgotten, so that cleanup is rejected without end.
#[test]
fn rejected_cleanup_delays_no_failure_of_a_forward() {
    let mut fixture = Fixture::new();
    fixture.add_incoming_htlc(0, Stage::Committed, Some(build_offer(0, 1000).circuit));
    (fixture.resolutions).insert(0, Resolution::Fail(Evidence::Certified));
    fixture.reject_item(Item::Cleanup(Operation::ForgetRelease(3)));
    assert_eq!(fixture.plan_step(), ["unroute 0", "sign(fail 0)"]);
}

#[test]
fn cleanup_makes_no_step_of_its_own() {
    let mut fixture = Fixture::new();
    fixture.cleanup_operations.push(Operation::ForgetRelease(3));
    assert!(fixture.plan_step().is_empty());
    fixture.queue_offer(7, 1000);
    assert_eq!(fixture.plan_step(), ["forget 3", "sign(add 7)"]);
}

#[test]
fn idle_channel_with_a_replaced_version_offers_one_padding_htlc() {
    let mut fixture = Fixture::new();
    fixture.channel.replaced_numbers = Some((0, 0));
    assert_eq!(fixture.plan_step(), ["sign(add 99)"]);

    fixture.add_incoming_htlc(0, Stage::Committed, None);
    let live = &mut fixture.channel.htlcs[0];
    live.htlc.offerer = Side::Local;
    live.link = HtlcRouting::Offered {
        offer_id: 99,
        backing: Backing::PaddingHtlc,
    };
    assert!(fixture.plan_step().is_empty());
}
