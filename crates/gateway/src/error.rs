//! Errors of the gateway's start, and the gRPC status of a failed call.

use std::io;
use std::path::{Path, PathBuf};

use lnquorum_chain::RpcError;
use lnquorum_client::{Action, ClientError};
use lnquorum_protocol::{Missing, Refusal};
use lnquorum_setup::SetupError;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

/// Why the gateway cannot run.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The node's directory is unusable.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The ledger's configuration is invalid.
    #[error(transparent)]
    Ledger(#[from] RpcError),
    /// The coordinator cannot start.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// A credential file cannot be read or written.
    #[error("{0}: {1}")]
    File(PathBuf, io::Error),
    /// A certificate cannot be issued.
    #[error("cannot issue a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    /// The TLS configuration is invalid, or the server failed.
    #[error("the gRPC server failed")]
    Server(#[from] tonic::transport::Error),
}

impl GatewayError {
    pub(crate) fn from_file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        let path = path.to_owned();
        |error| Self::File(path, error)
    }
}

/// A failed call.
pub(crate) struct CallError(pub Status);

pub(crate) type CallResult<T> = Result<T, CallError>;

impl CallError {
    pub fn from_argument(message: impl Into<String>) -> Self {
        Self(Status::invalid_argument(message))
    }

    /// Turns a refusal of what the peer sent into "fail the channel": BOLT 2 cannot drop its update.
    pub fn blame_peer(self) -> Self {
        match self.0.code() {
            Code::FailedPrecondition => Self(Status::with_metadata(
                Code::Aborted,
                self.0.message(),
                self.0.metadata().clone(),
            )),
            _ => self,
        }
    }
}

impl From<ClientError> for CallError {
    fn from(error: ClientError) -> Self {
        let code = match error.get_action() {
            Action::Retry => Code::Unavailable,
            Action::DropUpdate => Code::FailedPrecondition,
            Action::FailChannel => Code::Aborted,
        };
        let mut status = Status::new(code, error.to_string());
        let rule = match &error {
            ClientError::SignCheck { htlc_id, violation } => {
                status
                    .metadata_mut()
                    .insert("lnquorum-htlc-id", (*htlc_id).into());
                Some(violation.rule)
            }
            ClientError::Rejected(refusal) | ClientError::Refused(refusal) => match refusal {
                Refusal::Policy(violation) => Some(violation.rule),
                Refusal::NotYet(Missing::Evidence(rule, _)) => Some(*rule),
                _ => None,
            },
            _ => None,
        };
        if let Some(rule) = rule {
            status
                .metadata_mut()
                .insert("lnquorum-rule", MetadataValue::from_static(rule.name()));
        }
        Self(status)
    }
}

impl From<Refusal> for CallError {
    fn from(refusal: Refusal) -> Self {
        ClientError::Rejected(refusal).into()
    }
}
