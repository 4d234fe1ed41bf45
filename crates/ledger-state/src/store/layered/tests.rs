use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use proptest::prelude::*;

use super::*;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const KEY_COUNT: u16 = 600;

/// The long keys make trees of several levels. They have more slashes than a filter covers.
fn format_key(index: u16) -> Vec<u8> {
    format!("{}/{}/{}////{:090}{}", index / 100, index / 10 % 10, index % 10 / 2, 0, index % 2)
        .into_bytes()
}

/// A store with the least that the trait promises: short pages, range reads that stop at each
/// deletion, and batches that can fail.
struct FaultyStore {
    map: ByteMap,
    deleted_keys: BTreeSet<Vec<u8>>,
    is_durable: bool,
    is_full: Arc<AtomicBool>,
}

fn create_page<'a>(entries: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> SharedPage {
    let mut page = Page::default();
    entries.for_each(|(key, value)| assert!(page.try_push(key, &[value])));
    page.into()
}

impl FaultyStore {
    fn new(map: ByteMap, is_durable: bool, is_full: Arc<AtomicBool>) -> Self {
        Self { map, deleted_keys: BTreeSet::new(), is_durable, is_full }
    }
}

impl RecordStore for FaultyStore {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        Ok(create_page(self.map.get_value(key).map(|value| (key, value)).into_iter()))
    }

    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        let entries = self.map.iterate_from(start).take(max_count.min(50));
        Ok(entries.map(|entry| create_page([entry].into_iter())).collect())
    }

    fn read_range(&self, start: &[u8], end: &[u8], max_count: usize) -> io::Result<RangePart> {
        let mut pages = self.read_pages(start, max_count)?;
        let is_reached = |key: &&Vec<u8>| {
            key[..] < *end && pages.last().is_none_or(|page| key[..] < *page.get_key(0))
        };
        let deleted_key = self.deleted_keys.range(start.to_vec()..).next().filter(is_reached);
        pages.retain(|page| deleted_key.is_none_or(|key| page.get_key(0) < &key[..]));
        Ok(RangePart { pages, last_deleted_key: deleted_key.cloned() })
    }

    fn write_batch(
        &self,
        _: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        if self.is_full.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (mut map, changes) = (self.map.clone(), Vec::from_iter(changes));
        assert!(changes.is_sorted_by(|left, right| left.get_key() < right.get_key()));
        let mut deleted_keys = self.deleted_keys.clone();
        for change in changes {
            match change.get_value() {
                Some(_) => deleted_keys.remove(change.get_key()),
                None => deleted_keys.insert(change.get_key().to_vec()),
            };
            map.set_values([(change.get_key(), change.get_value().map(|value| ([], value)))]);
        }
        Ok(Arc::new(Self { deleted_keys, ..Self::new(map, self.is_durable, self.is_full.clone()) }))
    }

    fn is_durable(&self) -> bool {
        self.is_durable
    }
}

#[derive(Clone)]
struct Branch {
    map: LayeredMap,
    model: Model,
    height: Height,
}

impl Branch {
    /// The base has every third key.
    fn new(create_store: impl FnOnce(ByteMap) -> Arc<dyn RecordStore>) -> Self {
        let model = Model::from_iter(
            (0..KEY_COUNT).step_by(3).map(|index| (format_key(index), vec![0; 20])),
        );
        let base = to_byte_map(&model);
        let (digest, entry_count) = (base.get_digest(), base.len());
        Self {
            map: LayeredMap::new(create_store(base), digest, entry_count),
            model,
            height: Height(0),
        }
    }

    /// Each change is the index of a key, and the length of its new value.
    fn set_values(&mut self, changes: &[(u16, Option<usize>)]) {
        let changes = Vec::from_iter(changes.iter().map(|&(index, length)| {
            (format_key(index), length.map(|length| vec![self.height.0 as u8; length]))
        }));
        let mut replaced = Vec::new();
        self.map.set_values(
            changes
                .iter()
                .map(|(key, value)| (&key[..], value.as_deref().map(|value| ([], value)))),
            |key, value| replaced.push((key.to_vec(), value.to_vec())),
        );
        let expected = changes.into_iter().filter_map(|(key, value)| match value {
            Some(value) => Some((key.clone(), self.model.insert(key, value)?)),
            None => self.model.remove_entry(&key),
        });
        assert_eq!(replaced, Vec::from_iter(expected));
    }

    fn finish_block(&mut self, block_count: u64) {
        self.height += block_count;
        self.map.seal_changes(self.height);
    }

    fn count_sets(&self) -> usize {
        self.map.sealed.load_stack().sets.len()
    }

