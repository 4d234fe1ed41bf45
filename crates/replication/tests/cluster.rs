//! Five voters and a replica in one process, with real sockets and files.

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use leasehold_consensus::{Event, LogPosition, Role, Term};
use leasehold_protocol::{ChainId, StateHash};
use leasehold_replication::{
    AgreedState, Application, AttachedStore, Replication, ReplicationConfig, SnapshotReader,
    StateSource, Storage,
};

/// The state is the first byte of every entry that has one.
#[derive(Default)]
struct State {
    committed: Vec<u8>,
    committed_position: LogPosition,
    uncommitted: Vec<(LogPosition, Option<u8>)>,
    leading_term: Option<Term>,
    restore_count: usize,
}

#[derive(Clone, Default)]
struct SharedState(Arc<Mutex<State>>);

impl Application for SharedState {
    fn handle_event(&mut self, event: Event) -> Option<StateHash> {
        let state = &mut *self.0.lock().unwrap();
        match event {
            Event::Appended(entry) => {
                state.uncommitted.push((entry.position, entry.data.first().copied()));
            }
            Event::Committed { index } => {
                for (position, byte) in state.uncommitted.extract_if(.., |at| at.0.index <= index) {
                    assert_eq!(position.index, state.committed_position.index + 1);
                    state.committed_position = position;
                    state.committed.extend(byte);
                }
            }
            Event::Truncated { first_index } => {
                state.uncommitted.retain(|(position, _)| position.index < first_index);
            }
            Event::Leading { term } => state.leading_term = Some(term),
            Event::Following { .. } => state.leading_term = None,
            _ => {}
        }
        Some(StateHash([0; 16]))
    }

    fn create_state_source(&self) -> StateSource {
        let state = self.clone();
        Box::new(move |_| {
            let state = state.0.lock().unwrap();
            let (position, contents) = (state.committed_position, state.committed.clone());
            Some(AgreedState {
                position,
                write_state: Box::new(move |output| output.write_all(&contents)),
            })
        })
    }

    fn restore_snapshot(&mut self, mut snapshot: SnapshotReader) -> io::Result<()> {
        let mut state = self.0.lock().unwrap();
        let restore_count = state.restore_count + 1;
        *state = State {
            committed_position: snapshot.get_position(),
            restore_count,
            ..State::default()
        };
        snapshot.read_to_end(&mut state.committed).map(drop)
    }

    fn handle_failure(&mut self, error: io::Error) {
        panic!("{error}");
    }
}

struct Cluster {
    directory: tempfile::TempDir,
    addresses: Vec<SocketAddr>,
    nodes: Vec<Option<(Replication, SharedState)>>,
    expected: Vec<u8>,
}

