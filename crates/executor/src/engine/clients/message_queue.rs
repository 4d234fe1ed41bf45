//! A queue of encoded messages that wait to be sent.

use std::collections::VecDeque;

/// Keeps the encodings in one buffer, each with a `Header`.
pub(in crate::engine) struct MessageQueue<Header> {
    /// With the length of each encoding.
    headers: VecDeque<(Header, usize)>,
    /// The encodings, from `start` on.
    bytes: Vec<u8>,
    start: usize,
}

impl<Header> Default for MessageQueue<Header> {
    fn default() -> Self {
        Self { headers: VecDeque::new(), bytes: Vec::new(), start: 0 }
    }
}

impl<Header> MessageQueue<Header> {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    /// Returns the memory that the waiting messages take.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len() - self.start + self.headers.len() * size_of::<(Header, usize)>()
    }

    /// Adds the message that `append_encoding` appends. Returns the length of its encoding.
    #[inline]
    pub fn push_message(
        &mut self,
        header: Header,
        append_encoding: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        // Moving the rest is amortized over the removed messages, which took more space.
        if self.start > self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
        let end = self.bytes.len();
        append_encoding(&mut self.bytes);
        self.headers.push_back((header, self.bytes.len() - end));
        self.bytes.len() - end
    }

    /// Removes the first message if its header satisfies `is_ready`.
    #[inline]
    pub fn pop_if(&mut self, is_ready: impl FnOnce(&Header) -> bool) -> Option<(Header, &[u8])> {
        let (header, length) = self.headers.pop_front_if(|(header, _)| is_ready(header))?;
        self.start += length;
        Some((header, &self.bytes[self.start - length..self.start]))
    }
}
