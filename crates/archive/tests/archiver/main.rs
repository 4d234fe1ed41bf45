//! Two archivers, each of which copies from the other: after a hole, a loss and corruption.

#[allow(dead_code, unused_imports, unused_macros)]
#[path = "../../../ledger-state/tests/state_machine/fixture.rs"]
mod fixture;
mod node;
mod random_disks;

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use leasehold_archive::{Archive, Settings};
use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::State;
use leasehold_protocol::*;

use self::fixture::CHAIN_ID;
use self::node::*;

const WRITER: PublicKey = PublicKey([2; 32]);

/// Block `n` is at index `n - 1`, and writes one of 20 keys.
fn build_chain(block_count: u64) -> Vec<Arc<BlockRecord>> {
    let permissions = vec![Permission::Administer, Permission::Write(String::new())];
    let principals = vec![Principal { name: "writer".into(), keys: vec![WRITER], permissions }];
    let parameters = Parameters::default();
    let genesis = Genesis { chain_id: CHAIN_ID, parameters, principals, import_hash: None };
    let mut state = State::from_genesis(&genesis, None).unwrap();
    let build_block = |nonce| {
        let (keys, mut operations) =
            (KeyList::new([format!("k{}", nonce % 20)]).unwrap(), Vec::new());
        Operation::Put { record: 0, value: &[nonce as u8; 1000] }.encode(&mut operations);
        let body = Body::Write { keys, operations: operations.into() };
        let valid_until_height = state.get_height() + 1;
        let transaction =
            Transaction { chain_id: CHAIN_ID, signer: WRITER, valid_until_height, nonce, body };
        let mut pending = state.begin_block();
        pending.apply_transaction(&transaction.leave_unsigned()).unwrap();
        let (next_state, block, effects) = pending.finish(nonce);
        state = next_state;
        Arc::new(BlockRecord::new(block, effects))
    };
    (1..=block_count).map(build_block).collect()
}

#[track_caller]
fn assert_equal_histories([first, second]: &[Node; 2], height: u64, expected_oldest: u64) {
    let oldest = Height(expected_oldest);
    for node in [first, second] {
        assert_eq!(node.wait_for_height(height).oldest_height, Some(oldest));
        assert_eq!(node.read_changes(oldest).unwrap().len() as u64, height - expected_oldest);
    }
    assert_eq!(first.read_changes(oldest), second.read_changes(oldest));
    assert_eq!(first.read_view(oldest), second.read_view(oldest));
}

#[test]
fn fills_a_hole_from_the_peer_or_replaces_a_history_that_the_peer_does_not_continue() {
    let chain = build_chain(100);
    for (history_blocks, expected_oldest) in [(1000, 0), (30, 70)] {
        let nodes = start_nodes(|settings| settings.history_blocks = history_blocks);
        nodes[0].send_blocks(&chain);
        nodes[0].wait_for_height(100);
        nodes[1].send_blocks(&chain[..10]);
        nodes[1].release_states();
        nodes[1].send_blocks(&chain[90..]);
        nodes[1].wait_for_height(100);
        nodes.iter().for_each(Node::release_states);
        assert_equal_histories(&nodes, 100, expected_oldest);
        assert_eq!(
            nodes[1].directory.path().join("history.replaced").exists(),
            expected_oldest > 0
        );
    }
}

#[test]
fn two_archives_without_history_agree_on_one_start() {
    let (chain, nodes) = (build_chain(60), start_nodes::<2>(|_| {}));
    nodes[1].send_blocks(&chain[30..]);
    nodes[1].wait_until(|status| status.lacks_history);
    assert_eq!(nodes[1].archive.get_progress().status.height, None);
    nodes[0].send_blocks(&chain[50..]);
    assert_equal_histories(&nodes, 60, 50);
    assert!(nodes.iter().all(|node| node.archive.get_progress().status.has_gap));
    assert_eq!(nodes[1].read_changes(Height(49)), Err(Error::Gap { oldest: 50 }));
}

