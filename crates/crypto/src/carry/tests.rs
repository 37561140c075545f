//! Correctness over several rotations, and secrecy against every linear combination of messages.

use std::sync::Arc;

use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::shamir::evaluate_group_polynomial;
use crate::{GroupContribution, KeyGeneration, TermEntry};

const SLOT: u32 = 7;

/// The result of one key generation.
struct Generation {
    threshold: Threshold,
    identities: Vec<IdentityKey>,
    parameters: KeyGeneration,
    contributions: Vec<GroupContribution>,
    keys: Vec<GroupKeys>,
}

impl Generation {
    fn new(threshold: Threshold, rng: &mut StdRng) -> Self {
        let identities = Vec::from_iter((0..threshold.n()).map(|_| IdentityKey::generate(rng)));
        let roster = Vec::from_iter(identities.iter().map(IdentityKey::public_identity));
        let parameters = KeyGeneration::new(threshold, &[1; 32], &roster).unwrap();
        let contribute = |key| parameters.create_contribution(key, rng).unwrap();
        let contributions = Vec::from_iter(identities.iter().map(contribute));
        let derive_keys = |key| parameters.derive_group_keys(key, &contributions).unwrap();
        Self {
            keys: identities.iter().map(derive_keys).collect(),
            threshold,
            identities,
            parameters,
            contributions,
        }
    }

    fn interpolate_secret(&self, devices: DeviceSet, target: &CarryTarget) -> Scalar {
        let summands = devices.iter().map(|device| {
            let share = self.keys[usize::from(device)].derive_target_share(target);
            compute_lagrange_coefficient(devices, device) * *share.unwrap()
        });
        summands.sum()
    }

    fn build_shamir_target(&self, id: SecretId) -> CarryTarget {
        let (point, terms) = (derive_point(&Scalar::ONE), None);
        let mut target = CarryTarget { id, point, terms };
        target.point = derive_point(&self.interpolate_secret(self.threshold.devices(), &target));
        target
    }

    /// Lists the wallet key, a slot's secrets, a share point, and a weighted point with a dispute.
    fn list_targets(&self) -> Vec<CarryTarget> {
        let (threshold, keys) = (self.threshold, self.keys.iter());
        let points = Vec::from_iter(
            keys.clone()
                .map(|keys| keys.compute_slot_share_points(SLOT)),
        );
        let slot_keys = SlotKeys::from_share_points(threshold, SLOT, &points).unwrap();
        let reports = Vec::from_iter(keys.map(|keys| keys.compute_term_points(SLOT, 2)));
        let list = TermList::from_reports(threshold, (0..).zip(&reports)).unwrap();
        let mut entries = list.decompress_entries().unwrap();
        entries[0] = TermEntry::Disputed;
        let list = TermList::from_entries(threshold, entries).unwrap();
        let weighted = CarryTarget {
            id: SecretId::Commitment(SLOT, 2),
            point: list.compute_point(SLOT, 2).unwrap(),
            terms: Some(list),
        };
        let ids = [SecretId::Wallet, SecretId::Commitment(SLOT, 1)];
        (slot_keys.iter_carry_targets())
            .chain(ids.map(|id| self.build_shamir_target(id)))
            .chain([weighted])
            .collect()
    }
}

struct Rotation<'a> {
    old: &'a Generation,
    new: &'a Generation,
    mask_keys: Vec<MaskKey>,
}

impl<'a> Rotation<'a> {
    fn new(old: &'a Generation, new: &'a Generation) -> Self {
        let pairs = old.identities.iter().zip(&new.identities);
        let mask_keys = pairs.map(|(old, new)| MaskKey::derive(old, new)).collect();
        Self {
            old,
            new,
            mask_keys,
        }
    }

