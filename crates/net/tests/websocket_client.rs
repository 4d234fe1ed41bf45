//! Checks the WebSocket client against tungstenite's server.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::JoinHandle;

use leasehold_net::{Connector, FrameReader, Url};
use leasehold_protocol::wire::append_frame;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tungstenite::Message;
use tungstenite::handshake::server::{Request, Response};

/// Returns a connector whose base URL has the path `/game`.
fn start_server(serve: impl FnOnce(TcpStream) + Send + 'static) -> (Connector, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = Url::parse(&format!("http://{}/game/", listener.local_addr().unwrap())).unwrap();
    let thread = std::thread::spawn(move || serve(listener.accept().unwrap().0));
    (Connector::default().with_base_url(url), thread)
}

fn create_payloads() -> Vec<Vec<u8>> {
    let lengths = [1, 125, 126, 16_384, 16_385, 70_001, 3];
    lengths.map(|length| (0..length).map(|index: u32| (index % 251) as u8).collect()).into()
}

#[tokio::test]
async fn exchanges_frames_and_answers_pings_however_the_bytes_are_split() {
    let mut frames = Vec::new();
    for payload in create_payloads() {
        append_frame(&mut frames, |output| output.extend(payload));
    }
    for chunk_bytes in [3, 127, 70_000, frames.len()] {
        let response = frames.clone();
        let (connector, server) = start_server(move |stream| {
            let check_path = |request: &Request, response: Response| {
                assert_eq!(request.uri(), "/game/relays/a/v1/socket");
                Ok(response)
            };
            let mut socket = tungstenite::accept_hdr(stream, check_path).unwrap();
            for payload in create_payloads() {
                assert_eq!(socket.read().unwrap(), Message::binary(payload));
            }
            for piece in response.chunks(chunk_bytes) {
                socket.write(Message::binary(piece.to_vec())).unwrap();
            }
            socket.send(Message::Ping("ping".into())).unwrap();
            assert_eq!(socket.read().unwrap(), Message::Pong("ping".into()));
            socket.close(None).unwrap();
            // The close frame must end the client's stream while the socket is open.
            drop(socket.read());
        });
        let mut stream = connector.connect("/relays/a").await.unwrap();
        for chunk in frames.chunks(chunk_bytes) {
            stream.write_all(chunk).await.unwrap();
        }
        stream.flush().await.unwrap();
        let (mut received, mut buffer) = (Vec::new(), vec![0; chunk_bytes + 1]);
        while let length @ 1.. = stream.read(&mut buffer).await.unwrap() {
            received.extend_from_slice(&buffer[..length]);
        }
        assert!(received == frames, "with chunks of {chunk_bytes} bytes");
        drop(stream);
        server.join().unwrap();
    }
}

/// Writes `response`, in which `KEY` stands for the expected `Sec-WebSocket-Accept`, and then `bytes`.
fn start_scripted_server(response: &'static str, bytes: &'static [u8]) -> Connector {
    let serve = move |mut stream: TcpStream| {
        let mut request = [0; 1024];
        let length = stream.read(&mut request).unwrap();
        let request = std::str::from_utf8(&request[..length]).unwrap();
        let key = request.split("Sec-WebSocket-Key: ").nth(1).unwrap().trim();
        let accept_key = tungstenite::handshake::derive_accept_key(key.as_bytes());
        stream
            .write_all(&[response.replace("KEY", &accept_key).as_bytes(), bytes].concat())
            .unwrap();
    };
    start_server(serve).0
}

const ACCEPTANCE: &str = "HTTP/1.1 101 Switching Protocols\r\nSec-WebSocket-Accept: KEY\r\n\r\n";

#[tokio::test]
async fn keeps_a_message_that_arrives_with_the_response() {
    let connector = start_scripted_server(ACCEPTANCE, b"\x82\x06\x02\0\0\0ab");
    let mut reader = FrameReader::new(connector.connect("/a").await.unwrap(), 2);
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), "ab");
}

#[tokio::test]
async fn names_the_cause_of_a_failed_upgrade() {
    for (response, bytes, expected) in [
        (
            "HTTP/1.1 502 Bad Gateway\r\n\r\n",
            &b"<html>"[..],
            "/game/a: the WebSocket upgrade got status 502",
        ),
        ("HTTP/1.1 400 Bad Request\r\n\r\n", b"", "forward the headers Upgrade and Connection"),
        ("HTTP/1.1 101 Switching Protocols\r\n\r\n", b"", "a wrong Sec-WebSocket-Accept"),
        ("HTTP/1.1 101", b"", "no HTTP response"),
        (ACCEPTANCE, b"\x81\x01a", "expected a binary message"),
        (ACCEPTANCE, b"\x82\x81\0\0\0\0a", "has a mask"),
        (ACCEPTANCE, b"\x89\x7e\x01\0", "exceeds 125 bytes"),
    ] {
        let error = start_scripted_server(response, bytes).connect("/a").await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn refuses_a_url_without_tls_once_the_base_url_has_it() {
    let connector = Connector::default().with_base_url(Url::parse("https://127.0.0.1:1").unwrap());
    let error = connector.connect("http://127.0.0.1:1/a").await.unwrap_err();
    assert!(error.to_string().contains("has no TLS"), "{error}");
}
