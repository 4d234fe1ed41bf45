//! Slows the backlogged client connections down while urgent checkpoints wait for the link.
//!
//! TCP gives the connection to the ledger one flow's share of a congested link, and the backlogs are
//! already in the kernel. A connection without a backlog is not what congests it, and is left alone.

#[cfg(target_os = "linux")]
use std::os::fd::AsRawFd;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use leasehold_protocol::Time;

const SCAN_PERIOD: Duration = Duration::from_millis(50);
/// Each costs two system calls, so this bounds a scan to about a millisecond.
const SOCKETS_PER_SCAN: usize = 1024;
const MIN_BACKLOG_BYTES: u32 = 4096;
/// Linux sends a paced socket's bytes in bursts, and then waits in proportion, also if the limit is
/// lifted meanwhile. With its defaults, a burst has this many bytes, halved for each
/// `BURST_HALVING_US` of the least round trip, and at least two segments.
const MAX_BURST_BYTES: u32 = 64 * 1024;
const BURST_HALVING_US: u32 = 512;
const MIN_BURST_SEGMENTS: u32 = 2;

#[derive(Default)]
struct SocketState {
    /// Those that are unsent, or lost and so to be sent again.
    backlog_bytes: u32,
    segment_bytes: u32,
    min_round_trip_us: u32,
}

impl SocketState {
    fn count_burst_bytes(&self) -> u32 {
        let burst_bytes = MAX_BURST_BYTES.unbounded_shr(self.min_round_trip_us / BURST_HALVING_US);
        burst_bytes.max(MIN_BURST_SEGMENTS * self.segment_bytes)
    }
}

#[derive(Default)]
pub(super) struct OutputThrottle {
    scan_at: Time,
    next_index: usize,
    /// The indexes of the throttled clients. One that has been reused is merely reset.
    indexes: Vec<usize>,
}

impl OutputThrottle {
    /// Whether client connections have backlogs, and so probably share the congested link.
    pub fn is_active(&self) -> bool {
        !self.indexes.is_empty()
    }

    /// Precedes the closing of a client's socket, whose backlog the kernel would keep sending.
    pub fn discard_backlog(&self, socket: BorrowedFd<'_>) {
        if self.is_active() {
            _ = rustix::net::sockopt::set_socket_linger(socket, Some(Duration::ZERO));
        }
    }

    /// `find_socket` returns the socket of the client with an index below `index_count`.
    pub fn update_rates<'a>(
        &mut self,
        is_needed: bool,
        index_count: usize,
        find_socket: impl Fn(usize) -> Option<BorrowedFd<'a>>,
        now: Time,
    ) {
        if !is_needed {
            let sockets = self.indexes.drain(..).filter_map(find_socket);
            return sockets.for_each(|socket| set_max_rate(socket, u32::MAX));
        }
        if now < self.scan_at {
            return;
        }
        self.scan_at = now + SCAN_PERIOD;
        for _ in 0..index_count.min(SOCKETS_PER_SCAN) {
            let index = self.next_index % index_count;
            self.next_index = index + 1;
            if let Some(socket) = find_socket(index)
                && let state = read_socket_state(socket)
                && state.backlog_bytes >= MIN_BACKLOG_BYTES
            {
                // One burst a second, so that the client sees no stall and keeps pinging.
                set_max_rate(socket, state.count_burst_bytes());
                if let Err(position) = self.indexes.binary_search(&index) {
                    self.indexes.insert(position, index);
                }
            }
        }
    }
}

/// A field is 0 if the kernel does not tell.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps TCP_INFO or SIOCOUTQNSD")]
fn read_socket_state(socket: BorrowedFd<'_>) -> SocketState {
    let (mut unsent_bytes, mut length) = (0u32, size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: all zeros are a valid `tcp_info`. The calls write at most `length` bytes and one `c_int`.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let value = (&raw mut info).cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, value, &raw mut length);
        libc::ioctl(socket.as_raw_fd(), libc::SIOCOUTQNSD as _, &raw mut unsent_bytes);
        info
    };
    SocketState {
        backlog_bytes: unsent_bytes
            .saturating_add(info.tcpi_lost.saturating_mul(info.tcpi_snd_mss)),
        segment_bytes: info.tcpi_snd_mss,
        min_round_trip_us: info.tcpi_min_rtt,
    }
}

/// A failure leaves the rate as it was.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps SO_MAX_PACING_RATE")]
fn set_max_rate(socket: BorrowedFd<'_>, bytes_per_s: u32) {
    let (value, length) = ((&raw const bytes_per_s).cast(), size_of::<u32>() as libc::socklen_t);
    // SAFETY: `value` points to `length` bytes.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MAX_PACING_RATE,
            value,
            length,
        )
    };
}

#[cfg(not(target_os = "linux"))]
fn read_socket_state(_: BorrowedFd<'_>) -> SocketState {
    SocketState::default()
}

#[cfg(not(target_os = "linux"))]
fn set_max_rate(_: BorrowedFd<'_>, _: u32) {}

#[cfg(target_os = "linux")]
#[test]
fn throttles_only_a_socket_with_a_backlog() {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut sockets = [(); 2].map(|()| TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    sockets[1].set_nonblocking(true).unwrap();
    while sockets[1].write(&[0; 65536]).is_ok() {}
    let mut throttle = OutputThrottle::default();
    for (is_needed, expected) in [(true, &[1][..]), (false, &[])] {
        throttle.update_rates(is_needed, 2, |index| Some(sockets[index].as_fd()), Time::ZERO);
        assert_eq!(throttle.indexes, expected);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn keeps_sending_to_a_throttled_client_on_a_short_path() {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut client, _) = listener.accept().unwrap();
    socket.set_nonblocking(true).unwrap();
    let mut buffer = vec![0; 65536];
    // Linux does not pace a connection's first ten segments.
    for _ in 0..20 {
        let byte_count = socket.write(&buffer).unwrap();
        client.read_exact(&mut buffer[..byte_count]).unwrap();
    }
    while socket.write(&buffer).is_ok() {}
    OutputThrottle::default().update_rates(true, 1, |_| Some(socket.as_fd()), Time::ZERO);
    client.set_read_timeout(Some(Duration::from_secs(8))).unwrap();
    let buffered_bytes = rustix::io::ioctl_fionread(&client).unwrap();
    let mut output = (&client).take(buffered_bytes + 3 * u64::from(MAX_BURST_BYTES));
    std::io::copy(&mut output, &mut std::io::sink()).expect("no silence lasts 8 s");
}
