//! Runs every statement of the sink, with a deadline on the server and on the client.
//!
//! Each request is one message of the simple query protocol. The server's timeouts do not interrupt
//! a read within `COPY` or between the messages of the extended protocol, where a frozen sink would
//! keep its locks. Nor does a pooler have to keep a prepared statement.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::AbortHandle;
use tokio_postgres::{Client, SimpleQueryMessage, SimpleQueryRow};

use crate::Database;

/// The longest that a paused sink keeps its locks. It includes the upload of a request.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Outlasts the locks of a paused sink.
const LOCK_TIMEOUT: Duration = Duration::from_secs(15);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(25);
/// A server that works reports one of its own timeouts first.
const RESPONSE_TIMEOUT: Duration = IDLE_TIMEOUT.saturating_add(STATEMENT_TIMEOUT);

/// Drop it after an error. That closes the connection, which ends an open transaction.
pub struct Session {
    client: Client,
    connection: AbortHandle,
}

impl Session {
    pub async fn open(database: &Database) -> Result<Self> {
        let (client, connection) = database.open_connection().await?;
        Ok(Self { client, connection })
    }

    /// Returns the rows of all `statements`.
    pub async fn execute(&self, statements: &str) -> Result<Vec<SimpleQueryRow>> {
        let response = tokio::time::timeout(RESPONSE_TIMEOUT, self.client.simple_query(statements));
        let messages = response.await.context("PostgreSQL does not answer")??;
        let get_row = |message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        };
        Ok(messages.into_iter().filter_map(get_row).collect())
    }

    /// Returns whether `query` has a row.
    pub async fn has_rows(&self, query: &str) -> Result<bool> {
        Ok(!self.execute(&format!("{query} LIMIT 1")).await?.is_empty())
    }

    /// Begins a transaction with `statements`. Its settings replace those of the role and database.
    pub async fn begin_transaction(&self, statements: &str) -> Result<Vec<SimpleQueryRow>> {
        let [idle_ms, lock_ms, statement_ms] =
            [IDLE_TIMEOUT, LOCK_TIMEOUT, STATEMENT_TIMEOUT].map(|timeout| timeout.as_millis());
        // `transaction_timeout` exists since PostgreSQL 17, and would end every long load.
        self.execute(&format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED;
            SET LOCAL idle_in_transaction_session_timeout = {idle_ms};
            SET LOCAL lock_timeout = {lock_ms}; SET LOCAL statement_timeout = {statement_ms};
            SELECT WHERE CASE WHEN current_setting('transaction_timeout', true) <> '0'
                THEN set_config('transaction_timeout', '0', true) IS NULL END;
            {statements}"
        ))
        .await
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // The task would wait for the responses of a frozen server.
        self.connection.abort();
    }
}
