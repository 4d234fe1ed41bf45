//! Watches and the outcome feed.

use std::collections::VecDeque;

use leasehold_protocol::{
    Answer, Consistency, Height, OutcomeEntry, PrincipalId, Query, WatchBlock, WatchFilter,
};

use crate::driver::WatchReceiver;
use crate::{Client, Error, ReadOptions, Result};

const OUTCOME_PAGE_LENGTH: u32 = 1024;

impl Client {
    /// Watches the blocks after `after_height`, or after the latest committed block.
    pub async fn watch(&self, filter: WatchFilter, after_height: Option<Height>) -> Result<Watch> {
        let height = match after_height {
            Some(height) => height,
            None => self.get_height().await?,
        };
        let receiver = self.driver.start_watch(filter.clone(), self.reader.clone(), height);
        Ok(Watch { client: self.clone(), filter, height, receiver })
    }

    /// For the C ABI, whose caller continues before its watch has a height. The result precedes the
    /// writes that follow the first poll.
    #[doc(hidden)]
    pub async fn get_watch_start(&self) -> Result<Height> {
        self.driver.get_watch_start(self.request).await
    }

    /// Follows the terminal outcomes of `owner`, or of all owners, after `after_cursor`. Cursor 0
    /// precedes the chain's first outcome, and `None` the oldest that is retained.
    pub fn follow_outcomes(
        &self,
        owner: Option<PrincipalId>,
        after_cursor: impl Into<Option<u64>>,
    ) -> OutcomeFeed {
        OutcomeFeed {
            client: self.clone(),
            owner,
            after_cursor: after_cursor.into(),
            entries: VecDeque::new(),
            options: ReadOptions::default(),
        }
    }
}

/// Delivers every block once and in order, across node failures.
pub struct Watch {
    client: Client,
    filter: WatchFilter,
    height: Height,
    receiver: WatchReceiver,
}

impl Watch {
    /// Returns the next block, also if nothing in it matches the filter. Fails with `Gap` if the
    /// caller fell behind the nodes' retention, and with `ChainMismatch` or `BeyondEnd` if the
    /// starting height is not of this chain. Cancel safe.
    pub async fn next_block(&mut self) -> Result<WatchBlock> {
        loop {
            match self.receiver.recv().await {
                Some(block) => return block.inspect(|block| self.height = block.height),
                // The driver stops a watch whose queue is full.
                None => {
                    let Client { driver, reader, .. } = &self.client;
                    self.receiver =
                        driver.start_watch(self.filter.clone(), reader.clone(), self.height);
                }
            }
        }
    }

    /// Returns the height of the last delivered block, after which a new watch can continue.
    pub fn get_height(&self) -> Height {
        self.height
    }
}

/// Delivers each name's one terminal outcome, in cursor order.
pub struct OutcomeFeed {
    client: Client,
    owner: Option<PrincipalId>,
    after_cursor: Option<u64>,
    entries: VecDeque<OutcomeEntry>,
    options: ReadOptions,
}

impl OutcomeFeed {
    /// Waits for the next outcome, and returns it with those that were read together with it, up to
    /// `max_count` in all but at least one. Otherwise as [`next_outcome`](Self::next_outcome).
    pub async fn next_outcomes(&mut self, max_count: usize) -> Result<Vec<OutcomeEntry>> {
        let first = self.next_outcome().await?;
        let count = self.entries.len().min(max_count.saturating_sub(1));
        Ok([first].into_iter().chain(self.entries.drain(..count)).collect())
    }

    /// Waits for the next outcome. Fails with `Gap` if it is no longer retained, and with
    /// `ChainMismatch` or `BeyondEnd` if the cursor is not of this chain. The feed stays usable after
    /// an error. Cancel safe.
    pub async fn next_outcome(&mut self) -> Result<OutcomeEntry> {
        loop {
            if let Some(entry) = self.entries.pop_front() {
                return Ok(entry);
            }
            let (owner, after_cursor) = (self.owner, self.after_cursor);
            let query = Query::Outcomes { owner, after_cursor, limit: OUTCOME_PAGE_LENGTH };
            let (height, Answer::Outcomes { entries, next_cursor }) =
                self.client.query(query, self.options).await?
            else {
                return Err(Error::unexpected_response());
            };
            let is_at_end = Some(next_cursor) == after_cursor;
            self.options.consistency = Consistency::MinHeight(height + u64::from(is_at_end));
            self.after_cursor = Some(next_cursor);
            self.entries = entries.into();
        }
    }
}
