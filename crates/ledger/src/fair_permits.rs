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

type HostQueue = tokio::sync::Mutex<()>;

pub(crate) struct FairPermits {
    permits: Arc<Semaphore>,
    /// Only the holder of a host's lock waits for `permits`. Both queues are first-in, first-out.
    host_queues: Mutex<HashMap<Option<IpAddr>, Weak<HostQueue>>>,
}

impl FairPermits {
    pub fn new(permit_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(permit_count)), host_queues: Mutex::default() }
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
        let queue = self.find_queue(host);
        let _guard = queue.lock().await;
        self.permits.clone().acquire_many_owned(count).await.expect("nothing closes the semaphore")
    }

    fn find_queue(&self, host: Option<IpAddr>) -> Arc<HostQueue> {
        let mut queues = self.host_queues.lock().expect("no holder panics");
        queues.get(&host).and_then(Weak::upgrade).unwrap_or_else(|| {
            if queues.len() == queues.capacity() {
                queues.retain(|_, queue| queue.strong_count() > 0);
            }
            let queue = Arc::default();
            queues.insert(host, Arc::downgrade(&queue));
            queue
        })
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
