//! BOLT 8's handshake, `Noise_XK_secp256k1_ChaChaPoly_SHA256`, and its cipher states.

use std::{fmt, io};

use bitcoin::hashes::{Hash, HashEngine, sha256};
use bitcoin::secp256k1::SecretKey;
use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::ecdsa::RecoverableSignature;
use lnquorum_crypto::{IdentityKey, Point};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use zeroize::Zeroizing;

use super::{MessageDecoder, MessageEncoder};

pub(super) const TAG_SIZE: usize = 16;
const KEY_SIZE: usize = 33;
const VERSION: u8 = 0;
const KEY_ROTATION_NONCE: u64 = 1000;

/// A node's static key, whose public key is its node id, or the ephemeral key of one handshake.
#[derive(Clone)]
pub struct NodeKey {
    pub(super) secret: SecretKey,
    point: Point,
}

/// The result of a handshake.
pub struct Session {
    /// The node id whose key the other side holds.
    pub remote_id: Point,
    pub encoder: MessageEncoder,
    pub decoder: MessageDecoder,
}

/// Why a handshake failed. BOLT 8 requires closing the connection without a message.
#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error("act {act}: {source}")]
    Io { act: u8, source: io::Error },
    #[error("act {act}: expected handshake version 0, got {version}")]
    UnknownVersion { act: u8, version: u8 },
    #[error("act {act}: the public key is invalid")]
    InvalidKey { act: u8 },
    #[error("act {act}: authentication failed; in act 1 the initiator has another node id for us")]
    InvalidTag { act: u8 },
}

/// The key and nonce of one direction.
pub(super) struct CipherState {
    chaining_key: Zeroizing<[u8; 32]>,
    key: Zeroizing<[u8; 32]>,
    cipher: LessSafeKey,
    nonce: u64,
}

struct Handshake {
    hash: [u8; 32],
    state: CipherState,
    ephemeral_key: NodeKey,
}

impl NodeKey {
    /// Returns `None` if `secret` is zero or not below the group order.
    pub fn from_secret(secret: &[u8; 32]) -> Option<Self> {
        Some(Self {
            secret: SecretKey::from_slice(secret).ok()?,
            point: Point::from_secret(secret).ok()?,
        })
    }

    /// Returns the key of the node with the cluster identity `identity`.
    pub fn derive(identity: &IdentityKey) -> Self {
        Self::from_hash(&identity.derive_node_secret())
    }

    /// Returns a random key.
    pub fn generate() -> Self {
        Self::from_hash(&Zeroizing::new(rand::random()))
    }

    /// Returns the key with the uniformly distributed secret `hash`.
    pub fn from_hash(hash: &[u8; 32]) -> Self {
        Self::from_secret(hash).expect("a hash is out of range with probability 2^-127")
    }

    pub fn get_node_id(&self) -> Point {
        self.point
    }

    /// Signs the hash of a BOLT 11 invoice.
    pub fn sign_invoice(&self, hash: &bitcoin::secp256k1::Message) -> RecoverableSignature {
        bitcoin::secp256k1::Secp256k1::signing_only().sign_ecdsa_recoverable(hash, &self.secret)
    }
}

impl Session {
    /// Runs the handshake as the side that dialed the node `remote_id`.
    pub async fn initiate(
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        local_key: &NodeKey,
        remote_id: Point,
    ) -> Result<Self, HandshakeError> {
        Handshake::new(remote_id, NodeKey::generate())
            .run_initiator(stream, local_key, remote_id)
            .await
    }

    /// Runs the handshake as the side that accepted the connection.
    pub async fn respond(
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        local_key: &NodeKey,
    ) -> Result<Self, HandshakeError> {
        Handshake::new(local_key.point, NodeKey::generate())
            .run_responder(stream, local_key)
            .await
    }

    fn new(remote_id: Point, sending: CipherState, receiving: CipherState) -> Self {
        Self {
            remote_id,
            encoder: MessageEncoder::new(sending),
            decoder: MessageDecoder::new(receiving),
        }
    }
}

