use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_net::Connector;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Answer, Assignment, Body, ChainId, Delegate, Effect, Error, Height, KeyList, Operation,
    Permission, Placement, Query, Receipt, SigningKey, Transaction,
};
use leasehold_rpc::{NodeConnection, limit_duration};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const EXECUTOR: NodeId = NodeId::Executor(0);

/// A cluster with TLS and one executor. `game` and `rival` may write under their own names.
pub struct Fixture {
    pub cluster: Cluster,
    pub chain_id: ChainId,
    pub connector: Connector,
    _directory: TempDir,
}

impl Fixture {
    pub fn start() -> Result<Self> {
        Self::start_with(|_| {})
    }

    pub fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Result<Self> {
        let directory = TempDir::new()?;
        let principals = [
            ("game", Permission::Write("game/".to_owned())),
            ("rival", Permission::Write("rival/".to_owned())),
            ("other-executor", Permission::Execute),
        ];
        let mut options = ClusterOptions {
            executor_count: 1,
            use_tls: true,
            principals: principals.map(|(name, held)| (name.to_owned(), vec![held])).into(),
            ..ClusterOptions::new(env!("CARGO_BIN_EXE_leasehold"), directory.path())
        };
        configure(&mut options);
        let cluster = Cluster::start(options)?;
        let profile = cluster.get_profile();
        let connector = profile.create_connector()?;
        Ok(Self { cluster, chain_id: profile.chain_id, connector, _directory: directory })
    }

    pub fn load_key(&self, principal: &str) -> SigningKey {
        self.cluster.get_principal_profile(principal).unwrap().load_key().unwrap().unwrap()
    }

    pub fn get_height(&self) -> Height {
        self.cluster.get_status(self.cluster.find_leader(TIMEOUT).unwrap()).unwrap().height
    }

    pub fn create_transaction(&self, key: &SigningKey, body: Body) -> Transaction {
        Transaction {
            chain_id: self.chain_id,
            signer: key.get_public_key(),
            valid_until_height: self.get_height() + 100,
            nonce: rand::random(),
            body,
        }
    }

    pub async fn connect_to_leader(&self) -> Result<NodeConnection> {
        let address = &self.cluster.get_node(self.cluster.find_leader(TIMEOUT)?).address;
        NodeConnection::open(&self.connector, address, self.chain_id).await
    }

    pub async fn submit_encoding(&self, transaction: Bytes) -> Result<Receipt> {
        let mut connection = self.connect_to_leader().await?;
        let request = LedgerRequest::Submit { id: 1, transaction };
        match limit_duration(TIMEOUT, connection.send_request(&request)).await? {
            LedgerResponse::Receipt { receipt, .. } => Ok(receipt),
            response => bail!("expected a receipt, received {response:?}"),
        }
    }

    pub async fn submit_body(&self, key: &SigningKey, body: Body) -> Result<Effect> {
        let encoding = self.create_transaction(key, body).sign(key).encoding;
        Ok(self.submit_encoding(encoding).await?.result?)
    }

    pub async fn delegate_keys(&self, principal: &str, keys: &[&str]) -> Result<Assignment> {
        let body = Body::Delegate(create_delegate(
            keys[0].to_owned(),
            KeyList::new(keys.iter().copied())?,
        ));
        match self.submit_body(&self.load_key(principal), body).await? {
            Effect::Delegated { assignment, .. } => Ok(assignment),
            effect => bail!("expected a delegation, received {effect:?}"),
        }
    }

    /// The executor kept its first lease, and no process exited.
    pub fn assert_undisturbed(&self) -> Result<()> {
        assert_eq!(self.cluster.list_unexpected_exits(), []);
        let leases = self.cluster.list_leases(NodeId::Ledger(0))?;
        assert_eq!(leases.iter().map(|lease| lease.id.0).collect::<Vec<_>>(), [1]);
        Ok(())
    }

    /// Returns every record with its version and lock, and every principal.
    pub fn read_state(&self) -> Result<[Answer; 2]> {
        let records = Query::ListRecords { prefix: String::new(), after: None, limit: 100 };
        let run_query = |query| self.cluster.run_query(NodeId::Ledger(0), query);
        Ok([run_query(records)?, run_query(Query::Principals(None))?])
    }
}

pub fn create_delegate(name: String, keys: KeyList) -> Delegate {
    Delegate {
        name,
        keys,
        operations: Bytes::new(),
        placement: Placement::default(),
        unlocked_keys: Default::default(),
        refunds: Default::default(),
        duration_blocks: 10_000,
        checkpoint_interval_ms: 400,
        weight: 1,
        has_standby: false,
        reassigns: false,
        recovery_timeout_ms: None,
        is_recorded: false,
        prefixes: Default::default(),
        temporary: Default::default(),
        private_prefixes: Default::default(),
        public: Default::default(),
        program: None,
        affinity: None,
    }
}

/// Adds 1, so that a second execution would show.
pub fn encode_increment(record: u16) -> Vec<u8> {
    let mut operations = Vec::new();
    Operation::Add { record, offset: 0, delta: 1 }.encode(&mut operations);
    operations
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: Result<T>, code: &str, cause: &str) {
    let error = result.expect_err(cause).downcast::<Error>().expect(cause);
    assert!(error.get_code() == code && error.to_string().contains(cause), "{cause}: {error:?}");
}
