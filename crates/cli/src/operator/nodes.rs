//! Commands that address particular nodes.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::future::join_all;
use leasehold_protocol::wire::NodeOperation;
use leasehold_protocol::{NodeRole, NodeStatus};
use leasehold_rpc::limit_duration;

use super::{CordonArguments, ProfileArguments};
use crate::node_connections::{ConnectedNode, connect_to_nodes};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct TransferArguments {
    /// The next leader [default: the most current voter].
    #[arg(long = "to", value_name = "NAME")]
    target: Option<String>,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn take_named_node(nodes: &mut Vec<ConnectedNode>, name: &str) -> Result<ConnectedNode> {
    let Some(index) = nodes.iter().position(|node| node.status.name == name) else {
        let names: Vec<_> = nodes.iter().map(|node| &node.status.name).collect();
        bail!("{name:?} is not among the ledger nodes that answer: {names:?}");
    };
    Ok(nodes.swap_remove(index))
}

fn find_leader(nodes: &[ConnectedNode]) -> Option<NodeStatus> {
    let leaders = nodes.iter().filter(|node| node.status.role == NodeRole::Leader);
    leaders.max_by_key(|node| node.status.term).map(|node| node.status.clone())
}

pub async fn transfer_leadership(arguments: TransferArguments) -> Result<()> {
    let profile = arguments.profile.load_profile()?;
    let connector = profile.create_connector()?;
    let mut nodes = connect_to_nodes(&profile, &connector).await?;
    let old_leader = find_leader(&nodes).context("no voter leads")?;
    if arguments.target.as_ref() == Some(&old_leader.name) {
        print_line!("{} leads already", old_leader.name);
        return Ok(());
    }
    let target = arguments.target.as_deref().map(|name| take_named_node(&mut nodes, name));
    let target = target.transpose()?.map(|node| node.status.index);
    let mut leader_node = take_named_node(&mut nodes, &old_leader.name)?;
    let new_leader = limit_duration(TRANSFER_TIMEOUT, async {
        leader_node.start_operation(&profile, NodeOperation::TransferLeadership(target)).await?;
        loop {
            match find_leader(&connect_to_nodes(&profile, &connector).await?) {
                Some(leader) if leader.term > old_leader.term => return Ok(leader),
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    });
    let new_leader = new_leader.await?;
    ensure!(
        new_leader.index != old_leader.index
            && target.is_none_or(|index| index == new_leader.index),
        "the transfer failed, and {} won the election that followed",
        new_leader.name
    );
    print_line!("{} leads in term {}", new_leader.name, new_leader.term);
    Ok(())
}

pub async fn set_cordon(arguments: CordonArguments, is_cordoned: bool) -> Result<()> {
    let (client, names) = (arguments.profile.create_client()?, &arguments.executors);
    // Otherwise a mistyped name would succeed. An executor that is down can be uncordoned.
    if is_cordoned {
        let leases = client.list_leases().await?;
        for name in names {
            let has_lease = leases.iter().any(|lease| lease.executor == *name);
            ensure!(has_lease, "no executor named {name:?} holds a lease");
        }
    }
    // Each is a transaction of its own, so one failure says nothing about the others.
    let results = join_all(names.iter().map(|name| client.cordon(name, is_cordoned))).await;
    let changed: Vec<_> = (names.iter().zip(&results))
        .filter_map(|(name, result)| result.is_ok().then_some(name.as_str()))
        .collect();
    if !changed.is_empty() {
        print_line!(
            "{} {}",
            if is_cordoned { "cordoned" } else { "uncordoned" },
            changed.join(", ")
        );
    }
    (names.iter().zip(results)).try_for_each(|(name, result)| {
        result.map(drop).with_context(|| format!("the request for {name:?} failed"))
    })
}
