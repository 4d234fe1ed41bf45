//! Proxies that partition the network silently, or degrade one link.
//!
//! A blocked direction forwards nothing, not even the end of the connection. What was sent
//! meanwhile arrives after the partition heals, as it would by retransmission.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::datagram_proxy::{bind_sockets, forward_datagrams};
use crate::proxy_threads::ProxyThreads;
use crate::socket_filters::{FilterGuard, SocketFilters};
use crate::{LinkDelay, MAX_EXECUTOR_COUNT, NodeId};

const FIRST_EXECUTOR_HOST: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);
const BUFFER_BYTES: usize = 32 * 1024;
/// What a link with limited bandwidth delivers at a time.
const SEGMENT_BYTES: usize = 1460;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Endpoint {
    Node(NodeId),
    /// Everything that connects to the addresses in a profile or in a lease, other than an executor.
    Clients,
}

impl From<NodeId> for Endpoint {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

/// An executor behind a proxy listens on an address of its own, from which it also connects to other
/// executors. That is how their proxies tell it from a client.
pub(crate) fn get_executor_host(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_EXECUTOR_HOST.to_bits() + index as u32)
}

pub(crate) fn identify_executor(host: IpAddr) -> Option<Endpoint> {
    let IpAddr::V4(host) = host else { return None };
    let index = host.to_bits().checked_sub(FIRST_EXECUTOR_HOST.to_bits())? as usize;
    (index < MAX_EXECUTOR_COUNT).then_some(NodeId::Executor(index).into())
}

/// The sender, then the receiver.
pub type Direction = (Endpoint, Endpoint);
/// The number of partitions that block each direction.
pub(crate) type BlockCounts = HashMap<Direction, usize>;

pub(crate) fn is_open(counts: &BlockCounts, direction: Direction) -> bool {
    counts.get(&direction).is_none_or(|&count| count == 0)
}

/// Heals when it is dropped. Partitions may overlap.
#[must_use = "the partition heals when this value is dropped"]
#[derive(Debug)]
pub struct Partition {
    directions: Vec<Direction>,
    block_counts: watch::Sender<BlockCounts>,
    filter_guard: Option<FilterGuard>,
}

impl Drop for Partition {
    fn drop(&mut self) {
        self.block_counts.send_modify(|counts| {
            for direction in &self.directions {
                counts.entry(*direction).and_modify(|count| *count -= 1);
            }
        });
    }
}

/// The faults of one proxied link, other than partitions.
#[derive(Debug, Default)]
pub struct LinkFaults(Mutex<LinkState>);

#[derive(Debug, Default)]
struct LinkState {
    bytes_per_s: Option<u64>,
    /// When the segments that are queued in each direction have been delivered.
    busy_until: HashMap<Direction, Instant>,
    connection_count: u64,
    /// The connections up to this number deliver nothing.
    dropped_count: u64,
    drops_new_connections: bool,
}

impl LinkFaults {
    /// Limits each direction, for all connections together.
    pub fn set_bandwidth(&self, bytes_per_s: Option<u64>) {
        self.lock_state().bytes_per_s = bytes_per_s;
    }

    /// Makes the open connections silent permanently, as a middlebox does that forgets them.
    pub fn drop_open_connections(&self) {
        let mut state = self.lock_state();
        state.dropped_count = state.connection_count;
    }

    /// Makes new connections silent, while the open ones continue.
    pub fn set_drops_new_connections(&self, is_enabled: bool) {
        self.lock_state().drops_new_connections = is_enabled;
    }

    /// Returns the number of a new connection, which is 0 if it is silent from the start.
    fn add_connection(&self) -> u64 {
        let mut state = self.lock_state();
        state.connection_count += 1;
        if state.drops_new_connections { 0 } else { state.connection_count }
    }

    /// Returns how many of `byte_count` bytes to deliver next, and when.
    fn reserve_segment(&self, direction: Direction, byte_count: usize) -> Option<(usize, Instant)> {
        let mut state = self.lock_state();
        let (rate, length, now) =
            (state.bytes_per_s?, byte_count.min(SEGMENT_BYTES), Instant::now());
        let busy_until = state.busy_until.entry(direction).or_insert(now);
        // The timer is late by up to a millisecond, which must not lower the rate.
        let start = (*busy_until).max(now - Duration::from_millis(2));
        *busy_until = start + Duration::from_secs_f64(length as f64 / rate as f64);
        Some((length, *busy_until))
    }

    fn lock_state(&self) -> MutexGuard<'_, LinkState> {
        self.0.lock().expect("never poisoned")
    }
}

