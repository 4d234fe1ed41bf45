//! An executor's client port on a real cluster: transports, bad input and slow readers.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Result, bail};
use leasehold_client::{Client, Delegation, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions};
use leasehold_net::rustls::{ClientConnection, StreamOwned};
use leasehold_protocol::wire::*;
use leasehold_protocol::{ChainId, Error};
use tempfile::TempDir;
use tungstenite::Message;
use websocket::read_payload;

#[path = "common/websocket.rs"]
mod websocket;

const TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    client: Client,
    handle: Delegation,
    address: String,
    chain_id: ChainId,
    cluster: Cluster,
    directory: TempDir,
}

impl Fixture {
    async fn start(use_tls: bool) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(env!("CARGO_BIN_EXE_leasehold"), directory.path());
        let cluster = Cluster::start(ClusterOptions { executor_count: 1, use_tls, ..options })?;
        let client = Client::new(&cluster.get_profile())?.with_timeout(TIMEOUT);
        let handle = client.delegate("match").keys(["a"]).await?;
        let address = client.list_leases().await?.remove(0).address;
        let chain_id = cluster.get_profile().chain_id;
        Ok(Self { client, handle, address, chain_id, cluster, directory })
    }

    fn connect(&self) -> Result<TcpStream> {
        let socket = TcpStream::connect(&self.address)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        Ok(socket)
    }

    fn encode_hello(&self) -> Vec<u8> {
        Hello { chain_id: self.chain_id, nonce: [0; 16] }.encode()
    }

    async fn encode_subscription(&self) -> Result<Vec<u8>> {
        Ok(encode_value(&ExecutorRequest::Open(Box::new(Open {
            channel: 0,
            assignment: self.client.get_delegation(self.handle.get_number()).await?.assignment,
            token: leasehold_protocol::parse_token(
                self.handle.issue_observer_token(TIMEOUT * 10)?.as_bytes(),
            )?,
            writer: None,
            subscription: Some(Default::default()),
            replays: false,
        }))))
    }
}

fn encode_frames(payloads: &[&[u8]]) -> Vec<u8> {
    let mut frames = Vec::new();
    payloads.iter().for_each(|payload| append_frame(&mut frames, |output| output.extend(*payload)));
    frames
}

/// Reads until the executor closes the connection. Returns the first reason that it gave for
/// closing a channel or the connection, and the updates before it.
fn read_until_disconnected(mut socket: TcpStream) -> Result<(Error, Vec<u64>)> {
    let (mut received, mut sequences) = (Vec::new(), Vec::new());
    socket.read_to_end(&mut received)?;
    let mut input = received.as_slice();
    take_frame(&mut input, usize::MAX)?;
    while let Some(payload) = take_frame(&mut input, usize::MAX)? {
        for response in decode_messages(payload) {
            match response? {
                ExecutorResponse::Update { update, .. } => sequences.push(update.sequence.0),
                ExecutorResponse::Disconnect(error) => return Ok((*error, sequences)),
                ExecutorResponse::Closed { ref reason, .. }
                    if let CloseReason::Error(error) = &**reason =>
                {
                    return Ok((error.clone(), sequences));
                }
                _ => {}
            }
        }
    }
    bail!("the executor gave no reason")
}

