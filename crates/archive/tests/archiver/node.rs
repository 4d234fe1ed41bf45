//! An archiver on its own thread, whose peers are in the same process.

use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use leasehold_archive::{
    Archive, Archiver, Input, Peer, Settings, StartRegistry, read_recovery_stream,
};
use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::State;
use leasehold_protocol::*;
use tempfile::TempDir;

use crate::fixture::CHAIN_ID;

const TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_changes_query(after_height: Height) -> HistoryQuery {
    HistoryQuery::Changes { prefix: String::new(), after_height, after_key: None, limit: u32::MAX }
}

struct LocalPeer(NodeIndex, Arc<Archive>);

impl Peer for LocalPeer {
    fn get_index(&self) -> NodeIndex {
        self.0
    }

    fn fetch_status(&mut self) -> Result<ArchiveStatus, Error> {
        Ok(self.1.get_progress().status)
    }

    /// Short pages split the view.
    fn fetch_page(&mut self, mut query: HistoryQuery) -> Result<ChangePage, Error> {
        let (HistoryQuery::Changes { limit, .. }
        | HistoryQuery::Records { limit, .. }
        | HistoryQuery::Key { limit, .. }) = &mut query;
        *limit = 7;
        self.1.answer_query(&query).map(|(_, page)| page)
    }
}

#[derive(Default)]
pub struct LocalRegistry(Mutex<Height>);

impl StartRegistry for LocalRegistry {
    fn find_start_height(&self) -> Option<Height> {
        Some(*self.0.lock().unwrap())
    }

    fn record_start_height(&self, height: Height) -> std::io::Result<()> {
        *self.0.lock().unwrap() = height;
        Ok(())
    }
}

pub struct Node {
    inputs: Sender<Input>,
    thread: JoinHandle<std::io::Result<()>>,
    pub archive: Arc<Archive>,
    pub directory: TempDir,
}

pub fn start_nodes<const N: usize>(configure: impl Fn(&mut Settings)) -> [Node; N] {
    start_nodes_at(Height::ZERO, configure)
}

pub fn start_nodes_at<const N: usize>(
    ledger_height: Height,
    configure: impl Fn(&mut Settings),
) -> [Node; N] {
    let directories = [(); N].map(|()| tempfile::tempdir().unwrap());
    start_nodes_in(directories, ledger_height, &Arc::default(), configure)
}

pub fn start_nodes_in<const N: usize>(
    directories: [TempDir; N],
    ledger_height: Height,
    registry: &Arc<LocalRegistry>,
    configure: impl Fn(&mut Settings),
) -> [Node; N] {
    let archives = directories.map(|directory| {
        let mut settings = Settings {
            directory: directory.path().to_owned(),
            chain_id: CHAIN_ID,
            history_blocks: 1000,
            max_history_bytes: u64::MAX,
            retained_blocks: 1000,
            max_block_bytes: u64::MAX,
        };
        configure(&mut settings);
        (Arc::new(Archive::open(settings).unwrap()), directory)
    });
    let all = archives.each_ref().map(|(archive, _)| archive.clone());
    let mut indexes = 0..;
    archives.map(|(archive, directory)| {
        let index = indexes.next().unwrap();
        let others = (0..).zip(all.clone()).filter(|(other, _)| *other != index);
        let peers =
            others.map(|(index, archive)| Box::new(LocalPeer(index, archive)) as _).collect();
        let (archiver, inputs) = Archiver::new(
            archive.clone(),
            index,
            Box::new(move || Ok(ledger_height)),
            registry.clone(),
        );
        Node { inputs, thread: thread::spawn(|| archiver.run(peers)), archive, directory }
    })
}

impl Node {
    pub fn send_blocks(&self, blocks: &[Arc<BlockRecord>]) {
        for block in blocks {
            self.inputs.send(Input::Block(block.height.0, block.clone())).unwrap();
        }
    }

    pub fn stop_archiver(self) -> TempDir {
        drop((self.inputs, self.archive));
        self.thread.join().unwrap().unwrap();
        self.directory
    }

    /// Repeats the read while the archive repairs itself. An idle archiver needs an input for that.
    #[track_caller]
    pub fn wait_for_page(&self, query: &HistoryQuery) -> Vec<ChangeBlock> {
        let start_time = Instant::now();
        loop {
            match self.archive.answer_query(query) {
                Ok((_, page)) => return page.blocks,
                Err(Error::Unavailable(_)) if start_time.elapsed() < TIMEOUT => {}
                Err(error) => panic!("{error}"),
            }
            self.release_states();
        }
    }

    pub fn release_states(&self) {
        let (sender, released) = crossbeam_channel::bounded(0);
        self.inputs.send(Input::ReleaseStates(sender)).unwrap();
        released.recv().unwrap_err();
    }

    #[track_caller]
    pub fn wait_until(&self, is_reached: impl Fn(&ArchiveStatus) -> bool) -> ArchiveStatus {
        let start_time = Instant::now();
        loop {
            let status = self.archive.get_progress().status;
            if is_reached(&status) {
                return status;
            }
            assert!(start_time.elapsed() < TIMEOUT && !self.thread.is_finished(), "{status:?}");
            thread::sleep(Duration::from_millis(2));
        }
    }

    #[track_caller]
    pub fn wait_for_height(&self, height: u64) -> ArchiveStatus {
        self.wait_until(|status| status.is_serving && status.stored_log_index == height)
    }

    pub fn read_changes(&self, after_height: Height) -> Result<Vec<ChangeBlock>, Error> {
        self.archive.answer_query(&create_changes_query(after_height)).map(|(_, page)| page.blocks)
    }

    pub fn read_view(&self, height: Height) -> Vec<ChangeBlock> {
        let query = HistoryQuery::Records {
            prefix: String::new(),
            height: Some(height),
            after_key: None,
            limit: u32::MAX,
        };
        self.archive.answer_query(&query).unwrap().1.blocks
    }

    pub fn recover_state(&self, height: u64) -> Result<State, Error> {
        let mut stream = Vec::new();
        let hash =
            self.archive.open_recovery_stream(Height(height))?.write_stream(&mut stream).unwrap();
        let state =
            read_recovery_stream(&stream[..], |input| State::read_snapshot(input), |_, _| Ok(()))
                .unwrap();
        assert_eq!((state.get_height(), state.get_hash()), (Height(height), hash));
        Ok(state)
    }
}
