//! Sums the cryptography of one update on a device that validates and signs, at 3-of-5.
//!
//! `cargo run --release -p lnquorum-channel --example update_cost [HTLC_COUNT]`
//!
//! The operations take turns on varying inputs, so that a change of the machine's speed affects all
//! rows alike and no lookup table is warmer than in a device.

use std::{error::Error, hint::black_box, time::Instant};

use lnquorum_channel::{
    ChannelContext, ChannelParameters, CommitmentContent, Htlc, PartyConfig, PartyKeys, Side,
};
use lnquorum_crypto::*;
use rand::RngExt;

const SLOT: u32 = 1;
const SAMPLE_COUNT: u64 = 32;
const ROUND_COUNT: usize = 20;

type Result<T> = std::result::Result<T, Box<dyn Error>>;
/// A name, the number of calls per update, and the operation.
type Row<'a> = (&'a str, f64, &'a dyn Fn(&Sample));

/// The inputs of one update.
struct Sample {
    id: PointId,
    peer_secret: [u8; 32],
    content: CommitmentContent,
    terms: TermList,
    reports: Vec<TermPoints>,
    own_digest: Digest,
    /// The MuSig2 job, then one job for each HTLC.
    jobs: Vec<SigningJob>,
    aggregate_nonces: Vec<AggregateNonce>,
    responses: Vec<Vec<SignerResponse>>,
    htlc_key: Point,
    partial_signature: PartialSignature,
    nonces: [PublicNonce; 2],
    htlc_signatures: Vec<SchnorrSignature>,
    vote: Attestation,
}

struct Fixture {
    identities: Vec<IdentityKey>,
    devices: Vec<GroupKeys>,
    signers: DeviceSet,
    slot_keys: SlotKeys,
    context: ChannelContext,
    musig: MusigContext,
}

fn main() -> Result<()> {
    let htlc_count = std::env::args().nth(1).map_or(Ok(3), |text| text.parse())?;
    let fixture = Fixture::new()?;
    let samples = (0..SAMPLE_COUNT).map(|number| fixture.build_sample(number, htlc_count));
    let samples = samples.collect::<Result<Vec<_>>>()?;
    let (device, public_keys) = (&fixture.devices[0], fixture.slot_keys.to_public_keys());
    // From the peer's perspective the cluster's signatures are those of a peer.
    let peer_musig = MusigContext::new(fixture.musig.peer_key(), fixture.musig.local_key())?;
    let verifier = AttestationVerifier::new(2);
    let voter = fixture.identities[1].public_identity();

    let device_rows: [Row; _] = [
        ("build a commitment", 2.0, &|sample| {
            assert!(fixture.context.build_commitment(&sample.content).is_ok())
        }),
        ("term points and terms", 1.0, &|sample| {
            black_box(device.compute_term_points(SLOT, sample.id.number));
            black_box(device.derive_terms(SLOT, sample.id.number));
        }),
        ("check the term list and its point", 1.0, &|sample| {
            let (digest, number) = (Some(sample.own_digest), sample.id.number);
            let point = (sample.terms).check_and_compute_point(device, digest, SLOT, number);
            assert!(point.is_ok())
        }),
        ("check the peer's secret", 1.0, &|sample| {
            let point = sample.content.per_commitment_point;
            assert!(point.matches_secret(&sample.peer_secret))
        }),
        ("verification nonce", 1.0, &|sample| {
            let nonce = public_keys.compute_verification_nonce(&[4; 32], sample.id.number);
            assert!(nonce.is_ok())
        }),
        ("verify the peer's signatures", 1.0, &|sample| {
            let [nonce, peer_nonce] = &sample.nonces;
            let (message, signature) = (&sample.jobs[0].message, &sample.partial_signature);
            let mut batch = SignatureBatch::default();
            peer_musig.push_peer_signature(&mut batch, message, peer_nonce, nonce, signature);
            for (job, signature) in sample.jobs[1..].iter().zip(&sample.htlc_signatures) {
                batch.push_signature(&sample.htlc_key, &job.message, signature);
            }
            assert!(batch.verify())
        }),
        ("nonces and signature shares", 1.0, &|sample| {
            let jobs = sample.jobs.iter().zip(&sample.aggregate_nonces);
            let jobs = jobs.map(|(job, aggregate)| (job, aggregate, generate_nonce().0));
            assert!(device.sign_shares(fixture.signers, jobs).is_ok())
        }),
    ];
    let other_rows: [Row; _] = [
        ("verify our signature on new HTLCs", 0.0, &|sample| {
            let [nonce, peer_nonce] = &sample.nonces;
            assert!(fixture.musig.verify_local_signature(
                &sample.jobs[0].message,
                nonce,
                peer_nonce,
                &sample.partial_signature
            ))
        }),
        ("verify a vote", 0.0, &|sample| {
            assert!(verifier.verify(&voter, &sample.peer_secret, &sample.vote))
        }),
        ("coordinator: weighted point", 0.0, &|sample| {
            let reports = (0..).zip(&sample.reports);
            assert!(
                TermList::from_reports_with_point(device.threshold(), sample.id, reports).is_ok()
            )
        }),
        ("coordinator: combine the shares", 0.0, &|sample| {
            assert!(
                fixture
                    .combine(&sample.jobs, &sample.aggregate_nonces, &sample.responses)
                    .is_ok()
            )
        }),
    ];
    let rows = [&device_rows[..], &other_rows].concat();
    println!("{htlc_count} HTLCs in each commitment; microseconds a call, and calls an update");
    let mut total_us = 0.0;
    for ((name, call_count, _), duration_us) in rows.iter().zip(measure_us(&rows, &samples)) {
        println!("  {name:<44}{duration_us:>10.1}{call_count:>3}");
        total_us += call_count * duration_us;
    }
    println!("  {:<44}{total_us:>10.1}", "one update");
    Ok(())
}

