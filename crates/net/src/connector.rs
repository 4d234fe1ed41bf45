//! Outgoing connections.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use crate::identity::check_certificate_name;
use crate::resolver::Resolver;
use crate::socket::SignalFreeSocket;
use crate::tls::get_public_client_config;
use crate::{NodeIdentity, Stream, Url, add_context, configure_socket, is_url};

/// Covers the TCP handshake and the TLS handshake together.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers a proxy's attempts on several servers.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(5);
/// The attempts on all addresses of a host start within this time, because executors wait about 1 s.
const STAGGER_DURATION: Duration = Duration::from_millis(500);

/// Cheap to clone. The default connects without TLS.
#[derive(Clone, Debug, Default)]
pub struct Connector {
    tls: Option<Arc<ClientConfig>>,
    /// An address that is a path is under it.
    base_url: Option<Arc<Url>>,
    resolver: Arc<Resolver>,
    /// For each address, the target of the last socket from `connect_socket`.
    last_targets: Arc<Mutex<HashMap<String, SocketAddr>>>,
}

impl Connector {
    pub fn new(tls: Option<Arc<ClientConfig>>) -> Self {
        Self { tls, ..Self::default() }
    }

    /// For a client with one URL. If that has TLS, every connection has.
    pub fn with_base_url(self, url: Url) -> Self {
        let tls = self.tls.or_else(|| url.has_tls.then(get_public_client_config));
        Self { tls, base_url: Some(Arc::new(url)), ..self }
    }

    /// Connects to `HOST:PORT`, or with a WebSocket to a URL or to a path under the base URL. Every
    /// call resolves the host, so a node may change its address.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        match &self.base_url {
            Some(url) if address.starts_with('/') => self.open_websocket(url, address).await,
            _ if is_url(address) => self.open_websocket(&Url::parse(address)?, "").await,
            _ => self.connect_with_timeout(address, None).await,
        }
    }

    async fn open_websocket(&self, url: &Url, subpath: &str) -> io::Result<Stream> {
        let connection = async {
            if self.tls.is_some() && !url.has_tls {
                let message = "the URL has no TLS, and this client's other connections have";
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            let tls = self.tls.clone().or_else(|| url.has_tls.then(get_public_client_config));
            let stream = Self { tls, ..self.clone() }.connect_to_host(&url.address, None).await?;
            let target = url.format_socket_target(subpath);
            tokio::time::timeout(UPGRADE_TIMEOUT, stream.upgrade(&url.authority, &target)).await?
        };
        // The query may hold a credential of the proxy's.
        let Url { address, path, .. } = url;
        connection.await.map_err(|error| {
            add_context(error, format_args!("cannot connect to {address}{path}{subpath}"))
        })
    }

    /// Waits for the first lookup of the host, so that a caller's short timeout need not cover it.
    pub async fn wait_for_lookup(&self, address: &str) {
        let address = self.base_url.as_ref().map_or(address, |url| &url.address);
        drop(self.resolver.resolve_address(address).await);
    }

    /// For a link between two nodes: the server's certificate must name `identity` and the host.
    pub async fn connect_to_node(
        &self,
        address: &str,
        identity: NodeIdentity,
    ) -> io::Result<Stream> {
        self.connect_with_timeout(address, Some(identity)).await
    }

    /// For a caller with its own TLS and timeout. The socket is bound to `source`, unless that is
    /// unspecified or of another address family. Successive calls take the host's addresses in turn.
    pub async fn connect_socket(&self, address: &str, source: IpAddr) -> io::Result<TcpStream> {
        let mut targets = self.resolver.resolve_address(address).await?;
        // The caller's handshake may have failed there, which would otherwise repeat for ever.
        let last_target = self.lock_last_targets().get(address).copied();
        if let Some(index) = targets.iter().position(|&target| Some(target) == last_target) {
            targets.rotate_left(index + 1);
        }
        let socket = connect_to_any(targets, |it| connect_to_target(it, Some(source))).await?;
        self.lock_last_targets().insert(address.to_owned(), socket.peer_addr()?);
        Ok(socket)
    }

    fn lock_last_targets(&self) -> MutexGuard<'_, HashMap<String, SocketAddr>> {
        self.last_targets.lock().expect("no holder of the lock panics")
    }

    async fn connect_with_timeout(
        &self,
        address: &str,
        identity: Option<NodeIdentity>,
    ) -> io::Result<Stream> {
        (self.connect_to_host(address, identity).await)
            .map_err(|error| add_context(error, format_args!("cannot connect to {address}")))
    }

    async fn connect_to_host(
        &self,
        address: &str,
        identity: Option<NodeIdentity>,
    ) -> io::Result<Stream> {
        let targets = self.resolver.resolve_address(address).await?;
        let open_stream = |target| self.clone().open_stream(address.to_owned(), target, identity);
        tokio::time::timeout(CONNECT_TIMEOUT, connect_to_any(targets, open_stream))
            .await
            .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
    }

    async fn open_stream(
        self,
        address: String,
        target: SocketAddr,
        identity: Option<NodeIdentity>,
    ) -> io::Result<Stream> {
        let socket = SignalFreeSocket::new(connect_to_target(target, None).await?);
        configure_socket(&socket.stream)?;
        let Some(tls) = &self.tls else { return Ok(Stream::new(Either::Left(socket), None)) };
        let host = parse_server_name(&address)?;
        let server_name = identity.map_or_else(|| host.clone(), NodeIdentity::to_server_name);
        let stream = TlsConnector::from(tls.clone()).connect(server_name, socket).await?;
        let stream = Stream::new(Either::Right(Box::new(stream.into())), None);
        if identity.is_some() {
            let certificate = stream.get_peer_certificate().ok_or(io::ErrorKind::InvalidData)?;
            check_certificate_name(&certificate, &host)?;
        }
        Ok(stream)
    }
}

