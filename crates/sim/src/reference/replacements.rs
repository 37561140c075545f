//! Which of our unconfirmed transactions our own processes may replace.

use bitcoin::Transaction;

use super::{Chain, Direction, Model, require_answer};
use crate::Violation;

/// The blocks between the expiry of an offered HTLC and the deadline of its timeout, at the least.
const TIMEOUT_BLOCKS: u32 = 17;

impl Model {
    /// Checks that `transaction`, outside a recovery, has replaced `replaced` at `height`. A funding is
    /// never replaced. A withdrawal is replaced only by its next version, or for an HTLC that has at
    /// most `urgent_blocks` to its deadline.
    pub fn check_replacement(
        &self,
        chain: &Chain,
        [transaction, replaced]: [&Transaction; 2],
        height: u32,
        urgent_blocks: u32,
    ) -> Result<(), Violation> {
        let (txid, replaced_txid) = (transaction.compute_txid(), replaced.compute_txid());
        let is_funding = (self.channels.iter()).any(|(key, channel)| {
            channel.funding_outpoint.txid == replaced_txid && !self.may_close(*key)
        });
        require_answer(
            !is_funding,
            format_args!("{txid} replaced the funding {replaced_txid}"),
        )?;
        let find_recipient = |transaction: &Transaction| {
            let mut scripts = transaction
                .output
                .iter()
                .map(|output| &output.script_pubkey);
            scripts
                .find(|script| self.withdrawals_sat.contains_key(*script))
                .cloned()
        };
        let has_urgent_htlc = || {
            self.list_unresolved_htlcs(chain).iter().any(|htlc| {
                let delay_blocks =
                    u32::from(htlc.direction == Direction::Outgoing) * TIMEOUT_BLOCKS;
                htlc.terms.expiry + delay_blocks <= height + urgent_blocks
            })
        };
        require_answer(
            find_recipient(replaced)
                .is_none_or(|script| Some(script) == find_recipient(transaction))
                || has_urgent_htlc(),
            format_args!(
                "{txid} replaced the withdrawal {replaced_txid}, although no HTLC was urgent"
            ),
        )
    }
}
