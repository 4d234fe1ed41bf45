//! Tells the other end of each standby stream that this executor is alive during a long call.
//!
//! A call runs on the event loop, inside the engine. So the loop lends the streams' outputs to the
//! runtime's epoch handler before it enters the engine, and takes them back afterwards.

use std::cell::RefCell;
use std::sync::Arc;

use leasehold_net::{Codec, write_bytes};
use mio::net::TcpStream;

thread_local! {
    static LENT_OUTPUTS: RefCell<Vec<StreamOutput>> = const { RefCell::new(Vec::new()) };
}

/// What writing to one stream takes.
pub(super) struct StreamOutput {
    /// Identifies the stream to its lender.
    pub index: usize,
    pub socket: Arc<TcpStream>,
    pub codec: Codec,
    /// What the socket did not accept. A writable event or an error will follow.
    pub unsent: Vec<u8>,
}

impl StreamOutput {
    /// The stream must have no unsent output. `codec` is unusable until it is put back.
    pub fn take_from(index: usize, socket: &Arc<TcpStream>, codec: &mut Codec) -> Self {
        let codec = std::mem::take(codec);
        Self { index, socket: socket.clone(), codec, unsent: Vec::new() }
    }
}

/// Runs `work`, whose long calls send notices on `outputs`, and returns those.
pub(super) fn lend_outputs(outputs: Vec<StreamOutput>, work: impl FnOnce()) -> Vec<StreamOutput> {
    LENT_OUTPUTS.set(outputs);
    work();
    LENT_OUTPUTS.take()
}

/// A notice is an empty payload, which is valid between any two others in both directions.
pub(super) fn send_notices() {
    LENT_OUTPUTS.with_borrow_mut(|outputs| {
        for StreamOutput { socket, codec, unsent, .. } in outputs {
            if unsent.is_empty() {
                codec.encode_empty_payload(unsent);
            }
            // The event loop finds an error with its next write.
            unsent.drain(..write_bytes(socket, unsent).unwrap_or(0));
        }
    });
}
