//! The receivers of a broadcast, and the cost of a bare `send` to each of them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_os::read_thread_clock;
use leasehold_protocol::wire::{append_frame, take_frame};
use mio::{Events, Interest, Poll, Token};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const BUFFER_BYTES: usize = 1 << 16;
const RECEIVE_INTERVAL: Duration = Duration::from_millis(10);
pub const TICK_COUNT: u32 = 100;
/// For each receiving thread, and for each thread of the bare sender.
const CONNECTIONS_PER_THREAD: usize = 512;

#[derive(Default)]
pub struct Totals {
    frame_count: AtomicU64,
    byte_count: AtomicU64,
}

impl Totals {
    pub fn read_counts(&self) -> [u64; 2] {
        [&self.frame_count, &self.byte_count].map(|count| count.load(Ordering::Relaxed))
    }
}

/// Threads that read sockets until one of each thread's has ended.
pub struct Receivers(Vec<thread::JoinHandle<Result<()>>>);

impl Receivers {
    /// Each socket gets its own clone of `handle_bytes`.
    pub fn start(
        mut sockets: Vec<TcpStream>,
        handle_bytes: impl FnMut(&[u8]) -> Result<()> + Clone + Send + 'static,
    ) -> Self {
        let mut threads = Vec::new();
        while !sockets.is_empty() {
            let share = sockets.split_off(sockets.len().saturating_sub(CONNECTIONS_PER_THREAD));
            let handle_bytes = handle_bytes.clone();
            threads.push(thread::spawn(move || read_sockets(share, &handle_bytes)));
        }
        Self(threads)
    }

    pub fn count_frames(sockets: Vec<TcpStream>) -> (Arc<Totals>, Self) {
        let (totals, mut input) = (Arc::<Totals>::default(), Vec::new());
        (
            totals.clone(),
            Self::start(sockets, move |bytes| {
                input.extend_from_slice(bytes);
                let mut rest = &input[..];
                while take_frame(&mut rest, BUFFER_BYTES)?.is_some() {
                    totals.frame_count.fetch_add(1, Ordering::Relaxed);
                }
                input.drain(..input.len() - rest.len());
                totals.byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                Ok(())
            }),
        )
    }

    pub fn join_threads(self) -> Result<()> {
        self.0.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    }
}

fn read_sockets(
    sockets: Vec<TcpStream>,
    handle_bytes: &(impl FnMut(&[u8]) -> Result<()> + Clone),
) -> Result<()> {
    let (mut poll, mut events, mut buffer) =
        (Poll::new()?, Events::with_capacity(1024), [0; BUFFER_BYTES]);
    let mut connections = Vec::new();
    for socket in sockets {
        socket.set_nonblocking(true)?;
        let mut socket = mio::net::TcpStream::from_std(socket);
        poll.registry().register(&mut socket, Token(connections.len()), Interest::READABLE)?;
        connections.push((socket, handle_bytes.clone()));
    }
    loop {
        // A receiver that waits in `poll` would charge its wake-up to the sender.
        thread::sleep(RECEIVE_INTERVAL);
        poll.poll(&mut events, Some(Duration::ZERO))?;
        for event in &events {
            if event.is_read_closed() {
                return Ok(());
            }
            let (socket, handle_bytes) = &mut connections[event.token().0];
            let length = socket.read(&mut buffer).unwrap_or(0);
            handle_bytes(&buffer[..length])?;
        }
    }
}

pub fn run_ticks(mut run_tick: impl FnMut(u32) -> Result<()>) -> Result<()> {
    let start_time = Instant::now();
    (1..=TICK_COUNT).try_for_each(|tick| {
        run_tick(tick)?;
        thread::sleep(
            (start_time + tick * TICK_INTERVAL).saturating_duration_since(Instant::now()),
        );
        Ok(())
    })
}

/// Returns the senders' processor time for `TICK_COUNT` frames on each connection.
pub fn measure_bare_sends(connection_count: usize, frame_bytes: usize) -> Result<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut senders, mut sockets, mut frame) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..connection_count {
        sockets.push(TcpStream::connect(listener.local_addr()?)?);
        senders.push(listener.accept()?.0);
    }
    senders.iter().try_for_each(|socket| socket.set_nodelay(true))?;
    append_frame(&mut frame, |output| output.resize(frame_bytes, 0));
    let (_, receivers) = Receivers::count_frames(sockets);
    let time = thread::scope(|scope| {
        let send_ticks = |share: &[TcpStream]| {
            let start_time = read_thread_clock();
            run_ticks(|_| Ok(share.iter().try_for_each(|mut socket| socket.write_all(&frame))?))?;
            anyhow::Ok(read_thread_clock() - start_time)
        };
        let shares = senders.chunks(CONNECTIONS_PER_THREAD);
        let threads: Vec<_> = shares.map(|share| scope.spawn(move || send_ticks(share))).collect();
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).sum()
    });
    drop(senders);
    receivers.join_threads()?;
    time
}
