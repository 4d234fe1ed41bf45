//! The process's table of limits. It is global, like the open files and the memory that it lists.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_net::ConnectionLimiter;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::Semaphore;

/// A resource's name, which ends in its unit unless that is a count, its use and its limit.
pub type Usage = (&'static str, u64, u64);

type Label = [(&'static str, &'static str); 1];
type Source = Box<dyn Fn() -> (u64, u64) + Send>;

pub(crate) struct Table {
    sources: BTreeMap<&'static str, Source>,
    listeners: BTreeMap<&'static str, ConnectionLimiter>,
    /// These two are too slow to measure for each request.
    pub samples: Vec<Usage>,
    pub expiry_times_s: Vec<(&'static str, u64)>,
}

pub(crate) fn lock_table() -> MutexGuard<'static, Table> {
    static TABLE: Mutex<Table> = Mutex::new(Table {
        sources: BTreeMap::new(),
        listeners: BTreeMap::new(),
        samples: Vec::new(),
        expiry_times_s: Vec::new(),
    });
    TABLE.lock().expect("no holder of the lock panics")
}

/// `measure_usage` returns the use and the limit. Each scrape calls it, so it must not block.
pub fn watch_resource(name: &'static str, measure_usage: impl Fn() -> (u64, u64) + Send + 'static) {
    lock_table().sources.insert(name, Box::new(measure_usage));
}

/// Returns a new semaphore, whose permits in use are the resource's.
pub fn watch_permits(name: &'static str, limit: usize) -> Arc<Semaphore> {
    let semaphore = Arc::new(Semaphore::new(limit));
    let permits = semaphore.clone();
    watch_resource(name, move || ((limit - permits.available_permits()) as u64, limit as u64));
    semaphore
}

/// Also counts the connections that the listener refuses or evicts.
pub fn watch_listener(name: &'static str, limiter: &ConnectionLimiter) {
    lock_table().listeners.insert(name, limiter.clone());
}

/// Returns the current values of the table and of `more_usages`.
pub(crate) fn collect_metrics(more_usages: &[Usage]) -> Registry {
    let [uses, limits, expiry_times] = [(); 3].map(|()| Family::<Label, Gauge>::default());
    let refusals = Family::<Label, Counter>::default();
    let add_usage = |(name, used, limit): Usage| {
        uses.get_or_create(&[("resource", name)]).set(to_gauge_value(used));
        limits.get_or_create(&[("resource", name)]).set(to_gauge_value(limit));
    };
    let table = lock_table();
    table.samples.iter().chain(more_usages).copied().for_each(add_usage);
    for (&name, measure_usage) in &table.sources {
        let (used, limit) = measure_usage();
        add_usage((name, used, limit));
    }
    for (&name, limiter) in &table.listeners {
        let usage = limiter.measure_usage();
        add_usage((name, usage.connection_count as u64, usage.max_connections as u64));
        refusals.get_or_create(&[("resource", name)]).inc_by(usage.refusal_count);
    }
    for &(name, time_s) in &table.expiry_times_s {
        expiry_times.get_or_create(&[("certificate", name)]).set(to_gauge_value(time_s));
    }
    let mut registry = Registry::with_prefix("leasehold");
    registry.register("resource_usage", "The use of a limited resource", uses);
    registry.register("resource_limit", "Its limit", limits);
    registry.register("refused_connections", "Connections that were closed at a limit", refusals);
    let help = "The Unix time at which a certificate expires, or 0 if it cannot be loaded";
    registry.register("certificate_expiry_seconds", help, expiry_times);
    registry
}

fn to_gauge_value(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}
