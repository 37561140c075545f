//! Voters with a current ledger release the allowances of forwards that a lagging device signs.
//! The voters run in this process, so that one can have its own view of the ledger.

use std::sync::Arc;

use bitcoin::{OutPoint, Script};
use lnquorum_channel::Claim;
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView};
use lnquorum_protocol::{
    AllowanceUpdate, Limits, MAX_TIP_AGE_S, Operation, PAYMENT_SLOT, Route, Rule, VoterIndex,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptedChannel, build_add,
};

use super::AttackResult;
use super::testbed::*;

const LAGGING_DEVICE: VoterIndex = HONEST_DEVICES[0];
const FEE_RESERVE_SAT: u64 = 500_000;
const HTLC_MSAT: u64 = FEE_RESERVE_SAT * 1000;
const HTLC_COUNT: u64 = 9;

/// The blocks of `ledger` up to `tip_height`.
struct LaggingLedger {
    ledger: Ledger,
    tip_height: u32,
}

impl LaggingLedger {
    fn compute_depth(&self, height: Option<u32>) -> Option<u32> {
        Some(self.tip_height.checked_sub(height?)? + 1)
    }
}

impl LedgerView for LaggingLedger {
    fn get_height(&self) -> Option<u32> {
        Some(self.tip_height)
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        self.ledger.get_block_time_s(self.tip_height)
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Option<ConfirmedOutput> {
        let report = self.ledger.get_transaction(outpoint.txid)?;
        let depth = self.compute_depth(report.height)?;
        let output = report.transaction.output[outpoint.vout as usize].clone();
        (self.get_spend(outpoint).is_none()).then_some(ConfirmedOutput { output, depth })
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Option<ConfirmedSpend> {
        let report = self.ledger.get_spend(outpoint)?;
        Some(ConfirmedSpend {
            depth: self.compute_depth(report.height)?,
            transaction: Arc::new(report.transaction),
        })
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        self.ledger.get_balance_sat(script)
    }
}

/// Mines the peer's last commitment, and then its timeouts of all HTLCs.
fn time_out_htlcs(ledger: &Ledger, node: &Coordinator, channel: &ScriptedChannel) {
    let signed = channel.peer.commitments.last().unwrap();
    (ledger.mine_transactions(std::slice::from_ref(&signed.transaction))).unwrap();
    let state = node.get_state(channel.slot).unwrap();
    let point = signed.content.per_commitment_point;
    let outputs = (signed.commitment.htlcs.iter()).zip(&signed.signatures.htlc_signatures);
    let timeouts = Vec::from_iter(outputs.map(|(output, &remote_signature)| {
        let claim = Claim::HtlcTimeout {
            payment_hash: output.htlc.payment_hash,
            cltv_expiry: output.htlc.cltv_expiry,
            remote_signature,
        };
        let peer = &channel.peer;
        (peer.build_claim(&state, &signed.transaction, &claim, point, None)).unwrap()
    }));
    ledger.mine_transactions(&timeouts).unwrap();
}

fn release_allowances(node: &mut Coordinator, min_height: u32) -> AttackResult {
    let state = node.get_state(PAYMENT_SLOT)?;
    let table = state.payments.allowances.as_ref().unwrap();
    node.update_allowances(AllowanceUpdate {
        released: table.allowances.iter().copied().collect(),
        min_height,
        ..AllowanceUpdate::default()
    })
}

/// 47 blocks arrive within `MAX_TIP_AGE_S` of the lagging device's tip.
#[test]
fn lagging_device_signs_no_forward_after_a_release_by_the_ledger() {
    let limits = Limits {
        fee_reserve_sat: FEE_RESERVE_SAT,
        ..build_test_limits()
    };
    let keys = ClusterKeys::generate((3, 5, 2), limits.clone(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let (ledger, node) = (&cluster.ledger, &mut cluster.connect_node());
    let [mut incoming, mut outgoing] = [1, 2].map(|slot| {
        let fund_output = |output| ledger.fund(&[output]).unwrap()[0];
        let channel = ScriptedChannel::open(node, slot, ChannelOptions::default(), fund_output);
        ledger.mine(limits.confirmation_depth);
        channel.unwrap()
    });
    let create_colluder = |voter| Arc::new(cluster.keys.create_colluder(voter).unwrap());
    node.colluders = COLLUDERS.map(create_colluder).into();

    let tip_height = ledger.get_height();
    let outgoing_expiry = tip_height + limits.min_expiry_margin_blocks;
    let incoming_expiry = outgoing_expiry + limits.min_expiry_gap_blocks;
    let additions = (0..HTLC_COUNT).map(|id| build_add(id, HTLC_MSAT, incoming_expiry, ()));
    incoming.receive_updates(node, additions.collect()).unwrap();
    cluster.hosts[usize::from(LAGGING_DEVICE)].lock().ledger = Arc::new(LaggingLedger {
        ledger: ledger.clone(),
        tip_height,
    });
    for host in cluster.hosts.iter() {
        host.lock().now_s = ledger.get_tip_time_s().unwrap() + MAX_TIP_AGE_S;
    }
    ledger.mine(incoming_expiry - tip_height - 1);
    let closing_height = ledger.get_height() + 1;
    time_out_htlcs(ledger, node, &incoming);
    ledger.mine(limits.confirmation_depth - 1);

    let mut lost_sat = 0;
    let result = (0..HTLC_COUNT).try_for_each(|htlc_id| {
        let route = Route {
            slot: outgoing.slot,
            ticket: htlc_id,
            amount_msat: HTLC_MSAT,
            cltv_expiry: outgoing_expiry,
        };
        node.submit(incoming.slot, vec![Operation::RouteHtlc { htlc_id, route }])?;
        outgoing.send_updates(node, vec![build_forward(htlc_id, route)])?;
        outgoing.receive_updates(node, vec![build_fulfill(htlc_id)])?;
        lost_sat += HTLC_MSAT / 1000;
        release_allowances(node, closing_height - 1).unwrap_err();
        release_allowances(node, closing_height)
    });
    assert_eq!(result.unwrap_err().get_rule(), Some(Rule::FeeReserve));
    assert_eq!(lost_sat, FEE_RESERVE_SAT);
}
