//! Lets another runtime, such as a browser's, supply a client's clock, timer and connections.

use std::sync::Arc;
use std::time::Duration;

use leasehold_client_core::{Core, CoreConfig};
use leasehold_protocol::Time;

use super::{Driver, Platform};
use crate::{Client, Error, RequestOptions, Result};

/// The I/O side of a client that does none itself. After every use of the client or of the host,
/// drain [`Core::poll_action`].
pub struct Host(Arc<Driver>);

impl Host {
    pub fn new(config: CoreConfig, now: Time) -> Result<Self> {
        if config.node_count == 0 {
            return Err(Error::Configuration("a client needs at least one ledger node".to_owned()));
        }
        Ok(Self(Arc::new(Driver::new(config, Platform::Hosted(now), now))))
    }

    /// Returns a client without a key.
    pub fn create_client(&self) -> Client {
        Client::from_driver(self.0.clone(), None, RequestOptions::default())
    }

    /// Ignores a time that precedes the last one.
    pub fn set_time(&self, now: Time) {
        let mut shared = self.0.lock();
        shared.platform = Platform::Hosted(now.max(shared.read_clock()));
    }

    /// Runs the timers that are due. Returns the delay until the next call.
    pub fn handle_timeout(&self) -> Duration {
        self.0.handle_timeout()
    }

    /// Passes input to the core or takes its output, and then completes the client's futures.
    pub fn update_core<T>(&self, update: impl FnOnce(&mut Core, Time) -> T) -> T {
        self.0.update_core(update)
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use leasehold_protocol::{Body, ChainId, SigningKey};

    use super::*;

    #[test]
    fn no_other_thread_completes_a_submission_between_its_last_poll_and_its_expiry() {
        let (chain_id, seed) = (ChainId([1; 8]), [0; 32]);
        let config = CoreConfig {
            chain_id,
            node_count: 1,
            archive_count: 0,
            connections_per_executor: 1,
            seed,
        };
        let host = Host::new(config, Time::ZERO).unwrap();
        let client = host.create_client().with_key(SigningKey::from_seed(seed));
        let mut submission = Box::pin(client.submit(Body::Close(Vec::new())));
        let error = std::thread::scope(|scope| {
            client.run_without_input(|| {
                assert!(
                    submission.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending()
                );
                host.set_time(Time::ZERO + Duration::from_secs(60));
                scope.spawn(|| host.handle_timeout());
                std::thread::sleep(Duration::from_millis(100));
                client.expire_dropped_submission(|| drop(submission))
            })
        });
        assert!(error.is_some());
    }
}
