//! Authenticates the callers' connections, within a bound that idle connections cannot exhaust.

use std::convert::Infallible;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use lnquorum_transport::{ConnectionPool, serve_connections};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

const MAX_HANDSHAKE_COUNT: usize = 128;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Closes each connection of `listener`.
pub(crate) async fn refuse_callers(listener: &TcpListener) -> Infallible {
    loop {
        if listener.accept().await.is_err() {
            sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

/// Yields the connections of `listener` that have passed `acceptor`.
pub(crate) fn accept_callers(
    listener: TcpListener,
    acceptor: TlsAcceptor,
) -> impl Stream<Item = Result<TlsStream<TcpStream>, Infallible>> {
    let (sender, mut authenticated) = mpsc::channel(1);
    let pool = ConnectionPool::new(MAX_HANDSHAKE_COUNT);
    let accept = serve_connections(listener, pool, move |socket, admission| {
        let (handshake, sender) = (acceptor.accept(socket), sender.clone());
        async move {
            let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()?.ok()?;
            admission.release().then_some(())?;
            sender.send(Ok(stream)).await.ok()
        }
    });
    stream::poll_fn(move |context| authenticated.poll_recv(context)).take_until(accept)
}
