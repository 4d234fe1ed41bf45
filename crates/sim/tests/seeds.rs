use leasehold_sim::{run_seeds, run_simulation};

#[test]
fn keeps_every_promise_and_reaches_every_fault() {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let report = run_seeds(0..48, thread_count, 1, false);
    assert_eq!(report.failures, []);
    let unreached_paths = report.list_unreached_paths();
    assert!(!unreached_paths.iter().any(|path| path.starts_with("fault.")), "{unreached_paths:?}");
}

#[test]
fn repeats_a_run_exactly() {
    for seed in 0..4 {
        assert_eq!(run_simulation(seed, false), run_simulation(seed, false));
    }
}