    fn assert_contents(&self, start_index: u16) {
        let (Self { map, model, .. }, mut cursor) = (self, self.map.create_cursor());
        let indexes = (0..KEY_COUNT).chain((0..KEY_COUNT).step_by(7).rev());
        let keys = Vec::from_iter(indexes.map(format_key));
        cursor.prefetch_keys(keys.iter().map(Vec::as_slice));
        for key in keys {
            let entry = cursor.find_entry(&key);
            assert_eq!(entry.as_ref().map(Entry::get_value), model.get(&key).map(Vec::as_slice));
        }
        let (start, to_pair) = (format_key(start_index), |(key, value): (&[u8], &[u8])| {
            (key.to_vec(), value.to_vec())
        });
        for prefix in (0..12).map(|length| &start[..length]) {
            let start = if prefix.len() % 3 == 0 { &start[..] } else { &[] };
            let changes = map.iterate_prefix(prefix, start);
            let entries =
                changes.filter_map(|change| Some(to_pair((change.get_key(), change.get_value()?))));
            let expected =
                model.iter().filter(|(key, _)| key.starts_with(prefix) && start <= &key[..]);
            assert!(entries.eq(expected.map(|(key, value)| to_pair((key, value)))));
        }
        let pages = Vec::from_iter(map.iterate_pages());
        assert!(pages.iter().all(|page| !page.is_empty() && !page.is_overfull()));
        let entries =
            pages.iter().flat_map(|page| (0..page.len()).map(|index| page.get_entry(index)));
        assert!(entries.map(to_pair).eq(model.clone()));
        assert_eq!((map.len(), map.get_digest()), (model.len(), to_byte_map(model).get_digest()));
    }
}

fn to_byte_map(model: &Model) -> ByteMap {
    let mut map = ByteMap::default();
    model.iter().for_each(|(key, value)| map.insert(key, value));
    map
}

#[derive(Clone, Debug)]
enum Step {
    SetValues(Vec<(u16, Option<usize>)>),
    DeleteRange(u16, u16),
    PrepareScan,
    FinishBlock(u64),
    Retain,
    /// Continues from a retained version, as a new leader does.
    Fork(prop::sample::Index),
    Merge {
        version: prop::sample::Index,
        age: u64,
        is_full: bool,
    },
    Release(prop::sample::Index),
}

