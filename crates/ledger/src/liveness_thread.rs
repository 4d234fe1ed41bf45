//! The thread that drives a voter's liveness monitor, and owns its UDP socket.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use crossbeam_channel::Sender;
use leasehold_ledger_core::{RenewalOutput, RenewalReceiver};
use leasehold_os::read_clock;
use leasehold_protocol::wire::MAX_DATAGRAM_BYTES;

use crate::NodeHandle;
use crate::liveness_file::start_writer;

/// A tick that is later than this would stop the connected clock.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) fn start_liveness_thread(node: NodeHandle, address: SocketAddr) -> anyhow::Result<()> {
    let socket = UdpSocket::bind(address)
        .with_context(|| format!("cannot listen on UDP address {address}"))?;
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    socket.set_write_timeout(Some(RECEIVE_TIMEOUT))?;
    let records = start_writer(&node.get_config().data_dir, node.get_chain_id())
        .context("cannot open the file `liveness` in the data directory")?;
    let builder = std::thread::Builder::new().name("liveness".to_owned());
    builder.spawn(move || run_liveness(&node, &socket, &records))?;
    Ok(())
}

fn run_liveness(node: &NodeHandle, socket: &UdpSocket, records: &Sender<Bytes>) {
    leasehold_os::mark_interactive();
    let (liveness, metrics) = (node.get_view().liveness.clone(), &node.0.metrics);
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let mut renewals = RenewalReceiver::default();
    loop {
        if let Ok((length, source)) = socket.recv_from(&mut buffer) {
            let datagram = &buffer[..length];
            let is_echo = liveness.lock_monitor().handle_datagram(source, datagram);
            let is_valid = is_echo
                || (renewals.handle_datagram(read_clock(), &node.get_view(), datagram))
                    .map(|output| forward_renewal(node, socket, source, output))
                    .is_some();
            let result = if is_valid { "accepted" } else { "dropped" };
            metrics.echoes.get_or_create(&[("result", result)]).inc();
        }
        if read_clock() < liveness.lock_monitor().get_deadline() {
            continue;
        }
        let view = node.get_view();
        let output = liveness.lock_monitor().handle_timeout(read_clock(), &view);
        if let Some(gossip) = output.gossip {
            node.0.replication.send_gossip(gossip);
        }
        if let Some(record) = output.record {
            records.send(record).expect("the writer's thread does not end");
        }
        // The probes that a full socket does not take are lost, like any others.
        let is_socket_full = |(address, probe): &(SocketAddr, Vec<u8>)| {
            socket
                .send_to(probe, address)
                .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        _ = output.probes.iter().any(is_socket_full);
    }
}

/// A failure is a loss, after which the executor repeats its request.
fn forward_renewal(
    node: &NodeHandle,
    socket: &UdpSocket,
    source: SocketAddr,
    output: RenewalOutput,
) {
    if let Some(command) = output.command {
        drop(node.0.commands.try_send(command));
    }
    drop(socket.send_to(&output.answer, source));
}
