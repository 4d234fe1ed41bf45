//! An open-loop load for the bare server and for Valkey. Every reply is compared.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read, Write};
use std::net::SocketAddr;
use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use crate::workload::{Exchange, Server, Shape, TICKS_PER_S, encode_exchange};

const SHARED_CONNECTIONS_PER_THREAD: usize = 8;
/// Shared connections batch the requests of this period, as the SDK's generator does.
const FLUSH_PERIOD: Duration = Duration::from_millis(1);
const WARMUP: Duration = Duration::from_millis(700);
const DRAIN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Load {
    pub address: SocketAddr,
    pub server: Server,
    pub shape: Shape,
    pub match_count: usize,
    pub thread_count: usize,
    pub duration: Duration,
}

struct Sender {
    phase: Duration,
    connection: usize,
    exchange: Exchange,
}

struct Connection {
    socket: TcpStream,
    unsent: Vec<u8>,
    /// The sender and the scheduled time of each unanswered exchange.
    pending: VecDeque<(usize, Duration)>,
    /// The bytes of the first pending exchange's replies that have arrived.
    received_bytes: usize,
}

pub fn write_available(socket: &mut TcpStream, unsent: &mut Vec<u8>) -> io::Result<()> {
    if !unsent.is_empty() {
        match socket.write(unsent) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => _ = unsent.drain(..result?),
        }
    }
    Ok(())
}

impl Load {
    /// Returns the p99 time from a tick's scheduled time to its last reply, in milliseconds.
    pub fn measure_latency(self) -> Result<f64> {
        let (barrier, start) = (&Barrier::new(self.thread_count), &OnceLock::new());
        let run_thread = move |thread| {
            let prepared = self.prepare_senders(thread);
            barrier.wait();
            let (senders, connections) = prepared?;
            self.send_load(&senders, connections, *start.get_or_init(Instant::now))
        };
        let results = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.thread_count)
                .map(|thread| scope.spawn(move || run_thread(thread)))
                .collect();
            threads.into_iter().map(|thread| thread.join().expect("no panic")).collect::<Vec<_>>()
        });
        let mut latencies = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let rank = latencies.len() * 99 / 100;
        Ok((*latencies.select_nth_unstable_by(rank, f32::total_cmp).1).into())
    }

    /// Connects, and sends each exchange once, which creates Valkey's keys.
    fn prepare_senders(&self, thread: usize) -> Result<(Vec<Sender>, Vec<Connection>)> {
        let (mut senders, mut sockets) = (Vec::new(), Vec::new());
        for index in (thread..self.match_count).step_by(self.thread_count) {
            let phase = (Duration::from_secs(1) / TICKS_PER_S).mul_f64(rand::random());
            for records in self.shape.list_senders() {
                let connection = match self.shape {
                    Shape::PerPlayer => senders.len(),
                    _ => senders.len() % SHARED_CONNECTIONS_PER_THREAD,
                };
                if connection == sockets.len() {
                    sockets.push(std::net::TcpStream::connect(self.address)?);
                }
                let exchange = encode_exchange(self.server, self.shape, index, records);
                if self.server != Server::Bare {
                    sockets[connection].write_all(&exchange.requests)?;
                    let line_count = exchange.replies.lines().count();
                    io::BufReader::new(&sockets[connection])
                        .lines()
                        .nth(line_count - 1)
                        .transpose()?;
                }
                senders.push(Sender { phase, connection, exchange });
            }
        }
        senders.sort_by_key(|sender| sender.phase);
        let to_connection = |socket: std::net::TcpStream| {
            socket.set_nodelay(true)?;
            socket.set_nonblocking(true)?;
            let socket = TcpStream::from_std(socket);
            Ok(Connection {
                socket,
                unsent: Vec::new(),
                pending: VecDeque::new(),
                received_bytes: 0,
            })
        };
        Ok((senders, sockets.into_iter().map(to_connection).collect::<Result<_>>()?))
    }

    /// Returns the latencies of the measured exchanges. An unanswered one has an infinite latency.
    fn send_load(
        &self,
        senders: &[Sender],
        mut connections: Vec<Connection>,
        start: Instant,
    ) -> Result<Vec<f32>> {
        ensure!(!senders.is_empty(), "there are fewer matches than threads");
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(64));
        for (index, connection) in connections.iter_mut().enumerate() {
            poll.registry().register(&mut connection.socket, Token(index), Interest::READABLE)?;
        }
        let window = WARMUP..WARMUP + self.duration;
        let period = Duration::from_secs(1) / TICKS_PER_S;
        let get_time = |step: usize| {
            period * (step / senders.len()) as u32 + senders[step % senders.len()].phase
        };
        let (mut step, mut flush_at) = (0, Duration::ZERO);
        let (mut latencies, mut buffer) = (Vec::new(), vec![0; 1 << 20]);
        while start.elapsed() < window.end + DRAIN {
            let now = start.elapsed();
            while get_time(step) <= now.min(window.end) {
                let sender = &senders[step % senders.len()];
                let connection = &mut connections[sender.connection];
                connection.unsent.extend_from_slice(&sender.exchange.requests);
                connection.pending.push_back((step % senders.len(), get_time(step)));
                if self.shape == Shape::PerPlayer {
                    write_available(&mut connection.socket, &mut connection.unsent)?;
                }
                step += 1;
            }
            if self.shape != Shape::PerPlayer && now >= flush_at {
                flush_at = now + FLUSH_PERIOD;
                connections
                    .iter_mut()
                    .try_for_each(|c| write_available(&mut c.socket, &mut c.unsent))?;
            }
            // As with `leasehold bench`, the server never pays for waking its clients.
            poll.poll(&mut events, Some(Duration::ZERO))?;
            for event in &events {
                connections[event.token().0].receive_replies(
                    senders,
                    &mut buffer,
                    |scheduled| {
                        if window.contains(&scheduled) {
                            latencies.push((start.elapsed() - scheduled).as_secs_f32() * 1e3);
                        }
                    },
                )?;
            }
        }
        let scheduled = (0..).map(get_time).take_while(|time| *time < window.end);
        latencies.resize(scheduled.filter(|time| window.contains(time)).count(), f32::INFINITY);
        Ok(latencies)
    }
}

impl Connection {
    fn receive_replies(
        &mut self,
        senders: &[Sender],
        buffer: &mut [u8],
        mut report_completion: impl FnMut(Duration),
    ) -> Result<()> {
        loop {
            let length = match self.socket.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            ensure!(length > 0, "the server closed a connection");
            let mut input = &buffer[..length];
            while !input.is_empty() {
                let &(sender, scheduled) = self.pending.front().context("an unexpected reply")?;
                let expected = &senders[sender].exchange.replies[self.received_bytes..];
                let received;
                (received, input) = input.split_at(expected.len().min(input.len()));
                ensure!(
                    expected.starts_with(received),
                    "a wrong reply: {}",
                    received.escape_ascii()
                );
                self.received_bytes += received.len();
                if received.len() == expected.len() {
                    self.received_bytes = 0;
                    self.pending.pop_front();
                    report_completion(scheduled);
                }
            }
            if length < buffer.len() {
                return Ok(());
            }
        }
    }
}
