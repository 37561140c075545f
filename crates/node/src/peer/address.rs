//! `ID@HOST:PORT`, the form in which Lightning nodes publish their addresses.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use hex::FromHex;
use lnquorum_crypto::Point;

/// BOLT 1's port.
const DEFAULT_PORT: u16 = 9735;
const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;
/// The most characters of the input that an error repeats.
const MAX_QUOTED_LENGTH: usize = 80;

/// A node id and one of its addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerUri {
    /// A valid public key.
    pub peer_id: [u8; 33],
    /// Where the peer listens.
    pub address: PeerAddress,
}

/// Where a peer listens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerAddress {
    /// An IPv4 or IPv6 address.
    Ip(SocketAddr),
    /// A host name in lower case, which each dial resolves anew, and a port.
    Name(String, u16),
}

/// Why a text is not a node id or an address.
#[derive(Debug, thiserror::Error)]
#[error("expected {expected}, got {actual:?}")]
pub struct AddressError {
    expected: &'static str,
    actual: String,
}

impl AddressError {
    fn new(expected: &'static str, actual: &str) -> Self {
        let actual = actual.chars().take(MAX_QUOTED_LENGTH).collect();
        Self { expected, actual }
    }
}

/// Parses a node id, and ignores an address after it.
pub fn parse_peer_id(text: &str) -> Result<[u8; 33], AddressError> {
    let text = text.split('@').next().unwrap_or_default().trim();
    let peer_id = <[u8; 33]>::from_hex(text)
        .map_err(|_| AddressError::new("a node id of 66 hexadecimal digits", text))?;
    (Point::from_compressed(&peer_id).map(|_| peer_id))
        .map_err(|_| AddressError::new("a node id that is a public key", text))
}

impl FromStr for PeerUri {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let (peer_id, address) = (text.split_once('@'))
            .ok_or_else(|| AddressError::new("ID@HOST or ID@HOST:PORT", text))?;
        Ok(Self {
            peer_id: parse_peer_id(peer_id)?,
            address: address.parse()?,
        })
    }
}

impl FromStr for PeerAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let text = text.trim();
        let address = match text.parse::<IpAddr>() {
            Ok(ip) => Self::Ip((ip, DEFAULT_PORT).into()),
            Err(_) => parse_host_and_port(text)?,
        };
        match address {
            Self::Ip(address) if address.ip().is_unspecified() || address.ip().is_multicast() => {
                Err(AddressError::new("the IP address of one host", text))
            }
            address => Ok(address),
        }
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name(name, port) => write!(formatter, "{name}:{port}"),
        }
    }
}

fn parse_host_and_port(text: &str) -> Result<PeerAddress, AddressError> {
    let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
        Some((host, port)) => (
            host,
            (port.parse().ok().filter(|port| *port > 0))
                .ok_or_else(|| AddressError::new("a port from 1 to 65535", port))?,
        ),
        None => (text, DEFAULT_PORT),
    };
    if let Ok(address) = format!("{host}:{port}").parse() {
        return Ok(PeerAddress::Ip(address));
    }
    let name = host.to_ascii_lowercase();
    let labels = name.strip_suffix('.').unwrap_or(&name).split('.');
    let is_label = |label: &str| {
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && (label.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let last_label = labels.clone().next_back().unwrap_or_default();
    // The resolver would read a name that ends in a number as an abbreviated IPv4 address.
    let is_numeric = last_label.bytes().all(|byte| byte.is_ascii_digit());
    if name.len() > MAX_NAME_BYTES || is_numeric || !labels.clone().all(is_label) {
        let expected = "a host name, an IPv4 address or an IPv6 address in brackets";
        return Err(AddressError::new(expected, host));
    }
    if last_label == "onion" {
        return Err(AddressError::new("a host that needs no Tor proxy", host));
    }
    Ok(PeerAddress::Name(name, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER_ID: &str = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

    #[test]
    fn pasted_addresses_are_normalized() {
        for (text, expected) in [
            ("192.0.2.1:9736", "192.0.2.1:9736"),
            ("192.0.2.1\n", "192.0.2.1:9735"),
            ("[2001:DB8::1]:1", "[2001:db8::1]:1"),
            ("[2001:db8::1]", "[2001:db8::1]:9735"),
            ("2001:db8::1", "[2001:db8::1]:9735"),
            ("[fe80::1%2]:9735", "[fe80::1%2]:9735"),
            ("Node.Example.:65535", "node.example.:65535"),
            ("localhost", "localhost:9735"),
        ] {
            let uri: PeerUri = format!(" {}@{text}", PEER_ID.to_uppercase())
                .parse()
                .unwrap();
            assert_eq!(hex::encode(uri.peer_id), PEER_ID);
            assert_eq!(uri.address.to_string(), expected);
            assert_eq!(expected.parse::<PeerAddress>().unwrap(), uri.address);
        }
    }

    #[test]
    fn error_names_the_invalid_part() {
        let long_name = "a.".repeat(127) + "a";
        let addresses = [
            ("", "a host name"),
            (":9735", "a host name"),
            ("192.0.2.256", "a host name"),
            ("a b", "a host name"),
            ("a..b", "a host name"),
            ("[example]:1", "a host name"),
            ("http://example:1", "a host name"),
            (&long_name, "a host name"),
            ("example:", "a port"),
            ("example:0", "a port"),
            ("192.0.2.1:65536", "a port"),
            ("0.0.0.0:9735", "one host"),
            ("::", "one host"),
            ("abc.Onion.:9735", "Tor"),
        ];
        let uris = [
            (PEER_ID.to_string(), "ID@HOST"),
            (format!("{}@example", &PEER_ID[2..]), "66 hexadecimal"),
            (format!("05{}@example", &PEER_ID[2..]), "public key"),
        ];
        let addresses = addresses.map(|(text, expected)| (format!("{PEER_ID}@{text}"), expected));
        for (text, expected) in addresses.into_iter().chain(uris) {
            let error = text.parse::<PeerUri>().unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