#[tokio::test(flavor = "multi_thread")]
async fn names_the_cause_of_bad_input_and_keeps_serving() -> Result<()> {
    let fixture = Fixture::start(false).await?;
    let (mut silent, mut truncated) = (fixture.connect()?, fixture.connect()?);
    let hello = fixture.encode_hello();
    truncated.write_all(&[encode_frames(&[&hello]), vec![9, 0, 0, 0, 1]].concat())?;
    let other_chain = Hello { chain_id: ChainId([0; 8]), nonce: [0; 16] }.encode();
    for (input, expected) in [
        (encode_frames(&[b"not a handshake"]), "malformed"),
        (encode_frames(&[&other_chain]), "chain_mismatch"),
        (encode_frames(&[&hello, &[200, 1]]), "malformed"),
        ([encode_frames(&[&hello]), vec![0xff; 4]].concat(), "too_large"),
    ] {
        let mut socket = fixture.connect()?;
        socket.write_all(&input)?;
        assert_eq!(read_until_disconnected(socket)?.0.get_code(), expected);
    }
    let (mut socket, mut response) = (fixture.connect()?, String::new());
    socket.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\n")?;
    socket.read_to_string(&mut response)?;
    assert!(response.starts_with("HTTP/1.1 400"), "{response}");

    assert_eq!(silent.read(&mut [0; 1])?, 0);
    assert!(read_until_disconnected(truncated)?.0.to_string().contains("not complete"));
    fixture.handle.finish(Transaction::new().put("a", "b")).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn closes_a_subscription_that_stops_reading_and_serves_the_writer() -> Result<()> {
    let fixture = Fixture::start(false).await?;
    let mut socket = fixture.connect()?;
    let subscription = fixture.encode_subscription().await?;
    socket.write_all(&encode_frames(&[&fixture.encode_hello(), &subscription]))?;
    socket.peek(&mut [0; 1])?;
    for step in 0..1000 {
        fixture.handle.apply(Transaction::new().put("a", [step as u8; 60_000])).await?;
    }
    // A malformed request ends the connection, which the closed channel leaves open.
    socket.write_all(&encode_frames(&[&[200, 1]]))?;
    let (error, sequences) = read_until_disconnected(socket)?;
    assert_eq!(error, Error::SlowConsumer);
    assert_eq!(sequences.len(), UPDATE_WINDOW.div_ceil(60_000) as usize);
    assert!(sequences.windows(2).all(|pair| pair[1] == pair[0] + 1));
    fixture.handle.finish(Transaction::new()).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_websocket_and_frames_over_tls_and_refuses_plaintext() -> Result<()> {
    let fixture = Fixture::start(true).await?;
    let ca = fixture.directory.path().join(fixture.cluster.get_profile().ca.expect("TLS is on"));
    let name = leasehold_net::parse_server_name(&fixture.address)?;
    let config = leasehold_net::load_client_config(&ca)?;
    let session = ClientConnection::new(config.clone(), name.clone())?;
    let stream = StreamOwned::new(session, fixture.connect()?);
    let (mut websocket, _) = tungstenite::client(format!("ws://{}/", fixture.address), stream)?;
    websocket.send(Message::binary(fixture.encode_hello()))?;
    websocket.send(Message::binary(fixture.encode_subscription().await?))?;
    Hello::decode(&read_payload(&mut websocket)?, fixture.chain_id)?;
    let mut update_bytes = None;
    while update_bytes.is_none() {
        for response in decode_messages(&read_payload(&mut websocket)?) {
            match response? {
                ExecutorResponse::Opened { .. } => {
                    fixture.handle.apply(Transaction::new().put("a", [7; 65_536])).await?;
                }
                ExecutorResponse::Update { update, .. } => update_bytes = Some(update.delta.len()),
                response => assert!(matches!(response, ExecutorResponse::Heartbeat { .. })),
            }
        }
    }
    assert!(update_bytes > Some(65_536));

    // A client may keep its socket open after close_notify, until the executor closes it.
    let mut stream = StreamOwned::new(ClientConnection::new(config, name)?, fixture.connect()?);
    stream.write_all(&encode_frames(&[&fixture.encode_hello()]))?;
    stream.conn.send_close_notify();
    stream.flush()?;
    let byte_count = stream.sock.take(1024).read_to_end(&mut Vec::new())?;
    assert!(byte_count < 1024, "the connection still receives heartbeats");

    let (mut plaintext, mut response) = (fixture.connect()?, Vec::new());
    plaintext.write_all(&encode_frames(&[&fixture.encode_hello()]))?;
    plaintext.read_to_end(&mut response)?;
    assert_eq!(response.first(), Some(&0x15), "expected only a TLS alert: {response:?}");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn evicts_from_the_host_that_fills_the_listener() -> Result<()> {
    let fixture = Fixture::start(false).await?;
    let executor = fixture.cluster.list_executors().next().unwrap();
    let path = &fixture.cluster.get_node(executor).config;
    let config = std::fs::read_to_string(path)?;
    let (other_settings, _) = config.split_once("[limits]").unwrap();
    std::fs::write(path, format!("{other_settings}[limits]\nmax_connections = 4\n"))?;
    fixture.handle.finish(Transaction::new()).await?;
    let (address, hello) = (fixture.address.parse()?, encode_frames(&[&fixture.encode_hello()]));
    fixture.cluster.kill_node(executor)?;
    fixture.cluster.restart_node(executor)?;
    // Returns the connection if the executor answers its handshake.
    let connect = async |host: &str| -> Result<TcpStream> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind(format!("{host}:0").parse()?)?;
        let mut socket = socket.connect(address).await?.into_std()?;
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.write_all(&hello)?;
        socket.read_exact(&mut [0; 1])?;
        Ok(socket)
    };
    let (start_time, mut sockets) = (std::time::Instant::now(), Vec::new());
    while sockets.len() < 4 {
        assert!(start_time.elapsed() < TIMEOUT, "{} connections", sockets.len());
        sockets.extend(connect("127.0.0.2").await);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(connect("127.0.0.2").await.is_err());

    let _admitted = connect("127.0.0.3").await?;
    let evicted = sockets.pop().unwrap().take(1024).read_to_end(&mut Vec::new())?;
    assert!(evicted < 1024, "the newest connection still receives heartbeats");
    Ok(())
}
