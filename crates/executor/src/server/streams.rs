//! The connections on which this executor sends its groups' streams to their standbys.
//!
//! Every acknowledgement to a client waits for a round trip on one of them, so the event loop
//! reads and writes them itself. Only name resolution and connecting run on the other thread.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::Arc;

use leasehold_net::rustls::ClientConfig;
use leasehold_net::rustls::pki_types::ServerName;
use leasehold_net::{
    Codec, Connector, NodeIdentity, configure_socket, parse_server_name, write_bytes,
};
use leasehold_protocol::wire::Hello;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::busy_notices::StreamOutput;
use super::client::Context;
use super::{Event, EventSender};
use crate::engine::{StreamAction, StreamId};

/// A stream's token is this plus its ID. Those of clients are lower.
const FIRST_TOKEN: usize = usize::MAX / 2;

struct Connection {
    socket: Arc<TcpStream>,
    codec: Codec,
    host: ServerName<'static>,
    /// Set once the peer has also proved to be `host`. Until then its other payloads are ignored.
    has_hello: bool,
    /// Output that the socket did not accept. A writable event will follow.
    unsent: Vec<u8>,
}

enum Stream {
    Connecting { address: String, task: AbortHandle },
    Connected(Box<Connection>),
}

pub(super) struct Streams {
    streams: BTreeMap<StreamId, Stream>,
    /// That of the listener. On a host with several, it selects the network of the executors.
    source: IpAddr,
    connector: Connector,
    tls: Option<Arc<ClientConfig>>,
    runtime: Handle,
    sender: EventSender,
}

impl Streams {
    pub fn new(
        source: IpAddr,
        tls: Option<Arc<ClientConfig>>,
        runtime: Handle,
        sender: EventSender,
    ) -> Self {
        Self {
            streams: BTreeMap::new(),
            source,
            connector: Connector::default(),
            tls,
            runtime,
            sender,
        }
    }

    /// Returns the stream that `token` belongs to, unless it is a client's.
    pub fn decode_token(token: Token) -> Option<StreamId> {
        token.0.checked_sub(FIRST_TOKEN).map(|id| id as StreamId)
    }

    /// Carries out the engine's actions, and sends what the sockets accept.
    pub fn flush_streams(&mut self, context: &mut Context) {
        while let Some(action) = context.engine.poll_stream_action() {
            match action {
                StreamAction::Connect { id, address } => self.start_connecting(id, address),
                StreamAction::Close(id) => {
                    if let Some(Stream::Connecting { task, .. }) = self.streams.remove(&id) {
                        task.abort();
                    }
                }
            }
        }
        self.streams.retain(|&id, stream| match stream {
            Stream::Connected(connection) if connection.unsent.is_empty() => {
                let result = connection.write_output(id, context);
                check_result(id, result, context)
            }
            _ => true,
        });
    }

    /// Leaves out the streams that have unsent output, or no handshake yet.
    pub fn lend_outputs(&mut self) -> impl Iterator<Item = StreamOutput> {
        self.streams.iter_mut().filter_map(|(&id, stream)| match stream {
            Stream::Connected(connection)
                if connection.has_hello && connection.unsent.is_empty() =>
            {
                Some(StreamOutput::take_from(
                    id as usize,
                    &connection.socket,
                    &mut connection.codec,
                ))
            }
            _ => None,
        })
    }

    pub fn restore_output(&mut self, output: StreamOutput) {
        if let Some(Stream::Connected(connection)) =
            self.streams.get_mut(&(output.index as StreamId))
        {
            (connection.codec, connection.unsent) = (output.codec, output.unsent);
        }
    }

    fn start_connecting(&mut self, id: StreamId, address: String) {
        let (source, sender, target) = (self.source, self.sender.clone(), address.clone());
        let connector = self.connector.clone();
        let task = self.runtime.spawn(async move {
            let socket =
                connector.connect_socket(&target, source).await.and_then(|it| it.into_std());
            // This fails only if the event loop has ended.
            let _ = sender.send_event(Event::StreamSocket { id, socket }).await;
        });
        self.streams.insert(id, Stream::Connecting { address, task: task.abort_handle() });
    }

