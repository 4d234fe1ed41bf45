//! The store's format, and its pages against a model of one lineage.

use std::sync::Arc;

use leasehold_formats::Format;
use leasehold_protocol::wire::{
    ChunkContents, ChunkSource, RecordingChunk, Snapshot, append_value, decode_messages,
    encode_value,
};
use leasehold_protocol::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::catalog::{Committed, Phase, Recording};
use super::store::{ChunkKind, FORMAT_VERSION, Header, encode_chunk_key, list_index_keys};
use super::*;

const CHAIN_ID: ChainId = ChainId([1; 8]);
const SIGNER: PublicKey = PublicKey([2; 32]);
const OWNER: PrincipalId = PrincipalId(0);
const ORIGIN: DelegationNumber = DelegationNumber(1);

#[test]
fn recordings_format_is_pinned() {
    let recording = Recording { byte_count: 1, ..Recording::new(PrincipalId(3), Height(4)) };
    let index_keys = Vec::from_iter(list_index_keys(ORIGIN, &recording).into_iter().flatten());
    Format::new("recordings", FORMAT_VERSION)
        .allow_appended_variants()
        .add_sample(
            "chunk key",
            encode_chunk_key((ORIGIN, DelegationNumber(2)), ChunkKind::Entries, 7),
        )
        .add_sample("index keys", index_keys.concat())
        .add_type::<Header>("header")
        .add_type::<Recording>("recording")
        .add_type::<RecordingChunk>("chunk")
        .add_type::<Snapshot>("state")
        .add_type::<RecordedEntry>("entry")
        .add_type::<CopyRequest>("request of a peer")
        .add_type::<CopyAnswer>("answer to a peer")
        .assert_pinned();
}

/// Entry `index` of `delegation` puts this into the only record.
fn create_value(delegation: u64, index: EntryIndex) -> Vec<u8> {
    format!("{delegation}.{index}").into_bytes()
}

/// Entry `index` has the time `index` seconds. `value` is that of a state, for an empty range.
pub(super) fn create_upload(
    delegation: u64,
    (start, end): (EntryIndex, EntryIndex),
    value: &[u8],
) -> ChunkUpload {
    let mut encodings = Vec::new();
    for index in start + 1..=end {
        let mut delta = Vec::new();
        UpdateWriter::new(&mut delta).write_value(0, None, Some(&create_value(delegation, index)));
        let update =
            UpdateEntry { sequence: Sequence(index), cause: UpdateCause::Slot(0), delta: &delta };
        append_value(&mut encodings, &RecordedEntry { time_ms: 1000 * index, input: None, update });
    }
    let snapshot = Snapshot {
        sequence: Sequence(start),
        keys: KeyTable::new(KeyList::new(["key"]).unwrap()),
        records: [Some(value)].into_iter().collect(),
        versions: vec![Version::Ledger { height: Height(1), index: 0 }],
    };
    let contents = match (end - start) as u32 {
        0 => {
            ChunkContents::State { time_ms: 1000 * start, snapshot: encode_value(&snapshot).into() }
        }
        count => ChunkContents::Entries { count, encodings: encodings.into() },
    };
    let (term, slot_generations) = (GroupEpoch(0), Default::default());
    let chunk = RecordingChunk { term, slot_generations, start_index: start, contents };
    check_chunk(&chunk).unwrap();
    let source =
        ChunkSource { owner: OWNER, origin: ORIGIN, delegation: DelegationNumber(delegation) };
    ChunkUpload { source, clock_ms: 1000 * end, chunk }
}

fn describe_delegation(delegation: u64, index: EntryIndex, phase: Phase) -> StoreChange {
    let mut recording = Recording::new(OWNER, Height(1));
    let segment = recording.borrow_segment(DelegationNumber(delegation));
    segment.committed = Some(Committed { sequence: Sequence(index), index, is_exact: true });
    segment.phase = phase;
    StoreChange::Catalog(vec![(ORIGIN, recording)])
}

