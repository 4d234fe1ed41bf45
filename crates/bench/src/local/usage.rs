//! Samples the CPU time and memory of the local cluster's processes from outside.

use leasehold_cluster::{Cluster, NodeId};
use rustix::time::{ClockId, clock_gettime};

use crate::clock::to_seconds;
use crate::memory::read_size_field;
use crate::report::ProcessUsage;
use crate::run::{Run, lock};

pub fn sample_usage(run: &Run, cluster: &Cluster) {
    let (window, nodes) = (&run.plan.timeline.window, cluster.list_nodes());
    let times = window.clone().step_by(run.plan.timeline.bucket_nanos as usize).chain([window.end]);
    let (mut first, mut last, mut executor_cpu) = (None, None, Vec::new());
    for _ in times.take_while(|&time| run.sleep_until(time)) {
        let now = run.clock.read();
        let mut cpu_s: Vec<_> =
            nodes.iter().map(|node| cluster.get_usage(node.id).cpu_time.as_secs_f64()).collect();
        let executors =
            nodes.iter().zip(&cpu_s).filter(|(node, _)| matches!(node.id, NodeId::Executor(_)));
        executor_cpu.push((now, executors.map(|(_, cpu_s)| cpu_s).sum()));
        let own_time = clock_gettime(ClockId::ProcessCPUTime);
        cpu_s.push(own_time.tv_sec as f64 + own_time.tv_nsec as f64 / 1e9);
        first.get_or_insert_with(|| (now, cpu_s.clone()));
        last = Some((now, cpu_s));
    }
    let (Some((start, before)), Some((end, after))) = (first, last) else { return };
    let memory =
        nodes.iter().map(|node| (node.name.clone(), cluster.get_usage(node.id).peak_memory_bytes));
    let processes = memory
        .chain([("bench".to_owned(), read_size_field("/proc/self/status", "VmHWM:").unwrap_or(0))]);
    let processes: Vec<_> = (0..)
        .zip(processes)
        .map(|(index, (name, peak_memory_bytes)): (usize, _)| {
            let cpu_cores = (after[index] - before[index]) / to_seconds((end - start).max(1));
            ProcessUsage { name, cpu_cores, peak_memory_bytes }
        })
        .collect();
    let mut partial = lock(&run.partial);
    (partial.processes, partial.executor_cpu) = (processes, executor_cpu);
}
