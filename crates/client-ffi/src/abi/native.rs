//! A client with its own sockets, TLS and timers.

use leasehold_client::Error;

use super::client::{Client, Transport};
use crate::value::Value;

/// Creates a client that does its I/O on one background thread. It takes ownership of `options`, a
/// map with the path of a `profile`, and optionally `key` and `timeout_ms`. Returns null after an
/// error.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_client(options: Option<Box<Value>>) -> Option<Box<Client>> {
    Client::create(options, |options| {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("leasehold")
            .enable_all()
            .build()
            .map_err(|error| Error::Configuration(format!("cannot start a thread: {error}")))?;
        let context = runtime.enter();
        let client = leasehold_client::Client::from_file(options.take::<String>("profile")?)?;
        drop(context);
        Ok((client, Transport::Native(runtime)))
    })
}
