//! Which channels exist, and which have a reason to close.

use bitcoin::{OutPoint, ScriptBuf, Transaction, Txid};

use super::{Answer, Chain, ChannelKey, Direction, Model, Subject, format_key};
use crate::{Property, Violation};

/// The node closes 17 blocks before an incoming HTLC expires, and fails it a few blocks earlier.
const INCOMING_DEADLINE_BLOCKS: u32 = 22;
const MIN_PAYMENT_EXPIRY_BLOCKS: u32 = 40;
/// The top byte of the input's sequence in a BOLT 3 commitment.
const COMMITMENT_SEQUENCE_TAG: u32 = 0x80;

pub(super) struct Channel {
    pub funding_outpoint: OutPoint,
    /// Whether the peer or a deadline has given it a reason to close.
    has_close_reason: bool,
    /// Whether a reason or a request allows a commitment, and not only a mutual close.
    allows_commitment: bool,
    /// Whether the peer has broadcast a commitment that it had revoked.
    pub is_breached: bool,
    /// The revoked commitments that the peer has broadcast.
    pub revoked_txids: Vec<Txid>,
    /// Whether the ledger has accepted a spend of an HTLC by the peer.
    pub has_peer_claim: bool,
    /// The last height at which the node and the peer could not update it.
    unreachable_height: Option<u32>,
}

impl Model {
    pub fn add_channel(&mut self, key: ChannelKey, funding_outpoint: OutPoint) {
        self.channels.entry(key).or_insert(Channel {
            funding_outpoint,
            has_close_reason: false,
            allows_commitment: false,
            is_breached: false,
            revoked_txids: Vec::new(),
            has_peer_claim: false,
            unreachable_height: None,
        });
    }

    /// Records the push of the channel with `funding_sat`, which is positive if we receive it.
    pub fn add_push(&mut self, funding_sat: u64, push_sat: i64) {
        self.pushes_sat.insert(funding_sat, push_sat);
    }

    /// Records that the peer closes the channel, or that a documented limit lets it close.
    pub fn allow_close(&mut self, key: ChannelKey) {
        self.allow_mutual_close(key);
        self.allow_commitment(key);
    }

    /// Records that the peer sends `shutdown`.
    pub fn allow_mutual_close(&mut self, key: ChannelKey) {
        (self.channels.entry(key)).and_modify(|channel| channel.has_close_reason = true);
    }

    /// Records that a request for a close of the channel is one for a force close.
    pub fn allow_commitment(&mut self, key: ChannelKey) {
        (self.channels.entry(key)).and_modify(|channel| channel.allows_commitment = true);
    }

    pub fn record_breach(&mut self, key: ChannelKey, txid: Txid) {
        self.channels.entry(key).and_modify(|channel| {
            channel.is_breached = true;
            channel.revoked_txids.push(txid);
        });
    }

    pub fn record_peer_claim(&mut self, key: ChannelKey) {
        (self.channels.entry(key)).and_modify(|channel| channel.has_peer_claim = true);
    }

    /// Returns the channel whose funding output `transaction` spends, directly or through outputs whose
    /// script is not one of `own_scripts`.
    pub(super) fn find_incoming_channel(
        &self,
        chain: &Chain,
        transaction: &Transaction,
        own_scripts: &[ScriptBuf],
        max_depth: u32,
    ) -> Option<ChannelKey> {
        transaction.input.iter().find_map(|input| {
            let outpoint = input.previous_output;
            let mut channels = self.channels.iter();
            let funded = channels.find(|(_, channel)| channel.funding_outpoint == outpoint);
            funded.map(|(key, _)| *key).or_else(|| {
                let is_own = own_scripts.contains(&chain.get_output(outpoint)?.script_pubkey);
                let parent = chain.get_transaction(outpoint.txid).filter(|_| !is_own)?;
                self.find_incoming_channel(chain, parent, own_scripts, max_depth.checked_sub(1)?)
            })
        })
    }

    /// Tells whether the channel's close has at least three confirmations at `height`.
    pub fn is_closed(&self, key: ChannelKey, chain: &Chain, height: u32) -> bool {
        (self.channels.get(&key))
            .and_then(|channel| chain.find_spend(channel.funding_outpoint))
            .is_some_and(|(_, close_height)| close_height + 2 <= height)
    }

    /// Records that the node's key is replaced, which voids its requests for a close.
    pub fn void_close_requests(&mut self) {
        for call in &mut self.calls {
            if matches!(call.subject, Subject::Close(_)) && call.answer == Answer::Done {
                call.answer = Answer::Unknown;
            }
        }
    }

    /// Tells whether a call that has not failed, the peer or a deadline may close the channel.
    pub fn may_close(&self, key: ChannelKey) -> bool {
        let subject = Subject::Close(key);
        self.channels[&key].has_close_reason
            || (self.list_calls(&subject)).any(|call| !matches!(call.answer, Answer::Failed(_)))
    }

