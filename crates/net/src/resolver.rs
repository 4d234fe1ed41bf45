//! Name resolution that outlives a connection attempt, and that no runtime's shutdown waits for.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A lookup that takes longer continues, and the host's last addresses are used meanwhile.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// For a host without known addresses. It covers two silent name servers, of 5 s each.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct HostState {
    /// Those of the last successful lookup.
    addresses: Vec<SocketAddr>,
    /// That of the last lookup.
    error: Option<io::Error>,
    /// The start of the lookup in flight. A host has at most one.
    lookup_time: Option<Instant>,
}

pub(crate) struct Resolver {
    /// `getaddrinfo` cannot be cancelled, and dropping a runtime joins its blocking threads. So
    /// lookups run in a thread pool of their own, which is abandoned instead.
    pool: OnceLock<io::Result<Runtime>>,
    hosts: Mutex<HashMap<String, watch::Sender<HostState>>>,
    look_up_host: Arc<LookupFunction>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|host| Ok((host, 0).to_socket_addrs()?.collect())))
    }
}

impl std::fmt::Debug for Resolver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Resolver").finish_non_exhaustive()
    }
}

impl Resolver {
    pub(crate) fn new(look_up_host: Arc<LookupFunction>) -> Self {
        Self { pool: OnceLock::new(), hosts: Mutex::default(), look_up_host }
    }

    /// `address` is `HOST:PORT`. The result is not empty. Cancel-safe.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let (host, port) = (address.rsplit_once(':'))
            .and_then(|(host, port)| Some((host, port.parse().ok()?)))
            .ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidInput, "the address is not HOST:PORT")
            })?;
        let (mut receiver, deadline) = self.start_lookup(host)?;
        drop(timeout_at(deadline, receiver.wait_for(|state| state.lookup_time.is_none())).await);
        let state = receiver.borrow();
        if state.addresses.is_empty() {
            let create_timeout =
                || io::Error::new(io::ErrorKind::TimedOut, "the name lookup timed out");
            return Err(state.error.as_ref().map_or_else(create_timeout, copy_error));
        }
        let mut addresses = state.addresses.clone();
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    /// Starts a lookup unless one is in flight. Also returns until when to wait for it.
    fn start_lookup(&self, host: &str) -> io::Result<(watch::Receiver<HostState>, Instant)> {
        let pool =
            self.pool.get_or_init(|| Builder::new_current_thread().thread_name("resolver").build());
        let pool = pool.as_ref().map_err(copy_error)?;
        let mut hosts = self.hosts.lock().expect("no holder of the lock panics");
        let (sender, now) = (&*hosts.entry(host.to_owned()).or_default(), Instant::now());
        let mut deadline = now + LOOKUP_TIMEOUT;
        sender.send_modify(|state| {
            let lookup_time = state.lookup_time.get_or_insert_with(|| {
                let (host, sender, look_up_host) =
                    (host.to_owned(), sender.clone(), self.look_up_host.clone());
                pool.spawn_blocking(move || {
                    let result = look_up_host(&host);
                    sender.send_modify(|state| {
                        state.error = result.map(|addresses| state.addresses = addresses).err();
                        state.lookup_time = None;
                    });
                });
                now
            });
            if !state.addresses.is_empty() {
                deadline = *lookup_time + REFRESH_TIMEOUT;
            }
        });
        Ok((sender.subscribe(), deadline))
    }
}

fn copy_error(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

impl Drop for Resolver {
    fn drop(&mut self) {
        if let Some(Ok(pool)) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}

#[tokio::test]
async fn keeps_a_late_result_and_uses_it_while_lookups_are_slow_or_fail() {
    let (sender, results) = std::sync::mpsc::channel();
    let results = Mutex::new(results);
    let resolver = Resolver::new(Arc::new(move |_| {
        results.lock().unwrap().recv().map_err(io::Error::other)?
    }));
    let create_addresses = |number, port| vec![SocketAddr::from(([127, 0, 0, number], port))];
    let complete_lookup = async |result| {
        let (mut receiver, _) = resolver.start_lookup("host").unwrap();
        sender.send(result).unwrap();
        drop(receiver.wait_for(|state| state.lookup_time.is_none()).await);
    };
    let attempt =
        tokio::time::timeout(Duration::from_millis(10), resolver.resolve_address("host:7"));
    assert!(attempt.await.is_err());
    for (result, expected_number) in [
        (Ok(create_addresses(1, 0)), 1),
        (Err(io::ErrorKind::Other.into()), 1),
        (Ok(create_addresses(2, 0)), 2),
    ] {
        complete_lookup(result).await;
        assert_eq!(
            resolver.resolve_address("host:7").await.unwrap(),
            create_addresses(expected_number, 7)
        );
    }
}
