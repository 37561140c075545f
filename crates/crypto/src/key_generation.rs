//! Dealerless generation of group keys.
//!
//! Every device broadcasts one [`GroupContribution`], derives its [`GroupKeys`] from all N, and
//! publishes [`crate::GroupCommitments`], which reveal a contributor that equivocated.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, KeyInit};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::error::check_length;
use crate::hash::evaluate_prf;
use crate::{
    CryptoError, DeviceSet, Digest, GroupKeys, IdentityKey, PublicIdentity, Signature, Threshold,
    hash_tagged,
};

/// One device's signed randomness for each of its groups, encrypted to the groups' members.
///
/// It is encrypted to its author too, so a device resumes the ceremony from public data alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupContribution {
    device: u8,
    ephemeral_key: [u8; 32],
    /// For each recipient, 32 bytes per group that it shares with the author.
    ciphertexts: Vec<Vec<u8>>,
    signature: Signature,
}

/// The public parameters of one key generation.
#[derive(Clone, Debug)]
pub struct KeyGeneration {
    threshold: Threshold,
    devices: Vec<PublicIdentity>,
    context: Digest,
}

/// Runs the whole ceremony in one process, which then knows every key: for tests and simulations.
pub fn generate_local_group_keys(
    threshold: Threshold,
    roster_digest: &Digest,
    devices: &[IdentityKey],
    rng: &mut impl CryptoRng,
) -> Result<Vec<GroupKeys>, CryptoError> {
    let identities: Vec<_> = devices.iter().map(IdentityKey::public_identity).collect();
    let generation = KeyGeneration::new(threshold, roster_digest, &identities)?;
    let contributions = devices
        .iter()
        .map(|key| generation.create_contribution(key, rng))
        .collect::<Result<Vec<_>, _>>()?;
    devices
        .iter()
        .map(|key| generation.derive_group_keys(key, &contributions))
        .collect()
}

impl GroupContribution {
    /// The author's device index.
    pub fn device(&self) -> u8 {
        self.device
    }
}

impl KeyGeneration {
    /// `roster_digest` is the fingerprint that the operator compared, and `devices` are the N
    /// devices' identities in device order.
    pub fn new(
        threshold: Threshold,
        roster_digest: &Digest,
        devices: &[PublicIdentity],
    ) -> Result<Self, CryptoError> {
        check_length("devices", threshold.n().into(), devices.len())?;
        if (1..devices.len()).any(|index| devices[..index].contains(&devices[index])) {
            return Err(CryptoError::InvalidRoster("an identity is listed twice"));
        }
        let context = hash_tagged("keygen/context", &(threshold, roster_digest, devices));
        Ok(Self {
            threshold,
            devices: devices.to_vec(),
            context,
        })
    }

    /// Creates the contribution of the device that holds `key`.
    pub fn create_contribution(
        &self,
        key: &IdentityKey,
        rng: &mut impl CryptoRng,
    ) -> Result<GroupContribution, CryptoError> {
        let device = key.find_index(&self.devices)?;
        let ephemeral = IdentityKey::generate(rng);
        let ephemeral_key = ephemeral.public_identity().exchange_key;
        let mut ciphertexts = Vec::new();
        for (recipient, identity) in (0..).zip(&self.devices) {
            let groups: Vec<_> = self.iter_shared_groups(device, recipient).collect();
            let randomness: Zeroizing<Vec<_>> = Zeroizing::new(
                groups
                    .iter()
                    .map(|group| evaluate_prf(ephemeral.seed(), "keygen/randomness", group))
                    .collect(),
            );
            let shared_secret = ephemeral.agree_secret(&identity.exchange_key)?;
            let ciphertext = self
                .derive_cipher(&shared_secret, &ephemeral_key, device, recipient)
                .encrypt(&Nonce::default(), randomness.as_flattened());
            ciphertexts.push(ciphertext.expect("the plaintext is below the cipher's length limit"));
        }
        let signature = key.sign(&self.hash_contribution(device, &ephemeral_key, &ciphertexts));
        Ok(GroupContribution {
            device,
            ephemeral_key,
            ciphertexts,
            signature,
        })
    }