pub struct ProxyNetwork {
    pub(crate) threads: ProxyThreads,
    /// Applies to the proxies that are added later.
    pub delays: Arc<HashMap<Direction, Arc<LinkDelay>>>,
    pub(crate) filters: Option<Arc<SocketFilters>>,
    proxied_directions: Mutex<HashMap<Direction, Arc<LinkFaults>>>,
    block_counts: watch::Sender<BlockCounts>,
}

impl ProxyNetwork {
    pub fn start() -> io::Result<Self> {
        let threads = ProxyThreads::start()?;
        Ok(Self {
            threads,
            delays: Arc::default(),
            filters: None,
            proxied_directions: Mutex::default(),
            block_counts: Default::default(),
        })
    }

    /// Lets partitions cut the links to these executors, which have no proxy.
    pub fn enable_socket_filters(
        &mut self,
        executor_addresses: HashMap<SocketAddr, Endpoint>,
    ) -> io::Result<()> {
        let filters = SocketFilters::new(executor_addresses, self.block_counts.subscribe())?;
        self.filters = Some(filters.into());
        Ok(())
    }

    /// Returns the address through which `link.0` reaches `target_address` of `link.1`.
    pub fn add_proxy(&self, link: Direction, target_address: SocketAddr) -> io::Result<SocketAddr> {
        let mut proxied = self.proxied_directions.lock().expect("never poisoned");
        let mut get_next_thread = self.threads.cycle_handles(proxied.len() / 2);
        let listener_thread = get_next_thread();
        let _context = listener_thread.enter();
        let (listener, datagram_socket) = bind_sockets()?;
        let address = listener.local_addr()?;
        let faults = proxied.entry(link).or_default().clone();
        proxied.entry((link.1, link.0)).or_insert_with(|| faults.clone());
        let block_counts = self.block_counts.subscribe();
        let delays = self.delays.clone();
        let gate = Gate { direction: link, delays, block_counts, faults, connection_number: 0 };
        if let (Endpoint::Node(NodeId::Executor(_)), _) = link {
            tokio::spawn(forward_datagrams(datagram_socket, target_address, gate.clone()));
        }
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((source, peer)) => {
                        let gate = Gate {
                            direction: (identify_executor(peer.ip()).unwrap_or(link.0), link.1),
                            connection_number: gate.faults.add_connection(),
                            ..gate.clone()
                        };
                        let source = source.into_std();
                        get_next_thread().spawn(async move {
                            forward_connection(TcpStream::from_std(source?)?, target_address, gate)
                                .await
                        });
                    }
                    Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            }
        });
        Ok(address)
    }

    pub fn get_link_faults(&self, link: Direction) -> Result<Arc<LinkFaults>> {
        let proxied = self.proxied_directions.lock().expect("never poisoned");
        proxied.get(&link).cloned().with_context(|| format!("`proxies` puts no proxy on {link:?}"))
    }

    pub fn block_directions(&self, directions: Vec<Direction>) -> Result<Partition> {
        let proxied = self.proxied_directions.lock().expect("never poisoned");
        for direction in &directions {
            let route = match *direction {
                (Endpoint::Node(NodeId::Executor(_)), to @ Endpoint::Node(NodeId::Executor(_))) => {
                    (Endpoint::Clients, to)
                }
                direction => direction,
            };
            let has_filter = self.filters.is_some()
                && matches!(
                    route,
                    (Endpoint::Clients, Endpoint::Node(NodeId::Executor(_)))
                        | (Endpoint::Node(NodeId::Executor(_)), Endpoint::Clients)
                );
            ensure!(
                proxied.contains_key(&route)
                    || has_filter && directions.contains(&(direction.1, direction.0)),
                "`proxies` puts no proxy on {direction:?}"
            );
        }
        self.block_counts.send_modify(|counts| {
            directions.iter().for_each(|direction| *counts.entry(*direction).or_default() += 1);
        });
        let block_counts = self.block_counts.clone();
        let mut partition = Partition { directions, block_counts, filter_guard: None };
        partition.filter_guard =
            self.filters.as_ref().map(SocketFilters::start_scans).transpose()?;
        Ok(partition)
    }
}

#[derive(Clone)]
pub(crate) struct Gate {
    direction: Direction,
    block_counts: watch::Receiver<BlockCounts>,
    delays: Arc<HashMap<Direction, Arc<LinkDelay>>>,
    faults: Arc<LinkFaults>,
    connection_number: u64,
}

impl Gate {
    pub fn reverse_direction(&self) -> Self {
        Self { direction: (self.direction.1, self.direction.0), ..self.clone() }
    }

