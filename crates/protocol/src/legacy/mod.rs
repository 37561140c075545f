//! The rules of earlier releases, and their encodings, whose bytes certificates and approvals sign.

pub(crate) mod allowance;
pub(crate) mod allowance_table;
pub(crate) mod dust;
pub(crate) mod fee_lock;
pub(crate) mod inbound_payment;
pub(crate) mod limits;
pub(crate) mod rule_set;
pub(crate) mod share_assignment;
pub(crate) mod table_backing;