fn wait_for<T>(description: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Cluster {
    fn start() -> Self {
        // An address of its own keeps outgoing connections, which use 127.0.0.1, off these ports.
        let host = format!("127.1.{}.{}:0", rand::random::<u8>(), rand::random_range(1..255));
        let listeners: Vec<_> = (0..6).map(|_| TcpListener::bind(&host).unwrap()).collect();
        let addresses = listeners.into_iter().map(|socket| socket.local_addr().unwrap()).collect();
        let directory = tempfile::tempdir().unwrap();
        let mut cluster = Self { directory, addresses, nodes: vec![None; 6], expected: Vec::new() };
        (0..5).for_each(|node| cluster.start_node(node));
        cluster
    }

    fn start_node(&mut self, node: usize) {
        let chain_id = ChainId([7; 8]);
        let directory = self.directory.path().join(node.to_string());
        let (storage, snapshot) = Storage::open(&directory, chain_id, node as u16).unwrap();
        let mut state = SharedState::default();
        if let Some(snapshot) = snapshot {
            state.restore_snapshot(snapshot).unwrap();
        }
        let voters = self.addresses[..5].iter().map(ToString::to_string).collect();
        let mut config =
            ReplicationConfig::new(node as u16, chain_id, self.addresses[node], voters, None);
        config.consensus.cache_bytes = 100_000;
        config.consensus.retained_log_bytes = 0;
        let replication = Replication::start(config, storage, state.clone()).unwrap();
        self.nodes[node] = Some((replication, state));
    }

    fn stop_node(&mut self, node: usize) {
        if let Some((replication, _)) = self.nodes[node].take() {
            replication.stop();
        }
    }

    fn get_node(&self, node: usize) -> &(Replication, SharedState) {
        self.nodes[node].as_ref().unwrap()
    }

    fn wait_for_leader(&self) -> (usize, Term) {
        wait_for("a leader", || {
            let mut nodes = self.nodes.iter().enumerate();
            nodes.find_map(|(index, node)| {
                Some((index, node.as_ref()?.1.0.lock().unwrap().leading_term?))
            })
        })
    }

    /// Proposes again after an election, so a value may commit twice.
    fn commit_entries(&mut self, count: usize, byte_count: usize) {
        for _ in 0..count {
            let value = self.expected.last().map_or(0, |last| last.wrapping_add(1));
            let mut proposed_term = 0;
            self.expected = wait_for("a commit", || {
                let (leader, term) = self.wait_for_leader();
                let (replication, state) = self.get_node(leader);
                let committed = state.0.lock().unwrap().committed.clone();
                assert!(committed.starts_with(&self.expected));
                if committed.last() == Some(&value) {
                    return Some(committed);
                }
                if std::mem::replace(&mut proposed_term, term) != term {
                    replication.propose(term, Bytes::from(vec![value; byte_count]));
                }
                None
            });
        }
    }

    fn wait_for_convergence(&self) {
        for (replication, state) in self.nodes.iter().flatten() {
            wait_for("a node to catch up", || {
                let has_state = state.0.lock().unwrap().committed == self.expected;
                (has_state && replication.get_status().role != Role::Recovering).then_some(())
            });
        }
    }

    fn write_snapshots(&self) {
        for (replication, state) in self.nodes.iter().flatten() {
            let state = state.0.lock().unwrap();
            let position = state.committed_position;
            let snapshot =
                replication.write_snapshot(position, |output| output.write_all(&state.committed));
            drop(state);
            replication.set_restart_point(snapshot.unwrap());
            wait_for("the restart point", || {
                (replication.get_status().restart_point.position == position).then_some(())
            });
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..6).for_each(|node| self.stop_node(node));
    }
}

#[test]
fn keeps_committed_entries_through_an_election_and_a_restart_of_all_nodes() {
    let mut cluster = Cluster::start();
    cluster.commit_entries(10, 300_000);
    let (leader, _) = cluster.wait_for_leader();
    cluster.stop_node(leader);
    cluster.commit_entries(10, 300_000);
    cluster.start_node(leader);
    cluster.wait_for_convergence();
    (0..5).for_each(|node| cluster.stop_node(node));
    (0..5).for_each(|node| cluster.start_node(node));
    cluster.commit_entries(1, 1);
    cluster.wait_for_convergence();
}

#[test]
fn wiped_voter_and_new_replica_start_from_a_snapshot() {
    let mut cluster = Cluster::start();
    cluster.commit_entries(5, 1000);
    cluster.wait_for_convergence();
    cluster.write_snapshots();
    let follower = (cluster.wait_for_leader().0 + 1) % 5;
    cluster.stop_node(follower);
    std::fs::remove_dir_all(cluster.directory.path().join(follower.to_string())).unwrap();
    cluster.commit_entries(5, 1000);
    for node in [follower, 5] {
        cluster.start_node(node);
        cluster.wait_for_convergence();
        assert_eq!(cluster.get_node(node).1.0.lock().unwrap().restore_count, 1);
        cluster.stop_node(node);
        cluster.start_node(node);
        cluster.commit_entries(1, 1);
        cluster.wait_for_convergence();
    }
    assert_eq!(cluster.get_node(5).0.get_status().role, Role::Replica);
}

/// Its store is deleted once the fetched snapshot is durable.
#[test]
fn declines_the_snapshot_of_a_state_that_a_restore_is_about_to_replace() {
    let mut cluster = Cluster::start();
    cluster.commit_entries(3, 1000);
    cluster.wait_for_convergence();
    let (leader, term) = cluster.wait_for_leader();
    let (follower, state) = cluster.get_node((leader + 1) % 5);
    let blocked_state = state.0.lock().unwrap();
    follower.report_divergence();
    let fetched = wait_for("the fetch", || {
        Some(follower.get_status().restart_point.position).filter(|position| position.index > 0)
    });
    cluster.get_node(leader).0.propose(term, Bytes::from_static(&[9]));
    let position = LogPosition { term, index: fetched.index + 1 };
    wait_for("a commit", || (follower.get_status().commit_index >= position.index).then_some(()));
    let offer_snapshot = || {
        let (sender, decision) = std::sync::mpsc::channel();
        let handle_decision = Box::new(move |is_installed| sender.send(is_installed).unwrap());
        let snapshot = follower.write_snapshot(position, |_| Ok(())).unwrap();
        follower.set_restart_point(
            snapshot.attach_store(AttachedStore { byte_count: 0, handle_decision }),
        );
        decision.recv().unwrap()
    };
    assert!(!offer_snapshot());
    drop(blocked_state);
    wait_for("the next entry", || {
        (state.0.lock().unwrap().committed_position == position).then_some(())
    });
    assert!(offer_snapshot());
}

/// Returns the address of a proxy that ends each connection after `max_bytes` from `target`.
fn start_cutting_proxy(target: SocketAddr, max_bytes: u64) -> SocketAddr {
    let listener = TcpListener::bind((target.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { continue };
            let (client, server) = (Arc::new(client), Arc::new(server));
            for (from, to) in [(client.clone(), server.clone()), (server, client)] {
                std::thread::spawn(move || {
                    _ = io::copy(&mut (&*from).take(max_bytes), &mut &*to);
                    _ = (to.shutdown(Shutdown::Write), from.shutdown(Shutdown::Read));
                });
            }
        }
    });
    address
}

