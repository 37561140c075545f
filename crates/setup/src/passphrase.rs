//! Passphrases, and the encryption of key files with them.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use argon2::{Algorithm, Argon2, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use unicode_normalization::UnicodeNormalization;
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

/// The first passphrase that this process read from the terminal. A rotation opens key files while
/// the cluster is paused, so a second prompt would lengthen the pause.
static TYPED_PASSPHRASE: OnceLock<Passphrase> = OnceLock::new();

/// A key file's passphrase. It is zeroized on drop.
#[derive(Clone)]
pub struct Passphrase {
    bytes: Zeroizing<Vec<u8>>,
    /// The input before normalization, if it differs. Key files of formats 1 and 2 were encrypted
    /// with that.
    verbatim_bytes: Option<Zeroizing<Vec<u8>>>,
}

/// Bytes encrypted with XChaCha20-Poly1305 under a key that Argon2id derives from a passphrase.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ciphertext {
    salt: [u8; 16],
    nonce: [u8; 24],
    bytes: Vec<u8>,
}

impl Passphrase {
    /// Takes the text in `bytes` without a byte order mark or trailing white space, in Unicode's
    /// form NFC, so that it is the same from every editor and terminal. Other bytes lose only their
    /// trailing line ending. Refuses an empty passphrase.
    pub fn new(bytes: Vec<u8>) -> Result<Self, SetupError> {
        let mut verbatim = Zeroizing::new(bytes);
        let text = decode_text(&verbatim).map(Zeroizing::new);
        while verbatim
            .pop_if(|byte| matches!(byte, b'\n' | b'\r'))
            .is_some()
        {}
        let bytes = match text {
            Some(text) => Zeroizing::new(String::from_iter(text.trim_end().nfc()).into_bytes()),
            None => verbatim.clone(),
        };
        if bytes.is_empty() && verbatim.is_empty() {
            return Err(build_empty_error());
        }
        let verbatim_bytes = (verbatim != bytes).then_some(verbatim);
        Ok(Self {
            bytes,
            verbatim_bytes,
        })
    }

    /// Decrypts the `ciphertext` of `key_path`, and returns the plaintext and its passphrase. It
    /// asks on the terminal only if [`TYPED_PASSPHRASE`] is absent or wrong.
    pub(crate) fn read_and_decrypt(
        key_path: &Path,
        ciphertext: &Ciphertext,
    ) -> Result<(Zeroizing<Vec<u8>>, Self), SetupError> {
        if let Some(passphrase) = TYPED_PASSPHRASE.get()
            && let Ok(plaintext) = passphrase.decrypt(ciphertext)
        {
            return Ok((plaintext, passphrase.clone()));
        }
        let passphrase = match find_passphrase_file() {
            Some(path) => Self::read_file(&path),
            None => Self::prompt(&format!("Passphrase of {}: ", key_path.display())),
        }?;
        Ok((passphrase.decrypt(ciphertext)?, passphrase))
    }

    /// Reads the passphrase of a new key file from the file that `LNQUORUM_PASSPHRASE_FILE` names,
    /// else from the systemd credential `lnquorum-passphrase`, else from the terminal.
    pub fn read_new() -> Result<Self, SetupError> {
        find_passphrase_file().map_or_else(Self::prompt_new, |path| Self::read_file(&path))
    }

