//! A cluster with a client, and assertions on errors and events.

use std::time::Duration;

use anyhow::Result;
use leasehold_client::{Client, Delegation, Event, EventStream, Profile, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// A checkpoint interval that no test reaches, so that only explicit checkpoints commit.
pub const LONG_INTERVAL: Duration = Duration::from_secs(100);

pub struct Fixture {
    pub client: Client,
    pub cluster: Cluster,
    _directory: TempDir,
}

impl Fixture {
    pub fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_leasehold"), directory.path());
        configure(&mut options);
        let cluster = Cluster::start(options)?;
        let client = Client::new(&cluster.get_profile())?.with_timeout(TIMEOUT);
        Ok(Self { client, cluster, _directory: directory })
    }

    /// Returns a client with its own connections, as another process of the same principal has.
    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.cluster.get_profile())?.with_timeout(TIMEOUT))
    }

    pub fn create_keyless_client(&self) -> Result<Client> {
        Ok(Client::new(&Profile { key: None, ..self.cluster.get_profile() })?.with_timeout(TIMEOUT))
    }

    pub fn find_executor(&self, handle: &Delegation) -> NodeId {
        self.cluster.find_node(&handle.get_placement().executor).expect("the executor exists")
    }

    pub async fn read_integer(&self, key: &str) -> Result<u64> {
        Ok(self.client.read([key]).await?.get_integer(key).expect("the record is an integer"))
    }
}

pub fn create_increment(key: &str) -> Transaction {
    Transaction::new().add(key, 1)
}

/// Applies `transaction`, and waits for an explicit checkpoint of it.
pub async fn commit_transaction(handle: &Delegation, transaction: Transaction) -> Result<()> {
    let applied = handle.apply(transaction).await?;
    handle.request_checkpoint();
    with_timeout(applied.committed()).await?;
    Ok(())
}

#[track_caller]
pub fn assert_error_code<T: std::fmt::Debug>(result: leasehold_client::Result<T>, expected: &str) {
    let error = result.expect_err("the request must fail");
    assert_eq!(error.get_code(), expected, "{error}");
}

pub async fn with_timeout<T>(future: impl IntoFuture<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("the future completes before the timeout")
}

/// Discards events until `select` returns a value.
pub async fn wait_for_event<T>(
    stream: &EventStream,
    mut select: impl FnMut(u64, Event) -> Option<T>,
) -> T {
    with_timeout(async {
        loop {
            let (tag, event) = stream.next_event().await;
            if let Some(value) = select(tag, event) {
                return value;
            }
        }
    })
    .await
}
