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
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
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
    // The operator may have moved the caller's files to the caller's host.
    if ["client.pem", "client-key.pem"]
        .iter()
        .all(|name| directory.join(name).exists())
    {
        load_certified_key(&directory, "client")?;
    }
    let key = SingleCertAndKey::from(load_certified_key(&directory, "server")?);
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .map_err(build_file_error(&directory, "server.pem"))?
        .with_client_cert_verifier(load_verifiers(&directory)?.0)
        .with_cert_resolver(Arc::new(key));
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, as on the links to the voters"
)]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

type Verifiers = (Arc<dyn ClientCertVerifier>, Arc<WebPkiServerVerifier>);

fn load_verifiers(directory: &Path) -> Result<Verifiers, GatewayError> {
    let load = || {
        let mut roots = RootCertStore::empty();
        for root in CertificateDer::pem_file_iter(directory.join("ca.pem"))? {
            roots.add(root?)?;
        }
        let roots = Arc::new(roots);
        Ok::<_, BoxedError>((
            WebPkiClientVerifier::builder_with_provider(roots.clone(), create_provider())
                .build()?,
            WebPkiServerVerifier::builder_with_provider(roots, create_provider()).build()?,
        ))
    };
    load().map_err(build_file_error(directory, "ca.pem"))
}

/// Loads the certificate and the key of `role`, and checks them as the other end of a handshake
/// will, whose errors name no file.
fn load_certified_key(directory: &Path, role: &str) -> Result<CertifiedKey, GatewayError> {
    let (name, key_name) = (format!("{role}.pem"), format!("{role}-key.pem"));
    let certificate = CertificateDer::from_pem_file(directory.join(&name))
        .map_err(build_file_error(directory, &name))?;
    let key = PrivateKeyDer::from_pem_file(directory.join(&key_name))
        .map_err(build_file_error(directory, &key_name))?;
    let ((clients, servers), now) = (load_verifiers(directory)?, UnixTime::now());
    let server_name = ServerName::try_from(SERVER_NAME).expect("SERVER_NAME is a DNS name");
    let verdict = match role {
        "client" => clients.verify_client_cert(&certificate, &[], now).map(drop),
        _ => servers
            .verify_server_cert(&certificate, &[], &server_name, &[], now)
            .map(drop),
    };
    verdict.map_err(build_file_error(directory, &format!("{name} or ca.pem")))?;
    CertifiedKey::from_der(vec![certificate], key, &create_provider())
        .map_err(build_file_error(directory, &key_name))
}

type BoxedError = Box<dyn std::error::Error>;

fn build_file_error<E: std::fmt::Display>(
    directory: &Path,
    name: &str,
) -> impl FnOnce(E) -> GatewayError {
    move |error| {
        GatewayError::from_file(directory)(io::Error::other(format!(
            "{name} is invalid: {error}; to get new credentials, delete the gateway's directory of credentials and restart it"
        )))
    }
}

/// Returns the TLS configuration of a caller, from a copy of the credentials directory.
pub fn build_client_tls_config(directory: &Path) -> Result<ClientTlsConfig, GatewayError> {
    load_certified_key(directory, "client")?;
    let read = |name: &str| {
        fs::read(directory.join(name)).map_err(GatewayError::from_file(&directory.join(name)))
    };
    Ok(ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(read("ca.pem")?))
        .identity(Identity::from_pem(
            read("client.pem")?,
            read("client-key.pem")?,
        ))
        .domain_name(SERVER_NAME))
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
