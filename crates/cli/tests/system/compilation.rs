//! The child processes in which executors compile programs.
#![cfg(target_os = "linux")]

use anyhow::Result;
use leasehold_client::{Client, Delegation, Transaction};
use leasehold_cluster::ClusterOptions;
use leasehold_protocol::{Continuation, EndReason, Permission};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};

use crate::support::*;

fn assemble_module(declarations: &str) -> Vec<u8> {
    let text = format!(
        r#"(module (memory (export "memory") 1) {declarations} (func (export "leasehold_call_v1") (param i32)))"#
    );
    wat::parse_str(text).unwrap()
}

/// Takes about a second to compile. Each `variant` has its own hash.
fn assemble_slow_module(variant: usize) -> Vec<u8> {
    let store =
        "(block (br_if 0 (local.get 0)) (f32.store (local.get 0) (f32.load (local.get 0))))";
    let function = format!("(func (param i32) {})", store.repeat(500));
    assemble_module(&format!("(global i32 (i32.const {variant})) {}", function.repeat(40)))
}

fn use_one_executor(options: &mut ClusterOptions) {
    options.executor_count = 1;
}

async fn start_match(client: &Client, name: &str, module: &[u8]) -> Result<Delegation> {
    let hash = client.deploy_program(module).await?;
    Ok(client.delegate(name).keys([name]).program(hash, None).standby(true).await?)
}

fn get_executor_pid(system: &System) -> Pid {
    Pid::from_raw(system.get_pid(EXECUTORS[0]).unwrap() as i32).unwrap()
}

fn list_compilers(system: &System) -> Vec<Pid> {
    let parent_line = format!("\nPPid:\t{}\n", get_executor_pid(system).as_raw_nonzero());
    let processes = std::fs::read_dir("/proc").unwrap().filter_map(|entry| {
        let pid = Pid::from_raw(entry.ok()?.file_name().to_str()?.parse().ok()?)?;
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).ok()?;
        // Before it has a second thread, it may not have left its parent's address space yet.
        (status.contains(&parent_line) && status.contains("\nThreads:\t2\n")).then_some(pid)
    });
    processes.collect()
}

/// Starts a match of a slow module, and sends `signal` to its compiler.
async fn signal_compiler(
    system: &System,
    variant: usize,
    signal: Signal,
) -> Result<(Delegation, Pid)> {
    let (earlier, name, module) =
        (list_compilers(system), format!("slow/{variant}"), assemble_slow_module(variant));
    let find_compiler =
        async || Ok(list_compilers(system).into_iter().find(|pid| !earlier.contains(pid)));
    let send_signal = async {
        let pid = wait_until("a compiler", find_compiler).await?;
        Ok(kill_process(pid, signal).map(|()| pid)?)
    };
    tokio::try_join!(start_match(&system.client, &name, &module), send_signal)
}

async fn assert_program_failed(system: &System, game: &Delegation, expected: &str) -> Result<()> {
    let (info, end) = system.wait_for_end(game.get_number()).await?;
    assert_eq!((end.reason, end.continuation), (EndReason::ProgramFailed, Continuation::Resumable));
    let message = info.program_error.unwrap();
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    Ok(())
}

#[test]
fn fails_only_the_program_whose_compilation_needs_gigabytes() {
    run_system(keep_defaults, async |system| {
        let bystander = start_match(&system.client, "bystander", &assemble_module("")).await?;
        bystander.call(b"").await?;
        // Each loop's header has a parameter for each local.
        let reads: String = (1..=1000).map(|index| format!("(drop (local.get {index}))")).collect();
        let loops = "(loop (br_if 0 (local.get 0)))".repeat(17_000);
        let function =
            format!("(func (param i32) (local {}) {loops} {reads})", "i32 ".repeat(1000));
        let game = start_match(&system.client, "large", &assemble_module(&function)).await?;
        assert_program_failed(system, &game, "more than 512 MiB of memory: split its").await?;
        bystander.call(b"").await?;
        assert_eq!(system.client.get_delegation(bystander.get_number()).await?.end, None);
        Ok(())
    });
}

#[test]
fn blames_the_program_for_a_crash_or_a_timeout_but_not_for_a_kill() {
    run_system(use_one_executor, async |system| {
        let (crashed, _) = signal_compiler(system, 0, Signal::ABORT).await?;
        assert_program_failed(system, &crashed, "crashes the compiler").await?;
        let (expired, _) = signal_compiler(system, 1, Signal::XCPU).await?;
        assert_program_failed(system, &expired, "more than 20 s of CPU time").await?;
        let (killed, _) = signal_compiler(system, 2, Signal::KILL).await?;
        killed.call(b"").await?;
        Ok(())
    });
}

#[test]
fn compiles_for_another_owner_while_one_occupies_every_slot() {
    let configure = |options: &mut ClusterOptions| {
        use_one_executor(options);
        options.principals =
            vec![("other".to_owned(), vec![Permission::Write("other".to_owned())])];
    };
    run_system(configure, async |system| {
        let slot_count = 1 + (usize::from(std::thread::available_parallelism()?) / 2).min(7);
        let mut games = Vec::new();
        for variant in 0..slot_count {
            games.push(signal_compiler(system, variant, Signal::STOP).await?);
        }
        let queued = start_match(&system.client, "queued", &assemble_module("")).await?;
        let client = system.create_client("other")?;
        start_match(&client, "other", &assemble_module("")).await?.call(b"").await?;
        assert_eq!(list_compilers(system).len(), slot_count);

        let (game, pid) = games.pop().unwrap();
        let limits = std::fs::read_to_string(format!("/proc/{}/limits", pid.as_raw_nonzero()))?;
        assert!(
            limits.split_whitespace().collect::<String>().contains("Maxcputime20unlimited"),
            "{limits}"
        );
        kill_process(pid, Signal::CONT)?;
        game.call(b"").await?;
        queued.call(b"").await?;
        Ok(())
    });
}

#[test]
fn ends_the_compilation_of_a_match_that_has_finished() {
    run_system(use_one_executor, async |system| {
        let (game, _) = signal_compiler(system, 0, Signal::STOP).await?;
        game.finish(Transaction::new()).await?;
        wait_until("the compiler to end", async || {
            Ok(list_compilers(system).is_empty().then_some(()))
        })
        .await
    });
}

#[test]
fn runs_programs_in_a_limited_address_space() {
    run_system(use_one_executor, async |system| {
        let limit = Rlimit { current: Some(8 << 30), maximum: None };
        prlimit(Some(get_executor_pid(system)), Resource::As, limit)?;
        for variant in 0..3 {
            let module = assemble_module(&"(func)".repeat(variant));
            start_match(&system.client, &format!("m/{variant}"), &module).await?.call(b"").await?;
        }
        Ok(())
    });
}
