//! The response to a scrape, and the HTTP server of a process that has no other.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use leasehold_net::{FRAME_TIMEOUT, Listener, ListenerLimits};
use prometheus_client::encoding::text;
use prometheus_client::registry::Registry;

use crate::resources::{Usage, collect_metrics};

pub const HTTP_LIMITS: ListenerLimits =
    ListenerLimits { max_connections: 64, max_connections_per_host: 16 };
const MAX_REQUEST_BYTES: usize = 16 * 1024;
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the metrics of `registries`, and the process's resources with `more_usages`.
pub fn encode_metrics(registries: &[&Registry], more_usages: &[Usage]) -> Response {
    let mut body = String::new();
    (registries.iter().try_for_each(|registry| text::encode_registry(&mut body, registry)))
        .and_then(|()| text::encode(&mut body, &collect_metrics(more_usages)))
        .expect("a string accepts every write");
    ([(CONTENT_TYPE, OPEN_METRICS)], body).into_response()
}

/// Serves one request per connection, so that one timeout bounds everything that a client can do.
pub async fn serve_requests(mut listener: Listener, router: Router) {
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    loop {
        let stream = TokioIo::new(listener.accept().await.0);
        let connection = builder.serve_connection(stream, TowerToHyperService::new(router.clone()));
        tokio::spawn(tokio::time::timeout(FRAME_TIMEOUT, connection));
    }
}
