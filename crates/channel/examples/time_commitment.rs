//! Prints the median time of `ChannelContext::build_commitment` for several HTLC counts.

use std::{error::Error, hint::black_box, time::Instant};

use lnquorum_channel::{
    ChannelContext, ChannelParameters, CommitmentContent, Htlc, PartyConfig, PartyKeys, Side,
};
use lnquorum_crypto::{CryptoError, Point};

const SAMPLE_COUNT: usize = 201;

fn main() -> Result<(), Box<dyn Error>> {
    let config = PartyConfig::with_reserve(0);
    let context = ChannelContext::new(ChannelParameters {
        format: lnquorum_channel::CommitmentFormat::Anchors,
        local_keys: derive_keys(10)?,
        remote_keys: derive_keys(20)?,
        local_config: config,
        remote_config: config,
        funder: Side::Local,
        funding_outpoint: bitcoin::OutPoint::null(),
        funding_sat: 10_000_000,
    })?;
    println!("stored context: {} bytes", borsh::object_length(&context)?);
    for htlc_count in [0, 1, 2, 32, 33, 966] {
        let htlcs = (0..htlc_count).map(|id| Htlc {
            offerer: if id % 2 == 0 {
                Side::Local
            } else {
                Side::Remote
            },
            id,
            amount_msat: 1_000_000 + id * 1000,
            payment_hash: [id as u8; 32],
            cltv_expiry: 500,
        });
        let content = CommitmentContent {
            owner: Side::Remote,
            number: 1,
            per_commitment_point: derive_point(1)?,
            feerate_per_kw: 2500,
            local_balance_msat: 4_000_000_000,
            remote_balance_msat: 4_000_000_000,
            htlcs: htlcs.collect(),
        };
        let mut durations = Vec::new();
        for _ in 0..SAMPLE_COUNT {
            let start = Instant::now();
            black_box(context.build_commitment(&content)?);
            durations.push(start.elapsed());
        }
        durations.sort();
        println!(
            "{htlc_count} HTLCs: {} us",
            durations[SAMPLE_COUNT / 2].as_micros()
        );
    }
    Ok(())
}

fn derive_point(seed: u8) -> Result<Point, CryptoError> {
    Point::from_secret(&[seed; 32])
}

fn derive_keys(seed: u8) -> Result<PartyKeys, CryptoError> {
    Ok(PartyKeys {
        funding_key: derive_point(seed)?,
        revocation_basepoint: derive_point(seed + 1)?,
        payment_basepoint: derive_point(seed + 2)?,
        delayed_payment_basepoint: derive_point(seed + 3)?,
        htlc_basepoint: derive_point(seed + 4)?,
    })
}
