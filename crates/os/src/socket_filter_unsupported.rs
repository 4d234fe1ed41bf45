//! Socket filters exist only on Linux.

use std::io;
use std::net::{Ipv4Addr, TcpStream};

#[derive(Debug)]
pub struct ProcessSockets(());

impl ProcessSockets {
    pub fn open(_pid: u32) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn iterate_sockets(&self) -> impl Iterator<Item = TcpStream> {
        std::iter::empty()
    }
}

pub fn set_socket_filter(_: &TcpStream, _: bool, _: &[Ipv4Addr]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
