//! Answers `Query::History` and `Query::Recording`. A query first waits for its height, and only
//! then reads its page.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use leasehold_archive::Progress;
use leasehold_protocol::wire::{LedgerResponse, RequestId};
use leasehold_protocol::{
    Answer, Change, ChangePage, Consistency, Counter, Error, Height, HistoryQuery, Query, Token,
};
use tokio::sync::Mutex;
use tokio::task::{JoinError, JoinSet, spawn_blocking};
use tokio::time::timeout;

use super::ArchiveHandle;
use super::readers::{PendingBytes, ReadKind, report_overload};
use crate::NodeHandle;
use crate::fair_permits::get_client_host;

/// After this time without its block, a consumer should try another archive.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// A larger page counts against `ArchiveHandle::unsent_bytes` until its connection takes it.
const SMALL_PAGE_BYTES: usize = 64 * 1024;

/// The history queries of one connection. They advance only while it can take a response, and read
/// one at a time, so a client that does not read holds one page.
#[derive(Default)]
pub(crate) struct HistoryQueries {
    pending: FuturesUnordered<BoxFuture<'static, LedgerResponse>>,
    pending_bytes: PendingBytes,
    reader: Arc<Mutex<()>>,
}

impl HistoryQueries {
    pub fn add_query(
        &mut self,
        node: &NodeHandle,
        (id, consistency): (RequestId, Consistency),
        (query, token): (Query, Option<Arc<Token>>),
        token_bytes: usize,
    ) -> Result<(), Error> {
        let readers = &node.get_archive()?.readers;
        query.check_fields()?;
        let reservation = self.pending_bytes.reserve_query(readers, token_bytes)?;
        let (node, reader) = (node.clone(), self.reader.clone());
        let answer = async move {
            let _reservation = reservation;
            match query {
                Query::History(query) => {
                    node.prepare_history_query(consistency, &query, true).await?;
                    let _reader = reader.lock().await;
                    let (height, page) = node.read_history(query).await?;
                    Ok((height, Answer::History(page)))
                }
                Query::Recording(query) => {
                    let (height, page) =
                        node.read_recording((consistency, query), token, &reader).await?;
                    Ok((height, Answer::Recording(page)))
                }
                _ => unreachable!("the session answers every other query"),
            }
        };
        let create_response = move |result: Result<_, _>| match result {
            Ok((height, answer)) => LedgerResponse::Answer { id, height, answer },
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
        let mut min_height = self.find_min_height(consistency).await?;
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

    pub(super) async fn find_min_height(&self, consistency: Consistency) -> Result<Height, Error> {
        match consistency {
            Consistency::Linearizable => self.confirm_height().await,
            Consistency::MinHeight(height) => Ok(height),
            Consistency::AtHeight(_) => {
                Err(Error::Invalid("a history query names its own height".to_owned()))
            }
        }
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
        let archive = self.get_archive()?.archive.clone();
        let kind = match query {
            HistoryQuery::Changes { .. } => ReadKind::Changes,
            HistoryQuery::Records { .. } | HistoryQuery::Key { .. } => ReadKind::Scan,
        };
        self.run_disk_read(kind, move || {
            let (height, page) = archive.answer_query(&query)?;
            let changes = page.blocks.iter().flat_map(|block| &block.changes);
            let byte_count = changes.map(|change| size_of::<Change>() + change.count_bytes()).sum();
            Ok(((height, page), byte_count))
        })
        .await
    }

    /// `read` returns a page and its size.
    pub(super) async fn run_disk_read<T: Send + 'static>(
        &self,
        kind: ReadKind,
        read: impl FnOnce() -> Result<(T, usize), Error> + Send + 'static,
    ) -> Result<T, Error> {
        let ArchiveHandle { readers, unsent_bytes, .. } = self.get_archive()?;
        let (readers, unsent_bytes, host) =
            (readers.clone(), unsent_bytes.clone(), get_client_host());
        // Nothing polls the caller while its client does not read, so it must hold no reader's permit.
        let mut task = JoinSet::new();
        task.spawn(async move {
            let permit = readers.acquire_thread(kind, host).await?;
            let read = move || (read(), permit).0;
            let (page, byte_count) = spawn_blocking(read).await.unwrap_or_else(report_shutdown)?;
            let charged_bytes = if byte_count > SMALL_PAGE_BYTES { byte_count } else { 0 };
            let charge = (unsent_bytes.try_charge_bytes(host, charged_bytes)).ok_or_else(|| {
                report_overload("too many pages of history are unsent".to_owned())
            })?;
            Ok((page, charge))
        });
        let result = task.join_next().await.expect("the set has a task");
        result.unwrap_or_else(report_shutdown).map(|(page, _charge)| page)
    }
}

/// A node aborts at a panic, so only its runtime's end fails a task.
fn report_shutdown<T>(_: JoinError) -> Result<T, Error> {
    Err(Error::Unavailable("the node is stopping".to_owned()))
}
