//! Archives that follow a real chain, while their disks are corrupted, wiped and restored. Each test
//! runs the steps of the writers and the copiers itself.

#[expect(dead_code, unused_imports, reason = "the ledger's tests use the rest")]
#[path = "../../../ledger-state/tests/state_machine/fixture.rs"]
mod ledger_fixture;

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use leasehold_ledger_state::BlockEffects;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use self::ledger_fixture::*;
use super::tests::create_upload;
use super::*;

/// The recordings of the running archives, and the ledger's height.
type Network = Arc<Mutex<([Option<Arc<Recordings>>; 3], Height)>>;

struct LocalPeer(Network, usize);

impl RecordingPeer for LocalPeer {
    fn get_index(&self) -> NodeIndex {
        self.1 as NodeIndex
    }

    fn send_request(&mut self, request: &CopyRequest) -> Result<CopyAnswer, Error> {
        let peer = self.0.lock().unwrap().0[self.1].clone();
        peer.ok_or_else(|| Error::Unavailable("it is down".to_owned()))?.answer_peer(request)
    }
}

struct Node {
    recordings: Arc<Recordings>,
    writer: Writer,
    copier: Copier,
}

impl Node {
    fn apply_changes(writer: &mut Writer, recordings: &Recordings) {
        let result = writer.apply_changes(recordings.change_receiver.try_iter());
        writer.handle_corruption(result).unwrap();
    }

    fn store_uploads(&mut self, uploads: Vec<ChunkUpload>) {
        self.recordings.store_uploads(uploads, || {});
        Self::apply_changes(&mut self.writer, &self.recordings);
    }

    fn run_copier(&mut self, run: impl FnOnce(&mut Copier) + Send) {
        thread::scope(|scope| {
            let copier = scope.spawn(|| run(&mut self.copier));
            while !copier.is_finished() || !self.recordings.change_receiver.is_empty() {
                match self.recordings.change_receiver.is_empty() {
                    true => thread::sleep(Duration::from_micros(100)),
                    false => Self::apply_changes(&mut self.writer, &self.recordings),
                }
            }
        });
    }

    fn run_round(&mut self) {
        self.run_copier(|copier| {
            copier.start_round();
            while copier.continue_round().unwrap_or(false) {}
        });
    }

    /// Returns the indexes of the states and entries that it can read from its disk.
    fn list_stored(&self, origin: DelegationNumber) -> Result<Vec<EntryIndex>, Error> {
        self.recordings.read_view(|view| {
            let kinds = [store::ChunkKind::State, store::ChunkKind::Entries].into_iter();
            let chunks =
                kinds.flat_map(|kind| view.iterate_chunks(((origin, origin), kind), 0..=u64::MAX));
            chunks.map(|chunk| Ok(chunk?.0.get_end_index())).collect()
        })
    }

    fn has_match(&self, origin: DelegationNumber) -> bool {
        self.list_stored(origin).is_ok_and(|indexes| indexes == [0, 1])
    }
}

struct Cluster {
    ledger: Ledger,
    blocks: Vec<BlockEffects>,
    network: Network,
    nodes: [Option<Node>; 3],
    archive_count: usize,
    settings: RecordingSettings,
    directory: TempDir,
}

fn create_chunk(origin: DelegationNumber, range: (u64, u64), value: &[u8]) -> ChunkUpload {
    let mut upload = create_upload(origin.0, range, value);
    (upload.source.owner, upload.source.origin) = (OWNER_ID, origin);
    upload
}

fn create_match_chunks(origin: DelegationNumber, value: &[u8]) -> Vec<ChunkUpload> {
    vec![create_chunk(origin, (0, 0), value), create_chunk(origin, (0, 1), b"")]
}

impl Cluster {
    fn start(archive_count: usize, configure: impl FnOnce(&mut RecordingSettings)) -> Self {
        let mut settings = RecordingSettings {
            directory: PathBuf::new(),
            chain_id: CHAIN_ID,
            retained_blocks: 1_000_000,
            max_bytes_per_owner: u64::MAX,
        };
        configure(&mut settings);
        let (ledger, directory) = (Ledger::new(), tempfile::tempdir().unwrap());
        let (blocks, network, nodes) = Default::default();
        let mut cluster =
            Self { ledger, blocks, network, nodes, archive_count, settings, directory };
        cluster.run_block(|ledger| ledger.register_lease("executor"));
        (0..archive_count).for_each(|index| cluster.start_node(index));
        cluster
    }

    fn run_block<T>(&mut self, run: impl FnOnce(&mut Ledger) -> T) -> T {
        let result = run(&mut self.ledger);
        self.blocks.extend(self.ledger.effects.take());
        self.network.lock().unwrap().1 = self.ledger.get_height();
        result
    }

