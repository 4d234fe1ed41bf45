//! The alerts and docs/guides/monitoring.md, against what real processes export.

use std::collections::BTreeSet;
use std::process::Stdio;

use anyhow::Result;
use leasehold_config::Profile;
use leasehold_net::Connector;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::dev::DevProcess;
use crate::{BINARY, run_leasehold, wait_until};

const ALERTS: &str = include_str!("../../../deployment/monitoring/alerts.yml");
const GUIDE: &str = include_str!("../../../../docs/guides/monitoring.md");
/// They depend on the machine.
const OPTIONAL_RESOURCES: [&str; 2] = ["cgroup_memory_bytes", "disk_inodes"];

#[tokio::main(flavor = "current_thread")]
async fn fetch_metrics(connector: &Connector, address: &str) -> Result<String> {
    let (mut stream, mut response) = (connector.connect(address).await?, Vec::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    stream.flush().await?;
    // A server may close without TLS's notice.
    drop(stream.read_to_end(&mut response).await);
    Ok(String::from_utf8(response)?)
}

/// Returns the value of the series that begins with `prefix`.
fn find_value(metrics: &str, prefix: &str) -> Option<f64> {
    metrics.lines().find(|line| line.starts_with(prefix))?.rsplit(' ').next()?.parse().ok()
}

fn find_usage(metrics: &str, resource: &str) -> [f64; 2] {
    let format_series = |name| format!("leasehold_resource_{name}{{resource=\"{resource}\"}}");
    ["usage", "limit"].map(|name| find_value(metrics, &format_series(name)).expect(resource))
}

/// `processes` has the beginnings of the guide's rows.
fn assert_documented_resources(metrics: &str, processes: &[&str]) {
    let is_selected =
        |row: &&str| processes.iter().any(|name| row.starts_with(&format!("| {name}")));
    let rows = GUIDE.lines().filter(is_selected);
    let mut expected: BTreeSet<_> =
        rows.flat_map(|row| row.split('`').skip(1).step_by(2)).collect();
    let series = metrics.lines().filter_map(|line| line.strip_prefix("leasehold_resource_limit"));
    let mut exported: BTreeSet<_> = series.filter_map(|line| line.split('"').nth(1)).collect();
    for names in [&mut expected, &mut exported] {
        names.retain(|name| !OPTIONAL_RESOURCES.contains(name));
    }
    assert_eq!(exported, expected, "{processes:?}");
    for resource in exported {
        let [used, limit] = find_usage(metrics, resource);
        assert!(limit > 0.0 && (0.0..=limit).contains(&used), "{resource}: {used} of {limit}");
    }
}

#[test]
fn exports_every_metric_of_an_alert_and_every_documented_resource() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ["--tls", "--archives", "1", "--relays", "1"];
    let dev = DevProcess::start_with_options(directory.path(), &options);
    let connector = Profile::load(&directory.path().join("client.toml"))?.create_connector()?;
    for command in ["put key value", "delegate key --record", "delegate other --duration 1s"] {
        run_leasehold(directory.path(), &format!("{command} --profile client.toml")).unwrap();
    }
    // The database's socket does not exist, so the sink keeps retrying.
    let sink_address =
        format!("127.{}.{}.1:7700", rand::random_range(3..255), rand::random::<u8>());
    let url = format!("postgres:///none?host={}", directory.path().display());
    let mut sink = leasehold_os::create_node_command(BINARY);
    sink.args(["sink", "postgres", "--url", &url, "--http-listen", &sink_address]);
    let mut sink = sink
        .env("LEASEHOLD_PROFILE", directory.path().join("client.toml"))
        .stderr(Stdio::null())
        .spawn()?;
    let mut all_metrics = String::new();
    wait_until(|| {
        all_metrics = fetch_metrics(&Connector::default(), &sink_address).unwrap_or_default();
        find_value(&all_metrics, "leasehold_sink_failures_total") > Some(0.0)
    });
    drop((sink.kill(), sink.wait()));
    assert_documented_resources(&all_metrics, &["Every"]);

    for node in &dev.nodes {
        let address = node["http"].as_str().unwrap().trim_start_matches("https://");
        let (processes, resource, expected_use): (&[_], _, _) = match node["role"].as_str().unwrap()
        {
            "ledger" => (&["Every", "Ledger node", "Voter"], "leases", 1.0..2.0),
            "archive" => (&["Every", "Ledger node", "Archive"], "history_bytes", 1.0..1e6),
            "executor" => (&["Every", "Executor"], "value_bytes", 5.0..6.0),
            _ => (&["Every", "Relay"], "open_files", 3.0..1e3),
        };
        let mut metrics = String::new();
        wait_until(|| {
            metrics = fetch_metrics(&connector, address).unwrap();
            metrics.contains(&format!("\"{resource}\""))
                && expected_use.contains(&find_usage(&metrics, resource)[0])
        });
        assert_documented_resources(&metrics, processes);
        if processes.contains(&"Archive") {
            wait_until(|| {
                metrics = fetch_metrics(&connector, address).unwrap();
                let series = "leasehold_ledger_expiries_total{cause=\"timed_out\"}";
                find_value(&metrics, series) == Some(1.0)
                    && find_usage(&metrics, "owner_recording_bytes")[0] > 0.0
            });
        }
        for certificate in ["authority", "node"] {
            let series =
                format!("leasehold_certificate_expiry_seconds{{certificate=\"{certificate}\"}}");
            assert!(find_value(&metrics, &series) > Some(1e10), "{series}");
        }
        all_metrics += &metrics;
    }

    let split_words =
        |text: &'static str| text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    let series = all_metrics.lines().filter_map(|line| line.split([' ', '{']).next());
    let exported: BTreeSet<_> = series.collect();
    for word in split_words(ALERTS) {
        assert!(
            !word.starts_with("leasehold_") || exported.contains(word),
            "no process exports {word}"
        );
        let is_documented = split_words(GUIDE).any(|other| other == word);
        assert!(!word.starts_with("Leasehold") || is_documented, "the guide lacks {word}");
    }
    Ok(())
}
