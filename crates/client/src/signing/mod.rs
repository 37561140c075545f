//! Threshold signing, and the outputs of certified states.

pub(crate) mod nonce_pool;
pub(crate) mod nonces;
pub(crate) mod outputs;
pub(crate) mod session;
pub(crate) mod signer_selection;
pub(crate) mod statements;
pub(crate) mod vote_lock;