    fn advance_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            self.run_block(|ledger| ledger.advance_blocks(1));
        }
    }

    fn start_match(&mut self) -> Assignment {
        let name = format!("match-{}", self.blocks.len());
        let request = Delegate { is_recorded: true, ..create_delegate(&name, &[&name]) };
        self.run_block(|ledger| ledger.submit_delegate(request).unwrap())
    }

    /// The match has one transaction, and only the archives `indexes` get its chunks.
    fn play_match(&mut self, indexes: &[usize], value: &[u8]) -> DelegationNumber {
        let assignment = self.start_match();
        for &index in indexes {
            self.get_node(index).store_uploads(create_match_chunks(assignment.origin, value));
        }
        self.run_block(|ledger| ledger.commit_value(assignment, "1", create_finish("")));
        assignment.origin
    }

    fn get_node(&mut self, index: usize) -> &mut Node {
        self.nodes[index].as_mut().unwrap()
    }

    fn get_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    fn stop_node(&mut self, index: usize) {
        (self.nodes[index], self.network.lock().unwrap().0[index]) = (None, None);
    }

    fn start_node(&mut self, index: usize) {
        self.stop_node(index);
        fs::create_dir_all(self.get_path(index)).unwrap();
        let directory = self.get_path(index).join("recordings");
        let settings = RecordingSettings { directory, ..self.settings.clone() };
        let (recordings, network) = (Arc::new(Recordings::open(settings).unwrap()), &self.network);
        network.lock().unwrap().0[index] = Some(recordings.clone());
        let others = (0..self.archive_count).filter(|&other| other != index);
        let peers = others.map(|other| Box::new(LocalPeer(network.clone(), other)) as _).collect();
        let network = network.clone();
        let fetch_height = Box::new(move || Ok(network.lock().unwrap().1));
        let copier = Copier::new(recordings.clone(), peers, fetch_height);
        self.nodes[index] =
            Some(Node { writer: Writer::new(recordings.clone()), copier, recordings });
    }

    fn wipe_node(&mut self, index: usize) {
        self.stop_node(index);
        fs::remove_dir_all(self.get_path(index)).unwrap();
        self.start_node(index);
    }

    /// Passes the node up to `max_count` blocks that it lacks, from the position `first` on.
    fn send_blocks(&mut self, index: usize, first: usize, max_count: usize) {
        let node = self.nodes[index].as_mut().unwrap();
        let height = node.recordings.read_view(|view| view.read_header()).unwrap().height;
        let blocks = self.blocks[first..].iter();
        for block in blocks.filter(|block| block.get_state().get_height() > height).take(max_count)
        {
            let result = node.writer.apply_block(block);
            node.writer.handle_corruption(result).unwrap();
        }
    }

    /// Passes the node a new block as after a snapshot, and lets it copy what it can.
    fn repair_node(&mut self, index: usize) {
        self.advance_blocks(1);
        self.send_blocks(index, self.blocks.len() - 1, 1);
        self.get_node(index).run_copier(|copier| while copier.continue_salvage() {});
        self.get_node(index).run_round();
    }

    fn is_current(&self, index: usize) -> bool {
        let node = self.nodes[index].as_ref();
        node.is_some_and(|node| node.recordings.is_current(self.ledger.get_height()))
    }

    fn corrupt_table(&mut self, marker: &[u8]) {
        self.get_node(0).recordings.lock_store().get().write_table();
        self.stop_node(0);
        // Otherwise its batches would hide the table.
        fs::write(self.get_path(0).join("recordings/0.jnl"), "").unwrap();
        self.corrupt_file("recordings/keyspaces/1/tables", None, marker);
        self.start_node(0);
    }

    /// Changes the first byte of `marker` in the first archive's file with `extension`.
    fn corrupt_file(&self, directory: &str, extension: Option<&str>, marker: &[u8]) {
        let entries = fs::read_dir(self.get_path(0).join(directory)).unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.extension() == extension.map(AsRef::as_ref)).unwrap();
        let offset =
            fs::read(&path).unwrap().windows(marker.len()).position(|bytes| bytes == marker);
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[!marker[0]], offset.unwrap() as u64).unwrap();
    }
}

