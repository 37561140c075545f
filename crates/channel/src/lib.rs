//! Simple taproot channel keys, scripts, transactions and BOLT 2 messages.