fn draw_step() -> impl Strategy<Value = Step> {
    let length = prop_oneof![20 => 0..80_usize, 1 => 4000..9000_usize];
    let change = (0..KEY_COUNT, prop::option::weighted(0.7, length));
    prop_oneof![
        8 => prop::collection::vec(change, 0..40).prop_map(Step::SetValues),
        1 => (0..KEY_COUNT, 0..KEY_COUNT).prop_map(|(start, end)| Step::DeleteRange(start, end)),
        8 => prop_oneof![9 => Just(1), 1 => 1..60_u64].prop_map(Step::FinishBlock),
        2 => Just(Step::PrepareScan),
        3 => Just(Step::Retain),
        1 => any::<prop::sample::Index>().prop_map(Step::Fork),
        2 => (any::<prop::sample::Index>(), 0..4_u64, prop::bool::weighted(0.2))
            .prop_map(|(version, age, is_full)| Step::Merge { version, age, is_full }),
        1 => any::<prop::sample::Index>().prop_map(Step::Release),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_version_equals_its_model_through_forks_and_merges(
        durability in prop::option::of(any::<bool>()),
        steps in prop::collection::vec((draw_step(), 0..KEY_COUNT), 1..120),
    ) {
        let full_flag = Arc::new(AtomicBool::new(false));
        let mut head = Branch::new(|map| match durability {
            None => Arc::new(map),
            Some(is_durable) => Arc::new(FaultyStore::new(map, is_durable, full_flag.clone())),
        });
        let mut retained = vec![head.clone()];
        for (step, start_index) in steps {
            match step {
                Step::SetValues(changes) => head.set_values(&changes),
                Step::DeleteRange(start, end) => {
                    head.set_values(&Vec::from_iter((start..end).map(|index| (index, None))));
                }
                Step::PrepareScan => head.map.prepare_scan(),
                Step::FinishBlock(block_count) => head.finish_block(block_count),
                Step::Retain => retained.push(head.clone()),
                Step::Fork(index) => {
                    let parent = index.get(&retained).clone();
                    retained.push(std::mem::replace(&mut head, parent));
                }
                Step::Merge { version, age, is_full } => {
                    let Branch { map, height, .. } = version.get(&retained);
                    full_flag.store(is_full, Ordering::Relaxed);
                    let result = map.merge_changes(Height(height.0.saturating_sub(age)));
                    full_flag.store(false, Ordering::Relaxed);
                    prop_assert!(result.is_ok() || is_full);
                    version.get(&retained).assert_contents(start_index);
                }
                Step::Release(index) if retained.len() > 1 => {
                    retained.remove(index.index(retained.len())).assert_contents(start_index);
                }
                Step::Release(_) => {}
            }
            head.assert_contents(start_index);
        }
        retained.iter().for_each(|branch| branch.assert_contents(0));
    }
}

#[test]
fn a_merge_frees_the_sets_and_the_base_of_all_later_versions() {
    let mut head = Branch::new(|map| Arc::new(map));
    let first_base = Arc::downgrade(&head.map.sealed.load_stack().base);
    let versions = Vec::from_iter((0..10).map(|index| {
        head.set_values(&[(index, Some(8))]);
        head.finish_block(1);
        head.clone()
    }));
    assert!(first_base.upgrade().is_some());
    versions[6].map.merge_changes(Height(7)).unwrap();
    assert_eq!(
        Vec::from_iter(versions.iter().map(Branch::count_sets)),
        [0, 0, 0, 0, 0, 0, 0, 1, 2, 3]
    );
    assert!(first_base.upgrade().is_none());
}

#[test]
fn a_block_merges_overdue_sets_only_into_a_store_in_memory() {
    for (is_durable, expected_count) in [(false, MAX_UNMERGED_BLOCKS as usize), (true, 100)] {
        let mut head =
            Branch::new(|map| Arc::new(FaultyStore::new(map, is_durable, Arc::default())));
        for index in 0..100 {
            head.set_values(&[(index, Some(8))]);
            head.finish_block(1);
        }
        assert_eq!(head.count_sets(), expected_count);
    }
}

#[test]
fn only_the_first_scan_passes_over_a_run_of_deletions_until_a_value_splits_it() {
    let mut head = Branch::new(|map| Arc::new(FaultyStore::new(map, true, Arc::default())));
    let mut merge_values = |changes: &[(u16, Option<usize>)]| {
        head.set_values(changes);
        head.finish_block(1);
        head.map.merge_changes(head.height).unwrap();
        let deletion_counts = [(); 2].map(|()| {
            head.map.iterate_prefix(&[], &[]).filter(|change| change.get_value().is_none()).count()
        });
        head.assert_contents(0);
        deletion_counts
    };
    assert_eq!(merge_values(&Vec::from_iter((0..500).map(|index| (index, None)))), [500, 0]);
    assert_eq!(merge_values(&[(550, Some(8))]), [0, 0]);
    assert_eq!(merge_values(&[(400, Some(8))]), [99, 0]);
}

#[test]
fn counts_a_large_replaced_value_and_a_large_neighbor_as_copied() {
    let mut head = Branch::new(|map| Arc::new(map));
    head.set_values(&[(300, Some(60_000))]);
    head.finish_block(MAX_UNMERGED_BLOCKS);
    head.finish_block(MAX_UNMERGED_BLOCKS);
    let measure_copies = |changes: &[(u16, Option<usize>)]| {
        let mut trial = head.clone();
        trial.set_values(changes);
        trial.map.get_copied_bytes() - head.map.get_copied_bytes()
    };
    assert!(measure_copies(&[(3, Some(8))]) < 400);
    assert!(measure_copies(&[(4, Some(8))]) < 400);
    assert!((60_000..61_000).contains(&measure_copies(&[
        (300, None),
        (300, Some(8)),
        (300, None)
    ])));
    assert!(measure_copies(&[(301, Some(8))]) > 55_000);
}

#[test]
fn estimates_the_replaced_pages_of_a_large_block() {
    let mut base = ByteMap::default();
    (0..200_000).for_each(|index| base.insert_tuple(&[index]));
    let total_bytes: usize = base.iterate_pages_from(&[]).map(|page| page.count_bytes()).sum();
    let parent = LayeredMap::from(base);
    let keys = Vec::from_iter((0..100_000).step_by(10).map(u64::to_be_bytes));
    let mut map = parent.clone();
    map.set_values(keys.iter().map(|key| (&key[..], Some(([1], &[][..])))), |_, _| {});
    map.seal_changes(Height(1));
    let mut replaced_bytes = 0;
    parent.visit_replaced_pages(&map, |byte_count, has_page| {
        replaced_bytes += byte_count as usize * usize::from(has_page(&parent));
    });
    assert!((35..65).contains(&(100 * replaced_bytes / total_bytes)), "{replaced_bytes}");
}

#[test]
fn versions_keep_their_contents_while_another_thread_merges() {
    let (merge_sender, merge_requests) = std::sync::mpsc::sync_channel::<Branch>(4);
    let (read_sender, read_requests) = std::sync::mpsc::sync_channel::<Branch>(4);
    thread::scope(|scope| {
        scope.spawn(|| {
            merge_requests.into_iter().for_each(|old| old.map.merge_changes(old.height).unwrap());
        });
        scope.spawn(|| read_requests.into_iter().for_each(|branch| branch.assert_contents(0)));
        let mut head = Branch::new(|map| Arc::new(map));
        for block in 0..1000_u16 {
            let to_change = |index: u16| {
                ((block * 31 + index * 17) % KEY_COUNT, (!index.is_multiple_of(3)).then_some(8))
            };
            head.set_values(&Vec::from_iter((0..30).map(to_change)));
            head.finish_block(1);
            read_sender.send(head.clone()).unwrap();
            if block % 7 == 0 {
                merge_sender.send(head.clone()).unwrap();
            }
        }
        drop((merge_sender, read_sender));
    });
}
