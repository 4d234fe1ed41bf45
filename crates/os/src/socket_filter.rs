//! Drops the incoming packets of TCP sockets, also of those in a child process, without privileges.

use std::fs;
use std::io;
use std::net::{Ipv4Addr, TcpStream};
use std::os::fd::{AsRawFd, OwnedFd};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SOL_SOCKET, sock_filter};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// The offset of the source address in an IPv4 header.
const SOURCE_OFFSET: i32 = libc::SKF_NET_OFF + 12;

/// Refers to one process, even after its ID has been reused.
#[derive(Debug)]
pub struct ProcessSockets {
    pid: u32,
    pidfd: OwnedFd,
}

impl ProcessSockets {
    /// Fails if this process may not duplicate the descriptors of `pid`, as in most containers.
    pub fn open(pid: u32) -> io::Result<Self> {
        let process = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?;
        let pidfd = pidfd_open(process, PidfdFlags::empty())?;
        pidfd_getfd(&pidfd, libc::STDERR_FILENO, PidfdGetfdFlags::empty())?;
        Ok(Self { pid, pidfd })
    }

    /// Yields a duplicate of each TCP socket, including listeners, and none after the process's exit.
    pub fn iterate_sockets(&self) -> impl Iterator<Item = TcpStream> {
        let entries = fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten();
        entries.flatten().filter_map(|entry| {
            // Closing the duplicate of a file would release this process's locks on it.
            fs::read_link(entry.path()).ok()?.to_str()?.strip_prefix("socket:")?;
            let number = entry.file_name().to_str()?.parse().ok()?;
            let descriptor = pidfd_getfd(&self.pidfd, number, PidfdGetfdFlags::empty()).ok()?;
            // Only a TCP socket has this option.
            Some(TcpStream::from(descriptor)).filter(|socket| socket.nodelay().is_ok())
        })
    }
}

/// Replaces the filter of `socket`. It drops a packet if `drops_packets` is set, and does the
/// opposite for those from `excepted_hosts`. A listener's new connections inherit its filter.
pub fn set_socket_filter(
    socket: &TcpStream,
    drops_packets: bool,
    excepted_hosts: &[Ipv4Addr],
) -> io::Result<()> {
    if !drops_packets && excepted_hosts.is_empty() {
        return match set_option(socket, libc::SO_DETACH_FILTER, &0_i32) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        };
    }
    let create_instruction = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let create_return = |drops| create_instruction(BPF_RET, if drops { 0 } else { u32::MAX }, 0);
    let mut program = vec![create_instruction(BPF_LD | BPF_W | BPF_ABS, SOURCE_OFFSET as u32, 0)];
    for host in excepted_hosts {
        program.push(create_instruction(BPF_JMP | BPF_JEQ, host.to_bits(), 1));
        program.push(create_return(!drops_packets));
    }
    program.push(create_return(drops_packets));
    let header = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    set_option(socket, libc::SO_ATTACH_FILTER, &header)
}

#[expect(unsafe_code, reason = "rustix does not wrap socket filters")]
fn set_option<T>(socket: &TcpStream, name: i32, value: &T) -> io::Result<()> {
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: The kernel only reads `value` and the program that it points to, which outlive the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), SOL_SOCKET, name, pointer, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