/// Returns the first of overlapping attempts that succeeds, so that an address which is silent, or
/// fails the TLS handshake, hides no other.
/// An attempt starts after a delay, or when an earlier one fails. `targets` must not be empty.
async fn connect_to_any<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
    targets: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let delay = STAGGER_DURATION / targets.len() as u32;
    let (mut targets, mut attempts) = (targets.into_iter(), JoinSet::new());
    let mut last_error = io::Error::from(io::ErrorKind::NotFound);
    loop {
        if let Some(target) = targets.next() {
            attempts.spawn(connect(target));
        }
        tokio::select! {
            result = attempts.join_next() => match result.transpose()? {
                Some(Ok(socket)) => return Ok(socket),
                // A refused certificate tells more than another address's refused connection.
                Some(Err(_)) if last_error.kind() == io::ErrorKind::InvalidData => {}
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(delay), if targets.len() > 0 => {}
        }
    }
}

async fn connect_to_target(target: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(source) =
        source.filter(|it| !it.is_unspecified() && it.is_ipv4() == target.is_ipv4())
    {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(target).await
}

/// Returns the host of `HOST:PORT`, which the server's certificate must name.
pub fn parse_server_name(address: &str) -> io::Result<ServerName<'static>> {
    let parse = || {
        let (host, port) = address.rsplit_once(':')?;
        port.parse::<u16>().ok()?;
        let unbracketed = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
        ServerName::try_from(unbracketed.unwrap_or(host).to_owned()).ok()
    };
    parse().ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("address {address:?} is not HOST:PORT"))
    })
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn connects_to_the_second_address_while_the_first_is_silent() {
    // Linux drops the connection requests of a listener whose queue is full.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let silent_listener = socket.listen(0).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let targets = [&silent_listener, &listener].map(|listener| listener.local_addr().unwrap());
    let _queued_socket = TcpStream::connect(targets[0]).await.unwrap();
    let connection = connect_to_any(targets.into(), |target| connect_to_target(target, None));
    let socket = tokio::time::timeout(CONNECT_TIMEOUT, connection).await;
    assert_eq!(socket.unwrap().unwrap().peer_addr().unwrap(), targets[1]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn tries_the_second_address_after_the_first_has_accepted_a_connection() {
    use tokio::net::TcpListener;
    let first = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = first.local_addr().unwrap().port();
    let second = TcpListener::bind(("127.0.0.2", port)).await.unwrap();
    let targets = [&first, &second].map(|listener| listener.local_addr().unwrap());
    let provider = crate::tls::create_provider();
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let tls = builder.unwrap().with_root_certificates(rustls::RootCertStore::empty());
    let connector = Connector {
        resolver: Resolver::new(Arc::new(move |_| Ok(targets.into()))).into(),
        ..Connector::new(Some(tls.with_no_client_auth().into()))
    };
    let address = format!("node.invalid:{port}");

    // The first listener never answers the TLS handshake.
    tokio::select! {
        biased;
        result = second.accept() => drop(result.unwrap()),
        result = connector.connect(&address) => panic!("the connection ended with {:?}", result.err()),
    }
    for expected in targets.into_iter().cycle().take(4) {
        let socket = connector.connect_socket(&address, [0; 4].into()).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap(), expected);
    }
}
