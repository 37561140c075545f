//! Threshold cryptography: group keys, key slots, weighted terms, FROST and nested MuSig2.

mod point;

pub use point::Point;
