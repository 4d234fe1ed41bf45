//! The binary protocol of real ledger processes, without an SDK.

use std::time::Duration;

use anyhow::Result;
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Answer, Body, Error, Height, KeyList, Operation, Query, Transaction, WatchFilter,
};
use leasehold_rpc::NodeConnection;

const TIMEOUT: Duration = Duration::from_secs(30);

async fn connect_to_node(cluster: &Cluster, node: NodeId) -> Result<NodeConnection> {
    let profile = cluster.get_profile();
    let address = &cluster.get_node(node).address;
    NodeConnection::open(&profile.create_connector()?, address, profile.chain_id).await
}

async fn write_value(cluster: &Cluster, node: NodeId, value: &[u8]) -> Result<Height> {
    let mut connection = connect_to_node(cluster, node).await?;
    let (profile, mut operations) = (cluster.get_profile(), Vec::new());
    let key = profile.load_key()?.expect("the default profile has a key");
    Operation::Put { record: 0, value }.encode(&mut operations);
    let transaction = Transaction {
        chain_id: profile.chain_id,
        signer: key.get_public_key(),
        valid_until_height: connection.get_status().await?.height + 100,
        nonce: 0,
        body: Body::Write { keys: KeyList::new(["key"])?, operations: operations.into() },
    };
    let request = LedgerRequest::Submit { id: 1, transaction: transaction.sign(&key).encoding };
    match connection.send_request(&request).await? {
        LedgerResponse::Receipt { receipt, .. } => Ok(receipt.height),
        response => panic!("expected a receipt, received {response:?}"),
    }
}

fn assert_value_on_all_nodes(cluster: &Cluster, expected: &[u8]) -> Result<()> {
    for node in cluster.list_ledgers() {
        cluster.wait_until_serving(node, TIMEOUT)?;
        let answer = cluster.run_query(node, Query::Records(KeyList::new(["key"])?))?;
        let Answer::Records(records) = answer else { panic!("{node} answered {answer:?}") };
        assert_eq!(records.values.get_value(0), Some(expected), "on {node}");
    }
    Ok(())
}

#[test]
fn serves_writes_reads_and_watches_across_a_wiped_leader_and_a_full_restart() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_leasehold"), directory.path());
    let cluster =
        Cluster::start(ClusterOptions { executor_count: 0, replica_count: 1, ..options })?;
    let runtime = tokio::runtime::Runtime::new()?;
    let (leader, replica) = (cluster.find_leader(TIMEOUT)?, NodeId::Ledger(5));

    let refusal = runtime.block_on(write_value(&cluster, replica, b"0")).unwrap_err();
    assert!(matches!(refusal.downcast_ref(), Some(Error::NotLeader { leader: Some(_) })));
    let height = runtime.block_on(write_value(&cluster, leader, b"1"))?;
    assert_value_on_all_nodes(&cluster, b"1")?;

    let filter = WatchFilter::Prefix("k".to_owned());
    let watch = LedgerRequest::Watch { id: 1, filter, after_height: Some(height - 1) };
    let mut watcher = runtime.block_on(connect_to_node(&cluster, replica))?;
    let response = runtime.block_on(watcher.send_request(&watch))?;
    let LedgerResponse::WatchPart { part, .. } = response else { panic!("{response:?}") };
    let part = leasehold_protocol::wire::decode_value(&part)?;
    let block = leasehold_protocol::WatchDecoder::default().decode_part(part)?.unwrap();
    assert_eq!((block.height, block.keys), (height, vec!["key".to_owned()]));

    cluster.wipe_node(leader)?;
    runtime.block_on(write_value(&cluster, cluster.find_leader(TIMEOUT)?, b"2"))?;
    cluster.restart_node(leader)?;
    assert_value_on_all_nodes(&cluster, b"2")?;

    cluster.list_ledgers().try_for_each(|node| cluster.kill_node(node))?;
    cluster.list_ledgers().try_for_each(|node| cluster.restart_node(node))?;
    assert_value_on_all_nodes(&cluster, b"2")
}