    /// Returns when a datagram arrives, or `None` if it is dropped.
    pub fn schedule_datagram(&self, byte_count: usize) -> Option<Instant> {
        if !is_open(&self.block_counts.borrow(), self.direction) {
            return None;
        }
        let segment = self.faults.reserve_segment(self.direction, byte_count);
        let delay = self.delays.get(&self.direction).map(|delay| delay.record_datagram(byte_count));
        Some(segment.map_or_else(Instant::now, |(_, time)| time) + delay.unwrap_or_default())
    }

    async fn wait_until_open(&mut self) {
        // An error means that the cluster was dropped.
        drop(self.block_counts.wait_for(|counts| is_open(counts, self.direction)).await);
        if self.connection_number <= self.faults.lock_state().dropped_count {
            std::future::pending::<()>().await;
        }
    }

    async fn write_bytes(&self, output: &mut WriteHalf<'_>, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty()
            && let Some((length, time)) = self.faults.reserve_segment(self.direction, bytes.len())
        {
            tokio::time::sleep_until(time).await;
            output.write_all(&bytes[..length]).await?;
            bytes = &bytes[length..];
        }
        output.write_all(bytes).await
    }
}

async fn forward_connection(
    mut source: TcpStream,
    target_address: SocketAddr,
    mut outbound: Gate,
) -> io::Result<()> {
    let mut inbound = outbound.reverse_direction();
    // A connection that is opened and abandoned during a partition never reaches the target.
    let mut early_bytes = Vec::new();
    loop {
        tokio::select! {
            biased;
            () = outbound.wait_until_open() => break,
            () = inbound.wait_until_open() => break,
            result = source.read_buf(&mut early_bytes), if early_bytes.len() < BUFFER_BYTES => {
                if result? == 0 {
                    return Ok(());
                }
            }
        }
    }
    let mut target = TcpStream::connect(target_address).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let ((source_input, source_output), (target_input, target_output)) =
        (source.split(), target.split());
    tokio::join!(
        forward_with_delay(early_bytes.as_slice().chain(source_input), target_output, outbound),
        forward_with_delay(target_input, source_output, inbound),
    );
    Ok(())
}

async fn forward_with_delay(input: impl AsyncRead + Unpin, output: WriteHalf<'_>, gate: Gate) {
    let Some(delay) = gate.delays.get(&gate.direction).cloned() else {
        return forward_bytes(input, output, gate).await;
    };
    let (pipe_output, pipe_input) = tokio::io::duplex(BUFFER_BYTES);
    tokio::join!(delay.copy_bytes(input, pipe_output), forward_bytes(pipe_input, output, gate));
}

async fn forward_bytes(
    mut input: impl AsyncRead + Unpin,
    mut output: WriteHalf<'_>,
    mut gate: Gate,
) {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    loop {
        buffer.clear();
        let byte_count = input.read_buf(&mut buffer).await.unwrap_or(0);
        gate.wait_until_open().await;
        if byte_count == 0 || gate.write_bytes(&mut output, &buffer).await.is_err() {
            drop(output.shutdown().await);
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const LINK: Direction = (Endpoint::Clients, Endpoint::Node(NodeId::Executor(0)));

    async fn is_silent(stream: &mut TcpStream) -> bool {
        tokio::time::timeout(Duration::from_millis(100), stream.read_u8()).await.is_err()
    }

    #[tokio::test]
    async fn withholds_one_direction_until_every_partition_has_healed() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let network = ProxyNetwork::start().unwrap();
        let address = network.add_proxy(LINK, listener.local_addr().unwrap()).unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();

        let [first, second] = [(); 2].map(|()| network.block_directions(vec![LINK]).unwrap());
        client.write_u8(1).await.unwrap();
        server.write_u8(2).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);
        drop((client, first));
        assert!(is_silent(&mut server).await);
        drop(second);
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [1]);
    }

    #[tokio::test]
    async fn tells_another_executor_from_a_client() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let network = ProxyNetwork::start().unwrap();
        let address = network.add_proxy(LINK, listener.local_addr().unwrap()).unwrap();
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind((get_executor_host(1), 0).into()).unwrap();
        let mut peer = socket.connect(address).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();

        let _clients = network.block_directions(vec![LINK]).unwrap();
        peer.write_u8(1).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 1);
        let _peer = network.block_directions(vec![(NodeId::Executor(1).into(), LINK.1)]).unwrap();
        peer.write_u8(2).await.unwrap();
        assert!(is_silent(&mut server).await);
    }

    #[tokio::test]
    async fn refuses_to_partition_a_link_without_a_proxy() {
        assert!(ProxyNetwork::start().unwrap().block_directions(vec![LINK]).is_err());
    }
}
