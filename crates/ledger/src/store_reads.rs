//! How a node's threads wait for its record store, and how long they have been waiting.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::{io, thread};

use leasehold_ledger_core::MAX_PREFETCH_KEYS;
use leasehold_ledger_state::{RangePart, RecordStore, SharedPage, StoreChange};
use leasehold_os::read_clock;
use leasehold_protocol::{Height, Time};
use tokio::runtime::{Handle, RuntimeFlavor};

/// The reads that a solid-state disk needs in flight for its full rate.
pub(crate) const READ_THREAD_COUNT: usize = 32;

/// The start of one thread's wait in progress. Readers share no lock, which each would miss twice.
type WaitStart = Mutex<Option<Time>>;

/// Those of all threads that have waited. A process runs one node.
static WAIT_STARTS: Mutex<Vec<Weak<WaitStart>>> = Mutex::new(Vec::new());
/// What a test adds to each read, in milliseconds.
#[cfg(feature = "fault-injection")]
pub(crate) static INJECTED_DELAY_MS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static WAIT_START: Arc<WaitStart> = {
        let wait_start = Arc::default();
        lock_mutex(&WAIT_STARTS).push(Arc::downgrade(&wait_start));
        wait_start
    };
    static HAS_LEFT_RUNTIME: Cell<bool> = const { Cell::new(false) };
    static THREAD_WAIT_COUNT: Cell<u64> = const { Cell::new(0) };
    static IS_SEQUENCER: Cell<bool> = const { Cell::new(false) };
}

/// The time that the sequencer's thread has spent in completed waits, in nanoseconds.
static SEQUENCER_WAIT_NANOS: AtomicU64 = AtomicU64::new(0);

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

pub(crate) fn find_oldest_wait() -> Option<Time> {
    let mut wait_starts = lock_mutex(&WAIT_STARTS);
    wait_starts.retain(|wait_start| wait_start.strong_count() > 0);
    wait_starts.iter().filter_map(|wait_start| *lock_mutex(&*wait_start.upgrade()?)).min()
}

pub(crate) fn mark_sequencer_thread() {
    IS_SEQUENCER.set(true);
}

/// Returns a running total.
pub(crate) fn get_sequencer_wait_time() -> std::time::Duration {
    std::time::Duration::from_nanos(SEQUENCER_WAIT_NANOS.load(Relaxed))
}

/// Runs one turn of a connection. Each wait for the store moves the other tasks of the runtime's
/// thread to another thread, or if `expects_waits` the whole turn does. Also returns whether it waited.
pub(crate) fn run_turn<T>(expects_waits: bool, turn: impl FnOnce() -> T) -> (T, bool) {
    let old_count = THREAD_WAIT_COUNT.get();
    let result = if expects_waits { leave_runtime(turn) } else { turn() };
    (result, THREAD_WAIT_COUNT.get() > old_count)
}

/// `block_in_place` would panic in a runtime that has only one thread.
fn leave_runtime<T>(run: impl FnOnce() -> T) -> T {
    if HAS_LEFT_RUNTIME.replace(true) {
        return run();
    }
    let result = match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(run),
        _ => run(),
    };
    HAS_LEFT_RUNTIME.set(false);
    result
}

pub(crate) fn wait_for_store<T>(read: impl FnOnce() -> T) -> T {
    let start_time = read_clock();
    THREAD_WAIT_COUNT.set(THREAD_WAIT_COUNT.get() + 1);
    WAIT_START.with(|wait_start| *lock_mutex(wait_start) = Some(start_time));
    let result = leave_runtime(|| {
        #[cfg(feature = "fault-injection")]
        while (read_clock() - start_time).as_millis() < INJECTED_DELAY_MS.load(Relaxed).into() {
            thread::sleep(std::time::Duration::from_millis(1));
        }
        read()
    });
    WAIT_START.with(|wait_start| *lock_mutex(wait_start) = None);
    if IS_SEQUENCER.get() {
        SEQUENCER_WAIT_NANOS.fetch_add((read_clock() - start_time).as_nanos() as u64, Relaxed);
    }
    result
}

/// Makes the reads of `store` block no runtime, and count toward the leader's handover.
pub(crate) fn monitor_reads(store: Arc<dyn RecordStore>) -> Arc<dyn RecordStore> {
    Arc::new(MonitoredStore(store))
}

struct MonitoredStore(Arc<dyn RecordStore>);

impl RecordStore for MonitoredStore {
    fn find_page(&self, key: &[u8]) -> io::Result<SharedPage> {
        wait_for_store(|| self.0.find_page(key))
    }

    /// More keys than one prefetch has are those of a block that no preview announced, as in a
    /// replay. Threads of their own keep them from waiting behind the queued prefetches.
    fn find_pages(&self, keys: &[&[u8]]) -> Vec<io::Result<SharedPage>> {
        if keys.len() <= MAX_PREFETCH_KEYS {
            return wait_for_store(|| self.0.find_pages(keys));
        }
        let chunks = keys.chunks(keys.len().div_ceil(READ_THREAD_COUNT).max(MAX_PREFETCH_KEYS / 2));
        wait_for_store(|| {
            thread::scope(|scope| {
                let readers =
                    Vec::from_iter(chunks.map(|keys| scope.spawn(|| self.0.find_pages(keys))));
                let pages = readers.into_iter().map(|reader| reader.join());
                pages.flat_map(|pages| pages.expect("a read does not panic")).collect()
            })
        })
    }

    /// Only scans of the whole store call this. They run at a low priority, so their time means nothing.
    fn read_pages(&self, start: &[u8], max_count: usize) -> io::Result<Vec<SharedPage>> {
        self.0.read_pages(start, max_count)
    }

    fn read_range(&self, start: &[u8], end: &[u8], max_count: usize) -> io::Result<RangePart> {
        wait_for_store(|| self.0.read_range(start, end, max_count))
    }

    fn write_batch(
        &self,
        height: Height,
        changes: &mut dyn Iterator<Item = StoreChange>,
    ) -> io::Result<Arc<dyn RecordStore>> {
        self.0.write_batch(height, changes).map(monitor_reads)
    }

    fn is_durable(&self) -> bool {
        self.0.is_durable()
    }

    fn find_height(&self) -> Option<Height> {
        self.0.find_height()
    }

    fn get_replaced_bytes(&self) -> u64 {
        self.0.get_replaced_bytes()
    }
}
