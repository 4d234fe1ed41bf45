//! No failure of a system call that changes a file makes one of the three databases count as corrupt.
//!
//! This program replaces those functions of libc, so it has only one test.
#![cfg(target_os = "linux")]
#![allow(unsafe_code)]

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use leasehold_archive::History;
use leasehold_archive::recordings::{RecordingSettings, Recordings};
use leasehold_ledger_state::{Page, RecordStore, SettledView, StoreChange};
use leasehold_protocol::{ChainId, Change, ChangeBlock, ChangeCause, Height, Version};
use leasehold_store::DiskStore;
use libc::{c_char, c_int, c_void, off_t};

const CHAIN_ID: ChainId = ChainId([1; 8]);
/// The number of calls before the one that fails. It is negative while none will.
static REMAINING_CALLS: AtomicI64 = AtomicI64::new(-1);

macro_rules! replace_functions {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty = $number:ident($($value:expr),*);)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            // SAFETY: The system call takes the arguments of the function, whose caller vouches for them.
            unsafe {
                if REMAINING_CALLS.fetch_sub(1, Ordering::SeqCst) == 0 {
                    *libc::__errno_location() = libc::EIO;
                    return -1;
                }
                libc::syscall(libc::$number, $($value),*) as $result
            }
        }
    )*};
}

replace_functions! {
    // Nothing here loses its power, so a sync that succeeds need not wait for the disk.
    fsync(_file: c_int) -> c_int = SYS_sched_yield();
    fdatasync(_file: c_int) -> c_int = SYS_sched_yield();
    ftruncate64(file: c_int, length: off_t) -> c_int = SYS_ftruncate(file, length);
    write(file: c_int, bytes: *const c_void, count: usize) -> isize = SYS_write(file, bytes, count);
    unlink(path: *const c_char) -> c_int = SYS_unlinkat(libc::AT_FDCWD, path, 0);
    mkdir(path: *const c_char, mode: u32) -> c_int = SYS_mkdirat(libc::AT_FDCWD, path, mode);
    rename(old: *const c_char, new: *const c_char) -> c_int =
        SYS_renameat2(libc::AT_FDCWD, old, libc::AT_FDCWD, new, 0);
}

/// Fails each call of `run` in turn, in two successive runs. `run` must verify the directory's data.
fn fail_each_call(create: impl Fn(&Path), run: impl Fn(&Path) -> io::Result<()>) {
    for call_index in 0.. {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("database");
        create(&directory);
        let has_failed = [(); 2].map(|()| {
            REMAINING_CALLS.store(call_index, Ordering::SeqCst);
            let result = run(&directory);
            let has_failed = REMAINING_CALLS.swap(-1, Ordering::SeqCst) < 0;
            if let Err(error) = result {
                assert!(
                    has_failed && error.kind() != ErrorKind::InvalidData,
                    "call {call_index}: {error}"
                );
            }
            has_failed
        });
        run(&directory).unwrap_or_else(|error| panic!("after call {call_index}: {error}"));
        if has_failed == [false; 2] {
            return assert!(call_index >= 3, "only {call_index} calls can fail");
        }
    }
}

fn create_store(directory: &Path) {
    let mut pages = [Ok(Page::from_entry(b"first", b"value").into())].into_iter();
    DiskStore::create(directory, 0, Height(0), &mut pages).unwrap();
}

/// Five batches include a compaction.
fn write_store(directory: &Path) -> io::Result<()> {
    let mut store: Arc<dyn RecordStore> = Arc::new(DiskStore::open(directory, 0)?);
    for _ in 0..5 {
        let height = store.find_height().unwrap();
        for key in (1..=height.0).map(|number| number.to_string()).chain(["first".to_owned()]) {
            assert_eq!(store.find_page(key.as_bytes())?.len(), 1, "{key}");
        }
        let change = StoreChange::new((height + 1).to_string().as_bytes(), Some(b"value"));
        store = store.write_batch(height + 1, &mut [change].into_iter())?;
    }
    Ok(())
}

fn create_change(height: Height) -> Change {
    Change {
        key: format!("{:03}", height.0),
        value: Some(vec![1; 1000].into()),
        version: Some(Version::Ledger { height, index: 0 }),
        delegation: None,
        held_credit: 0,
        cause: ChangeCause::Write,
        principal: None,
    }
}

fn create_history(directory: &Path) -> io::Result<()> {
    History::create(directory, (CHAIN_ID, Height(0)), |visit| visit(create_change(Height(0))))
}

/// Each block starts a segment, and expires the last one.
fn write_history(directory: &Path) -> io::Result<()> {
    let history = History::open(directory, CHAIN_ID, 4000)?;
    for _ in 0..3 {
        let height = history.get_last_height() + 1;
        assert_eq!(history.list_keys("")?.len() as u64, height.0);
        let changes = vec![create_change(height)];
        history.store_block(&ChangeBlock { height, sealed_unix_ms: 0, changes })?;
        history.sync_blocks()?;
        history.expire_blocks(1, usize::MAX)?;
    }
    Ok(())
}

fn open_recordings(directory: &Path) -> io::Result<()> {
    let result = Recordings::open(RecordingSettings {
        directory: directory.to_owned(),
        chain_id: CHAIN_ID,
        retained_blocks: 1000,
        max_bytes_per_owner: u64::MAX,
    });
    assert!(!directory.with_added_extension("replaced").exists(), "the recordings were discarded");
    result.map(drop)
}

#[test]
fn keeps_the_data_after_any_failed_write_or_sync() {
    fail_each_call(create_store, write_store);
    fail_each_call(|directory| create_history(directory).unwrap(), write_history);
    fail_each_call(|directory| open_recordings(directory).unwrap(), open_recordings);
    fail_each_call(|_| {}, open_recordings);
    let create_new_history =
        |directory: &Path| create_history(&directory.join(format!("{:x}", rand::random::<u64>())));
    fail_each_call(|_| {}, create_new_history);
}
