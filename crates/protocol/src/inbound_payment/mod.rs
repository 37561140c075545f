//! The rules that make all parts of a received payment end alike. See "Inbound payment records" in `docs/protocol.md`.
//!
//! | Rule | Where |
//! |---|---|
//! | decide | [`crate::InboundPayment`], in a step on [`crate::PAYMENT_SLOT`] |
//! | hold | [`PartHolds`] |
//! | publish and use | [`Settlement`] |

mod holds;
mod settlement;

pub use holds::*;
pub use settlement::*;