    fn create_carrier(&self, carriers: DeviceSet, device: u8) -> Carrier<'a> {
        let get_public_key = |other: u8| (other, self.mask_keys[usize::from(other)].public_key());
        let public_keys = Vec::from_iter(carriers.iter().map(get_public_key));
        let index = usize::from(device);
        let (old_keys, new_keys) = (&self.old.keys[index], &self.new.keys[index]);
        Carrier::new(old_keys, new_keys, &self.mask_keys[index], &public_keys).unwrap()
    }

    /// Also requires that a wrong summand and a wrong point are refused.
    fn carry_secret(&self, carriers: DeviceSet, target: &CarryTarget) -> CarriedSecret {
        let keys = self.new.keys.iter();
        let mut points = Vec::from_iter(keys.map(|keys| keys.compute_uncorrected_point(target)));
        let mut shares = Vec::from_iter(carriers.iter().map(|device| {
            let carrier = self.create_carrier(carriers, device);
            carrier.compute_correction_share(target).unwrap()
        }));
        let combine = |points: &[Point], shares: &[CorrectionShare]| {
            CarriedSecret::combine(self.new.threshold, target, points, shares.iter().copied())
        };
        let carried = combine(&points, &shares).unwrap();
        shares[0].0[31] ^= 1;
        assert_eq!(
            combine(&points, &shares),
            Err(CryptoError::InvalidCorrection)
        );
        points[0] = target.point;
        assert_eq!(
            combine(&points, &shares),
            Err(CryptoError::InconsistentSharePoints)
        );
        carried
    }
}

/// A deviation from the protocol that must reveal the secret.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    NoMasks,
    MasksFromOldKeys,
    MasksFromRetainedKeys,
    MasksWithoutCarrierSet,
    NewKeysOnlyForGroupsOfDevice0,
    RetainedIdentitySeed,
}

/// An output of the PRF, which is independent of all others for whoever lacks its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Variable {
    OldTerm(DeviceSet),
    NewTerm(DeviceSet),
    Mask {
        pair: DeviceSet,
        carriers: DeviceSet,
    },
}

/// A linear combination of variables, and its value.
#[derive(Clone, Default)]
struct Equation(BTreeMap<Variable, Scalar>, Scalar);

impl Equation {
    fn add_multiple(&mut self, factor: Scalar, other: &Self) {
        for (variable, coefficient) in &other.0 {
            *self.0.entry(*variable).or_default() += factor * coefficient;
        }
        self.0.retain(|_, coefficient| *coefficient != Scalar::ZERO);
        self.1 += factor * other.1;
    }

    /// The first variable of each equation in `basis` has the coefficient 1.
    fn eliminate_variables(&mut self, basis: &[Self]) {
        for row in basis {
            if let Some(factor) = self.0.get(row.0.keys().next().unwrap()) {
                self.add_multiple(-*factor, row);
            }
        }
    }
}

/// The summands of the wallet key's correction, from every set of carriers.
struct Transcript {
    shortcut: Option<Shortcut>,
    point: Point,
    values: BTreeMap<Variable, Scalar>,
    messages: Vec<Equation>,
}

impl Transcript {
    /// Without a `shortcut`, it requires that each equation gives the device's real summand.
    fn record(rotation: &Rotation, shortcut: Option<Shortcut>) -> Self {
        let (old, new, threshold) = (rotation.old, rotation.new, rotation.old.threshold);
        let target = old.build_shamir_target(SecretId::Wallet);
        let mut transcript = Self {
            shortcut,
            point: target.point,
            values: BTreeMap::new(),
            messages: Vec::new(),
        };
        let label = (target.id, CompressedPoint::from(&target.point));
        for (old_keys, new_keys) in old.keys.iter().zip(&new.keys) {
            let old_terms = old_keys.derive_group_scalars("share/key", &KeyLabel::Wallet);
            let new_terms = new_keys.derive_group_scalars("share/carried", &label);
            for (index, (_, group)) in threshold.iter_device_groups(old_keys.device()).enumerate() {
                (transcript.values).insert(Variable::OldTerm(group), old_terms[index]);
                (transcript.values).insert(Variable::NewTerm(group), new_terms[index]);
            }
        }
        for carriers in threshold.iter_subsets(threshold.k()) {
            for device in carriers.iter() {
                let carrier = rotation.create_carrier(carriers, device);
                let message = transcript.build_message(&carrier, &target);
                let actual = carrier.compute_correction_share(&target).unwrap();
                assert!(shortcut.is_some() || actual.0 == encode_scalar(&message.1));
                transcript.messages.push(message);
            }
        }
        transcript
    }

