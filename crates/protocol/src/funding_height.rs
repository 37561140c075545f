//! The rules that let a ledger view without a transaction index skip the blocks before a channel.

use crate::spend::{Purpose, SpendRequest};
use crate::{Channel, ChannelSetup, Missing, Refusal, Rule, ValidationContext};

/// How far `min_funding_height` is below the height that the node has named.
const MARGIN_BLOCKS: u32 = 6;
/// The part of that margin that is left for a reorganization. The rest is for a lagging device.
const REORGANIZATION_BLOCKS: u32 = 3;

impl ChannelSetup {
    /// Returns the first block that a search for the funding output must read.
    pub fn get_min_funding_height(&self) -> u32 {
        self.open_height.saturating_sub(MARGIN_BLOCKS)
    }
}

impl ValidationContext<'_> {
    /// Returns the view's height. Only a cluster with light voters needs one for every check.
    pub(crate) fn read_funding_check_height(&self) -> Result<Option<u32>, Missing> {
        match self.ledger.get_height() {
            None if self.allows_light_voters() => Err(Missing::Ledger),
            height => Ok(height),
        }
    }

    /// Requires that a search from `min_funding_height` finds a funding that is unspent at `depth`
    /// below `height`. A bitcoind has it in its UTXO set until a later block spends it, and a light
    /// voter needs its block.
    pub(crate) fn check_min_funding_height(
        &self,
        channel: &Channel,
        height: u32,
        depth: u32,
    ) -> Result<(), Refusal> {
        let (name, searched_height) = match self.allows_light_voters() {
            true => ("height of the funding", (height + 1).saturating_sub(depth)),
            false => ("height of the ledger", height),
        };
        let min_height = channel.setup.get_min_funding_height();
        Ok(Rule::FundingConfirmed.require_at_least(name, searched_height, min_height)?)
    }

    /// Requires that a funding transaction in `request` cannot confirm below `min_funding_height`.
    /// A hostile node could otherwise fund a channel that voters take for unfunded.
    pub(crate) fn check_funding_is_countable(&self, request: &SpendRequest) -> Result<(), Refusal> {
        let Purpose::Funding(slots) = &request.purpose else {
            return Ok(());
        };
        let height = self.read_funding_check_height()?;
        for &slot in slots {
            let min_height = (self.get_state(slot)?.get_channel()?.setup).get_min_funding_height();
            if height
                .is_some_and(|height| height.saturating_sub(REORGANIZATION_BLOCKS) < min_height)
            {
                return Err(Missing::Ledger.into());
            }
        }
        Ok(())
    }

    fn allows_light_voters(&self) -> bool {
        self.cluster.manifest().roster.checkpoint.is_some()
    }
}
