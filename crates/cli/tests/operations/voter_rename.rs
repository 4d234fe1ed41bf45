//! The order of the commands in "Replace a ledger machine under another name". They run against a
//! model of the deployment, in which an outage lasts until all five voters have the new name.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use tempfile::TempDir;

const HEADING: &str = "## Replace a ledger machine under another name";
const NODES: [&str; 6] = ["executor-a", "ledger-1", "ledger-2", "ledger-3", "ledger-4", "ledger-5"];

/// Bash functions that replace the programs. `installed` lists the nodes that know the new name.
const MODEL: &str = r#"
is_ledger_up() { ! $IS_OUTAGE || [[ $(sort -u installed | grep -c ledger) == 5 ]]; }
leasehold() { [[ $1 == init ]] || is_ledger_up; }
deployment/manage() {
    echo "$*" >>calls
    case $1 in
        install) printf '%s\n' "${@:2}" >>installed ;;
        wait) is_ledger_up || { echo "$* blocks, because the ledger is down" >&2; exit 1; } ;;
        *) echo "the model lacks manage $1" >&2; exit 1 ;;
    esac
}
"#;

/// Returns the arguments of each call of `manage`.
fn run_procedure(is_outage: bool) -> Result<Vec<String>> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guides/operations.md");
    let guide = fs::read_to_string(path)?;
    let (_, section) = guide.split_once(HEADING).context(HEADING)?;
    let commands = section.split("```").find_map(|part| part.strip_prefix("sh\n"));
    let script = [MODEL, commands.context("the section has no sh block")?].concat();

    let directory = TempDir::new()?;
    for node in NODES {
        fs::create_dir_all(directory.path().join("deployment/nodes").join(node))?;
    }
    for name in ["hosts.toml", "installed"] {
        fs::write(directory.path().join(name), "")?;
    }
    let mut command = Command::new("bash");
    command.args(["-ec", &script]).env("IS_OUTAGE", is_outage.to_string());
    let output = command.current_dir(&directory).output()?;
    assert!(output.status.success(), "{output:?}");
    Ok(fs::read_to_string(directory.path().join("calls"))?.lines().map(str::to_owned).collect())
}

#[test]
fn installs_all_voters_before_it_waits_during_an_outage() -> Result<()> {
    let calls = run_procedure(true)?;
    for node in NODES {
        assert!(calls.contains(&format!("wait {node}")), "{node}: {calls:?}");
    }
    Ok(())
}

#[test]
fn restarts_one_node_at_a_time_while_the_ledger_is_up() -> Result<()> {
    let mut expected = vec!["install ledger-4".to_owned()];
    for node in NODES.into_iter().filter(|node| *node != "ledger-4") {
        expected.extend([format!("install {node}"), format!("wait {node}")]);
    }
    expected.push("wait ledger-4".to_owned());
    assert_eq!(run_procedure(false)?, expected);
    Ok(())
}
