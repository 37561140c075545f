use lnquorum_crypto::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fixture::*;

const STEP: Digest = [8; 32];
const PAYLOAD: &[u8] = b"terms and signature shares";

struct Voters {
    keys: Vec<VoteLockKeys>,
    masks: Vec<VoteMasks>,
    quorum: u8,
    rng: StdRng,
}

impl Voters {
    fn new(device_count: u8, voter_count: u8, quorum: u8) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let (keys, identities) = generate_identities(voter_count, &mut rng);
        let keys: Vec<_> = keys
            .iter()
            .map(|key| VoteLockKeys::new(key, &[1; 32], &identities, device_count, quorum).unwrap())
            .collect();
        Self {
            masks: keys.iter().map(|keys| keys.derive_masks(&STEP)).collect(),
            keys,
            quorum,
            rng,
        }
    }

    fn lock_output(&mut self, device: u8, payload: &[u8]) -> LockedOutput {
        self.keys[usize::from(device)].lock_output(&STEP, payload, &mut self.rng)
    }

    fn open_output(
        &self,
        output: &LockedOutput,
        device: u8,
        voters: DeviceSet,
    ) -> Result<OpenedOutput, CryptoError> {
        output.open(
            &STEP,
            device,
            self.quorum,
            voters
                .iter()
                .map(|voter| (voter, &self.masks[usize::from(voter)])),
        )
    }
}

#[test]
fn exactly_the_quorums_open_an_output() {
    for (device_count, voter_count, quorum) in [(3, 4, 3), (5, 5, 5), (5, 7, 5), (7, 7, 5)] {
        let mut cluster = Voters::new(device_count, voter_count, quorum);
        for device in 0..device_count {
            let output = cluster.lock_output(device, PAYLOAD);
            for voters in (0..1 << voter_count).map(DeviceSet) {
                let result = cluster.open_output(&output, device, voters);
                if voters.len() >= quorum.into() {
                    assert_eq!(*result.unwrap().payload, PAYLOAD);
                    continue;
                }
                assert_eq!(
                    result,
                    Err(CryptoError::MissingMasks {
                        mismatched_voters: vec![]
                    })
                );
                // The polynomial's degree enforces the quorum, whatever quorum the coordinator passes.
                let masks = voters
                    .iter()
                    .map(|voter| (voter, &cluster.masks[usize::from(voter)]));
                assert_eq!(
                    output.open(&STEP, device, 0, masks),
                    Err(CryptoError::InvalidLockedOutput)
                );
            }
        }
    }
}

#[test]
fn one_vote_opens_its_own_output_only_under_symmetric_masks() {
    let mut cluster = Voters::new(5, 7, 5);
    let output = cluster.lock_output(0, PAYLOAD);
    // The coordinator has device 0's vote alone, and presents mask(j, 0) as voter j's mask(0, j).
    let transposed: Vec<_> = cluster.masks[0]
        .0
        .iter()
        .map(|mask| VoteMasks(vec![*mask]))
        .collect();
    assert_eq!(
        output.open(&STEP, 0, 5, (0..).zip(&transposed)),
        Err(CryptoError::MissingMasks {
            mismatched_voters: vec![1, 2, 3, 4]
        })
    );

    let mut symmetric_output = output;
    for (voter, share) in symmetric_output.shares.iter_mut().enumerate().take(5) {
        share.value = to_bytes(
            to_scalar(&share.value) - to_scalar(&cluster.masks[voter].0[0])
                + to_scalar(&cluster.masks[0].0[voter]),
        );
    }
    assert_eq!(
        *symmetric_output
            .open(&STEP, 0, 5, (0..).zip(&transposed))
            .unwrap()
            .payload,
        PAYLOAD
    );
}

#[test]
fn repeated_requests_reveal_no_new_share_and_reuse_no_keystream() {
    let mut cluster = Voters::new(5, 7, 5);
    let payloads = [[1; 32], [2; 32]];
    let extract_keystream = |output: &LockedOutput, payload: &[u8; 32]| -> Vec<u8> {
        output
            .ciphertext
            .iter()
            .zip(payload)
            .map(|(left, right)| left ^ right)
            .collect()
    };
    let [first, second] = payloads.map(|payload| cluster.lock_output(2, &payload));
    assert_eq!(first.shares, second.shares);
    assert_ne!(
        extract_keystream(&first, &payloads[0]),
        extract_keystream(&second, &payloads[1])
    );
    // The key is the same for the step, so a repeated AEAD nonce would repeat the keystream.
    let [first, second] = payloads
        .map(|payload| cluster.keys[2].lock_output(&STEP, &payload, &mut StdRng::seed_from_u64(0)));
    assert_eq!(
        extract_keystream(&first, &payloads[0]),
        extract_keystream(&second, &payloads[1])
    );
}

