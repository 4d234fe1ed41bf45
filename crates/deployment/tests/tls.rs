use std::io;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use leasehold_config::TlsFiles;
use leasehold_deployment::CertificateAuthority;
use leasehold_net::rustls::pki_types::pem::PemObject;
use leasehold_net::rustls::pki_types::{CertificateDer, UnixTime};
use leasehold_net::rustls::server::WebPkiClientVerifier;
use leasehold_net::{
    Connector, HANDSHAKE_TIMEOUT, Listener, ListenerLimits, NodeIdentity, load_client_config,
    load_roots, write_frame,
};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const VOTER: NodeIdentity = NodeIdentity::Ledger(0);

fn create_authority() -> TempDir {
    let directory = TempDir::new().unwrap();
    CertificateAuthority::create(directory.path(), &["localhost"]).unwrap();
    directory
}

fn issue_certificate(directory: &TempDir, identity: NodeIdentity, name: &str) -> TlsFiles {
    let authority = CertificateAuthority::open(directory.path(), &["localhost"]).unwrap();
    authority.issue_certificate(identity, "localhost", directory.path(), name).unwrap()
}

/// Verifies the certificate in `files` as of 1970, which is the clock of a machine that lost it.
fn verify_certificate(files: &TlsFiles) -> Result<(), leasehold_net::rustls::Error> {
    let provider = files.load_server_config(None).unwrap().crypto_provider().clone();
    let roots = load_roots(&files.ca).unwrap().into();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider).build().unwrap();
    let certificate = CertificateDer::from_pem_file(&files.certificate).unwrap();
    let epoch = UnixTime::since_unix_epoch(Duration::ZERO);
    verifier.verify_client_cert(&certificate, &[], epoch).map(drop)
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
async fn accepts_only_peers_with_a_certificate_of_the_cluster() {
    let (cluster, other_cluster) = (create_authority(), create_authority());
    let server = issue_certificate(&cluster, VOTER, "server");
    let port = start_peer_listener(&server);
    let peer = issue_certificate(&cluster, VOTER, "peer");
    assert_eq!(read_greeting(create_peer_connector(&peer), "localhost", port).await.unwrap(), 0);

    let foreign = issue_certificate(&other_cluster, VOTER, "foreign");
    let refused = [
        Connector::new(Some(load_client_config(&server.ca).unwrap())),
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
    let cluster = create_authority();
    let files = issue_certificate(&cluster, VOTER, "server");
    let port = start_peer_listener(&files);
    let start = Instant::now();
    let mut silent = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.unwrap();
    read_greeting(create_peer_connector(&files), "localhost", port).await.unwrap();
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);
    assert!(start.elapsed() >= HANDSHAKE_TIMEOUT);
}

#[tokio::test]
async fn connects_only_to_the_expected_node_of_a_host() {
    let cluster = create_authority();
    let connector = create_peer_connector(&issue_certificate(&cluster, VOTER, "client"));
    let identities = [VOTER, NodeIdentity::Ledger(5), NodeIdentity::Executor];
    for actual in identities {
        let port = start_peer_listener(&issue_certificate(&cluster, actual, "server"));
        for expected in identities {
            let result = connector.connect_to_node(&format!("localhost:{port}"), expected).await;
            assert_eq!(result.is_ok(), actual == expected, "{actual:?} as {expected:?}");
        }
        let error = connector.connect_to_node(&format!("127.0.0.1:{port}"), actual).await;
        assert!(error.unwrap_err().to_string().contains("not valid for name"));
    }
}

#[test]
fn signs_only_for_the_domains_and_networks_of_its_hosts() {
    let cases: [(&[&str], &[&str], &[&str]); 5] = [
        (
            &["Ledger-1.eu.example.net", "example.org.", "example.co.uk"],
            &["ledger-1.eu.example.net", "new.eu.example.net", "example.org", "example.co.uk"],
            &["www.example.net", "other.org", "other.co.uk", "10.0.0.1", "2001:db8::1"],
        ),
        (&["game.github.io"], &["game.github.io"], &["other.github.io"]),
        (&["ledger1", "app"], &["ledger1", "app"], &["ledger2", "other.app"]),
        (&["10.1.2.3"], &["10.1.2.3", "10.9.9.9"], &["192.168.0.1", "fd00::1", "example.com"]),
        (
            &["192.0.2.4", "2001:db8::5"],
            &["192.0.2.4", "2001:db8::5"],
            &["192.0.2.5", "2001:db8::6"],
        ),
    ];
    for (hosts, accepted_hosts, refused_hosts) in cases {
        let directory = TempDir::new().unwrap();
        let authority = CertificateAuthority::create(directory.path(), hosts).unwrap();
        let verify_host = |host| {
            verify_certificate(
                &authority.issue_certificate(VOTER, host, directory.path(), "node").unwrap(),
            )
        };
        for host in accepted_hosts {
            verify_host(host).expect(host);
        }
        for host in refused_hosts {
            let error = verify_host(host).expect_err(host);
            assert!(error.to_string().contains("NameConstraintViolation"), "{host}: {error}");
        }
    }
}

#[test]
fn keeps_its_key_when_a_new_host_needs_other_constraints() {
    let directory = create_authority();
    let (path, files) = (directory.path(), issue_certificate(&directory, VOTER, "old"));
    assert!(!CertificateAuthority::open(path, &["localhost"]).unwrap().has_new_constraints);
    let authority = CertificateAuthority::open(path, &["localhost", "new.example"]).unwrap();
    assert!(authority.has_new_constraints);
    verify_certificate(&authority.issue_certificate(VOTER, "new.example", path, "new").unwrap())
        .unwrap();
    verify_certificate(&files).unwrap();
}

#[test]
fn loads_pem_files_with_byte_order_marks() {
    let directory = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::create(directory.path(), &["localhost"]).unwrap();
    let identity = leasehold_net::NodeIdentity::Executor;
    let files =
        authority.issue_certificate(identity, "localhost", directory.path(), "tls").unwrap();
    // The authority's file is also concatenated with itself.
    for (path, count) in [(&files.ca, 2), (&files.certificate, 1), (&files.key, 1)] {
        let text = format!("\u{feff}{}", std::fs::read_to_string(path).unwrap());
        std::fs::write(path, text.repeat(count)).unwrap();
    }
    assert_eq!(leasehold_net::load_roots(&files.ca).unwrap().len(), 2);
    files.load_peer_server_config().unwrap();
}

#[test]
fn an_identity_proof_needs_the_clusters_certificate_its_key_and_the_challenge() {
    const ARCHIVE: NodeIdentity = NodeIdentity::Ledger(1000);
    let (cluster, other_cluster) = (create_authority(), create_authority());
    let load_prover = |directory, identity, name| {
        leasehold_net::IdentityProver::load(&issue_certificate(directory, identity, name)).unwrap()
    };
    let verifier = load_prover(&cluster, VOTER, "verifier");
    let proof = load_prover(&cluster, ARCHIVE, "archive").create_proof(b"nonce").unwrap();
    verifier.verify_proof(&proof, b"nonce", ARCHIVE).unwrap();
    verifier.verify_proof(&proof, b"other", ARCHIVE).unwrap_err();
    for refused in [
        verifier.create_proof(b"nonce").unwrap(),
        load_prover(&other_cluster, ARCHIVE, "foreign").create_proof(b"nonce").unwrap(),
        proof[..proof.len() - 1].to_vec(),
        vec![0; 3],
    ] {
        verifier.verify_proof(&refused, b"nonce", ARCHIVE).unwrap_err();
    }
}
