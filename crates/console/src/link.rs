//! A connection to one voter that carries one request at a time.

use std::fmt::Display;
use std::time::Duration;

use lnquorum_crypto::{IdentityKey, PublicIdentity};
use lnquorum_protocol::{Refusal, Request, Response, VoterStatus};
use lnquorum_transport::{Connection, Endpoint};
use tokio::time::{Instant, timeout, timeout_at};

use crate::AdminError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a voter may take to start its response.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// The lowest rate at which a transfer completes: 128 kbit/s.
const MIN_BYTES_PER_S: usize = 16_000;

/// An authenticated connection to one voter.
pub struct VoterConnection {
    connection: Connection,
    next_id: u64,
    request_timeout: Duration,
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
            request_timeout: REQUEST_TIMEOUT,
        })
    }

    /// Sends `request` and returns the response. A refusal is an error.
    pub async fn send_request(&mut self, request: Request) -> Result<Response, AdminError> {
        self.next_id += 1;
        match self.exchange_frames(request).await? {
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
        let is_page = matches!(request, Request::GetReport(_) | Request::GetOwnRecords(_));
        let frame = borsh::to_vec(&vec![(self.next_id, request)]).map_err(build_link_error)?;
        let first_deadline =
            Instant::now() + self.request_timeout + compute_transfer_timeout(frame.len());
        let Connection {
            sender, receiver, ..
        } = &mut self.connection;
        (timeout_at(first_deadline, sender.send(&frame)).await)
            .map_err(build_link_error)?
            .map_err(build_link_error)?;
        // Only the largest frame counts, so the deadline has an upper bound.
        let mut page_bytes = 0;
        loop {
            let deadline = first_deadline + compute_transfer_timeout(page_bytes);
            if Instant::now() >= deadline {
                return Err(build_link_error("deadline has elapsed"));
            }
            let frame = receiver.receive_with_progress(|byte_count| {
                if is_page {
                    page_bytes = page_bytes.max(byte_count);
                }
            });
            let Ok(frame) = timeout_at(deadline, frame).await else {
                continue;
            };
            let frame = frame.map_err(build_link_error)?;
            let responses: Vec<(u64, Response)> =
                borsh::from_slice(&frame).map_err(build_link_error)?;
            if let Some((_, response)) = responses.into_iter().find(|(id, _)| *id == self.next_id) {
                return Ok(response);
            }
        }
    }
}

/// Returns how long `byte_count` bytes may take, in addition to the request timeout.
pub fn compute_transfer_timeout(byte_count: usize) -> Duration {
    Duration::from_secs((byte_count / MIN_BYTES_PER_S) as u64)
}

/// Returns the error for a response whose variant is not `expected`.
pub fn build_response_error(expected: &str) -> AdminError {
    AdminError::Refused(format!("expected the response {expected}, got another"))
}

fn build_link_error(reason: impl Display) -> AdminError {
    AdminError::NoResponse(reason.to_string())
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::ReportRequest;
    use tokio::io::{AsyncReadExt, copy};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn page_that_is_still_arriving_at_the_request_timeout_is_received() {
        let request_timeout = Duration::from_secs(5);
        let [own, voter] = [(); 2].map(|()| IdentityKey::generate(&mut rand::rng()));
        let endpoint = Endpoint::new(voter.ed25519_seed(), [own.public_identity().signing_key]);
        let mut listener = endpoint.listen(([127, 0, 0, 1], 0).into()).unwrap();
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (voter_address, proxy_address) = (
            listener.local_address(),
            proxy.local_addr().unwrap().to_string(),
        );
        tokio::spawn(async move {
            let (mut requests, mut output) = proxy.accept().await?.0.into_split();
            let (mut responses, mut input) = TcpStream::connect(voter_address).await?.into_split();
            tokio::spawn(async move { copy(&mut requests, &mut input).await });
            copy(&mut (&mut responses).take(1 << 20), &mut output).await?;
            tokio::time::sleep(request_timeout + Duration::from_millis(100)).await;
            copy(&mut responses, &mut output).await
        });
        let mut link = (VoterConnection::connect(&own, &voter.public_identity(), &proxy_address)
            .await)
            .unwrap();
        link.request_timeout = request_timeout;
        let remote = listener.accept().await.unwrap();
        let frame = borsh::to_vec(&vec![(1u64, &Response::Recorded); 200_000]).unwrap();
        remote.sender.try_send(&frame).unwrap();
        let request = Request::GetReport(ReportRequest::for_amendments(0));
        assert_eq!(
            link.send_request(request).await.unwrap(),
            Response::Recorded
        );
    }
}