/// Returns for each row the mean, over `samples`, of each sample's lowest duration.
fn measure_us(rows: &[Row], samples: &[Sample]) -> Vec<f64> {
    let mut lowest_us = vec![vec![f64::INFINITY; samples.len()]; rows.len()];
    for _ in 0..ROUND_COUNT {
        for (sample_index, sample) in samples.iter().enumerate() {
            for ((_, _, operation), lowest_us) in rows.iter().zip(&mut lowest_us) {
                let start = Instant::now();
                operation(sample);
                let duration_us = start.elapsed().as_secs_f64() * 1e6;
                lowest_us[sample_index] = lowest_us[sample_index].min(duration_us);
            }
        }
    }
    let compute_mean = |values: &Vec<f64>| values.iter().sum::<f64>() / values.len() as f64;
    lowest_us.iter().map(compute_mean).collect()
}

impl Fixture {
    fn new() -> Result<Self> {
        let (threshold, mut rng) = (Threshold::new(3, 5)?, rand::rng());
        let identities: Vec<_> = (0..5).map(|_| IdentityKey::generate(&mut rng)).collect();
        let devices = generate_local_group_keys(threshold, &[0; 32], &identities, &mut rng)?;
        let share_points = devices
            .iter()
            .map(|keys| keys.compute_slot_share_points(SLOT));
        let slot_keys =
            SlotKeys::from_share_points(threshold, SLOT, &share_points.collect::<Vec<_>>())?;
        let keys = slot_keys.to_public_keys();
        let generate_point = || Point::from_secret(&rand::rng().random());
        let remote_keys = PartyKeys {
            funding_key: generate_point()?,
            revocation_basepoint: generate_point()?,
            payment_basepoint: generate_point()?,
            delayed_payment_basepoint: generate_point()?,
            htlc_basepoint: generate_point()?,
        };
        let musig = MusigContext::new(keys.funding_key, remote_keys.funding_key)?;
        let config = PartyConfig::with_reserve(0);
        let context = ChannelContext::new(ChannelParameters {
            format: lnquorum_channel::CommitmentFormat::Anchors,
            local_keys: PartyKeys {
                funding_key: keys.funding_key,
                revocation_basepoint: keys.revocation_basepoint,
                payment_basepoint: keys.payment_basepoint,
                delayed_payment_basepoint: keys.delayed_payment_basepoint,
                htlc_basepoint: keys.htlc_basepoint,
            },
            remote_keys,
            local_config: config,
            remote_config: config,
            funder: Side::Local,
            funding_outpoint: bitcoin::OutPoint::null(),
            funding_sat: 10_000_000,
        })?;
        Ok(Self {
            identities,
            devices,
            signers: (0..threshold.k()).collect(),
            slot_keys,
            context,
            musig,
        })
    }

