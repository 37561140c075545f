//! The certificates with which the gateway and its callers authenticate each other.

use std::fs;
use std::io::Write;
use std::path::Path;

use lnquorum_setup::create_private_directory;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};
use tonic::transport::{Certificate, ClientTlsConfig, Identity, ServerTlsConfig};

use crate::GatewayError;

/// The subdirectory of the node's directory that holds the certificates and their keys.
pub const CREDENTIALS_DIRECTORY: &str = "gateway";

/// The name in the server's certificate, whatever its address.
const SERVER_NAME: &str = "localhost";

/// Loads the server's credentials from the node's directory, and creates them at the first start.
pub(crate) fn load_server_tls_config(
    node_directory: &Path,
) -> Result<ServerTlsConfig, GatewayError> {
    let directory = node_directory.join(CREDENTIALS_DIRECTORY);
    if !directory.exists() {
        // The rename makes the set appear whole or not at all.
        let staging = directory.with_extension("new");
        create_private_directory(&staging)?;
        create_credentials(&staging)?;
        fs::rename(&staging, &directory).map_err(GatewayError::from_file(&directory))?;
    }
    let (authority, identity) = read_credentials(&directory, "server")?;
    Ok(ServerTlsConfig::new()
        .client_ca_root(authority)
        .identity(identity))
}

/// Returns the TLS configuration of a caller, from a copy of the credentials directory.
pub fn build_client_tls_config(directory: &Path) -> Result<ClientTlsConfig, GatewayError> {
    let (authority, identity) = read_credentials(directory, "client")?;
    Ok(ClientTlsConfig::new()
        .ca_certificate(authority)
        .identity(identity)
        .domain_name(SERVER_NAME))
}

fn read_credentials(directory: &Path, role: &str) -> Result<(Certificate, Identity), GatewayError> {
    let read = |name: &str| {
        fs::read(directory.join(name)).map_err(GatewayError::from_file(&directory.join(name)))
    };
    Ok((
        Certificate::from_pem(read("ca.pem")?),
        Identity::from_pem(
            read(&format!("{role}.pem"))?,
            read(&format!("{role}-key.pem"))?,
        ),
    ))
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
