//! The rules against a peer that presents the cluster's own keys.

use lnquorum_channel::PartyKeys;
use lnquorum_crypto::KeyKind;

use crate::{Channel, Rule, Slot, SlotState, ValidationContext, Violation};

impl Channel {
    /// Requires that the peer has none of this slot's keys. Its commitment could otherwise be the same
    /// transaction as ours, which devices would then sign without the sign watermark.
    ///
    /// Only x coordinates are compared, because a negated payment basepoint gives the same script.
    pub fn check_distinct_keys(&self) -> Result<(), Violation> {
        let parameters = self.parameters();
        let local_keys = list_x_only_keys(&parameters.local_keys);
        let remote_keys = list_x_only_keys(&parameters.remote_keys);
        Rule::OpenParameters.require(
            !remote_keys.iter().any(|key| local_keys.contains(key)),
            "peer keys that differ from ours",
            "one of this slot's keys",
        )
    }
}

impl SlotState {
    /// Returns the x-only key under which [`crate::StateSource::find_funding_key_slot`] finds this slot.
    pub fn get_x_only_funding_key(&self) -> [u8; 32] {
        self.keys.get_public_key(KeyKind::Funding).to_x_only()
    }
}

impl ValidationContext<'_> {
    /// Returns the other slot whose funding key the peer has in `state`. With both ends of a channel
    /// in the cluster, each end would count the same wallet output of a mutual close as its own.
    ///
    /// Certified states suffice to refuse one of the two `Open` steps. Their quorums share an honest
    /// voter, which checks each only once it has that slot's `Reserve`. So it has both reservations
    /// when it checks the slot whose `Reserve` it stored last.
    pub(crate) fn find_peer_slot(&self, state: &SlotState) -> Option<Slot> {
        let funding_key = state.channel.as_ref()?.parameters().remote_keys.funding_key;
        let slot = self.states.find_funding_key_slot(&funding_key.to_x_only());
        slot.filter(|&slot| slot != state.slot)
    }
}

fn list_x_only_keys(keys: &PartyKeys) -> [[u8; 32]; 5] {
    let PartyKeys {
        funding_key,
        revocation_basepoint,
        payment_basepoint,
        delayed_payment_basepoint,
        htlc_basepoint,
    } = keys;
    [
        funding_key,
        revocation_basepoint,
        payment_basepoint,
        delayed_payment_basepoint,
        htlc_basepoint,
    ]
    .map(|key| key.to_x_only())
}
