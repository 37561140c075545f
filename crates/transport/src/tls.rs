//! rustls configuration: TLS 1.3 only, raw Ed25519 keys on both sides, no resumption.

use std::fmt;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use zeroize::Zeroizing;

use crate::PeerKey;

const ALPN_PROTOCOL: &[u8] = b"lnquorum/1";
/// The DER that precedes the 32 key bytes in the encodings of RFC 8410.
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const STATIC_CONFIG: &str = "ring supports TLS 1.3 and every 32-byte Ed25519 seed";

/// One process's TLS key.
pub(crate) struct TlsIdentity {
    pub(crate) public_key: PeerKey,
    certified_key: Arc<CertifiedKey>,
    provider: Arc<CryptoProvider>,
}

impl TlsIdentity {
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, but neither do the keys that it protects"
    )]
    pub(crate) fn new(seed: &[u8; 32]) -> Self {
        let pkcs8 = Zeroizing::new([PKCS8_PREFIX, seed].concat());
        let key = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(pkcs8.as_slice()))
            .expect(STATIC_CONFIG);
        let spki = key.public_key().expect(STATIC_CONFIG).to_vec();
        Self {
            public_key: parse_public_key(&spki).expect(STATIC_CONFIG),
            certified_key: Arc::new(CertifiedKey::new(vec![spki.into()], key)),
            provider: Arc::new(ring::default_provider()),
        }
    }

    /// Builds the configuration of a dialer that asks `is_allowed` about the listener's key.
    pub(crate) fn build_client_config(
        &self,
        is_allowed: impl Fn(&PeerKey) -> bool + Send + Sync + 'static,
    ) -> Arc<ClientConfig> {
        let resolver = AlwaysResolvesClientRawPublicKeys::new(self.certified_key.clone());
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(STATIC_CONFIG)
            .dangerous()
            .with_custom_certificate_verifier(self.build_verifier(is_allowed))
            .with_client_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Arc::new(config)
    }

    /// Builds the configuration of a listener that asks `is_allowed` in every handshake.
    pub(crate) fn build_server_config(
        &self,
        is_allowed: impl Fn(&PeerKey) -> bool + Send + Sync + 'static,
    ) -> Arc<ServerConfig> {
        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.certified_key.clone());
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(STATIC_CONFIG)
            .with_client_cert_verifier(self.build_verifier(is_allowed))
            .with_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        // A resumed session would skip the verifier.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }

    fn build_verifier(
        &self,
        is_allowed: impl Fn(&PeerKey) -> bool + Send + Sync + 'static,
    ) -> Arc<PinnedKeyVerifier> {
        Arc::new(PinnedKeyVerifier {
            is_allowed: Box::new(is_allowed),
            provider: self.provider.clone(),
        })
    }
}

/// Extracts the key from an Ed25519 `SubjectPublicKeyInfo`.
pub(crate) fn parse_public_key(spki: &[u8]) -> Option<PeerKey> {
    spki.strip_prefix(SPKI_PREFIX)?.try_into().ok()
}

struct PinnedKeyVerifier {
    is_allowed: Box<dyn Fn(&PeerKey) -> bool + Send + Sync>,
    provider: Arc<CryptoProvider>,
}

impl PinnedKeyVerifier {
    fn check_key(&self, spki: &[u8]) -> Result<(), Error> {
        match parse_public_key(spki) {
            Some(key) if (self.is_allowed)(&key) => Ok(()),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

impl fmt::Debug for PinnedKeyVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PinnedKeyVerifier")
    }
}

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! impl_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _spki: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            spki: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &spki[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        spki: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(spki)
            .map(|()| ServerCertVerified::assertion())
    }

    impl_signature_methods!();
}

impl ClientCertVerifier for PinnedKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        spki: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(spki)
            .map(|()| ClientCertVerified::assertion())
    }

    impl_signature_methods!();
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    async fn complete_handshake(client: &TlsIdentity, allowed_key: PeerKey) -> bool {
        let server = TlsIdentity::new(&[1; 32]);
        let (client_io, server_io) = tokio::io::duplex(1 << 16);
        let connector = TlsConnector::from(client.build_client_config(|_| true));
        let acceptor = TlsAcceptor::from(server.build_server_config(move |k| *k == allowed_key));
        let name = ServerName::try_from("lnquorum").unwrap();
        let (_, accepted) = tokio::join!(
            connector.connect(name, client_io),
            acceptor.accept(server_io)
        );
        accepted.is_ok()
    }

    #[tokio::test]
    async fn allowed_public_key_needs_its_private_key() {
        let owner = TlsIdentity::new(&[2; 32]);
        assert!(complete_handshake(&owner, owner.public_key).await);

        let mut other = TlsIdentity::new(&[3; 32]);
        let signing_key = other.certified_key.key.clone();
        other.certified_key = Arc::new(CertifiedKey::new(
            owner.certified_key.cert.clone(),
            signing_key,
        ));
        assert!(!complete_handshake(&other, owner.public_key).await);
    }
}
