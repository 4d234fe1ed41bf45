//! HTTP and WebSocket over TLS, with clients that share no code with the servers' framing.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;

use anyhow::{Result, bail};
use leasehold_api::Base64;
use leasehold_client::{Client, Transaction};
use leasehold_cluster::NodeId;
use leasehold_deployment::CertificateAuthority;
use leasehold_net::rustls::{ClientConnection, StreamOwned};
use leasehold_net::{load_client_config, parse_server_name};
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use leasehold_protocol::wire::{
    FRAME_HEADER_BYTES, Hello, LedgerRequest, LedgerResponse, decode_value, encode_value,
};
use leasehold_protocol::{Answer, Body, Consistency, KeyList, Query};
use serde_json::{Value, json};
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::{Message, WebSocket};

use crate::fixture::{EXECUTOR, Fixture, TIMEOUT, encode_increment};

const LEDGER: NodeId = NodeId::Ledger(0);

type TlsStream = StreamOwned<ClientConnection, TcpStream>;

fn connect_with_authority(address: &str, ca: &Path) -> Result<TlsStream> {
    let session = ClientConnection::new(load_client_config(ca)?, parse_server_name(address)?)?;
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    Ok(StreamOwned::new(session, socket))
}

impl Fixture {
    fn connect_with_tls(&self, address: &str) -> Result<TlsStream> {
        connect_with_authority(address, &self.cluster.get_profile().ca.unwrap())
    }

    fn get_http_address(&self, node: NodeId) -> &str {
        self.cluster.get_node(node).http.strip_prefix("https://").unwrap()
    }