    fn build_sample(&self, number: u64, htlc_count: u64) -> Result<Sample> {
        let peer_secret = rand::rng().random();
        let htlcs = (0..htlc_count).map(|id| Htlc {
            offerer: [Side::Local, Side::Remote][id as usize % 2],
            id,
            amount_msat: 1_000_000 + id * 1000,
            payment_hash: rand::rng().random(),
            cltv_expiry: 500,
        });
        let content = CommitmentContent {
            owner: Side::Remote,
            number,
            per_commitment_point: Point::from_secret(&peer_secret)?,
            feerate_per_kw: 2500,
            local_balance_msat: 4_000_000_000,
            remote_balance_msat: 4_000_000_000,
            htlcs: htlcs.collect(),
        };
        let commitment = self.context.build_commitment(&content)?;
        let get_key = |kind| {
            SigningKey::new(
                KeyLabel::Slot(SLOT, kind),
                self.slot_keys.get_public_key(kind),
            )
        };
        let (_, peer_nonce) = generate_nonce();
        let derivation = commitment.htlc_keys.map_or(Derivation::None, |keys| {
            let (tweak, key) = (keys.local.tweak, keys.local.key);
            Derivation::Tweaked { tweak, key }
        });
        let htlc_key = get_key(KeyKind::Htlc).with_derivation(derivation);
        let mut jobs = vec![SigningJob {
            key: get_key(KeyKind::Funding),
            message: commitment.funding_sighash,
            mode: SigningMode::new_musig(&self.musig, peer_nonce),
        }];
        jobs.extend(commitment.htlcs.iter().map(|htlc| SigningJob {
            key: htlc_key.clone(),
            message: htlc.sighash,
            mode: SigningMode::Bip340,
        }));
        let signed_jobs = jobs.iter().map(|job| self.sign_job(job));
        let (aggregate_nonces, responses): (Vec<_>, Vec<_>) = signed_jobs.collect::<Result<_>>()?;
        let signatures = self.combine(&jobs, &aggregate_nonces, &responses)?;
        let JobSignature::Musig { signature, nonce } = signatures[0] else {
            return Err("expected a partial signature".into());
        };
        let htlc_signatures = signatures.iter().filter_map(|signature| match signature {
            JobSignature::Bip340(signature) => Some(*signature),
            JobSignature::Musig { .. } => None,
        });
        let reports = self
            .devices
            .iter()
            .map(|keys| keys.compute_term_points(SLOT, number));
        let reports: Vec<_> = reports.collect();
        let id = PointId { slot: SLOT, number };
        Ok(Sample {
            id,
            peer_secret,
            content,
            terms: TermList::from_reports(self.devices[0].threshold(), (0..).zip(&reports))?,
            own_digest: reports[0].compute_digest(),
            reports,
            jobs,
            aggregate_nonces,
            responses,
            htlc_key: htlc_key.compute_public_key()?,
            partial_signature: signature,
            nonces: [nonce, peer_nonce],
            htlc_signatures: htlc_signatures.collect(),
            vote: self.identities[1].attest(&peer_secret),
        })
    }

    fn sign_job(&self, job: &SigningJob) -> Result<(AggregateNonce, Vec<SignerResponse>)> {
        let nonces: Vec<_> = self.signers.iter().map(|_| generate_nonce()).collect();
        let aggregate = AggregateNonce::from_nonces(nonces.iter().map(|(_, nonce)| nonce));
        let signers = self.devices.iter().zip(nonces);
        let responses = signers.map(|(keys, (secret, nonce))| {
            Ok(SignerResponse {
                device: keys.device(),
                nonce,
                share: keys.sign_share(job, self.signers, &aggregate, secret)?,
            })
        });
        Ok((aggregate, responses.collect::<Result<_>>()?))
    }

    fn combine(
        &self,
        jobs: &[SigningJob],
        aggregate_nonces: &[AggregateNonce],
        responses: &[Vec<SignerResponse>],
    ) -> Result<Vec<JobSignature>> {
        let keys = [KeyKind::Funding, KeyKind::Htlc].map(|kind| self.slot_keys.get_key(kind));
        let shares = jobs.iter().enumerate().map(|(index, job)| JobShares {
            job,
            shared_key: &keys[index.min(1)],
            aggregate_nonce: &aggregate_nonces[index],
            responses: &responses[index],
        });
        Ok(ShareCombiner::default().combine_batch(&shares.collect::<Vec<_>>())?)
    }
}

fn generate_nonce() -> (SecretNonce, PublicNonce) {
    SecretNonce::generate(&mut rand::rng())
}
