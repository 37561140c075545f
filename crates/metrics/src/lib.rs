//! The HTTP server for `/metrics`, which every daemon uses, and for `/active`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use lnquorum_transport::{ConnectionPool, serve_connections};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::timeout;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_CONNECTION_COUNT: usize = 128;
const MAX_REQUEST_SIZE: usize = 16 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Answers one request per connection of `listener`, until the future is dropped.
///
/// Each scrape calls `register_metrics` with an empty registry. The calls run one at a time on the
/// blocking pool, so they may visit every channel.
pub async fn serve_metrics(
    listener: TcpListener,
    register_metrics: impl Fn(&mut Registry) + Send + 'static,
) {
    serve_endpoints(listener, register_metrics, None).await;
}

/// Tells whether a node or a gateway should get the peers' or callers' connections.
pub type ActivityCheck = Arc<dyn Fn() -> bool + Send + Sync>;

/// [`serve_metrics`], and with `is_active` also `/active`, whose status is 200 or 503.
pub async fn serve_endpoints(
    listener: TcpListener,
    register_metrics: impl Fn(&mut Registry) + Send + 'static,
    is_active: Option<ActivityCheck>,
) {
    let pool = ConnectionPool::new(MAX_CONNECTION_COUNT);
    let register_metrics = Arc::new(Mutex::new(register_metrics));
    serve_connections(listener, pool, |socket, admission| {
        let (register_metrics, is_active) = (register_metrics.clone(), is_active.clone());
        let handler = service_fn(move |request| {
            build_response(register_metrics.clone(), is_active.clone(), request)
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_SIZE)
            .serve_connection(TokioIo::new(socket), handler);
        async move { drop((timeout(CONNECTION_TIMEOUT, connection).await, admission)) }
    })
    .await;
}

async fn build_response(
    register_metrics: Arc<Mutex<impl Fn(&mut Registry) + Send + 'static>>,
    is_active: Option<ActivityCheck>,
    request: Request<Incoming>,
) -> io::Result<Response<Full<Bytes>>> {
    if let Some(is_active) = is_active.filter(|_| request.uri().path() == "/active") {
        let (status, text) = match is_active() {
            true => (StatusCode::OK, "active\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not active\n"),
        };
        let response = Response::builder().status(status);
        return response.body(text.into()).map_err(io::Error::other);
    }
    if request.uri().path() != "/metrics" {
        let response = Response::builder().status(StatusCode::NOT_FOUND);
        return response
            .body("try /metrics\n".into())
            .map_err(io::Error::other);
    }
    let register_metrics = register_metrics.lock_owned().await;
    let render_text = move || {
        let (mut registry, mut text) = (Registry::with_prefix("lnquorum"), String::new());
        register_metrics(&mut registry);
        encode(&mut text, &registry).map(|()| text)
    };
    let text = tokio::task::spawn_blocking(render_text)
        .await?
        .map_err(io::Error::other)?;
    let response = Response::builder().header(header::CONTENT_TYPE, CONTENT_TYPE);
    response.body(text.into()).map_err(io::Error::other)
}
