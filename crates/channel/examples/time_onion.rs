//! Prints the median time of each operation on an onion of two hops.

use std::{error::Error, hint::black_box, time::Instant};

use bitcoin::constants::ChainHash;
use lnquorum_channel::wire::{
    ChannelUpdate, Failure, FailureCode, FinalPayload, ForwardPayload, ForwardingTerms, HopPayload,
    NodeKey, OnionHop, OnionPacket, ShortChannelId,
};

const SAMPLE_COUNT: usize = 2001;

fn main() -> Result<(), Box<dyn Error>> {
    let (key, hash, short_channel_id) = (NodeKey::generate(), [1; 32], ShortChannelId(1));
    let (amount_msat, cltv_expiry) = (30_000_000, 900_000);
    let payloads = [
        HopPayload::Forward(ForwardPayload {
            short_channel_id,
            amount_msat,
            cltv_expiry,
        }),
        HopPayload::Final(FinalPayload::new(
            amount_msat,
            cltv_expiry,
            [2; 32],
            amount_msat,
        )),
    ];
    let node_id = key.get_node_id();
    let hops = payloads.map(|payload| OnionHop { node_id, payload });
    let (packet, _) = OnionPacket::build(&[3; 32], &hops, &hash)?;
    let failure = Failure::new(FailureCode::TEMPORARY_NODE_FAILURE);
    let terms = ForwardingTerms {
        cltv_expiry_delta: 40,
        htlc_minimum_msat: 1,
        fee_base_msat: 0,
        fee_proportional_millionths: 0,
        htlc_maximum_msat: amount_msat,
    };
    print_time("build", || OnionPacket::build(&[3; 32], &hops, &hash));
    print_time("peel", || packet.peel(&key, &hash));
    print_time("fail", || {
        let failure_key = packet.get_ephemeral_key().derive_failure_key(&key);
        failure_key.map(|failure_key| failure_key.build_reason(&failure))
    });
    print_time("sign channel_update", || {
        ChannelUpdate::sign(
            &key,
            &[2; 33],
            ChainHash::REGTEST,
            short_channel_id,
            1,
            terms,
        )
    });
    Ok(())
}

fn print_time<T>(name: &str, run: impl Fn() -> T) {
    let mut times = [(); SAMPLE_COUNT].map(|()| {
        let start = Instant::now();
        black_box(run());
        start.elapsed()
    });
    times.sort();
    println!("{name}: {:.1?}", times[SAMPLE_COUNT / 2]);
}
