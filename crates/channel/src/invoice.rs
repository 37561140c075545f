//! BOLT 11 invoices, as people paste them. The node and the consoles share this parser.

use bitcoin::Network;
use bitcoin::hashes::Hash;
use lightning_invoice::{
    Bolt11Invoice, Bolt11InvoiceDescriptionRef, Currency, MAX_LENGTH, RawTaggedField,
};
pub use lightning_invoice::{InvoiceBuilder, PaymentSecret, RouteHint, RouteHintHop, RoutingFees};
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

/// The default fee limit is the amount divided by this, and at least [`MIN_DEFAULT_FEE_LIMIT_MSAT`].
const DEFAULT_FEE_DIVISOR: u64 = 100;
const MIN_DEFAULT_FEE_LIMIT_MSAT: u64 = 5_000;

/// An invoice with a valid signature.
#[derive(Clone, Debug, PartialEq)]
pub struct DecodedInvoice {
    /// The invoice in lower case, without a prefix or whitespace.
    pub text: String,
    /// The node id that has signed it.
    pub payee_id: [u8; 33],
    /// The hash to pay.
    pub payment_hash: [u8; 32],
    /// What the payer repeats in the last hop's payload, so that no forwarding node can pose as the payer.
    pub payment_secret: [u8; 32],
    /// Data that the payer repeats likewise.
    pub payment_metadata: Option<Vec<u8>>,
    /// `None` lets the payer choose.
    pub amount_msat: Option<u64>,
    /// The payee's text, which is untrusted.
    pub description: InvoiceDescription,
    /// The Unix time from which it must not be paid.
    pub expires_at_s: u64,
    /// The least number of blocks until the expiry of the last HTLC.
    pub min_final_expiry_blocks: u64,
    /// Whether the payee accepts several parts.
    pub allows_parts: bool,
    /// Paths to the payee, each in the order of forwarding.
    pub route_hints: Vec<RouteHint>,
}

/// What an invoice is for.
#[derive(Clone, Debug, PartialEq)]
pub enum InvoiceDescription {
    /// The field `d`.
    Text(String),
    /// The field `h`: the SHA-256 hash of a text that the invoice lacks.
    Hash([u8; 32]),
}

/// Why an invoice cannot be paid.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum InvoiceError {
    /// The text is no BOLT 11 invoice, or its signature is wrong.
    #[error("invalid invoice: {0}")]
    Invalid(String),
    /// The invoice is for another chain.
    #[error("the invoice is for the network {actual}, but this cluster is on {expected}")]
    WrongNetwork {
        /// The cluster's network.
        expected: Network,
        /// The invoice's network.
        actual: String,
    },
    /// The payee no longer accepts it.
    #[error("the invoice expired {age_s} s ago; ask the payee for a new one")]
    Expired {
        /// The time since its expiry.
        age_s: u64,
    },
    /// Neither the invoice nor the payer names an amount.
    #[error("the invoice has no amount; pass --amount-msat")]
    MissingAmount,
    /// The payer names another amount than the invoice.
    #[error("amount_msat is {actual}, but the invoice is for {expected} msat")]
    WrongAmount {
        /// The invoice's amount.
        expected: u64,
        /// The payer's amount.
        actual: u64,
    },
}

