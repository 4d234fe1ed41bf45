//! The recordings that an archive stores. See `journal/recordings.md`.
//!
//! One thread runs the [`Writer`], and another the [`Copier`]. Any thread reads through
//! [`Recordings`].

mod access;
mod batch;
mod catalog;
mod chunks;
mod copying;
mod journal;
mod reader;
#[cfg(test)]
mod repair_tests;
mod repairs;
mod restore;
mod salvage;
mod store;
mod tables;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::ChunkUpload;
use leasehold_protocol::{ChainId, Error, Height, RecordingQuery, RecordingSubject, Token};
use tokio::sync::watch;

use self::access::Rights;
pub use self::chunks::check_chunk;
pub use self::copying::{Copier, CopyAnswer, CopyRequest, RecordingPeer};
use self::reader::Reader;
pub use self::reader::Reading;
use self::repairs::Repairs;
use self::salvage::{list_replaced_stores, move_corrupt_store};
use self::store::{Store, View};
use self::writer::Confirmation;
pub use self::writer::{StoreChange, Writer};
use crate::files::is_corruption;

#[derive(Clone, Debug)]
pub struct RecordingSettings {
    pub directory: PathBuf,
    pub chain_id: ChainId,
    /// A recording is kept for this long after its outcome.
    pub retained_blocks: u64,
    pub max_bytes_per_owner: u64,
}

#[derive(Default)]
pub struct RecordingCounters {
    pub byte_count: AtomicU64,
    /// Of the owner that has the most.
    pub max_owner_bytes: AtomicU64,
    /// The times that a limit has removed a recording, or the past of a live one.
    pub eviction_count: AtomicU64,
    pub copied_chunk_count: AtomicU64,
    pub read_error_count: AtomicU64,
}

pub struct Recordings {
    settings: RecordingSettings,
    /// `None` only while it is being replaced.
    store: RwLock<Option<Store>>,
    /// The last block whose positions readers see, or 0 before this process has had a new one.
    height: watch::Sender<Height>,
    changes: Sender<(StoreChange, Confirmation)>,
    change_receiver: Receiver<(StoreChange, Confirmation)>,
    repairs: Mutex<Repairs>,
    is_corrupt: AtomicBool,
    pub counters: RecordingCounters,
}

struct LockedStore<'a>(RwLockReadGuard<'a, Option<Store>>);

impl LockedStore<'_> {
    fn get(&self) -> &Store {
        self.0.as_ref().expect("a node stops if it cannot replace its recordings")
    }
}

impl Recordings {
    pub fn open(settings: RecordingSettings) -> io::Result<Self> {
        let (changes, change_receiver) = crossbeam_channel::unbounded();
        let recordings = Self {
            settings,
            store: RwLock::default(),
            height: watch::Sender::default(),
            changes,
            change_receiver,
            repairs: Mutex::default(),
            is_corrupt: false.into(),
            counters: RecordingCounters::default(),
        };
        let RecordingSettings { ref directory, chain_id, .. } = recordings.settings;
        match Store::open(directory, chain_id) {
            Err(error) if is_corruption(&error) => recordings.replace_store(&error)?,
            result => {
                *recordings.store.write().expect("no holder of the lock panics") = Some(result?)
            }
        }
        recordings.lock_repairs().is_salvaging = !list_replaced_stores(directory)?.is_empty();
        let header = recordings.lock_store().get().take_view().read_header()?;
        if !header.chain_id.has_common_ancestor(chain_id) {
            let message = format!("they are of chain {}, not {chain_id}", header.chain_id);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(recordings)
    }

    fn lock_store(&self) -> LockedStore<'_> {
        LockedStore(self.store.read().expect("no holder of the lock panics"))
    }

