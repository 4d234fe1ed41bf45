//! The systemd units and the Prometheus configuration of a deployment.
//!
//! The host list allows no character in a name or a host that either format would interpret.

use crate::host_list::{HostList, join_address};

pub const ALERT_RULES: &str = include_str!("../monitoring/alerts.yml");
pub const MANAGE_SCRIPT: &str = include_str!("manage.sh");
pub const STATE_DIRECTORY: &str = "/var/lib/leasehold";

/// `subcommand` includes its options, except `--config`.
pub fn render_unit(name: &str, subcommand: &str) -> String {
    // A drain waits through a ledger outage, and killing it would roll its delegations back.
    let stop_timeout = if subcommand.starts_with("executor") { "infinity" } else { "120" };
    format!(
        "[Unit]
Description=Leasehold node {name}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
User=leasehold
ExecStart=/usr/local/bin/leasehold {subcommand} --config /etc/leasehold/{name}/node.toml
Environment=LEASEHOLD_LOG_FORMAT=json
Restart=always
RestartSec=1
# SIGTERM goes to the main process, which drains its executors or hands over the leadership.
KillMode=mixed
TimeoutStopSec={stop_timeout}
LimitNOFILE=1048576
StateDirectory=leasehold
StateDirectoryMode=0700
NoNewPrivileges=true
CapabilityBoundingSet=
ProtectSystem=strict
ProtectHome=true
PrivateTmp=true
PrivateDevices=true

[Install]
WantedBy=multi-user.target
"
    )
}

pub fn render_prometheus_config(hosts: &HostList) -> String {
    let render_target = |name: &str, role: &str, host: &str, port: u16| {
        let address = join_address(host, port);
        format!(
            "      - {{ targets: [\"{address}\"], labels: {{ node: \"{name}\", kind: {role} }} }}\n"
        )
    };
    let mut targets = String::new();
    for (position, ledger) in hosts.list_ledgers().enumerate() {
        let kind = if position < hosts.voters.len() { "voter" } else { "replica" };
        targets += &render_target(&ledger.name, kind, ledger.host, hosts.network.http_port);
    }
    for executor in &hosts.executors {
        for index in 0..executor.cores.get() {
            let name = format!("{}-{}", executor.name, index + 1);
            let port = hosts.network.executor_http_port + index;
            targets += &render_target(&name, "executor", &executor.host, port);
        }
    }
    format!(
        "global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: leasehold
    scheme: https
    tls_config: {{ ca_file: ca.pem }}
    static_configs:
{targets}"
    )
}
