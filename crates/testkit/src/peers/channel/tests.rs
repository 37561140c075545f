//! Two peer channels against each other, with the simulated ledger as the judge of transactions.

use std::collections::VecDeque;

use bitcoin::opcodes::OP_TRUE;
use bitcoin::{Amount, Script, TxIn, TxOut, Witness};
use lnquorum_channel::wire::{FinalPayload, OnionPacket};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::ledger::Ledger;
use crate::peers::{HtlcChange, Payment, PeerSeed, Resolution};
use lnquorum_channel::CommitmentFormat::Anchors;

const EXPIRY_HEIGHT: u32 = 300;

/// Index 0 is the funder.
struct Pair {
    ledger: Ledger,
    channels: [PeerChannel; 2],
    outboxes: [Outbox; 2],
    in_transit: [VecDeque<Message>; 2],
}

impl Pair {
    fn open_channel() -> Self {
        let (ledger, options) = (Ledger::new(), PeerOptions::new(1));
        let derive_keys =
            |index| ChannelKeys::new(options.seed.derive_channel_seed(index, 0), index == 1);
        let mut outboxes = <[Outbox; 2]>::default();
        let (mut funder, open) = Negotiation::open_channel(
            derive_keys(0),
            options,
            Anchors,
            0,
            2_000_000,
            1_000_000_000,
        );
        let (fundee, accept) =
            Negotiation::accept_channel(derive_keys(1), options, Anchors, &open).unwrap();
        let outpoint = ledger
            .fund(&[funder.handle_accept(&accept).unwrap()])
            .unwrap()[0];
        ledger.mine(3);
        let funder = funder.fund_channel(outpoint, &mut outboxes[0]).unwrap();
        let Some(Message::FundingCreated(created)) = outboxes[0].messages.pop() else {
            panic!()
        };
        let fundee = fundee
            .handle_funding_created(&created, &mut outboxes[1])
            .unwrap();
        let mut pair = Self {
            ledger,
            channels: [funder, fundee],
            outboxes,
            in_transit: Default::default(),
        };
        pair.deliver_all();
        for side in 0..2 {
            pair.channels[side].confirm_funding(&mut pair.outboxes[side]);
        }
        pair.deliver_all();
        pair
    }

    fn run_action(&mut self, side: usize, action: ChannelAction) {
        self.channels[side].handle_action(action, &mut self.outboxes[side]);
    }

    /// The receiver holds the HTLC.
    fn add_htlc(&mut self, side: usize, payment_id: u64) {
        let payment = Payment {
            payment_id,
            payment_hash: None,
            amount_msat: 1_000_000,
            cltv_expiry: EXPIRY_HEIGHT,
            forward: None,
        };
        let secret = payment.to_instruction().to_payload();
        let payload = FinalPayload::new(
            payment.amount_msat,
            EXPIRY_HEIGHT,
            secret,
            payment.amount_msat,
        );
        // That of `PeerOnions::default`.
        let payee_id = PeerSeed::new(0).derive_node_id(0).to_compressed();
        let hash = payment.compute_hash(&self.channels[side].options.seed);
        let (onion, _) = OnionPacket::build_direct(&[1; 32], &payee_id, payload, &hash).unwrap();
        self.run_action(side, ChannelAction::AddHtlcWithOnion(payment, onion));
    }

    /// Delivers one message from `side`, and returns whether there was one.
    fn deliver_message(&mut self, side: usize) -> bool {
        self.channels[side].send_due_messages(&mut self.outboxes[side]);
        self.in_transit[side].extend(self.outboxes[side].messages.drain(..));
        let Some(message) = self.in_transit[side].pop_front() else {
            return false;
        };
        let message = Message::decode(&message.encode().unwrap()).unwrap();
        self.channels[1 - side].handle_message(message, &mut self.outboxes[1 - side]);
        true
    }

    fn deliver_all(&mut self) {
        while self.deliver_message(0) | self.deliver_message(1) {}
    }

    fn reconnect_both(&mut self) {
        for side in 0..2 {
            self.in_transit[side].clear();
            self.outboxes[side].messages.clear();
            self.channels[side].handle_disconnect(&mut self.outboxes[side]);
            self.channels[side].send_reestablish(&mut self.outboxes[side]);
        }
    }

