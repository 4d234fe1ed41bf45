//! The SQL of the mirror: the table of records, and the one row of its position.

use std::io::Write;
use std::pin::pin;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::SinkExt;
use leasehold_protocol::{ChainId, Change, ChangeBlock, Height};
use tokio_postgres::{Client, Transaction};

/// PostgreSQL's 63 bytes, without the position table's suffix.
const MAX_NAME_BYTES: usize = 54;
const COLUMNS: &str = "key, value, version, delegation, held_credit, height";

/// The table holds something else than this sink's records, which no retry changes.
#[derive(Debug, thiserror::Error)]
#[error("{0}; drop that table, or pass another name with --table")]
pub struct TableConflict(pub String);

/// It needs no escaping within double quotes.
#[derive(Clone, Debug)]
pub struct TableName(String);

impl TableName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for TableName {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
            return Ok(Self(name.to_owned()));
        }
        Err(format!("expected 1 to {MAX_NAME_BYTES} of a-z, 0-9 and '_'"))
    }
}

/// The table equals the settled view of this chain at this height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub chain_id: ChainId,
    pub height: Height,
}

pub struct Table {
    /// These two are quoted.
    pub records: String,
    position: String,
    prefix: String,
}

/// A database transaction that has locked the position.
pub struct Update<'a> {
    table: &'a Table,
    transaction: Transaction<'a>,
    /// `None` before the first load.
    pub position: Option<Position>,
}

impl Table {
    pub fn new(TableName(name): &TableName, prefix: &str) -> Self {
        let (records, position) = (format!("\"{name}\""), format!("\"{name}_position\""));
        Self { records, position, prefix: prefix.to_owned() }
    }

    /// Creates what is missing. Without the records, the position starts again.
    pub async fn create_tables(&self, client: &mut Client) -> Result<()> {
        let Self { records, position, .. } = self;
        let transaction = client.transaction().await?;
        // `CREATE TABLE` fails beside a concurrent one.
        transaction.execute("SELECT pg_advisory_xact_lock(hashtext($1))", &[records]).await?;
        let query = "SELECT to_regclass($1) IS NOT NULL, to_regclass($2) IS NOT NULL";
        let row = transaction.query_one(query, &[records, position]).await?;
        let (has_records, has_position): (bool, bool) = (row.get(0), row.get(1));
        if has_records && has_position {
            return Ok(());
        }
        if has_records {
            let rows = transaction.query(&format!("SELECT FROM {records} LIMIT 1"), &[]).await?;
            let problem = format!("{records} has rows, and {position} does not exist");
            ensure!(rows.is_empty(), TableConflict(problem));
        }
        // A key may contain NUL, which `text` refuses.
        let statements = format!(
            "CREATE TABLE IF NOT EXISTS {records} (
                key bytea PRIMARY KEY, value bytea, version text, delegation bigint,
                held_credit numeric(20) NOT NULL, height bigint NOT NULL);
            CREATE TABLE IF NOT EXISTS {position} (
                prefix bytea, chain_id text, height bigint, updated_at timestamptz);
            DELETE FROM {position}; INSERT INTO {position} DEFAULT VALUES"
        );
        transaction.batch_execute(&statements).await?;
        Ok(transaction.commit().await?)
    }

    /// If the sink sends nothing for `idle_timeout`, the server releases the lock for other sinks.
    pub async fn start_update<'a>(
        &'a self,
        client: &'a mut Client,
        idle_timeout: Duration,
    ) -> Result<Update<'a>> {
        let Self { records, position, prefix } = self;
        let transaction = client.transaction().await?;
        let timeout_ms = idle_timeout.as_millis();
        // The query fails if the table was dropped, even while no record changes.
        let setting = format!(
            "SET LOCAL idle_in_transaction_session_timeout = {timeout_ms}; SELECT FROM {records} LIMIT 0"
        );
        let query = format!("SELECT prefix, chain_id, height FROM {position} FOR UPDATE");
        let ((), rows) = tokio::try_join!(
            transaction.batch_execute(&setting),
            transaction.query_typed(&query, &[])
        )?;
        let [row] = &rows[..] else {
            let problem = format!("the position of {records} has {} rows instead of 1", rows.len());
            return Err(TableConflict(problem).into());
        };
        let stored_prefix = row.try_get::<_, Option<&[u8]>>(0)?.map(String::from_utf8_lossy);
        if let Some(other) = stored_prefix.filter(|stored| stored != prefix) {
            bail!(TableConflict(format!("{records} mirrors the prefix {other:?}")));
        }
        let stored = row.try_get::<_, Option<&str>>(1)?.zip(row.try_get::<_, Option<i64>>(2)?);
        let parse_position = |(chain_id, height): (&str, i64)| {
            anyhow::Ok(Position { chain_id: chain_id.parse()?, height: Height(height.try_into()?) })
        };
        let stored = stored.map(parse_position).transpose();
        let position = stored.with_context(|| format!("{position} is corrupt"))?;
        Ok(Update { table: self, transaction, position })
    }
}

