//! A peer that sends an invalid signature, which the node passes to the voters unverified.

use std::rc::Rc;

use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_testkit::peers::{ChannelAction, HtlcChange, Misbehavior, Resolution};

use super::{OpenChannel, System};
use crate::Violation;

impl System {
    /// Has a peer send an invalid signature while forwards are queued on its channel. Requires that
    /// the node closes only that channel, fails those forwards back, and goes on with their incoming one.
    pub async fn send_invalid_signature(self: &Rc<Self>) -> Result<(), Violation> {
        let (simulation, [incoming, outgoing]) = (&self.simulation, self.choose_route());
        simulation.count_event("inputs/invalid signatures of a peer");
        let outpoint = self.peers.observed.borrow().funded_channels[&outgoing.id].funding_outpoint;
        simulation.misbehaving_outpoint.set(Some(outpoint));
        let (mut payment_ids, mut crashes_node) = (Vec::new(), simulation.draw_bool(0.5));
        // A crash can lose the signature, and the peer then retransmits a valid one.
        self.wait_until(async || {
            let action = ChannelAction::Misbehave(Misbehavior::WrongSignature);
            self.peers.send_action(outgoing.id, action);
            payment_ids.clear();
            for _ in 0..simulation.draw_range(2..=5) {
                let (route, amount_msat) = ([incoming, outgoing], self.draw_amount_msat());
                payment_ids.push(self.send_forward_between(route, amount_msat, Resolution::Fail));
                simulation.sleep_between(0..=40).await;
            }
            if std::mem::take(&mut crashes_node) {
                simulation.sleep_between(0..=150).await;
                let host = self.nodes.get_host(outgoing.peer_index);
                self.nodes.crash_node(host, simulation.draw_bool(0.2));
                simulation.record_result(self.nodes.start_node(host).await);
            }
            let is_closed = || simulation.ledger.get_spend(&outpoint).is_some();
            let ended = self.wait_until(async || match is_closed() {
                true => None,
                false => {
                    (self.find_unusable_channel().await).or(self.find_pending_forward(&payment_ids))
                }
            });
            simulation.sleep_between(500..=1000).await;
            simulation.record_result(ended.await);
            (!is_closed()).then(|| "the channel with an invalid signature stays open".into())
        })
        .await?;

        // Those in the peer's commitment may have to expire. Our commitment has none, so all others fail
        // back once either is at depth.
        let htlcs = (self.peers.take_snapshot(outgoing.id).await).map(|snapshot| snapshot.htlcs);
        payment_ids.retain(|id| {
            let payment_hash = compute_payment_hash(&self.peers.seed.derive_preimage(*id));
            htlcs
                .iter()
                .flatten()
                .all(|htlc| htlc.payment_hash != payment_hash)
        });
        let mut block_count = 2 * simulation
            .keys
            .cluster
            .manifest()
            .settings
            .limits
            .confirmation_depth;
        self.wait_until(async || {
            simulation.sleep_between(3000..=4000).await;
            let pending = self.find_pending_forward(&payment_ids)?;
            if block_count > 0 {
                block_count -= 1;
                simulation.ledger.mine(1);
                simulation.count_event(
                    "inputs/blocks until the forwards behind an invalid signature fail",
                );
            }
            Some(pending)
        })
        .await?;
        self.wait_until_invoice_is_paid(incoming).await
    }

    fn find_pending_forward(&self, payment_ids: &[u64]) -> Option<String> {
        let is_pending = |id: &&u64| self.get_change(**id, Side::Local) == Some(HtlcChange::Added);
        let id = payment_ids.iter().find(is_pending)?;
        Some(format!(
            "forward {id} behind an invalid signature is not failed back"
        ))
    }

    async fn wait_until_invoice_is_paid(&self, channel: OpenChannel) -> Result<(), Violation> {
        let mut attempt = None;
        self.wait_until(async || {
            match attempt.and_then(|id| self.get_change(id, Side::Local)) {
                Some(HtlcChange::Fulfilled) => return None,
                Some(HtlcChange::Added) => {}
                _ => {
                    let invoice = self.create_invoice().await;
                    attempt = invoice.map(|(_, hash)| self.send_invoice_payment(channel, hash));
                }
            }
            self.simulation.sleep_between(500..=1000).await;
            Some("no invoice is paid after another channel's invalid signature".into())
        })
        .await
    }
}
