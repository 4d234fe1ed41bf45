//! The steps that every request takes around its handler.
//!
//! They are one function instead of layers of the router, which boxes each layer and clones all
//! those below it for each request: see `journal/http-reads.md`.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, Method};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use leasehold_net::ProxiedConnection;
use tower::{Layer, ServiceExt, service_fn};
use tower_http::cors::{Any, CorsLayer};

use super::LAST_EVENT_ID;
use super::caller::Caller;
use super::chain_guard::check_chain_id;
use super::error::ApiResult;
use super::input::{InputMeter, receive_body};
use super::records::{RECORDS_PATH, get_records};
use super::server::Server;
use super::streams::{is_event_source, keep_reconnecting};
use crate::fair_permits::set_client_host;

pub(super) struct Service {
    server: Arc<Server>,
    router: Router,
    cors: CorsLayer,
}

impl Service {
    pub fn new(server: Arc<Server>, router: Router) -> Self {
        // Writes are signed, and a browser adds no token by itself, so no origin has any authority to protect.
        let cors = CorsLayer::new()
            .allow_origin(Any)
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([AUTHORIZATION, CONTENT_TYPE, LAST_EVENT_ID])
            .expose_headers([RETRY_AFTER]);
        Self { server, router, cors }
    }

    pub async fn serve_request(
        &self,
        meter: &InputMeter,
        proxied: Option<&ProxiedConnection>,
        request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        let is_stream = is_event_source(&request);
        let route = |request| async move {
            let response = self.route_request(meter, proxied, request).await.into_response();
            Ok::<_, Infallible>(if is_stream { keep_reconnecting(response) } else { response })
        };
        let mut response = self.cors.layer(service_fn(route)).oneshot(request).await?;
        // Keeps a browser from treating a response that quotes a key as HTML.
        response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        self.server.metrics.count_response(response.status());
        Ok(response)
    }

    async fn route_request(
        &self,
        meter: &InputMeter,
        proxied: Option<&ProxiedConnection>,
        request: Request<Incoming>,
    ) -> ApiResult {
        let (mut head, body) = request.into_parts();
        // Before the body, which a client can withhold to occupy the connection.
        let host = proxied.map(|connection| connection.assign_client(&head.headers));
        let body = match host.map(|host| host.map(set_client_host)) {
            Some(Err(error)) => Err(error),
            _ => receive_body(body).await,
        };
        let _permit = meter.finish_input();
        let body = body?;
        if head.method == Method::GET && head.uri.path() == RECORDS_PATH {
            check_chain_id(&self.server, &mut head.uri)?;
            return get_records(Caller::new(&self.server, &head.headers), head.uri).await;
        }
        head.extensions.insert(meter.clone());
        let Ok(response) = self.router.clone().oneshot(Request::from_parts(head, body)).await;
        Ok(response)
    }
}
