//! `leasehold upgrade`: shows and raises the cluster's active version.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{Answer, NodeRole, VersionRange, VersionReport};
use leasehold_rpc::limit_duration;
use serde_json::json;

use super::ProfileArguments;
use crate::client::relays::read_relays;
use crate::node_connections::connect_to_nodes;

const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Show the active version, and the versions that each node supports.
    Status {
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
        /// Fail unless this program can join the cluster as a node.
        #[arg(long)]
        require_supported: bool,
        #[command(flatten)]
        profile: ProfileArguments,
    },
    /// Activate the version of the installed release. The previous one cannot return afterwards.
    Finalize(ProfileArguments),
}

pub async fn run_upgrade_command(command: UpgradeCommand) -> Result<()> {
    match command {
        UpgradeCommand::Status { json, require_supported, profile } => {
            let report = fetch_report(&profile).await?;
            if require_supported && !VersionRange::SUPPORTED.contains(report.active_version) {
                bail!(VersionRange::SUPPORTED.create_mismatch_error(report.active_version));
            }
            // A relay is a client of the other nodes, so its version does not decide a finalization.
            let relays = read_relays(&profile.load_profile()?).await?.into_iter();
            let relays = relays.map(|relay| match relay.status {
                Some(status) => (status.name, Some(status.versions)),
                None => (relay.address, None),
            });
            let nodes = report.nodes.iter().map(|node| (node.name.clone(), node.versions));
            let nodes = Vec::from_iter(nodes.chain(relays));
            if json { print_json(&report, &nodes) } else { print_table(&report, &nodes) }
        }
        UpgradeCommand::Finalize(profile) => {
            let report = fetch_report(&profile).await?;
            // A program of the next release names the nodes that lack it, even if all do.
            let max_version = report.get_max_version().max(VersionRange::SUPPORTED.max);
            let version = max_version.min(report.active_version + 1);
            profile.create_client()?.finalize_upgrade(version).await?;
            print_line!("the active version is {version}");
        }
    }
    Ok(())
}

/// Asks the leader, whose report decides a finalization.
async fn fetch_report(profile: &ProfileArguments) -> Result<VersionReport> {
    let profile = profile.load_profile()?;
    let connector = profile.create_connector()?;
    limit_duration(REPORT_TIMEOUT, async {
        loop {
            let nodes = connect_to_nodes(&profile, &connector).await?.into_iter();
            let leaders = nodes.filter(|node| node.status.role == NodeRole::Leader);
            if let Some(mut leader) = leaders.max_by_key(|node| node.status.term) {
                return match leader
                    .connection
                    .send_request(&LedgerRequest::Versions { id: 0 })
                    .await?
                {
                    LedgerResponse::Answer { answer: Answer::Versions(report), .. } => Ok(report),
                    response => bail!("expected the versions, received {response:?}"),
                };
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })
    .await
    .context("cannot read the versions from the leader")
}

fn print_json(report: &VersionReport, nodes: &[(String, Option<VersionRange>)]) {
    let nodes = Vec::from_iter(nodes.iter().map(|(name, versions)| {
        let (min, max) = versions.map(|range| (range.min, range.max)).unzip();
        json!({ "name": name, "min_version": min, "max_version": max })
    }));
    print_line!("{}", json!({ "active_version": report.active_version, "nodes": nodes }));
}

fn print_table(report: &VersionReport, nodes: &[(String, Option<VersionRange>)]) {
    print_line!("the active version is {}", report.active_version);
    let width = nodes.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
    for (name, versions) in nodes {
        let versions = versions.map_or("not connected".to_owned(), |range| range.to_string());
        print_line!("{name:width$}  {versions}");
    }
    let version = report.get_max_version();
    match report.check_support(version) {
        _ if version == report.active_version => {}
        Ok(()) => print_line!("`leasehold upgrade finalize` activates version {version}"),
        Err(error) => print_line!("{error}"),
    }
}
