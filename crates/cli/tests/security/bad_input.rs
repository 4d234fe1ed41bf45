use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use leasehold_cluster::NodeId;
use leasehold_config::LedgerConfig;
use leasehold_net::{Connector, FRAME_TIMEOUT, HANDSHAKE_TIMEOUT};
use leasehold_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use leasehold_protocol::wire::{FRAME_HEADER_BYTES, Hello, append_frame};
use leasehold_rpc::limit_duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{EXECUTOR, Fixture};

const LEDGER: NodeId = NodeId::Ledger(0);
/// The longest of the servers' timeouts, twice.
const CLOSE_TIMEOUT: Duration = FRAME_TIMEOUT.saturating_add(HANDSHAKE_TIMEOUT).saturating_mul(2);
const DRIP_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
enum Continuation {
    Silence,
    Shutdown,
    /// One more byte at each `DRIP_INTERVAL`, which an idle timeout would never notice.
    Drip,
}

/// Returns what the server sent before it closed the connection.
async fn send_until_closed(
    connector: &Connector,
    address: &str,
    input: &[u8],
    continuation: Continuation,
) -> Result<String> {
    let (mut reader, mut writer) = tokio::io::split(connector.connect(address).await?);
    let send_input = async {
        writer.write_all(input).await?;
        writer.flush().await?;
        match continuation {
            Continuation::Silence => Ok(()),
            Continuation::Shutdown => writer.shutdown().await,
            Continuation::Drip => loop {
                tokio::time::sleep(DRIP_INTERVAL).await;
                writer.write_all(b"a").await?;
                writer.flush().await?;
            },
        }
    };
    let mut output = Vec::new();
    let exchange = async {
        tokio::select! {
            _ = reader.read_to_end(&mut output) => Ok(()),
            never = async { drop(send_input.await); std::future::pending().await } => never,
        }
    };
    let start = String::from_utf8_lossy(&input[..input.len().min(40)]);
    (limit_duration(CLOSE_TIMEOUT, exchange).await)
        .with_context(|| format!("{address} stayed open after {start:?} and {continuation:?}"))?;
    Ok(String::from_utf8_lossy(&output).into_owned())
}

fn encode_hello_frame(fixture: &Fixture) -> Vec<u8> {
    let (hello, mut frame) = (Hello { chain_id: fixture.chain_id, nonce: [0; 16] }, Vec::new());
    append_frame(&mut frame, |payload| payload.extend(hello.encode()));
    frame
}

fn list_addresses(fixture: &Fixture) -> ([String; 2], [String; 2]) {
    let nodes = [LEDGER, EXECUTOR].map(|node| fixture.cluster.get_node(node));
    (nodes.map(|node| node.address.clone()), nodes.map(|node| node.http.replace("https://", "")))
}

