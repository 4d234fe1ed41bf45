//! What a host list's `[kubernetes]` means: hosts with the names that the Helm chart gives to its
//! pods, and the chart's values and Secrets in place of the nodes' configuration and units.
//!
//! All executors share one principal and one certificate, and so do the relays. So their numbers
//! change without `init`.

use std::fmt::Write;
use std::num::{NonZeroU8, NonZeroU16};

use anyhow::Result;
use leasehold_config::{GenesisFile, InvalidKey, PRIVATE_FILE_MODE, write_file};
use leasehold_net::{LEDGER_DNS_NAME, NodeIdentity, read_private_file};
use leasehold_protocol::LedgerKind;
use leasehold_protocol::limits::VOTER_COUNT;
use serde::Deserialize;

use crate::generator::{Generator, write_text};
use crate::host_list::{ExecutorHost, Network, RelayHost, Replica, Voter, get_default_capacity};
use crate::{HostList, SIGNING_KEY_FILE};

const MANAGE_TEMPLATE: &str = include_str!("manage-kubernetes.sh");
/// Where the chart mounts `firstStateVolume`.
const FIRST_STATE_DIRECTORY: &str = "/mnt/first-state";
/// A StatefulSet's name has at most 52 bytes.
const MAX_RELEASE_BYTES: usize = 52 - "-executor".len();
const MAX_LABEL_BYTES: usize = 63;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Kubernetes {
    release: String,
    namespace: String,
    cluster_domain: String,
    archive_count: u8,
}

impl Default for Kubernetes {
    fn default() -> Self {
        let (release, namespace) = ("leasehold".to_owned(), "leasehold".to_owned());
        Self { release, namespace, cluster_domain: "cluster.local".to_owned(), archive_count: 2 }
    }
}

impl Kubernetes {
    fn format_name(&self, component: &str) -> String {
        format!("{}-{component}", self.release)
    }

    fn format_service_host(&self, component: &str) -> String {
        format!("{}.{}.svc.{}", self.format_name(component), self.namespace, self.cluster_domain)
    }

    fn format_pod_host(&self, component: &str, number: usize) -> String {
        format!("{}-{number}.{}", self.format_name(component), self.format_service_host(component))
    }

    fn check_names(&self) -> Result<(), InvalidKey> {
        let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        let names = [
            ("release", &*self.release, MAX_RELEASE_BYTES),
            ("namespace", &*self.namespace, MAX_LABEL_BYTES),
        ];
        let labels =
            self.cluster_domain.split('.').map(|label| ("cluster_domain", label, MAX_LABEL_BYTES));
        for (key, name, max_bytes) in names.into_iter().chain(labels) {
            let is_label = name.bytes().all(is_allowed) && name.trim_matches('-') == name;
            if !is_label || !(1..=max_bytes).contains(&name.len()) {
                let message = format!("expected 1 to {max_bytes} of a-z, 0-9 and inner '-'");
                return Err(InvalidKey::new(format!("kubernetes.{key}"), message));
            }
        }
        Ok(())
    }
}

impl HostList {
    /// Lists the chart's pods as hosts. Refuses the keys that the chart's values replace.
    pub(crate) fn list_pods_as_hosts(&mut self) -> Result<(), InvalidKey> {
        let Some(cluster) = self.kubernetes.clone() else { return Ok(()) };
        cluster.check_names()?;
        let keys = [
            ("voters", !self.voters.is_empty()),
            ("replica", !self.replicas.is_empty()),
            ("archive", !self.archives.is_empty()),
            ("executor", !self.executors.is_empty()),
            ("relay", !self.relays.is_empty()),
            ("network", self.network != Network::default()),
            ("history_retention", self.history_retention.is_some()),
            ("max_history_bytes", self.max_history_bytes.is_some()),
            ("recording_retention", self.recording_retention.is_some()),
            ("max_recording_bytes_per_owner", self.max_recording_bytes_per_owner.is_some()),
            ("block_retention", self.block_retention.is_some()),
            ("max_block_bytes", self.max_block_bytes.is_some()),
            ("max_unarchived_log_bytes", self.max_unarchived_log_bytes.is_some()),
        ];
        if let Some((key, _)) = keys.into_iter().find(|&(_, is_set)| is_set) {
            return Err(InvalidKey::new(key, "with [kubernetes], the chart's values decide this"));
        }
        if self.find_proxy_url().is_some_and(|url| !url.path.is_empty()) {
            return Err(InvalidKey::new("proxy.url", "with [kubernetes], expected no path"));
        }
        let create_voter =
            |number| Voter { host: cluster.format_pod_host("ledger", number), zone: None };
        self.voters = (1..=VOTER_COUNT).map(create_voter).collect();
        for number in (1..=cluster.archive_count).filter_map(NonZeroU8::new) {
            let host = cluster.format_pod_host("archive", number.get().into());
            self.archives.push(Replica { number, host, zone: None });
        }
        // The principal of this name owns the names of all the pods.
        self.executors.push(ExecutorHost {
            name: cluster.format_name("executor"),
            host: cluster.format_service_host("executor"),
            region: None,
            zone: None,
            cores: NonZeroU16::MIN,
            capacity: get_default_capacity(),
            capacity_bytes: None,
        });
        let host = cluster.format_service_host("relay");
        self.relays.push(RelayHost { number: NonZeroU16::MIN, host, max_connections: None });
        Ok(())
    }
}

