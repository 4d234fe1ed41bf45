//! The systemd units and the Prometheus configuration of a deployment.
//!
//! The host list allows no character in a name or a host that either format would interpret.

use std::num::NonZeroU16;
use std::path::PathBuf;

use leasehold_protocol::{ChainId, LedgerKind};

use crate::host_list::{HostList, join_address};

pub const ALERT_RULES: &str = include_str!("../monitoring/alerts.yml");
pub const MANAGE_SCRIPT: &str = include_str!("manage.sh");
/// The limit of `useradd`.
const MAX_USER_NAME_BYTES: usize = 32;

/// A node as systemd runs it.
pub struct Service<'a> {
    pub name: &'a str,
    pub chain_id: ChainId,
    pub kind: ServiceKind,
}

pub enum ServiceKind {
    Ledger,
    Executor { core_count: NonZeroU16 },
    Relay,
}

impl Service<'_> {
    /// A restored chain gets another directory, and so destroys nothing.
    pub fn get_state_directory(&self) -> PathBuf {
        format!("/var/lib/leasehold/{}-{}", self.name, self.chain_id).into()
    }

    /// Each node has its own user, so that nodes on one host cannot read each other's keys.
    fn get_user_name(&self) -> String {
        let mut user = format!("leasehold-{}", self.name);
        if user.len() > MAX_USER_NAME_BYTES {
            user.truncate(MAX_USER_NAME_BYTES - 12);
            user += &blake3::hash(self.name.as_bytes()).to_hex()[..12];
        }
        user
    }

    pub fn render_unit(&self) -> String {
        let (Self { name, chain_id, .. }, user) = (self, self.get_user_name());
        let (subcommand, stop_timeout, restart_delay) = match self.kind {
            // A drain waits through a ledger outage, and killing it rolls its delegations back. So
            // it has no timeout, and `manage kill` ends a process that hangs.
            // After a crash, its records stay locked until it runs again.
            ServiceKind::Executor { core_count } => {
                (format!("executor --per-core {core_count}"), "infinity", "100ms")
            }
            ServiceKind::Ledger => ("ledger".to_owned(), "120", "1"),
            ServiceKind::Relay => ("relay".to_owned(), "10", "100ms"),
        };
        format!(
            "[Unit]
Description=Leasehold node {name}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
User={user}
ExecStart=/usr/local/bin/leasehold {subcommand} --config /etc/leasehold/{name}/node.toml
Environment=LEASEHOLD_LOG_FORMAT=json
Restart=always
RestartSec={restart_delay}
# SIGTERM goes to the main process, which drains its executors or hands over the leadership.
KillMode=mixed
# By default, one process that the kernel kills for memory would stop all others of the unit.
OOMPolicy=continue
TimeoutStopSec={stop_timeout}
LimitNOFILE=1048576
StateDirectory=leasehold/{name}-{chain_id}
StateDirectoryMode=0700
NoNewPrivileges=true
CapabilityBoundingSet=
ProtectSystem=strict
ReadWritePaths=-/etc/leasehold/{name}/started
ProtectHome=true
PrivateTmp=true
PrivateDevices=true

[Install]
WantedBy=multi-user.target
"
        )
    }
}

pub fn render_prometheus_config(hosts: &HostList) -> String {
    let jobs = match &hosts.kubernetes {
        Some(cluster) => crate::kubernetes::render_scrape_configs(cluster),
        None => render_static_job(hosts),
    };
    format!(
        "global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
{jobs}  - job_name: leasehold-sink
    scheme: https
    tls_config: {{ ca_file: ca.pem }}
    file_sd_configs: [{{ files: [\"sink*.yml\"] }}]
    relabel_configs:
      - {{ source_labels: [__address__], target_label: node }}
      - {{ target_label: job, replacement: leasehold }}
      - {{ target_label: kind, replacement: sink }}
"
    )
}

fn render_static_job(hosts: &HostList) -> String {
    let render_target = |name: &str, role: &str, host: &str, port: u16| {
        let address = join_address(host, port);
        format!(
            "      - {{ targets: [\"{address}\"], labels: {{ node: \"{name}\", kind: {role} }} }}\n"
        )
    };
    let mut targets = String::new();
    for ledger in hosts.list_ledgers() {
        let kind =
            if ledger.kind == LedgerKind::Voter { "voter" } else { ledger.kind.get_name_prefix() };
        targets += &render_target(&ledger.name, kind, ledger.host, hosts.network.http_port);
    }
    for executor in &hosts.executors {
        for index in 0..executor.cores.get() {
            let name = format!("{}-{}", executor.name, index + 1);
            let port = hosts.network.executor_http_port + index;
            targets += &render_target(&name, "executor", &executor.host, port);
        }
    }
    for relay in &hosts.relays {
        targets += &render_target(
            &relay.format_name(),
            "relay",
            &relay.host,
            hosts.network.relay_http_port,
        );
    }
    format!(
        "  - job_name: leasehold
    scheme: https
    # Otherwise a target's `kind` would replace a metric's own, which the rules need.
    honor_labels: true
    tls_config: {{ ca_file: ca.pem }}
    static_configs:
{targets}"
    )
}