    fn list_events(&self, side: usize) -> impl Iterator<Item = &ChannelEvent> {
        self.outboxes[side].events.iter().map(|(_, event)| event)
    }

    fn find_violation(&self, side: usize) -> Option<&str> {
        self.list_events(side).find_map(|event| match event {
            ChannelEvent::ViolationDetected { reason } => Some(reason.as_str()),
            _ => None,
        })
    }

    fn list_changes(&self, side: usize, expected: HtlcChange) -> Vec<u64> {
        let select_id = |event: &ChannelEvent| match event {
            ChannelEvent::HtlcCommitted {
                payment_id, change, ..
            } if *change == expected => Some(*payment_id),
            _ => None,
        };
        let mut payment_ids: Vec<_> = self.list_events(side).filter_map(select_id).collect();
        payment_ids.sort();
        payment_ids
    }

    fn confirm_transaction(&mut self, side: usize) -> (Transaction, TransactionKind) {
        let (_, transaction, kind) = self.outboxes[side].transactions.pop().unwrap();
        self.ledger
            .submit(std::slice::from_ref(&transaction))
            .unwrap();
        self.ledger.mine(1);
        (transaction, kind)
    }

    /// Returns how many claims the ledger accepted.
    fn submit_claims(&self, side: usize, commitment: &Transaction) -> usize {
        let claims = self.channels[side]
            .plan_htlc_claims(commitment.compute_txid(), self.ledger.get_height());
        let script = [OP_TRUE.to_u8()];
        let output = TxOut {
            value: Amount::from_sat(2000),
            script_pubkey: Script::from_bytes(&script).to_p2wsh(),
        };
        let submit_claim = |claim: onchain::OutputClaim| {
            let previous_output = self.ledger.fund(std::slice::from_ref(&output)).unwrap()[0];
            let input = TxIn {
                previous_output,
                witness: Witness::from_slice(&[script]),
                ..TxIn::default()
            };
            self.ledger
                .submit(&[claim
                    .build_transaction(input, output.clone(), Vec::new())
                    .unwrap()])
                .ok()
        };
        claims.unwrap().into_iter().filter_map(submit_claim).count()
    }
}

#[test]
fn concurrent_updates_converge_across_reconnections() {
    for seed in 0..8 {
        let (mut pair, mut rng) = (Pair::open_channel(), StdRng::seed_from_u64(seed));
        let mut payment_count = 0;
        for _ in 0..400 {
            let side = rng.random_range(0..2);
            match rng.random_range(0..40) {
                0 => pair.reconnect_both(),
                1 => pair.run_action(
                    0,
                    ChannelAction::UpdateFee {
                        feerate_per_kw: rng.random_range(300..900),
                    },
                ),
                2..6 => {
                    pair.add_htlc(side, payment_count);
                    payment_count += 1;
                }
                6..16 => {
                    let payment_id = rng.random_range(0..=payment_count);
                    let resolution =
                        [Resolution::Fulfill, Resolution::Fail][payment_id as usize % 2];
                    pair.run_action(
                        side,
                        ChannelAction::ResolveHtlc {
                            payment_id,
                            resolution,
                        },
                    );
                }
                _ => drop(pair.deliver_message(side)),
            }
        }
        pair.deliver_all();
        assert_eq!(
            (pair.find_violation(0), pair.find_violation(1)),
            (None, None),
            "seed {seed}"
        );
        let [first, second] = [0, 1].map(|side| pair.channels[side].build_snapshot());
        assert!(first.is_idle && second.is_idle && first.local_number > 5);
        assert_eq!(first.local_number, second.remote_number);
        assert_eq!(first.local_balance_msat, second.remote_balance_msat);
        for change in [HtlcChange::Added, HtlcChange::Fulfilled, HtlcChange::Failed] {
            assert_eq!(pair.list_changes(0, change), pair.list_changes(1, change));
        }
        let is_refusal = |event: &&ChannelEvent| matches!(event, ChannelEvent::HtlcRefused { .. });
        let refused_count = pair
            .list_events(0)
            .chain(pair.list_events(1))
            .filter(is_refusal)
            .count();
        assert_eq!(
            pair.list_changes(0, HtlcChange::Added).len() + refused_count,
            payment_count as usize
        );
    }
}