impl DecodedInvoice {
    /// Parses an invoice for `network`. It can be in either case, contain whitespace, and be a
    /// `lightning:` URI or the parameter `lightning` of a `bitcoin:` URI.
    pub fn parse(pasted_text: &str, network: Network) -> Result<Self, InvoiceError> {
        let text = extract_invoice_text(pasted_text)?;
        let invoice: Bolt11Invoice = (text.parse())
            .map_err(|error| InvoiceError::Invalid(format!("{error}; is it complete?")))?;
        check_field_lengths(&invoice)?;
        check_encoding(&invoice, &text)?;
        if invoice.currency() != get_currency(network) {
            let actual = match invoice.currency() {
                Currency::Simnet => "simnet".into(),
                _ => invoice.network().to_string(),
            };
            let expected = network;
            return Err(InvoiceError::WrongNetwork { expected, actual });
        }
        let created_at_s = invoice.duration_since_epoch().as_secs();
        Ok(Self {
            text,
            payee_id: invoice.get_payee_pub_key().serialize(),
            payment_hash: invoice.payment_hash().to_byte_array(),
            payment_secret: invoice.payment_secret().0,
            payment_metadata: invoice.payment_metadata().cloned(),
            amount_msat: (invoice.amount_milli_satoshis()).filter(|&amount_msat| amount_msat > 0),
            description: match invoice.description() {
                Bolt11InvoiceDescriptionRef::Direct(text) => {
                    let text = &text.as_inner().0;
                    check_description(text, true).map_err(InvoiceError::Invalid)?;
                    InvoiceDescription::Text(text.clone())
                }
                Bolt11InvoiceDescriptionRef::Hash(hash) => {
                    InvoiceDescription::Hash(hash.0.to_byte_array())
                }
            },
            expires_at_s: created_at_s.saturating_add(invoice.expiry_time().as_secs()),
            min_final_expiry_blocks: invoice.min_final_cltv_expiry_delta(),
            allows_parts: (invoice.features()).is_some_and(|bits| bits.supports_basic_mpp()),
            route_hints: invoice.route_hints(),
        })
    }

    /// Requires that the invoice is still valid at `now_s`.
    pub fn check_expiry(&self, now_s: u64) -> Result<(), InvoiceError> {
        (now_s.checked_sub(self.expires_at_s))
            .map_or(Ok(()), |age_s| Err(InvoiceError::Expired { age_s }))
    }

    /// Returns the amount to pay. The payer's `amount_msat` must equal the invoice's, if both exist.
    pub fn select_amount_msat(&self, amount_msat: Option<u64>) -> Result<u64, InvoiceError> {
        match (self.amount_msat, amount_msat) {
            (Some(expected), Some(actual)) if expected != actual => {
                Err(InvoiceError::WrongAmount { expected, actual })
            }
            (own, other) => own.or(other).ok_or(InvoiceError::MissingAmount),
        }
    }
}

/// Returns what routing `amount_msat` may cost unless the payer says otherwise: 1%, and at least 5 sat.
pub fn compute_default_fee_limit_msat(amount_msat: u64) -> u64 {
    (amount_msat / DEFAULT_FEE_DIVISOR).max(MIN_DEFAULT_FEE_LIMIT_MSAT)
}

/// Returns the currency of invoices on `network`. All test networks other than signet and regtest share one.
pub fn get_currency(network: Network) -> Currency {
    match network {
        Network::Bitcoin => Currency::Bitcoin,
        Network::Signet => Currency::Signet,
        Network::Regtest => Currency::Regtest,
        _ => Currency::BitcoinTestnet,
    }
}

/// Requires that `text` has no character that BOLT 1 excludes. A reader `allows_unassigned` ones, which a
/// later Unicode version may have assigned.
pub fn check_description(text: &str, allows_unassigned: bool) -> Result<(), String> {
    use GeneralCategory::*;
    let is_excluded = |char: &char| match char.general_category() {
        Control | Format | PrivateUse | LineSeparator | ParagraphSeparator => true,
        Unassigned => !allows_unassigned,
        _ => false,
    };
    text.chars().find(is_excluded).map_or(Ok(()), |char| {
        Err(format!(
            "the description has the character U+{:04X}; BOLT 11 allows no line break, and no control, format, private or unassigned character",
            u32::from(char)
        ))
    })
}

/// The library verifies the signature on its own encoding of the fields, so for any other `text` it recovers
/// a wrong payee.
fn check_encoding(invoice: &Bolt11Invoice, text: &str) -> Result<(), InvoiceError> {
    (invoice.to_string() == text)
        .then_some(())
        .ok_or_else(|| InvoiceError::Invalid("a field has leading zeros or nonzero padding".into()))
}

