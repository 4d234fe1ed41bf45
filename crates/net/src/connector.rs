//! Outgoing connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use crate::identity::check_certificate_name;
use crate::resolver::Resolver;
use crate::socket::SignalFreeSocket;
use crate::{NodeIdentity, Stream, add_context, configure_socket};

/// Covers name resolution, the TCP handshake and the TLS handshake together.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Cheap to clone. The default connects without TLS.
#[derive(Clone, Debug, Default)]
pub struct Connector {
    tls: Option<Arc<ClientConfig>>,
    resolver: Arc<Resolver>,
}

impl Connector {
    pub fn new(tls: Option<Arc<ClientConfig>>) -> Self {
        Self { tls, resolver: Arc::default() }
    }

    /// Connects to `HOST:PORT`. Every call resolves the host, so a node may change its address.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        self.connect_with_timeout(address, None).await
    }

    /// For a link between two nodes: the server's certificate must name `identity` and the host.
    pub async fn connect_to_node(
        &self,
        address: &str,
        identity: NodeIdentity,
    ) -> io::Result<Stream> {
        self.connect_with_timeout(address, Some(identity)).await
    }

    async fn connect_with_timeout(
        &self,
        address: &str,
        identity: Option<NodeIdentity>,
    ) -> io::Result<Stream> {
        tokio::time::timeout(CONNECT_TIMEOUT, self.open_stream(address, identity))
            .await
            .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
            .map_err(|error| add_context(error, format_args!("cannot connect to {address}")))
    }

    async fn open_stream(
        &self,
        address: &str,
        identity: Option<NodeIdentity>,
    ) -> io::Result<Stream> {
        let socket = SignalFreeSocket(
            TcpStream::connect(&*self.resolver.resolve_address(address).await?).await?,
        );
        configure_socket(&socket.0)?;
        let Some(tls) = &self.tls else { return Ok(Stream::new(Either::Left(socket), None)) };
        let host = parse_server_name(address)?;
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
