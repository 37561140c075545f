//! Mutually authenticated TLS links.
