//! Runs a scenario on a cluster that it starts on this machine.

mod dedicated_cores;
mod injector;
mod upgrade;
mod usage;

use std::fs::File;
use std::io::BufWriter;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId, Proxies, supports_socket_filters};
use leasehold_os::{list_cores, reserve_cores};
use leasehold_protocol::import::ImportWriter;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{Permission, SigningKey};

use self::dedicated_cores::{CoreAssignment, MIN_GENERATOR_COUNT, Thread};
use self::upgrade::Upgrade;
use crate::audience::divide_spectators;
use crate::clock::{Clock, SECOND};
use crate::memory::prefault_memory;
use crate::plan::{Plan, estimate_shard_count};
use crate::report::Report;
use crate::run::{
    Environment, Run, RunOptions, Signers, format_generator_name, format_spectators_name, lock,
};
use crate::scenario::{Action, Scenario, ScenarioEvent, Target};

const KEY_PREFIX: &str = "bench/";
/// Five voters on one disk import tens of millions of records for minutes.
const START_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(900);
const LOG_LINE_COUNT: usize = 5;

#[derive(Clone, Debug)]
pub struct LocalCluster {
    /// The `leasehold` program.
    pub binary: PathBuf,
    /// The release to which the cluster is upgraded during the run.
    pub next_binary: Option<PathBuf>,
    /// Is kept after the run. The default is a temporary directory.
    pub directory: Option<PathBuf>,
    pub use_tls: bool,
    /// Executor `i` is pinned to core `executor_cores[i]`, if there is one.
    pub executor_cores: Vec<usize>,
    /// Gives no other thread its own core, for a machine that has other load.
    pub shares_cores: bool,
}

pub fn run_on_local_cluster(
    scenario: Scenario,
    local: &LocalCluster,
    options: &RunOptions,
) -> Result<Report> {
    let machine_count = scenario.cluster.machine_count;
    ensure!(
        machine_count == 1,
        "machine_count is {machine_count}: start the machines, and run each shard with --profile"
    );
    ensure!(
        local.next_binary.is_none() || !scenario.has_faults(),
        "--upgrade-to needs a scenario without faults"
    );
    reserve_cores(&local.executor_cores).context("cannot reserve the executors' cores")?;
    let core_count = thread::available_parallelism()?.get() as u32;
    // Each shard adds packets for every node, and the cluster needs most of a large machine.
    let max_count = core_count.div_ceil(3).max(core_count.div_ceil(2).min(4));
    let default_count = estimate_shard_count(&scenario).min(max_count);
    let plan =
        Plan::new(scenario, options.thread_count.unwrap_or(default_count), KEY_PREFIX.to_owned());
    let temporary = tempfile::Builder::new().prefix("leasehold-bench-").tempdir()?;
    let directory = local.directory.as_deref().unwrap_or(temporary.path());
    let is_empty = directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty, and a run needs a new chain", directory.display());
    if options.shows_progress {
        eprintln!("starting the cluster in {}", directory.display());
    }
    let create_upgrade = |next_binary| Upgrade::create(directory, &local.binary, next_binary);
    let upgrade = local.next_binary.as_deref().map(create_upgrade).transpose()?;
    let binary = upgrade.as_ref().map_or(&local.binary, |upgrade| &upgrade.installed_binary);
    let cluster = thread::scope(|scope| {
        scope.spawn(|| prefault_memory(&plan, plan.shard_count));
        start_cluster(&plan, local, binary, directory)
    })?;
    let load_key =
        |name: String| cluster.get_principal_profile(&name)?.load_key()?.context("no key");
    let environment = Environment {
        profile: cluster.get_profile(),
        signers: Signers::create(&plan, load_key)?,
        auditor_key: load_key("admin".to_owned())?,
        executors: cluster.list_executors().map(|node| node.to_string()).collect(),
        shards: 0..plan.shard_count,
        announces_faults: true,
    };
    let run = Run::new(plan, environment, Clock::start_soon(), options)?;
    let result = execute_run(&run, &cluster, local, upgrade.as_ref(), options);
    let (mut partial, exits) = (run.take_partial(), cluster.list_unexpected_exits());
    if let Err(error) = result {
        if exits.is_empty() {
            return Err(error);
        }
        partial.invalidate(format!("{error:#}"));
    }
    for (node, status) in exits {
        let log = cluster.read_log_tail(node, LOG_LINE_COUNT);
        partial.add_failure(format!("{node} exited by itself ({status}): {log}"));
    }
    Ok(Report::new(&run.plan.scenario, partial, &lock(&run.faults)))
}

