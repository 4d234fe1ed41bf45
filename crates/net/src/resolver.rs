//! Name resolution that no runtime's shutdown waits for.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::OnceLock;

use tokio::runtime::{Builder, Runtime};

/// `getaddrinfo` cannot be cancelled, and dropping a runtime joins its blocking threads. So lookups
/// run in a thread pool of their own, which is abandoned instead.
#[derive(Debug, Default)]
pub(crate) struct Resolver(OnceLock<io::Result<Runtime>>);

impl Resolver {
    /// `address` is `HOST:PORT`.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let pool =
            self.0.get_or_init(|| Builder::new_current_thread().thread_name("resolver").build());
        let pool =
            pool.as_ref().map_err(|error| io::Error::new(error.kind(), error.to_string()))?;
        let address = address.to_owned();
        pool.spawn_blocking(move || Ok(address.to_socket_addrs()?.collect())).await?
    }
}

impl Drop for Resolver {
    fn drop(&mut self) {
        if let Some(Ok(pool)) = self.0.take() {
            pool.shutdown_background();
        }
    }
}
