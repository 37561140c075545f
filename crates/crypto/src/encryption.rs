//! Authenticated encryption of a secret from one identity to another: X25519 between their static
//! keys and XChaCha20-Poly1305, as in NaCl's `crypto_box`. A [`DataCipher`] is for the identity itself.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::XChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::hash::evaluate_prf;
use crate::{CryptoError, Digest, IdentityKey, PublicIdentity};

/// A 32-byte secret that only its sender and its recipient can read or forge.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EncryptedSecret {
    nonce: [u8; 24],
    ciphertext: [u8; 48],
}

/// XChaCha20-Poly1305 under a key that only one identity has. A ciphertext starts with its random nonce.
pub struct DataCipher {
    cipher: XChaCha20Poly1305,
    key_id: Digest,
}

impl DataCipher {
    /// Returns a value that identifies the key, and that nobody without the identity can predict.
    pub fn get_key_id(&self) -> Digest {
        self.key_id
    }

    /// Encrypts and authenticates `plaintext`.
    pub fn encrypt(&self, plaintext: &[u8], rng: &mut impl CryptoRng) -> Vec<u8> {
        let mut nonce = [0; 24];
        rng.fill_bytes(&mut nonce);
        let ciphertext = (self.cipher.encrypt(&nonce.into(), plaintext))
            .expect("the cipher's length limit is 256 GiB");
        [&nonce[..], &ciphertext].concat()
    }

    /// Returns `None` unless `bytes` are a result of [`Self::encrypt`] with this key.
    pub fn decrypt(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (nonce, ciphertext) = bytes.split_first_chunk::<24>()?;
        self.cipher.decrypt(nonce.into(), ciphertext).ok()
    }
}

impl IdentityKey {
    /// Returns the cipher of this identity's own data.
    pub fn derive_data_cipher(&self) -> DataCipher {
        let key = Zeroizing::new(evaluate_prf(self.seed(), "identity/data-key", &()));
        DataCipher {
            cipher: XChaCha20Poly1305::new((&*key).into()),
            key_id: evaluate_prf(self.seed(), "identity/data-key-id", &()),
        }
    }

    /// Encrypts `secret` for `recipient`, which may be this identity, and authenticates `context`.
    pub fn encrypt_secret(
        &self,
        recipient: &PublicIdentity,
        context: &Digest,
        secret: &[u8; 32],
        rng: &mut impl CryptoRng,
    ) -> Result<EncryptedSecret, CryptoError> {
        let mut nonce = [0; 24];
        rng.fill_bytes(&mut nonce);
        let payload = Payload {
            msg: secret,
            aad: context,
        };
        let ciphertext = (self
            .derive_cipher(recipient)?
            .encrypt(&nonce.into(), payload))
        .expect("32 bytes are below the cipher's length limit");
        let ciphertext = ciphertext.try_into().expect("the tag has 16 bytes");
        Ok(EncryptedSecret { nonce, ciphertext })
    }

    /// Returns the secret of the first of `candidates` that `sender` encrypted for this identity
    /// with `context`.
    pub fn decrypt_secret(
        &self,
        sender: &PublicIdentity,
        context: &Digest,
        candidates: &[EncryptedSecret],
    ) -> Option<[u8; 32]> {
        let cipher = self.derive_cipher(sender).ok()?;
        candidates.iter().find_map(|encrypted| {
            let payload = Payload {
                msg: &encrypted.ciphertext,
                aad: context,
            };
            let secret = cipher.decrypt(&encrypted.nonce.into(), payload).ok()?;
            secret.try_into().ok()
        })
    }

    fn derive_cipher(&self, other: &PublicIdentity) -> Result<XChaCha20Poly1305, CryptoError> {
        let shared_secret = self.agree_secret(&other.exchange_key)?;
        let key = Zeroizing::new(evaluate_prf(&shared_secret, "secret/cipher", &()));
        Ok(XChaCha20Poly1305::new((&*key).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_needs_the_identity_and_every_byte() {
        let [own, other] =
            [1, 2].map(|byte| IdentityKey::from_seed(&[byte; 32]).derive_data_cipher());
        let mut bytes = own.encrypt(b"abc", &mut rand::rng());
        assert_eq!(own.decrypt(&bytes).unwrap(), b"abc");
        assert_eq!(
            (other.decrypt(&bytes), own.decrypt(&bytes[..5])),
            (None, None)
        );
        assert_ne!(own.get_key_id(), other.get_key_id());
        bytes[24] ^= 1;
        assert_eq!(own.decrypt(&bytes), None);
    }

    #[test]
    fn decryption_needs_the_recipient_the_sender_and_the_context() {
        let [sender, recipient, other] = [1, 2, 3].map(|byte| IdentityKey::from_seed(&[byte; 32]));
        let encrypted = [sender
            .encrypt_secret(
                &recipient.public_identity(),
                &[4; 32],
                &[5; 32],
                &mut rand::rng(),
            )
            .unwrap()];
        for (key, sender, context, expected) in [
            (&recipient, &sender, [4; 32], Some([5; 32])),
            (&other, &sender, [4; 32], None),
            (&recipient, &other, [4; 32], None),
            (&recipient, &sender, [6; 32], None),
        ] {
            let secret = key.decrypt_secret(&sender.public_identity(), &context, &encrypted);
            assert_eq!(secret, expected);
        }
    }
}
