//! Limits on the connections of one listener.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};

use ipnet::IpNet;
use leasehold_protocol::Error;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};
use tungstenite::http::HeaderMap;

use crate::forwarded::{find_client_address, is_trusted};

/// File descriptors that clients cannot take: for the log, snapshots and links to other nodes.
const RESERVED_DESCRIPTORS: usize = 512;
/// For the listener between ledger nodes, which anyone can fill with unfinished handshakes. It
/// takes half of the reserve. A connection counts only until its peer has identified itself.
pub const PEER_LIMITS: ListenerLimits =
    ListenerLimits { max_connections: RESERVED_DESCRIPTORS / 2, max_connections_per_host: 128 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListenerLimits {
    pub max_connections: usize,
    /// Keeps one host from taking all connections. Loopback addresses are exempt.
    pub max_connections_per_host: usize,
}

impl Default for ListenerLimits {
    fn default() -> Self {
        Self { max_connections: 16_384, max_connections_per_host: 1024 }
    }
}

impl ListenerLimits {
    /// Lowers `max_connections` until `listener_count` full listeners fit the process's limit on
    /// open files. Otherwise clients could cause `EMFILE` for a log segment or a link to a voter.
    pub fn fit_open_file_limit(self, listener_count: usize) -> Self {
        self.fit_open_file_limit_with_reserve(listener_count, 0)
    }

    /// Also leaves `reserved_count` more descriptors, up to a quarter of the limit.
    pub fn fit_open_file_limit_with_reserve(
        self,
        listener_count: usize,
        reserved_count: usize,
    ) -> Self {
        let available_count = count_available_descriptors(read_open_file_limit(), reserved_count);
        self.lower_to(available_count / listener_count)
    }

    /// Returns the limiters of two listeners, which share the process's descriptors. Each keeps a
    /// quarter of them for itself, so it can have up to three quarters.
    pub fn share_open_file_limit(self, reserved_count: usize) -> [ConnectionLimiter; 2] {
        self.share_descriptors(count_available_descriptors(read_open_file_limit(), reserved_count))
    }

    fn share_descriptors(self, available_count: usize) -> [ConnectionLimiter; 2] {
        let available_count = available_count.min(Semaphore::MAX_PERMITS);
        let own_count = available_count / 4;
        let limits = self.lower_to(available_count - own_count);
        let permits = Arc::new(Semaphore::new(available_count - 2 * own_count));
        [(); 2].map(|()| {
            let pool = Some(DescriptorPool { own_count, permits: permits.clone() });
            let table = ConnectionTable { pool, ..ConnectionTable::default() };
            ConnectionLimiter {
                table: Arc::new(Mutex::new(table)),
                ..ConnectionLimiter::new(limits)
            }
        })
    }

    fn lower_to(self, max_connections: usize) -> Self {
        if max_connections < self.max_connections {
            tracing::warn!(max_connections, "RLIMIT_NOFILE lowers max_connections");
        }
        Self { max_connections: self.max_connections.min(max_connections), ..self }
    }
}

fn read_open_file_limit() -> usize {
    #[cfg(unix)]
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    #[cfg(not(unix))]
    let limit = None::<u64>;
    limit.and_then(|limit| usize::try_from(limit).ok()).unwrap_or(usize::MAX)
}

fn count_available_descriptors(open_file_limit: usize, reserved_count: usize) -> usize {
    let count = open_file_limit - reserved_count.min(open_file_limit / 4);
    count - RESERVED_DESCRIPTORS.min(count / 2)
}

/// Each of a listener's connections beyond `own_count` takes one of the shared `permits`.
#[derive(Debug)]
struct DescriptorPool {
    own_count: usize,
    permits: Arc<Semaphore>,
}

#[derive(Clone, Debug)]
pub struct ConnectionLimiter {
    limits: ListenerLimits,
    trusted_proxies: Arc<[IpNet]>,
    table: Arc<Mutex<ConnectionTable>>,
}

#[derive(Debug, Default)]
struct ConnectionTable {
    connection_count: usize,
    pool: Option<DescriptorPool>,
    last_id: u64,
    refusal_count: u64,
    /// Each host's addresses and eviction signals by permit ID. No host has an empty map.
    hosts: HashMap<IpAddr, BTreeMap<u64, (IpAddr, CancellationToken)>>,
    /// By permit ID, the host against which each connection of a trusted proxy counts now.
    proxied_hosts: HashMap<u64, IpAddr>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct ListenerUsage {
    pub connection_count: usize,
    /// Less than the configured one while another listener has the shared descriptors.
    pub max_connections: usize,
    /// Counts the connections that were refused or evicted.
    pub refusal_count: u64,
}

/// Counts as one connection until it is dropped or evicted.
#[derive(Debug)]
pub struct ConnectionPermit {
    address: IpAddr,
    id: u64,
    limiter: ConnectionLimiter,
    eviction: CancellationToken,
}

/// A connection from a trusted proxy. It has no limit per host until a request names its client.
#[derive(Clone, Debug)]
pub struct ProxiedConnection {
    proxy: IpAddr,
    id: u64,
    limiter: ConnectionLimiter,
}

impl ConnectionLimiter {
    pub fn new(limits: ListenerLimits) -> Self {
        Self { limits, trusted_proxies: Arc::default(), table: Arc::default() }
    }

    pub fn with_trusted_proxies(self, networks: &[IpNet]) -> Self {
        Self { trusted_proxies: networks.into(), ..self }
    }

    pub fn get_limits(&self) -> ListenerLimits {
        self.limits
    }

    pub fn measure_usage(&self) -> ListenerUsage {
        let table = lock_table(&self.table);
        let &ConnectionTable { connection_count, refusal_count, .. } = &*table;
        let descriptor_count = table.pool.as_ref().map_or(usize::MAX, |pool| {
            connection_count.max(pool.own_count) + pool.permits.available_permits()
        });
        let max_connections = self.limits.max_connections.min(descriptor_count);
        ListenerUsage { connection_count, max_connections, refusal_count }
    }

    /// Returns `None` if a connection from `address` would exceed a limit.
    pub fn acquire_permit(&self, address: IpAddr) -> Option<ConnectionPermit> {
        let host = identify_host(address);
        let mut table = lock_table(&self.table);
        if table.connection_count >= self.limits.max_connections
            || self.is_host_full(&table, address)
            || table.find_shared_permits().is_some_and(|permits| permits.forget_permits(1) == 0)
        {
            table.refusal_count += 1;
            return None;
        }
        table.connection_count += 1;
        table.last_id += 1;
        let (id, eviction) = (table.last_id, CancellationToken::new());
        table.hosts.entry(host).or_default().insert(id, (address.to_canonical(), eviction.clone()));
        if is_trusted(&self.trusted_proxies, address) {
            table.proxied_hosts.insert(id, host);
        }
        Some(ConnectionPermit { address, id, limiter: self.clone(), eviction })
    }

    fn is_host_full(&self, table: &ConnectionTable, address: IpAddr) -> bool {
        let host = identify_host(address);
        table.count_connections(host) >= self.limits.max_connections_per_host
            && !host.is_loopback()
            && !is_trusted(&self.trusted_proxies, address)
    }

    /// If the listener is full, evicts the newest connection of the host that has the most, unless
    /// that would leave it fewer than `address` then has. So the hosts that fill a listener cannot
    /// keep out an executor or a ledger node, which need few connections. The same holds among the
    /// addresses of one IPv6 /64, which may be a subnet with both clients and executors.
    /// Returns the ID of the evicted permit.
    pub fn evict_connection(&self, address: IpAddr) -> Option<u64> {
        let mut table = lock_table(&self.table);
        let own_host = identify_host(address);
        let is_host_full = self.is_host_full(&table, address);
        let is_full = table.connection_count >= self.limits.max_connections
            || table.find_shared_permits().is_some_and(|permits| permits.available_permits() == 0);
        if !is_full && !is_host_full {
            return None;
        }
        let own_count = table.count_connections(own_host);
        let largest = table.hosts.iter().max_by_key(|(_, connections)| connections.len());
        let (host, min_count) = match largest {
            Some((&host, connections)) if !is_host_full && connections.len() > own_count + 1 => {
                (host, 1)
            }
            _ if own_host.is_ipv6() => {
                let connections = table.hosts.get(&own_host)?.values();
                (own_host, connections.filter(|(other, _)| *other == address).count() + 2)
            }
            _ => return None,
        };
        let id = table.find_newest_of_busiest_address(host, min_count)?;
        table.refusal_count += 1;
        table.hosts[&host][&id].1.cancel();
        table.remove_connection(host, id);
        Some(id)
    }
}

impl ConnectionTable {
    /// Returns `None` if the next connection needs no shared permit.
    fn find_shared_permits(&self) -> Option<&Semaphore> {
        let pool = self.pool.as_ref().filter(|pool| self.connection_count >= pool.own_count)?;
        Some(&pool.permits)
    }

    /// Returns `None` if no address of `host` has `min_count` connections.
    fn find_newest_of_busiest_address(&self, host: IpAddr, min_count: usize) -> Option<u64> {
        let mut counts_and_ids = HashMap::new();
        for (&id, (address, _)) in &self.hosts[&host] {
            let (count, newest_id) = counts_and_ids.entry(address).or_insert((0, id));
            (*count, *newest_id) = (*count + 1, id);
        }
        counts_and_ids
            .into_values()
            .max()
            .filter(|(count, _)| *count >= min_count)
            .map(|(_, id)| id)
    }

    fn count_connections(&self, host: IpAddr) -> usize {
        self.hosts.get(&host).map_or(0, BTreeMap::len)
    }

    fn take_entry(&mut self, host: IpAddr, id: u64) -> Option<(IpAddr, CancellationToken)> {
        let connections = self.hosts.get_mut(&host)?;
        let entry = connections.remove(&id)?;
        if connections.is_empty() {
            self.hosts.remove(&host);
        }
        Some(entry)
    }

    fn remove_connection(&mut self, host: IpAddr, id: u64) {
        let host = self.proxied_hosts.remove(&id).unwrap_or(host);
        if self.take_entry(host, id).is_none() {
            return;
        }
        self.connection_count -= 1;
        self.find_shared_permits().inspect(|permits| permits.add_permits(1));
    }
}

impl ConnectionPermit {
    pub fn get_id(&self) -> u64 {
        self.id
    }

    pub fn get_host(&self) -> IpAddr {
        identify_host(self.address)
    }

    /// As `get_host`, but for a trusted proxy's connection that of the client which it has named.
    pub fn find_client_host(&self) -> std::net::Ipv6Addr {
        let proxied_host = lock_table(&self.limiter.table).proxied_hosts.get(&self.id).copied();
        match proxied_host.unwrap_or_else(|| self.get_host()) {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        }
    }

    /// Returns `None` unless the peer is a trusted proxy.
    pub fn get_proxied_connection(&self) -> Option<ProxiedConnection> {
        let Self { address: proxy, id, ref limiter, .. } = *self;
        is_trusted(&limiter.trusted_proxies, proxy).then(|| ProxiedConnection {
            proxy,
            id,
            limiter: limiter.clone(),
        })
    }

    pub(crate) fn wait_for_eviction(&self) -> WaitForCancellationFutureOwned {
        self.eviction.clone().cancelled_owned()
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        lock_table(&self.limiter.table).remove_connection(identify_host(self.address), self.id);
    }
}

impl ProxiedConnection {
    /// Counts the connection against the client of the request with `headers`, until the next call:
    /// a proxy may reuse it for another client. Returns that client's host, unless it is at its limit.
    pub fn assign_client(&self, headers: &HeaderMap) -> Result<IpAddr, Error> {
        let Self { proxy, id, ref limiter } = *self;
        let address = find_client_address(&limiter.trusted_proxies, proxy, headers);
        let (host, mut table) = (identify_host(address), lock_table(&limiter.table));
        // An evicted connection has no entry, and is being closed.
        let Some(&old_host) = table.proxied_hosts.get(&id).filter(|&&old_host| old_host != host)
        else {
            return Ok(host);
        };
        if limiter.is_host_full(&table, address) {
            table.refusal_count += 1;
            let limit = limiter.limits.max_connections_per_host;
            let reason = format!("{address} has max_connections_per_host = {limit} connections");
            return Err(Error::Overloaded { reason, retry_after_ms: 1000 });
        }
        let (_, eviction) = table.take_entry(old_host, id).expect("both maps have the connection");
        table.hosts.entry(host).or_default().insert(id, (address.to_canonical(), eviction));
        table.proxied_hosts.insert(id, host);
        Ok(host)
    }
}

fn lock_table(table: &Mutex<ConnectionTable>) -> MutexGuard<'_, ConnectionTable> {
    table.lock().expect("no holder of the lock panics")
}

/// One IPv6 host can use every address of its /64 network.
fn identify_host(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => {
            Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()
        }
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_each_host_and_the_total_until_permits_are_dropped() {
        let limiter = ConnectionLimiter::new(ListenerLimits {
            max_connections: 4,
            max_connections_per_host: 1,
        });
        let acquire = |address: &str| limiter.acquire_permit(address.parse().unwrap());
        let first = acquire("192.0.2.1").unwrap();
        assert!(acquire("::ffff:192.0.2.1").is_none());
        let _second = acquire("2001:db8::1").unwrap();
        assert!(acquire("2001:db8::2").is_none());
        let _loopback = [acquire("127.0.0.1").unwrap(), acquire("127.0.0.1").unwrap()];
        assert!(acquire("192.0.2.2").is_none());
        drop(first);
        assert!(acquire("192.0.2.1").is_some());
    }

    #[test]
    fn counts_the_connections_of_a_trusted_proxy_against_its_clients() {
        let limits = ListenerLimits { max_connections: 5, max_connections_per_host: 2 };
        let limiter =
            ConnectionLimiter::new(limits).with_trusted_proxies(&["10.0.0.0/8".parse().unwrap()]);
        let (proxy, client) = ([10, 0, 0, 1].into(), [192, 0, 2, 1].into());
        let assign = |permit: &ConnectionPermit, client: &str| {
            let header = ("x-forwarded-for".parse().unwrap(), client.parse().unwrap());
            permit.get_proxied_connection().unwrap().assign_client(&HeaderMap::from_iter([header]))
        };
        let direct = limiter.acquire_permit(client).unwrap();
        assert!(direct.get_proxied_connection().is_none());
        let proxied = [(); 4].map(|()| limiter.acquire_permit(proxy).unwrap());
        assert!(assign(&proxied[0], "192.0.2.1").is_ok());
        assert!(assign(&proxied[0], "192.0.2.1").is_ok());
        assert!(assign(&proxied[1], "192.0.2.1").is_err());
        assert!(assign(&proxied[0], "192.0.2.2").is_ok());
        assert!(assign(&proxied[1], "192.0.2.1").is_ok());
        assert!(assign(&proxied[2], "192.0.2.3").is_ok());
        // A full listener evicts a connection of the busiest client, not the proxy's newest.
        assert_eq!(limiter.evict_connection([192, 0, 2, 4].into()), Some(proxied[1].get_id()));
        assert!(assign(&proxied[1], "192.0.2.2").is_ok());
        drop((direct, proxied));
        let table = lock_table(&limiter.table);
        assert_eq!(
            (table.connection_count, table.hosts.len(), table.proxied_hosts.len()),
            (0, 0, 0)
        );
    }

    #[test]
    fn busy_address_does_not_exclude_another_of_its_ipv6_network() {
        let limits = ListenerLimits { max_connections: 100, max_connections_per_host: 4 };
        let limiter = ConnectionLimiter::new(limits);
        let connect = |address: &str| {
            let address = address.parse().unwrap();
            (limiter.evict_connection(address), limiter.acquire_permit(address))
        };
        let clients = [(); 4].map(|()| connect("2001:db8::1").1.unwrap());
        assert!(matches!(connect("2001:db8::1"), (None, None)));
        let executors = [(); 2].map(|()| connect("2001:db8::2"));
        for ((evicted_id, permit), client) in executors.iter().zip(clients.iter().rev()) {
            assert_eq!((*evicted_id, permit.is_some()), (Some(client.get_id()), true));
        }
        for address in ["2001:db8::1", "2001:db8::2"] {
            assert!(matches!(connect(address), (None, None)));
        }
    }

    #[test]
    fn full_listener_leaves_the_other_its_quarter_and_admits_a_new_host() {
        let [client, http] = ListenerLimits::default().share_descriptors(40);
        let fill = |limiter: &ConnectionLimiter| {
            Vec::from_iter(std::iter::from_fn(|| limiter.acquire_permit([192, 0, 2, 1].into())))
        };
        let admits_new_host = |limiter: &ConnectionLimiter| {
            let address = [192, 0, 2, 2].into();
            limiter.evict_connection(address).and_then(|_| limiter.acquire_permit(address))
        };
        let (mut streams, watchers) = (fill(&http), fill(&client));
        assert_eq!((streams.len(), watchers.len()), (30, 10));
        let usage = ListenerUsage { connection_count: 10, max_connections: 10, refusal_count: 1 };
        assert_eq!(client.measure_usage(), usage);
        let _executor = admits_new_host(&client).unwrap();
        streams.truncate(25);
        let more_watchers = fill(&client);
        assert_eq!(more_watchers.len(), 5);
        let _monitor = admits_new_host(&http).unwrap();
        assert_eq!((fill(&client).len(), fill(&http).len()), (0, 0));
        drop((streams, watchers, more_watchers));
        assert_eq!(fill(&client).len(), 29);
    }

    #[test]
    fn full_listeners_leave_descriptors_for_files_and_links() {
        let fit = |listener_count, open_file_limit| {
            let available_count = count_available_descriptors(open_file_limit, 0);
            ListenerLimits::default().lower_to(available_count / listener_count).max_connections
        };
        assert_eq!(fit(2, 4096), 1792);
        assert_eq!(fit(1, 1024), 512);
        assert_eq!(fit(2, 256), 64);
        assert_eq!(fit(2, usize::MAX), ListenerLimits::default().max_connections);
    }
}
