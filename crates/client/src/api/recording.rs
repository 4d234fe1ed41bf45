//! Recordings, which archives serve.

use leasehold_client_core::RecordingCursor;
use leasehold_protocol::RecordingSubject;

use crate::driver::ReplyReceiver;
use crate::{Client, Error, RecordingFrame, Result};

#[derive(Clone, Copy, Debug, Default)]
pub struct RecordingOptions {
    /// Waits for later transactions until the name has an outcome, instead of ending with the last
    /// one that has committed.
    pub follow: bool,
    /// Begins with the last state that the reader may see.
    pub from_latest: bool,
}

impl Client {
    /// Reads the start and every committed transaction of this principal's delegation `name` and its
    /// successors, which have [`record`](crate::HandleBuilder::record). A client from
    /// [`with_token`](Self::with_token) reads that token's delegation, and may leave `name` empty.
    pub fn read_recording(&self, name: impl Into<String>) -> Recording {
        self.read_recording_with_options(name, RecordingOptions::default())
    }

    pub fn read_recording_with_options(
        &self,
        name: impl Into<String>,
        RecordingOptions { follow, from_latest }: RecordingOptions,
    ) -> Recording {
        let cursor = RecordingCursor::new(RecordingSubject::Name(name.into()), from_latest, follow);
        Recording { client: self.clone(), cursor, next_page: None }
    }
}

/// Delivers every frame once and in order, across the archives. It holds one page.
pub struct Recording {
    client: Client,
    cursor: RecordingCursor,
    next_page: Option<ReplyReceiver>,
}

impl Recording {
    /// Returns `None` after the last frame. Fails with `RecordingTruncated` if no archive has the
    /// last transactions, and with `Unavailable` if none has the next one within the timeout. The
    /// reader stays usable after an error. Cancel safe.
    pub async fn next_frame(&mut self) -> Result<Option<RecordingFrame>> {
        let Self { client, cursor, next_page } = self;
        loop {
            let frame = cursor.take_frame()?;
            if frame.is_some() || cursor.is_finished() {
                return Ok(frame);
            }
            let reply = next_page.get_or_insert_with(|| {
                let (query, options) = cursor.create_query();
                client.driver.start_query(query, client.reader.clone(), options, client.request)
            });
            let reply = reply.await.unwrap_or_else(|_| Err(Error::unexpected_response()));
            *next_page = None;
            cursor.add_reply(reply?)?;
        }
    }
}
