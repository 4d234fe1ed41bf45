//! Compares how long writes pause when a primary is killed or goes silent, with Valkey Cluster.

use std::fmt::Write;

use anyhow::{Context, Result, ensure};

use crate::probe::ProbeOptions;
use crate::valkey_cluster::{Signal, ValkeyCluster};

/// Not a multiple of the block time, so that the faults fall on all phases of a block.
const FAULT_INTERVAL_S: f64 = 6.15;

pub fn compare_failovers(options: &ProbeOptions, fault_count: usize) -> Result<()> {
    println!("| System | Fault | Pause of each fault (s) | Median | Acknowledged writes lost |");
    println!("|---|---|---|---|---|");
    for (action, signal) in [("kill", Signal::KILL), ("pause", Signal::STOP)] {
        print_row("Leasehold", action, measure_leasehold(options, action, fault_count)?);
        let measure = |_| ValkeyCluster::start(&options.valkey)?.measure_failover(signal);
        print_row("Valkey Cluster", action, (0..fault_count).map(measure).collect::<Result<_>>()?);
    }
    Ok(())
}

/// Returns for each fault the longest pause of any match, and the lost ticks.
fn measure_leasehold(
    options: &ProbeOptions,
    action: &str,
    fault_count: usize,
) -> Result<Vec<(f64, u64)>> {
    let mut scenario = format!(
        "name = 'compare-failover'\nseed = 1\nwarmup_s = 8\nduration_s = {}\ndrain_s = 15\n\
         [cluster]\nexecutor_count = 6\n\
         [[match_group]]\ncount = 1000\nupdate_offset = 'fixed'\nstandby = true\n",
        fault_count as f64 * FAULT_INTERVAL_S
    );
    for index in 0..fault_count {
        let at_s = 1.0 + index as f64 * FAULT_INTERVAL_S;
        writeln!(scenario, "[[event]]\nat_s = {at_s}\naction = '{action}'")?;
        writeln!(scenario, "target = 'executor_busiest'\nduration_s = 2")?;
    }
    let report = options.run_bench(&scenario, &[])?;
    ensure!(report["measured"]["violations"] == 0.0, "{}", report["details"]["violations"]);
    if report["valid"] != true {
        eprintln!("the run of Leasehold is invalid: {}", report["invalid_reasons"]);
    }
    let faults = report["details"]["faults"].as_array().context("the report has no faults")?;
    ensure!(faults.len() == fault_count, "{} of {fault_count} faults took effect", faults.len());
    let effects = faults.iter().map(|fault| &fault["effects"]);
    effects
        .map(|it| it["pause"]["max_s"].as_f64().zip(it["lost_ticks"].as_u64()))
        .collect::<Option<_>>()
        .context("a fault has no measured pause")
}

fn print_row(system: &str, action: &str, mut faults: Vec<(f64, u64)>) {
    faults.sort_by(|a, b| a.0.total_cmp(&b.0));
    let pauses: Vec<_> = faults.iter().map(|fault| format!("{:.2}", fault.0)).collect();
    let (median, lost_count) =
        (&pauses[pauses.len() / 2], faults.iter().map(|it| it.1).sum::<u64>());
    println!("| {system} | {action} | {} | {median} | {lost_count} |", pauses.join(", "));
}
