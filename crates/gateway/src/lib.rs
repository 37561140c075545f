//! The client API over gRPC.