impl Handshake {
    fn new(responder_id: Point, ephemeral_key: NodeKey) -> Self {
        let hash = sha256::Hash::hash(b"Noise_XK_secp256k1_ChaChaPoly_SHA256").to_byte_array();
        let mut handshake = Self {
            hash,
            // The first `mix_key` replaces this key before any use.
            state: CipherState::new([hash, hash].map(Zeroizing::new)),
            ephemeral_key,
        };
        handshake.mix_hash(b"lightning");
        handshake.mix_hash(&responder_id.to_compressed());
        handshake
    }

    async fn run_initiator(
        mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        local_key: &NodeKey,
        remote_id: Point,
    ) -> Result<Session, HandshakeError> {
        write_act(stream, 1, &self.build_ephemeral_act(remote_id)).await?;
        let body = read_act(stream, 2).await?;
        let remote_ephemeral = self.receive_ephemeral_act(2, body, &self.ephemeral_key.clone())?;
        let mut body = self.encrypt_and_hash(&local_key.point.to_compressed());
        self.mix_key(local_key, remote_ephemeral);
        body.extend(self.encrypt_and_hash(&[]));
        write_act(stream, 3, &body).await?;
        let [sending, receiving] = self.split_states();
        Ok(Session::new(remote_id, sending, receiving))
    }

    async fn run_responder(
        mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        local_key: &NodeKey,
    ) -> Result<Session, HandshakeError> {
        let remote_ephemeral =
            self.receive_ephemeral_act(1, read_act(stream, 1).await?, local_key)?;
        write_act(stream, 2, &self.build_ephemeral_act(remote_ephemeral)).await?;
        let mut body: [u8; KEY_SIZE + 2 * TAG_SIZE] = read_act(stream, 3).await?;
        let (encrypted_key, tag) = body.split_at_mut(KEY_SIZE + TAG_SIZE);
        let remote_id = parse_key(3, self.decrypt_and_hash(3, encrypted_key)?)?;
        self.mix_key(&self.ephemeral_key.clone(), remote_id);
        self.decrypt_and_hash(3, tag)?;
        let [receiving, sending] = self.split_states();
        Ok(Session::new(remote_id, sending, receiving))
    }

    /// Returns the body of act 1 or 2.
    fn build_ephemeral_act(&mut self, remote_key: Point) -> Vec<u8> {
        let encoded_key = self.ephemeral_key.point.to_compressed();
        self.mix_hash(&encoded_key);
        self.mix_key(&self.ephemeral_key.clone(), remote_key);
        [&encoded_key[..], &self.encrypt_and_hash(&[])].concat()
    }

    /// Checks the body of act 1 or 2, and returns the other side's ephemeral key.
    fn receive_ephemeral_act(
        &mut self,
        act: u8,
        mut body: [u8; KEY_SIZE + TAG_SIZE],
        local_key: &NodeKey,
    ) -> Result<Point, HandshakeError> {
        let (encoded_key, tag) = body.split_at_mut(KEY_SIZE);
        let remote_key = parse_key(act, encoded_key)?;
        self.mix_hash(encoded_key);
        self.mix_key(local_key, remote_key);
        self.decrypt_and_hash(act, tag)?;
        Ok(remote_key)
    }

    fn mix_hash(&mut self, data: &[u8]) {
        let mut engine = sha256::Hash::engine();
        engine.input(&self.hash);
        engine.input(data);
        self.hash = sha256::Hash::from_engine(engine).to_byte_array();
    }

    fn mix_key(&mut self, local_key: &NodeKey, remote_key: Point) {
        let secret = SharedSecret::new(&remote_key.0, &local_key.secret);
        self.state = self.state.derive_next(&secret.secret_bytes());
    }

    fn encrypt_and_hash(&mut self, plaintext: &[u8]) -> Vec<u8> {
        let mut output = plaintext.to_vec();
        let tag = self.state.encrypt(&self.hash, &mut output);
        output.extend(tag);
        self.mix_hash(&output);
        output
    }

    fn decrypt_and_hash<'a>(
        &mut self,
        act: u8,
        ciphertext: &'a mut [u8],
    ) -> Result<&'a [u8], HandshakeError> {
        let associated_data = self.hash;
        self.mix_hash(ciphertext);
        (self.state.decrypt(&associated_data, ciphertext)).ok_or(HandshakeError::InvalidTag { act })
    }

    /// Returns the states of the initiator's messages and of the responder's.
    fn split_states(self) -> [CipherState; 2] {
        let chaining_key = &self.state.chaining_key;
        expand_keys(chaining_key, &[]).map(|key| CipherState::new([chaining_key.clone(), key]))
    }
}

