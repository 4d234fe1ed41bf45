//! The dashboard's static files, and the one request that only it makes.

mod history;

use std::sync::Arc;

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;
pub(super) use history::ArchiveLink;

use super::server::Server;

/// Forbids inline scripts, other origins, and every DOM method that parses a string as markup.
const SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("dashboard.css")),
    ("/dashboard.js", SCRIPT, include_str!("dashboard.js")),
    ("/charts.js", SCRIPT, include_str!("charts.js")),
    ("/cluster.js", SCRIPT, include_str!("cluster.js")),
    ("/dom.js", SCRIPT, include_str!("dom.js")),
    ("/format.js", SCRIPT, include_str!("format.js")),
    ("/health.js", SCRIPT, include_str!("health.js")),
    ("/history.js", SCRIPT, include_str!("history.js")),
    ("/lookup.js", SCRIPT, include_str!("lookup.js")),
    ("/timeline.js", SCRIPT, include_str!("timeline.js")),
    ("/panels.js", SCRIPT, include_str!("panels.js")),
];

pub(super) fn create_router() -> Router<Arc<Server>> {
    let router = Router::new().route("/history.json", get(history::get_history));
    FILES.iter().fold(router, |router, &(path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