#[test]
fn a_corrupt_table_costs_only_its_unreadable_chunks_although_the_peer_is_empty() {
    let mut cluster = Cluster::start(2, |_| {});
    let origins =
        Vec::from_iter((0..20).map(|byte| cluster.play_match(&[0], &[b'a' + byte; 5000])));
    cluster.send_blocks(0, 0, usize::MAX);
    cluster.corrupt_table(&[b'k'; 5000]);
    for _ in 0..2 {
        cluster.repair_node(0);
        cluster.send_blocks(1, 0, usize::MAX);
        cluster.get_node(1).run_round();
        cluster.get_node(0).run_round();
        assert!(cluster.get_path(0).join("recordings.replaced").exists() != cluster.is_current(1));
    }
    for index in 0..2 {
        assert!(cluster.is_current(index));
        let lost = origins.iter().filter(|&&origin| !cluster.get_node(index).has_match(origin));
        // A read fails at the chunk before the corrupt one too.
        let lost = Vec::from_iter(lost);
        assert!(
            !lost.is_empty() && lost.iter().all(|lost| origins[9..12].contains(lost)),
            "{lost:?}"
        );
    }
}

#[test]
fn the_expiry_of_a_corrupt_recording_keeps_the_others() {
    let mut cluster = Cluster::start(1, |settings| settings.retained_blocks = 20);
    for byte in [b'a', b'b'] {
        cluster.play_match(&[0], &[byte; 5000]);
    }
    cluster.advance_blocks(14);
    let origin = cluster.play_match(&[0], b"");
    cluster.send_blocks(0, 0, usize::MAX);
    cluster.corrupt_table(&[b'a'; 5000]);
    cluster.advance_blocks(6);
    cluster.send_blocks(0, 0, usize::MAX);
    assert!(cluster.get_path(0).join("recordings.replaced").exists());
    cluster.repair_node(0);
    assert!(cluster.get_node(0).has_match(origin));
}

#[test]
fn a_damaged_journal_is_reported_and_costs_only_its_damaged_batch() {
    // The first is the end of each batch.
    for (marker, expected) in [(&b"FJL"[..], [true; 3]), (b"second", [true, false, true])] {
        let mut cluster = Cluster::start(1, |_| {});
        let origins =
            ["first", "second", "third"].map(|it| cluster.play_match(&[0], it.as_bytes()));
        cluster.stop_node(0);
        cluster.corrupt_file("recordings", Some("jnl"), marker);
        cluster.start_node(0);
        cluster.repair_node(0);
        assert!(cluster.is_current(0));
        let node = cluster.get_node(0);
        assert_eq!(origins.map(|origin| node.has_match(origin)), expected);
        assert_eq!(node.recordings.counters.read_error_count.load(Ordering::Relaxed), 1);
    }
}

#[test]
fn a_table_with_corrupt_metadata_loses_no_recording() {
    for distance in [1, 200, 500] {
        let mut cluster = Cluster::start(1, |_| {});
        let origins = [b'a', b'b', b'c'].map(|byte| cluster.play_match(&[0], &[byte; 5000]));
        cluster.send_blocks(0, 0, usize::MAX);
        cluster.get_node(0).recordings.lock_store().get().write_table();
        cluster.stop_node(0);
        let directory = cluster.get_path(0).join("recordings");
        fs::write(directory.join("0.jnl"), "").unwrap();
        let mut tables = fs::read_dir(directory.join("keyspaces/1/tables")).unwrap();
        let path = tables.next().unwrap().unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().rev().skip(distance).take(40).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
        cluster.start_node(0);
        cluster.repair_node(0);
        assert!(origins.iter().all(|&origin| cluster.get_node(0).has_match(origin)), "{distance}");
        assert!(cluster.get_path(0).join("recordings.salvaged").exists());
    }
}

#[test]
fn a_second_repair_revives_no_expired_recording() {
    let mut cluster = Cluster::start(1, |settings| settings.retained_blocks = 20);
    let repair_store = |cluster: &mut Cluster| {
        cluster.send_blocks(0, 0, usize::MAX);
        cluster.get_node(0).recordings.replace_store(&io::Error::other("injected")).unwrap();
        cluster.repair_node(0);
    };
    let ended_origin = cluster.play_match(&[0], b"");
    let assignments = [(); 2].map(|()| cluster.start_match());
    for assignment in assignments {
        cluster.get_node(0).store_uploads(create_match_chunks(assignment.origin, b""));
        cluster.run_block(|ledger| ledger.commit_value(assignment, "1", None));
    }
    repair_store(&mut cluster);
    cluster.run_block(|ledger| ledger.commit_value(assignments[0], "2", create_finish("")));
    cluster.advance_blocks(25);
    cluster.send_blocks(0, 0, usize::MAX);
    cluster.ledger.skip_blocks(2 * RESUMABLE_BLOCKS);
    repair_store(&mut cluster);
    let node = cluster.get_node(0);
    for origin in [ended_origin, assignments[0].origin] {
        assert_eq!(node.recordings.read_view(|view| view.find_recording(origin)).unwrap(), None);
    }
    assert!(node.has_match(assignments[1].origin));
}

