//! Outgoing connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use crate::{Stream, add_context, configure_socket};

/// Covers name resolution, the TCP handshake and the TLS handshake together.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Cheap to clone. The default connects without TLS.
#[derive(Clone, Debug, Default)]
pub struct Connector {
    tls: Option<Arc<ClientConfig>>,
}

impl Connector {
    pub fn new(tls: Option<Arc<ClientConfig>>) -> Self {
        Self { tls }
    }

    /// Connects to `HOST:PORT`. Every call resolves the host, so a node may change its address.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        tokio::time::timeout(CONNECT_TIMEOUT, self.open_stream(address))
            .await
            .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
            .map_err(|error| add_context(error, format_args!("cannot connect to {address}")))
    }

    async fn open_stream(&self, address: &str) -> io::Result<Stream> {
        let socket = TcpStream::connect(address).await?;
        configure_socket(&socket)?;
        let transport = match &self.tls {
            None => Either::Left(socket),
            Some(tls) => {
                let server_name = parse_server_name(address)?;
                let stream = TlsConnector::from(tls.clone()).connect(server_name, socket).await?;
                Either::Right(Box::new(stream.into()))
            }
        };
        Ok(Stream::new(transport, None))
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
