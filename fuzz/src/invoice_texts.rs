//! BOLT 11 invoices, with their checksums recomputed so that mutations reach the fields.

use std::time::Duration;

use bitcoin::Network;
use bitcoin::bech32::{Bech32, Fe32, Fe32IterExt, Hrp};
use bitcoin::hashes::{Hash, sha256};
use lnquorum_channel::invoice::{
    DecodedInvoice, InvoiceBuilder, PaymentSecret, RouteHint, get_currency,
};
use lnquorum_channel::wire::NodeKey;
use lnquorum_node::control::Hop;

const CHECKSUM_LENGTH: usize = 6;

pub fn parse_invoice(text: &str) -> Option<()> {
    let _ = DecodedInvoice::parse(text, Network::Regtest);
    let (prefix, data) = text.rsplit_once('1')?;
    let mut values = Vec::from_iter(data.chars().filter_map(|char| Fe32::from_char(char).ok()));
    values.truncate(values.len().saturating_sub(CHECKSUM_LENGTH));
    let prefix = Hrp::parse(prefix).ok()?;
    let repaired = String::from_iter(values.into_iter().with_checksum::<Bech32>(&prefix).chars());
    let invoice = DecodedInvoice::parse(&repaired, Network::Regtest).ok()?;
    assert_eq!(
        DecodedInvoice::parse(&invoice.text, Network::Regtest).as_ref(),
        Ok(&invoice)
    );
    for hop in invoice
        .route_hints
        .iter()
        .flat_map(|hint| &hint.0)
        .map(Hop::from)
    {
        assert_eq!(hop.to_string().parse(), Ok(hop));
    }
    Some(())
}

pub fn build_seed() -> String {
    let key = NodeKey::from_hash(&[1; 32]);
    let hop: Hop = format!("{}/1x2x3", key.get_node_id().0).parse().unwrap();
    let invoice = InvoiceBuilder::new(get_currency(Network::Regtest))
        .description("tea".into())
        .payment_hash(sha256::Hash::from_byte_array([2; 32]))
        .payment_secret(PaymentSecret([3; 32]))
        .duration_since_epoch(Duration::from_secs(1))
        .min_final_cltv_expiry_delta(40)
        .amount_milli_satoshis(7_001)
        .private_route(RouteHint(vec![hop.into()]))
        .build_signed(|hash| key.sign_invoice(hash));
    let text = invoice.unwrap().to_string();
    assert!(parse_invoice(&text).is_some());
    text
}
