//! Ledger access over bitcoind JSON-RPC.
