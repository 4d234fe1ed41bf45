//! The feed of settled changes and a key's history, which archives serve.

use leasehold_client_core::{ChangeCursor, Reply};
use leasehold_protocol::Error::Unavailable;
use leasehold_protocol::{Answer, ChangeBlock, Consistency, Height, HistoryQuery, Query, Time};

use crate::driver::ReplyReceiver;
use crate::{ChangeBatch, Client, Error, ReadOptions, Result};

impl Client {
    /// Follows the settled changes under `prefix` after `after_height`. Without a height, the feed
    /// begins with the existing records.
    pub fn follow_changes(&self, prefix: &str, after_height: Option<Height>) -> ChangeFeed {
        ChangeFeed::new(self, ChangeCursor::new(prefix.to_owned(), after_height))
    }

    /// As [`follow_changes`](Self::follow_changes), beginning with the records as of `height`.
    pub fn follow_changes_from(&self, prefix: &str, height: Height) -> ChangeFeed {
        ChangeFeed::new(self, ChangeCursor::from_records_at(prefix.to_owned(), height))
    }

    /// Returns the first changes of `key` after `after_height`, or the oldest that are retained.
    pub async fn read_history(
        &self,
        key: &str,
        after_height: Option<Height>,
    ) -> Result<HistoryPage> {
        let query = HistoryQuery::Key { key: key.to_owned(), after_height, limit: u32::MAX };
        match self.query(Query::History(query), ReadOptions::default()).await? {
            (height, Answer::History(page)) => Ok(HistoryPage {
                blocks: page.blocks,
                next_after: (page.next_height < height).then_some(page.next_height),
                oldest_height: page.oldest_height,
            }),
            _ => Err(Error::unexpected_response()),
        }
    }

    fn request_page(&self, (query, consistency): (HistoryQuery, Consistency)) -> ReplyReceiver {
        let options = ReadOptions { consistency, ..ReadOptions::default() };
        self.driver.start_query(Query::History(query), None, options, self.request)
    }
}

/// A part of one key's history.
#[derive(Clone, Debug)]
pub struct HistoryPage {
    /// Each has one change. The oldest is first.
    pub blocks: Vec<ChangeBlock>,
    /// The `after_height` of the next page, if there is one.
    pub next_after: Option<Height>,
    /// Changes up to this height are no longer retained.
    pub oldest_height: Height,
}

/// Delivers every change once, in order and in whole blocks, across the archives. It holds one page
/// and requests one more, however slow its caller is.
pub struct ChangeFeed {
    client: Client,
    cursor: ChangeCursor,
    next_page: Option<ReplyReceiver>,
    /// When `next_page` was requested, until a caller waits for it.
    prefetch_time: Option<Time>,
    /// Whether most of the timeout of `next_page` passed without a caller, who may have blocked the runtime.
    is_wait_late: bool,
}

impl ChangeFeed {
    fn new(client: &Client, cursor: ChangeCursor) -> Self {
        Self {
            client: client.clone(),
            cursor,
            next_page: None,
            prefetch_time: None,
            is_wait_late: false,
        }
    }

    /// Waits for the next batch. Fails with `Gap` if no archive retains it, with `ChainMismatch` or
    /// `BeyondEnd` if the starting height is not of this chain, and with `Unavailable` if no archive
    /// has a new block within the timeout. The feed stays usable after an error. Cancel safe.
    pub async fn next_batch(&mut self) -> Result<ChangeBatch> {
        loop {
            if let Some(batch) = self.cursor.take_batch() {
                return Ok(batch);
            }
            let Self { client, cursor, next_page, prefetch_time, is_wait_late } = self;
            if let Some(time) = prefetch_time.take() {
                *is_wait_late = client.driver.read_clock() > time + client.request.timeout / 2;
            }
            let reply = next_page.get_or_insert_with(|| client.request_page(cursor.create_query()));
            let reply = reply.await.unwrap_or_else(|_| Err(Error::unexpected_response()));
            *next_page = None;
            if std::mem::take(is_wait_late) && matches!(reply, Err(Error::Refused(Unavailable(_))))
            {
                continue;
            }
            let Reply::Answer(_, Answer::History(page)) = reply? else {
                return Err(Error::unexpected_response());
            };
            cursor.add_page(page);
            *next_page = Some(client.request_page(cursor.create_query()));
            *prefetch_time = Some(client.driver.read_clock());
        }
    }

    /// Returns the position in the profile's `archives` of the one that the client asks first.
    pub fn get_archive_index(&self) -> usize {
        self.client.driver.update_core(|core, _| core.get_archive_index())
    }

    /// Returns the next batch if it arrived together with the previous one.
    pub fn take_received_batch(&mut self) -> Option<ChangeBatch> {
        self.cursor.take_batch()
    }
}
