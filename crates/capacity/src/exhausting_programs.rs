//! Programs that each exhaust one limit. The system tests use them too.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::{Client, Transaction};

const TICK_PERIOD: Duration = Duration::from_millis(10);
const RECORD_BYTES: usize = 64 * 1024;

pub struct Phase {
    pub label: &'static str,
    module: Vec<u8>,
    traps: bool,
    /// The records of `RECORD_BYTES` in each match.
    record_count: usize,
}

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

pub fn list_phases() -> Result<Vec<Phase>> {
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
    let rotation = format!(
        "{} (loop $next (param {}) (i32.load (local.get $index)) (br_if $next (local.get $frame)) return)",
        "(i32.load (local.get $frame)) ".repeat(1000),
        "i32 ".repeat(1000)
    );
    // It traps if an earlier call has left a word in the first page, and then fills that page.
    let search = repeat("(if (i32.load (local.get $index)) (then unreachable))", 4, 1 << 16)
        + "(memory.fill (i32.const 0) (i32.const 1) (i32.const 65536))";
    let grow = format!("(drop (memory.grow (i32.const 111))) {write_pages}");
    [
        ("An endless loop", "", "(loop $next (br $next))", true, 0),
        ("Ticks just within the fuel", "", &repeat("", 1, 110_000), false, 0),
        ("Deep recursion", "(func $f (call $f))", "(call $f)", true, 0),
        ("Growing and writing all memory", "", &grow, false, 0),
        ("25,000 patches in 448 KiB", "", &flip_words, false, 7),
        ("Rotating 1,000 loop parameters", "", &rotation, true, 0),
        ("Searching for leftover memory", "", &search, false, 0),
        ("A slow compilation", &large_functions, "", false, 0),
    ]
    .into_iter()
    .map(|(label, declarations, body, traps, record_count)| {
        Ok(Phase {
            label,
            module: assemble_module(declarations, body, traps)?,
            traps,
            record_count,
        })
    })
    .collect()
}

/// Plays a match of `phase`, calling it as fast as it answers. Fails
/// if one has an unexpected result or the match ends.
pub async fn call_until_stopped(
    client: Client,
    name: String,
    phase: &Phase,
    call_count: &AtomicUsize,
    is_stopped: &AtomicBool,
) -> Result<()> {
    let keys = (0..=phase.record_count).map(|index| format!("{name}/{index}"));
    let values =
        keys.clone().skip(1).fold(Transaction::new(), |t, key| t.put(key, [0; RECORD_BYTES]));
    let hash = client.deploy_program(&phase.module).await?;
    let builder = client.delegate(&name).keys(keys.clone()).transaction(values);
    let game = builder.program(hash, Some(TICK_PERIOD)).await?;
    while !is_stopped.load(Ordering::Relaxed) {
        let code = game.call(&[]).await.err().map(|error| error.get_code());
        ensure!(
            code == phase.traps.then_some("program_trapped"),
            "{}: a call gave {code:?}",
            phase.label
        );
        call_count.fetch_add(1, Ordering::Relaxed);
    }
    game.finish(Transaction::new()).await?;
    Ok(())
}
