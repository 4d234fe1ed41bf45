//! A PostgreSQL server on loopback that accepts only TLS, and sinks that write to it.
//!
//! The tests that use this are ignored, and have `postgres` in their path. `scripts/test` runs them
//! if it finds the server's programs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use leasehold_client::Client;
use leasehold_deployment::CertificateAuthority;
use leasehold_net::NodeIdentity;
use leasehold_protocol::Height;
use leasehold_sink::Database;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const PASSWORD: &str = "sink-password";
/// The server refuses to run as root.
const UNPRIVILEGED_ID: u32 = 65_534;
const PORT: u16 = 25_432;
const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Postgres {
    directory: TempDir,
    /// An address of its own, so that nothing takes the port during a restart.
    pub host: String,
    server: Option<Child>,
}

impl Postgres {
    pub async fn start() -> Result<Self> {
        let host = format!("127.77.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
        let mut postgres = Self { directory: TempDir::new()?, host, server: None };
        let (directory, host) = (postgres.directory.path(), postgres.host.as_str());
        let authority = CertificateAuthority::create(directory, &[host])?;
        authority.issue_certificate(NodeIdentity::Executor, host, directory, "server")?;
        fs::write(directory.join("password"), PASSWORD)?;
        if rustix::process::geteuid().is_root() {
            for name in [".", "server.key", "password"] {
                chown(directory.join(name), Some(UNPRIVILEGED_ID), Some(UNPRIVILEGED_ID))?;
            }
        }
        let options = ["--username=sink", "--pwfile=password", "--no-sync", "--encoding=UTF8"];
        let output = postgres.create_command("initdb").args(options).arg("data").output();
        let output = output.context("cannot run initdb: add PostgreSQL's programs to the PATH")?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let settings = format!(
            "listen_addresses = '{host}'\nport = {PORT}\nunix_socket_directories = ''\nssl = on\n\
             ssl_cert_file = '../server.pem'\nssl_key_file = '../server.key'\n"
        );
        fs::write(directory.join("data/postgresql.auto.conf"), settings)?;
        fs::write(directory.join("data/pg_hba.conf"), "hostssl all all 127.0.0.0/8 scram-sha-256")?;
        postgres.start_server().await?;
        Ok(postgres)
    }

    /// Returns once it accepts connections.
    pub async fn start_server(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.get_path("log"))?;
        self.server = Some(self.create_command("postgres").arg("-Ddata").stderr(log).spawn()?);
        let connect = async || self.connect().await.map(drop);
        let result = retry_until_ok(connect).await;
        result.with_context(|| fs::read_to_string(self.get_path("log")).unwrap_or_default())
    }

