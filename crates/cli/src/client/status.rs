//! The state of the whole cluster.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Args;
use futures_util::future::join_all;
use leasehold_api::{Group, Lease, QuotasResponse, Status};
use leasehold_client::{Client, NodeChoice, ReadOptions};
use leasehold_config::Profile;
use leasehold_ledger_state::LATE_RENEWAL_BLOCKS;
use leasehold_protocol::limits::{BLOCK_TIME, VOTER_COUNT};
use leasehold_protocol::{
    Agreement, Answer, Consistency, Height, NodeIndex, NodeRole, NodeStatus, Query,
};
use leasehold_rpc::{MAX_RECORDING_LAG, can_stop_archive, can_stop_voter};
use serde::Serialize;

use super::Context;
use super::output::{Failure, Result, format_optional, format_table, format_variant};
use super::quotas::summarize_quotas;
use super::relays::{Relay, format_relays, read_relays};
use crate::node_connections::{
    ConnectedNode, connect_to_addresses, connect_to_nodes, find_public_addresses,
};

/// A node that takes longer is shown as unreachable.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// For any node's answer. It covers a name lookup with two silent name servers.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(12);

#[derive(Args)]
pub struct StatusArguments {
    /// Wait until this node or executor host is safe to restart, at most for --timeout.
    #[arg(long, value_name = "NAME")]
    wait_until_safe: Option<String>,
}

#[derive(Serialize)]
struct ClusterStatus {
    chain_id: String,
    height: u64,
    /// The name of the leader.
    leader: Option<String>,
    /// No three voters have computed the same state, so the chain waits.
    disputed: bool,
    nodes: Vec<LedgerNode>,
    executors: Vec<Executor>,
    relays: Vec<Relay>,
    groups: Vec<Group>,
    /// `None` if no node has recovered.
    quotas: Option<QuotasResponse>,
    /// The ledger and an archive can take what a stopping executor has.
    #[serde(skip)]
    permits_drain: bool,
}

#[derive(Serialize)]
struct LedgerNode {
    address: String,
    reachable: bool,
    safe_to_restart: bool,
    #[serde(flatten)]
    status: Option<Status>,
}

#[derive(Serialize)]
struct Executor {
    name: String,
    safe_to_restart: bool,
    /// Counts its delegations that asked for a standby and have none.
    unprotected_count: u32,
    /// Counts the other executors' delegations whose standby it is.
    standby_count: u32,
    #[serde(flatten)]
    lease: Lease,
}

pub(super) async fn show_status(context: &Context, arguments: StatusArguments) -> Result {
    let start_time = Instant::now();
    let retry_duration = match arguments.wait_until_safe {
        Some(_) => context.timeout,
        None => context.timeout.min(FIRST_ANSWER_TIMEOUT),
    };
    loop {
        let poll_delay = start_time.elapsed();
        let status = match read_cluster_status(context).await {
            Err(Failure(error, _))
                if error.code == "unavailable" && start_time.elapsed() < retry_duration =>
            {
                tokio::time::sleep(BLOCK_TIME).await;
                continue;
            }
            result => result?,
        };
        match &arguments.wait_until_safe {
            Some(name) if status.find_safety(name) != Some(true) => {
                if start_time.elapsed() >= context.timeout {
                    let problem = match status.find_safety(name) {
                        Some(_) => format!("{name:?} is not safe to restart"),
                        None => format!("no reachable node has the name {name:?}"),
                    };
                    let message = format!("{problem} after {:?}", context.timeout);
                    return Err(Failure::new("unavailable", message));
                }
                tokio::time::sleep(BLOCK_TIME).await;
            }
            // Only a later answer covers all that was recorded before this command.
            Some(name) if poll_delay < MAX_RECORDING_LAG && status.is_redundant_archive(name) => {
                tokio::time::sleep_until((start_time + MAX_RECORDING_LAG).into()).await;
            }
            _ => return context.output.print_value(&status, format_status),
        }
    }
}

/// The status of each voter by index, then of each replica, and from `first_archive` of each archive.
struct NodeStatuses {
    addresses: Vec<String>,
    statuses: Vec<Option<NodeStatus>>,
    first_archive: usize,
}

async fn read_listed_nodes(client: &Client, profile: &Profile) -> Result<NodeStatuses> {
    let addresses = [profile.list_ledger_addresses(), profile.archives.clone()].concat();
    let results =
        join_all((0..addresses.len() as NodeIndex).map(|node| client.get_status(node))).await;
    if let (true, Err(error)) = (results.iter().all(|result| result.is_err()), &results[0]) {
        // A refusal, such as of another chain, says more than a timeout.
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        let refusal = errors.find(|it| !matches!(it.get_code(), "unavailable" | "outcome_unknown"));
        let code = refusal.map_or("unavailable", |refusal| refusal.get_code());
        let error = refusal.unwrap_or(error);
        return Err(Failure::new(code, format!("no ledger node answers: {error}")));
    }
    let statuses = results.into_iter().map(|result| result.ok()).collect();
    Ok(NodeStatuses { addresses, statuses, first_archive: client.get_node_count() })
}

