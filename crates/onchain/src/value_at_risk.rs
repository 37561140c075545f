//! What a close rescues.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Htlc, Side};
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::{
    Backing, Channel, LiveHtlc, MIN_CLAIM_BLOCKS, PaymentCircuit, Phase, PreimageHeights, SlotState,
};

use crate::ChannelRecord;
use crate::budgets::{ChannelBudgets, HtlcKey};
use crate::preimages::IncomingPreimages;
use crate::record::get_protected_msat;

/// What we lose if no commitment of a channel confirms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ValueAtRisk {
    /// Our balance and the HTLCs that are worth claiming.
    pub total_sat: u64,
    /// The part that is forwards and received payments.
    pub forward_sat: u64,
    /// Whether an HTLC is worth claiming. Otherwise a missed deadline loses nothing more.
    pub has_htlc: bool,
}

/// The incoming HTLCs of one channel whose preimage was known in time for a claim. A hostile node
/// can hand in any preimage once its peer can time the HTLC out.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct ClaimableHtlcs {
    pub htlcs: Vec<Htlc>,
}

impl ClaimableHtlcs {
    /// Adds the HTLCs of `record` that can still be claimed after `height` with `preimages`, and at
    /// any height those whose forward `is_paid`. Drops the HTLCs that have left `record`.
    pub fn record_preimages(
        &mut self,
        record: &ChannelRecord,
        preimages: &IncomingPreimages,
        height: u32,
        is_paid: impl Fn(&LiveHtlc) -> bool,
    ) {
        let claimable = record.list_live_htlcs().filter(|live| {
            self.htlcs.contains(&live.htlc)
                || live.htlc.offerer == Side::Remote
                    && preimages.find_preimage(&live.htlc).is_some()
                    && (height + MIN_CLAIM_BLOCKS <= live.htlc.cltv_expiry || is_paid(live))
        });
        self.htlcs = claimable.map(|live| live.htlc).collect();
    }

    /// Adds the HTLCs of `record` whose preimage K voters had in time, according to `heights`.
    pub fn record_heights(&mut self, record: &ChannelRecord, heights: &PreimageHeights) {
        let heights = BTreeMap::from_iter(
            (heights.iter()).filter_map(|(item, &height)| item.htlc_id.zip(height)),
        );
        for LiveHtlc { htlc, .. } in record.list_live_htlcs() {
            if htlc.offerer == Side::Remote
                && let Some(height) = heights.get(&htlc.id)
                && height.saturating_add(MIN_CLAIM_BLOCKS) <= htlc.cltv_expiry
                && !self.htlcs.contains(htlc)
            {
                self.htlcs.push(*htlc);
            }
        }
    }

    /// Returns the value at risk of the channel of `record`. `circuits` lead into it, and the record may lack
    /// their HTLCs. An HTLC below `min_htlc_sat` is lost in any case, unless it has one of `budgets`.
    pub fn compute_value_at_risk(
        &self,
        record: &ChannelRecord,
        preimages: &IncomingPreimages,
        circuits: &[PaymentCircuit],
        min_htlc_sat: u64,
        budgets: &ChannelBudgets,
    ) -> ValueAtRisk {
        let is_worth_claiming = |key: HtlcKey, amount_msat: u64| {
            amount_msat / 1000 >= min_htlc_sat || budgets.has_budget(key)
        };
        let channel = record.state.channel.as_ref();
        let gross_balance_msat = channel.map_or(0, |channel| channel.local_balance_msat);
        let mut balance_msat = gross_balance_msat;
        let mut incoming_msat = 0u64;
        for live in record.list_live_htlcs() {
            let key = HtlcKey::from_htlc(live);
            match live.htlc.offerer {
                Side::Local if !is_worth_claiming(key, live.htlc.amount_msat) => {
                    balance_msat = balance_msat.saturating_sub(live.htlc.amount_msat);
                }
                Side::Remote if self.htlcs.contains(&live.htlc) => {
                    let amount_msat = get_protected_msat(live, preimages);
                    incoming_msat += amount_msat * u64::from(is_worth_claiming(key, amount_msat));
                }
                _ => {}
            }
        }
        let offered = (record.list_offered_htlcs())
            .filter(|offered| !offered.is_fulfilled)
            .map(|offered| {
                let is_forward = matches!(offered.backing, Backing::Forward(_));
                (offered.offer_id, offered.amount_msat, is_forward)
            })
            .chain((circuits.iter()).map(|circuit| (circuit.offer_id, circuit.amount_msat, true)));
        // Pending steps and circuits can name any amount, but our balance pays for every real offer.
        let offered = Vec::from_iter(offered.filter_map(|(offer_id, amount_msat, is_forward)| {
            (is_worth_claiming(HtlcKey::Outgoing(offer_id), amount_msat)
                && amount_msat <= gross_balance_msat + incoming_msat)
                .then_some((amount_msat, is_forward))
        }));
        let forward_msat = (offered.iter().filter(|(_, is_forward)| *is_forward))
            .map(|(amount_msat, _)| *amount_msat)
            .fold(incoming_msat, u64::saturating_add);
        // Small HTLCs of replaced versions reduce `balance_msat`, but not what a large one is worth.
        let offered_msat =
            (offered.iter().map(|(amount_msat, _)| *amount_msat)).fold(0, u64::saturating_add);
        let balance_msat = balance_msat.max(offered_msat.min(gross_balance_msat));
        let total_sat = (balance_msat + incoming_msat) / 1000;
        ValueAtRisk {
            total_sat,
            forward_sat: total_sat.min(forward_msat / 1000),
            has_htlc: incoming_msat > 0 || !offered.is_empty(),
        }
    }
}

/// Tells whether the fulfillment of the forward on `circuit` in `channel`, of `state`, costs us its amount.
/// Steps go on after a close, so it must be in an open channel, or in the confirmed commitment.
pub(super) fn is_fulfillment_effective(
    state: &SlotState,
    channel: &Channel,
    circuit: PaymentCircuit,
    ledger: &dyn LedgerView,
) -> bool {
    let (context, outpoint) = (
        &channel.setup.context,
        &channel.parameters().funding_outpoint,
    );
    let Some(closing) = ledger
        .get_spend(outpoint)
        .into_found()
        .map(|spend| spend.transaction)
    else {
        return (ledger.get_unspent_output(outpoint).into_found())
            .is_some_and(|unspent| unspent.output == context.build_funding_output());
    };
    let Some(number) = context.extract_commitment_number(&closing) else {
        return channel.phase == Phase::Shutdown;
    };
    // Only a committed HTLC is fulfilled, so each unrevoked commitment has it or its fulfillment.
    let is_unrevoked = number >= channel.history.count
        || (state.get_local_commitment(number))
            .and_then(|local| context.build_commitment(&local.content).ok())
            .is_some_and(|local| local.txid == closing.compute_txid());
    let may_have_output = channel.find_offered_htlc(circuit.offer_id).is_some()
        && (closing.output.iter())
            .any(|output| output.value.to_sat() == circuit.amount_msat / 1000);
    is_unrevoked && !may_have_output
}
