//! Durable records and peer secret history.
