use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use leasehold_sim::{RunOptions, run_seeds, run_simulation};

#[test]
fn keeps_every_promise_and_reaches_every_fault() {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let report = run_seeds(0..48, thread_count, 1, &RunOptions::default());
    assert_eq!(report.failures, []);
    let unreached_paths = report.list_unreached_paths();
    assert!(!unreached_paths.iter().any(|path| path.starts_with("fault.")), "{unreached_paths:?}");
}

#[test]
fn keeps_every_promise_behind_a_load_balancer() {
    let report = run_seeds(0..6, 2, 1, &RunOptions { balancer: true, ..RunOptions::default() });
    assert_eq!(report.failures, []);
    assert!(report.counters["client.relayed"] > 1000);
}

#[test]
fn keeps_every_promise_during_an_upgrade() {
    let report = run_seeds(0..12, 2, 1, &RunOptions { upgrade: true, ..RunOptions::default() });
    assert_eq!(report.failures, []);
    assert!(report.counters["release.finalized"] > 0);
}

/// Bug 381: the block with the expiries is published 11 s after the end of their cause.
#[test]
fn accepts_a_revert_after_all_executors_have_lost_the_ledger() {
    run_simulation(50004507, &RunOptions::default());
}

/// Bug 382.
#[test]
fn records_every_committed_entry_across_a_failover() {
    run_simulation(50005398, &RunOptions::default());
}

#[test]
fn repeats_a_run_exactly() {
    let options = RunOptions::default();
    for seed in 0..4 {
        assert_eq!(run_simulation(seed, &options), run_simulation(seed, &options));
    }
}

/// `scripts/check-injected-bugs` takes long, so this reports a patch that a change has outdated.
#[test]
fn applies_every_injected_bug() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let is_outdated = |path: &PathBuf| {
        let mut command = Command::new("patch");
        command.args(["--dry-run", "--forward", "--fuzz=0", "-p1", "-i"]).arg(path);
        !command
            .current_dir(directory.join("../.."))
            .output()
            .expect("`patch` runs")
            .status
            .success()
    };
    let paths =
        fs::read_dir(directory.join("injected-bugs")).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(paths.filter(is_outdated).collect::<Vec<_>>(), [] as [PathBuf; 0]);
}
