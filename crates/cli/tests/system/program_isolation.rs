//! What one program can do to the other matches of its executor.
//! `leasehold-capacity program-isolation` limits the p99 ack beside the same programs.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use leasehold_cluster::ClusterOptions;
use leasehold_protocol::Permission;

use crate::exhausting_programs::{call_until_stopped, list_phases};
use crate::support::*;

const MATCHES_PER_PROGRAM: usize = 2;
const MIN_CALL_COUNT: usize = 40;

#[test]
fn keeps_the_data_and_the_lease_beside_programs_that_exhaust_each_limit() {
    let configure = |options: &mut ClusterOptions| {
        options.executor_count = 1;
        options.principals =
            vec![("other".to_owned(), vec![Permission::Write("other/".to_owned())])];
    };
    run_system(configure, async |system| {
        let (lease, phases) = (system.find_lease(EXECUTORS[0]).await?, list_phases()?);
        let counter = wat::parse_str(include_str!("../../../runtime/tests/counter.wat"))?;
        let hash = system.client.deploy_program(&counter).await?;
        let period = Some(Duration::from_millis(20));
        let quiet = system.client.delegate("quiet").keys(["quiet"]).program(hash, period).await?;

        let (call_counts, is_stopped) =
            (Vec::from_iter(phases.iter().map(|_| AtomicUsize::new(0))), AtomicBool::new(false));
        let run_others = try_join_all((0..MATCHES_PER_PROGRAM * phases.len()).map(async |index| {
            let (client, phase) = (system.create_client("other")?, index % phases.len());
            call_until_stopped(
                client,
                format!("other/{index}"),
                &phases[phase],
                &call_counts[phase],
                &is_stopped,
            )
            .await
        }));
        let run_quiet = async {
            let mut input_count = 0;
            while call_counts.iter().any(|count| count.load(Ordering::Relaxed) < MIN_CALL_COUNT) {
                quiet.call(b"x").await?;
                input_count += 1;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            // A checkpoint gets through too.
            quiet.call(b"x").await?.committed().await?;
            is_stopped.store(true, Ordering::Relaxed);
            Ok(input_count + 1)
        };
        let (_, input_count) = tokio::try_join!(run_others, run_quiet)?;

        let state = quiet.read().await?;
        let fields = state.get_value("quiet").unwrap().as_chunks().0;
        let [balance, tick_count, applied_count] =
            [0, 1, 2].map(|index| u64::from_le_bytes(fields[index]));
        assert_eq!(
            (balance, applied_count, state.sequence.0),
            (0, input_count, input_count + tick_count)
        );
        assert!(tick_count > 0);
        assert_eq!(system.find_lease(EXECUTORS[0]).await?.id, lease.id);
        assert_eq!(system.client.get_delegation(quiet.get_number()).await?.end, None);
        Ok(())
    });
}

/// The second executor compiles with bounds checks, so the two run different machine code.
#[cfg(target_os = "linux")]
#[test]
fn gives_the_same_bytes_on_two_executors() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    // Appends the seed, and the sum of the input's first float and the root of its second.
    let text = r#"(module (memory (export "memory") 1)
        (func (export "leasehold_call_v1") (param $frame i32) (local $end i32) (local $input i32)
          (local.set $end (i32.mul (i32.sub (i32.load (local.get $frame)) (i32.const 1)) (i32.const 16)))
          (memory.copy (i32.const 0) (i32.load offset=48 (local.get $frame)) (local.get $end))
          (local.set $input (i32.load offset=40 (local.get $frame)))
          (i64.store (local.get $end) (i64.load offset=8 (local.get $frame)))
          (f64.store offset=8 (local.get $end)
            (f64.add (f64.load (local.get $input)) (f64.sqrt (f64.load offset=8 (local.get $input)))))
          (i32.store offset=48 (local.get $frame) (i32.const 0))
          (i32.store offset=52 (local.get $frame) (i32.add (local.get $end) (i32.const 16)))))"#;
    let floats = [
        1.5,
        -4.0,
        f64::NEG_INFINITY,
        f64::INFINITY,
        f64::from_bits(0xfff0_0000_0000_1234),
        5e-324,
    ];
    let inputs =
        Vec::from_iter(floats.iter().flat_map(|&first| floats.map(|second| [first, second])));
    run_system(keep_defaults, async |system| {
        let pid = Pid::from_raw(system.get_pid(EXECUTORS[1]).unwrap() as i32);
        prlimit(pid, Resource::As, Rlimit { current: Some(64 << 30), maximum: None })?;
        let (hash, mut values) =
            (system.client.deploy_program(&wat::parse_str(text)?).await?, Vec::new());
        for name in EXECUTORS.map(|executor| executor.to_string()) {
            let builder = system.client.delegate(&name).keys([&name]).executor(&name);
            let game = builder.program(hash, None).random_seed(7).await?;
            assert_eq!(system.client.get_delegation(game.get_number()).await?.executor, name);
            for input in &inputs {
                game.call(input.map(f64::to_le_bytes).as_flattened()).await?;
            }
            values.push(game.read().await?.get_value(&name).unwrap().to_vec());
        }
        assert_eq!(values[0], values[1]);
        let results = values[0]
            .as_chunks()
            .0
            .iter()
            .skip(1)
            .step_by(2)
            .map(|&bytes| u64::from_le_bytes(bytes));
        let sums = inputs.iter().map(|[first, second]| first + second.sqrt());
        let expected = sums.map(|sum| if sum.is_nan() { 0x7ff8 << 48 } else { sum.to_bits() });
        assert_eq!(Vec::from_iter(results), Vec::from_iter(expected));
        Ok(())
    });
}
