//! The BOLT 2 state of an open channel, and the commitments that follow from it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{
    ChannelContext, ChannelParameters, CommitmentContent, Htlc, Side, is_htlc_trimmed,
};
use lnquorum_crypto::{
    Digest, MusigContext, PartialSignature, Point, PublicNonce, SchnorrSignature, hash_tagged,
};

use super::{
    Backing, Generation, HtlcRouting, IncomingHtlcId, LiveHtlc, OfferId, Outcome, PaymentCircuit,
    Slot, SlotState, Stage,
};
use crate::history::HistoryHead;
use crate::spend::WalletInput;
use crate::{CommitmentId, RemoteSecret};

/// What `Open` fixes for the life of a channel.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ChannelSetup {
    /// The peer's node id. Voters only store it, so that a node can be rebuilt from them.
    pub peer_id: [u8; 33],
    /// The ledger's height when the channel was opened, as the node reported it.
    pub open_height: u32,
    /// The parameters, and the scripts that follow from them.
    pub context: ChannelContext,
    /// The aggregate of the two funding keys.
    pub musig: MusigContext,
    /// When the approval of our `push_msat` expires, if we pushed any.
    pub push_expires_at_s: Option<u64>,
}

/// The state of an open channel.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    /// The constant part.
    pub setup: Arc<ChannelSetup>,
    /// How far the channel has come.
    pub phase: Phase,
    /// Our balance, including the HTLCs in `htlcs` that we offered.
    pub local_balance_msat: u64,
    /// The irrevocably committed feerate.
    pub feerate_per_kw: u32,
    /// The funder's later feerates, oldest first.
    pub fee_updates: Vec<(u32, Stage)>,
    /// The HTLCs of both directions, in the order in which they were first signed.
    pub htlcs: Vec<LiveHtlc>,
    /// The id of the next HTLC that we offer.
    pub next_local_htlc_id: u64,
    /// The id of the next HTLC that the peer offers.
    pub next_remote_htlc_id: u64,
    /// The peer's signatures on our unrevoked commitments, from `revoked_count` on. At most two.
    pub local_versions: Vec<Arc<PeerSignatures>>,
    /// The number of the peer's next commitment.
    pub next_remote_number: u64,
    /// The running hash of the peer's secrets. Its count is the peer's oldest unrevoked number.
    pub history: HistoryHead,
    /// The peer's last secret, for `channel_reestablish`; zero before the first.
    pub last_remote_secret: RemoteSecret,
    /// The peer's points from `history.count` on: one before `Ready`, then two.
    pub remote_points: Vec<Point>,
    /// The lowest and the highest of the peer's commitments with a replaced version, until the
    /// peer revokes the highest. A replaced version may have been signed, so it counts as live.
    pub replaced_numbers: Option<(u64, u64)>,
    /// HTLCs that have left `htlcs`, but that a live replaced version may have.
    pub replaced_htlcs: Vec<LiveHtlc>,
    /// Which offer ids are used, and what became of them.
    pub offer_ids: OfferIdTable,
    /// Whether `revoke_and_ack` was sent after `commitment_signed`, for retransmission.
    pub revoked_after_signing: bool,
    /// The fields that most channels lack. [`SlotState`] encodes them.
    #[borsh(skip)]
    pub extension: ChannelExtension,
    /// Our funding transaction, during [`Phase::Opening`]. [`SlotState`] encodes it.
    #[borsh(skip)]
    pub funding_terms: Option<Arc<FundingTerms>>,
}

/// What any node process needs to sign a funding transaction again, and to keep its inputs unspent.
/// Voters only store it; the devices check the transaction when they sign.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FundingTerms {
    /// The wallet outputs that it spends.
    pub inputs: Vec<WalletInput>,
    /// Its fee.
    pub fee_sat: u64,
    /// Whether a mempool has accepted it. A force close cancels it only until then.
    pub is_broadcast: bool,
}

