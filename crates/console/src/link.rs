//! A connection to one voter that carries one request at a time.

use std::fmt::Display;
use std::time::Duration;

use lnquorum_crypto::{IdentityKey, PublicIdentity};
use lnquorum_protocol::{Refusal, Request, Response, VoterStatus};
use lnquorum_transport::{Connection, Endpoint};
use tokio::time::timeout;

use crate::AdminError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// An authenticated connection to one voter.
pub struct VoterConnection {
    connection: Connection,
    next_id: u64,
}

impl VoterConnection {
    /// Connects as `identity` to the voter that has `voter_key` and listens on `address`.
    pub async fn connect(
        identity: &IdentityKey,
        voter_key: &PublicIdentity,
        address: &str,
    ) -> Result<Self, AdminError> {
        let endpoint = Endpoint::new(identity.ed25519_seed(), [voter_key.signing_key]);
        let build_error = |reason: &dyn Display| {
            AdminError::Unavailable(format!("cannot connect to {address}: {reason}"))
        };
        let connection = timeout(
            CONNECT_TIMEOUT,
            endpoint.connect(address, voter_key.signing_key),
        )
        .await
        .map_err(|error| build_error(&error))?
        .map_err(|error| build_error(&error))?;
        Ok(Self {
            connection,
            next_id: 0,
        })
    }

    /// Sends `request` and returns the response. A refusal is an error.
    pub async fn send_request(&mut self, request: Request) -> Result<Response, AdminError> {
        self.next_id += 1;
        let response = timeout(REQUEST_TIMEOUT, self.exchange_frames(request))
            .await
            .map_err(build_link_error)??;
        match response {
            Response::Refused(refusal @ Refusal::NotYet(_)) => {
                Err(AdminError::Unavailable(refusal.to_string()))
            }
            Response::Refused(refusal) => Err(AdminError::Refused(refusal.to_string())),
            response => Ok(response),
        }
    }

    /// Reads the voter's status.
    pub async fn read_status(&mut self) -> Result<VoterStatus, AdminError> {
        match self.send_request(Request::GetStatus).await? {
            Response::Status(status) => Ok(*status),
            _ => Err(build_response_error("Status")),
        }
    }

    async fn exchange_frames(&mut self, request: Request) -> Result<Response, AdminError> {
        let frame = borsh::to_vec(&vec![(self.next_id, request)]).map_err(build_link_error)?;
        self.connection
            .sender
            .send(&frame)
            .await
            .map_err(build_link_error)?;
        loop {
            let frame = self
                .connection
                .receiver
                .receive()
                .await
                .map_err(build_link_error)?;
            let responses: Vec<(u64, Response)> =
                borsh::from_slice(&frame).map_err(build_link_error)?;
            if let Some((_, response)) = responses.into_iter().find(|(id, _)| *id == self.next_id) {
                return Ok(response);
            }
        }
    }
}

/// Returns the error for a response whose variant is not `expected`.
pub fn build_response_error(expected: &str) -> AdminError {
    AdminError::Refused(format!("expected the response {expected}, got another"))
}

fn build_link_error(reason: impl Display) -> AdminError {
    AdminError::NoResponse(reason.to_string())
}