struct Fixture {
    recordings: Arc<Recordings>,
    writer: Writer,
    state: State,
    _directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let settings = RecordingSettings {
            directory: directory.path().join("recordings"),
            chain_id: CHAIN_ID,
            retained_blocks: 1000,
            max_bytes_per_owner: u64::MAX,
        };
        let permissions = vec![Permission::Administer];
        let principals = vec![Principal { name: "owner".into(), keys: vec![SIGNER], permissions }];
        let genesis = Genesis {
            chain_id: CHAIN_ID,
            parameters: Default::default(),
            principals,
            import_hash: None,
        };
        let (recordings, state) = (
            Arc::new(Recordings::open(settings).unwrap()),
            State::from_genesis(&genesis, None).unwrap(),
        );
        Self { writer: Writer::new(recordings.clone()), recordings, state, _directory: directory }
    }

    fn apply_change(&mut self, change: StoreChange) {
        self.writer.apply_changes([(change, Box::new(|| {}) as _)]).unwrap();
    }

    fn store_upload(&mut self, upload: ChunkUpload) {
        let arrival_time = Instant::now();
        self.apply_change(StoreChange::Uploads {
            uploads: vec![upload],
            is_copy: false,
            arrival_time,
        });
    }

    /// With `reports_holes`, every gap that has a timeout is overdue.
    fn read_page(
        &self,
        access: Access,
        start: RecordingStart,
        reports_holes: bool,
    ) -> Option<RecordingPage> {
        let token =
            Token { chain_id: CHAIN_ID, signer: SIGNER, valid_until_height: Height::MAX, access };
        let (rights, guard) =
            (Rights::new(&token, &self.state).unwrap(), self.recordings.lock_store());
        let mut view = guard.get().take_view();
        view.clock_ms += 3_600_000 * u64::from(reports_holes);
        let recording = view.find_recording(ORIGIN).unwrap()?;
        match Reader::new(&view, (ORIGIN, &recording), &rights, true).read_page(start).unwrap() {
            Reading::Page(page, _) => Some(page),
            Reading::Missing => None,
        }
    }

    /// Returns each state's index and value, and whether it follows a hole, as far as they are served.
    fn read_states(&self, reports_holes: bool) -> Vec<(EntryIndex, Vec<u8>, bool)> {
        let (mut states, mut start) = (Vec::new(), RecordingStart::Beginning);
        while let Some(page) = self.read_page(Access::Reader, start, reports_holes) {
            if let Some(RecordedState { follows_hole, snapshot, .. }) = page.state {
                states.push((
                    snapshot.sequence.0,
                    snapshot.records.get_value(0).unwrap().to_vec(),
                    follows_hole,
                ));
            }
            for entry in decode_messages::<RecordedEntry<'_>>(&page.entries) {
                let update = entry.unwrap().update;
                let mut visit = |_, change: RecordChange<'_>| {
                    let RecordChange::Put(value) = change else { panic!("{change:?}") };
                    states.push((update.sequence.0, value.to_vec(), false));
                    Ok(())
                };
                visit_changes(update.delta, &mut visit).unwrap();
            }
            match states.last().filter(|_| page.progress == RecordingProgress::Partial) {
                Some(last) => start = RecordingStart::After(last.0),
                None => break,
            }
        }
        states
    }

    fn list_stored_ends(&self, delegation: u64) -> Vec<EntryIndex> {
        let read = |view: &View<'_>| {
            let kinds = [ChunkKind::State, ChunkKind::Entries].into_iter();
            let chunks = kinds.flat_map(|kind| {
                view.iterate_chunks(((ORIGIN, DelegationNumber(delegation)), kind), 0..=u64::MAX)
            });
            chunks.map(|chunk| Ok(chunk?.0.get_end_index())).collect()
        };
        self.recordings.read_view(read).unwrap()
    }
}