/// The part of a [`Channel`] that is encoded only if it differs from the default.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ChannelExtension {
    /// The most of the peer's funds that one of its commitments leaves to fees and trimmed HTLCs,
    /// or 0 if that never exceeded `max_dust_exposure_sat`.
    pub peak_fee_exposure_sat: u64,
    /// Whether the node may have sent `shutdown`, which it must then repeat on each connection.
    pub has_sent_shutdown: bool,
    /// Whether we fund it with a transaction that spends an output 0 only once that is confirmed.
    /// Formats 1 and 2 certified funding txids without that timelock.
    pub has_funding_timelock: bool,
    /// Whether the voters that certified this state refuse merged steps, although the roster allows them.
    /// No such step then follows it, so no ballot and no recovery signs an uncertified version.
    pub has_no_merged_child: bool,
}

/// How far a channel has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// Only commitment 0 can be signed and held.
    Opening,
    /// Updates are possible.
    Ready,
    /// The balances are final, and closing transactions can be signed. Only the peer's `update_fee`
    /// can follow, because it may cross our last `revoke_and_ack`.
    Shutdown,
}

/// The content of the peer's `commitment_signed`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PeerSignatures {
    /// The MuSig2 partial signature on our commitment.
    pub partial_signature: PartialSignature,
    /// The peer's nonce for it.
    pub nonce: PublicNonce,
    /// The BIP 340 signatures on our HTLC transactions, in output order.
    pub htlc_signatures: Vec<SchnorrSignature>,
}

/// The offer ids of a channel's offered HTLCs.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OfferIdTable {
    /// Offer ids below this one count as used.
    pub floor: OfferId,
    /// The used offer ids from `floor` on.
    pub used: Vec<OfferId>,
    /// Offer ids that will never be paid: cancelled, irrevocably failed, or only in revoked versions.
    pub released: Vec<OfferId>,
    /// Fulfilled forwards whose incoming HTLC is not known to be settled.
    pub fulfilled: Vec<Fulfillment>,
}

/// The preimage of a fulfilled forward.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Fulfillment {
    /// The forward's offer id.
    pub offer_id: OfferId,
    /// The incoming HTLC that the preimage settles.
    pub incoming_htlc_id: IncomingHtlcId,
    /// The preimage.
    pub preimage: [u8; 32],
}

/// One certified version of one of our commitments: all that a force close needs of the state.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LocalCommitment {
    /// The channel.
    pub slot: Slot,
    /// The content of the transaction.
    pub content: CommitmentContent,
    /// The peer's signatures.
    pub signatures: Arc<PeerSignatures>,
}

impl LocalCommitment {
    /// Returns the name of this version.
    pub fn compute_id(&self) -> CommitmentId {
        let version: Digest = hash_tagged("lnquorum/local-commitment/v1", self);
        CommitmentId {
            slot: self.slot,
            number: self.content.number,
            version,
        }
    }
}

/// Both parties' balances in one commitment, before the fee and the anchors. A negative balance
/// means that the commitment is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balances {
    /// Our balance.
    pub local_msat: i128,
    /// The peer's balance.
    pub remote_msat: i128,
}

impl Balances {
    /// Returns the balance of `side`.
    pub fn get(mut self, side: Side) -> i128 {
        *self.get_mut(side)
    }

    fn get_mut(&mut self, side: Side) -> &mut i128 {
        match side {
            Side::Local => &mut self.local_msat,
            Side::Remote => &mut self.remote_msat,
        }
    }
}

impl Channel {
    /// Returns the negotiated parameters.
    pub fn parameters(&self) -> &ChannelParameters {
        self.setup.context.parameters()
    }

    /// Returns the HTLC that `offerer` offered as `id`.
    pub fn find_htlc(&self, offerer: Side, id: u64) -> Option<&LiveHtlc> {
        self.htlcs
            .iter()
            .find(|live| live.htlc.offerer == offerer && live.htlc.id == id)
    }

