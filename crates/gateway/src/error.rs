//! Errors of the gateway's start, and the gRPC status of a failed call.

use std::io;
use std::path::{Path, PathBuf};

use lnquorum_client::{Action, ClientError, Origin};
use lnquorum_ledger::RpcError;
use lnquorum_onchain::{OnChainError, WithdrawalError};
use lnquorum_protocol::{ManifestError, OfferId, Refusal, Rule, Violation};
use lnquorum_setup::SetupError;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

/// Why the gateway cannot run.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The node's directory is unusable.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The manifest is inconsistent.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// The ledger's configuration is invalid.
    #[error(transparent)]
    Ledger(#[from] RpcError),
    /// The coordinator cannot continue.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The coordinator, the exporter or the link to the other host cannot start.
    #[error(transparent)]
    Host(#[from] lnquorum_failover::HostError),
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

    /// Returns the status that tells the caller `action`, with the trailers that `error` has.
    pub fn from_action(error: &ClientError, action: Action) -> Self {
        let code = match action {
            Action::Retry => Code::Unavailable,
            Action::DropUpdate => Code::FailedPrecondition,
            Action::FailChannel => Code::Aborted,
        };
        let mut status = Status::new(code, error.to_string());
        if let ClientError::SignCheck { htlc_id, .. } = error
            && action == Action::DropUpdate
        {
            (status.metadata_mut()).insert("lnquorum-htlc-id", (*htlc_id).into());
        }
        Self(status).with_rule(error.find_rule())
    }

    fn with_rule(mut self, rule: Option<Rule>) -> Self {
        if let Some(rule) = rule {
            (self.0.metadata_mut())
                .insert("lnquorum-rule", MetadataValue::from_static(rule.name()));
        }
        self
    }

    /// Names the offered HTLC that was refused.
    pub fn with_offer_id(mut self, offer_id: Option<OfferId>) -> Self {
        if let Some(offer_id) = offer_id {
            (self.0.metadata_mut()).insert("lnquorum-ticket", offer_id.into());
        }
        self
    }
}

/// For a request that has changed nothing, and that no update waits for.
impl From<ClientError> for CallError {
    fn from(error: ClientError) -> Self {
        Self::from_action(&error, error.get_action_for(Origin::Request))
    }
}

impl From<OnChainError> for CallError {
    fn from(error: OnChainError) -> Self {
        Self(match error.is_unavailable() {
            true => Status::unavailable(error.to_string()),
            false => Status::failed_precondition(error.to_string()),
        })
        .with_rule(error.find_rule())
    }
}

impl From<WithdrawalError> for CallError {
    fn from(error: WithdrawalError) -> Self {
        let code = match error {
            WithdrawalError::WrongAdminOperation => Code::InvalidArgument,
            WithdrawalError::Failed(_)
            | WithdrawalError::Incomplete { .. }
            | WithdrawalError::PendingConflict(_)
            | WithdrawalError::PendingTransfer(_)
            | WithdrawalError::Expired
            | WithdrawalError::Unknown(_)
            | WithdrawalError::ReservedByFunding(_)
            | WithdrawalError::ReservedByWithdrawal(_)
            | WithdrawalError::Reserved => Code::Unavailable,
            WithdrawalError::Conflict { .. } => Code::FailedPrecondition,
        };
        Self(Status::new(code, error.to_string())).with_rule(error.find_rule())
    }
}

impl From<Violation> for CallError {
    fn from(violation: Violation) -> Self {
        Refusal::from(violation).into()
    }
}

impl From<Refusal> for CallError {
    fn from(refusal: Refusal) -> Self {
        ClientError::Rejected(refusal).into()
    }
}