#[test]
fn a_short_journal_is_corrupt_only_if_it_lacks_a_synced_batch() {
    for is_synced in [false, true] {
        let mut cluster = Cluster::start(1, |_| {});
        let origin = cluster.play_match(&[0], b"first");
        let position_path = cluster.get_path(0).join("recordings/synced");
        let old_position = fs::read(&position_path).unwrap();
        cluster.play_match(&[0], b"second");
        cluster.stop_node(0);
        if !is_synced {
            fs::write(position_path, old_position).unwrap();
        }
        let path = cluster.get_path(0).join("recordings/0.jnl");
        let bytes = fs::read(&path).unwrap();
        let length = bytes.windows(6).position(|bytes| bytes == b"second").unwrap();
        fs::write(path, &bytes[..length]).unwrap();
        cluster.start_node(0);
        assert_eq!(cluster.get_path(0).join("recordings.replaced").exists(), is_synced);
        cluster.repair_node(0);
        assert!(cluster.get_node(0).has_match(origin));
    }
}

#[test]
fn no_limit_removes_a_recording_whose_block_the_archive_has_yet_to_see() {
    type Configure = fn(&mut RecordingSettings);
    let limits: [Configure; 2] = [|it| it.max_bytes_per_owner = 1, |it| it.retained_blocks = 2];
    for configure in limits {
        let mut cluster = Cluster::start(1, configure);
        cluster.advance_blocks(5);
        let assignment = cluster.start_match();
        cluster.get_node(0).store_uploads(create_match_chunks(assignment.origin, b""));
        cluster.run_block(|ledger| ledger.commit_value(assignment, "1", None));
        cluster.send_blocks(0, 0, usize::MAX);
        assert!(cluster.get_node(0).has_match(assignment.origin));
    }
}

#[test]
fn an_archive_that_returns_long_after_a_restore_keeps_only_the_backups_transactions() {
    let mut cluster = Cluster::start(1, |_| {});
    let assignment @ Assignment { origin, .. } = cluster.start_match();
    cluster.get_node(0).store_uploads(vec![create_chunk(origin, (0, 3), b"")]);
    cluster.run_block(|ledger| ledger.commit_value(assignment, "1", None));
    let mut backup = cluster.ledger.state.clone();
    cluster.run_block(|ledger| ledger.commit_value(assignment, "2", None));
    cluster.send_blocks(0, 0, usize::MAX);

    backup.start_generation(1).unwrap();
    cluster.settings.chain_id = ChainId(*b"test0002");
    cluster.ledger = Ledger::from_state(backup.restore_as_chain(cluster.settings.chain_id));
    cluster.ledger.skip_blocks(2 * RESUMABLE_BLOCKS);
    assert_eq!(cluster.ledger.state.find_recorded(origin).unwrap().addition_count, None);
    cluster.start_node(0);
    cluster.repair_node(0);
    let node = cluster.get_node(0);
    let recording = node.recordings.read_view(|view| view.find_recording(origin)).unwrap().unwrap();
    let expected = catalog::Committed { sequence: Sequence(1), index: 1, is_exact: true };
    assert_eq!(recording.find_committed(), Some(expected));
    assert_eq!(node.list_stored(origin).unwrap(), [1]);
}

#[test]
fn an_archive_is_not_current_while_it_replays_or_has_not_asked_for_a_gap() {
    let mut cluster = Cluster::start(2, |_| {});
    for is_reconciled in [false, true] {
        let origin = cluster.play_match(&[1], b"");
        cluster.advance_blocks(4);
        cluster.send_blocks(0, 0, 1);
        cluster.get_node(0).run_round();
        assert_eq!(cluster.get_node(0).recordings.is_reconciled(), is_reconciled);
        assert!(!cluster.is_current(0));
        cluster.send_blocks(0, 0, usize::MAX);
        assert!(!cluster.is_current(0));
        cluster.get_node(0).run_round();
        assert!(cluster.is_current(0) && cluster.get_node(0).has_match(origin));
    }
}

