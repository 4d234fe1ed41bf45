//! The HTTP API, its OpenAPI specification, the WebSocket endpoint and the dashboard.

mod activity;
mod caller;
mod chain;
mod chain_guard;
mod changes;
mod connection;
mod dashboard;
mod delegations;
mod error;
mod input;
mod metrics;
mod quotas;
mod records;
mod server;
mod service;
mod socket;
mod specification;
mod streams;
mod transactions;
mod unprotected;
mod voters;
mod watch_events;

use std::io;
use std::sync::Arc;

use axum::extract::OriginalUri;
use axum::http::header::{CONTENT_TYPE, HeaderName};
use axum::http::{Method, StatusCode};
use axum::middleware::map_request_with_state;
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use leasehold_net::ConnectionLimiter;
use leasehold_protocol::Error;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::error::ApiError;
use self::server::Server;
use self::service::Service;
use crate::NodeHandle;
use crate::fair_permits::assign_client_host;
use crate::runtimes::spawn_movable;

const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");

/// Serves HTTP until the returned runtime is shut down.
///
/// The API has its own threads, because encoding one large read as JSON takes tens of
/// milliseconds, which anonymous readers must not add to the executors' renewals.
pub(crate) fn start_http_server(
    node: NodeHandle,
    limiter: ConnectionLimiter,
) -> io::Result<Runtime> {
    let core_count = std::thread::available_parallelism()?.get();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads((core_count / 4).clamp(2, 8))
        .thread_name("http")
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let mut listener = node.get_config().bind_http_listener(limiter)?;
    let connector = node.get_config().create_peer_connector()?;
    let archives = dashboard::ArchiveLink::new(connector.clone());
    let voters = voters::VoterCache::new(connector);
    let server = Server::new(node)?;
    runtime.spawn(activity::record_activity(server.clone()));
    let router = create_router(server.clone()).layer(Extension(voters)).layer(Extension(archives));
    let service = Arc::new(Service::new(server, router));
    let large_inputs = Arc::new(Semaphore::new(input::MAX_LARGE_INPUTS));
    runtime.spawn(async move {
        loop {
            let (stream, _) = listener.accept().await;
            let host = stream.find_peer_host();
            let task = connection::serve_connection(stream, service.clone(), large_inputs.clone());
            spawn_movable(assign_client_host(host, task));
        }
    });
    Ok(runtime)
}

fn create_router(server: Arc<Server>) -> Router {
    let (api, specification) = OpenApiRouter::with_openapi(specification::create_specification())
        .routes(routes!(streams::watch_records))
        .routes(routes!(streams::watch_delegation))
        .routes(routes!(streams::watch_outcomes))
        .routes(routes!(changes::watch_changes))
        .routes(routes!(records::get_records))
        .routes(routes!(records::read_records))
        .routes(routes!(records::list_records))
        .routes(routes!(changes::get_history))
        .routes(routes!(changes::list_changes))
        .routes(routes!(changes::list_settled_records))
        .routes(routes!(delegations::list_delegations))
        .routes(routes!(delegations::find_delegation))
        .routes(routes!(delegations::find_holder))
        .routes(routes!(delegations::get_delegation))
        .routes(routes!(delegations::get_checkpoint))
        .routes(routes!(delegations::list_outcomes))
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(transactions::get_receipt))
        .routes(routes!(chain::list_blocks))
        .routes(routes!(chain::get_block))
        .routes(routes!(chain::list_leases))
        .routes(routes!(chain::list_groups))
        .routes(routes!(chain::list_principals))
        .routes(routes!(chain::list_programs))
        .routes(routes!(quotas::get_quotas))
        .routes(routes!(chain::get_parameters))
        .routes(routes!(chain::get_status))
        .routes(routes!(voters::list_voters))
        .routes(routes!(chain::check_health))
        .routes(routes!(chain::check_readiness))
        .routes(routes!(chain::check_currency))
        .routes(routes!(metrics::get_metrics))
        .route("/v1/socket", get(socket::open_socket))
        .split_for_parts();
    let api = match server.node.get_config().is_archive() {
        // For a proxy that routes by prefix, and does not remove it.
        true => api.route("/archives/{name}/v1/socket", get(socket::open_socket)),
        false => api,
    };
    let specification = Bytes::from(specification::encode_specification(specification));
    api.merge(dashboard::create_router())
        .route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], specification)))
        .layer(map_request_with_state(server.clone(), chain_guard::check_request))
        .fallback(serve_unknown_path)
        .method_not_allowed_fallback(refuse_method)
        .with_state(server)
}

/// The TypeScript SDK escapes some letters of the socket's path, which the router does not decode.
async fn serve_unknown_path(
    server: server::Shared,
    meter: Extension<input::InputMeter>,
    OriginalUri(uri): OriginalUri,
    request: axum::extract::Request,
) -> error::ApiResult {
    let path = percent_encoding::percent_decode_str(uri.path()).decode_utf8_lossy();
    let is_socket = match path.strip_prefix("/archives/").and_then(|rest| rest.split_once('/')) {
        Some((_, rest)) => rest == "v1/socket" && server.node.get_config().is_archive(),
        None => path == "/v1/socket",
    };
    match is_socket {
        true => socket::open_socket(server, meter, request).await,
        false => Err(Error::NotFound(format!("path {:?}", uri.path())).into()),
    }
}

async fn refuse_method(method: Method) -> ApiError {
    let message = format!("this path does not accept method {method}");
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "invalid", message)
}