/// A voter that the proxy does not choose is shown as unreachable, and a replica is left out.
async fn read_proxied_nodes(profile: &Profile, url: &str) -> anyhow::Result<NodeStatuses> {
    let connector = profile.create_connector()?;
    let mut statuses = vec![None; VOTER_COUNT];
    for ConnectedNode { status, .. } in connect_to_nodes(profile, &connector).await? {
        match statuses[..VOTER_COUNT].get_mut(usize::from(status.index)) {
            Some(voter) => *voter = Some(status),
            None => statuses.push(Some(status)),
        }
    }
    let (first_archive, mut addresses) = (statuses.len(), vec![url.to_owned(); statuses.len()]);
    let archives = find_public_addresses(profile, &connector).await?.archives;
    let read_archive = async |address: &[String]| {
        Some(connect_to_addresses(address, profile, &connector).await.ok()?.pop()?.status)
    };
    statuses.extend(join_all(archives.chunks(1).map(read_archive)).await);
    addresses.extend(archives);
    Ok(NodeStatuses { addresses, statuses, first_archive })
}

async fn read_cluster_status(context: &Context) -> Result<ClusterStatus> {
    let (client, profile) =
        (context.client.with_timeout(NODE_TIMEOUT.min(context.timeout)), &context.profile);
    let read_nodes = async {
        let Some(url) = &profile.url else { return read_listed_nodes(&client, profile).await };
        read_proxied_nodes(profile, url).await.map_err(|error| {
            let refusal = error.downcast_ref().and_then(leasehold_net::find_protocol_error);
            Failure::new(
                refusal.map_or("unavailable", |refusal| refusal.get_code()),
                format!("{error:#}"),
            )
        })
    };
    let (nodes, relays) = tokio::join!(read_nodes, read_relays(profile));
    let NodeStatuses { addresses, statuses: reports, first_archive } = nodes?;
    let statuses: Vec<_> = reports.iter().map(|status| status.as_ref().map(Status::from)).collect();
    let serving = statuses.iter().flatten().filter(|status| status.role != NodeRole::Recovering);
    // A replica's index in the deployment is not that in the profile once another is removed.
    let latest_index = (statuses.iter().zip(0..))
        .filter_map(|(status, index)| Some((status.as_ref()?, index)))
        .filter(|(status, _)| status.role != NodeRole::Recovering)
        .max_by_key(|(status, _)| status.height)
        .map(|(_, index): (_, NodeIndex)| index);
    let leader =
        serving.filter(|status| status.role == NodeRole::Leader).max_by_key(|status| status.term);
    // Any restart during a dispute may remove a digest that the chain needs.
    let is_disputed = statuses.iter().flatten().any(|it| it.agreement == Agreement::Disputed);
    // An executor's memory may have the only copy of a recording while no archive runs.
    let archives = &reports[first_archive..];
    let permits_drain = leader.is_some()
        && !is_disputed
        && (archives.is_empty() || archives.iter().any(Option::is_some));
    // The leases' own height, because an unreachable node delays them until after `statuses`.
    let (mut height, mut leases, mut groups) = (0, Vec::new(), Vec::new());
    let mut quotas = None;
    if let Some(latest_index) = latest_index {
        // A local read also works without a quorum, when this command matters most.
        let (min_height, node) = match (&profile.url, &reports[usize::from(latest_index)]) {
            (Some(_), Some(status)) => (status.height, NodeChoice::Any),
            _ => (Height(0), NodeChoice::Only(latest_index)),
        };
        let consistency = Consistency::MinHeight(min_height);
        let (report_height, report) = client.read_quotas(ReadOptions { consistency, node }).await?;
        quotas = Some(QuotasResponse::new(report_height, report));
        let answer = client.query(Query::Leases(None), ReadOptions { consistency, node }).await?;
        if let (answer_height, Answer::Leases(infos)) = answer {
            (height, leases) = (answer_height.0, infos.iter().map(Lease::from).collect());
        }
        let answer = client.query(Query::Groups, ReadOptions { consistency, node }).await?;
        if let (_, Answer::Groups(infos)) = answer {
            groups = infos.iter().map(Group::from).collect();
        }
    }
    let nodes = addresses.into_iter().enumerate().map(|(index, address)| LedgerNode {
        address,
        reachable: statuses[index].is_some(),
        safe_to_restart: match index.checked_sub(first_archive) {
            Some(index) => can_stop_archive(index, &reports[first_archive..]),
            None if index >= VOTER_COUNT => true,
            None => can_stop_voter(index, &reports),
        },
        status: statuses[index].clone(),
    });
    let count_members = |is_counted: &dyn Fn(&&Group) -> bool| {
        groups.iter().filter(is_counted).map(|group| group.delegation_count).sum()
    };
    let executors = leases.iter().map(|lease| Executor {
        name: lease.executor.clone(),
        safe_to_restart: permits_drain
            && can_move_delegations(&leases, height, |name| name == lease.executor),
        unprotected_count: count_members(&|it| {
            it.primary_lease == lease.id && it.standby_lease.is_none()
        }),
        standby_count: count_members(&|it| it.standby_lease == Some(lease.id)),
        lease: lease.clone(),
    });
    Ok(ClusterStatus {
        chain_id: context.profile.chain_id.to_string(),
        height,
        leader: leader.map(|status| status.name.clone()),
        disputed: is_disputed,
        nodes: nodes.collect(),
        executors: executors.collect(),
        relays: relays.map_err(|error| Failure::new("invalid", error.to_string()))?,
        groups,
        quotas,
        permits_drain,
    })
}

