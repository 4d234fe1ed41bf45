use std::fs::{self, File};
use std::io::BufWriter;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use leasehold_client::{Client, Profile};
use leasehold_cluster::{Cluster, ClusterOptions};
use leasehold_protocol::import::ImportWriter;
use tempfile::TempDir;

use crate::server::retry_until_ok;

pub const BINARY: &str = env!("CARGO_BIN_EXE_leasehold");

/// A cluster with two archives and one executor.
pub struct Fixture {
    pub cluster: Cluster,
    pub client: Client,
    /// It has no key, so it reads what the archives show.
    pub reader: Client,
    directory: TempDir,
}

impl Fixture {
    /// The chain starts with `record_count` records of 64 bytes under `item/`.
    pub fn start(record_count: usize, configure: impl FnOnce(&mut ClusterOptions)) -> Result<Self> {
        let directory = TempDir::new()?;
        let import = directory.path().join("records.import");
        let mut writer = ImportWriter::new(BufWriter::new(File::create(&import)?))?;
        for index in 0..record_count {
            writer.write_record(&format!("item/{index:09}"), &[index as u8; 64])?;
        }
        writer.finish()?.into_inner()?;
        let mut options = ClusterOptions {
            executor_count: 1,
            archive_count: 2,
            import: Some(import),
            ..ClusterOptions::new(BINARY, directory.path())
        };
        configure(&mut options);
        let cluster = Cluster::start(options)?;
        let client = Client::new(&cluster.get_profile())?;
        let reader = Client::new(&Profile { key: None, ..cluster.get_profile() })?;
        Ok(Self { cluster, client, reader, directory })
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns standard output and standard error of `leasehold` with the administrator's profile.
    pub fn run_command(&self, line: &str) -> Result<String> {
        let mut command = Command::new(BINARY);
        command.current_dir(self.directory.path()).env("LEASEHOLD_PROFILE", "admin.toml");
        let output = command.args(line.split(' ')).output()?;
        Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    }

    pub async fn wait_for_sink_log(&self, expected: &str) -> Result<()> {
        retry_until_ok(async || {
            ensure!(self.read_sink_log().contains(expected), "no sink has logged {expected:?}");
            Ok(())
        })
        .await
    }

    pub fn read_sink_log(&self) -> String {
        fs::read_to_string(self.get_path("sink.log")).unwrap_or_default()
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        // The test harness shows it only after a failure.
        println!("{}", self.read_sink_log());
    }
}
