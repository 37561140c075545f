//! Threshold cryptography: group keys, key slots, per-commitment secrets, FROST and nested MuSig2.
//!
//! Everything here is a pure function: no I/O, no clock, and randomness is an argument. The rules
//! on *when* a share may leave a device belong to the protocol crate.
//!
//! | Task | Start at |
//! |---|---|
//! | authenticate votes | [`IdentityKey`], [`Attestation`] |
//! | set up a cluster | [`Threshold`], [`KeyGeneration`], [`GroupKeys`] |
//! | rotate the keys | [`Carrier`], [`CarriedSecret`] |
//! | channel and wallet keys | [`SlotKeys`], [`SharedKey`] |
//! | revocation secrets | [`TermList`] |
//! | sign a new message | [`SigningJob`], [`GroupKeys::sign_share`], [`ShareCombiner`] |
//! | sign our own commitment | [`CommitmentSession`] |
//! | verify many signatures | [`SignatureBatch`] |
//! | release outputs with votes | [`VoteLockKeys`], [`LockedOutput`] |

mod attestation;
mod batch;
mod carry;
mod combiner;
mod commitment;
mod curve;
mod encryption;
mod error;
mod group_keys;
mod hash;
mod identity;
mod index_set;
mod key_generation;
mod legacy;
mod musig;
mod nonce;
mod point;
mod scalar;
mod schnorr;
mod shamir;
mod signing;
mod signing_key;
mod slot;
mod template;
mod terms;
mod threshold;
#[cfg(test)]
mod vectors;
mod vote_lock;

pub use attestation::{Attestation, AttestationVerifier};
pub use batch::SignatureBatch;
pub use carry::{
    CarriedSecret, CarriedSecrets, Carrier, CarryTarget, CorrectionShare, MaskKey, SecretId,
};
pub use combiner::{JobShares, JobSignature, ShareCombiner, SignerResponse};
pub use commitment::CommitmentSession;
pub use curve::uses_vector_arithmetic;
pub use encryption::{DataCipher, EncryptedSecret};
pub use error::CryptoError;
pub use group_keys::{GroupCommitments, GroupKeys};
pub use hash::{Digest, hash_tagged};
pub use identity::{IdentityKey, PublicIdentity, Signature};
pub use index_set::{DeviceSet, VoterSet};
pub use key_generation::{GroupContribution, KeyGeneration, generate_local_group_keys};
pub use legacy::{Endorsement, EndorsementShare, SharePoints, assemble_shared_secret};
pub use musig::{MusigContext, PartialSignature};
pub use nonce::{AggregateNonce, PublicNonce, SecretNonce};
pub use point::Point;
pub use schnorr::{SchnorrSignature, SignatureShare};
pub use shamir::{SharedKey, interpolate_public_key};
pub use signing::{SigningJob, SigningMode};
pub use signing_key::{Derivation, SigningKey, TaprootTweak};
pub use slot::{KeyKind, KeyLabel, SlotKeys, SlotPublicKeys, SlotSharePoints};
pub use template::SignatureTemplate;
pub use terms::{AssembledSecret, PointId, TermEntry, TermList, TermPoints, Terms};
pub use threshold::{Threshold, ThresholdError};
pub use vote_lock::{LockedOutput, MaskedShare, OpenedOutput, VoteLockKeys, VoteMasks};