#[test]
fn a_new_history_continues_no_height_that_a_lost_one_may_have_served() {
    let (chain, nodes) = (build_chain(60), start_nodes_at::<2>(Height(55), |_| {}));
    nodes.iter().for_each(|node| node.send_blocks(&chain[20..]));
    assert_equal_histories(&nodes, 60, 56);
    assert_eq!(nodes[1].read_changes(Height(55)), Err(Error::Gap { oldest: 56 }));
}

#[test]
fn a_corrupt_history_is_refused_and_then_repaired() {
    let (chain, nodes) = (build_chain(40), start_nodes::<2>(|_| {}));
    for node in &nodes {
        node.send_blocks(&chain[..30]);
        node.wait_for_height(30);
    }
    let segments = fs::read_dir(nodes[0].directory.path().join("history/changes")).unwrap();
    let path = segments.last().unwrap().unwrap().path();
    let mut bytes = fs::read(&path).unwrap();
    bytes[5000] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(matches!(nodes[0].read_changes(Height::ZERO), Err(Error::Unavailable(_))));
    assert_eq!(nodes[0].archive.get_read_error_count(), 1);
    nodes[0].release_states();
    nodes.iter().for_each(|node| node.send_blocks(&chain[30..]));
    assert_equal_histories(&nodes, 40, 0);
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(directory).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    paths.into_iter().flat_map(|it| if it.is_dir() { list_files(&it) } else { vec![it] }).collect()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// A segment then has about 25 blocks.
fn limit_segments(settings: &mut Settings) {
    settings.max_history_bytes = 200_000;
}

#[test]
fn an_only_archive_rebuilds_any_corrupt_or_missing_segment_from_its_index() {
    let chain = build_chain(110);
    let corruptions: [fn(&Path); 4] = [
        |path| flip_bit(path, 0),
        |path| flip_bit(path, 2000),
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, "").unwrap(),
    ];
    for (corrupt_segment, index) in corruptions.iter().flat_map(|it| [(it, 0), (it, 1), (it, 3)]) {
        let [node] = start_nodes(limit_segments);
        node.send_blocks(&chain[..90]);
        node.wait_for_height(90);
        let expected = node.read_changes(Height::ZERO).unwrap();
        let directory = node.stop_archiver();
        let segments = list_files(&directory.path().join("history/changes"));
        assert_eq!(segments.len(), 4);
        corrupt_segment(&segments[index]);
        let [node] = start_nodes_in([directory], Height(90), &Arc::default(), limit_segments);
        node.send_blocks(&chain[90..]);
        assert_eq!(node.wait_for_height(110).oldest_height, Some(Height::ZERO));
        let blocks = node.wait_for_page(&create_changes_query(Height::ZERO));
        assert!(blocks.len() == 110 && blocks[..90] == expected, "segment {index}");
    }
}

#[test]
fn keeps_its_history_or_reports_the_loss_of_any_file() {
    let chain = build_chain(60);
    let create_directory = || {
        let [node] = start_nodes(limit_segments);
        node.send_blocks(&chain[..50]);
        node.wait_for_height(50);
        (node.read_changes(Height::ZERO).unwrap(), node.read_view(Height(50)), node.stop_archiver())
    };
    for file_index in 0.. {
        let (changes, view, directory) = create_directory();
        let paths = list_files(&directory.path().join("history"));
        let Some(path) = paths.get(file_index) else { return assert!(file_index >= 10) };
        fs::remove_file(path).unwrap();
        let [node] = start_nodes_in([directory], Height(50), &Arc::default(), limit_segments);
        node.send_blocks(&chain[40..]);
        if node.wait_for_height(60).oldest_height == Some(Height::ZERO) {
            assert!(node.wait_for_page(&create_changes_query(Height::ZERO))[..50] == changes);
            assert!(node.read_view(Height(50)) == view, "{path:?}");
        } else {
            assert!(node.archive.get_read_error_count() > 0, "{path:?}");
            assert!(node.directory.path().join("history.replaced").exists());
        }
    }
}