#[test]
fn an_archive_asks_a_peer_that_it_did_not_list_when_it_skipped_blocks() {
    let mut cluster = Cluster::start(2, |_| {});
    let origin = cluster.play_match(&[1], b"");
    cluster.send_blocks(1, 0, usize::MAX);
    cluster.ledger.skip_blocks(2 * RESUMABLE_BLOCKS);
    for archive_count in [1, 2] {
        cluster.archive_count = archive_count;
        cluster.start_node(0);
        cluster.advance_blocks(1);
        (0..2).for_each(|index| cluster.send_blocks(index, cluster.blocks.len() - 1, 1));
        cluster.get_node(0).run_round();
        assert!(cluster.is_current(0));
        assert_eq!(cluster.get_node(0).has_match(origin), archive_count == 2);
    }
}

#[test]
fn a_recording_whose_end_the_ledger_has_forgotten_is_truncated_unless_a_peer_knows_it() {
    let mut cluster = Cluster::start(2, |_| {});
    let assignment @ Assignment { origin, .. } = cluster.start_match();
    cluster.get_node(0).store_uploads(create_match_chunks(origin, b""));
    cluster.run_block(|ledger| ledger.commit_value(assignment, "1", None));
    cluster.send_blocks(0, 0, usize::MAX);
    cluster.run_block(|ledger| ledger.commit_value(assignment, "2", create_finish("")));
    cluster.get_node(1).store_uploads(vec![create_chunk(origin, (1, 2), b"")]);
    cluster.send_blocks(1, 0, usize::MAX);
    while cluster.ledger.state.find_recorded(origin).is_some() {
        cluster.ledger.skip_blocks(1000);
    }
    cluster.ledger.healthy_leases.clear();
    cluster.advance_blocks(1);
    (0..2).for_each(|index| cluster.send_blocks(index, cluster.blocks.len() - 1, 1));
    for (index, is_exact) in [(1, false), (2, true)] {
        let node = cluster.get_node(0);
        let found = node.recordings.read_view(|view| view.find_recording(origin)).unwrap().unwrap();
        let expected = catalog::Committed { sequence: Sequence(index), index, is_exact };
        assert_eq!((found.find_committed(), found.end_height.is_some()), (Some(expected), true));
        node.run_round();
    }
}

/// A disk is wiped whenever another archive calls itself current, as an operator may do.
#[test]
fn a_current_archive_has_every_recording_while_archives_are_wiped_replaced_and_added() {
    let mut wipe_count = 0;
    for seed in 0..4 {
        let (rng, mut cluster) = (&mut StdRng::seed_from_u64(seed), Cluster::start(1, |_| {}));
        let mut origins = Vec::new();
        for step in 0..250 {
            let index = rng.random_range(0..cluster.archive_count);
            match rng.random_range(0..20) {
                _ if cluster.nodes[index].is_none() => cluster.start_node(index),
                // The others learn of it at their restart.
                _ if [20, 150].contains(&step) => {
                    cluster.archive_count += 1;
                    (0..cluster.archive_count).for_each(|index| cluster.start_node(index));
                }
                0 => {
                    origins.push(cluster.play_match(&[index], b""));
                    cluster.advance_blocks(3);
                }
                1 => cluster.stop_node(index),
                2 => {
                    let cause = io::Error::other("the test says so");
                    cluster.get_node(index).recordings.replace_store(&cause).unwrap();
                }
                3..6 if (0..3).any(|other| other != index && cluster.is_current(other)) => {
                    cluster.wipe_node(index);
                    wipe_count += 1;
                }
                3..8 => cluster.send_blocks(index, 0, rng.random_range(1..10)),
                8..11 => cluster.repair_node(index),
                11..13 => cluster.send_blocks(index, 0, usize::MAX),
                _ if cluster.get_node(index).recordings.get_height() == Height::ZERO => {}
                13..15 => {
                    cluster.get_node(index).run_copier(|copier| _ = copier.continue_salvage())
                }
                15 => cluster.get_node(index).run_copier(Copier::start_round),
                16 => cluster.get_node(index).run_copier(|copier| _ = copier.continue_round()),
                _ => cluster.get_node(index).run_round(),
            }
            for node in
                (0..3).filter(|&it| cluster.is_current(it)).flat_map(|it| &cluster.nodes[it])
            {
                let has_all = origins.iter().all(|&origin| node.has_match(origin));
                assert!(has_all, "seed {seed}, step {step}");
            }
        }
        (0..3).for_each(|index| cluster.start_node(index));
        for index in [0, 1, 2, 0, 1, 2] {
            cluster.advance_blocks(1);
            (0..3).for_each(|index| cluster.send_blocks(index, 0, usize::MAX));
            cluster.repair_node(index);
        }
        let node = cluster.get_node(2);
        assert!(origins.iter().all(|&origin| node.has_match(origin)), "seed {seed}");
        assert!(cluster.is_current(2), "seed {seed}");
    }
    assert!(wipe_count >= 10, "{wipe_count}");
}
