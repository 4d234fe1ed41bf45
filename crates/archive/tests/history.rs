//! A history answers every query as a list of its blocks does: across expiry, crashes and corruption.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use leasehold_archive::History;
use leasehold_ledger_state::SettledView;
use leasehold_protocol::{
    ChainId, Change, ChangeBlock, ChangeCause, ChangePage, Error, Height, HistoryQuery, Version,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const CHAIN_ID: ChainId = ChainId([1; 8]);
const START_HEIGHT: Height = Height(100);
const PREFIXES: [&str; 7] = ["", "a", "a\0", "a/", "a/1", "é", "z"];

/// The first block is the view at `START_HEIGHT`.
struct Model {
    blocks: Vec<ChangeBlock>,
    keys: Vec<String>,
    random: StdRng,
}

impl Model {
    fn create(directory: &Path, seed: u64) -> Self {
        let mut keys =
            Vec::from_iter(["a", "a\0", "a\0b", "a\u{1}", "é", "\u{10ffff}"].map(String::from));
        keys.extend((0..60).map(|index| format!("a/{index}")));
        keys.sort();
        let mut model = Self { blocks: Vec::new(), keys, random: StdRng::seed_from_u64(seed) };
        model.add_block();
        let records = model.get_view("", START_HEIGHT);
        History::create(directory, (CHAIN_ID, START_HEIGHT), |visit| {
            records.into_iter().try_for_each(visit)
        })
        .unwrap();
        model
    }

    fn add_block(&mut self) -> &ChangeBlock {
        let (height, random) = (START_HEIGHT + self.blocks.len() as u64, &mut self.random);
        let probability = *[0.0, 0.05, 0.9].choose(random).unwrap();
        let changes = self.keys.iter().filter_map(|key| {
            // One key changes often enough that a scan seeks past its entries.
            random.random_bool(if key == "a/1" { 0.9 } else { probability }).then_some(())?;
            let length = *[0, 8, 8, 3000].choose(random).unwrap();
            let value = random.random_bool(0.7).then(|| vec![random.random(); length].into());
            Some(Change {
                key: key.clone(),
                version: value.as_ref().map(|_| Version::Ledger { height, index: 0 }),
                value,
                delegation: None,
                held_credit: random.random_bool(0.1).into(),
                cause: ChangeCause::Write,
                principal: None,
            })
        });
        let changes = changes.collect();
        self.blocks.push(ChangeBlock { height, sealed_unix_ms: height.0 * 400, changes });
        self.blocks.last().unwrap()
    }

    fn get_view(&self, prefix: &str, height: Height) -> Vec<Change> {
        let changes = self.list_changes(Height::ZERO, height, |key| key.starts_with(prefix));
        let latest = BTreeMap::from_iter(
            changes.into_iter().map(|(_, change)| (change.key.clone(), change)),
        );
        let present = latest.into_values().filter(|change| !change.is_removal());
        present.map(|change| Change { cause: ChangeCause::Existing, ..change }).collect()
    }

    fn list_changes(
        &self,
        after: Height,
        last: Height,
        filter: impl Fn(&str) -> bool,
    ) -> Vec<(u64, Change)> {
        let blocks =
            self.blocks.iter().filter(|block| after < block.height && block.height <= last);
        flatten_blocks(blocks.cloned())
            .into_iter()
            .filter(|(_, change)| filter(&change.key))
            .collect()
    }

    fn check_queries(&mut self, history: &History) {
        let (oldest, last) = (history.get_oldest_height(), history.get_last_height());
        let height = Height(self.random.random_range(oldest.0..=last.0));
        let limit = *[1, 7, u32::MAX].choose(&mut self.random).unwrap();
        let prefix = PREFIXES.choose(&mut self.random).unwrap().to_string();
        let key = self.keys.choose(&mut self.random).unwrap().clone();
        let read_pages = |create_query: &dyn Fn(Height, Option<String>) -> HistoryQuery, end| {
            let (mut position, mut changes) = ((height, None), Vec::new());
            loop {
                let page = read_page(history, &create_query(position.0, position.1)).unwrap();
                assert!(page.blocks.iter().all(|block| !block.changes.is_empty()));
                let page_changes = flatten_blocks(page.blocks.into_iter());
                assert!(page_changes.len() <= limit as usize);
                changes.extend(page_changes);
                position = (page.next_height, page.next_key);
                if position == (end, None) {
                    return changes;
                }
            }
        };
        let create_query = |after_height, after_key| HistoryQuery::Changes {
            prefix: prefix.clone(),
            after_height,
            after_key,
            limit,
        };
        let expected = self.list_changes(height, last, |key| key.starts_with(&prefix));
        assert_eq!(read_pages(&create_query, last), expected);

        let create_query =
            |height, _| HistoryQuery::Key { key: key.clone(), after_height: Some(height), limit };
        assert_eq!(
            read_pages(&create_query, last),
            self.list_changes(height, last, |other| other == key)
        );

        let create_query = |height, after_key| HistoryQuery::Records {
            prefix: prefix.clone(),
            height: Some(height),
            after_key,
            limit,
        };
        let records = read_pages(&create_query, height).into_iter().map(|(_, record)| record);
        assert_eq!(Vec::from_iter(records), self.get_view(&prefix, height));

        let view = self.get_view(&prefix, last);
        let keys = Vec::from_iter(view.iter().map(|record| record.key.clone()));
        assert_eq!(history.list_keys(&prefix).unwrap(), keys);
        let expected = self.get_view(&key, last).into_iter().find(|record| record.key == key);
        assert_eq!(
            history.find_record(&key).unwrap().map(|record| record.value),
            expected.map(|record| record.value)
        );
        let gap = HistoryQuery::Key { key, after_height: Some(oldest - 1), limit };
        assert_eq!(read_page(history, &gap), Err(Error::Gap { oldest: oldest.0 }));
    }
}

/// Pairs each change with the time of its block, which identifies the height.
fn flatten_blocks(blocks: impl Iterator<Item = ChangeBlock>) -> Vec<(u64, Change)> {
    let pair = |block: ChangeBlock| {
        block.changes.into_iter().map(move |change| (block.sealed_unix_ms, change))
    };
    blocks.flat_map(pair).collect()
}

fn read_page(history: &History, query: &HistoryQuery) -> Result<ChangePage, Error> {
    history.answer_query(query).unwrap().map(|(_, page)| page)
}

fn store_block(history: &History, block: &ChangeBlock) {
    history.append_block(block).unwrap();
    history.index_block(block).unwrap();
}

fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join("changes")).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[test]
fn answers_as_the_model_while_blocks_expire() {
    for (seed, retained_count, max_bytes) in
        [(0, u64::MAX, u64::MAX), (1, 50, u64::MAX), (2, 500, 200_000)]
    {
        let directory = tempfile::tempdir().unwrap();
        let mut model = Model::create(directory.path(), seed);
        for _ in 0..3 {
            let history = History::open(directory.path(), CHAIN_ID, max_bytes).unwrap();
            for _ in 0..60 {
                store_block(&history, model.add_block());
                history.expire_blocks(retained_count, usize::MAX).unwrap();
                assert!(history.get_byte_count() <= max_bytes);
                model.check_queries(&history);
            }
            let expected =
                history.get_last_height().saturating_sub(retained_count).max(START_HEIGHT);
            assert_eq!(history.get_oldest_height() == expected, max_bytes == u64::MAX);
        }
    }
}