#[test]
fn a_corrupt_block_expires_like_any_other() {
    let (chain, nodes) = (build_chain(80), start_nodes::<2>(|it| it.history_blocks = 30));
    for (node, offset) in nodes.iter().zip([5000, 15_000]) {
        node.send_blocks(&chain[..30]);
        node.wait_for_height(30);
        flip_bit(&list_files(&node.directory.path().join("history/changes"))[0], offset);
    }
    for node in &nodes {
        node.send_blocks(&chain[30..]);
        node.wait_for_height(80);
        node.release_states();
        assert!(!node.directory.path().join("history.replaced").exists());
        assert_eq!(node.archive.get_read_error_count(), 1);
    }
    assert_equal_histories(&nodes, 80, 50);
}

#[test]
fn keeps_a_history_with_a_corrupt_index_until_it_has_a_whole_copy() {
    let chain = build_chain(100);
    for is_peer_corrupt in [false, true] {
        // A new history has its first view in a table.
        let nodes = start_nodes::<2>(|_| {});
        nodes.iter().for_each(|node| node.send_blocks(&chain[40..50]));
        nodes.iter().for_each(|node| _ = node.wait_for_height(50));
        let expected_view = nodes[0].read_view(Height(40));
        let directories = nodes.map(Node::stop_archiver);
        for directory in &directories[..1 + usize::from(is_peer_corrupt)] {
            let tables = list_files(&directory.path().join("history/index/keyspaces/1/tables"));
            flip_bit(&tables[0], 10_000);
        }
        let nodes = start_nodes_in(directories, Height(50), &Arc::default(), |_| {});
        nodes.iter().for_each(|node| node.send_blocks(&chain[50..60]));
        nodes.iter().for_each(|node| _ = node.wait_for_height(60));
        let (prefix, height) = (String::new(), Some(Height(40)));
        let query = HistoryQuery::Records { prefix, height, after_key: None, limit: u32::MAX };
        assert!(matches!(nodes[0].archive.answer_query(&query), Err(Error::Unavailable(_))));
        for node in &nodes {
            node.release_states();
            node.send_blocks(&chain[60..]);
        }
        if !is_peer_corrupt {
            assert_eq!(nodes[0].wait_for_page(&query), expected_view);
        }
        nodes
            .iter()
            .for_each(|node| assert_eq!(node.wait_for_height(100).oldest_height, Some(Height(40))));
        assert!(nodes.iter().all(|node| node.read_changes(Height(40)).unwrap().len() == 60));
        assert!(!is_peer_corrupt || !nodes[0].directory.path().join("history.replaced").exists());
    }
}

#[test]
#[should_panic(expected = "bug 386")]
fn an_only_archive_keeps_its_intact_changes_although_its_index_is_unreadable() {
    let chain = build_chain(60);
    let [intact_count, corrupt_count] = [false, true].map(|is_corrupt| {
        // A new history has its first view in a table.
        let [node] = start_nodes(|_| {});
        node.send_blocks(&chain[40..50]);
        node.wait_for_height(50);
        let directory = node.stop_archiver();
        if is_corrupt {
            let table = &list_files(&directory.path().join("history/index/keyspaces/1/tables"))[0];
            let byte_count = fs::metadata(table).unwrap().len() as usize;
            (0..byte_count).step_by(50).for_each(|offset| flip_bit(table, offset));
        }
        let [node] = start_nodes_in([directory], Height(50), &Arc::default(), |_| {});
        node.send_blocks(&chain[50..]);
        node.wait_for_height(60);
        node.read_changes(Height(40)).map(|blocks| blocks.len())
    });
    assert_eq!(intact_count, Ok(20));
    assert_eq!(corrupt_count, Ok(20), "bug 386");
}