#[tokio::test]
async fn every_listener_closes_oversized_truncated_and_slow_input() -> Result<()> {
    use Continuation::{Drip, Shutdown, Silence};
    let fixture = Fixture::start()?;
    let (binary_addresses, http_addresses) = list_addresses(&fixture);
    let ledger_config = LedgerConfig::load(&fixture.cluster.get_node(LEDGER).config)?;
    let (peer_address, peer) = (&ledger_config.peers[0], &ledger_config.create_peer_connector()?);
    let (client, plain, hello) =
        (&fixture.connector, &Connector::default(), encode_hello_frame(&fixture));
    let after_hello = |bytes: &[u8]| [&hello, bytes].concat();
    let long_header = [b"GET /healthz HTTP/1.1\r\nx: ", &[b'a'; 1 << 20][..]].concat();
    let mut other_version = hello.clone();
    other_version[8] = 9;

    // Each case has a connector, an address, the input, what follows it, and a part of the answer.
    let mut cases = Vec::new();
    for address in &binary_addresses {
        cases.extend([
            (client, address, after_hello(&[0xff; 4]), Silence, "the frame's size"),
            (client, address, after_hello(&[2, 0, 0, 0, 0xff, 0x7f]), Silence, ""),
            (client, address, after_hello(&[200, 0, 0, 0, 1]), Shutdown, ""),
            (client, address, after_hello(&[200, 0, 0, 0]), Drip, ""),
            (client, address, other_version.clone(), Silence, "protocol version 9"),
        ]);
    }
    let post = "POST /v1/transactions HTTP/1.1\r\ncontent-type: application/json\r\ncontent-length";
    let ledger_http = &http_addresses[0];
    cases.extend([
        (client, ledger_http, format!("{post}: 999999999\r\n\r\n").into(), Silence, "too_large"),
        (client, ledger_http, format!("{post}: 999\r\n\r\n{{").into(), Drip, ""),
        (peer, peer_address, vec![0xff; 4], Silence, ""),
        (peer, peer_address, vec![200, 0, 0, 0], Drip, ""),
        (client, peer_address, vec![0; 4], Silence, ""),
    ]);
    let upgrade = "GET /v1/socket HTTP/1.1\r\nhost: a\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
        sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let hello_payload = &hello[FRAME_HEADER_BYTES..];
    let hello_header = [0x82, 0x80 | hello_payload.len() as u8, 0, 0, 0, 0];
    let after_upgrade =
        |bytes: &[u8]| [upgrade.as_bytes(), &hello_header, hello_payload, bytes].concat();
    let oversized_header = [0x82, 0xff, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0];
    let partial_message = [0x82, 0xfd, 0, 0, 0, 0, 1];
    for address in [ledger_http, &binary_addresses[1]] {
        cases.extend([
            (client, address, after_upgrade(&oversized_header), Silence, "the message's size"),
            (client, address, after_upgrade(&partial_message), Shutdown, ""),
            (client, address, after_upgrade(&partial_message), Drip, "not complete after"),
        ]);
    }
    for address in binary_addresses.iter().chain(&http_addresses) {
        cases.extend([
            (client, address, Vec::new(), Silence, ""),
            (client, address, long_header.clone(), Silence, ""),
            (client, address, b"GET /healthz HTTP/1.1\r\nx: ".to_vec(), Drip, ""),
        ]);
    }
    for address in binary_addresses.iter().chain(&http_addresses).chain([peer_address]) {
        let tls_record_header = vec![22, 3, 1, 1, 0];
        cases.extend([
            (plain, address, hello.clone(), Silence, ""),
            (plain, address, Vec::new(), Silence, ""),
            (plain, address, tls_record_header, Drip, ""),
        ]);
    }
    let checks = cases.iter().map(async |(connector, address, input, continuation, expected)| {
        let output = send_until_closed(connector, address, input, *continuation).await?;
        ensure!(output.contains(expected), "{address} sent {output:?}, without {expected:?}");
        Ok(())
    });
    let failures: Vec<_> = join_all(checks).await.into_iter().filter_map(Result::err).collect();
    assert!(failures.is_empty(), "{failures:#?}");
    fixture.assert_undisturbed()
}

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_requests_of_many_connections_stay_under_a_memory_cap() -> Result<()> {
    const CONNECTION_COUNT: usize = 1000;
    /// Each listener is offered 1,000 MiB.
    const MAX_MEMORY_BYTES: u64 = 800 << 20;
    let fixture = Fixture::start()?;
    let (binary_addresses, [http_address, _]) = list_addresses(&fixture);
    let body = vec![b' '; MAX_REQUEST_FRAME_BYTES - 1];
    let length = (MAX_REQUEST_FRAME_BYTES as u32).to_le_bytes();
    let frame = [&encode_hello_frame(&fixture), &length[..], &body].concat();
    let head = format!(
        "POST /v1/transactions HTTP/1.1\r\ncontent-type: application/json\r\n\
         content-length: {MAX_REQUEST_FRAME_BYTES}\r\n\r\n"
    );
    let request = [head.as_bytes(), &body].concat();
    let targets = binary_addresses.iter().map(|address| (address, &frame));
    for (address, input) in targets.chain([(&http_address, &request)]) {
        let mut streams = Vec::new();
        for _ in 0..CONNECTION_COUNT {
            streams.push(fixture.connector.connect(address).await?);
        }
        let deadline = Instant::now() + FRAME_TIMEOUT / 3;
        let writes = streams.iter_mut().map(|stream| {
            // A server may stop reading, or disconnect.
            tokio::time::timeout_at(deadline.into(), async { drop(stream.write_all(input).await) })
        });
        drop(try_join_all(writes).await);
        fixture.delegate_keys("client", &[address]).await?;
    }
    for node in [LEDGER, EXECUTOR] {
        let peak_bytes = fixture.cluster.get_usage(node).peak_memory_bytes;
        println!("{node} used at most {} MiB", peak_bytes >> 20);
        assert!(peak_bytes < MAX_MEMORY_BYTES, "{node} used {peak_bytes} bytes");
    }
    fixture.assert_undisturbed()
}