/// Delegation 1 applies 50 entries and reverts to 30. Delegation 2 commits 60, and its recovery 3
/// commits 70. Delegation 4 commits 90 of 95.
#[test]
fn serves_only_committed_entries_in_whatever_order_and_cuts_they_arrive() {
    let get_delegation = |index| [1, 2, 4][[30, 70, 90].partition_point(|&end| end < index)];
    let expected = Vec::from_iter(
        (0..=90).map(|index| (index, create_value(get_delegation(index), index), false)),
    );
    for seed in 0..20 {
        let (rng, mut fixture) = (&mut StdRng::seed_from_u64(seed), Fixture::new());
        let mut uploads =
            vec![create_upload(1, (0, 0), b"1.0"), create_upload(1, (40, 40), b"1.40")];
        // A primary, its standby and a peer each cut the entries elsewhere.
        for (delegation, mut start, end) in [(1, 0, 50), (2, 30, 70), (4, 70, 95)].repeat(2) {
            while start < end {
                let next = end.min(start + rng.random_range(1..15));
                uploads.push(create_upload(
                    delegation,
                    (std::mem::replace(&mut start, next), next),
                    b"",
                ));
            }
        }
        uploads.shuffle(rng);
        let mut blocks = [
            (1, 10, Phase::Active),
            (1, 30, Phase::Recoverable),
            (1, 30, Phase::Reverted),
            (2, 60, Phase::Recoverable),
            (2, 60, Phase::Recovered(DelegationNumber(3))),
            (3, 70, Phase::Returned),
            (4, 90, Phase::Active),
            // A replay of the log repeats what the archive knows.
            (1, 10, Phase::Active),
        ]
        .into_iter();
        let mut committed_index = 0;
        while !uploads.is_empty() || blocks.len() > 0 {
            if rng.random_ratio(1, 4)
                && let Some((delegation, index, phase)) = blocks.next()
            {
                fixture.apply_change(describe_delegation(delegation, index, phase));
                committed_index = committed_index.max(index as usize);
            } else if let Some(upload) = uploads.pop() {
                fixture.store_upload(upload);
            }
            assert!(
                expected[..=committed_index].starts_with(&fixture.read_states(false)),
                "seed {seed}"
            );
        }
        assert_eq!(fixture.read_states(false), expected, "seed {seed}");
        assert_eq!(fixture.list_stored_ends(1).into_iter().max(), Some(30), "seed {seed}");
    }
}

#[test]
fn reports_a_hole_only_once_nobody_is_expected_to_fill_it() {
    let mut fixture = Fixture::new();
    fixture.apply_change(describe_delegation(1, 12, Phase::Active));
    [(0, 0), (0, 2)]
        .into_iter()
        .for_each(|range| fixture.store_upload(create_upload(1, range, b"")));
    let list_indexes = |fixture: &Fixture, reports_holes| {
        Vec::from_iter(
            fixture.read_states(reports_holes).into_iter().map(|state| (state.0, state.2)),
        )
    };
    // A live executor has yet to send anything later.
    let start = [(0, false), (1, false), (2, false)];
    assert_eq!(list_indexes(&fixture, true), start);
    for range in [(5, 10), (10, 10), (10, 12)] {
        fixture.store_upload(create_upload(1, range, b""));
    }
    assert_eq!(list_indexes(&fixture, false), start);
    assert_eq!(
        list_indexes(&fixture, true),
        [&start[..], &[(10, true), (11, false), (12, false)]].concat()
    );
    fixture.store_upload(create_upload(1, (1, 6), b""));
    assert_eq!(list_indexes(&fixture, true), Vec::from_iter((0..=12).map(|index| (index, false))));
}

#[test]
fn a_delegation_whose_end_is_missing_counts_with_its_last_stored_time() {
    let mut fixture = Fixture::new();
    fixture.apply_change(describe_delegation(1, 9, Phase::Reverted));
    fixture.apply_change(describe_delegation(2, 9, Phase::Active));
    fixture.store_upload(create_upload(2, (9, 9), b""));
    for (range, expected_ms) in [((0, 4), 4000), ((6, 6), 6000), ((6, 9), 9000)] {
        fixture.store_upload(create_upload(1, range, b""));
        let page = fixture.read_page(Access::Reader, RecordingStart::Latest, true).unwrap();
        assert_eq!(page.state.unwrap().base_time_ms, expected_ms);
    }
}

#[test]
fn a_delay_counts_on_the_slowest_clock_of_the_latest_term() {
    let mut fixture = Fixture::new();
    fixture.apply_change(describe_delegation(1, 100, Phase::Active));
    let find_latest = |fixture: &Fixture| {
        let access =
            Access::DelayedObserver { origin: ORIGIN, delay_ms: 30_900.try_into().unwrap() };
        fixture
            .read_page(access, RecordingStart::Latest, false)
            .unwrap()
            .state
            .map(|state| state.snapshot.sequence.0)
    };
    let mut upload_at = |range, clock_s: u64, term| {
        let mut upload = create_upload(1, range, b"");
        (upload.clock_ms, upload.chunk.term) = (1000 * clock_s, GroupEpoch(term));
        fixture.store_upload(upload);
        find_latest(&fixture)
    };
    assert_eq!(upload_at((0, 0), 0, 1), None);
    let start_time = Instant::now();
    for (range, clock_s, term, expected) in [
        ((0, 100), 100, 1, 69),
        ((80, 80), 100, 1, 69),
        ((90, 100), 80, 2, 49),
        ((90, 100), 120, 1, 49),
        ((90, 100), 120, 2, 89),
    ] {
        let latest = upload_at(range, clock_s, term).unwrap();
        assert!(
            (expected..=expected + 1 + start_time.elapsed().as_secs()).contains(&latest),
            "{latest}"
        );
    }
}

