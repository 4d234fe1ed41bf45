use std::io;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use leasehold_config::TlsFiles;
use leasehold_deployment::{CertificateAuthority, CertificateRole};
use leasehold_net::rustls::RootCertStore;
use leasehold_net::rustls::pki_types::pem::PemObject;
use leasehold_net::rustls::pki_types::{CertificateDer, UnixTime};
use leasehold_net::rustls::server::WebPkiClientVerifier;
use leasehold_net::{
    Connector, HANDSHAKE_TIMEOUT, Listener, ListenerLimits, load_client_config, write_frame,
};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

fn issue_certificate(directory: &TempDir, role: CertificateRole, name: &str) -> TlsFiles {
    let authority = CertificateAuthority::open(directory.path()).unwrap();
    authority.issue_certificate(role, "localhost", directory.path(), name).unwrap()
}

/// Returns the port of a peer listener that greets each accepted connection with an empty frame.
fn start_peer_listener(files: &TlsFiles) -> u16 {
    let (address, tls) = ((Ipv4Addr::LOCALHOST, 0).into(), files.load_peer_server_config());
    let mut listener = Listener::bind(address, tls.ok(), ListenerLimits::default()).unwrap();
    let port = listener.get_local_address().unwrap().port();
    tokio::spawn(async move {
        loop {
            write_frame(&mut listener.accept().await.0, b"").await.unwrap();
        }
    });
    port
}

async fn read_greeting(connector: Connector, host: &str, port: u16) -> io::Result<u32> {
    connector.connect(&format!("{host}:{port}")).await?.read_u32_le().await
}

fn create_peer_connector(files: &TlsFiles) -> Connector {
    Connector::new(Some(files.load_peer_client_config().unwrap()))
}

#[tokio::test]
async fn accepts_only_peers_with_a_ledger_certificate_of_the_cluster() {
    let (cluster, other_cluster) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let server = issue_certificate(&cluster, CertificateRole::Ledger, "server");
    let port = start_peer_listener(&server);
    let peer = issue_certificate(&cluster, CertificateRole::Ledger, "peer");
    assert_eq!(read_greeting(create_peer_connector(&peer), "localhost", port).await.unwrap(), 0);

    let executor = issue_certificate(&cluster, CertificateRole::Executor, "executor");
    let foreign = issue_certificate(&other_cluster, CertificateRole::Ledger, "foreign");
    let refused = [
        Connector::new(Some(load_client_config(&server.ca).unwrap())),
        create_peer_connector(&executor),
        create_peer_connector(&TlsFiles { ca: server.ca.clone(), ..foreign.clone() }),
        create_peer_connector(&foreign),
    ];
    for connector in refused {
        read_greeting(connector, "localhost", port).await.unwrap_err();
    }
    let error = read_greeting(create_peer_connector(&peer), "127.0.0.1", port).await.unwrap_err();
    assert!(error.to_string().contains("not valid for name"), "{error}");
}

#[tokio::test]
async fn closes_a_silent_handshake_and_serves_others_meanwhile() {
    let cluster = TempDir::new().unwrap();
    let files = issue_certificate(&cluster, CertificateRole::Ledger, "server");
    let port = start_peer_listener(&files);
    let start = Instant::now();
    let mut silent = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.unwrap();
    read_greeting(create_peer_connector(&files), "localhost", port).await.unwrap();
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);
    assert!(start.elapsed() >= HANDSHAKE_TIMEOUT);
}

#[test]
fn certificate_is_valid_when_the_wall_clock_is_at_the_unix_epoch() {
    let directory = TempDir::new().unwrap();
    let files = issue_certificate(&directory, CertificateRole::Ledger, "node");
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&files.ca).unwrap()).unwrap();
    let provider = files.load_server_config().unwrap().crypto_provider().clone();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build();
    let certificate = CertificateDer::from_pem_file(&files.certificate).unwrap();
    let epoch = UnixTime::since_unix_epoch(Duration::ZERO);
    verifier.unwrap().verify_client_cert(&certificate, &[], epoch).unwrap();
}
