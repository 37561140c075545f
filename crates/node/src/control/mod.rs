//! The operator's control socket.
//!
//! It speaks one JSON object a line over loopback TCP. The first line of a client is the content
//! of the private token file; after that, requests may be pipelined and are answered in any order.

mod channel_details;
mod client;
pub(crate) mod closing;
mod handlers;
mod message;
mod opening;
mod payment_message;
mod server;

pub use channel_details::{ChannelDetails, HtlcStatus, HtlcSummary, RouteSummary};
pub use client::ControlClient;
pub(crate) use handlers::handle_request;
pub use message::*;
pub use opening::*;
pub use payment_message::*;
pub(crate) use server::{create_token, serve_clients};