impl CipherState {
    fn new([chaining_key, key]: [Zeroizing<[u8; 32]>; 2]) -> Self {
        let cipher = UnboundKey::new(&CHACHA20_POLY1305, &*key).expect("the key has 32 bytes");
        Self {
            chaining_key,
            key,
            cipher: LessSafeKey::new(cipher),
            nonce: 0,
        }
    }

    /// Encrypts `data` in place, and returns the tag.
    pub fn encrypt(&mut self, associated_data: &[u8], data: &mut [u8]) -> [u8; TAG_SIZE] {
        let nonce = self.take_nonce();
        let tag = (self.cipher).seal_in_place_separate_tag(nonce, Aad::from(associated_data), data);
        let tag = tag.expect("a message has at most 65535 bytes");
        tag.as_ref().try_into().expect("a tag has 16 bytes")
    }

    /// Decrypts `data`, which ends with its tag, in place. Returns `None` if the tag is wrong.
    pub fn decrypt<'a>(&mut self, associated_data: &[u8], data: &'a mut [u8]) -> Option<&'a [u8]> {
        let nonce = self.take_nonce();
        let plaintext = (self.cipher).open_in_place(nonce, Aad::from(associated_data), data);
        Some(plaintext.ok()?)
    }

    fn derive_next(&self, input_key: &[u8]) -> Self {
        Self::new(expand_keys(&self.chaining_key, input_key))
    }

    /// Returns the next nonce, after rotating the key if it is used up.
    fn take_nonce(&mut self) -> Nonce {
        if self.nonce == KEY_ROTATION_NONCE {
            *self = self.derive_next(&*self.key);
        }
        let mut bytes = [0; 12];
        bytes[4..].copy_from_slice(&self.nonce.to_le_bytes());
        self.nonce += 1;
        Nonce::assume_unique_for_key(bytes)
    }
}

/// BOLT 8's `HKDF(salt, ikm)`.
fn expand_keys(salt: &[u8; 32], input_key: &[u8]) -> [Zeroizing<[u8; 32]>; 2] {
    struct TwoKeys;
    impl hkdf::KeyType for TwoKeys {
        fn len(&self) -> usize {
            64
        }
    }
    let mut keys = Zeroizing::new([[0; 32]; 2]);
    let pseudorandom_key = hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(input_key);
    (pseudorandom_key.expand(&[], TwoKeys))
        .and_then(|output| output.fill(keys.as_flattened_mut()))
        .expect("64 bytes are within HKDF's limit");
    keys.map(Zeroizing::new)
}

fn parse_key(act: u8, bytes: &[u8]) -> Result<Point, HandshakeError> {
    (bytes.try_into().ok())
        .and_then(|bytes| Point::from_compressed(bytes).ok())
        .ok_or(HandshakeError::InvalidKey { act })
}

/// Reads one act, and returns what follows its version.
async fn read_act<const BODY_SIZE: usize>(
    stream: &mut (impl AsyncRead + Unpin),
    act: u8,
) -> Result<[u8; BODY_SIZE], HandshakeError> {
    let mut buffer = [0; 1 + KEY_SIZE + 2 * TAG_SIZE];
    let result = stream.read_exact(&mut buffer[..=BODY_SIZE]).await;
    result.map_err(|source| HandshakeError::Io { act, source })?;
    match buffer[0] {
        VERSION => Ok(std::array::from_fn(|index| buffer[1 + index])),
        version => Err(HandshakeError::UnknownVersion { act, version }),
    }
}

async fn write_act(
    stream: &mut (impl AsyncWrite + Unpin),
    act: u8,
    body: &[u8],
) -> Result<(), HandshakeError> {
    let result = stream.write_all(&[&[VERSION], body].concat()).await;
    result.map_err(|source| HandshakeError::Io { act, source })
}

impl Drop for NodeKey {
    fn drop(&mut self) {
        self.secret.non_secure_erase();
    }
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "NodeKey({})", self.point.0)
    }
}

#[cfg(test)]
mod tests;