impl Update<'_> {
    /// Unlike `TRUNCATE`, this lets readers see the previous rows until the commit.
    pub async fn delete_records(&self) -> Result<()> {
        Ok(self.transaction.batch_execute(&format!("DELETE FROM {}", self.table.records)).await?)
    }

    /// The table must have none of the keys.
    pub async fn copy_records(&self, block: &ChangeBlock) -> Result<()> {
        let mut rows = Vec::new();
        for change in &block.changes {
            append_row(&mut rows, change, block.height)?;
        }
        let statement = format!("COPY {} ({COLUMNS}) FROM STDIN", self.table.records);
        let mut sink = pin!(self.transaction.copy_in(&statement).await?);
        sink.send(Bytes::from(rows)).await?;
        sink.finish().await?;
        Ok(())
    }

    pub async fn apply_block(&self, block: &ChangeBlock) -> Result<()> {
        let records = &self.table.records;
        let (removed, present): (Vec<_>, Vec<_>) =
            block.changes.iter().partition(|change| change.is_removal());
        if !removed.is_empty() {
            let keys = Vec::from_iter(removed.iter().map(|change| change.key.as_bytes()));
            let statement = format!("DELETE FROM {records} WHERE key = ANY($1)");
            self.transaction.execute(&statement, &[&keys]).await?;
        }
        if present.is_empty() {
            return Ok(());
        }
        let changes = || present.iter();
        let keys = Vec::from_iter(changes().map(|change| change.key.as_bytes()));
        let values = Vec::from_iter(changes().map(|change| change.value.as_deref()));
        let versions = Vec::from_iter(changes().map(|change| Some(change.version?.to_string())));
        let delegations = Vec::from_iter(changes().map(|change| Some(change.delegation?.0 as i64)));
        let credits = Vec::from_iter(changes().map(|change| change.held_credit.to_string()));
        let statement = format!(
            "INSERT INTO {records} ({COLUMNS})
            SELECT *, $6::bigint
            FROM unnest($1::bytea[], $2::bytea[], $3::text[], $4::bigint[], $5::text[]::numeric[])
            ON CONFLICT (key) DO UPDATE SET value = excluded.value, version = excluded.version,
                delegation = excluded.delegation, held_credit = excluded.held_credit,
                height = excluded.height"
        );
        let height = block.height.0 as i64;
        let parameters = [
            &keys as _,
            &values as _,
            &versions as _,
            &delegations as _,
            &credits as _,
            &height as _,
        ];
        self.transaction.execute(&statement, &parameters).await?;
        Ok(())
    }

    pub async fn commit_position(self, Position { chain_id, height }: Position) -> Result<()> {
        let (position, prefix) = (&self.table.position, hex::encode(&self.table.prefix));
        let statement = format!(
            "UPDATE {position} SET prefix = decode('{prefix}', 'hex'), chain_id = '{chain_id}',
                height = {height}, updated_at = now()"
        );
        self.transaction.batch_execute(&statement).await?;
        Ok(self.transaction.commit().await?)
    }
}

/// Appends a line in the text format of `COPY`.
fn append_row(rows: &mut Vec<u8>, change: &Change, height: Height) -> std::io::Result<()> {
    const NULL: &str = r"\N";
    for bytes in [Some(change.key.as_bytes()), change.value.as_deref()] {
        match bytes {
            Some(bytes) => {
                rows.extend_from_slice(br"\\x");
                let start = rows.len();
                rows.resize(start + 2 * bytes.len(), 0);
                hex::encode_to_slice(bytes, &mut rows[start..]).map_err(std::io::Error::other)?;
                rows.push(b'\t');
            }
            None => write!(rows, "{NULL}\t")?,
        }
    }
    match change.version {
        Some(version) => write!(rows, "{version}\t")?,
        None => write!(rows, "{NULL}\t")?,
    }
    match change.delegation {
        Some(number) => write!(rows, "{number}\t")?,
        None => write!(rows, "{NULL}\t")?,
    }
    writeln!(rows, "{}\t{height}", change.held_credit)
}