#[test]
fn snapshot_transfer_continues_on_a_new_connection() {
    let mut cluster = Cluster::start();
    cluster.commit_entries(5, 1000);
    cluster.wait_for_convergence();
    let padding: Vec<u8> = (0..5_500_000).map(|_| rand::random()).collect();
    cluster.expected.extend(&padding);
    for (_, state) in cluster.nodes.iter().flatten() {
        state.0.lock().unwrap().committed.extend(&padding);
    }
    cluster.write_snapshots();
    for address in &mut cluster.addresses[..5] {
        *address = start_cutting_proxy(*address, 2_500_000);
    }
    cluster.start_node(5);
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_node(5).1.0.lock().unwrap().restore_count, 1);
}

#[test]
fn read_index_covers_earlier_commits_on_every_node_after_a_transfer() {
    let mut cluster = Cluster::start();
    cluster.start_node(5);
    cluster.commit_entries(3, 1000);
    cluster.wait_for_convergence();
    let target = (cluster.wait_for_leader().0 + 1) % 5;
    wait_for("the transfer", || {
        let (leader, _) = cluster.wait_for_leader();
        cluster.get_node(leader).0.transfer_leadership(Some(target as u16));
        (leader == target).then_some(())
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    for node in 0..6 {
        cluster.commit_entries(1, 1000);
        let commit_index =
            cluster.get_node(cluster.wait_for_leader().0).0.get_status().commit_index;
        assert!(runtime.block_on(cluster.get_node(node).0.read_index()).unwrap() >= commit_index);
    }
}
