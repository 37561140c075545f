//! The encodings of earlier releases, whose bytes certificates and approvals sign.

pub(crate) mod allowance_table;
pub(crate) mod limits;
