//! Times the checks of owned prefixes: `cargo bench -p leasehold-ledger-state --bench prefixes`.

#[allow(dead_code, unused_imports, unused_macros)]
#[path = "../tests/state_machine/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use fixture::*;

const PREFIXES_PER_DELEGATION: usize = 10;
const DELEGATIONS_PER_BLOCK: usize = 500;
const SAMPLE_COUNT: usize = 500;

fn create_prefix_delegate(name: &str, prefixes: impl Iterator<Item = String>) -> Body {
    let prefixes = KeyList::new(prefixes).unwrap();
    Body::Delegate(Delegate { prefixes, ..create_delegate(name, &[] as &[&str]) })
}

/// Returns a ledger whose delegations own `m/0/`, `m/1/` and so on.
fn create_ledger(prefix_count: usize) -> Ledger {
    let mut ledger = Ledger::new();
    ledger.submit(EXECUTOR, create_register("executor", 100_000)).unwrap();
    let firsts: Vec<_> = (0..prefix_count).step_by(PREFIXES_PER_DELEGATION).collect();
    for chunk in firsts.chunks(DELEGATIONS_PER_BLOCK) {
        let mut requests = vec![(EXECUTOR, ledger.create_commit(LeaseId(1), vec![]))];
        requests.extend(chunk.iter().map(|&first| {
            let indexes = first..first + PREFIXES_PER_DELEGATION;
            let prefixes = indexes.map(|index| format!("m/{index}/"));
            (OWNER, create_prefix_delegate(&first.to_string(), prefixes))
        }));
        assert!(ledger.submit_all(requests).iter().all(Result::is_ok));
    }
    ledger
}

/// Returns the median time of a transaction. `create_body` gets a sample and a prefix number.
fn measure_median(
    (ledger, prefix_count): (&mut Ledger, usize),
    is_accepted: bool,
    create_body: fn(usize, usize) -> Body,
) -> Duration {
    let create = |sample| {
        ledger.create_transaction(OWNER, create_body(sample, sample * 7919 % prefix_count))
    };
    let transactions: Vec<_> = (0..SAMPLE_COUNT).map(create).collect();
    let mut block = ledger.state.begin_block();
    let measure = |transaction| {
        let start = Instant::now();
        let result = block.apply_transaction(transaction);
        let duration = start.elapsed();
        assert_eq!(result.is_ok_and(|receipt| receipt.result.is_ok()), is_accepted);
        duration
    };
    let mut times: Vec<_> = transactions.iter().map(measure).collect();
    times.sort();
    times[SAMPLE_COUNT / 2]
}

fn main() {
    type Case = (&'static str, bool, fn(usize, usize) -> Body);
    let cases: [Case; 4] = [
        ("write under a prefix", false, |_, index| create_put(&format!("m/{index}/key"), "")),
        ("write beside a prefix", true, |_, index| create_put(&format!("m/{index}-key"), "")),
        ("nested prefix", false, |sample, index| {
            create_prefix_delegate(&format!("new/{sample}"), [format!("m/{index}/a/")].into_iter())
        }),
        ("free prefix", true, |sample, index| {
            let prefix = format!("m/{index}-{sample}/");
            create_prefix_delegate(&format!("new/{sample}"), [prefix].into_iter())
        }),
    ];
    for prefix_count in [100, 100_000] {
        let mut ledger = create_ledger(prefix_count);
        for (label, is_accepted, create_body) in cases {
            let median = measure_median((&mut ledger, prefix_count), is_accepted, create_body);
            println!("{prefix_count} prefixes, {label}: {median:.2?}");
        }
    }
}
