//! Keeps the height at which the latest history started, on the voters and on the archives.
//!
//! An archive with an old or empty disk cannot know that another history has been served. So each
//! voter polls the archives for the greatest start height that they know, and each archive the voters.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use leasehold_archive::StartRegistry;
use leasehold_config::{LedgerConfig, PUBLIC_FILE_MODE, write_durable_file};
use leasehold_protocol::{ChainId, ChangePage, Error, Height};
use tokio::task::block_in_place;

use super::peers::{ArchiveClient, create_clients, create_voter_clients};

const FILE_NAME: &str = "history-start";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A voter polls a new archive only after its own restart, which may wait for that archive.
const RECORD_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct StartHeights {
    path: PathBuf,
    chain_id: ChainId,
    heights: Mutex<Heights>,
}

struct Heights {
    /// That of the file.
    own: Height,
    /// The last one of each polled node. It is 0 for an earlier release.
    answers: Vec<Option<Height>>,
}

/// The checksum covers `chain_id`, so the file of another chain is invalid.
fn encode_height(chain_id: ChainId, height: Height) -> String {
    let checksum = crc32fast::hash(&[chain_id.0, height.0.to_le_bytes()].concat());
    format!("{height} {checksum:08x}\n")
}

impl StartHeights {
    /// A missing or corrupt file counts as 0, because the other nodes have the height too. Must be
    /// called inside a tokio runtime.
    pub fn start(config: &LedgerConfig, chain_id: ChainId) -> io::Result<Arc<Self>> {
        let path = config.data_dir.join(FILE_NAME);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let height = text.split(' ').next().and_then(|field| field.parse().ok());
        let own = height.filter(|&it| text == encode_height(chain_id, it)).unwrap_or_default();
        let clients = match (config.is_archive(), config.is_replica()) {
            (true, _) => create_voter_clients(config, chain_id)?,
            (false, false) => create_clients(config, chain_id)?,
            (false, true) => Vec::new(),
        };
        let heights = Mutex::new(Heights { own, answers: vec![None; clients.len()] });
        let start_heights = Arc::new(Self { path, chain_id, heights });
        for (index, client) in clients.into_iter().enumerate() {
            tokio::spawn(start_heights.clone().poll_node(index, client));
        }
        Ok(start_heights)
    }

    /// Answers a query with `START_HEIGHT_CONSISTENCY`.
    pub fn create_page(&self) -> ChangePage {
        let height = self.lock_heights().own;
        ChangePage {
            blocks: Vec::new(),
            next_height: height,
            next_key: None,
            oldest_height: height,
        }
    }

    async fn poll_node(self: Arc<Self>, index: usize, mut client: ArchiveClient) {
        loop {
            let answer = match client.fetch_start_height().await {
                Err(Error::Invalid(_)) => Some(Height::ZERO),
                result => result.ok(),
            };
            if let Some(height) = answer {
                if height > self.lock_heights().own
                    && let Err(error) = block_in_place(|| self.raise_height(height))
                {
                    tracing::warn!(%error, %height, "cannot record the start of the history");
                }
                self.lock_heights().answers[index] = answer;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn raise_height(&self, height: Height) -> io::Result<()> {
        static FILE_LOCK: Mutex<()> = Mutex::new(());
        let _guard = FILE_LOCK.lock().expect("no holder of the lock panics");
        if height > self.lock_heights().own {
            let text = encode_height(self.chain_id, height);
            write_durable_file(&self.path, text.as_bytes(), PUBLIC_FILE_MODE)
                .map_err(io::Error::other)?;
            self.lock_heights().own = height;
        }
        Ok(())
    }

    fn lock_heights(&self) -> MutexGuard<'_, Heights> {
        self.heights.lock().expect("no holder of the lock panics")
    }
}

impl Heights {
    fn has_majority_from(&self, min_height: Height) -> bool {
        let answers = self.answers.iter().filter(|&&answer| answer >= Some(min_height));
        self.answers.is_empty() || answers.count() > self.answers.len() / 2
    }
}

impl StartRegistry for StartHeights {
    fn find_start_height(&self) -> Option<Height> {
        let heights = self.lock_heights();
        let height = heights.answers.iter().flatten().copied().fold(heights.own, Height::max);
        heights.has_majority_from(Height::ZERO).then_some(height)
    }

    fn record_start_height(&self, height: Height) -> io::Result<()> {
        self.raise_height(height)?;
        let deadline = Instant::now() + RECORD_TIMEOUT;
        while !self.lock_heights().has_majority_from(height) {
            if Instant::now() >= deadline {
                tracing::warn!(%height, "most voters have yet to record the start of the history");
                break;
            }
            thread::sleep(POLL_INTERVAL / 10);
        }
        Ok(())
    }
}

#[test]
fn history_start_format_is_pinned() {
    leasehold_formats::Format::new(FILE_NAME, 1)
        .add_sample("file", encode_height(ChainId([1; 8]), Height(7)))
        .assert_pinned();
}