fn execute_run(
    run: &Run,
    cluster: &Cluster,
    local: &LocalCluster,
    upgrade: Option<&Upgrade>,
    options: &RunOptions,
) -> Result<()> {
    let unpinned_executors: Vec<_> =
        cluster.list_executors().skip(local.executor_cores.len()).collect();
    let assignment =
        assign_cores(run, cluster, &unpinned_executors).filter(|_| !local.shares_cores);
    if let Some(assignment) = &assignment
        && options.shows_progress
    {
        eprintln!("{} threads have a dedicated core", assignment.count_dedicated_cores());
    }
    run.is_injecting.store(true, Ordering::SeqCst);
    let pending_work = run.add_pending_work();
    thread::scope(|scope| {
        let injector = run.spawn_thread(scope, "injector".into(), move || {
            injector::inject_faults(run, cluster, upgrade, pending_work);
            run.is_injecting.store(false, Ordering::SeqCst);
            Ok(())
        });
        let usage = run.spawn_thread(scope, "usage".into(), || {
            usage::sample_usage(run, cluster);
            Ok(())
        });
        let memory = run.spawn_thread(scope, "memory".into(), || {
            usage::sample_ledger_memory(run, cluster);
            Ok(())
        });
        let monitor = run.spawn_thread(scope, "exits".into(), || monitor_exits(run, cluster));
        let affinity = run.spawn_thread(scope, "affinity".into(), || {
            let others = cluster.list_ledgers().chain(cluster.list_relays());
            let nodes: Vec<_> = others.chain(unpinned_executors).collect();
            if let Some(assignment) = assignment {
                assignment.enforce(run, cluster, &nodes);
            }
            Ok(())
        });
        let result = run.execute_shards(options);
        run.join_threads(vec![injector, usage, memory, monitor, affinity]).and(result)
    })
}

fn assign_cores(run: &Run, cluster: &Cluster, executors: &[NodeId]) -> Option<CoreAssignment> {
    let generators = run.environment.shards.clone().map(format_generator_name);
    let spectators = (0..divide_spectators(run).len()).map(format_spectators_name);
    let mut groups = vec![
        generators.chain(spectators).map(Thread::Named).collect(),
        executors.iter().copied().map(Thread::EventLoop).collect(),
    ];
    if select_proxies(&run.plan).client_to_executor {
        groups.push(cluster.list_proxy_thread_names().map(Thread::Named).collect());
    }
    CoreAssignment::new(groups, list_cores())
}

/// Returns each voter's share of the cores that a heavy run does not dedicate, and one for bursts.
/// Voters that each started threads for the whole machine would spend it on context switches.
fn count_ledger_cores(plan: &Plan) -> Option<NonZero<usize>> {
    let executor_count = plan.scenario.cluster.executor_count;
    let generators = (0..plan.shard_count).map(format_generator_name).map(Thread::Named).collect();
    let executors = (0..executor_count).map(NodeId::Executor).map(Thread::EventLoop).collect();
    let assignment = CoreAssignment::new(vec![generators, executors], list_cores())?;
    NonZero::new((list_cores().len() - assignment.count_dedicated_cores()) / VOTER_COUNT + 1)
}

/// Fails as soon as a node exits by itself, because the rest of the run would test another cluster.
fn monitor_exits(run: &Run, cluster: &Cluster) -> Result<()> {
    while run.sleep_until(run.clock.read() + SECOND) {
        if let Some((node, _)) = cluster.list_unexpected_exits().first() {
            bail!("the run ended early, because {node} exited");
        }
    }
    Ok(())
}

