//! The thread of one shard: an event loop over its sockets.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use leasehold_net::rustls::ServerConfig;
use leasehold_net::{Codec, ConnectionPermit};
use leasehold_os::read_clock;
use leasehold_protocol::ChainId;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token, Waker};
use rustc_hash::FxHashSet;

use super::Input;
use super::socket::Socket;
use crate::{Command, Shard, Transport};

const WAKER_TOKEN: Token = Token(usize::MAX);
const READ_BUFFER_BYTES: usize = 4 * 1024;
/// Handshakes and signatures delay a broadcast by at most this many reads, each under 1 ms.
const READS_PER_TURN: usize = 16;

pub(super) enum Job {
    Add(std::net::TcpStream, ConnectionPermit),
    /// Drops this connection, if the shard has it.
    Evict {
        serial: u64,
    },
    Run(Vec<Command>),
}

pub(super) struct Worker {
    jobs: mpsc::Sender<Job>,
    waker: Waker,
    /// Includes those in `jobs`.
    connection_count: Arc<AtomicUsize>,
}

impl Worker {
    pub fn start_thread(
        index: usize,
        chain_id: ChainId,
        tls: Option<Arc<ServerConfig>>,
        inputs: tokio::sync::mpsc::Sender<Input>,
    ) -> io::Result<Self> {
        let (poll, (sender, jobs)) = (Poll::new()?, mpsc::channel());
        let (waker, connection_count) = (Waker::new(poll.registry(), WAKER_TOKEN)?, Arc::default());
        let worker = Self { jobs: sender, waker, connection_count: Arc::clone(&connection_count) };
        let (shard, ready_slots) = (Shard::new(index, chain_id), ReadyQueue::default());
        let mut event_loop = EventLoop { shard, poll, tls, jobs, ready_slots, connection_count };
        std::thread::Builder::new().name(format!("relay-shard-{index}")).spawn(move || {
            let mut events = Events::with_capacity(1024);
            loop {
                event_loop.run_turn(&mut events);
                let requests = event_loop.shard.take_requests();
                if !requests.is_empty() && inputs.blocking_send(Input::Requests(requests)).is_err()
                {
                    return;
                }
            }
        })?;
        Ok(worker)
    }

    pub fn count_connections(&self) -> usize {
        self.connection_count.load(Ordering::Relaxed)
    }

    pub fn add_socket(&self, socket: std::net::TcpStream, permit: ConnectionPermit) {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        self.send_job(Job::Add(socket, permit));
    }

    /// It fails only while the process exits.
    pub fn send_job(&self, job: Job) {
        drop(self.jobs.send(job));
        drop(self.waker.wake());
    }
}

/// The slots whose sockets may have input, or room for their unsent output.
#[derive(Default)]
struct ReadyQueue {
    order: VecDeque<usize>,
    members: FxHashSet<usize>,
}

impl ReadyQueue {
    fn push_slot(&mut self, slot: usize) {
        if self.members.insert(slot) {
            self.order.push_back(slot);
        }
    }

    fn pop_slot(&mut self) -> Option<usize> {
        self.order.pop_front().inspect(|slot| {
            self.members.remove(slot);
        })
    }
}

struct EventLoop {
    shard: Shard<Socket>,
    poll: Poll,
    tls: Option<Arc<ServerConfig>>,
    jobs: mpsc::Receiver<Job>,
    ready_slots: ReadyQueue,
    connection_count: Arc<AtomicUsize>,
}

impl EventLoop {
    fn run_turn(&mut self, events: &mut Events) {
        let timeout = (!self.ready_slots.order.is_empty()).then_some(Duration::ZERO);
        if let Err(error) = self.poll.poll(events, timeout) {
            assert_eq!(
                error.kind(),
                io::ErrorKind::Interrupted,
                "cannot poll the sockets: {error}"
            );
        }
        for event in events.iter().filter(|event| event.token() != WAKER_TOKEN) {
            self.ready_slots.push_slot(event.token().0);
        }
        let (mut commands, mut counted_connections) = (Vec::new(), self.shard.count_connections());
        while let Ok(job) = self.jobs.try_recv() {
            match job {
                Job::Add(socket, permit) => {
                    counted_connections += 1;
                    if let Err(error) = self.add_socket(socket, permit) {
                        tracing::debug!(%error, "cannot set up a connection");
                    }
                }
                Job::Evict { serial } => {
                    self.shard
                        .find_slot(serial)
                        .inspect(|&slot| self.shard.remove_connection(slot));
                }
                Job::Run(batch) => commands.extend(batch),
            }
        }
        self.shard.run_commands(read_clock(), commands);
        for _ in 0..READS_PER_TURN {
            let Some(slot) = self.ready_slots.pop_slot() else { break };
            if let Err(error) = self.serve_socket(slot) {
                tracing::debug!(%error, "a spectator's connection ended");
                self.shard.remove_connection(slot);
            }
        }
        let removed_count = counted_connections - self.shard.count_connections();
        self.connection_count.fetch_sub(removed_count, Ordering::Relaxed);
    }

    fn add_socket(
        &mut self,
        socket: std::net::TcpStream,
        permit: ConnectionPermit,
    ) -> io::Result<()> {
        let (serial, codec) =
            (permit.get_id(), Codec::for_server(self.tls.as_ref())?.with_permit(&permit));
        let socket = Socket::new(TcpStream::from_std(socket), codec, permit)?;
        let slot = self.shard.add_connection(read_clock(), serial, socket);
        let stream = &mut self.shard.get_transport(slot).expect("it has just been added").stream;
        (self.poll.registry().register(
            stream,
            Token(slot),
            Interest::READABLE | Interest::WRITABLE,
        ))
        .inspect_err(|_| self.shard.remove_connection(slot))
    }

    /// An error means that the connection is over.
    fn serve_socket(&mut self, slot: usize) -> io::Result<()> {
        let Some(socket) = self.shard.get_transport(slot) else { return Ok(()) };
        socket.flush_output()?;
        self.shard.send_queued(slot);
        let socket = self.shard.get_transport(slot).expect("sending removes no connection");
        // With unsent output, a writable event follows.
        if socket.count_unsent_bytes() == 0
            && let Some(payloads) = socket.read_payloads(&mut [0; READ_BUFFER_BYTES])?
        {
            self.ready_slots.push_slot(slot);
            let now = read_clock();
            payloads.iter().for_each(|payload| self.shard.handle_payload(now, slot, payload));
        }
        Ok(())
    }
}