/// Whether the other executors have capacity for the delegations of those that stop.
fn can_move_delegations<'a>(
    leases: impl IntoIterator<Item = &'a Lease>,
    height: u64,
    is_stopping: impl Fn(&str) -> bool,
) -> bool {
    let (mut delegation_count, mut free_capacity) = (0, 0);
    let (mut byte_count, mut free_bytes) = (0, 0u64);
    // The ledger places nothing on such a lease, whose executor is probably dead.
    let is_late = |lease: &Lease| height > lease.renewal_height + LATE_RENEWAL_BLOCKS;
    for lease in leases {
        if is_stopping(&lease.executor) {
            delegation_count += u64::from(lease.delegation_count);
            byte_count += lease.byte_count;
        } else if !lease.is_draining && !lease.is_cordoned && !is_late(lease) {
            free_capacity += u64::from(lease.capacity.saturating_sub(lease.delegation_count));
            free_bytes =
                free_bytes.saturating_add(lease.capacity_bytes.saturating_sub(lease.byte_count));
        }
    }
    free_capacity >= delegation_count && free_bytes >= byte_count
}

impl ClusterStatus {
    /// Returns whether the node or executor host with this name is safe to restart, if there is one.
    fn find_safety(&self, name: &str) -> Option<bool> {
        let ledgers = (self.nodes.iter())
            .filter_map(|node| Some((&node.status.as_ref()?.name, node.safe_to_restart)));
        let executors = self.executors.iter().map(|node| (&node.name, node.safe_to_restart));
        let relays = (self.relays.iter())
            .filter_map(|relay| Some((&relay.status.as_ref()?.name, relay.safe_to_restart)));
        let matches = ledgers.chain(executors).chain(relays).filter(|(other, _)| *other == name);
        // `a-1` can name both a host and the first process of host `a`.
        matches.map(|(_, is_safe)| is_safe).chain(self.find_host_safety(name)).min()
    }

    /// Whether `name` is one of several archives that have answered.
    fn is_redundant_archive(&self, name: &str) -> bool {
        let statuses = self.nodes.iter().filter_map(|node| node.status.as_ref());
        let mut archives = statuses.filter(|status| status.archive.is_some());
        archives.clone().count() > 1 && archives.any(|status| status.name == name)
    }

    /// `executor --per-core` names its processes `HOST-NUMBER`, and they all stop together.
    fn find_host_safety(&self, host: &str) -> Option<bool> {
        let is_on_host = |executor: &str| {
            (executor.rsplit_once('-'))
                .is_some_and(|(name, number)| name == host && number.parse::<u16>().is_ok())
        };
        let leases = self.executors.iter().map(|executor| &executor.lease);
        (leases.clone().any(|lease| is_on_host(&lease.executor)))
            .then(|| self.permits_drain && can_move_delegations(leases, self.height, is_on_host))
    }
}

/// Returns a line for each node that has diverged or reports a dispute.
fn format_disagreements(cluster: &ClusterStatus) -> String {
    let format_line = |Status { name, agreement, divergence_count, .. }: &Status| match agreement {
        Agreement::Disputed => {
            format!(
                "warning: the chain waits, because {name} finds no three voters with the same state\n"
            )
        }
        Agreement::Diverged => {
            format!("warning: {name} has diverged, and is loading the state of three voters\n")
        }
        _ if *divergence_count > 0 => {
            format!(
                "warning: {name} has diverged and been repaired (divergence_count {divergence_count})\n"
            )
        }
        _ => String::new(),
    };
    cluster.nodes.iter().filter_map(|node| node.status.as_ref()).map(format_line).collect()
}

