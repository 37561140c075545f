//! Connecting as soon as a partition heals. TCP doubles its retransmission timeout while it gets no
//! answer, so an old connection or an old SYN can stay silent for seconds after that.

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::{ConnectError, Connection};

/// The time between two attempts to connect while none is answered.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);

impl Connection {
    /// Runs `serve` on this connection and on its replacements, until one of them ends. While the
    /// other side is silent, `dial` runs too, and its connection takes over if it comes first.
    /// `serve` must return once its connection closes.
    pub async fn serve_and_replace<S, D>(mut self, serve: impl Fn(Self) -> S, dial: impl Fn() -> D)
    where
        S: Future<Output = ()>,
        D: Future<Output = Result<Self, ConnectError>>,
    {
        while let Some(replacement) = self.serve_until_replaced(&serve, &dial).await {
            self = replacement;
        }
    }

    /// Returns the replacement, or `None` if this connection has ended by itself.
    pub(crate) async fn serve_until_replaced<S, D>(
        self,
        serve: impl FnOnce(Self) -> S,
        dial: impl Fn() -> D,
    ) -> Option<Self>
    where
        S: Future<Output = ()>,
        D: Future<Output = Result<Self, ConnectError>>,
    {
        let (sender, mut silence) = (self.sender.clone(), self.receiver.subscribe_silence());
        let dial_until_connected = || async {
            loop {
                match dial().await {
                    Ok(connection) => return connection,
                    Err(ConnectError::Timeout) => {}
                    Err(_) => sleep(ATTEMPT_INTERVAL).await,
                }
            }
        };
        let replacement = async {
            loop {
                silence.wait_for(|is_silent| *is_silent).await.ok()?;
                let end_of_silence =
                    async { silence.wait_for(|is_silent| !is_silent).await.is_ok() };
                tokio::select! {
                    biased;
                    connection = dial_until_connected() => return Some(connection),
                    is_open = end_of_silence => is_open.then_some(())?,
                }
            }
        };
        let mut serving = pin!(serve(self));
        tokio::select! {
            biased;
            () = &mut serving => None,
            Some(connection) = replacement => {
                sender.close();
                serving.await;
                Some(connection)
            }
        }
    }
}

/// Starts `attempt` every [`ATTEMPT_INTERVAL`], and returns the first result. The caller's timeout
/// bounds the number of attempts.
pub(crate) async fn race_attempts<T, F>(attempt: impl Fn() -> F) -> io::Result<T>
where
    T: Send + 'static,
    F: Future<Output = io::Result<T>> + Send + 'static,
{
    let mut attempts = JoinSet::new();
    loop {
        attempts.spawn(attempt());
        if let Ok(Some(result)) = tokio::time::timeout(ATTEMPT_INTERVAL, attempts.join_next()).await
        {
            return result?;
        }
    }
}
