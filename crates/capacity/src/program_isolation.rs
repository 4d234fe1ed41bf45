//! Times a quiet match while another owner's programs on its executor exhaust each limit.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold_client::{Client, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions};
use leasehold_protocol::Permission;

use crate::isolation::Participant;

const MATCH_COUNT: usize = 8;
const TICK_PERIOD: Duration = Duration::from_millis(10);
const RECORD_BYTES: usize = 64 * 1024;

/// Returns a module that runs `body` for each input and each tick. With `traps`, a tick returns
/// at once, since ticks that trap would end the match.
fn assemble_module(declarations: &str, body: &str, traps: bool) -> Result<Vec<u8>> {
    Ok(wat::parse_str(format!(
        r#"(module (memory (export "memory") 1) {declarations}
            (func (export "leasehold_call_v1") (param $frame i32) (local $index i32)
              (br_if 0 (i32.and (i32.const {}) (i32.eq (i32.load offset=32 (local.get $frame)) (i32.const -1))))
              {body}))"#,
        u8::from(traps)
    ))?)
}

/// Returns each phase's name, its module, and the records of 64 KiB of each match.
fn list_phases() -> Result<Vec<(&'static str, Vec<u8>, usize)>> {
    let repeat = |body: &str, step: usize, end: usize| {
        format!(
            "(loop $next {body} (br_if $next (i32.lt_u
               (local.tee $index (i32.add (local.get $index) (i32.const {step}))) (i32.const {end}))))"
        )
    };
    let write_pages = repeat("(i32.store (local.get $index) (i32.const 1))", 256, 7 << 20);
    let flip_words = repeat(
        "(i64.store offset=0x700100 (local.get $index) (i64.load (local.get $frame)))",
        16,
        400_000,
    );
    let stores =
        "(block (br_if 0 (local.get 0)) (f32.store (local.get 0) (f32.load (local.get 0))))";
    let large_functions = format!("(func (param i32) {})", stores.repeat(7000)).repeat(4);
    Ok(vec![
        ("An endless loop", assemble_module("", "(loop $next (br $next))", true)?, 0),
        ("Ticks just within the fuel", assemble_module("", &repeat("", 1, 110_000), false)?, 0),
        ("Deep recursion", assemble_module("(func $f (call $f))", "(call $f)", true)?, 0),
        (
            "Growing and writing all memory",
            assemble_module(
                "",
                &format!("(drop (memory.grow (i32.const 111))) {write_pages}"),
                false,
            )?,
            0,
        ),
        ("25,000 patches in 448 KiB", assemble_module("", &flip_words, false)?, 7),
        ("A slow compilation", assemble_module(&large_functions, "", false)?, 0),
    ])
}

/// Returns the number of answered calls.
async fn call_until_stopped(
    client: Client,
    name: String,
    (module, record_count): (&[u8], usize),
    [is_started, is_stopped]: &[AtomicBool; 2],
) -> Result<usize> {
    let keys = (0..=record_count).map(|index| format!("{name}/{index}"));
    let values =
        keys.clone().skip(1).fold(Transaction::new(), |t, key| t.put(key, [0; RECORD_BYTES]));
    let hash = client.deploy_program(module).await?;
    let builder = client.delegate(&name).keys(keys.clone()).transaction(values);
    let game = builder.program(hash, Some(TICK_PERIOD)).await?;
    is_started.store(true, Ordering::Relaxed);
    let mut call_count = 0;
    while !is_stopped.load(Ordering::Relaxed) {
        // A trap is an answer too.
        _ = game.call(&[]).await;
        call_count += 1;
    }
    game.finish(Transaction::new()).await?;
    Ok(call_count)
}

pub fn measure_isolation(binary: &Path, core: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = &Cluster::start(ClusterOptions {
        executor_count: 1,
        executor_cores: vec![core],
        principals: vec![("other".to_owned(), vec![Permission::Write("other/".to_owned())])],
        ..ClusterOptions::new(binary, directory.path())
    })?;
    let quiet = Participant::start_match(cluster, "quiet")?;
    let print_row = |label: &str, call_count: usize, latencies: Vec<f64>| {
        let [p50, p99, worst] =
            [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
        println!("| {label} | {call_count} | {p50:.2} | {p99:.2} | {worst:.2} |");
    };
    println!(
        "| The other owner's {MATCH_COUNT} matches | Their calls | Quiet match: p50 ms | p99 ms | Worst ms |"
    );
    println!("|---|---|---|---|---|");
    print_row("None", 0, quiet.measure_latencies()?);
    let profile = cluster.get_principal_profile("other")?;
    for (phase, (label, module, record_count)) in list_phases()?.into_iter().enumerate() {
        let flags = [false; 2].map(AtomicBool::new);
        let run_matches = async {
            let clients =
                (0..MATCH_COUNT).map(|_| Client::new(&profile)).collect::<Result<Vec<_>, _>>()?;
            let matches = clients.into_iter().enumerate().map(|(index, client)| {
                call_until_stopped(
                    client,
                    format!("other/{phase}/{index}"),
                    (&module, record_count),
                    &flags,
                )
            });
            anyhow::Ok(try_join_all(matches).await?.iter().sum())
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::scope(|scope| {
            let sender = scope.spawn(|| runtime.block_on(run_matches));
            while !flags[0].load(Ordering::Relaxed) && !sender.is_finished() {
                std::thread::sleep(TICK_PERIOD);
            }
            let latencies = quiet.measure_latencies();
            flags[1].store(true, Ordering::Relaxed);
            print_row(label, sender.join().expect("no panic")?, latencies?);
            anyhow::Ok(())
        })?;
    }
    Ok(())
}