    /// Checks the author's signature and the number of ciphertexts.
    pub fn verify_contribution(&self, contribution: &GroupContribution) -> Result<(), CryptoError> {
        let GroupContribution {
            device,
            ephemeral_key,
            ciphertexts,
            signature,
        } = contribution;
        let digest = self.hash_contribution(*device, ephemeral_key, ciphertexts);
        match self.devices.get(usize::from(*device)) {
            Some(author)
                if ciphertexts.len() == self.devices.len() && author.verify(&digest, signature) =>
            {
                Ok(())
            }
            _ => Err(CryptoError::InvalidContribution { device: *device }),
        }
    }

    /// Derives the group keys of the device that holds `key` from all N `contributions`, in any order.
    pub fn derive_group_keys(
        &self,
        key: &IdentityKey,
        contributions: &[GroupContribution],
    ) -> Result<GroupKeys, CryptoError> {
        let device = key.find_index(&self.devices)?;
        check_length("contributions", self.devices.len(), contributions.len())?;
        self.threshold
            .collect_devices(contributions.iter().map(GroupContribution::device))?;
        let mut ordered: Vec<_> = contributions.iter().collect();
        ordered.sort_by_key(|contribution| contribution.device);

        // Each key is a hash chain over the context, the group and its members' randomness.
        let groups: Vec<_> = self
            .threshold
            .iter_device_groups(device)
            .map(|(_, group)| group)
            .collect();
        let mut keys: Zeroizing<Vec<_>> = Zeroizing::new(
            groups
                .iter()
                .map(|group| hash_tagged("keygen/group", &(self.context, group)))
                .collect(),
        );
        for contribution in ordered {
            let plaintext = self.decrypt_contribution(key, device, contribution)?;
            let shared_keys = keys
                .iter_mut()
                .zip(&groups)
                .filter(|(_, group)| group.contains(contribution.device));
            for ((group_key, _), randomness) in shared_keys.zip(plaintext.as_chunks::<32>().0) {
                *group_key = evaluate_prf(group_key, "keygen/chain", randomness);
            }
        }
        GroupKeys::new(self.threshold, device, keys.to_vec())
    }

    fn decrypt_contribution(
        &self,
        key: &IdentityKey,
        recipient: u8,
        contribution: &GroupContribution,
    ) -> Result<Zeroizing<Vec<u8>>, CryptoError> {
        self.verify_contribution(contribution)?;
        let GroupContribution {
            device,
            ephemeral_key,
            ciphertexts,
            ..
        } = contribution;
        let expected_length = 32 * self.iter_shared_groups(*device, recipient).count();
        key.agree_secret(ephemeral_key)
            .ok()
            .map(|shared_secret| {
                self.derive_cipher(&shared_secret, ephemeral_key, *device, recipient)
            })
            .and_then(|cipher| {
                cipher
                    .decrypt(
                        &Nonce::default(),
                        ciphertexts[usize::from(recipient)].as_slice(),
                    )
                    .ok()
            })
            .map(Zeroizing::new)
            .filter(|plaintext| plaintext.len() == expected_length)
            .ok_or(CryptoError::InvalidContribution { device: *device })
    }

    fn iter_shared_groups(&self, author: u8, recipient: u8) -> impl Iterator<Item = DeviceSet> {
        self.threshold
            .iter_groups()
            .filter(move |group| group.contains(author) && group.contains(recipient))
    }

    /// The key depends on an ephemeral secret and encrypts one message, so its nonce is zero.
    fn derive_cipher(
        &self,
        shared_secret: &[u8; 32],
        ephemeral_key: &[u8; 32],
        author: u8,
        recipient: u8,
    ) -> ChaCha20Poly1305 {
        let key = Zeroizing::new(evaluate_prf(
            shared_secret,
            "keygen/cipher",
            &(self.context, ephemeral_key, author, recipient),
        ));
        ChaCha20Poly1305::new((&*key).into())
    }

    fn hash_contribution(
        &self,
        device: u8,
        ephemeral_key: &[u8; 32],
        ciphertexts: &[Vec<u8>],
    ) -> Digest {
        hash_tagged(
            "keygen/contribution",
            &(self.context, device, ephemeral_key, ciphertexts),
        )
    }
}
