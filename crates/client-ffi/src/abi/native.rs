//! A client with its own sockets, TLS and timers.

use leasehold_client::{Error, Profile, Result};

use super::client::{Client, Transport};
use crate::arguments::Arguments;
use crate::value::Value;

/// Creates a client that does its I/O on one background thread. It takes ownership of `options`, a
/// map with the path of a `profile`. Instead, it may have a profile's `chain_id` and `voters`, and
/// optionally its `replicas` and the path of its `ca`. `key` and `timeout_ms` are optional with both.
/// Returns null after an error.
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
        let client = match options.take::<Option<String>>("profile")? {
            Some(path) => leasehold_client::Client::from_file(path)?,
            None => leasehold_client::Client::new(&read_profile(options)?)?,
        };
        drop(context);
        Ok((client, Transport::Native(runtime)))
    })
}

fn read_profile(options: &mut Arguments) -> Result<Profile> {
    Ok(Profile {
        version: 1,
        chain_id: options.take("chain_id")?,
        key: None,
        ca: options.take::<Option<String>>("ca")?.map(Into::into),
        voters: options.take("voters")?,
        replicas: options.take_or("replicas", Vec::new())?,
        http: Vec::new(),
    })
}
