//! A node and a peer of protocol version 1, which the test plays, connect in both directions.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use leasehold_consensus::Event;
use leasehold_protocol::{ChainId, StateHash};
use leasehold_replication::{Application, Replication, ReplicationConfig, SnapshotReader, Storage};

const CHAIN_ID: ChainId = ChainId([7; 8]);
const CONTROL_LANE: u8 = 0;

struct IdleApplication;

impl Application for IdleApplication {
    fn handle_event(&mut self, _: Event) {}

    fn restore_snapshot(&mut self, _: SnapshotReader) -> io::Result<()> {
        Err(io::Error::other("no peer has a snapshot"))
    }

    fn handle_failure(&mut self, error: io::Error) {
        panic!("{error}");
    }
}

fn encode_old_hello(node: u8) -> Vec<u8> {
    [&b"LSHP\x01\0"[..], &CHAIN_ID.0, &[node, CONTROL_LANE]].concat()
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

#[test]
fn connects_to_and_accepts_a_peer_of_version_1() {
    // An address of its own keeps outgoing connections, which use 127.0.0.1, off these ports.
    let host = format!("127.2.{}.{}:0", rand::random::<u8>(), rand::random_range(1..255));
    let mut listeners: Vec<_> = (0..5).map(|_| TcpListener::bind(&host).unwrap()).collect();
    let voters = listeners.iter().map(|socket| socket.local_addr().unwrap().to_string()).collect();
    let address = listeners.remove(0).local_addr().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (storage, _) = Storage::open(directory.path(), CHAIN_ID, 0).unwrap();
    let mut config = ReplicationConfig::new(0, CHAIN_ID, address, voters, None);
    config.first_state_hash = Some(StateHash([1; 16]));
    let replication = Replication::start(config, storage, IdleApplication).unwrap();

    let mut incoming = TcpStream::connect(address).unwrap();
    write_frame(&mut incoming, &encode_old_hello(1));
    assert_eq!(read_frame(&mut incoming), encode_old_hello(0));
    assert!(read_frame(&mut incoming).is_empty(), "expected a keepalive");

    // Each of the two lanes connects with version 2, and then with version 1.
    let outgoing = listeners[0].incoming().take(100).find_map(|socket| {
        let mut socket = socket.unwrap();
        let hello = read_frame(&mut socket);
        write_frame(&mut socket, &encode_old_hello(1));
        (hello == encode_old_hello(0)).then_some(socket)
    });
    let mut outgoing = outgoing.expect("the node did not connect with version 1");
    assert!((0..100).any(|_| !read_frame(&mut outgoing).is_empty()), "expected a poll");
    replication.stop();
}