    fn lock_repairs(&self) -> MutexGuard<'_, Repairs> {
        self.repairs.lock().expect("no holder of the lock panics")
    }

    /// Continues with an empty store, which the copier fills from the corrupt one and from the peers.
    fn replace_store(&self, cause: &io::Error) -> io::Result<()> {
        let mut store = self.store.write().expect("no holder of the lock panics");
        drop(store.take());
        self.height.send_replace(Height::ZERO);
        let mut repairs = self.lock_repairs();
        repairs.require_round();
        (repairs.replacement_count, repairs.is_salvaging) = (repairs.replacement_count + 1, true);
        drop(repairs);
        self.is_corrupt.store(false, Ordering::Relaxed);
        self.counters.read_error_count.fetch_add(1, Ordering::Relaxed);
        let path = move_corrupt_store(&self.settings.directory)?;
        tracing::error!(%cause, "moved the corrupt recordings to {}", path.display());
        *store = Some(Store::open(&self.settings.directory, self.settings.chain_id)?);
        Ok(())
    }

    /// The cause of a failure names files, so it is only logged.
    fn read_view<T>(&self, read: impl FnOnce(&View<'_>) -> io::Result<T>) -> Result<T, Error> {
        let guard = self.lock_store();
        let store = guard.0.as_ref().ok_or_else(|| io::Error::other("the database is closed"));
        store.and_then(|store| read(&store.take_view())).map_err(|error| {
            self.is_corrupt.fetch_or(is_corruption(&error), Ordering::Relaxed);
            if (self.counters.read_error_count.fetch_add(1, Ordering::Relaxed) + 1)
                .is_power_of_two()
            {
                tracing::error!(%error, "cannot read the recordings");
            }
            Error::Unavailable("this archive cannot read its disk".to_owned())
        })
    }

    pub fn get_height(&self) -> Height {
        *self.height.borrow()
    }

    pub fn subscribe_height(&self) -> watch::Receiver<Height> {
        self.height.subscribe()
    }

    /// Whether it has copied all that its peers had of its gaps, at some time since its start.
    pub fn is_reconciled(&self) -> bool {
        self.lock_repairs().is_reconciled
    }

    /// Whether it has all that its peers have, apart from the last blocks up to `ledger_height`.
    pub fn is_current(&self, ledger_height: Height) -> bool {
        let height = self.get_height();
        !self.is_corrupt.load(Ordering::Relaxed)
            && self.lock_repairs().is_current(height, ledger_height)
    }

    /// Returns why a peer has failed in the copier's last round.
    pub fn find_peer_error(&self) -> Option<Error> {
        self.lock_repairs().peer_error.clone()
    }

    pub fn find_hole_count(&self) -> Option<u64> {
        self.lock_repairs().hole_count
    }

    /// Stores an executor's chunks, which [`check_chunk`] has accepted. Calls `confirm` once they are
    /// synced, and drops it after a failure. The caller bounds the unconfirmed ones.
    pub fn store_uploads(
        &self,
        uploads: Vec<ChunkUpload>,
        confirm: impl FnOnce() + Send + 'static,
    ) {
        let change = StoreChange::Uploads { uploads, is_copy: false, arrival_time: Instant::now() };
        drop(self.changes.send((change, Box::new(confirm))));
    }

    /// Returns once the writer has synced `change`.
    fn apply_change(&self, change: StoreChange) -> Result<(), Error> {
        let (sender, confirmation) = crossbeam_channel::bounded(1);
        drop(self.changes.send((change, Box::new(move || _ = sender.send(())))));
        confirmation
            .recv()
            .map_err(|_| Error::Unavailable("the recordings were replaced".to_owned()))
    }

    /// Reads the disk. The caller has checked that the request is from a peer.
    pub fn answer_peer(&self, request: &CopyRequest) -> Result<CopyAnswer, Error> {
        let answer = self.read_view(|view| {
            // The peer would conclude that nobody has the rest.
            if self.lock_repairs().is_salvaging {
                return Ok(Err(Error::Unavailable("the peer is repairing its disk".to_owned())));
            }
            copying::answer_request(view, request)
        });
        // The peer could never get past the corrupt part.
        if answer.is_err() && self.is_corrupt.load(Ordering::Relaxed) {
            drop(self.changes.send((StoreChange::Discard, Box::new(|| {}))));
        }
        answer?
    }

    /// Reads the disk. The caller has verified the signature of `token`, and has waited for a height.
    pub fn answer_query(
        &self,
        query: &RecordingQuery,
        token: &Token,
        state: &State,
    ) -> Result<Reading, Error> {
        let rights = Rights::new(token, state)?;
        let origin = match (&query.subject, rights.find_origin()) {
            (&RecordingSubject::Origin(origin), _) | (_, Some(origin)) => Some(origin),
            (RecordingSubject::Name(name), None) => {
                self.read_view(|view| view.find_origin(rights.signer, name))?
            }
        };
        // The view that follows has what the peers have sent.
        let has_asked_peers =
            origin.is_some_and(|origin| self.lock_repairs().has_asked_peers(origin));
        let reading = self.read_view(|view| {
            let header = view.read_header()?;
            let recording = origin.map(|origin| view.find_recording(origin)).transpose()?.flatten();
            let found =
                origin.zip(recording.as_ref()).filter(|(_, found)| found.description.is_some());
            let may_be_partial = header.skipped_heights.is_some_and(|(_, last_height)| {
                found.is_none_or(|(_, found)| {
                    found.first_height <= last_height
                        && found.end_height.is_none_or(|end| end >= last_height)
                })
            });
            if may_be_partial
                || header.height == Height::ZERO
                || header.chain_id != self.settings.chain_id
            {
                return Ok(Err(Error::Unavailable(
                    "this archive is copying its recordings".to_owned(),
                )));
            }
            let Some((found, description)) =
                found.and_then(|found| Some((found, found.1.description.as_ref()?)))
            else {
                return Ok(Err(create_absence_error(&query.subject)));
            };
            if let Err(error) = rights.check_recording(&query.subject, found, description) {
                return Ok(Err(error));
            }
            Reader::new(view, found, &rights, has_asked_peers).read_page(query.start).map(Ok)
        })??;
        if let Reading::Missing = reading {
            self.lock_repairs().awaited.extend(origin);
        }
        Ok(reading)
    }
}

fn create_absence_error(subject: &RecordingSubject) -> Error {
    Error::NotFound(match subject {
        RecordingSubject::Name(name) if !name.is_empty() => format!("a recording of {name:?}"),
        RecordingSubject::Name(_) => "a recording of the token's delegation".to_owned(),
        RecordingSubject::Origin(origin) => format!("a recording of delegation {origin}"),
    })
}
