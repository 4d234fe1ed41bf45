//! The transactions of the mirror, on the table of records and the one row of its position.

use std::cell::RefCell;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use leasehold_protocol::{ChainId, ChangeBlock, Height};
use tokio_postgres::SimpleQueryRow;

use crate::rows::{
    MAX_STATEMENT_ROWS, REPLACE_ON_CONFLICT, format_delete, format_insert, split_changes,
};
use crate::schema::{TableConflict, create_tables};
use crate::session::Session;

/// PostgreSQL's 63 bytes, without the position table's suffix.
const MAX_NAME_BYTES: usize = 54;
const IDENTITY_PREFIX: &str = "Leasehold sink: loaded into filenodes ";

#[derive(Debug, thiserror::Error)]
#[error("the position of {0} has {1} rows instead of 1")]
pub struct InvalidRowCount(String, usize);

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
    /// Replaces the position table's comment for a role that may not write it.
    last_identity: RefCell<Option<String>>,
}

/// A database transaction that has locked the position.
pub struct Update<'a> {
    table: &'a Table,
    session: &'a Session,
    /// `None` before the first load.
    pub position: Option<Position>,
    pub identity: Identity,
}

/// The files of both tables. `TRUNCATE`, a new table and a restored dump change them, but so does
/// `VACUUM FULL`. A comment stores them, because a column would break logical replicas and clients.
pub struct Identity {
    text: String,
    /// Whether the rows may have changed since the last load without their position.
    pub has_changed: bool,
    needs_comment: bool,
}

impl Table {
    pub fn new(TableName(name): &TableName, prefix: &str) -> Self {
        let (records, position) = (format!("\"{name}\""), format!("\"{name}_position\""));
        Self { records, position, prefix: prefix.to_owned(), last_identity: RefCell::default() }
    }

    /// Creates what is missing. Without the records, the position starts again.
    pub async fn prepare_tables(&self, session: &Session) -> Result<()> {
        let Self { records, position, .. } = self;
        // `CREATE TABLE` fails beside a concurrent one.
        let lock = format!("SELECT pg_advisory_xact_lock(hashtext('{records}'))");
        session.begin_transaction(&lock).await?;
        let had_records =
            session.has_rows(&format!("SELECT WHERE to_regclass('{records}') IS NOT NULL")).await?;
        create_tables(session, records, position).await?;
        let (rows, identity) = self.parse_state(session.execute(&self.format_lock()).await?)?;
        let is_emptied = !had_records
            || identity.has_changed && !session.has_rows(&format!("SELECT FROM {records}")).await?;
        if !is_emptied {
            rows.iter().try_for_each(|row| self.verify_prefix(row))?;
        }
        let reset = match rows.len() {
            1 if !is_emptied => String::new(),
            // A sink that waits for this row would find none after a `DELETE`.
            1 => format!("UPDATE {position} SET prefix = NULL, chain_id = NULL, height = NULL;"),
            // `pg_restore` adds its row to that of a running sink.
            _ => format!("DELETE FROM {position}; INSERT INTO {position} DEFAULT VALUES;"),
        };
        session.execute(&(reset + "COMMIT")).await.map(drop)
    }

    pub async fn start_update<'a>(&'a self, session: &'a Session) -> Result<Update<'a>> {
        let rows = session.begin_transaction(&self.format_lock()).await?;
        let (rows, identity) = self.parse_state(rows)?;
        let [row] = &rows[..] else { bail!(InvalidRowCount(self.records.clone(), rows.len())) };
        self.verify_prefix(row)?;
        let parse_position = |(chain_id, height): (&str, &str)| {
            anyhow::Ok(Position { chain_id: chain_id.parse()?, height: Height(height.parse()?) })
        };
        let stored = row.get(1).zip(row.get(2)).map(parse_position).transpose();
        let position = stored.with_context(|| format!("{} is corrupt", self.position))?;
        if position.is_some() && !identity.has_changed {
            self.last_identity.replace(Some(identity.text.clone()));
        }
        Ok(Update { table: self, session, position, identity })
    }

    /// The statements lock both tables, so that the identity stays the same until the commit. They
    /// return the position's rows, and then one row of the identity.
    fn format_lock(&self) -> String {
        let Self { records, position, .. } = self;
        format!(
            "SELECT FROM {records} LIMIT 0;
            SELECT encode(prefix, 'hex'), chain_id, height FROM {position} LIMIT 100 FOR UPDATE;
            WITH RECURSIVE tables (id) AS (
                VALUES ('{records}'::regclass::oid), ('{position}'::regclass::oid)
                UNION SELECT inhrelid FROM pg_inherits, tables WHERE inhparent = id)
            SELECT (SELECT string_agg(pg_relation_filenode(id)::text, ' ' ORDER BY id) FROM tables),
                obj_description(oid, 'pg_class'), pg_has_role(relowner, 'USAGE')
            FROM pg_class WHERE oid = '{position}'::regclass"
        )
    }