#[test]
fn continues_after_a_crash_that_left_the_index_behind_or_ahead_of_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::create(directory.path(), 3);
    for round in 0..12 {
        let history = History::open(directory.path(), CHAIN_ID, u64::MAX).unwrap();
        (0..10).for_each(|_| model.check_queries(&history));
        let lost_blocks =
            model.blocks.iter().filter(|block| block.height > history.get_last_height());
        lost_blocks.for_each(|block| store_block(&history, block));
        history.expire_blocks(8, usize::MAX).unwrap();
        let synced_bytes = history.get_byte_count();
        (0..4).for_each(|_| store_block(&history, model.add_block()));
        if round % 2 == 0 {
            (0..3).for_each(|_| history.append_block(model.add_block()).unwrap());
        } else {
            let length = model.random.random_range(synced_bytes..history.get_byte_count());
            let segment = fs::File::options().write(true).open(&list_segments(directory.path())[0]);
            segment.unwrap().set_len(length).unwrap();
        }
    }
}

#[test]
fn a_flipped_bit_in_the_log_is_an_error_and_never_a_wrong_page() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::create(directory.path(), 4);
    let history = History::open(directory.path(), CHAIN_ID, u64::MAX).unwrap();
    model.keys.truncate(3);
    (0..8).for_each(|_| store_block(&history, model.add_block()));
    let path = &list_segments(directory.path())[0];
    let (prefix, after_height) = (String::new(), START_HEIGHT);
    let query = HistoryQuery::Changes { prefix, after_height, after_key: None, limit: u32::MAX };
    let original = fs::read(path).unwrap();
    for offset in 0..original.len() {
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        fs::write(path, bytes).unwrap();
        let error = history.answer_query(&query).expect_err("every byte is read and checked");
        assert_eq!(error.kind(), io::ErrorKind::InvalidData, "offset {offset}: {error}");
    }
}