fn start_cluster(
    plan: &Plan,
    local: &LocalCluster,
    binary: &Path,
    directory: &Path,
) -> Result<Cluster> {
    let import = directory.join("records.import");
    write_import(plan, directory, &import)
        .with_context(|| format!("cannot write {}", import.display()))?;
    let mut principals = Vec::new();
    Signers::create(plan, |name| {
        principals.push((name, vec![Permission::Write(KEY_PREFIX.to_owned())]));
        Ok(SigningKey::from_seed([0; 32]))
    })?;
    let settings = &plan.scenario.cluster;
    Cluster::start(ClusterOptions {
        executor_count: settings.executor_count,
        executor_host_count: settings.executor_host_count,
        zones: (1..=settings.zone_count).map(|number| format!("zone-{number}")).collect(),
        executor_cores: local.executor_cores.clone(),
        ledger_core_count: (!local.shares_cores).then(|| count_ledger_cores(plan)).flatten(),
        replica_count: settings.replica_count,
        archive_count: settings.archive_count,
        relay_count: settings.relay_count,
        parameters: settings.to_parameters(),
        checkpoint_models: settings.checkpoint_models,
        principals,
        import: Some(import),
        use_tls: local.use_tls,
        ready_timeout: START_TIMEOUT,
        proxies: select_proxies(plan),
        use_socket_filters: needs_socket_filters(plan),
        ..ClusterOptions::new(binary, directory)
    })
}

fn write_import(plan: &Plan, directory: &Path, path: &Path) -> Result<()> {
    std::fs::create_dir_all(directory)?;
    let mut writer = ImportWriter::new(BufWriter::with_capacity(1 << 20, File::create(path)?))?;
    let mut value = Vec::new();
    for record in plan.list_records(0..plan.shard_count) {
        plan.contents.fill_initial_value(record, &mut value);
        writer.write_record(&plan.format_key(record), &value)?;
    }
    // Otherwise the write-back would compete with the ledger's fsyncs during the run.
    Ok(writer.finish()?.get_ref().sync_all()?)
}

fn select_proxies(plan: &Plan) -> Proxies {
    let links = list_cut_links(&plan.scenario);
    Proxies { client_to_executor: links.client_to_executor && !needs_socket_filters(plan), ..links }
}

/// In a heavy run, proxies in front of the executors would take the ledger's cores. Only a proxy
/// can cut one direction, or a relay's links.
fn needs_socket_filters(plan: &Plan) -> bool {
    let needs_proxy = |event: &ScenarioEvent| {
        matches!(event.action, Action::PartitionInbound | Action::PartitionOutbound)
            || event.target == Some(Target::RelayBusiest)
                && (event.action == Action::PartitionClients || event.action.cuts_all_links())
    };
    plan.shard_count as usize >= MIN_GENERATOR_COUNT
        && list_cut_links(&plan.scenario).client_to_executor
        && !plan.scenario.list_fault_sequences().concat().iter().any(needs_proxy)
        && supports_socket_filters()
}

/// A proxy adds latency, so only the links that the scenario cuts get one.
fn list_cut_links(scenario: &Scenario) -> Proxies {
    let events = scenario.list_fault_sequences().concat();
    let ledger = Target::has_ledger_nodes;
    // A relay's links have the same proxies as an executor's.
    let executors = |target: Target| target.has_executors() || target == Target::RelayBusiest;
    let is_cut = |action, has_nodes: fn(Target) -> bool| {
        let mut targets = events
            .iter()
            .filter(|e| e.action == action || e.action.cuts_all_links())
            .filter_map(|e| e.target);
        targets.any(has_nodes)
    };
    Proxies {
        ledger_to_ledger: is_cut(Action::Partition, ledger),
        executor_to_ledger: is_cut(Action::Partition, executors) || is_cut(Action::Isolate, ledger),
        client_to_ledger: is_cut(Action::PartitionClients, ledger),
        client_to_executor: is_cut(Action::PartitionClients, executors),
    }
}

#[test]
fn keeps_the_proxies_of_a_heavy_run_that_isolates_a_relay() {
    let has_proxies = |target| {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/failover.toml");
        let mut scenario = Scenario::load(path.as_ref()).unwrap();
        for event in &mut scenario.events {
            (event.action, event.target) = (Action::Isolate, Some(target));
        }
        let plan = Plan::new(scenario, MIN_GENERATOR_COUNT as u32, KEY_PREFIX.to_owned());
        select_proxies(&plan).client_to_executor
    };
    assert!(has_proxies(Target::RelayBusiest));
    assert_eq!(has_proxies(Target::ExecutorBusiest), !supports_socket_filters());
}