/// That of a token with a filter, after the first reset of `slot`.
fn create_new_player_access(slot: SlotIndex) -> Access {
    let scope = TokenOptions::for_calls().to_scope().unwrap();
    let scope = Scope { readable: Some("key".into()), slot_generation: 1, ..scope };
    Access::Writer { origin: ORIGIN, slot, scope }
}

/// Returns the index of the first state that `slot` reads with a filter after its first reset.
fn find_start_index(fixture: &Fixture, slot: SlotIndex, start: RecordingStart) -> Option<u64> {
    let page = fixture.read_page(create_new_player_access(slot), start, false)?;
    Some(page.state?.snapshot.sequence.0)
}

/// Slots 0 and 1 have `generation` in the upload, and slot 0 has written all its entries.
fn create_reset_upload(
    delegation: u64,
    range: (EntryIndex, EntryIndex),
    generation: SlotGeneration,
) -> ChunkUpload {
    let mut upload = create_upload(delegation, range, b"");
    (0..2).for_each(|slot| upload.chunk.slot_generations.raise_generation(slot, generation));
    upload
}

#[test]
fn a_new_player_starts_at_its_first_transaction_or_the_last_committed_state() {
    let mut fixture = Fixture::new();
    for (range, generation) in [((0, 0), 0), ((0, 3), 0), ((3, 5), 1)] {
        fixture.store_upload(create_reset_upload(1, range, generation));
    }
    fixture.apply_change(describe_delegation(1, 8, Phase::Active));
    let starts = [RecordingStart::Beginning, RecordingStart::Latest, RecordingStart::After(2)];
    // State 5 precedes a gap, in which the owner may have replaced the previous player's records.
    assert_eq!(starts.map(|start| find_start_index(&fixture, 1, start)), [None; 3]);
    fixture.store_upload(create_reset_upload(1, (5, 8), 1));
    assert_eq!(starts.map(|start| find_start_index(&fixture, 1, start)), [Some(8); 3]);
    assert_eq!(starts.map(|start| find_start_index(&fixture, 0, start)), [3, 8, 3].map(Some));
}

#[test]
fn no_position_gives_a_new_player_anything_from_before_its_start() {
    // The reset is at index 3, and the entries 6 and 7 are a hole. Slot 1 has no transaction.
    let mut fixture = Fixture::new();
    for (range, generation) in [((0, 0), 0), ((0, 3), 0), ((3, 5), 1), ((7, 7), 1), ((7, 10), 1)] {
        fixture.store_upload(create_reset_upload(1, range, generation));
    }
    fixture.apply_change(describe_delegation(1, 10, Phase::Active));
    let read_after = |slot, index| {
        let start = RecordingStart::After(index);
        let page = fixture.read_page(create_new_player_access(slot), start, true).unwrap();
        let state = page.state.map(|state| (state.snapshot.sequence.0, state.follows_hole));
        (state, decode_messages::<RecordedEntry<'_>>(&page.entries).count())
    };
    for index in 0..10 {
        assert_eq!(read_after(1, index), (Some((10, true)), 0), "index {index}");
    }
    assert_eq!(read_after(1, 10), (None, 0));
    let expected = [(Some((3, true)), 0), (None, 2), (Some((7, true)), 0), (None, 3)];
    assert_eq!([2, 3, 5, 7].map(|index| read_after(0, index)), expected);
}

#[test]
fn a_reset_without_a_committed_entry_counts_only_if_the_next_delegation_has_it() {
    for (next_generation, expected_index) in [(0, 6), (1, 3)] {
        let mut fixture = Fixture::new();
        for (delegation, range, generation) in [
            (1, (0, 0), 0),
            (1, (0, 3), 0),
            (1, (3, 5), 1),
            (2, (3, 6), next_generation),
            (2, (6, 8), 1),
        ] {
            fixture.store_upload(create_reset_upload(delegation, range, generation));
        }
        fixture.apply_change(describe_delegation(1, 3, Phase::Reverted));
        fixture.apply_change(describe_delegation(2, 8, Phase::Active));
        assert_eq!(find_start_index(&fixture, 0, RecordingStart::Beginning), Some(expected_index));
    }
}
