use lnquorum_crypto::*;
use rand::RngExt;

use crate::fixture::*;

const MESSAGE: [u8; 32] = [5; 32];

fn start_session(
    cluster: &mut Cluster,
    number: u64,
) -> (CommitmentSession, PartialSignature, Point) {
    let peer = Peer::new(cluster);
    let (keys, salt) = (cluster.slot_keys.to_public_keys(), cluster.rng.random());
    let session =
        CommitmentSession::new(&keys, &salt, number, &peer.context, peer.nonce, MESSAGE).unwrap();
    let output_key = peer.context.output_key();
    (
        session,
        peer.sign(
            &MESSAGE,
            &keys.compute_verification_nonce(&salt, number).unwrap(),
        ),
        output_key,
    )
}

fn sign_shares(
    cluster: &Cluster,
    session: &CommitmentSession,
    signers: DeviceSet,
) -> Vec<(u8, SignatureShare)> {
    signers
        .iter()
        .map(|device| {
            (
                device,
                cluster.get_device(device).sign_commitment_share(session),
            )
        })
        .collect()
}

#[test]
fn every_k_devices_complete_the_signature_and_fewer_do_not() {
    check_clusters(|cluster, number| {
        let (session, peer_signature, output_key) = start_session(cluster, number);
        assert!(session.verify_peer_signature(&peer_signature));
        let (threshold, keys) = (cluster.threshold, &cluster.slot_keys);
        for signers in threshold
            .iter_subsets(threshold.k())
            .chain([threshold.devices()])
        {
            let shares = sign_shares(cluster, &session, signers);
            assert!(
                session
                    .combine_shares(keys, &shares, &peer_signature)
                    .unwrap()
                    .verify(&output_key, &MESSAGE)
            );
            let too_few = &shares[..usize::from(threshold.k()) - 1];
            assert!(matches!(
                session.combine_shares(keys, too_few, &peer_signature),
                Err(CryptoError::MissingShares { .. })
            ));
        }
    });
}

#[test]
fn invalid_shares_are_named_or_left_out() {
    check_clusters(|cluster, number| {
        let (session, peer_signature, output_key) = start_session(cluster, number);
        let (k, keys) = (cluster.threshold.k(), &cluster.slot_keys);
        let mut shares = sign_shares(cluster, &session, cluster.threshold.devices());
        for (device, share) in &mut shares {
            assert!(session.verify_share(keys, *device, share));
            assert!(!session.verify_share(keys, *device + 1, share));
            if *device < k - 1 {
                // Random values: equal errors cancel, as the coefficients at 3-of-5 are 3, -3 and 1.
                share.0 = cluster.rng.random();
            }
        }
        assert!(
            session
                .combine_shares(keys, &shares, &peer_signature)
                .unwrap()
                .verify(&output_key, &MESSAGE)
        );
        assert_eq!(
            session.combine_shares(keys, &shares[..k.into()], &peer_signature),
            Err(CryptoError::InvalidShares {
                culprits: (0..k - 1).collect()
            })
        );
    });
}

#[test]
fn an_invalid_peer_signature_is_attributed_to_the_peer() {
    let mut cluster = Cluster::new(3, 5, 1);
    let (session, mut peer_signature, _) = start_session(&mut cluster, 4);
    peer_signature.0 = to_bytes(-to_scalar(&peer_signature.0));
    assert!(!session.verify_peer_signature(&peer_signature));
    assert!(!session.verify_peer_signature(&PartialSignature([0xff; 32])));
    let shares = sign_shares(&cluster, &session, cluster.threshold.devices());
    assert_eq!(
        session.combine_shares(&cluster.slot_keys, &shares, &peer_signature),
        Err(CryptoError::InvalidPeerSignature)
    );
}

#[test]
fn the_session_digest_and_nonce_depend_on_every_input() {
    let mut cluster = Cluster::new(2, 3, 1);
    let keys = cluster.slot_keys.to_public_keys();
    let (peer, other_peer) = (Peer::new(&mut cluster), Peer::new(&mut cluster));
    let sessions = [
        ([0; 32], 0, &peer.context, peer.nonce, MESSAGE),
        ([1; 32], 0, &peer.context, peer.nonce, MESSAGE),
        ([0; 32], 1, &peer.context, peer.nonce, MESSAGE),
        ([0; 32], 2, &peer.context, peer.nonce, MESSAGE),
        ([0; 32], 0, &other_peer.context, peer.nonce, MESSAGE),
        ([0; 32], 0, &peer.context, other_peer.nonce, MESSAGE),
        ([0; 32], 0, &peer.context, peer.nonce, [6; 32]),
    ]
    .map(|(salt, number, context, nonce, message)| {
        CommitmentSession::new(&keys, &salt, number, context, nonce, message).unwrap()
    });
    for (index, session) in sessions.iter().enumerate().skip(1) {
        assert_ne!(session.compute_digest(), sessions[0].compute_digest());
        assert_eq!(
            session.local_nonce() != sessions[0].local_nonce(),
            index <= 3
        );
        assert_eq!(session.base_nonce_index(), u8::from(index == 2));
    }
    let swapped = MusigContext::new(peer.context.peer_key(), keys.funding_key).unwrap();
    assert!(matches!(
        CommitmentSession::new(&keys, &[0; 32], 0, &swapped, peer.nonce, MESSAGE),
        Err(CryptoError::KeyMismatch(_))
    ));
}
