//! Answers `Query::History`. A query first waits for its height, and only then reads its page.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use leasehold_archive::Progress;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerResponse, RequestId};
use leasehold_protocol::{
    Answer, ChangePage, Consistency, Counter, Error, Height, HistoryQuery, Query,
};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::NodeHandle;

/// After this time without its block, a consumer should try another archive.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PENDING_QUERIES: usize = 1024;

/// The history queries of one connection. They advance only while it can take a response, and read
/// one at a time, so a client that does not read holds one page.
#[derive(Default)]
pub(crate) struct HistoryQueries {
    pending: FuturesUnordered<BoxFuture<'static, LedgerResponse>>,
    reader: Arc<Mutex<()>>,
}

impl HistoryQueries {
    pub fn add_query(
        &mut self,
        node: &NodeHandle,
        (id, consistency): (RequestId, Consistency),
        query: HistoryQuery,
    ) -> Result<(), Error> {
        query.check_fields()?;
        if self.pending.len() >= MAX_PENDING_QUERIES {
            return Err(Error::Overloaded {
                reason: format!("the connection has {MAX_PENDING_QUERIES} pending history queries"),
                retry_after_ms: BLOCK_TIME.as_millis() as u32,
            });
        }
        let (node, reader) = (node.clone(), self.reader.clone());
        let answer = async move {
            node.prepare_history_query(consistency, &query, true).await?;
            let _reader = reader.lock().await;
            node.read_history(query).await
        };
        let create_response = move |result: Result<_, _>| match result {
            Ok((height, page)) => {
                LedgerResponse::Answer { id, height, answer: Answer::History(page) }
            }
            Err(error) => LedgerResponse::Refused { id, error },
        };
        self.pending.push(answer.map(create_response).boxed());
        Ok(())
    }

    /// Returns `None` at once if no query is pending. Cancel-safe.
    pub async fn receive_response(&mut self) -> Option<LedgerResponse> {
        self.pending.next().await
    }
}

/// Returns the last height that `query` can read.
fn find_readable_height(progress: &Progress, query: &HistoryQuery) -> Option<Height> {
    match query {
        HistoryQuery::Changes { .. } => progress.status.height,
        _ => progress.indexed_height,
    }
}

impl NodeHandle {
    /// Returns once the archive has what `query` needs. With `waits_for_block`, that includes the
    /// first block of `HistoryQuery::Changes`.
    pub(crate) async fn prepare_history_query(
        &self,
        consistency: Consistency,
        query: &HistoryQuery,
        waits_for_block: bool,
    ) -> Result<(), Error> {
        let mut progress = self.get_archive()?.archive.subscribe_progress();
        query.check_fields()?;
        let (position, is_changes) =
            (query.get_height(), matches!(query, HistoryQuery::Changes { .. }));
        let mut min_height = match consistency {
            Consistency::Linearizable => self.confirm_height().await?,
            Consistency::MinHeight(height) => height,
            Consistency::AtHeight(_) => {
                return Err(Error::Invalid("a history query names its own height".to_owned()));
            }
        };
        let (status, readable_height) = {
            let progress = progress.borrow();
            (progress.status, find_readable_height(&progress, query))
        };
        min_height = min_height.max(position.unwrap_or_default());
        if status.height < Some(min_height) {
            self.check_archive_serving()?;
            if self.get_view().get_height() < min_height {
                self.confirm_height().await?;
            }
            self.get_view().state.check_position(Counter::Height, min_height.0)?;
        }
        if let Some(position) = position {
            if Some(position) < status.oldest_height && position <= self.get_view().get_height() {
                self.get_view().state.check_position(Counter::Height, position.0)?;
            }
            min_height = min_height.max(position + u64::from(is_changes && waits_for_block));
        }
        // What an archive has is right even while it copies the rest, but its end is not recent.
        let reads_stored_range = position.is_some() && !matches!(query, HistoryQuery::Key { .. });
        if !reads_stored_range || readable_height < Some(min_height) {
            self.check_archive_serving()?;
        }
        // The index follows the log, whose changes the client may have seen.
        let min_height = Some(min_height).max(status.height.filter(|_| !reads_stored_range));
        let arrival =
            progress.wait_for(|progress| find_readable_height(progress, query) >= min_height);
        timeout(WAIT_TIMEOUT, arrival).await.map(drop).map_err(|_| {
            let (name, height) = (&self.get_config().name, min_height.unwrap_or_default());
            Error::Unavailable(format!("{name} has not stored height {height} in {WAIT_TIMEOUT:?}"))
        })
    }

    /// Returns a height that this node has published, and that includes every committed block.
    async fn confirm_height(&self) -> Result<Height, Error> {
        let (height, _) = self.query(Consistency::Linearizable, Query::Parameters, None).await?;
        Ok(height)
    }

    /// Also returns the archive's last height.
    pub(crate) async fn read_history(
        &self,
        query: HistoryQuery,
    ) -> Result<(Height, ChangePage), Error> {
        let handle = self.get_archive()?;
        let permit = handle.readers.clone().acquire_owned().await;
        let archive = handle.archive.clone();
        let read = move || {
            let _permit = permit;
            archive.answer_query(&query)
        };
        let result = tokio::task::spawn_blocking(read).await;
        result.map_err(|error| Error::Unavailable(format!("the read has failed: {error}")))?
    }
}
