//! Limits on the connections of one listener.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListenerLimits {
    pub max_connections: usize,
    /// Keeps one host from taking all connections. Loopback addresses are exempt.
    pub max_connections_per_host: usize,
}

impl Default for ListenerLimits {
    fn default() -> Self {
        Self { max_connections: 8192, max_connections_per_host: 1024 }
    }
}

#[derive(Debug)]
pub struct ConnectionLimiter {
    limits: ListenerLimits,
    counts: Arc<Mutex<ConnectionCounts>>,
}

#[derive(Debug, Default)]
struct ConnectionCounts {
    total: usize,
    /// Has no entry of 0.
    by_host: HashMap<IpAddr, usize>,
}

/// Counts as one connection until it is dropped.
#[derive(Debug)]
pub struct ConnectionPermit {
    host: IpAddr,
    counts: Arc<Mutex<ConnectionCounts>>,
}

impl ConnectionLimiter {
    pub fn new(limits: ListenerLimits) -> Self {
        Self { limits, counts: Arc::default() }
    }

    /// Returns `None` if a connection from `address` would exceed a limit.
    pub fn acquire_permit(&self, address: IpAddr) -> Option<ConnectionPermit> {
        let host = identify_host(address);
        let mut counts = self.counts.lock().expect("no holder of the lock panics");
        let host_count = counts.by_host.get(&host).copied().unwrap_or(0);
        if counts.total >= self.limits.max_connections
            || (host_count >= self.limits.max_connections_per_host && !host.is_loopback())
        {
            return None;
        }
        counts.total += 1;
        counts.by_host.insert(host, host_count + 1);
        Some(ConnectionPermit { host, counts: self.counts.clone() })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.counts.lock().expect("no holder of the lock panics");
        counts.total -= 1;
        if let Some(host_count @ 2..) = counts.by_host.remove(&self.host) {
            counts.by_host.insert(self.host, host_count - 1);
        }
    }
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
}
