//! Measures a history on one thread: `measure_history DIRECTORY CHANGE_COUNT KEY_COUNT KEY_BYTES VALUE_BYTES`.
//!
//! Each block changes 2,000 scattered records. A few keys are far busier than the rest.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Instant;

use leasehold_archive::History;
use leasehold_protocol::{
    ChainId, Change, ChangeBlock, ChangeCause, ChangePage, Height, HistoryQuery, PrincipalId,
    Version,
};

const BLOCK_CHANGES: u64 = 2000;
const SAMPLE_COUNT: usize = 10_000;

fn format_key(index: u64, key_bytes: usize) -> String {
    format!("{index:0key_bytes$}")
}

/// One draw in ten is log-uniform, which is a Zipf distribution with exponent 1.
fn draw_index(key_count: u64) -> u64 {
    match rand::random_bool(0.1) {
        true => (key_count as f64).powf(rand::random()) as u64 - 1,
        false => rand::random_range(0..key_count),
    }
}

fn create_change(index: u64, height: Height, [key_bytes, value_bytes]: [usize; 2]) -> Change {
    Change {
        key: format_key(index, key_bytes),
        value: Some(vec![index as u8; value_bytes].into()),
        version: Some(Version::Ledger { height, index: 0 }),
        delegation: None,
        held_credit: 0,
        cause: ChangeCause::Write,
        principal: Some(PrincipalId(1)),
    }
}

fn count_changes(page: &ChangePage) -> u64 {
    page.blocks.iter().map(|block| block.changes.len() as u64).sum()
}

fn print_rate(subject: &str, count: u64, start_time: Instant) {
    println!("{subject}: {:.0} per second", count as f64 / start_time.elapsed().as_secs_f64());
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [directory, change_count, key_count, key_bytes, value_bytes] = &arguments[..] else {
        return Err("expected DIRECTORY CHANGE_COUNT KEY_COUNT KEY_BYTES VALUE_BYTES".into());
    };
    let (directory, chain_id) = (PathBuf::from(directory), ChainId([0; 8]));
    let (change_count, key_count): (u64, u64) = (change_count.parse()?, key_count.parse()?);
    let sizes = [key_bytes.parse()?, value_bytes.parse()?];

    let start_time = Instant::now();
    History::create(&directory, (chain_id, Height::ZERO), |visit| {
        (0..key_count).try_for_each(|index| visit(create_change(index, Height::ZERO, sizes)))
    })?;
    print_rate("records of the first view", key_count, start_time);
    let history = History::open(&directory, chain_id, u64::MAX)?;
    let read_page = |query| history.answer_query(&query).map(|answer| answer.map(|(_, page)| page));

    let (start_time, last_height) = (Instant::now(), Height(change_count / BLOCK_CHANGES));
    for height in Height(1).iterate_through(last_height) {
        let mut indexes = BTreeSet::new();
        while (indexes.len() as u64) < BLOCK_CHANGES.min(key_count / 2) {
            indexes.insert(draw_index(key_count));
        }
        let changes =
            indexes.into_iter().map(|index| create_change(index, height, sizes)).collect();
        let block = ChangeBlock { height, sealed_unix_ms: 1 << 40, changes };
        history.append_block(&block)?;
        history.index_block(&block)?;
    }
    print_rate("stored changes", change_count, start_time);

    let mut durations = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        let (key, start_time) = (format_key(draw_index(key_count), sizes[0]), Instant::now());
        read_page(HistoryQuery::Key { key, after_height: None, limit: 1000 })??;
        durations.push(start_time.elapsed());
    }
    durations.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| durations[SAMPLE_COUNT * percent / 100]);
    println!("a key's history: median {median:?}, p99 {p99:?}");

    let (start_time, mut position, mut read_count) = (Instant::now(), (Height::ZERO, None), 0);
    while position.0 < last_height {
        let (prefix, (after_height, after_key)) = (String::new(), position);
        let page =
            read_page(HistoryQuery::Changes { prefix, after_height, after_key, limit: u32::MAX })??;
        read_count += count_changes(&page);
        position = (page.next_height, page.next_key);
    }
    print_rate("changes by height", read_count, start_time);

    let (start_time, mut after_key, mut read_count) = (Instant::now(), None, 0);
    while read_count == 0 || after_key.is_some() {
        let (prefix, height) = (String::new(), Some(last_height));
        let page =
            read_page(HistoryQuery::Records { prefix, height, after_key, limit: u32::MAX })??;
        read_count += count_changes(&page);
        after_key = page.next_key;
    }
    print_rate("records of the view", read_count, start_time);

    let (start_time, expired_count) = (Instant::now(), last_height.0.min(1000));
    history.expire_blocks(last_height.0 - expired_count, usize::MAX)?;
    print_rate("expired changes", expired_count * BLOCK_CHANGES, start_time);
    Ok(())
}
