//! Blocking links to running voters.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::{Cluster, Request, Response, VoterIndex};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_transport::{Connection, Endpoint};
use tokio::runtime::{Builder, Runtime};

use super::{Coordinator, ScriptError, VoterLinks};

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// One TLS connection to each voter, dialed on demand. Use it outside an async runtime.
pub struct TlsLinks {
    endpoint: Endpoint,
    voters: Vec<(Option<String>, PublicIdentity)>,
    connections: Vec<Option<Connection>>,
    next_id: u64,
    runtime: Runtime,
}

impl TlsLinks {
    /// Prepares links with the key and the voter addresses of `directory`.
    pub fn new(directory: &CoordinatorDirectory) -> Result<Self, ScriptError> {
        let identities = &directory.manifest.roster.voters;
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build();
        Ok(Self {
            endpoint: Endpoint::new(
                directory.identity.ed25519_seed(),
                identities.iter().map(|identity| identity.signing_key),
            ),
            voters: (directory.voter_addresses().into_iter())
                .zip(identities.iter().copied())
                .collect(),
            connections: identities.iter().map(|_| None).collect(),
            next_id: 0,
            runtime: runtime.map_err(ScriptError::from_reason)?,
        })
    }

    /// Makes one attempt. A failure drops the connection.
    fn exchange(&mut self, index: usize, request: &Request) -> Option<Response> {
        self.next_id += 1;
        let (id, connection) = (self.next_id, self.connections[index].take());
        let (address, identity) = &self.voters[index];
        let exchange = async {
            let mut connection = match connection {
                Some(connection) => connection,
                None => (self
                    .endpoint
                    .connect(address.as_deref()?, identity.signing_key)
                    .await)
                    .ok()?,
            };
            let frame = borsh::to_vec(&vec![(id, request)]).ok()?;
            connection.sender.send(&frame).await.ok()?;
            let frame = connection.receiver.receive().await.ok()?;
            let mut responses: Vec<(u64, Response)> = borsh::from_slice(&frame).ok()?;
            let (_, response) = responses
                .pop()
                .filter(|(response_id, _)| *response_id == id)?;
            Some((connection, response))
        };
        let (connection, response) = (self.runtime)
            .block_on(async { tokio::time::timeout(CALL_TIMEOUT, exchange).await })
            .ok()??;
        self.connections[index] = Some(connection);
        Some(response)
    }
}

impl VoterLinks for TlsLinks {
    fn call(&mut self, voter: VoterIndex, request: Request) -> Option<Response> {
        let index = usize::from(voter);
        // A connection from before the voter's restart fails once.
        let attempt_count = 1 + usize::from(self.connections[index].is_some());
        (0..attempt_count).find_map(|_| self.exchange(index, &request))
    }
}

impl Coordinator {
    /// Returns a coordinator that has the key of `directory`, and reaches its voters over TLS.
    pub fn connect(directory: &CoordinatorDirectory) -> Result<Self, ScriptError> {
        let cluster = Cluster::new(directory.manifest.clone()).map_err(ScriptError::from_reason)?;
        let links = TlsLinks::new(directory)?;
        Ok(Self::new(
            Arc::new(cluster),
            directory.identity.clone(),
            links,
            rand::random(),
        ))
    }
}
