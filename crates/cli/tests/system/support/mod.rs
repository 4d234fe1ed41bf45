//! The fixture that runs a test on its own cluster.

mod http;
mod interceptor;
mod matches;
mod raw;

use std::ops::Deref;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use http::*;
pub use interceptor::*;
use leasehold_client::{Client, NodeChoice, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_protocol::{
    Budget, DelegationInfo, DelegationNumber, End, Height, LeaseInfo, Placement,
};
pub use matches::*;
pub use raw::*;
use tokio::time::{sleep, timeout};

pub const BINARY: &str = env!("CARGO_BIN_EXE_leasehold");
/// Promise P4: the time from an executor's failure until its records are writable.
pub const WRITABLE_DEADLINE: Duration = Duration::from_secs(15);
pub const LEASE_DURATION: Duration = Duration::from_secs(6);
/// For a step that has no deadline of its own. It only turns a hang into a failure.
pub const TIMEOUT: Duration = Duration::from_secs(45);
const TEST_TIMEOUT: Duration = Duration::from_secs(240);
pub const EXECUTORS: [NodeId; 2] = [NodeId::Executor(0), NodeId::Executor(1)];

pub struct System {
    cluster: Cluster,
    pub client: Client,
}

impl Deref for System {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for System {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.list_nodes() {
                eprintln!("--- {}\n{}", node.name, self.read_log_tail(node.id, 15));
            }
        }
    }
}

/// Runs `test`, and then requires that no node crashed and that the ledger nodes agree.
pub fn run_system(
    configure: impl FnOnce(&mut ClusterOptions),
    test: impl AsyncFnOnce(&System) -> Result<()>,
) {
    run_system_for(Duration::ZERO, configure, test);
}

/// As `run_system`, for a test that spends `duration` on purpose.
pub fn run_system_for(
    duration: Duration,
    configure: impl FnOnce(&mut ClusterOptions),
    test: impl AsyncFnOnce(&System) -> Result<()>,
) {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(BINARY, directory.path());
    configure(&mut options);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let _context = runtime.enter();
    let cluster = Cluster::start(options).unwrap();
    let system = System { client: Client::new(&cluster.get_profile()).unwrap(), cluster };
    let run = async {
        timeout(duration + TEST_TIMEOUT, test(&system)).await.context("the test hangs")??;
        assert_eq!(system.list_unexpected_exits(), []);
        system.compare_state_hashes().await
    };
    runtime.block_on(run).unwrap();
}

pub fn keep_defaults(_: &mut ClusterOptions) {}

/// Returns a budget in which every checkpoint costs a whole write.
pub fn create_strict_budget(writes_per_s: u32) -> Budget {
    Budget { writes_per_s, max_delegations_per_write: 1, ..Budget::default() }
}

pub fn require_executor(executor: NodeId) -> Placement {
    Placement { executor: Some(executor.to_string()), is_required: true, ..Placement::default() }
}

pub fn choose_only(node: NodeId) -> NodeChoice {
    let NodeId::Ledger(index) = node else { panic!("{node} is not a ledger node") };
    NodeChoice::Only(index as u16)
}

/// Polls `probe` until it returns a value. Its errors count as not yet.
pub async fn wait_until<T>(
    subject: &str,
    mut probe: impl AsyncFnMut() -> Result<Option<T>>,
) -> Result<T> {
    let start_time = Instant::now();
    loop {
        match probe().await {
            Ok(Some(value)) => return Ok(value),
            result if start_time.elapsed() > TIMEOUT => {
                bail!("waited {TIMEOUT:?} for {subject}; last error: {:?}", result.err())
            }
            _ => sleep(Duration::from_millis(50)).await,
        }
    }
}

/// Returns the error code of a request that must fail.
#[track_caller]
pub fn get_error_code<T: std::fmt::Debug>(result: leasehold_client::Result<T>) -> &'static str {
    result.expect_err("the request must fail").get_code()
}

impl System {
    pub fn create_client(&self, principal: &str) -> Result<Client> {
        Ok(Client::new(&self.get_principal_profile(principal)?)?)
    }

    pub async fn wait_for_end(&self, number: DelegationNumber) -> Result<(DelegationInfo, End)> {
        let probe = async || {
            let info = self.client.get_delegation(number).await?;
            Ok(info.end.clone().map(|end| (info, end)))
        };
        wait_until(&format!("delegation {number} to end"), probe).await
    }

    /// Confirms P4 by a direct write to `key`, whose executor failed at `fault_time`.
    pub async fn confirm_writable(&self, key: &str, fault_time: Instant) -> Result<()> {
        let records = timeout(TIMEOUT, self.client.wait_until_writable([key])).await??;
        let rewrite = match records.get_value(key) {
            Some(value) => Transaction::new().put(key, value),
            None => Transaction::new().delete(key),
        };
        self.client.write(rewrite).await?;
        let duration = fault_time.elapsed();
        ensure!(duration <= WRITABLE_DEADLINE, "{key} was writable only after {duration:?}");
        Ok(())
    }

    pub async fn wait_for_blocks(&self, block_count: u64) -> Result<Height> {
        let height = self.client.get_height().await? + block_count;
        let probe = async || Ok((self.client.get_height().await? >= height).then_some(height));
        wait_until(&format!("height {height}"), probe).await
    }

    /// Returns the latest lease of `executor`.
    pub async fn find_lease(&self, executor: NodeId) -> Result<LeaseInfo> {
        let leases = self.client.list_leases().await?.into_iter();
        let own = leases.filter(|lease| lease.executor == executor.to_string());
        own.max_by_key(|lease| lease.id).with_context(|| format!("{executor} has no lease"))
    }

    pub async fn wait_for_new_lease(&self, executor: NodeId, old: &LeaseInfo) -> Result<LeaseInfo> {
        let probe =
            async || Ok(Some(self.find_lease(executor).await?).filter(|new| new.id > old.id));
        wait_until(&format!("a new lease of {executor}"), probe).await
    }

    /// Requires the same hash, at one height, from every ledger node that is running.
    pub async fn compare_state_hashes(&self) -> Result<()> {
        let nodes: Vec<_> = self.list_ledgers().filter(|&node| self.is_running(node)).collect();
        nodes.iter().try_for_each(|&node| self.wait_until_serving(node, TIMEOUT))?;
        let probe = async || {
            let statuses: Vec<_> =
                nodes.iter().map(|&node| self.get_status(node)).collect::<Result<_>>()?;
            let is_aligned = statuses.iter().all(|status| status.height == statuses[0].height);
            Ok(is_aligned.then_some(statuses))
        };
        let statuses = wait_until("all ledger nodes to have one height", probe).await?;
        let is_equal = statuses.iter().all(|status| status.state_hash == statuses[0].state_hash);
        ensure!(is_equal, "the state hashes differ: {statuses:#?}");
        Ok(())
    }
}
