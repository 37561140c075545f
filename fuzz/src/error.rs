//! Replaces the gateway's private error type, which its `parse.rs` imports from this path.

pub struct CallError;

pub type CallResult<T> = Result<T, CallError>;

impl CallError {
    pub fn from_argument(_message: String) -> Self {
        Self
    }
}
