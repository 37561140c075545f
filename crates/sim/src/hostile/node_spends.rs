//! Claims of our outputs that the hostile node requests and broadcasts, to waste fees or to pin.

use std::cmp::Reverse;

use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{Claim, OutputKind, Side};
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimInput, CommitmentKey, Purpose, SpendRequest, WalletInput,
};
use lnquorum_protocol::{RemoteSecret, Slot};
use rand::seq::SliceRandom;

use super::commitments::Close;
use super::{ActionResult, Adversary, require_item};
use lnquorum_testkit::script::ScriptError;

/// Just below the default of `max_bump_feerate_per_kw`.
const WASTEFUL_SAT_PER_VB: u64 = 400;

impl Adversary {
    /// Requests a claim of any outputs of the commitment of `slot`, with any fee inputs, at a
    /// feerate just below that of the miners or far above it. If the devices refuse it, the node
    /// asks for one output at a feerate near the estimate.
    pub(super) fn request_spend(&mut self, slot: Slot) -> ActionResult {
        let simulation = self.simulation.clone();
        let (close, height) = require_item(self.find_close(slot))?;
        let is_anchor = height.is_none() || simulation.draw_bool(0.2);
        let mut claims = self.list_claims(slot, &close, is_anchor)?;
        require_item(claims.inputs.first())?;
        claims.inputs.sort_by_key(|input| Reverse(input.value_sat));
        if simulation.draw_bool(0.3) {
            claims.inputs.shuffle(&mut simulation.get_rng());
        }
        claims.inputs.truncate(15);
        let needs_fee_inputs = is_anchor || close.content.owner == Side::Local;
        let account = if self.is_deviating() {
            Account::FeeReserve
        } else {
            Account::Wallet
        };
        let mut wallet_inputs = self.list_coins(account);
        wallet_inputs.truncate(usize::from(needs_fee_inputs) * simulation.choose(&[1, 1, 1, 8]));
        let build_request = |claims| SpendRequest {
            purpose: Purpose::Claims(Box::new(claims)),
            wallet_inputs: wallet_inputs.clone(),
            fee_sat: 0,
            account,
        };
        let mining_sat_per_vb = simulation.ledger.get_behavior().mining_sat_per_vb;
        let [first_sat_per_vb, second_sat_per_vb] = simulation.choose(&[
            [(mining_sat_per_vb * 9 / 10).max(1); 2],
            [WASTEFUL_SAT_PER_VB, 2 * mining_sat_per_vb - 1],
        ]);
        if self
            .broadcast_spend(build_request(claims.clone()), first_sat_per_vb)
            .is_ok()
        {
            return Ok(());
        }
        claims.inputs.truncate(1);
        self.broadcast_spend(build_request(claims), second_sat_per_vb)
    }

    fn broadcast_spend(&mut self, mut request: SpendRequest, sat_per_vb: u64) -> ActionResult {
        let simulation = self.simulation.clone();
        let (ledger, now_s) = (&simulation.ledger, simulation.get_time_s());
        let prepared = (self.node)
            .with_validation_context(ledger, now_s, |context| request.prepare(context))?;
        let vsize = prepared
            .attach_signatures(&vec![[0; 64]; request.count_jobs()])
            .vsize();
        request.fee_sat = sat_per_vb * vsize as u64;
        self.node.targets = self.shuffle_honest_voters();
        let wallet_fee_sat = (!request.wallet_inputs.is_empty()).then_some(request.fee_sat);
        let transaction = self.node.sign_spend(request, ledger, now_s)?;
        (self.node_fees_sat)
            .extend(wallet_fee_sat.map(|fee_sat| (transaction.compute_txid(), fee_sat)));
        self.broadcast_transaction(transaction)?;
        simulation.count_event("closes/claims that the hostile node broadcast");
        if sat_per_vb < ledger.get_behavior().mining_sat_per_vb {
            simulation.funds.record_contest();
        }
        Ok(())
    }

    /// Lists our anchor of `close`, or else its other outputs that we can spend in the next block.
    fn list_claims(
        &mut self,
        slot: Slot,
        close: &Close,
        is_anchor: bool,
    ) -> Result<ChannelClaims, ScriptError> {
        let (owner, number) = (close.content.owner, close.content.number);
        let is_revoked = owner == Side::Remote && number < self.count_peer_revocations(slot);
        let height = self.simulation.ledger.get_height();
        let build_input = |(vout, kind): (u32, &OutputKind)| {
            let claim = match kind {
                OutputKind::Anchor(Side::Local) if is_anchor => {
                    owner.select(Claim::LocalCommitmentAnchor, Claim::RemoteCommitmentAnchor)
                }
                OutputKind::SharedAnchor if is_anchor => Claim::SharedAnchor,
                _ if is_anchor => return None,
                OutputKind::ToRemote if owner == Side::Remote => Claim::ToRemote,
                OutputKind::ToLocal if is_revoked => Claim::RevokedToLocal,
                OutputKind::Htlc(htlc) if is_revoked => Claim::from_revoked_htlc(htlc),
                OutputKind::Htlc(htlc)
                    if htlc.offerer == Side::Remote || htlc.cltv_expiry <= height =>
                {
                    self.build_htlc_claim(Side::Local, close, vout, htlc)?
                }
                _ => return None,
            };
            let outpoint = close.get_outpoint(vout);
            self.find_confirmed_spend(outpoint)
                .is_none()
                .then(|| ClaimInput {
                    outpoint,
                    value_sat: close.commitment.transaction.output[vout as usize]
                        .value
                        .to_sat(),
                    claim,
                })
        };
        let inputs = (0..)
            .zip(&close.commitment.output_kinds)
            .filter_map(build_input)
            .collect();
        let key = if owner == Side::Local || is_anchor {
            CommitmentKey::Commitment {
                transaction: Consensus(close.commitment.transaction.clone()),
                local_point: owner.select(Some(close.content.per_commitment_point), None),
            }
        } else if is_revoked {
            CommitmentKey::Secret(RemoteSecret(self.get_peer(slot).derive_secret(number)))
        } else {
            CommitmentKey::Point(close.content.per_commitment_point)
        };
        Ok(ChannelClaims {
            slot,
            key,
            inputs,
            extra_change_sat: Vec::new(),
        })
    }

    /// Lists the confirmed, unspent outputs of `account`, largest first.
    fn list_coins(&self, account: Account) -> Vec<WalletInput> {
        let (script, mut coins) = (self.node.cluster.get_script(account), Vec::new());
        for report in self.simulation.funds.list_confirmed_transactions() {
            for (vout, output) in (0..).zip(&report.transaction.output) {
                let outpoint = bitcoin::OutPoint::new(report.txid, vout);
                if output.script_pubkey == *script && self.find_confirmed_spend(outpoint).is_none()
                {
                    let value_sat = output.value.to_sat();
                    coins.push(WalletInput {
                        outpoint,
                        value_sat,
                    });
                }
            }
        }
        coins.sort_by_key(|coin| Reverse(coin.value_sat));
        coins
    }
}
