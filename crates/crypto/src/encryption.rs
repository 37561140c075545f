//! Authenticated encryption of a secret from one identity to another: X25519 between their static
//! keys and XChaCha20-Poly1305, as in NaCl's `crypto_box`.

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

impl IdentityKey {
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