    /// Reads a passphrase from the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, SetupError> {
        Self::new(read_file(path)?)
    }

    /// Asks twice on the terminal.
    pub fn prompt_new() -> Result<Self, SetupError> {
        let passphrase = Self::prompt("New passphrase: ")?;
        if Self::prompt("Repeat it: ")?.bytes != passphrase.bytes {
            return Err(SetupError::Passphrase("the two passphrases differ".into()));
        }
        Ok(passphrase)
    }

    /// Returns the secret bytes from which [`Self::new`] builds an equal passphrase.
    pub fn expose_bytes(&self) -> &[u8] {
        self.verbatim_bytes.as_ref().unwrap_or(&self.bytes)
    }

    pub(crate) fn encrypt(&self, plaintext: &[u8]) -> Result<Ciphertext, SetupError> {
        if self.bytes.is_empty() {
            return Err(build_empty_error());
        }
        let (salt, nonce): ([u8; 16], [u8; 24]) = rand::random();
        let bytes = derive_cipher(&self.bytes, &salt)?.encrypt(&nonce.into(), plaintext);
        let bytes = bytes.map_err(|_| SetupError::Passphrase("encryption failed".into()))?;
        Ok(Ciphertext { salt, nonce, bytes })
    }

    pub(crate) fn decrypt(
        &self,
        ciphertext: &Ciphertext,
    ) -> Result<Zeroizing<Vec<u8>>, SetupError> {
        for bytes in [&self.bytes].into_iter().chain(&self.verbatim_bytes) {
            let cipher = derive_cipher(bytes, &ciphertext.salt)?;
            if let Ok(plaintext) = cipher.decrypt(&ciphertext.nonce.into(), &ciphertext.bytes[..]) {
                return Ok(Zeroizing::new(plaintext));
            }
        }
        Err(SetupError::Passphrase(
            "wrong passphrase for the key file".into(),
        ))
    }

    fn prompt(prompt: &str) -> Result<Self, SetupError> {
        let text = rpassword::prompt_password(prompt).map_err(|error| {
            SetupError::Passphrase(format!(
                "cannot read a passphrase from the terminal ({error}); set \
                 {PASSPHRASE_FILE_VARIABLE} or load the systemd credential {CREDENTIAL_NAME}"
            ))
        })?;
        Self::record_typed_text(text)
    }

    fn record_typed_text(text: String) -> Result<Self, SetupError> {
        let passphrase = Self::new(text.into_bytes())?;
        TYPED_PASSPHRASE.get_or_init(|| passphrase.clone());
        Ok(passphrase)
    }
}

fn derive_cipher(passphrase: &[u8], salt: &[u8; 16]) -> Result<XChaCha20Poly1305, SetupError> {
    let mut key = Zeroizing::new([0; 32]);
    Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, 1, None)
        .map(|params| Argon2::new(Algorithm::Argon2id, Version::V0x13, params))
        .and_then(|argon2| argon2.hash_password_into(passphrase, salt, &mut *key))
        .map_err(|error| SetupError::Passphrase(format!("key derivation failed: {error}")))?;
    Ok(XChaCha20Poly1305::new((&*key).into()))
}

fn build_empty_error() -> SetupError {
    SetupError::Passphrase("the passphrase is empty".into())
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
    fn keys_that_were_encrypted_without_normalization_still_open() {
        for text in ["\u{feff}words", "words ", "wo\u{308}rds", " "] {
            let verbatim = Passphrase {
                bytes: Zeroizing::new(text.into()),
                verbatim_bytes: None,
            };
            let ciphertext = verbatim.encrypt(b"keys").unwrap();
            let passphrase = Passphrase::new(format!("{text}\n").into()).unwrap();
            assert_eq!(*passphrase.decrypt(&ciphertext).unwrap(), b"keys");
        }
    }

    #[test]
    fn typed_passphrase_decrypts_later_key_files_without_a_prompt() {
        let passphrase = Passphrase::record_typed_text("typed words".into()).unwrap();
        let ciphertext = passphrase.encrypt(b"keys").unwrap();
        let (plaintext, _) =
            Passphrase::read_and_decrypt("keys.bin".as_ref(), &ciphertext).unwrap();
        assert_eq!(*plaintext, b"keys");
    }

    #[test]
    fn forms_of_one_text_are_one_passphrase() {
        for text in [
            "\u{feff}w\u{f6}rds\r\n",
            "wo\u{308}rds",
            "w\u{f6}rds  \n \n",
        ] {
            let passphrase = Passphrase::new(text.into()).unwrap();
            assert_eq!(*passphrase.bytes, "w\u{f6}rds".as_bytes());
        }
        let blank = Passphrase::new("\u{feff}\r\n".into()).unwrap();
        assert!(blank.encrypt(b"keys").is_err());
    }
}
