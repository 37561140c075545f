//! The HTTP server for `/metrics`.

use std::sync::Arc;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header, http};
use hyper_util::rt::TokioIo;
use lnquorum_transport::{ConnectionPool, serve_connections};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::metrics::render_metrics;
use crate::service::Service;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_CONNECTION_COUNT: usize = 128;
const MAX_REQUEST_SIZE: usize = 16 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Answers one request per connection of `listener`, until the future is dropped.
pub(crate) async fn serve_metrics(service: Arc<Service>, listener: TcpListener) {
    let pool = ConnectionPool::new(MAX_CONNECTION_COUNT);
    serve_connections(listener, pool, |socket, admission| {
        let service = service.clone();
        let handler =
            service_fn(move |request| std::future::ready(build_response(&service, &request)));
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_SIZE)
            .serve_connection(TokioIo::new(socket), handler);
        async move { drop((timeout(CONNECTION_TIMEOUT, connection).await, admission)) }
    })
    .await;
}

fn build_response(
    service: &Service,
    request: &Request<Incoming>,
) -> http::Result<Response<Full<Bytes>>> {
    if request.uri().path() != "/metrics" {
        return Response::builder()
            .status(StatusCode::NOT_FOUND)
            .body("try /metrics\n".into());
    }
    Response::builder()
        .header(header::CONTENT_TYPE, CONTENT_TYPE)
        .body(render_metrics(service).into())
}
