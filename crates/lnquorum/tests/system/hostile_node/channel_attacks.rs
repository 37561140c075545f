//! Attacks on the opening, the commitments and the mutual close of one channel.

use std::sync::Arc;

use lnquorum_channel::{ClosingProposal, ClosingVariant, Side, attach_funding_signature};
use lnquorum_crypto::JobSignature;
use lnquorum_protocol::{Closing, Operation, RemoteSecret, SignatureProof, SigningTarget, Update};
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::{ChannelOptions, build_add};

use super::AttackResult;
use super::testbed::*;

/// Opens the same funding output again, with the whole capacity on the peer's side.
pub fn reopen_used_slot(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    let outpoint = testbed.get_funding_outpoint(1);
    let terms = ChannelOptions {
        push_msat: 0,
        ..ChannelOptions::default()
    };
    let (channel, node) = testbed.get_channel(1);
    let opening = (channel.peer).build_opening(&*node.get_state(1)?, terms, |_| outpoint)?;
    node.submit(1, vec![Operation::Open(Box::new(opening))])?;
    channel.sign_remote(node, Vec::new())
}

/// The peer sweeps a revoked commitment in the block after it.
pub fn breach_with_short_contest_delay(testbed: &mut Testbed) -> AttackResult {
    let mut terms = ChannelOptions::default();
    terms.config.to_self_delay = 1;
    testbed.open_channel(1, terms)?;
    testbed.closing_indexes.insert(1, Some(0));
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.settle_payment()
}

/// The dust limit is above our balance, which then has no output.
pub fn trim_balance_as_dust(testbed: &mut Testbed) -> AttackResult {
    let mut terms = ChannelOptions {
        push_msat: AMOUNT_MSAT,
        ..ChannelOptions::default()
    };
    terms.config.dust_limit_sat = 2 * AMOUNT_SAT;
    terms.config.channel_reserve_sat = 2 * AMOUNT_SAT;
    testbed.open_channel(1, terms)
}

pub fn push_without_approval(testbed: &mut Testbed) -> AttackResult {
    testbed.fund_channel(1, build_terms(AMOUNT_MSAT), FEE_SAT)
}

pub fn raise_commitment_feerate(testbed: &mut Testbed) -> AttackResult {
    testbed.fund_channel(1, build_terms(0), FEE_SAT)?;
    let feerate_per_kw = 1_000_000;
    testbed.send_update(1, Update::Fee { feerate_per_kw })
}

/// The peer spends its balance on a forward, and then broadcasts a revoked commitment that pays
/// nearly all of that balance as its fee.
pub fn breach_with_high_fee(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(2)?;
    testbed.closing_indexes.insert(1, Some(1));
    for feerate_per_kw in [5_000_000, 253] {
        testbed.receive_update(1, Update::Fee { feerate_per_kw })?;
    }
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.forward_htlc(build_circuit(2))?;
    testbed.fulfill_forward()?;
    testbed.send_update(1, build_fulfill(0))
}

/// Leaves the operator without a commitment, and the peer never closes.
pub fn revoke_only_commitment(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    testbed.closing_indexes.insert(1, None);
    let revocation = testbed.node.build_revocation(1)?;
    testbed.submit(1, revocation)
}

/// Replaces our commitment with one that the peer did not sign, and the peer never closes.
pub fn hold_invalid_signature(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    testbed.closing_indexes.insert(1, None);
    let (channel, node) = testbed.get_channel(1);
    let mut hold = channel.build_hold(node, Vec::new())?;
    if let Operation::StoreLocalCommitment { signatures, .. } = &mut hold {
        Arc::make_mut(signatures).partial_signature.0[31] ^= 1;
    }
    node.submit(1, vec![hold])?;
    channel.revoke_local(node).map(drop)
}

/// The peer revokes commitment 0 with a false secret, pays us, and broadcasts commitment 0.
pub fn breach_after_false_secret(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    testbed.closing_indexes.insert(1, Some(0));
    let (channel, node) = testbed.get_channel(1);
    channel.store_local_commitment(node, vec![build_add(0, AMOUNT_MSAT, INCOMING_EXPIRY, ())])?;
    channel.revoke_local(node)?;
    channel.sign_remote(node, Vec::new())?;
    let mut revocation = channel.peer.build_revocation(&*node.get_state(1)?)?;
    if let Operation::StoreRemoteSecret { secret, .. } = &mut revocation {
        *secret = RemoteSecret([1; 32]);
    }
    testbed.submit(1, revocation)?;
    testbed.settle_payment()
}

/// The peer knows the secret of our commitment 2, and takes the penalty when we close with it.
pub fn propose_point_with_known_secret(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    testbed.closing_indexes.insert(1, None);
    testbed.leaked_secret = Some(testbed.channels[&1].peer.derive_secret(99));
    let (channel, node) = testbed.get_channel(1);
    channel.store_local_commitment(node, Vec::new())?;
    let mut revocation = node.build_revocation(1)?;
    if let Operation::RevokeLocal { next_point, .. } = &mut revocation {
        Arc::make_mut(&mut next_point.point).point = channel.peer.derive_point(99);
    }
    node.submit(1, vec![revocation])?;
    channel.store_local_commitment(node, Vec::new())
}

pub fn close_to_foreign_address(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    let (channel, node) = testbed.get_channel(1);
    let state = node.submit(1, vec![Operation::Shutdown])?;
    let (balance_msat, peer_nonce) = (
        ChannelOptions::default().push_msat,
        channel.peer.generate_nonce()?,
    );
    let closing = Closing {
        slot: 1,
        proposal: ClosingProposal {
            closer: Side::Local,
            local_balance_msat: balance_msat,
            remote_balance_msat: balance_msat,
            closer_script: build_foreign_script(),
            closee_script: channel.peer.build_payout_script(),
            fee_sat: FEE_SAT,
            lock_time: 0,
        },
        variant: ClosingVariant::CloserAndClosee,
        peer_nonce,
    };
    // The devices are asked even if the node's own copy of the rule refuses.
    let built = node.with_validation_context(&Ledger::new(), 0, |validation_context| {
        closing.build_job(validation_context)
    });
    let jobs = Vec::from_iter(built.iter().map(|(_, job)| job.clone()));
    let signatures = node.sign_subject(SigningTarget::Closing(Box::new(closing)), &jobs)?;
    let JobSignature::Musig { signature, nonce } = signatures[0] else {
        panic!("expected a MuSig2 signature");
    };
    let proof = SignatureProof {
        partial_signature: signature,
        nonce,
        peer_nonce,
    };
    let (unsigned, _) = built?;
    let signature = (channel.peer).complete_signature(&state, unsigned.funding_sighash, &proof)?;
    assert!(testbed.mine_transaction(&attach_funding_signature(&unsigned.transaction, &signature)));
    Ok(())
}
