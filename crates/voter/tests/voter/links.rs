//! Malformed input, and keys that change while the voter runs.

use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::{Refusal, Request, Response};
use lnquorum_voter::PassThrough;

use crate::fixture::{Fixture, Link};

#[tokio::test]
async fn malformed_frame_closes_only_its_connection_and_the_voter_dials_again() {
    let mut fixture = Fixture::new();
    let _voter = fixture.start_voter(PassThrough);
    let mut watchtower = Link::accept(&mut fixture.watchtower).await;
    let valid = borsh::to_vec(&vec![(0u64, Request::GetStatus)]).unwrap();
    for frame in [
        &[0xff; 64][..],
        &valid[..valid.len() - 1],
        &[&valid[..], &[0]].concat(),
    ] {
        let mut node = Link::accept(&mut fixture.node).await;
        node.connection.sender.send(frame).await.unwrap();
        assert_eq!(node.receive_response().await, None);
        assert_eq!(watchtower.get_settings_version().await, 0);
    }
}

#[tokio::test]
async fn role_follows_the_key_of_the_connection() {
    let mut fixture = Fixture::new();
    let _voter = fixture.start_voter(PassThrough);
    let request = Request::GetSlotPoints {
        first_slot: 0,
        count: 1,
    };
    let response = Link::accept(&mut fixture.watchtower)
        .await
        .call(request.clone())
        .await;
    assert_eq!(response, Some(Response::Refused(Refusal::Unauthorized)));
    let response = Link::accept(&mut fixture.node).await.call(request).await;
    assert!(
        matches!(response, Some(Response::SlotPoints(_))),
        "{response:?}"
    );
}

#[tokio::test]
async fn replaced_node_key_loses_its_connection() {
    let mut fixture = Fixture::new();
    let _voter = fixture.start_voter(PassThrough);
    let mut node = Link::accept(&mut fixture.node).await;
    assert_eq!(node.get_settings_version().await, 0);
    let new_key = IdentityKey::from_seed(&[9; 32]).public_identity();
    let amendment = fixture.build_amendment(|settings| settings.node_key = new_key);
    let mut watchtower = Link::accept(&mut fixture.watchtower).await;
    assert_eq!(watchtower.call(amendment).await, Some(Response::Recorded));
    assert_eq!(node.receive_response().await, None);
}
