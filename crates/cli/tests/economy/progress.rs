//! What each unfinished task and match waits for, so that a timeout names what is stuck.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use leasehold_client::{Client, Delegation};
use leasehold_cluster::Cluster;

const MAX_PRINTED_STEP_COUNT: usize = 10;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
struct Step {
    operation: &'static str,
    handle: Option<Delegation>,
}

/// The current step, by the name of its task or match.
#[derive(Default)]
pub struct Progress(Mutex<BTreeMap<String, Step>>);

impl Progress {
    /// Runs `future` as the current step of `name`. The step stays if `future` is cancelled.
    pub async fn track_step<T>(
        &self,
        (name, operation): (&str, &'static str),
        handle: Option<&Delegation>,
        future: impl Future<Output = T>,
    ) -> T {
        let step = Step { operation, handle: handle.cloned() };
        self.0.lock().unwrap().insert(name.to_owned(), step);
        let output = future.await;
        self.0.lock().unwrap().remove(name);
        output
    }

    /// Prints the unfinished steps, with their delegations as the handle and the ledger know them.
    pub async fn print_steps(&self, client: &Client) {
        let (steps, client) = (self.0.lock().unwrap().clone(), client.with_timeout(QUERY_TIMEOUT));
        let mut counts = BTreeMap::<&str, usize>::new();
        for (name, Step { operation, handle }) in &steps {
            let count = counts.entry(operation).or_default();
            *count += 1;
            if *count > MAX_PRINTED_STEP_COUNT {
                continue;
            }
            println!("{name} waits for {operation}");
            if let Some(handle) = handle {
                println!("  handle: {handle:?}, {:?}", handle.get_connection_state());
            }
            if let Ok(info) = client.get_delegation_by_name(name).await {
                println!("  ledger: {info:?}");
            }
        }
        println!("unfinished steps: {counts:?}");
        println!("leases: {:?}", client.list_leases().await);
    }
}

/// Writes each node's metrics beside its log.
pub fn save_metrics(cluster: &Cluster) {
    for node in cluster.list_nodes() {
        let request = ureq::get(format!("{}/metrics", node.http));
        let response = request.config().timeout_global(Some(QUERY_TIMEOUT)).build().call();
        let text = response.and_then(|response| response.into_body().read_to_string());
        let text = text.unwrap_or_else(|error| error.to_string());
        drop(std::fs::write(node.log.with_extension("metrics"), text));
    }
}