/// BOLT 11 refuses a field `p`, `h`, `s` or `n` of another length, which the library skips.
fn check_field_lengths(invoice: &Bolt11Invoice) -> Result<(), InvoiceError> {
    let signed = invoice.clone().into_signed_raw();
    for field in &signed.raw_invoice().data.tagged_fields {
        if let RawTaggedField::UnknownSemantics(data) = field
            && let Some(tag @ ('p' | 'h' | 's' | 'n')) = data.first().map(|tag| tag.to_char())
        {
            return Err(InvoiceError::Invalid(format!(
                "its field `{tag}` has a wrong length"
            )));
        }
    }
    Ok(())
}

fn extract_invoice_text(pasted_text: &str) -> Result<String, InvoiceError> {
    let build_error = |cause: &str| Err(InvoiceError::Invalid(cause.into()));
    // Editors and chat programs add a byte order mark and zero-width spaces.
    let is_ignored = |char: char| char.is_whitespace() || matches!(char, '\u{feff}' | '\u{200b}');
    let compact_text = pasted_text.replace(is_ignored, "");
    let compact_text = compact_text.trim_matches(['"', '\'', '<', '>', '`']);
    let lower_text = compact_text.to_ascii_lowercase();
    // Another parameter of a `bitcoin:` URI can contain `lightning:`.
    let start = ["?lightning=", "&lightning=", "lightning://", "lightning:"]
        .iter()
        .find_map(|marker| Some(lower_text.find(marker)? + marker.len()))
        .unwrap_or(0);
    let text = compact_text[start..].split('&').next().unwrap_or_default();
    let lower_text = text.to_ascii_lowercase();
    if text.len() > MAX_LENGTH {
        build_error(&format!("expected at most {MAX_LENGTH} characters"))
    } else if lower_text.starts_with("lnurl1") || lower_text.starts_with("lno1") {
        build_error("expected BOLT 11, got an LNURL or a BOLT 12 offer")
    } else if !lower_text.starts_with("ln") {
        build_error("expected a text that starts with `ln` or `lightning:`")
    } else if text != lower_text && text != text.to_ascii_uppercase() {
        build_error("expected only lower case or only upper case")
    } else {
        Ok(lower_text)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bitcoin::bech32::{Bech32, Fe32, Fe32IterExt, Hrp};
    use bitcoin::hashes::sha256;
    use bitcoin::secp256k1::{Secp256k1, SecretKey};

    use super::*;

    fn build_invoice(network: Network) -> String {
        build_described_invoice(network, "tea")
    }

    fn build_described_invoice(network: Network, description: &str) -> String {
        let key = SecretKey::from_slice(&[1; 32]).unwrap();
        InvoiceBuilder::new(get_currency(network))
            .description(description.into())
            .payment_hash(sha256::Hash::from_byte_array([2; 32]))
            .payment_secret(PaymentSecret([3; 32]))
            .duration_since_epoch(Duration::from_secs(1_000))
            .min_final_cltv_expiry_delta(40)
            .amount_milli_satoshis(7_001)
            .build_signed(|message| Secp256k1::new().sign_ecdsa_recoverable(message, &key))
            .unwrap()
            .to_string()
    }

    #[test]
    fn pasted_forms_decode_like_the_plain_invoice() {
        let text = build_invoice(Network::Regtest);
        let expected = DecodedInvoice::parse(&text, Network::Regtest).unwrap();
        assert_eq!(expected.description, InvoiceDescription::Text("tea".into()));
        let (upper_text, (head, tail)) = (text.to_uppercase(), text.split_at(70));
        for pasted_text in [
            format!("LIGHTNING:{upper_text}"),
            format!("lightning:{upper_text}"),
            format!(" Lightning://{text}\r\n"),
            format!("\u{feff}\"{head}\n  {tail}\"\u{a0}"),
            format!("bitcoin:bcrt1q?amount=1&lightning={upper_text}&label=Tea"),
            format!("bitcoin:bcrt1q?message=by%20lightning:%20tea&lightning={text}"),
        ] {
            let actual = DecodedInvoice::parse(&pasted_text, Network::Regtest);
            assert_eq!(actual.as_ref(), Ok(&expected), "{pasted_text}");
        }
        let mixed_text = format!("{}{tail}", head.to_uppercase());
        for invalid_text in ["", "lightning:", "lné1", head, &mixed_text] {
            let result = DecodedInvoice::parse(invalid_text, Network::Regtest);
            assert!(matches!(result, Err(InvoiceError::Invalid(_))));
        }
    }

    #[test]
    fn description_has_only_the_characters_of_bolt_1() {
        let parse_description = |text: &str| {
            let invoice_text = build_described_invoice(Network::Regtest, text);
            DecodedInvoice::parse(&invoice_text, Network::Regtest).is_ok()
        };
        for (text, is_readable, is_writable) in [
            ("\"ナンセンス\"\u{a0}e\u{301} ☕", true, true),
            ("\u{378}", true, false),
            ("a\nb", false, false),
            ("\u{9b}2K", false, false),
            ("\u{202e}", false, false),
            ("\u{2028}", false, false),
            ("\u{e000}", false, false),
        ] {
            assert_eq!(parse_description(text), is_readable, "{text:?}");
            assert_eq!(check_description(text, false).is_ok(), is_writable);
        }
    }

    #[test]
    fn text_that_differs_from_the_verified_encoding_is_refused() {
        let text = build_invoice(Network::Regtest);
        let (_, data) = text[..text.len() - 6].rsplit_once('1').unwrap();
        let values = data.chars().map(|char| Fe32::from_char(char).unwrap());
        let prefix = Hrp::parse("lnbcrt070010p").unwrap();
        let text = String::from_iter(values.with_checksum::<Bech32>(&prefix).chars());
        let error = DecodedInvoice::parse(&text, Network::Regtest).unwrap_err();
        assert!(error.to_string().contains("leading zeros"), "{error}");
    }

    #[test]
    #[ignore = "needs LNQUORUM_BOLT11_PATH: the file 11-payment-encoding.md of the BOLTs' repository"]
    fn examples_of_bolt_11_decode_and_its_invalid_ones_do_not() {
        let text = std::fs::read_to_string(std::env::var("LNQUORUM_BOLT11_PATH").unwrap()).unwrap();
        let (_, examples) = text.split_once("\n# Examples\n").unwrap();
        let (valid, invalid) = examples.split_once("\n# Examples of Invalid").unwrap();
        let (mut wrong_titles, mut count) = (Vec::new(), 0);
        for (section, is_valid) in [(valid, true), (invalid, false)] {
            for example in section.split("\n> #").skip(1) {
                let (title, rest) = example.split_once("\n> ").unwrap();
                let invoice_text = rest.lines().next().unwrap();
                let network = if invoice_text.starts_with("lntb") {
                    Network::Testnet
                } else {
                    Network::Bitcoin
                };
                let result = DecodedInvoice::parse(invoice_text, network);
                // The breakdown of an example, or its title, has the hash and the description.
                let has_fields = |invoice: &DecodedInvoice| {
                    valid.contains(&hex::encode(invoice.payment_hash))
                        && match &invoice.description {
                            InvoiceDescription::Text(text) => {
                                valid.contains(&text.replace('"', "\\\""))
                            }
                            InvoiceDescription::Hash(_) => true,
                        }
                };
                if result.is_ok() != is_valid || !result.iter().all(has_fields) {
                    wrong_titles.push((title, result.err()));
                }
                count += 1;
            }
        }
        assert!(
            count >= 26 && wrong_titles.is_empty(),
            "{count} examples: {wrong_titles:#?}"
        );
    }

    #[test]
    fn network_expiry_and_amount_are_checked() {
        let text = build_invoice(Network::Testnet4);
        let error = DecodedInvoice::parse(&text, Network::Bitcoin).unwrap_err();
        assert_eq!(
            error.to_string(),
            "the invoice is for the network testnet, but this cluster is on bitcoin"
        );
        let invoice = DecodedInvoice::parse(&text, Network::Testnet4).unwrap();
        assert_eq!(invoice.check_expiry(4_599), Ok(()));
        assert!(invoice.check_expiry(4_600).is_err());
        assert_eq!(invoice.select_amount_msat(None), Ok(7_001));
        assert!(invoice.select_amount_msat(Some(7_000)).is_err());
    }
}
