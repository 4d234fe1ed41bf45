//! Checks a consumer of the feed of changes (P8). It keeps hashes, so that millions of records fit.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::{ViolationKind, Violations};

/// A record in a change or in a read of the ledger.
#[derive(Clone, Copy, Debug)]
pub struct RecordDigest<K> {
    pub key: K,
    /// `None` if the record is absent or private.
    contents: Option<u64>,
    is_locked: bool,
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

impl<K> RecordDigest<K> {
    pub fn new(
        key: K,
        value: Option<&[u8]>,
        version: Option<impl Hash>,
        lock: Option<u64>,
        held_credit: u64,
    ) -> Self {
        let is_listed = value.is_some() || held_credit > 0;
        let contents = is_listed.then(|| compute_hash((value, version, lock, held_credit)));
        Self { key, contents, is_locked: lock.is_some() }
    }

    /// For a source that may omit the lock of an absent record.
    pub fn lock_if_absent(self) -> Self {
        Self { is_locked: self.is_locked || self.contents.is_none(), ..self }
    }

    pub fn is_locked(&self) -> bool {
        self.is_locked
    }
}

/// Identifies a set of records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ViewDigest {
    pub record_count: u64,
    sum: u64,
}

impl ViewDigest {
    pub fn add_record(&mut self, record: &RecordDigest<impl AsRef<str>>) {
        self.replace_entry(compute_hash(record.key.as_ref()), None, record.contents);
    }

    fn replace_entry(&mut self, key: u64, old: Option<u64>, new: Option<u64>) {
        let mix = |contents: Option<u64>| contents.map_or(0, |hash| compute_hash((key, hash)));
        self.sum = self.sum.wrapping_sub(mix(old)).wrapping_add(mix(new));
        self.record_count = self.record_count + u64::from(new.is_some()) - u64::from(old.is_some());
    }
}

/// One atomic read of the ledger.
pub struct LedgerSample {
    pub height: u64,
    pub records: Vec<RecordDigest<String>>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    contents: Option<u64>,
    is_locked: bool,
    /// Of its last change.
    height: u64,
}

/// The records that follow from what one consumer has received.
#[derive(Default)]
pub struct Mirror {
    /// By the hash of the key. A removed record stays, for its height.
    entries: FxHashMap<u64, Entry>,
    digest: ViewDigest,
    /// After each batch, from the last of the existing records on.
    digests: BTreeMap<u64, ViewDigest>,
    /// Those of heights that it has yet to reach.
    pending_samples: Vec<Arc<LedgerSample>>,
    pub compared_count: u64,
    pub violations: Violations,
}

impl Mirror {
    /// Returns `None` until it has all existing records.
    pub fn get_height(&self) -> Option<u64> {
        self.digests.last_key_value().map(|(&height, _)| height)
    }

    /// Returns `None` for a height that it has not reached, or that precedes its first.
    pub fn get_digest(&self, height: u64) -> Option<ViewDigest> {
        let digest = self.digests.range(..=height).next_back().map(|(_, &digest)| digest);
        digest.filter(|_| self.get_height() >= Some(height))
    }