/// A device that drew a new polynomial per response and masked by XOR would leak its masks: shares
/// satisfy a linear relation, and XOR does not preserve it. This reproduces that with 8-bit values,
/// and shows that modular addition leaves the last unknown mask undetermined.
#[test]
fn fresh_polynomials_with_xor_masks_leak_the_masks() {
    use rand::RngExt;
    const MODULUS: u32 = 251;
    const MASKS: [u32; 3] = [0x35, 0x9c, 0x62];
    // Threshold 2 of 3 voters, with the first mask public: count the candidates for the second.
    let count_candidates = |apply_mask: fn(u32, u32) -> u32, remove_mask: fn(u32, u32) -> u32| {
        let mut rng = StdRng::seed_from_u64(1);
        let responses: Vec<[u32; 3]> = (0..64)
            .map(|_| {
                let (secret, slope) = (rng.random_range(0..MODULUS), rng.random_range(0..MODULUS));
                [0, 1, 2].map(|voter| {
                    apply_mask(
                        (secret + slope * (voter as u32 + 1)) % MODULUS,
                        MASKS[voter],
                    )
                })
            })
            .collect();
        let is_consistent = |second, third| {
            responses.iter().all(|values| {
                (remove_mask(values[0], MASKS[0]) + remove_mask(values[2], third)) % MODULUS
                    == 2 * remove_mask(values[1], second) % MODULUS
            })
        };
        (0..MODULUS)
            .filter(|&second| (0..MODULUS).any(|third| is_consistent(second, third)))
            .count()
    };
    assert_eq!(
        count_candidates(|share, mask| share ^ mask, |value, mask| value ^ mask),
        1
    );
    assert_eq!(
        count_candidates(
            |share, mask| (share + mask) % MODULUS,
            |value, mask| (value + MODULUS - mask) % MODULUS
        ),
        251
    );
}

#[test]
fn invalid_masks_are_named_and_left_out() {
    let mut cluster = Voters::new(5, 7, 5);
    let output = cluster.lock_output(3, PAYLOAD);
    cluster.masks[1] = cluster.keys[1].derive_masks(&[9; 32]);
    cluster.masks[6].0.clear();
    let opened = cluster.open_output(&output, 3, DeviceSet(0x7f)).unwrap();
    assert_eq!(
        (opened.payload.as_slice(), opened.mismatched_voters),
        (PAYLOAD, vec![1, 6])
    );
    assert_eq!(
        cluster.open_output(&output, 3, DeviceSet(0x1f)),
        Err(CryptoError::MissingMasks {
            mismatched_voters: vec![1]
        })
    );
    let repeated = std::iter::repeat_n((0, &cluster.masks[0]), 5);
    assert!(matches!(
        output.open(&STEP, 3, 5, repeated),
        Err(CryptoError::MissingMasks { .. })
    ));
}

#[test]
fn malformed_outputs_and_rosters_are_refused() {
    let mut cluster = Voters::new(5, 7, 5);
    let alterations: [fn(&mut LockedOutput); 3] = [
        |output| output.ciphertext[0] ^= 1,
        |output| output.shares.truncate(3),
        |output| output.shares.resize(17, output.shares[0]),
    ];
    for alter in alterations {
        let mut output = cluster.lock_output(0, PAYLOAD);
        alter(&mut output);
        assert_eq!(
            cluster.open_output(&output, 0, DeviceSet(0x7f)),
            Err(CryptoError::InvalidLockedOutput)
        );
    }
    let (keys, mut identities) = generate_identities(4, &mut cluster.rng);
    assert!(VoteLockKeys::new(&keys[0], &[1; 32], &identities, 3, 0).is_err());
    identities[1].exchange_key = [0; 32];
    assert!(VoteLockKeys::new(&keys[0], &[1; 32], &identities, 3, 3).is_err());
}