impl Generator<'_> {
    pub(crate) fn write_kubernetes_files(&self, cluster: &Kubernetes) -> Result<()> {
        let directory = self.directory.join("kubernetes");
        let secrets = self.render_secrets(cluster)?;
        write_file(&directory.join("secrets.yaml"), secrets.as_bytes(), PRIVATE_FILE_MODE)?;
        write_text(&directory.join("values.yaml"), &self.render_values(cluster)?)?;
        let script = (MANAGE_TEMPLATE.replace("@RELEASE@", &cluster.release))
            .replace("@NAMESPACE@", &cluster.namespace)
            .replace("@CHAIN_ID@", &self.genesis.chain_id.to_string());
        Ok(write_file(&self.directory.join("manage"), script.as_bytes(), 0o755)?)
    }

    /// Has nothing secret, so that it can be under version control.
    fn render_values(&self, cluster: &Kubernetes) -> Result<String> {
        let Kubernetes { release, namespace, cluster_domain, archive_count } = cluster;
        let (mut genesis, mut first_state_file) = (GenesisFile::clone(self.genesis), String::new());
        for file in genesis.import.iter_mut().chain(&mut genesis.backup) {
            first_state_file = file.path.file_name().unwrap_or_default().display().to_string();
            file.path = format!("{FIRST_STATE_DIRECTORY}/{first_state_file}").into();
        }
        let url = self.hosts.find_proxy_url();
        let proxy_host =
            url.as_ref().and_then(|url| url.address.rsplit_once(':')).unwrap_or_default().0;
        let networks = self.hosts.list_trusted_proxies();
        let networks = Vec::from_iter(networks.iter().map(ToString::to_string));
        Ok(format!(
            "# Written by `leasehold init`.
deployment:
  release: {release:?}
  namespace: {namespace:?}
  clusterDomain: {cluster_domain:?}
  chainId: \"{}\"
  archiveCount: {archive_count}
  firstStateFile: {first_state_file:?}
  proxyHost: {proxy_host:?}
  trustedProxies: {networks:?}
{}{}",
            genesis.chain_id,
            render_block("genesis", &leasehold_config::encode_toml(&genesis)?),
            render_block("authorities", self.node_ca_pem),
        ))
    }

    fn render_secrets(&self, cluster: &Kubernetes) -> Result<String> {
        let render_pair = |identity, host: &str, name: &str| {
            let (certificate, key) = self.authority.create_certificate(identity, host)?;
            anyhow::Ok(
                render_block(&format!("{name}.pem"), &certificate)
                    + &render_block(&format!("{name}.key"), &key),
            )
        };
        let (mut voter_files, mut archive_files) = (String::new(), String::new());
        for node in self.hosts.list_ledgers() {
            let files =
                if node.kind == LedgerKind::Voter { &mut voter_files } else { &mut archive_files };
            let pod_name = cluster.format_name(&node.name);
            *files += &render_pair(NodeIdentity::Ledger(node.index), node.host, &pod_name)?;
        }
        let key_path = self
            .directory
            .join("nodes")
            .join(cluster.format_name("executor"))
            .join(SIGNING_KEY_FILE);
        let executor_hosts = format!("*.{}", cluster.format_service_host("executor"));
        let executor_files = render_pair(NodeIdentity::Executor, &executor_hosts, "tls")?
            + &render_block(SIGNING_KEY_FILE, &read_private_file(&key_path)?);
        let relay_files =
            render_pair(NodeIdentity::Relay, &cluster.format_service_host("relay"), "tls")?;
        let mut text = String::new();
        for (component, files) in [
            ("ledger", voter_files),
            ("archive", archive_files),
            ("executor", executor_files),
            ("relay", relay_files),
        ] {
            let (name, namespace) = (cluster.format_name(component), &cluster.namespace);
            write!(
                text,
                "---\napiVersion: v1\nkind: Secret\nmetadata: {{ name: {name:?}, namespace: {namespace:?} }}\n\
                 stringData:\n{files}"
            )?;
        }
        Ok(text)
    }
}

/// Returns an entry of a second-level YAML mapping.
fn render_block(key: &str, text: &str) -> String {
    text.lines().fold(format!("  {key}: |\n"), |block, line| block + "    " + line + "\n")
}

/// Returns Prometheus's `scrape_configs`, for a Prometheus that runs in the cluster.
pub(crate) fn render_scrape_configs(cluster: &Kubernetes) -> String {
    let Kubernetes { release, namespace, .. } = cluster;
    let jobs = [
        ("voter", "ledger", LEDGER_DNS_NAME.to_owned()),
        ("archive", "archive", LEDGER_DNS_NAME.to_owned()),
        ("executor", "executor", NodeIdentity::Executor.to_dns_name()),
        ("relay", "relay", NodeIdentity::Relay.to_dns_name()),
    ];
    let render_job = |(kind, component, server_name)| {
        format!(
            "  - job_name: leasehold-{kind}
    scheme: https
    honor_labels: true
    tls_config: {{ ca_file: ca.pem, server_name: {server_name} }}
    kubernetes_sd_configs:
      - role: pod
        namespaces: {{ names: [{namespace:?}] }}
        selectors:
          - role: pod
            label: app.kubernetes.io/instance={release},app.kubernetes.io/component={component}
    relabel_configs:
      - {{ source_labels: [__meta_kubernetes_pod_container_port_name], regex: http, action: keep }}
      - {{ source_labels: [__meta_kubernetes_pod_name], target_label: node }}
      - {{ source_labels: [__meta_kubernetes_pod_name], target_label: instance }}
      - {{ target_label: job, replacement: leasehold }}
      - {{ target_label: kind, replacement: {kind} }}
"
        )
    };
    jobs.map(render_job).concat()
}
