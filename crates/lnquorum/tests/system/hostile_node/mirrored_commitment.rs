//! A channel of format 4 whose peer has copied our keys, so that both commitments 0 are one transaction.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_admin::audit::{Colluders, FindingKind, audit_directories};
use lnquorum_channel::PartyKeys;
use lnquorum_protocol::{Operation, RemoteSecret, VoterKeys, get_party_keys};
use lnquorum_setup::VoterDirectory;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{ChannelOptions, Colluder, Counterparty, ScriptedChannel};

use super::testbed::*;
use crate::command::wait_until;

struct MirroredChannel {
    channel: ScriptedChannel,
    /// The keys of all voters, which certify what only format 4 allowed.
    voters: Vec<Arc<Colluder>>,
    /// The two balances on the confirmed commitment.
    outpoints: Vec<OutPoint>,
}

impl MirroredChannel {
    /// Opens slot 1 and confirms commitment 0, which the watchtower then takes for ours.
    fn open_and_close(testbed: &mut Testbed) -> Self {
        let voters = Vec::from_iter((0..7).map(|voter| {
            let path = testbed.cluster.get_directory(Process::Voter(voter));
            let VoterDirectory {
                identity,
                group_keys,
                ..
            } = VoterDirectory::load(&path).unwrap();
            let keys = VoterKeys {
                identity,
                group_keys,
            };
            Arc::new(Colluder::new(testbed.node.cluster.clone(), keys).unwrap())
        }));
        let (state, peer) = (testbed.node.reserve_slot(1).unwrap(), Counterparty::new(1));
        let terms = ChannelOptions::default().with_zero_fee();
        let mut opening =
            (peer.build_opening(&state, terms, |output| testbed.confirm_output(output))).unwrap();
        opening.remote_keys = PartyKeys {
            funding_key: opening.remote_keys.funding_key,
            ..get_party_keys(&state.keys)
        };
        opening.remote_point = state.points[0].point;
        let (node, remote_point) = (&mut testbed.node, peer.derive_point(1));
        node.submit_format_4_step(&voters, 1, vec![Operation::Open(Box::new(opening))])
            .unwrap();
        let mut channel = ScriptedChannel { slot: 1, peer };
        let operations = vec![
            channel.build_hold(node, Vec::new()).unwrap(),
            channel.build_sign_remote(node, Vec::new()).unwrap(),
            Operation::Ready { remote_point },
        ];
        node.submit_format_4_step(&voters, 1, operations).unwrap();

        // This gives the signature that the peer has, without moving a watermark.
        let colluders = std::mem::replace(&mut node.colluders, voters.clone());
        let targets = std::mem::take(&mut node.targets);
        let (commitment, _) = node.force_close(1).unwrap();
        (node.colluders, node.targets) = (colluders, targets);
        assert!(testbed.mine_transaction(&commitment));
        let balances = (0..)
            .zip(&commitment.output)
            .filter(|(_, output)| output.value.to_sat() > 0);
        let outpoints = balances.map(|(vout, _)| OutPoint::new(commitment.compute_txid(), vout));
        Self {
            channel,
            voters,
            outpoints: outpoints.collect(),
        }
    }

    /// Mines a block, and requires that the watchtower then has claimed `expected_count` balances.
    fn wait_for_claims(&self, testbed: &mut Testbed, expected_count: usize) {
        testbed.mine(1);
        wait_until("the watchtower's claims", || {
            let spends = self
                .outpoints
                .iter()
                .filter_map(|outpoint| testbed.get_spend(*outpoint));
            spends.count() == expected_count
        });
    }
}

#[test]
fn mirrored_commitment_is_swept_punished_and_reported_by_the_audit() {
    let testbed = &mut Testbed::start();
    let mut mirrored = MirroredChannel::open_and_close(testbed);
    mirrored.wait_for_claims(testbed, 1);

    let (node, channel) = (&mut testbed.node, &mut mirrored.channel);
    let operations = vec![
        channel.build_hold(node, Vec::new()).unwrap(),
        node.build_revocation(1).unwrap(),
        channel.build_sign_remote(node, Vec::new()).unwrap(),
    ];
    node.submit_format_4_step(&mirrored.voters, 1, operations)
        .unwrap();
    let revocation = Operation::StoreRemoteSecret {
        number: 0,
        secret: RemoteSecret(node.fetch_secret(1).unwrap()),
        next_point: channel.peer.derive_point(2),
        proof: None,
    };
    node.submit(1, vec![revocation]).unwrap();
    // Only a penalty can spend `to_local` before the contest delay.
    mirrored.wait_for_claims(testbed, 2);

    let paths = [testbed.cluster.get_directory(Process::Voter(2))];
    let report = testbed
        .runtime
        .block_on(audit_directories(&paths, Colluders::None));
    let kinds = Vec::from_iter(
        report
            .unwrap()
            .findings
            .into_iter()
            .map(|finding| finding.kind),
    );
    assert_eq!(kinds, [FindingKind::MirroredCommitment]);
}

#[test]
fn mirrored_commitment_that_only_we_revoked_is_swept_after_the_contest_delay() {
    let testbed = &mut Testbed::start();
    let mut mirrored = MirroredChannel::open_and_close(testbed);
    let (node, channel) = (&mut testbed.node, &mut mirrored.channel);
    let operations = vec![
        channel.build_hold(node, Vec::new()).unwrap(),
        node.build_revocation(1).unwrap(),
    ];
    node.submit_format_4_step(&mirrored.voters, 1, operations)
        .unwrap();
    mirrored.wait_for_claims(testbed, 1);
    testbed.mine(144);
    mirrored.wait_for_claims(testbed, 2);
}