    /// Ends all of its processes without a checkpoint, so the next start recovers as after a crash.
    pub fn kill_server(&mut self) {
        if let Some(mut server) = self.server.take() {
            kill_process(Pid::from_child(&server), Signal::QUIT).ok();
            drop(server.wait());
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Without a password and parameters.
    pub fn get_base_url(&self) -> String {
        format!("postgres://sink@{}:{PORT}/postgres", self.host)
    }

    pub fn get_url(&self) -> String {
        let roots = self.get_path("ca.pem");
        format!("{}?sslmode=verify-full&sslrootcert={}", self.get_base_url(), roots.display())
    }

    pub async fn connect(&self) -> Result<tokio_postgres::Client> {
        Database::from_url(&self.get_url(), Some(PASSWORD))?.connect().await
    }

    pub async fn wait_for_height(&self, height: Height) -> Result<()> {
        retry_until_ok(async || {
            let query = "SELECT height FROM leasehold_records_position";
            let stored: Option<i64> = self.connect().await?.query_one(query, &[]).await?.get(0);
            ensure!(stored >= Some(height.0 as i64), "the mirror is at {stored:?}, not {height}");
            Ok(())
        })
        .await
    }

    /// Nothing under `prefix` may change meanwhile, or have a checkpoint that is not settled.
    pub async fn compare_with_ledger(&self, reader: &Client, prefix: &str) -> Result<()> {
        let (mut expected, mut height, mut after) = (BTreeMap::new(), None, None);
        loop {
            let page = reader.list_records_at(height, prefix, after.as_deref(), 1024).await?;
            for record in page.records.iter() {
                let version = record.version.map(|version| version.to_string());
                let is_locked = record.delegation.is_some();
                let value = record.value.map(<[u8]>::to_vec);
                let fields = (value, version, is_locked, record.held_credit.to_string());
                expected.insert(record.key.to_owned(), fields);
            }
            (height, after) = (Some(page.records.height), page.next_after);
            if after.is_none() {
                break;
            }
        }
        self.wait_for_height(height.expect("there was a page")).await?;
        let query = "SELECT key, value, version, delegation IS NOT NULL, held_credit::text
            FROM leasehold_records";
        for row in self.connect().await?.query(query, &[]).await? {
            let key = String::from_utf8(row.get(0))?;
            let (actual, record) =
                ((row.get(1), row.get(2), row.get(3), row.get(4)), expected.remove(&key));
            ensure!(record.as_ref() == Some(&actual), "{key:?} is {actual:?}, expected {record:?}");
        }
        ensure!(expected.is_empty(), "the mirror lacks {:?}", expected.first_key_value());
        Ok(())
    }

    /// Makes the table `writes` record each later change of a row. Returns the mirror's height.
    pub async fn record_writes(&self) -> Result<Height> {
        let mut database = self.connect().await?;
        let transaction = database.transaction().await?;
        let query = "SELECT height FROM leasehold_records_position FOR UPDATE";
        let height: i64 = transaction.query_one(query, &[]).await?.get(0);
        let statements = "
            CREATE TABLE writes (key bytea, value bytea, height bigint);
            CREATE FUNCTION record_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO writes VALUES (coalesce(NEW.key, OLD.key), NEW.value, NEW.height);
                RETURN NULL;
            END $$;
            CREATE TRIGGER record_write AFTER INSERT OR UPDATE OR DELETE ON leasehold_records
                FOR EACH ROW EXECUTE FUNCTION record_write()";
        transaction.batch_execute(statements).await?;
        transaction.commit().await?;
        Ok(Height(height as u64))
    }

    /// Requires one entry of `writes` for each change after `first_height`, and no other.
    /// Returns their number. No record may change meanwhile.
    pub async fn compare_writes(&self, reader: &Client, first_height: Height) -> Result<usize> {
        let (last_height, mut expected) = (reader.get_height().await?, Vec::new());
        let mut feed = reader.follow_changes("", Some(first_height));
        loop {
            let block = feed.next_batch().await?.block;
            expected.extend(block.changes.into_iter().map(|change| {
                let height = (!change.is_removal()).then_some(block.height.0 as i64);
                (change.key.into_bytes(), height, change.value.map(Vec::from))
            }));
            if block.height >= last_height {
                break;
            }
        }
        self.wait_for_height(last_height).await?;
        let rows =
            self.connect().await?.query("SELECT key, height, value FROM writes", &[]).await?;
        let mut actual =
            Vec::from_iter(rows.iter().map(|row| (row.get(0), row.get(1), row.get(2))));
        expected.sort();
        actual.sort();
        if let Some(pair) = actual.iter().zip(&expected).find(|(written, change)| written != change)
        {
            bail!("the first write that differs from its change: {pair:?}");
        }
        ensure!(actual.len() == expected.len(), "{} writes of {}", actual.len(), expected.len());
        Ok(actual.len())
    }

    fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.directory.path()).env("LC_ALL", "C");
        if rustix::process::geteuid().is_root() {
            command.uid(UNPRIVILEGED_ID).gid(UNPRIVILEGED_ID);
        }
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.kill_server();
    }
}

/// Dropping it sends SIGKILL.
pub struct Sink(pub Child);

impl Sink {
    /// Appends its output to `sink.log` beside `profile`.
    pub fn start(profile: &Path, url: &str, options: &[&str]) -> Result<Self> {
        let log =
            File::options().create(true).append(true).open(profile.with_file_name("sink.log"));
        let mut command = Command::new(env!("CARGO_BIN_EXE_leasehold"));
        command.args(["sink", "postgres", "--url", url, "--profile"]).arg(profile).args(options);
        Ok(Self(command.env("PGPASSWORD", PASSWORD).stderr(log?).spawn()?))
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}

/// Returns the last error after a timeout.
pub async fn retry_until_ok<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
