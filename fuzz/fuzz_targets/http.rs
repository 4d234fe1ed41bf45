//! No HTTP request makes a node panic. This process becomes the archive of a temporary cluster on loopback,
//! because an archive has every route. The other nodes need `cargo build --release`.
#![no_main]

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_config::LedgerConfig;

const BINARY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../target/release/leasehold");
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// A watch, or a read of a later height, has no prompt response.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(50);

struct Server {
    address: String,
    /// Those of the OpenAPI specification, up to their first parameter, and those that it omits.
    paths: Vec<String>,
    _cluster: Cluster,
}

static SERVER: LazyLock<Server> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap().keep();
    let options = ClusterOptions { archive_count: 1, ..ClusterOptions::new(BINARY, &directory) };
    let cluster = Cluster::start(options).unwrap();
    cluster.kill_node(NodeId::Archive(0)).unwrap();
    let node = cluster.get_node(NodeId::Archive(0));
    let config = LedgerConfig::load(&node.config).unwrap();
    thread::spawn(|| leasehold_ledger::run_ledger(config, None).unwrap());
    let address = node.http.trim_start_matches("http://").to_owned();
    let (specification, start_time) = (b"GET /openapi.json HTTP/1.0\r\n\r\n", Instant::now());
    let response = loop {
        match send_request(&address, specification, START_TIMEOUT) {
            Ok(response) => break String::from_utf8(response).unwrap(),
            Err(error) => assert!(start_time.elapsed() < START_TIMEOUT, "{error}"),
        }
        thread::sleep(RESPONSE_TIMEOUT);
    };
    let paths = response.split('"').filter(|text| text.starts_with("/v1/"));
    let paths = paths.chain(["/", "/history.json", "/v1/socket", "/archives/"]);
    let paths = paths.map(|path| path.split('{').next().unwrap().to_owned()).collect();
    Server { address, paths, _cluster: cluster }
});

/// Returns what arrives until the end of the connection, or until `timeout` without data.
fn send_request(address: &str, request: &[u8], timeout: Duration) -> std::io::Result<Vec<u8>> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, Vec::new());
    stream.set_read_timeout(Some(timeout))?;
    let _ = stream.write_all(request).and_then(|()| stream.read_to_end(&mut response));
    Ok(response)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [method, path_index, input @ ..] = input else { return };
    let mut pieces = input.splitn(3, |&byte| byte == b'|');
    let [target, body, headers] = [(); 3].map(|()| pieces.next().unwrap_or_default());
    let method = ["GET", "POST", "GET", "HEAD", "OPTIONS"][usize::from(*method) % 5];
    let path = &SERVER.paths[usize::from(*path_index) % SERVER.paths.len()];
    let fields = format!(" HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n", body.len());
    let header_end: &[u8] = if headers.is_empty() { b"\r\n" } else { b"\r\n\r\n" };
    let request = [
        method.as_bytes(),
        b" ",
        path.as_bytes(),
        target,
        fields.as_bytes(),
        headers,
        header_end,
        body,
    ];
    let response = send_request(&SERVER.address, &request.concat(), RESPONSE_TIMEOUT).unwrap();
    assert!(!response.starts_with(b"HTTP/1.1 500"), "{}", response.escape_ascii());
});