    /// Returns the offered HTLC with `offer_id`, also if only a replaced version has it.
    pub fn find_offered_htlc(&self, offer_id: OfferId) -> Option<&LiveHtlc> {
        self.htlcs.iter().chain(&self.replaced_htlcs).find(
            |live| matches!(live.link, HtlcRouting::Offered { offer_id: used, .. } if used == offer_id),
        )
    }

    /// Tells whether `offer_id` can never pay a forward whose incoming HTLC is live in an open channel.
    /// Its preimage would stay in the state, so a used offer id with no HTLC and no preimage is unpaid.
    pub fn is_forward_released(&self, offer_id: OfferId) -> bool {
        !self.offer_ids.is_unused(offer_id)
            && self.find_offered_htlc(offer_id).is_none()
            && (self.offer_ids.fulfilled.iter()).all(|fulfillment| fulfillment.offer_id != offer_id)
    }

    /// Tells whether every commitment that can still confirm has `live`, or its removal.
    pub fn is_irrevocable(&self, live: &LiveHtlc) -> bool {
        live.stage == Stage::Committed
            && self
                .replaced_numbers
                .is_none_or(|(lowest, _)| live.first_remote_number < Some(lowest))
    }

    /// Tells whether the peer's HTLC `id` was added, and is in no commitment that can still confirm.
    pub fn is_incoming_finished(&self, id: u64) -> bool {
        let mut htlcs = self.htlcs.iter().chain(&self.replaced_htlcs);
        id < self.next_remote_htlc_id
            && !htlcs.any(|live| live.htlc.offerer == Side::Remote && live.htlc.id == id)
    }

    /// Tells whether `live` lacks an output on at least one party's commitments.
    pub fn is_dust(&self, live: &LiveHtlc) -> bool {
        let parameters = self.parameters();
        is_htlc_trimmed(
            live.htlc.amount_msat,
            parameters
                .local_config
                .dust_limit_sat
                .max(parameters.remote_config.dust_limit_sat),
        )
    }

    /// Tells whether the peer has two unrevoked commitments, so that it owes a `revoke_and_ack`.
    pub fn is_awaiting_revocation(&self) -> bool {
        self.next_remote_number > self.history.count + 1
    }

    /// Tells whether `owner` lacks a commitment with its own updates that were acknowledged.
    pub fn is_commitment_due(&self, owner: Side) -> bool {
        self.list_updates()
            .any(|update| update == (owner, Stage::Acknowledged))
    }

    /// Tells whether a step that builds on the peer's newest commitment needs our signature as proof.
    pub fn needs_signature_proof(&self) -> bool {
        self.htlcs.iter().any(LiveHtlc::is_newly_offered)
    }

    /// Lists the sender and the stage of every update that the state still has.
    pub fn list_updates(&self) -> impl Iterator<Item = (Side, Stage)> {
        let funder = self.parameters().funder;
        let additions = self
            .htlcs
            .iter()
            .map(|live| (live.htlc.offerer, live.stage));
        let removals = self
            .htlcs
            .iter()
            .filter_map(|live| Some((live.htlc.offerer.opposite(), live.removal?.1)));
        additions.chain(removals).chain(
            self.fee_updates
                .iter()
                .map(move |&(_, stage)| (funder, stage)),
        )
    }

    /// Lists the HTLCs in a commitment of `owner`.
    pub fn list_htlcs(
        &self,
        owner: Side,
        generation: Generation,
    ) -> impl Iterator<Item = &LiveHtlc> {
        self.htlcs.iter().filter(move |live| {
            live.is_added(owner, generation) && live.get_outcome(owner, generation).is_none()
        })
    }

    /// Returns the feerate of a commitment of `owner`.
    pub fn get_feerate(&self, owner: Side, generation: Generation) -> u32 {
        let funder = self.parameters().funder;
        self.fee_updates
            .iter()
            .rfind(|(_, stage)| stage.is_in_commitment(funder, owner, generation))
            .map_or(self.feerate_per_kw, |&(feerate_per_kw, _)| feerate_per_kw)
    }

