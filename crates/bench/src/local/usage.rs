//! Samples the CPU time, memory and disk use of the local cluster's processes from outside.

use std::path::Path;
use std::time::Duration;

use leasehold_cluster::{Cluster, NodeId, ResourceUsage};
use leasehold_protocol::limits::VOTER_COUNT;
use rustix::time::{ClockId, clock_gettime};

use crate::clock::{SECOND, to_seconds};
use crate::memory::read_size_field;
use crate::report::ProcessUsage;
use crate::run::{Run, lock};

pub fn sample_usage(run: &Run, cluster: &Cluster) {
    let (window, nodes) = (&run.plan.timeline.window, cluster.list_nodes());
    let times = window.clone().step_by(run.plan.timeline.bucket_nanos as usize).chain([window.end]);
    let names = nodes.iter().map(|node| node.name.clone()).chain(["bench".to_owned()]);
    let mut processes: Vec<_> =
        names.map(|name| ProcessUsage { name, ..ProcessUsage::default() }).collect();
    let (mut first, mut executor_cpu) = (None, Vec::new());
    for time in times.take_while(|&time| run.sleep_until(time)) {
        let now = run.clock.read();
        let node_usages = nodes.iter().map(|node| cluster.get_usage(node.id));
        let usages: Vec<_> = node_usages.chain([read_own_usage()]).collect();
        let executors =
            nodes.iter().zip(&usages).filter(|(node, _)| matches!(node.id, NodeId::Executor(_)));
        executor_cpu.push((now, executors.map(|(_, usage)| usage.cpu_time.as_secs_f64()).sum()));
        let (start, first_usages) = first.get_or_insert_with(|| (now, usages.clone()));
        let minute = ((time - window.start).saturating_sub(1) / (60 * SECOND)) as usize;
        for ((process, usage), first_usage) in processes.iter_mut().zip(usages).zip(first_usages) {
            let cpu_time = usage.cpu_time.saturating_sub(first_usage.cpu_time);
            process.cpu_cores = cpu_time.as_secs_f64() / to_seconds((now - *start).max(1));
            let written_bytes = usage.written_bytes.saturating_sub(first_usage.written_bytes);
            process.written_bytes_per_s = written_bytes as f64 / to_seconds((now - *start).max(1));
            process.peak_memory_bytes = usage.peak_memory_bytes;
            record_maximum(&mut process.memory_bytes_by_minute, minute, usage.memory_bytes);
        }
        for (process, node) in processes.iter_mut().zip(nodes.iter()) {
            if let Some(directory) = &node.data_dir {
                record_maximum(
                    &mut process.disk_bytes_by_minute,
                    minute,
                    sum_file_sizes(directory),
                );
            }
        }
    }
    let mut partial = lock(&run.partial);
    (partial.processes, partial.executor_cpu) = (processes, executor_cpu);
}

/// Records the greatest anonymous memory of a voter, also during the warm-up and the final reads.
pub fn sample_ledger_memory(run: &Run, cluster: &Cluster) {
    let mut max_bytes = 0;
    while run.sleep_until(run.clock.read() + SECOND / 4) {
        let usages = cluster.list_ledgers().take(VOTER_COUNT).map(|node| cluster.get_usage(node));
        max_bytes = usages.map(|usage| usage.anonymous_bytes).fold(max_bytes, u64::max);
    }
    lock(&run.partial).ledger_memory_bytes = Some(max_bytes);
}

fn read_own_usage() -> ResourceUsage {
    let read_size = |name| read_size_field("/proc/self/status", name).unwrap_or(0);
    ResourceUsage {
        cpu_time: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default(),
        peak_memory_bytes: read_size("VmHWM:"),
        memory_bytes: read_size("VmRSS:"),
        ..ResourceUsage::default()
    }
}

/// The node or a fault may remove a file at any moment, and it then counts as empty.
fn sum_file_sizes(directory: &Path) -> u64 {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let count_bytes = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => sum_file_sizes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    entries.map(count_bytes).sum()
}

fn record_maximum(maximums: &mut Vec<u64>, index: usize, value: u64) {
    maximums.resize(maximums.len().max(index + 1), 0);
    maximums[index] = maximums[index].max(value);
}
