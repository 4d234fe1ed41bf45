//! One HTTP connection.

use std::sync::Arc;

use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use leasehold_net::{FRAME_TIMEOUT, Stream};
use tokio::sync::Semaphore;

use super::input::{InputMeter, LimitedStream};
use super::service::Service;
use crate::transport::WRITE_TIMEOUT;

/// The request line and the headers. `http::Uri` allows 64 KiB.
const MAX_HEAD_BYTES: usize = 80 * 1024;

pub(super) async fn serve_connection(
    mut stream: Stream,
    service: Arc<Service>,
    large_inputs: Arc<Semaphore>,
) {
    stream.set_write_timeout(WRITE_TIMEOUT);
    let meter = InputMeter::default();
    let proxied = stream.get_proxied_connection();
    let stream =
        LimitedStream { stream, meter: meter.clone(), large_inputs, linger_deadline: None };
    let result = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(FRAME_TIMEOUT)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(
            TokioIo::new(stream),
            service_fn(|request| service.serve_request(&meter, proxied.as_ref(), request)),
        )
        .with_upgrades()
        .await;
    if let Err(error) = result {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}
