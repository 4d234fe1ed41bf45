//! Permits for which the clients' hosts take turns, however many requests each has waiting.

use std::cell::Cell;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

tokio::task_local! {
    static CLIENT_HOST: Cell<Option<IpAddr>>;
}

/// Makes the permits that `task` acquires count toward `host`.
pub(crate) fn assign_client_host<F: Future>(
    host: Option<IpAddr>,
    task: F,
) -> impl Future<Output = F::Output> {
    CLIENT_HOST.scope(Cell::new(host), task)
}

/// Returns `None` for the node's own work.
pub(crate) fn get_client_host() -> Option<IpAddr> {
    CLIENT_HOST.try_with(Cell::get).ok().flatten()
}

/// For a proxy's connection, each of whose requests can have another client.
pub(crate) fn set_client_host(host: IpAddr) {
    _ = CLIENT_HOST.try_with(|current| current.set(Some(host)));
}

/// Has a value for each host for as long as a request refers to it.
pub(crate) struct HostTable<T>(Mutex<HashMap<Option<IpAddr>, Weak<T>>>);

impl<T> Default for HostTable<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> HostTable<T> {
    pub fn get_or_insert_with(&self, host: Option<IpAddr>, create: impl FnOnce() -> T) -> Arc<T> {
        let mut values = self.0.lock().expect("no holder panics");
        values.get(&host).and_then(Weak::upgrade).unwrap_or_else(|| {
            if values.len() == values.capacity() {
                values.retain(|_, value| value.strong_count() > 0);
            }
            let value = Arc::new(create());
            values.insert(host, Arc::downgrade(&value));
            value
        })
    }
}

pub(crate) struct FairPermits {
    permits: Arc<Semaphore>,
    /// Only the holder of a host's lock waits for `permits`. Both queues are first-in, first-out.
    host_queues: HostTable<tokio::sync::Mutex<()>>,
}

impl FairPermits {
    pub fn new(permit_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(permit_count)), host_queues: HostTable::default() }
    }

    /// Fails while another request waits.
    pub fn try_acquire_permits(&self, count: u32) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_many_owned(count).ok()
    }

    /// The caller must keep polling the future, because a waiter already holds some of its permits.
    pub async fn acquire_permits(&self, host: Option<IpAddr>, count: u32) -> OwnedSemaphorePermit {
        if let Some(permit) = self.try_acquire_permits(count) {
            return permit;
        }
        let queue = self.host_queues.get_or_insert_with(host, Default::default);
        let _guard = queue.lock().await;
        self.permits.clone().acquire_many_owned(count).await.expect("nothing closes the semaphore")
    }
}

#[tokio::test]
async fn host_waits_for_one_request_of_another_hosts_backlog() {
    let (permits, order) = (FairPermits::new(1), Mutex::new(Vec::new()));
    let run_request = async |host: u8| {
        let _permit = permits.acquire_permits(Some([10, 0, 0, host].into()), 1).await;
        order.lock().unwrap().push(host);
        tokio::task::yield_now().await;
    };
    futures_util::future::join_all([1, 1, 1, 1, 1, 2].map(run_request)).await;
    assert_eq!(*order.lock().unwrap(), [1, 1, 2, 1, 1, 1]);
}
