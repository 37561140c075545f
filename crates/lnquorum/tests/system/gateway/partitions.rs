//! No call waits out a silent partition.

use std::time::{Duration, Instant};

use super::one_call::{build_answer, run_update};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn calls_return_during_a_silent_partition_and_succeed_after_it() {
    let mut fixture = Fixture::start_with_channel().await;
    let links = fixture.shape_device_links().await;
    fixture.get_channel().await;
    let request = build_answer(&mut fixture).await;

    links.set_partitioned(true);
    let (mut signer, slot, start) = (fixture.signer.clone(), fixture.slot, Instant::now());
    let calls = async {
        // The first call logs its step, and the second finds it pending.
        for _ in 0..2 {
            assert_code(
                signer.update_channel(request.clone()).await,
                Code::Unavailable,
            );
            println!("refused after {:?}", start.elapsed());
        }
        signer.get_channel(proto::ChannelRequest { slot }).await
    };
    let result = tokio::time::timeout(Duration::from_secs(120), calls).await;
    let status = result.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::Unavailable);
    assert!(
        status.message().contains("4 voters are reachable"),
        "{status}"
    );

    links.set_partitioned(false);
    let start = Instant::now();
    call_twice!(fixture, update_channel, request.clone()).unwrap();
    println!("recovered after {:?}", start.elapsed());
    let (channel, _) = run_update(&mut fixture, request).await;
    assert_eq!(channel.holder_revoked_count, 1);
}
