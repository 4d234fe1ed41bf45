//! Loads the table, keeps it current, and starts again from its position after any failure.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use leasehold_client::{ChangeBatch, ChangeFeed, Client, Error, Profile};
use leasehold_protocol::Error as Refusal;
use tokio_postgres::error::SqlState;
use tracing::{info, warn};

use crate::database::LookupFailure;
use crate::schema::{MissingPrimaryKey, TableConflict};
use crate::session::{IDLE_TIMEOUT, Session};
use crate::table::{InvalidRowCount, Position, Table, Update};
use crate::{Database, SinkMetrics, TableName};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The server logs the whole text of each statement that it rejects.
const REJECTION_RETRY_DELAY: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// A load waits this long for an archive before it has to start again.
const ARCHIVE_OUTAGE_TIMEOUT: Duration = Duration::from_secs(600);

pub struct SinkOptions {
    pub database: Database,
    pub table: TableName,
    pub prefix: String,
    pub metrics: SinkMetrics,
}

/// Calls `load_profile` again after each failure, because a restore changes the chain in it.
///
/// Until the table has been updated once, an error that suggests wrong settings ends the sink.
/// Afterwards only a table with other contents does.
pub async fn run_sink(
    options: &SinkOptions,
    load_profile: impl Fn() -> Result<Profile>,
) -> Result<Infallible> {
    let (table, mut has_progressed) = (Table::new(&options.table, &options.prefix), false);
    let load_profile = || Ok(Profile { key: None, ..load_profile()? });
    loop {
        let Err(error) = async {
            let profile = load_profile()?;
            let mut mirror = Mirror {
                client: Client::new(&profile)?,
                profile,
                load_profile: &load_profile,
                prefix: &options.prefix,
                session: &Session::open(&options.database).await?,
                table: &table,
                metrics: &options.metrics,
                has_progressed: &mut has_progressed,
            };
            mirror.update_table().await
        }
        .await;
        if error.is::<TableConflict>() || !has_progressed && !is_temporary(&error) {
            return Err(error);
        }
        options.metrics.failures.inc();
        let hint = match error.downcast_ref() {
            Some(Error::Refused(Refusal::ChainMismatch(_))) => {
                "; after a restore, replace the profile, and the sink reloads the table"
            }
            _ if get_sql_state(&error) == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                "; another sink may be loading the table"
            }
            _ => "",
        };
        warn!("{error:#}{hint}; retrying");
        let is_rejection = get_sql_state(&error).is_some() && !is_temporary(&error);
        tokio::time::sleep(if is_rejection { REJECTION_RETRY_DELAY } else { RETRY_DELAY }).await;
    }
}

fn get_sql_state(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<tokio_postgres::Error>()?.code()
}

fn is_temporary(error: &anyhow::Error) -> bool {
    if let Some(error) = error.downcast_ref::<Error>() {
        return matches!(error.get_code(), "unavailable" | "overloaded");
    }
    if let Some(code) = get_sql_state(error).map(SqlState::code) {
        // The classes of connections, timeouts, conflicts, resources, locks and shutdowns.
        return ["08", "25", "40", "53", "55", "57"].iter().any(|class| code.starts_with(class))
            // A concurrent migration or restore has dropped or created a table or its key.
            || ["42P01", "42P07", "42P10"].contains(&code);
    }
    let Some(error) = error.downcast_ref::<tokio_postgres::Error>() else {
        return error.is::<tokio::time::error::Elapsed>()
            || error.is::<LookupFailure>()
            || error.is::<Interruption>()
            || error.is::<InvalidRowCount>()
            || error.is::<MissingPrimaryKey>();
    };
    let cause =
        std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<io::Error>());
    // A certificate that is refused is invalid data.
    error.is_closed() || cause.is_some_and(|cause| cause.kind() != io::ErrorKind::InvalidData)
}

#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error(
        "the table's position has moved back from height {0}, as after a failover of the database"
    )]
    PositionMoved(leasehold_protocol::Height),
    #[error("the table was truncated, replaced or rewritten, and needs a load")]
    TableReplaced,
}

/// One connection to the database, and one profile.
struct Mirror<'a> {
    client: Client,
    profile: Profile,
    load_profile: &'a dyn Fn() -> Result<Profile>,
    prefix: &'a str,
    session: &'a Session,
    table: &'a Table,
    metrics: &'a SinkMetrics,
    has_progressed: &'a mut bool,
}

