//! This test has its own process, because it changes the disposition of SIGPIPE.
#![cfg(unix)]

use std::io::{ErrorKind, IoSlice};

use leasehold_net::Connector;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

#[tokio::test]
#[allow(unsafe_code, reason = "Rust's runtime ignores the signal, unlike a C program")]
async fn a_vectored_write_to_a_closed_connection_raises_no_signal() {
    // SAFETY: the default disposition runs no handler.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_DFL) };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut stream = Connector::default().connect(&address).await.unwrap();
    drop(listener.accept().await.unwrap());
    let buffers = [IoSlice::new(b"header"), IoSlice::new(b"body")];
    while stream.write_vectored(&buffers).await.map_err(|error| error.kind())
        != Err(ErrorKind::BrokenPipe)
    {}
}
