//! The certificates with which the gateway and its callers authenticate each other.

use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use lnquorum_setup::create_private_directory;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{RootCertStore, ServerConfig};
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use crate::GatewayError;

/// The subdirectory of the node's directory that holds the certificates and their keys.
pub const CREDENTIALS_DIRECTORY: &str = "gateway";

/// The name in the server's certificate, whatever its address.
const SERVER_NAME: &str = "localhost";

/// Loads the server's credentials from the node's directory, and creates them at the first start.
pub(crate) fn load_tls_acceptor(node_directory: &Path) -> Result<TlsAcceptor, GatewayError> {
    let directory = node_directory.join(CREDENTIALS_DIRECTORY);
    if !directory.exists() {
        // The rename makes the set appear whole or not at all.
        let staging = directory.with_extension("new");
        create_private_directory(&staging)?;
        create_credentials(&staging)?;
        fs::rename(&staging, &directory).map_err(GatewayError::from_file(&directory))?;
    }
    let build_error = |error| GatewayError::from_file(&directory)(io::Error::other(error));
    let config =
        build_server_config(read_credentials(&directory, "server")?).map_err(build_error)?;
    Ok(Arc::new(config).into())
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, as on the links to the voters"
)]
fn build_server_config(
    [authority, certificate, key]: [Vec<u8>; 3],
) -> Result<ServerConfig, Box<dyn std::error::Error + Send + Sync>> {
    let (mut roots, provider) = (RootCertStore::empty(), Arc::new(ring::default_provider()));
    for root in CertificateDer::pem_slice_iter(&authority) {
        roots.add(root?)?;
    }
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    let chain = CertificateDer::pem_slice_iter(&certificate).collect::<Result<_, _>>()?;
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(&key)?)?;
    config.alpn_protocols = vec![b"h2".into()];
    Ok(config)
}

/// Returns the TLS configuration of a caller, from a copy of the credentials directory.
pub fn build_client_tls_config(directory: &Path) -> Result<ClientTlsConfig, GatewayError> {
    let [authority, certificate, key] = read_credentials(directory, "client")?;
    Ok(ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(authority))
        .identity(Identity::from_pem(certificate, key))
        .domain_name(SERVER_NAME))
}

/// Returns the authority's certificate, and the certificate and the key of `role`, in PEM.
fn read_credentials(directory: &Path, role: &str) -> Result<[Vec<u8>; 3], GatewayError> {
    let read = |name: &str| {
        fs::read(directory.join(name)).map_err(GatewayError::from_file(&directory.join(name)))
    };
    Ok([
        read("ca.pem")?,
        read(&format!("{role}.pem"))?,
        read(&format!("{role}-key.pem"))?,
    ])
}

/// Issues one server and one client certificate. The authority's key is then discarded.
fn create_credentials(directory: &Path) -> Result<(), GatewayError> {
    let write = |name: &str, content: String| {
        let path = directory.join(name);
        let mut options = fs::OpenOptions::new();
        let file = std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600)
            .create(true)
            .write(true)
            .truncate(true)
            .open(&path);
        file.and_then(|mut file| {
            file.write_all(content.as_bytes())
                .and_then(|()| file.sync_all())
        })
        .map_err(GatewayError::from_file(&path))
    };
    let build_parameters = |common_name: &str| {
        let mut parameters = CertificateParams::new([SERVER_NAME.to_owned()])?;
        parameters.distinguished_name.push(
            DnType::CommonName,
            format!("lnquorum gateway {common_name}"),
        );
        Ok::<_, rcgen::Error>(parameters)
    };
    let (mut authority, authority_key) = (build_parameters("authority")?, KeyPair::generate()?);
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    write("ca.pem", authority.self_signed(&authority_key)?.pem())?;
    let issuer = Issuer::new(authority, authority_key);
    for (role, purpose) in [
        ("server", ExtendedKeyUsagePurpose::ServerAuth),
        ("client", ExtendedKeyUsagePurpose::ClientAuth),
    ] {
        let (mut parameters, key) = (build_parameters(role)?, KeyPair::generate()?);
        parameters.extended_key_usages.push(purpose);
        write(
            &format!("{role}.pem"),
            parameters.signed_by(&key, &issuer)?.pem(),
        )?;
        write(&format!("{role}-key.pem"), key.serialize_pem())?;
    }
    Ok(())
}