impl Mirror<'_> {
    async fn update_table(&mut self) -> Result<Infallible> {
        self.table.prepare_tables(self.session).await?;
        loop {
            let mut stored = self.read_position().await?;
            if let Some(position) =
                stored.filter(|position| position.chain_id == self.profile.chain_id)
            {
                let Err(error) = self.follow_changes(position).await;
                let Some(&Error::Refused(Refusal::Gap { oldest })) = error.downcast_ref() else {
                    return Err(error);
                };
                stored = self.read_position().await?;
                if stored.is_some_and(|position| position.height.0 >= oldest) {
                    continue;
                }
                warn!(
                    "the archives have only the changes after height {oldest}; reloading the table"
                );
            }
            self.load_records(stored).await?;
        }
    }

    /// Returns `None` if the table needs a load, whatever its position is.
    async fn read_position(&self) -> Result<Option<Position>> {
        let update = self.table.start_update(self.session).await?;
        let position = update.position.filter(|_| !update.identity.has_changed);
        update.roll_back().await?;
        Ok(position)
    }

    /// Replaces all rows in one transaction, unless another sink has moved on from `previous`.
    async fn load_records(&mut self, previous: Option<Position>) -> Result<()> {
        let mut feed = self.client.follow_changes(self.prefix, None);
        let mut batch = feed.next_batch().await?;
        let (chain_id, height) = (self.profile.chain_id, batch.block.height);
        let update = self.table.start_update(self.session).await?;
        if update.position != previous && !update.identity.has_changed {
            return update.roll_back().await;
        }
        if let Some(previous) = update.position.filter(|previous| previous.chain_id != chain_id) {
            let problem = format!(
                "{} mirrors chain {}, and chain {chain_id} is no later restore",
                self.table.records, previous.chain_id
            );
            let is_restore = chain_id.has_common_ancestor(previous.chain_id)
                && height.get_generation() > previous.height.get_generation();
            ensure!(is_restore, TableConflict(problem));
            warn!("chain {} was restored as {chain_id}; reloading the table", previous.chain_id);
        }
        info!("loading the records as of height {height}");
        let (start_time, mut report_time, mut record_count) = (Instant::now(), Instant::now(), 0);
        let compute_rate =
            |count: usize| (count as f64 / start_time.elapsed().as_secs_f64()) as u64;
        let had_records = update.has_records().await?;
        loop {
            match had_records {
                true => update.apply_block(&batch.block).await?,
                false => update.insert_records(&batch.block).await?,
            }
            self.metrics.loaded_records.inc_by(batch.block.changes.len() as u64);
            record_count += batch.block.changes.len();
            if batch.is_complete {
                break;
            }
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                report_time = Instant::now();
                let last_key = batch.block.changes.last().map(|change| change.key.as_str());
                info!(
                    record_count,
                    records_per_s = compute_rate(record_count),
                    last_key,
                    "loading"
                );
            }
            batch = self.wait_for_batch(&mut feed, &update).await?;
        }
        if had_records {
            update.delete_stale_records(height).await?;
        }
        update.commit_position(Position { chain_id, height }).await?;
        info!(record_count, records_per_s = compute_rate(record_count), "loaded the table");
        self.metrics.height.set(height.0 as i64);
        *self.has_progressed = true;
        Ok(())
    }

    /// The blocks that arrive together share a transaction, so that the sink catches up quickly.
    async fn follow_changes(&mut self, mut position: Position) -> Result<Infallible> {
        info!("following the changes after height {}", position.height);
        let mut feed = self.client.follow_changes(self.prefix, Some(position.height));
        loop {
            let first = feed.next_batch().await?;
            let update = self.table.start_update(self.session).await?;
            ensure!(!update.identity.has_changed, Interruption::TableReplaced);
            let is_continued = |stored: &Position| {
                stored.chain_id == position.chain_id && stored.height >= position.height
            };
            let Some(stored) = update.position.filter(is_continued) else {
                bail!(Interruption::PositionMoved(position.height));
            };
            let others = std::iter::from_fn(|| feed.take_received_batch());
            for ChangeBatch { block, .. } in [first].into_iter().chain(others) {
                // Another sink may have applied it.
                if block.height > stored.height {
                    update.apply_block(&block).await?;
                }
                position.height = block.height;
            }
            if position.height > stored.height {
                update.commit_position(position).await?;
            } else {
                update.roll_back().await?;
            }
            self.metrics.height.set(position.height.max(stored.height).0 as i64);
            *self.has_progressed = true;
        }
    }

    /// Outlasts an outage of all archives, after which the load would otherwise start again. It
    /// gives up if a new profile or a waiting sink may reach other archives.
    async fn wait_for_batch(
        &self,
        feed: &mut ChangeFeed,
        update: &Update<'_>,
    ) -> Result<ChangeBatch> {
        let (start_time, mut outage) = (Instant::now(), None);
        loop {
            match tokio::time::timeout(IDLE_TIMEOUT / 5, feed.next_batch()).await {
                Ok(Err(error @ Error::Refused(Refusal::Unavailable(_)))) => {
                    warn!("{error}; retrying");
                    outage = Some(error);
                }
                Ok(result) => return Ok(result?),
                Err(_) => {}
            }
            let is_blocking = update.is_blocking().await?;
            let should_stop = |_: &mut Error| {
                is_blocking
                    || start_time.elapsed() > ARCHIVE_OUTAGE_TIMEOUT
                    || (self.load_profile)().is_ok_and(|profile| profile != self.profile)
            };
            if let Some(error) = outage.take_if(should_stop) {
                return Err(error.into());
            }
        }
    }
}