    fn build_message(&mut self, carrier: &Carrier, target: &CarryTarget) -> Equation {
        let (threshold, device) = (carrier.old_keys.threshold(), carrier.old_keys.device());
        let mut message = Equation::default();
        for (_, group) in threshold.iter_device_groups(device) {
            let factor = compute_lagrange_coefficient(carrier.carriers, device)
                * evaluate_group_polynomial(threshold.devices().difference(group), device);
            let new_term = match self.shortcut {
                Some(Shortcut::NewKeysOnlyForGroupsOfDevice0) if !group.contains(0) => {
                    Variable::OldTerm(group)
                }
                _ => Variable::NewTerm(group),
            };
            message.add_multiple(factor, &self.get_equation(Variable::OldTerm(group)));
            message.add_multiple(-factor, &self.get_equation(new_term));
        }
        let carriers = match self.shortcut {
            Some(Shortcut::NoMasks) => return message,
            Some(Shortcut::MasksWithoutCarrierSet) => DeviceSet::EMPTY,
            _ => carrier.carriers,
        };
        for (other, secret) in &carrier.pairwise_secrets {
            let pair = DeviceSet::from_iter([device, *other]);
            let mask = Variable::Mask { pair, carriers };
            (self.values).insert(mask, *derive_mask(secret, carriers, target));
            let sign = if device < *other {
                Scalar::ONE
            } else {
                -Scalar::ONE
            };
            message.add_multiple(sign, &self.get_equation(mask));
        }
        message
    }

    fn get_equation(&self, variable: Variable) -> Equation {
        Equation([(variable, Scalar::ONE)].into(), self.values[&variable])
    }

    /// Solves for the secret by Gaussian elimination, with all secrets that the devices in
    /// `old_compromised` had before the rotation and those in `new_compromised` have after it.
    fn is_secret_exposed(&self, old_compromised: DeviceSet, new_compromised: DeviceSet) -> bool {
        let (old_bits, new_bits) = (old_compromised.0, new_compromised.0);
        let mask_bits = match self.shortcut {
            Some(Shortcut::MasksFromOldKeys) => old_bits,
            Some(Shortcut::MasksFromRetainedKeys) => new_bits,
            _ => old_bits & new_bits,
        };
        let old_bits = match self.shortcut {
            Some(Shortcut::RetainedIdentitySeed) => old_bits | new_bits,
            _ => old_bits,
        };
        let known = self.values.keys().filter(|variable| match variable {
            Variable::OldTerm(group) => group.0 & old_bits != 0,
            Variable::NewTerm(group) => group.0 & new_bits != 0,
            Variable::Mask { pair, .. } => pair.0 & mask_bits != 0,
        });
        let mut basis = Vec::from_iter(known.map(|variable| self.get_equation(*variable)));
        for mut message in self.messages.iter().cloned() {
            message.eliminate_variables(&basis);
            if let Some(coefficient) = message.0.values().next() {
                let mut row = Equation::default();
                row.add_multiple(coefficient.invert().unwrap(), &message);
                basis.push(row);
            }
        }
        let old_terms = (self.values.keys()).filter(|key| matches!(key, Variable::OldTerm(_)));
        let coefficients = old_terms.map(|variable| (*variable, Scalar::ONE));
        let mut remainder = Equation(coefficients.collect(), Scalar::ZERO);
        remainder.eliminate_variables(&basis);
        let is_exposed = self.point.matches_secret(&encode_scalar(&-remainder.1));
        assert_eq!(is_exposed, remainder.0.is_empty());
        is_exposed
    }