    /// Handles the result of a connection attempt.
    pub fn handle_socket(
        &mut self,
        id: StreamId,
        socket: io::Result<std::net::TcpStream>,
        registry: &Registry,
        context: &mut Context,
    ) {
        let Some(Stream::Connecting { address, .. }) = self.streams.remove(&id) else { return };
        let result = socket.and_then(|socket| {
            let mut socket = TcpStream::from_std(socket);
            configure_socket(&socket)?;
            let token = Token(FIRST_TOKEN + id as usize);
            registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
            // For its host's name, the standby may serve a certificate that only clients trust.
            let (name, host) =
                (NodeIdentity::Executor.to_server_name(), parse_server_name(&address)?);
            let mut codec = Codec::for_client(self.tls.as_ref(), name)?;
            // A client's nonce challenges nothing.
            let (hello, mut unsent) =
                (Hello { chain_id: context.chain_id, nonce: [0; 16] }, Vec::new());
            codec.encode_payload(&mut unsent, |payload| payload.extend(hello.encode()));
            let socket = Arc::new(socket);
            let connection = Connection { socket, codec, host, has_hello: false, unsent };
            self.streams.insert(id, Stream::Connected(Box::new(connection)));
            Ok(())
        });
        check_result(id, result, context);
    }

    pub fn handle_event(&mut self, id: StreamId, event: &mio::event::Event, context: &mut Context) {
        let Some(Stream::Connected(connection)) = self.streams.get_mut(&id) else { return };
        let is_closing = event.is_read_closed() || event.is_error();
        let mut result = Ok(());
        if event.is_readable() || is_closing {
            result = connection.read_input(id, is_closing, context);
        }
        if !connection.unsent.is_empty() {
            result = result.and_then(|()| connection.write_output(id, context));
        }
        if !check_result(id, result, context) {
            self.streams.remove(&id);
        }
    }
}

impl Connection {
    /// After the peer has closed its side, a short read does not exhaust the input.
    fn read_input(
        &mut self,
        id: StreamId,
        is_closing: bool,
        context: &mut Context,
    ) -> io::Result<()> {
        let Context { engine, chain_id, read_buffer, now, .. } = context;
        loop {
            let length = match self.socket.as_ref().read(read_buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            let mut is_hello_new = false;
            let handle_payload = |payload: &[u8]| {
                if self.has_hello {
                    engine.handle_stream_payload(id, payload, *now);
                } else if !std::mem::replace(&mut is_hello_new, true) {
                    Hello::decode(payload, *chain_id)?;
                }
                Ok(())
            };
            (self.codec.decode_payloads(&read_buffer[..length], &mut self.unsent, handle_payload))
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            if is_hello_new {
                self.codec.check_peer_host(&self.host)?;
                self.has_hello = true;
                engine.handle_stream_connected(id, *now);
            }
            if length < read_buffer.len() && !is_closing {
                return Ok(());
            }
        }
    }

    fn write_output(&mut self, id: StreamId, context: &mut Context) -> io::Result<()> {
        loop {
            if self.unsent.is_empty() && self.has_hello {
                let take_output =
                    |payload: &mut _| context.engine.take_stream_output(id, context.now, payload);
                self.codec.encode_payload(&mut self.unsent, take_output);
            }
            if self.unsent.is_empty() {
                return Ok(());
            }
            let length = write_bytes(&self.socket, &self.unsent)?;
            self.unsent.drain(..length);
            if !self.unsent.is_empty() {
                return Ok(());
            }
        }
    }
}

/// Tells the engine of a failure. Returns whether the connection lives on.
fn check_result(id: StreamId, result: io::Result<()>, context: &mut Context) -> bool {
    let Err(error) = result else { return true };
    match error.kind() {
        io::ErrorKind::InvalidData => tracing::warn!(%error, "cannot use a standby"),
        _ => tracing::debug!(%error, "the connection to a standby failed"),
    }
    context.engine.handle_stream_closed(id, context.now);
    false
}