#[test]
fn no_old_or_empty_disk_continues_the_heights_of_a_later_start() {
    let (chain, registry) = (build_chain(180), Arc::default());
    let run_node = |directory, blocks: std::ops::Range<usize>, ledger_height| {
        let [node] = start_nodes_in([directory], Height(ledger_height), &registry, |_| {});
        node.send_blocks(&chain[blocks.clone()]);
        let oldest_height = node.wait_for_height(blocks.end as u64).oldest_height.unwrap();
        (node.stop_archiver(), oldest_height.0)
    };
    let create_directory = || tempfile::tempdir().unwrap();
    let (old_directory, oldest_height) = run_node(create_directory(), 0..130, 0);
    assert_eq!(oldest_height, 0);
    let (directory, oldest_height) = run_node(create_directory(), 130..140, 135);
    assert_eq!(oldest_height, 136);
    assert_eq!(run_node(directory, 135..150, 145).1, 136);
    let (directory, oldest_height) = run_node(old_directory, 120..155, 150);
    assert_eq!(oldest_height, 151);
    assert_eq!(run_node(create_directory(), 0..170, 160).1, 161);

    // The first history is still the only copy of its changes.
    let (directory, _) = run_node(directory, 155..180, 170);
    let replaced_files = list_files(&directory.path().join("history.replaced/changes"));
    assert!(replaced_files[0].ends_with("00000000000000000001.segment"), "{replaced_files:?}");
}

#[test]
fn counts_a_corrupt_block_in_the_last_segment_but_not_an_incomplete_one() {
    let chain = build_chain(30);
    type Modification = fn(&mut Vec<u8>);
    let cases: [(Modification, u64); 6] = [
        (|_| {}, 0),
        (|bytes| bytes.truncate(5000), 0),
        (|bytes| bytes[5000..].fill(0), 0),
        (|bytes| bytes[5000] ^= 1, 1),
        (|bytes| bytes[0] ^= 1, 1),
        (|bytes| *bytes.last_mut().unwrap() ^= 1, 1),
    ];
    for (index, (modify_segment, expected_count)) in cases.into_iter().enumerate() {
        let settings = OnceCell::new();
        let [node] = start_nodes::<1>(|initial| drop(settings.set(initial.clone())));
        node.send_blocks(&chain);
        node.wait_for_height(30);
        let directory = node.stop_archiver();
        let segments = fs::read_dir(directory.path().join("history/changes")).unwrap();
        let path = segments.last().unwrap().unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        modify_segment(&mut bytes);
        fs::write(path, bytes).unwrap();
        let archive = Archive::open(settings.into_inner().unwrap()).unwrap();
        assert_eq!(archive.get_read_error_count(), expected_count, "case {index}");
    }
}

#[test]
fn recovers_every_retained_state_and_names_a_gap_in_the_blocks() {
    let chain = build_chain(200);
    for (retained_blocks, max_block_bytes) in [(40, u64::MAX), (1000, 250_000)] {
        let [node] = start_nodes(|settings| {
            (settings.retained_blocks, settings.max_block_bytes) =
                (retained_blocks, max_block_bytes);
        });
        for block in chain[..170].iter().chain(&chain[180..]) {
            node.send_blocks(std::slice::from_ref(block));
            node.wait_for_height(block.height.0);
            // A repeated block only makes the archiver look for a finished snapshot.
            while node.directory.path().join("blocks/snapshot.new").exists() {
                node.send_blocks(std::slice::from_ref(block));
                thread::sleep(Duration::from_millis(1));
            }
        }
        node.release_states();
        for height in (165..=170).chain(180..=200) {
            let expected_hash = chain[height as usize - 1].effects.get_state().get_hash();
            assert_eq!(node.recover_state(height).unwrap().get_hash(), expected_hash);
        }
        assert_eq!(node.recover_state(175).err(), Some(Error::Gap { oldest: 180 }));
        assert!(matches!(node.recover_state(100).err(), Some(Error::Gap { oldest: 101..=165 })));
        assert!(matches!(node.recover_state(201).err(), Some(Error::Unavailable(_))));
        let progress = node.archive.get_progress();
        assert!(progress.has_block_gap && progress.block_bytes <= max_block_bytes, "{progress:?}");
    }
}