/// Returns nothing if no archive answers.
fn format_archives(cluster: &ClusterStatus) -> String {
    let rows = Vec::from_iter(cluster.nodes.iter().filter_map(|node| {
        let Status { name, archive, .. } = node.status.as_ref()?;
        let archive = archive.as_ref()?;
        let state = match (archive.is_serving, archive.has_gap) {
            (false, _) => "loading",
            (true, _) if archive.lacks_recordings => "serving, copying recordings",
            (true, true) => "serving, with a gap",
            (true, false) => "serving",
        };
        let [oldest, last, oldest_backup] =
            [archive.oldest_height, archive.height, archive.oldest_backup_height]
                .map(format_optional);
        let size = ByteSize(archive.history_bytes).to_string();
        Some([name.clone(), state.to_owned(), oldest, last, size, oldest_backup])
    }));
    let headings = ["ARCHIVE", "STATE", "CHANGES AFTER", "UP TO", "SIZE", "BACKUPS FROM"];
    if rows.is_empty() { String::new() } else { format_table(headings, rows) + "\n\n" }
}

fn format_status(cluster: &ClusterStatus) -> String {
    let format_safety = |is_safe| if is_safe { "yes" } else { "no" }.to_owned();
    let nodes = cluster.nodes.iter().map(|node| {
        let status = node.status.as_ref();
        [
            format_optional(status.map(|status| &status.name)),
            node.address.clone(),
            status.map_or("unreachable".to_owned(), |status| format_variant(&status.role)),
            format_optional(status.map(|status| status.height)),
            format_safety(node.safe_to_restart),
        ]
    });
    let executors = cluster.executors.iter().map(|executor| {
        let Executor { safe_to_restart, unprotected_count, standby_count, lease, .. } = executor;
        let margin_blocks = lease.expiry_height.saturating_sub(cluster.height);
        let state = match (lease.is_draining, lease.is_cordoned) {
            (true, _) => "draining",
            (false, true) => "cordoned",
            (false, false) => "serving",
        };
        [
            lease.executor.clone(),
            lease.address.clone(),
            format_optional(lease.region.as_ref()),
            format_optional(lease.zone.as_ref()),
            state.to_owned(),
            format!("{:.0}%", 100.0 * lease.utilization),
            format!("{} of {}", lease.delegation_count, lease.capacity),
            format!("{} of {}", ByteSize(lease.byte_count), ByteSize(lease.capacity_bytes)),
            unprotected_count.to_string(),
            standby_count.to_string(),
            format!("{:.1} s", margin_blocks as f64 * BLOCK_TIME.as_secs_f64()),
            format_safety(*safe_to_restart),
        ]
    });
    let executor_headings = [
        "EXECUTOR",
        "ADDRESS",
        "REGION",
        "ZONE",
        "STATE",
        "UTILIZATION",
        "DELEGATIONS",
        "VALUES",
        "UNPROTECTED",
        "STANDBY FOR",
        "LEASE MARGIN",
        "SAFE TO RESTART",
    ];
    format!(
        "chain {} at height {}, led by {}\n{}{}\n\n{}\n\n{}{}{}",
        cluster.chain_id,
        cluster.height,
        cluster.leader.as_deref().unwrap_or("no node"),
        format_disagreements(cluster),
        cluster.quotas.as_ref().map(summarize_quotas).unwrap_or_default(),
        format_table(["LEDGER NODE", "ADDRESS", "ROLE", "HEIGHT", "SAFE TO RESTART"], nodes),
        format_archives(cluster),
        format_relays(&cluster.relays),
        format_table(executor_headings, executors),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_no_capacity_of_an_executor_whose_renewal_is_late() {
        let renewal_height = 10;
        let leases = ["stopping", "other"].map(|executor| Lease {
            public_address: None,
            id: 1,
            executor: executor.to_owned(),
            address: String::new(),
            capacity: 2,
            delegation_count: 1,
            capacity_bytes: 2,
            byte_count: 1,
            renewal_height,
            expiry_height: 25,
            is_draining: false,
            is_cordoned: false,
            region: None,
            zone: None,
            utilization: 0.0,
        });
        let can_move_at = |height| can_move_delegations(&leases, height, |name| name == "stopping");
        assert!(can_move_at(renewal_height + LATE_RENEWAL_BLOCKS));
        assert!(!can_move_at(renewal_height + LATE_RENEWAL_BLOCKS + 1));
    }
}
