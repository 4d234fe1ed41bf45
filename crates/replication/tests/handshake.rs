//! Which peers a node accepts. The test plays them.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::time::Duration;

use leasehold_consensus::Event;
use leasehold_net::PEER_LIMITS;
use leasehold_protocol::wire::PEER_VERSION;
use leasehold_protocol::{ChainId, StateHash, VersionRange};
use leasehold_replication::{Application, Replication, ReplicationConfig, SnapshotReader, Storage};

const CHAIN_ID: ChainId = ChainId([7; 8]);
const CONTROL_LANE: u8 = 0;
const NO_STATE_HASH: u8 = 0;

struct IdleApplication;

impl Application for IdleApplication {
    fn handle_event(&mut self, _: Event) -> Option<StateHash> {
        None
    }

    fn restore_snapshot(&mut self, _: SnapshotReader) -> io::Result<()> {
        Err(io::Error::other("no peer has a snapshot"))
    }

    fn handle_failure(&mut self, error: io::Error) {
        panic!("{error}");
    }
}

fn encode_old_hello(node: u8) -> Vec<u8> {
    [&b"LSHP\x02\0"[..], &CHAIN_ID.0, &[node, CONTROL_LANE, NO_STATE_HASH]].concat()
}

fn write_frame(socket: &mut TcpStream, payload: &[u8]) {
    socket.write_all(&[&(payload.len() as u32).to_le_bytes(), payload].concat()).unwrap();
}

fn read_frame(socket: &mut TcpStream) -> Vec<u8> {
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut header = [0; 4];
    socket.read_exact(&mut header).unwrap();
    let mut payload = vec![0; u32::from_le_bytes(header) as usize];
    socket.read_exact(&mut payload).unwrap();
    payload
}

/// Returns voter 0, its address, and the listeners of the other voters.
fn start_voter(directory: &Path) -> (Replication, SocketAddr, Vec<TcpListener>) {
    // An address of its own keeps outgoing connections, which use 127.0.0.1, off these ports.
    let host = format!("127.2.{}.{}:0", rand::random::<u8>(), rand::random_range(1..255));
    let mut listeners: Vec<_> = (0..5).map(|_| TcpListener::bind(&host).unwrap()).collect();
    let voters = listeners.iter().map(|socket| socket.local_addr().unwrap().to_string()).collect();
    let address = listeners.remove(0).local_addr().unwrap();
    let (storage, _) = Storage::open(directory, CHAIN_ID, 0).unwrap();
    let mut config = ReplicationConfig::new(0, CHAIN_ID, address, voters, None);
    config.first_state_hash = Some(StateHash([1; 16]));
    (Replication::start(config, storage, IdleApplication).unwrap(), address, listeners)
}

#[test]
fn accepts_a_voter_after_more_replica_connections_than_the_listener_admits() {
    let directory = tempfile::tempdir().unwrap();
    let (replication, address, _listeners) = start_voter(directory.path());
    let connect = |node: u8| {
        let mut socket = TcpStream::connect(address).unwrap();
        let VersionRange { min, max } = VersionRange::SUPPORTED;
        let fields = [node, CONTROL_LANE, NO_STATE_HASH, min, max, min];
        write_frame(
            &mut socket,
            &[b"LSHP", &PEER_VERSION.to_le_bytes()[..], &CHAIN_ID.0, &fields].concat(),
        );
        assert!(read_frame(&mut socket).starts_with(b"LSHP"));
        socket
    };
    let nodes = (5..105).cycle().take(PEER_LIMITS.max_connections + 1).chain([1]);
    drop(nodes.map(connect).collect::<Vec<_>>());
    replication.stop();
}

#[test]
fn sends_only_its_own_version_to_a_peer_of_another_version() {
    let directory = tempfile::tempdir().unwrap();
    let (replication, address, listeners) = start_voter(directory.path());
    let incoming = TcpStream::connect(address).unwrap();
    for mut socket in [incoming, listeners[0].accept().unwrap().0] {
        write_frame(&mut socket, &encode_old_hello(1));
        assert!(
            read_frame(&mut socket)
                .starts_with(&[b"LSHP", &PEER_VERSION.to_le_bytes()[..]].concat())
        );
        assert_eq!(socket.read(&mut [0]).unwrap(), 0, "expected the connection to close");
    }
    replication.stop();
}
