//! Cuts the links to executors in the kernel, which costs nothing while no partition is active.
//!
//! Both ends of a cut connection drop its packets, and TCP retransmits them after the partition,
//! with its usual backoff. A cut is always symmetric, because each direction carries the other's
//! acknowledgements. See `journal/socket-filters.md`.

use std::collections::HashMap;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::Duration;
use std::{io, process, thread};

use leasehold_os::{ProcessSockets, set_socket_filter};
use tokio::sync::watch;

use crate::proxy::{BlockCounts, get_executor_host, identify_executor, is_open};
use crate::{Endpoint, NodeId};

/// A scan misses the connections that wait for `accept`, and the listeners of later processes.
const SCAN_INTERVAL: Duration = Duration::from_millis(100);

pub fn supports_socket_filters() -> bool {
    ProcessSockets::open(process::id()).is_ok()
}

#[derive(Debug)]
pub(crate) struct SocketFilters {
    /// The address that each executor listens on.
    executor_addresses: HashMap<SocketAddr, Endpoint>,
    /// `Clients` is this process. The lock also serializes the scans.
    processes: Mutex<HashMap<Endpoint, ProcessSockets>>,
    block_counts: watch::Receiver<BlockCounts>,
}

/// Repeats the scan until it is dropped, and then scans once more.
#[derive(Debug)]
pub(crate) struct FilterGuard {
    filters: Arc<SocketFilters>,
    _shutdown: mpsc::Sender<()>,
}

impl Drop for FilterGuard {
    fn drop(&mut self) {
        drop(self.filters.update_filters());
    }
}

impl SocketFilters {
    pub fn new(
        executor_addresses: HashMap<SocketAddr, Endpoint>,
        block_counts: watch::Receiver<BlockCounts>,
    ) -> io::Result<Self> {
        let processes = HashMap::from([(Endpoint::Clients, ProcessSockets::open(process::id())?)]);
        Ok(Self { executor_addresses, processes: processes.into(), block_counts })
    }

    pub fn add_process(&self, node: NodeId, pid: u32) -> io::Result<()> {
        self.lock_processes().insert(node.into(), ProcessSockets::open(pid)?);
        Ok(())
    }

    /// Returns once the filters match the block counts.
    pub fn start_scans(self: &Arc<Self>) -> io::Result<FilterGuard> {
        let (filters, (sender, shutdown)) = (self.clone(), mpsc::channel());
        let guard = FilterGuard { filters: self.clone(), _shutdown: sender };
        self.update_filters()?;
        thread::Builder::new().name("socket-filters".into()).spawn(move || {
            while shutdown.recv_timeout(SCAN_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                drop(filters.update_filters());
            }
        })?;
        Ok(guard)
    }

    fn update_filters(&self) -> io::Result<()> {
        let processes = self.lock_processes();
        let counts = self.block_counts.borrow().clone();
        for (&owner, sockets) in processes.iter() {
            let mut sockets = sockets.iterate_sockets();
            sockets.try_for_each(|socket| self.update_filter(&socket, owner, &counts))?;
        }
        Ok(())
    }

    fn update_filter(
        &self,
        socket: &TcpStream,
        owner: Endpoint,
        counts: &BlockCounts,
    ) -> io::Result<()> {
        let is_cut = |sender| !is_open(counts, (sender, owner));
        let find_executor = |address| self.executor_addresses.get(&address).copied();
        let is_server = socket.local_addr().ok().and_then(find_executor) == Some(owner);
        match socket.peer_addr() {
            Ok(peer) if is_server => {
                let sender = identify_executor(peer.ip()).unwrap_or(Endpoint::Clients);
                set_socket_filter(socket, is_cut(sender), &[])
            }
            Ok(peer) => find_executor(peer)
                .filter(|&sender| sender != owner)
                .map_or(Ok(()), |sender| set_socket_filter(socket, is_cut(sender), &[])),
            Err(_) if is_server => {
                let drops_packets = is_cut(Endpoint::Clients);
                let excepted_hosts: Vec<_> = (0..self.executor_addresses.len())
                    .filter(|&index| is_cut(NodeId::Executor(index).into()) != drops_packets)
                    .map(get_executor_host)
                    .collect();
                set_socket_filter(socket, drops_packets, &excepted_hosts)
            }
            Err(_) => Ok(()),
        }
    }

    fn lock_processes(&self) -> MutexGuard<'_, HashMap<Endpoint, ProcessSockets>> {
        self.processes.lock().expect("never poisoned")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;
    use crate::proxy::{Direction, ProxyNetwork};

    const EXECUTOR: NodeId = NodeId::Executor(0);
    const LINK: Direction = (Endpoint::Clients, Endpoint::Node(EXECUTOR));
    const SILENCE: Duration = Duration::from_millis(300);
    const TIMEOUT: Duration = Duration::from_secs(30);

    fn read_byte(stream: &mut TcpStream, timeout: Duration) -> Option<u8> {
        let mut buffer = [0];
        stream.set_read_timeout(Some(timeout)).unwrap();
        stream.read_exact(&mut buffer).ok().map(|()| buffer[0])
    }

    #[test]
    fn cuts_open_and_new_connections_until_every_partition_has_healed() {
        let listener = TcpListener::bind((get_executor_host(0), 0)).unwrap();
        let address = listener.local_addr().unwrap();
        let mut network = ProxyNetwork::start().unwrap();
        let result = network.enable_socket_filters([(address, EXECUTOR.into())].into());
        assert_eq!(result.is_ok(), supports_socket_filters());
        let Some(filters) = &network.filters else { return };
        filters.add_process(EXECUTOR, process::id()).unwrap();
        let mut client = TcpStream::connect(address).unwrap();
        let (mut server, _) = listener.accept().unwrap();

        assert!(network.block_directions(vec![LINK]).is_err());
        let [first, second] =
            [(); 2].map(|()| network.block_directions(vec![LINK, (LINK.1, LINK.0)]).unwrap());
        drop(first);
        client.write_all(&[1]).unwrap();
        server.write_all(&[2]).unwrap();
        let error = TcpStream::connect_timeout(&address, SILENCE).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        assert_eq!([&mut server, &mut client].map(|end| read_byte(end, SILENCE)), [None; 2]);
        drop(second);
        assert_eq!([&mut server, &mut client].map(|end| read_byte(end, TIMEOUT)), [1, 2].map(Some));
        TcpStream::connect_timeout(&address, TIMEOUT).unwrap();
    }
}
