//! Passphrases, and the encryption of key files with them.

use std::env;
use std::path::{Path, PathBuf};

use argon2::{Algorithm, Argon2, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use zeroize::Zeroizing;

use crate::SetupError;
use crate::file::{decode_text, read_file};

/// The environment variable that names a file with the passphrase.
pub const PASSPHRASE_FILE_VARIABLE: &str = "LNQUORUM_PASSPHRASE_FILE";
/// The name of the systemd credential that holds the passphrase.
const CREDENTIAL_NAME: &str = "lnquorum-passphrase";
/// Argon2id costs. They are part of the key file format. The memory fits a device's budget.
const ARGON2_MEMORY_KIB: u32 = 32 << 10;
const ARGON2_PASS_COUNT: u32 = 6;

/// A key file's passphrase. It is zeroized on drop.
#[derive(Clone)]
pub struct Passphrase {
    bytes: Zeroizing<Vec<u8>>,
    /// The file's content with its byte order mark, which key files of formats 1 and 2 may be
    /// encrypted with.
    undecoded: Option<Box<Self>>,
}

/// Bytes encrypted with XChaCha20-Poly1305 under a key that Argon2id derives from a passphrase.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Ciphertext {
    salt: [u8; 16],
    nonce: [u8; 24],
    bytes: Vec<u8>,
}

impl Passphrase {
    /// Takes `bytes` without their trailing line ending. Refuses an empty passphrase.
    pub fn new(bytes: Vec<u8>) -> Result<Self, SetupError> {
        let mut bytes = Zeroizing::new(bytes);
        while bytes.pop_if(|byte| matches!(byte, b'\n' | b'\r')).is_some() {}
        if bytes.is_empty() {
            return Err(SetupError::Passphrase("the passphrase is empty".into()));
        }
        Ok(Self {
            bytes,
            undecoded: None,
        })
    }

    /// Reads the passphrase of `key_path` from the file that `LNQUORUM_PASSPHRASE_FILE` names,
    /// else from the systemd credential `lnquorum-passphrase`, else from the terminal.
    pub fn read(key_path: &Path) -> Result<Self, SetupError> {
        match find_passphrase_file() {
            Some(path) => Self::read_file(&path),
            None => Self::prompt(&format!("Passphrase of {}: ", key_path.display())),
        }
    }

    /// Like [`Passphrase::read`], for a new key file.
    pub fn read_new() -> Result<Self, SetupError> {
        find_passphrase_file().map_or_else(Self::prompt_new, |path| Self::read_file(&path))
    }

    /// Reads a passphrase from the file at `path`. A file that is not text is taken as it is.
    pub fn read_file(path: &Path) -> Result<Self, SetupError> {
        let bytes = read_file(path)?;
        let text = decode_text(&bytes);
        let undecoded = Self::new(bytes)?;
        let Some(text) = text else {
            return Ok(undecoded);
        };
        let mut passphrase = Self::new(text.into_bytes())?;
        passphrase.undecoded = (passphrase.bytes != undecoded.bytes).then(|| undecoded.into());
        Ok(passphrase)
    }

    /// Asks twice on the terminal.
    pub fn prompt_new() -> Result<Self, SetupError> {
        let passphrase = Self::prompt("New passphrase: ")?;
        if Self::prompt("Repeat it: ")?.bytes != passphrase.bytes {
            return Err(SetupError::Passphrase("the two passphrases differ".into()));
        }
        Ok(passphrase)
    }

    pub(crate) fn encrypt(&self, plaintext: &[u8]) -> Result<Ciphertext, SetupError> {
        let (salt, nonce): ([u8; 16], [u8; 24]) = rand::random();
        let bytes = self.derive_cipher(&salt)?.encrypt(&nonce.into(), plaintext);
        let bytes = bytes.map_err(|_| SetupError::Passphrase("encryption failed".into()))?;
        Ok(Ciphertext { salt, nonce, bytes })
    }

    pub(crate) fn decrypt(
        &self,
        ciphertext: &Ciphertext,
    ) -> Result<Zeroizing<Vec<u8>>, SetupError> {
        self.derive_cipher(&ciphertext.salt)?
            .decrypt(&ciphertext.nonce.into(), &ciphertext.bytes[..])
            .map(Zeroizing::new)
            .or_else(|_| match &self.undecoded {
                Some(undecoded) => undecoded.decrypt(ciphertext),
                None => Err(SetupError::Passphrase(
                    "wrong passphrase for the key file".into(),
                )),
            })
    }

    fn derive_cipher(&self, salt: &[u8; 16]) -> Result<XChaCha20Poly1305, SetupError> {
        let mut key = Zeroizing::new([0; 32]);
        Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, 1, None)
            .map(|params| Argon2::new(Algorithm::Argon2id, Version::V0x13, params))
            .and_then(|argon2| argon2.hash_password_into(&self.bytes, salt, &mut *key))
            .map_err(|error| SetupError::Passphrase(format!("key derivation failed: {error}")))?;
        Ok(XChaCha20Poly1305::new((&*key).into()))
    }

    fn prompt(prompt: &str) -> Result<Self, SetupError> {
        let text = rpassword::prompt_password(prompt).map_err(|error| {
            SetupError::Passphrase(format!(
                "cannot read a passphrase from the terminal ({error}); set \
                 {PASSPHRASE_FILE_VARIABLE} or load the systemd credential {CREDENTIAL_NAME}"
            ))
        })?;
        Self::new(text.into_bytes())
    }
}

fn find_passphrase_file() -> Option<PathBuf> {
    env::var_os(PASSPHRASE_FILE_VARIABLE)
        .map(PathBuf::from)
        .or_else(|| {
            let path = Path::new(&env::var_os("CREDENTIALS_DIRECTORY")?).join(CREDENTIAL_NAME);
            path.exists().then_some(path)
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_were_encrypted_with_a_byte_order_mark_still_open() {
        let (file, content) = (tempfile::NamedTempFile::new().unwrap(), "\u{feff}words\n");
        std::fs::write(&file, content).unwrap();
        let ciphertext = Passphrase::new(content.into()).unwrap().encrypt(b"keys");
        let passphrase = Passphrase::read_file(file.path()).unwrap();
        assert_eq!(*passphrase.decrypt(&ciphertext.unwrap()).unwrap(), b"keys");
    }
}
