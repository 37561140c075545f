//! Why three of five votes are too few: one byzantine voter lets the peer take the whole channel.
//!
//! Here the attack fails. `mutations::quorum_of_k_lets_the_peer_steal` runs it where it succeeds.

use std::sync::Arc;

use lnquorum_channel::Claim;
use lnquorum_testkit::script::{ClusterKeys, InProcessCluster, ScriptError, build_add};

use crate::life_cycle::open_channel;

/// Devices 0, 1 and the byzantine voter revoke commitment 0, while devices 2, 3 and the byzantine voter sign it.
/// Each honest device obeys its own watermarks. Returns what the peer takes from our output.
fn revoke_and_sign_one_commitment(cluster: &InProcessCluster) -> Result<u64, ScriptError> {
    let node = &mut cluster.connect_node();
    node.colluders
        .push(Arc::new(cluster.keys.create_colluder(4)?));
    let mut channel = open_channel(cluster, node, 1);
    channel.store_local_commitment(node, vec![build_add(0, 1_000_000, 400, ())])?;
    let state = node.get_state(1)?;
    let commitment = state.get_local_commitment(0).unwrap();
    let point = commitment.content.per_commitment_point;

    node.targets = vec![2, 3];
    let certificate = node.certify_close(commitment)?;
    let transaction = node.sign_close(&certificate)?;
    println!(
        "devices 2, 3 and 4 signed commitment 0: {}",
        transaction.compute_txid()
    );

    node.targets = vec![0, 1];
    let secret = channel.revoke_local(node)?;
    println!("devices 0, 1 and 4 released the secret of commitment 0");

    let penalty = (channel.peer).build_claim(
        &state,
        &transaction,
        &Claim::RevokedToLocal,
        point,
        Some(secret),
    )?;
    let txid = penalty.compute_txid();
    let height = cluster
        .ledger
        .mine_transactions(&[transaction, penalty])
        .unwrap();
    println!("block {height} confirmed commitment 0 and the peer's penalty {txid}");
    Ok(cluster
        .ledger
        .get_balance(&channel.peer.build_payout_script())
        .to_sat())
}

#[test]
fn one_byzantine_voter_cannot_get_a_commitment_revoked_and_signed() {
    let cluster = InProcessCluster::start(
        ClusterKeys::generate((3, 5, 0), lnquorum_testkit::build_test_limits(), 1).unwrap(),
    );
    match revoke_and_sign_one_commitment(&cluster) {
        Ok(stolen_sat) => panic!("the peer took {stolen_sat} sat of ours"),
        Err(error) => assert!(matches!(error, ScriptError::Refused(_)), "{error}"),
    }
}