    /// Returns the position's rows and the identity, from the result of `format_lock`.
    fn parse_state(
        &self,
        mut rows: Vec<SimpleQueryRow>,
    ) -> Result<(Vec<SimpleQueryRow>, Identity)> {
        let row = rows.pop().context("PostgreSQL returned no identity of the tables")?;
        let text = row.try_get(0)?.unwrap_or_default();
        let comment = row.try_get(1)?.and_then(|comment| comment.strip_prefix(IDENTITY_PREFIX));
        let last_identity = self.last_identity.borrow();
        // Release 0.2.0 stored none.
        let known = Vec::from_iter(comment.into_iter().chain(last_identity.as_deref()));
        let identity = Identity {
            text: text.to_owned(),
            has_changed: !known.is_empty() && !known.contains(&text),
            needs_comment: comment != Some(text) && row.try_get(2)? == Some("t"),
        };
        Ok((rows, identity))
    }

    fn verify_prefix(&self, row: &SimpleQueryRow) -> Result<()> {
        let stored = row.get(0).map(hex::decode).transpose()?;
        if let Some(other) = stored.filter(|stored| stored != self.prefix.as_bytes()) {
            let other = String::from_utf8_lossy(&other);
            bail!(TableConflict(format!("{} mirrors the prefix {other:?}", self.records)));
        }
        Ok(())
    }
}

impl Update<'_> {
    pub async fn has_records(&self) -> Result<bool> {
        self.session.has_rows(&format!("SELECT FROM {}", self.table.records)).await
    }

    /// Deletes the rows that a load at `height` has not written. The others were never deleted, so
    /// foreign keys to them hold.
    pub async fn delete_stale_records(&self, height: Height) -> Result<()> {
        let (records, mut start) = (&self.table.records, String::new());
        loop {
            let remainder = format!("FROM {records} WHERE key >= decode('{start}', 'hex')");
            let query = format!(
                "SELECT encode(key, 'hex') {remainder} ORDER BY key OFFSET {MAX_STATEMENT_ROWS} LIMIT 1"
            );
            let rows = self.session.execute(&query).await?;
            let deletion = format!("DELETE {remainder} AND height <> {height}");
            let Some(end) = rows.first().and_then(|row| row.get(0)) else {
                return self.session.execute(&deletion).await.map(drop);
            };
            let statement = format!("{deletion} AND key < decode('{end}', 'hex')");
            self.session.execute(&statement).await?;
            start = end.to_owned();
        }
    }

    /// The table must have none of the keys.
    pub async fn insert_records(&self, block: &ChangeBlock) -> Result<()> {
        for part in split_changes(&block.changes) {
            let statement = format_insert(&self.table.records, &Vec::from_iter(part), block.height);
            self.session.execute(&statement).await?;
        }
        Ok(())
    }

    pub async fn apply_block(&self, block: &ChangeBlock) -> Result<()> {
        let records = &self.table.records;
        for part in split_changes(&block.changes) {
            let (removed, present): (Vec<_>, Vec<_>) =
                part.iter().partition(|change| change.is_removal());
            if !removed.is_empty() {
                self.session.execute(&format_delete(records, &removed)).await?;
            }
            if !present.is_empty() {
                let statement = format_insert(records, &present, block.height);
                self.session.execute(&(statement + REPLACE_ON_CONFLICT)).await?;
            }
        }
        Ok(())
    }

    /// Returns whether another session waits for a lock of this one. It restarts the idle timeout.
    pub async fn is_blocking(&self) -> Result<bool> {
        let query = "SELECT FROM pg_locks
            WHERE NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid))";
        self.session.has_rows(query).await
    }

    pub async fn commit_position(self, Position { chain_id, height }: Position) -> Result<()> {
        let (position, prefix) = (&self.table.position, hex::encode(&self.table.prefix));
        let mut statements = format!(
            "UPDATE {position} SET prefix = decode('{prefix}', 'hex'), chain_id = '{chain_id}',
                height = {height}, updated_at = now();"
        );
        let Identity { text, needs_comment, .. } = self.identity;
        if needs_comment {
            statements += &format!("COMMENT ON TABLE {position} IS '{IDENTITY_PREFIX}{text}';");
        }
        self.session.execute(&(statements + "COMMIT")).await?;
        self.table.last_identity.replace(Some(text));
        Ok(())
    }

    pub async fn roll_back(self) -> Result<()> {
        self.session.execute("ROLLBACK").await.map(drop)
    }
}