#[test]
fn frees_the_expired_records_of_a_large_view() {
    const KEY_COUNT: usize = 6400;
    let directory = tempfile::tempdir().unwrap();
    let create_change = |key: String, byte_count: Option<usize>| Change {
        key,
        value: byte_count.map(|byte_count| vec![1; byte_count].into()),
        version: byte_count.map(|_| Version::Ledger { height: START_HEIGHT, index: 0 }),
        delegation: None,
        held_credit: 0,
        cause: ChangeCause::Write,
        principal: None,
    };
    let keys = (0..KEY_COUNT).map(|index| format!("a/{index:04}"));
    History::create(directory.path(), (CHAIN_ID, START_HEIGHT), |visit| {
        keys.clone().try_for_each(|key| visit(create_change(key, Some(64_000))))
    })
    .unwrap();
    let history = History::open(directory.path(), CHAIN_ID, 8 << 20).unwrap();
    let add_block = |changes| {
        let height = history.get_last_height() + 1;
        store_block(&history, &ChangeBlock { height, sealed_unix_ms: 0, changes });
        history.expire_blocks(0, usize::MAX).unwrap();
    };
    add_block(keys.clone().skip(10).map(|key| create_change(key, None)).collect());
    // Later changes make the index write its memtables, and drop its replaced tables.
    let start_time = Instant::now();
    while History::count_stored_bytes(directory.path()) > 300_000_000 {
        assert!(start_time.elapsed() < Duration::from_secs(120), "the removed records remain");
        add_block(vec![create_change("z".to_owned(), Some(1 << 20))]);
        std::thread::sleep(Duration::from_millis(30));
    }
    drop(history);
    let history = History::open(directory.path(), CHAIN_ID, 8 << 20).unwrap();
    assert_eq!(history.list_keys("a/").unwrap(), Vec::from_iter(keys.take(10)));
}

#[test]
fn an_index_that_lacks_its_older_journal_is_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::create(directory.path(), 6);
    let open_history = || History::open(directory.path(), CHAIN_ID, u64::MAX);
    let path = directory.path().join("index/0.jnl");
    let [older_bytes, _] = [(); 2].map(|()| {
        store_block(&open_history().unwrap(), model.add_block());
        // An open cuts the journal after its last batch.
        drop(open_history().unwrap());
        fs::metadata(&path).unwrap().len() as usize
    });
    fs::write(&path, &fs::read(&path).unwrap()[older_bytes..]).unwrap();
    let error = open_history().err().unwrap();
    assert!(error.to_string().contains("has lost a journal"), "{error}");
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

#[test]
fn refuses_the_history_of_another_chain() {
    let directory = tempfile::tempdir().unwrap();
    Model::create(directory.path(), 5);
    let error = History::open(directory.path(), ChainId([2; 8]), u64::MAX).err().unwrap();
    assert!(error.to_string().contains("is of chain 0101010101010101"), "{error}");
}