    /// Records the block at `height`, during which the `unreachable` channels take no update.
    pub fn record_block(&mut self, height: u32, unreachable: &[ChannelKey]) {
        for key in unreachable {
            (self.channels.entry(*key))
                .and_modify(|channel| channel.unreachable_height = Some(height));
        }
        let was_unreachable = |key: &ChannelKey, expiry: u32| {
            let last_height = self
                .channels
                .get(key)
                .and_then(|channel| channel.unreachable_height);
            last_height.is_some_and(|last| last + INCOMING_DEADLINE_BLOCKS + 2 >= expiry)
        };
        let mut due = Vec::new();
        for htlc in self.htlcs.iter().filter(|htlc| !htlc.is_ended) {
            let expiry = htlc.terms.expiry;
            match htlc.direction {
                Direction::Outgoing if height >= expiry => due.push(htlc.channel),
                Direction::Incoming
                    if height + INCOMING_DEADLINE_BLOCKS >= expiry
                        && was_unreachable(&htlc.channel, expiry) =>
                {
                    due.push(htlc.channel)
                }
                _ => {}
            }
            // A small forward is not timed out at a high feerate, so its recipient can claim it late.
            if htlc.direction == Direction::Incoming
                && height + INCOMING_DEADLINE_BLOCKS >= expiry
                && self.is_small(htlc.terms.amount_msat)
                && (self.find_forward(htlc.terms.hash, htlc.terms.amount_msat))
                    .is_some_and(|forward| self.channels[&forward.outgoing].has_peer_claim)
            {
                due.push(htlc.channel);
            }
            // A watchtower takes a circuit that the node has not cancelled for an offered HTLC.
            if let Some(forward) = self.find_forward(htlc.terms.hash, htlc.terms.amount_msat)
                && height >= forward.expiry
                && was_unreachable(&forward.outgoing, forward.expiry)
            {
                due.push(forward.outgoing);
            }
        }
        // So it does for a part of a payment.
        for call in self
            .calls
            .iter()
            .filter(|call| call.answer == Answer::Unknown)
        {
            let expiry = call.height + MIN_PAYMENT_EXPIRY_BLOCKS;
            if matches!(call.subject, Subject::Payment(_)) && height >= expiry {
                due.extend(
                    self.channels
                        .keys()
                        .filter(|key| was_unreachable(key, expiry + INCOMING_DEADLINE_BLOCKS)),
                );
            }
        }
        due.into_iter().for_each(|key| self.allow_close(key));
    }

    /// Requires a reason for each close, which `find_spend` gets from the mempool or a block.
    pub fn check_closes(
        &self,
        find_spend: impl Fn(OutPoint) -> Option<Transaction>,
    ) -> Result<(), Violation> {
        for (key, channel) in &self.channels {
            let Some(close) = find_spend(channel.funding_outpoint) else {
                continue;
            };
            let (name, is_commitment) = (
                format_key(key),
                close.input[0].sequence.0 >> 24 == COMMITMENT_SEQUENCE_TAG,
            );
            Property::NeedlessClose.require(
                self.may_close(*key),
                format_args!("channel {name} closed without a reason"),
            )?;
            Property::NeedlessClose.require(
                !is_commitment || channel.allows_commitment,
                format_args!("the mutual close of channel {name} became a force close"),
            )?;
        }
        Ok(())
    }

    /// Returns a close or an opening that was answered as done, and that `chain` lacks.
    pub fn find_unconfirmed_call(&self, chain: &Chain) -> Option<String> {
        let has_cancelled_channel = (self.channels.iter()).any(|(key, channel)| {
            self.may_close(*key) && chain.get_output(channel.funding_outpoint).is_none()
        });
        let done = self.calls.iter().filter(|call| call.answer == Answer::Done);
        done.into_iter().find_map(|call| match call.subject {
            Subject::Close(key) => {
                let outpoint = self.channels[&key].funding_outpoint;
                (chain.get_output(outpoint).is_some() && chain.find_spend(outpoint).is_none()).then(
                    || {
                        format!(
                            "the close of channel {} was done, and does not confirm",
                            format_key(&key)
                        )
                    },
                )
            }
            // A force close cancels an unconfirmed funding.
            Subject::Opening { funding_sat } => {
                (count_outputs(chain, funding_sat) == 0 && !has_cancelled_channel).then(|| {
                    format!("the opening of {funding_sat} sat was done, and does not confirm")
                })
            }
            _ => None,
        })
    }

    pub(super) fn sum_pushes_sat(&self, chain: &Chain) -> i64 {
        (self.channels.values())
            .filter_map(|channel| chain.get_output(channel.funding_outpoint))
            // A commitment rounds our balance down to whole sat.
            .map(|output| self.pushes_sat.get(&output.value.to_sat()).unwrap_or(&0) - 1)
            .sum()
    }
}

/// Counts the outputs of `value_sat`, without those that only pass on another one.
pub(super) fn count_outputs(chain: &Chain, value_sat: u64) -> usize {
    let has_value = |output: &bitcoin::TxOut| output.value.to_sat() == value_sat;
    let is_passed_on = |txid| {
        let mut inputs = chain
            .get_transaction(txid)
            .into_iter()
            .flat_map(|transaction| &transaction.input);
        inputs.any(|input| {
            chain
                .get_output(input.previous_output)
                .is_some_and(has_value)
        })
    };
    (chain.list_outputs())
        .filter(|(outpoint, output, _)| has_value(output) && !is_passed_on(outpoint.txid))
        .count()
}
