//! Gives each thread on the path of an acknowledgement its own core, as its own machine would.
//!
//! On a machine that is three quarters busy, Linux queues a thread that wakes behind a running one
//! although other cores are idle. Pinning alone is worse, so all other threads are confined to the
//! remaining cores: see `journal/busy-cores.md`.

use std::collections::HashMap;
use std::{fs, process};

use leasehold_cluster::{Cluster, NodeId};
use leasehold_os::set_affinity;

use crate::clock::SECOND;
use crate::run::Run;

/// A lighter run gains nothing, and may share the machine with runs that would choose the same cores.
pub const MIN_GENERATOR_COUNT: usize = 4;
/// For the ledger nodes, the checkers and the executors' other threads.
const MIN_SHARED_CORE_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Thread {
    /// The thread of this process with that name.
    Named(String),
    /// The main thread of an executor.
    EventLoop(NodeId),
}

#[derive(Debug)]
pub struct CoreAssignment {
    dedicated: HashMap<Thread, usize>,
    shared: Vec<usize>,
}

impl CoreAssignment {
    /// `groups` are in the order of their priority, with the load's threads first. The slowest thread of
    /// a group sets its tail latency, so either all of a group get a core or none.
    pub fn new(groups: Vec<Vec<Thread>>, mut cores: Vec<usize>) -> Option<Self> {
        if groups.first()?.len() < MIN_GENERATOR_COUNT {
            return None;
        }
        let mut dedicated = HashMap::new();
        for group in groups {
            if group.len() + MIN_SHARED_CORE_COUNT <= cores.len() {
                let group_cores = cores.split_off(cores.len() - group.len());
                dedicated.extend(group.into_iter().zip(group_cores));
            }
        }
        (!dedicated.is_empty()).then_some(Self { dedicated, shared: cores })
    }

    pub fn count_dedicated_cores(&self) -> usize {
        self.dedicated.len()
    }

    /// Applies the assignment until the run ends, because nodes restart and start threads.
    pub fn enforce(&self, run: &Run, cluster: &Cluster, nodes: &[NodeId]) {
        loop {
            // The main thread only waits, and then reports the machine's core count.
            for thread_id in list_threads(process::id()).filter(|&id| id != process::id()) {
                let name = fs::read_to_string(format!("/proc/self/task/{thread_id}/comm"));
                self.pin_thread(thread_id, name.ok().map(|it| Thread::Named(it.trim().into())));
            }
            for &node in nodes {
                let Some(pid) = cluster.get_pid(node) else { continue };
                for thread_id in list_threads(pid) {
                    let thread = (thread_id == pid).then_some(Thread::EventLoop(node));
                    self.pin_thread(thread_id, thread);
                }
            }
            if !run.sleep_until(run.clock.read() + SECOND) {
                return;
            }
        }
    }

    fn pin_thread(&self, thread_id: u32, thread: Option<Thread>) {
        let core = thread.and_then(|thread| self.dedicated.get(&thread));
        // An error means that the thread has exited.
        drop(set_affinity(thread_id, core.map_or(&self.shared, std::slice::from_ref)));
    }
}

fn list_threads(pid: u32) -> impl Iterator<Item = u32> {
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn assign_cores(group_sizes: &[usize], core_count: usize) -> Option<CoreAssignment> {
        let create_group = |(group, &size)| {
            (0..size).map(|index| Thread::Named(format!("{group}-{index}"))).collect()
        };
        let groups = group_sizes.iter().enumerate().map(create_group).collect();
        CoreAssignment::new(groups, (0..core_count).collect())
    }

    #[test]
    fn dedicates_distinct_cores_to_the_groups_that_fit_whole() {
        let assignment = assign_cores(&[8, 17, 6], 32).unwrap();
        assert_eq!((assignment.dedicated.len(), assignment.shared.len()), (14, 18));
        assert!(!assignment.dedicated.contains_key(&Thread::Named("1-0".to_owned())));
        let cores: BTreeSet<_> = assignment.dedicated.values().chain(&assignment.shared).collect();
        assert_eq!(cores.len(), 32);
    }

    #[test]
    fn dedicates_nothing_for_a_light_run_or_on_a_small_machine() {
        assert!(assign_cores(&[3, 8], 32).is_none());
        assert!(assign_cores(&[4, 2], 8).is_none());
    }
}