    /// Tries every pair of K-1 old and K-1 new devices.
    fn has_leak(&self, threshold: Threshold) -> bool {
        let iter_sets = || threshold.iter_subsets(threshold.k() - 1);
        iter_sets().any(|old| iter_sets().any(|new| self.is_secret_exposed(old, new)))
    }
}

fn generate_pair(k: u8, n: u8, seed: u64) -> [Generation; 2] {
    let (threshold, mut rng) = (Threshold::new(k, n).unwrap(), StdRng::seed_from_u64(seed));
    [(); 2].map(|()| Generation::new(threshold, &mut rng))
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2,
        max_shrink_iters: 0,
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn any_k_devices_have_each_secret_after_each_of_three_rotations(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        for (k, n) in [(2, 3), (3, 5), (3, 7)] {
            let threshold = Threshold::new(k, n).unwrap();
            let mut old = Generation::new(threshold, &mut rng);
            let targets = old.list_targets();
            for carriers in threshold.iter_subsets(k).take(3) {
                let mut new = Generation::new(threshold, &mut rng);
                let rotation = Rotation::new(&old, &new);
                let carry = |target: &CarryTarget| (target.id, rotation.carry_secret(carriers, target));
                let carried = Arc::new(CarriedSecrets(targets.iter().map(carry).collect()));
                new.keys.iter_mut().for_each(|keys| keys.set_carried_secrets(carried.clone()));
                for target in &targets {
                    for devices in threshold.iter_subsets(k) {
                        let secret = new.interpolate_secret(devices, target);
                        assert_eq!(derive_point(&secret), target.point);
                    }
                    let shares = [&old, &new].map(|keys| keys.keys[0].derive_target_share(target).unwrap());
                    assert_ne!(shares[0], shares[1]);
                    assert_eq!(carried.0[&target.id].share_points[0], (&derive_point(&shares[1])).into());
                }
                old = new;
            }
        }
    }

    #[test]
    fn fewer_than_k_old_and_fewer_than_k_new_devices_learn_no_secret(seed: u64) {
        for (k, n) in [(2, 3), (2, 4), (3, 5)] {
            let [old, new] = generate_pair(k, n, seed);
            assert!(!Transcript::record(&Rotation::new(&old, &new), None).has_leak(old.threshold));
        }
    }

    #[test]
    fn each_shortcut_reveals_the_secret(seed: u64) {
        let [old, new] = generate_pair(3, 5, seed);
        // The premise of `RetainedIdentitySeed`: the seed and the public files give the old keys.
        let identity = IdentityKey::from_seed(old.identities[1].seed());
        let derived = old.parameters.derive_group_keys(&identity, &old.contributions);
        assert_eq!(derived.unwrap(), old.keys[1]);
        for shortcut in [
            Shortcut::NoMasks,
            Shortcut::MasksFromOldKeys,
            Shortcut::MasksFromRetainedKeys,
            Shortcut::MasksWithoutCarrierSet,
            Shortcut::NewKeysOnlyForGroupsOfDevice0,
            Shortcut::RetainedIdentitySeed,
        ] {
            let transcript = Transcript::record(&Rotation::new(&old, &new), Some(shortcut));
            assert!(transcript.has_leak(old.threshold), "{shortcut:?}");
        }
    }
}

#[test]
fn mask_key_depends_on_both_identities() {
    let [old, new, other] = [1, 2, 3].map(|byte| IdentityKey::from_seed(&[byte; 32]));
    let expected = MaskKey::derive(&old, &new).public_key();
    assert_ne!(MaskKey::derive(&other, &new).public_key(), expected);
    assert_ne!(MaskKey::derive(&old, &other).public_key(), expected);
}
