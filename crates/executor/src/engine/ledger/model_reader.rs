//! Reads an announced checkpoint model one part at a time, so that no renewal waits behind it.

use bytes::Bytes;
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{Height, ModelSlot};

use super::voters::Voters;

struct Read {
    slot: ModelSlot,
    /// The block that stored the model.
    height: Height,
    byte_count: usize,
    bytes: Vec<u8>,
    request: Option<RequestId>,
}

#[derive(Default)]
pub(in crate::engine) struct ModelReader {
    read: Option<Read>,
}

impl ModelReader {
    /// While it is true, the executor must publish no model, which could replace the one being read.
    pub fn is_reading(&self) -> bool {
        self.read.is_some()
    }

    pub fn start_read(&mut self, slot: ModelSlot, byte_count: u32, height: Height) {
        let byte_count = byte_count as usize;
        self.read = Some(Read { slot, height, byte_count, bytes: Vec::new(), request: None });
    }

    pub fn cancel_read(&mut self) {
        self.read = None;
    }

    /// The route has changed, so the unanswered request may be lost.
    pub fn forget_request(&mut self) {
        self.read.iter_mut().for_each(|read| read.request = None);
    }

    pub fn continue_read(&mut self, voters: &mut Voters) {
        let Some(read) = self.read.as_mut().filter(|read| read.request.is_none()) else { return };
        let id = *read.request.insert(voters.allocate_request_id());
        let (min_height, slot, offset) = (read.height, read.slot, read.bytes.len() as u32);
        voters.send_to_leader(LedgerRequest::ReadModel { id, min_height, slot, offset });
    }

    /// Returns the model once it is complete. After an empty part, the next block continues the read.
    pub fn handle_part(
        &mut self,
        id: RequestId,
        part: &[u8],
        voters: &mut Voters,
    ) -> Option<(ModelSlot, Bytes)> {
        let read = self.read.as_mut()?;
        read.request.take_if(|awaited| *awaited == id).filter(|_| !part.is_empty())?;
        read.bytes.extend_from_slice(part);
        let complete = self.read.take_if(|read| read.bytes.len() >= read.byte_count);
        self.continue_read(voters);
        complete.map(|read| (read.slot, read.bytes.into()))
    }
}