    /// Returns the balances in a commitment of `owner`.
    pub fn compute_balances(&self, owner: Side, generation: Generation) -> Balances {
        let local_msat = i128::from(self.local_balance_msat);
        let mut balances = Balances {
            local_msat,
            remote_msat: i128::from(self.parameters().funding_sat) * 1000 - local_msat,
        };
        for live in self
            .htlcs
            .iter()
            .filter(|live| live.is_added(owner, generation))
        {
            let Htlc {
                offerer,
                amount_msat,
                ..
            } = live.htlc;
            let outcome = live.get_outcome(owner, generation);
            if outcome != Some(Outcome::Failed) {
                *balances.get_mut(offerer) -= i128::from(amount_msat);
            }
            if matches!(outcome, Some(Outcome::Fulfilled(_))) {
                *balances.get_mut(offerer.opposite()) += i128::from(amount_msat);
            }
        }
        balances
    }

    /// Returns the content of the peer's commitment `number` in its last version, if it is unrevoked.
    pub fn get_remote_commitment(&self, number: u64) -> Option<CommitmentContent> {
        let index = usize::try_from(number.checked_sub(self.history.count)?).ok()?;
        let point = self
            .remote_points
            .get(index)
            .filter(|_| number < self.next_remote_number)?;
        self.build_content(Side::Remote, index, number, *point)
    }

    fn build_content(
        &self,
        owner: Side,
        index: usize,
        number: u64,
        point: Point,
    ) -> Option<CommitmentContent> {
        let generation = if index == 0 {
            Generation::Oldest
        } else {
            Generation::Newest
        };
        let balances = self.compute_balances(owner, generation);
        Some(CommitmentContent {
            owner,
            number,
            per_commitment_point: point,
            feerate_per_kw: self.get_feerate(owner, generation),
            local_balance_msat: balances.local_msat.try_into().ok()?,
            remote_balance_msat: balances.remote_msat.try_into().ok()?,
            htlcs: self
                .list_htlcs(owner, generation)
                .map(|live| live.htlc)
                .collect(),
        })
    }
}

impl SlotState {
    /// Tells whether devices sign the peer's newest commitment only once it is certified. A payment
    /// has no circuit that a watchtower reads, so its shares and statements would stay usable for good.
    pub fn has_new_payment(&self) -> bool {
        (self.channel.iter().flat_map(|channel| &channel.htlcs)).any(|live| {
            live.is_newly_offered()
                && matches!(
                    live.get_backing(),
                    Some((_, Backing::Payment | Backing::DailyLimit))
                )
        })
    }

    /// Lists the incoming HTLCs that have a circuit, each with that circuit.
    pub fn list_circuits(&self) -> impl Iterator<Item = (&LiveHtlc, PaymentCircuit)> {
        (self.channel.iter())
            .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
            .filter_map(|live| Some((live, live.get_circuit()?)))
    }

    /// Returns the number of the next commitment of ours to hold.
    pub fn get_next_local_number(&self) -> u64 {
        self.revoked_count
            + self
                .channel
                .as_ref()
                .map_or(0, |channel| channel.local_versions.len() as u64)
    }

    /// Returns our commitment `number`, if it is held and unrevoked.
    pub fn get_local_commitment(&self, number: u64) -> Option<LocalCommitment> {
        let channel = self.channel.as_ref()?;
        let index = usize::try_from(number.checked_sub(self.revoked_count)?).ok()?;
        Some(LocalCommitment {
            slot: self.slot,
            signatures: channel.local_versions.get(index)?.clone(),
            content: channel.build_content(
                Side::Local,
                index,
                number,
                self.get_point(number)?.point,
            )?,
        })
    }

    /// Returns our newest held commitment, which is the one to close with.
    pub fn get_newest_local_commitment(&self) -> Option<LocalCommitment> {
        self.get_local_commitment(self.get_next_local_number().checked_sub(1)?)
    }
}

impl OfferIdTable {
    /// Tells whether `offer_id` can still be offered or cancelled.
    pub fn is_unused(&self, offer_id: OfferId) -> bool {
        offer_id >= self.floor && !self.used.contains(&offer_id)
    }
}
