//! Creates the two tables, and verifies that existing ones are a sink's.

use anyhow::{Result, ensure};

use crate::session::Session;

pub const RECORD_COLUMNS: &str = "key, value, version, delegation, held_credit, height";
const POSITION_COLUMNS: &str = "prefix, chain_id, height, updated_at";

/// The table holds something else than this sink's records, which no retry changes.
#[derive(Debug, thiserror::Error)]
#[error("{0}; drop that table, or pass another name with --table")]
pub struct TableConflict(pub String);

/// `pg_restore` adds it after the rows. A load before that would duplicate them.
#[derive(Debug, thiserror::Error)]
#[error("{0} has no primary key on its column key, as during a restore of the database")]
pub struct MissingPrimaryKey(String);

/// Creates what is missing, in the open transaction. The two names are quoted.
pub async fn create_tables(session: &Session, records: &str, position: &str) -> Result<()> {
    let record_columns = list_columns(session, records).await?;
    let position_columns = list_columns(session, position).await?;
    let verify_columns = |table: &str, columns: &[String], expected: &str| {
        let is_missing = |name: &&str| columns.iter().all(|column| column != name);
        expected.split(", ").find(is_missing).map_or(Ok(()), |name| {
            Err(TableConflict(format!("{table} is not a sink's table: it has no column {name}")))
        })
    };
    if let Some(columns) = &position_columns {
        verify_columns(position, columns, POSITION_COLUMNS)?;
    }
    if let Some(columns) = &record_columns {
        let verification = verify_columns(records, columns, RECORD_COLUMNS);
        let unique_indexes = format!(
            "SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
            WHERE indrelid = '{records}'::regclass AND indisunique AND attname = 'key'"
        );
        if verification.is_ok() {
            ensure!(session.has_rows(&unique_indexes).await?, MissingPrimaryKey(records.into()));
        }
        if position_columns.is_none() {
            let has_rows = session.has_rows(&format!("SELECT FROM {records}")).await?;
            let problem = format!("{records} has rows, and {position} does not exist");
            ensure!(!has_rows, TableConflict(problem));
        }
        verification?;
    } else {
        // A key may contain NUL, which `text` refuses.
        let statement = format!(
            "CREATE TABLE {records} (
                key bytea PRIMARY KEY, value bytea, version text, delegation bigint,
                held_credit numeric(20) NOT NULL, height bigint NOT NULL)"
        );
        session.execute(&statement).await?;
    }
    if position_columns.is_none() {
        let statement = format!(
            "CREATE TABLE {position} (
                prefix bytea, chain_id text, height bigint, updated_at timestamptz)"
        );
        session.execute(&statement).await?;
    }
    // An existing table changes only if it must, because that needs its owner and blocks readers.
    let publications = format!(
        "SELECT FROM pg_publication_tables JOIN pg_publication USING (pubname), pg_class
        WHERE pg_class.oid = '{position}'::regclass AND (pubupdate OR pubdelete)
            AND tablename = relname AND quote_ident(schemaname) = relnamespace::regnamespace::text
            AND relreplident = 'd'
            AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisprimary)"
    );
    if position_columns.is_none() || session.has_rows(&publications).await? {
        session.execute(&format!("ALTER TABLE {position} REPLICA IDENTITY FULL")).await?;
    }
    Ok(())
}

/// Returns `None` if `table` does not exist. The system columns are included.
async fn list_columns(session: &Session, table: &str) -> Result<Option<Vec<String>>> {
    let query = format!(
        "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass('{table}') AND NOT attisdropped"
    );
    let rows = session.execute(&query).await?;
    let columns = Vec::from_iter(rows.iter().filter_map(|row| row.get(0)).map(str::to_owned));
    Ok((!columns.is_empty()).then_some(columns))
}