#[test]
fn each_misbehavior_is_detected() {
    for (misbehavior, expected) in [
        (Misbehavior::WrongSecret, "does not match its point"),
        (Misbehavior::WrongSignature, "invalid partial signature"),
        (
            Misbehavior::FalseSecretClaim,
            "your_last_per_commitment_secret",
        ),
        (
            Misbehavior::OldClaim { state_count: 1 },
            "next_commitment_number",
        ),
        (
            Misbehavior::FutureClaim { state_count: 1 },
            "next_commitment_number",
        ),
    ] {
        let mut pair = Pair::open_channel();
        pair.run_action(0, ChannelAction::Misbehave(misbehavior));
        pair.add_htlc(0, 0);
        pair.deliver_all();
        pair.reconnect_both();
        pair.deliver_all();
        assert!(
            pair.find_violation(1).unwrap().contains(expected),
            "{misbehavior:?}"
        );
    }
}

#[test]
fn invalid_htlc_signature_is_detected() {
    let mut pair = Pair::open_channel();
    pair.add_htlc(0, 0);
    pair.channels[0].send_due_messages(&mut pair.outboxes[0]);
    let Some(Message::CommitmentSigned(signed)) = pair.outboxes[0].messages.last_mut() else {
        panic!()
    };
    signed.htlc_signatures[0][63] ^= 1;
    pair.deliver_all();
    assert!(
        pair.find_violation(1)
            .unwrap()
            .contains("invalid HTLC signature")
    );
}

#[test]
fn mutual_close_confirms_with_either_closer() {
    for closer in 0..2 {
        let mut pair = Pair::open_channel();
        pair.run_action(closer, ChannelAction::Shutdown { fee_sat: Some(400) });
        pair.deliver_message(closer);
        pair.reconnect_both();
        pair.deliver_all();
        let (transaction, _) = pair.confirm_transaction(closer);
        assert_eq!(pair.outboxes[1 - closer].transactions[0].1, transaction);
        let amounts_sat: Vec<_> = transaction
            .output
            .iter()
            .map(|output| output.value.to_sat())
            .collect();
        assert_eq!(amounts_sat, [999_600, 1_000_000]);
    }
}

#[test]
fn htlc_claims_confirm_on_both_parties_commitments() {
    for (choice, claimer) in [
        (CommitmentChoice::NewestRevoked, 0),
        (CommitmentChoice::Latest, 1),
    ] {
        let mut pair = Pair::open_channel();
        pair.add_htlc(0, 0);
        pair.add_htlc(1, 1);
        pair.deliver_all();
        pair.run_action(
            0,
            ChannelAction::UpdateFee {
                feerate_per_kw: 600,
            },
        );
        pair.deliver_all();
        pair.run_action(0, ChannelAction::Broadcast(choice));
        let (commitment, kind) = pair.confirm_transaction(0);
        assert!(
            matches!(kind, TransactionKind::Commitment { is_revoked, .. } if is_revoked == (claimer == 0))
        );
        assert_eq!(
            pair.submit_claims(claimer, &commitment),
            1,
            "the preimage claim"
        );
        pair.ledger.mine(EXPIRY_HEIGHT);
        assert_eq!(
            pair.submit_claims(claimer, &commitment),
            1,
            "the timeout claim"
        );
    }
}

#[test]
fn wrong_htlc_signature_is_detected_in_a_batch_and_alone() {
    for wrong_index in [None, Some(0), Some(17), Some(139)] {
        let mut pair = Pair::open_channel();
        (0..140).for_each(|payment_id| pair.add_htlc(0, payment_id));
        pair.channels[0].send_due_messages(&mut pair.outboxes[0]);
        let Some(Message::CommitmentSigned(signed)) = pair.outboxes[0].messages.last_mut() else {
            panic!("expected commitment_signed");
        };
        if let Some(index) = wrong_index {
            signed.htlc_signatures[index][63] ^= 1;
        }
        pair.deliver_all();
        let expected = wrong_index.map(|_| "commitment_signed: invalid HTLC signature");
        assert_eq!(pair.find_violation(1), expected);
    }
}