    /// `is_complete` is false while more existing records follow.
    pub fn apply_batch<'a>(
        &mut self,
        height: u64,
        is_complete: bool,
        changes: impl Iterator<Item = RecordDigest<&'a str>>,
    ) {
        if let Some(previous) = self.get_height() {
            if height <= previous || !is_complete {
                return self.add_violation(format!("height {height} followed {previous}"));
            }
            // The blocks in between had no changes.
            self.compare_samples(height - 1);
        }
        let mut previous_key = None;
        for RecordDigest { key, contents, is_locked } in changes {
            let key_hash = compute_hash(key);
            let entry = Entry { contents, is_locked, height };
            let old = self.entries.insert(key_hash, entry).unwrap_or_default();
            self.digest.replace_entry(key_hash, old.contents, contents);
            if previous_key.replace(key) >= Some(key) || old.contents == contents {
                self.add_violation(format!("{key:?} is repeated or misplaced at height {height}"));
            }
        }
        if is_complete {
            self.digests.insert(height, self.digest);
            self.compare_samples(height);
        }
    }

    /// It is compared once the mirror has its height, which may be much later.
    pub fn add_sample(&mut self, sample: Arc<LedgerSample>) {
        self.pending_samples.push(sample);
        if let Some(height) = self.get_height() {
            self.compare_samples(height);
        }
    }

    pub fn add_violation(&mut self, message: String) {
        self.violations.add(ViolationKind::WrongFeed, message);
    }

    fn compare_samples(&mut self, last_height: u64) {
        let first_height = self.digests.keys().next().copied().unwrap_or_default();
        let due = self.pending_samples.extract_if(.., |sample| sample.height <= last_height);
        for sample in Vec::from_iter(due.filter(|sample| sample.height >= first_height)) {
            sample.records.iter().for_each(|record| self.compare_record(record, sample.height));
        }
    }

    fn compare_record(&mut self, record: &RecordDigest<String>, height: u64) {
        let entry = self.entries.get(&compute_hash(&*record.key)).copied().unwrap_or_default();
        if entry.height > height {
            return;
        }
        self.compared_count += 1;
        // A locked record may be of an earlier checkpoint, in which it may be absent.
        let is_equal = match record.is_locked {
            true => entry.is_locked || entry.contents.is_none(),
            false => entry.contents == record.contents,
        };
        if !is_equal {
            let (key, last_height) = (&record.key, entry.height);
            self.add_violation(format!(
                "{key:?} differs from the ledger at height {height}; its last change was at {last_height}"
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The key, the value, and whether the record is locked.
    type Record = (&'static str, Option<u8>, bool);
    type Block<'a> = (u64, &'a [Record]);

    const FEED: [Block; 5] = [
        (1, &[("a", Some(1), false), ("b", Some(1), false)]),
        (3, &[("a", Some(2), false), ("b", Some(1), true)]),
        (4, &[("a", Some(3), false)]),
        (6, &[("a", None, false), ("b", Some(9), false)]),
        (7, &[]),
    ];
    const LEDGER: [Block; 5] = [
        (2, &[("a", Some(1), false), ("b", Some(1), false)]),
        (3, &[("a", Some(2), false), ("b", Some(1), true)]),
        (5, &[("a", Some(3), false), ("b", Some(7), true)]),
        (6, &[("a", None, false), ("b", Some(9), false)]),
        (7, &[("a", None, false), ("c", None, false)]),
    ];

    fn to_digest<K: From<&'static str>>(&(key, value, is_locked): &Record) -> RecordDigest<K> {
        let bytes = value.as_ref().map(std::slice::from_ref);
        RecordDigest::new(key.into(), bytes, value, is_locked.then_some(1), 0)
    }

    fn add_samples(mirror: &mut Mirror) {
        for (height, records) in LEDGER {
            let records = records.iter().map(to_digest).collect();
            mirror.add_sample(Arc::new(LedgerSample { height, records }));
        }
    }

    fn consume_feed(mirror: &mut Mirror, feed: &[Block]) {
        for &(height, changes) in feed {
            mirror.apply_batch(height, true, changes.iter().map(to_digest));
        }
    }

    #[test]
    fn accepts_a_correct_feed_whenever_the_samples_arrive() {
        let [mut early, mut late] = [(); 2].map(|()| Mirror::default());
        add_samples(&mut early);
        consume_feed(&mut early, &FEED);
        consume_feed(&mut late, &FEED);
        add_samples(&mut late);
        assert_eq!([early.violations.count(), late.violations.count()], [0, 0]);
        assert_eq!([early.compared_count, late.compared_count], [10, 4]);
        let mut digest = ViewDigest::default();
        LEDGER[1].1.iter().for_each(|record| digest.add_record(&to_digest::<&str>(record)));
        assert_eq!([0, 3, 8].map(|height| early.get_digest(height)), [None, Some(digest), None]);
        assert_ne!(early.get_digest(4), Some(digest));
    }

    #[test]
    fn finds_each_fault_of_a_feed_although_later_changes_hide_it() {
        let faults: [(&str, &[Block]); 7] = [
            ("a lost block", &[FEED[1]]),
            ("a lost change", &[(3, &[("b", Some(1), true)]), FEED[2]]),
            ("a lost lock", &[(3, &[("a", Some(2), false)]), FEED[2]]),
            ("a repeated block", &[FEED[1], FEED[1], FEED[2]]),
            ("a repeated change", &[FEED[1], FEED[2], (5, FEED[2].1)]),
            ("an early block", &[(2, FEED[1].1), FEED[2]]),
            ("a split block", &[(3, &FEED[1].1[..1]), (3, &FEED[1].1[1..]), FEED[2]]),
        ];
        for (fault, batches) in faults {
            let mut mirror = Mirror::default();
            add_samples(&mut mirror);
            consume_feed(&mut mirror, &[&FEED[..1], batches, &FEED[3..]].concat());
            assert!(mirror.violations.count() > 0, "{fault} passes");
        }
    }
}