    /// Returns the lines of the body, if the status is 200. HTTP/1.0 has no chunks.
    fn send_request(
        &self,
        node: NodeId,
        request_line: &str,
        body: &str,
    ) -> Result<impl Iterator<Item = String> + use<>> {
        let mut stream = self.connect_with_tls(self.get_http_address(node))?;
        let headers = format!("content-type: application/json\r\ncontent-length: {}", body.len());
        stream
            .write_all(format!("{request_line} HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes())?;
        let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
        let head: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
        assert_eq!(head[0], "HTTP/1.0 200 OK", "{request_line}: {:?}", lines.next());
        Ok(lines)
    }

    /// Returns after the exchange of `Hello`s. The client's is in two fragments around a ping.
    fn open_socket(&self, address: &str, path: &str) -> Result<WebSocket<TlsStream>> {
        let stream = self.connect_with_tls(address)?;
        let (mut socket, _) = tungstenite::client(format!("wss://{address}{path}"), stream)?;
        let hello = Hello { chain_id: self.chain_id, nonce: [0; 16] }.encode();
        let create_fragment = |payload: &[u8], kind, is_final| {
            Message::Frame(Frame::message(payload.to_vec(), OpCode::Data(kind), is_final))
        };
        socket.write(create_fragment(&hello[..5], Data::Binary, false))?;
        socket.write(Message::Ping("ping".into()))?;
        socket.send(create_fragment(&hello[5..], Data::Continue, true))?;
        let mut answers = [socket.read()?, socket.read()?];
        answers.sort_by_key(Message::is_binary);
        let [pong, hello] = answers;
        assert_eq!(pong, Message::Pong("ping".into()));
        Hello::decode(&hello.into_data()[FRAME_HEADER_BYTES..], self.chain_id)?;
        Ok(socket)
    }
}

/// Returns the sum of the lengths of the values.
fn read_over_socket(socket: &mut WebSocket<TlsStream>, keys: &[&str]) -> Result<usize> {
    let query = Query::Records(KeyList::new(keys)?);
    let request = LedgerRequest::Query { id: 1, consistency: Consistency::Linearizable, query };
    socket.send(Message::binary(encode_value(&request)))?;
    match decode_value(&crate::websocket::read_payload(socket)?)? {
        LedgerResponse::Answer { answer: Answer::Records(records), .. } => {
            Ok(records.values.get_value_bytes())
        }
        response => bail!("expected records, received {response:?}"),
    }
}

#[test]
fn serves_writes_reads_events_and_sockets_over_tls() -> Result<()> {
    let fixture = Fixture::start()?;
    let leader = fixture.cluster.find_leader(TIMEOUT)?;
    // A follower forwards a write to the leader over TLS too.
    let follower = fixture.cluster.list_ledgers().find(|&node| node != leader).unwrap();
    let mut events = fixture.send_request(follower, "GET /v1/records/watch?prefix=game/", "")?;
    let (key, keys) = (fixture.load_key("game"), KeyList::new(["game/a"])?);
    let write = Body::Write { keys, operations: encode_increment(0).into() };
    let encoding = fixture.create_transaction(&key, write).sign(&key).encoding;
    let request = json!({ "raw": Base64::from(&encoding[..]) }).to_string();
    fixture.send_request(follower, "POST /v1/transactions", &request)?.for_each(drop);

    // A node reaches the other voters' client ports with its own certificate authority.
    let voters: String = fixture.send_request(follower, "GET /v1/voters", "")?.collect();
    let voters: leasehold_api::VotersResponse = serde_json::from_str(&voters)?;
    assert!(voters.voters.iter().all(|voter| voter.status.is_some()), "{voters:?}");

    let expected = json!(Base64::from(&1u64.to_le_bytes()[..]));
    let mut body = fixture.send_request(follower, "GET /v1/records?key=game/a", "")?;
    let read: Value = serde_json::from_str(&body.next().unwrap())?;
    assert_eq!(read["records"][0]["value"], expected);
    let event = events.find(|line| line.contains("game/a")).unwrap();
    let event: Value = serde_json::from_str(event.trim_start_matches("data: "))?;
    assert_eq!(event["records"][0]["value"], expected);

    let mut ledger_socket = fixture.open_socket(fixture.get_http_address(LEDGER), "/v1/socket")?;
    assert_eq!(read_over_socket(&mut ledger_socket, &["game/a"])?, 8);
    let executor_address = &fixture.cluster.get_node(EXECUTOR).address;
    for mut socket in [ledger_socket, fixture.open_socket(executor_address, "/")?] {
        socket.close(None)?;
        while !socket.read()?.is_close() {}
    }

    let other_authority = tempfile::tempdir()?;
    CertificateAuthority::create(other_authority.path(), &["127.0.0.1"])?;
    for node in [LEDGER, EXECUTOR] {
        let mut metrics = fixture.send_request(node, "GET /metrics", "")?;
        assert!(metrics.any(|line| line.starts_with("leasehold_")), "{node} has no metrics");
        let ca = other_authority.path().join("ca.pem");
        let mut stream = connect_with_authority(fixture.get_http_address(node), &ca)?;
        let error = stream.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap_err();
        assert!(error.to_string().contains("invalid peer certificate"), "{error}");
    }
    fixture.assert_undisturbed()
}

#[tokio::test]
async fn idle_sockets_keep_no_memory_of_their_largest_messages() -> Result<()> {
    /// Each socket reads 8 MiB, which is 768 MiB in all.
    const SOCKET_COUNT: usize = 96;
    const KEY_COUNT: usize = 128;
    const MAX_MEMORY_BYTES: u64 = 500 << 20;
    let fixture = Fixture::start()?;
    let client = Client::new(&fixture.cluster.get_profile())?;
    client.write(Transaction::new().put("large", vec![7; MAX_RECORD_BYTES])).await?;
    let mut sockets = Vec::new();
    for _ in 0..SOCKET_COUNT {
        let mut socket = fixture.open_socket(fixture.get_http_address(LEDGER), "/v1/socket")?;
        let value_bytes = read_over_socket(&mut socket, &["large"; KEY_COUNT])?;
        assert_eq!(value_bytes, KEY_COUNT * MAX_RECORD_BYTES);
        // Without the client's own buffer.
        sockets.push(socket.into_inner());
    }
    let peak_bytes = fixture.cluster.get_usage(LEDGER).peak_memory_bytes;
    println!("{LEDGER} used at most {} MiB", peak_bytes >> 20);
    assert!(peak_bytes < MAX_MEMORY_BYTES, "{LEDGER} used {peak_bytes} bytes");
    fixture.assert_undisturbed()
}
