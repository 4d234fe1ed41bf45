//! Proves that the process which held a lease is dead, so that the ledger need not wait for it.
//!
//! An executor locks this file for as long as it runs, and records its first lease in it. The kernel
//! releases the lock only after the process's last thread has ended, so a paused process keeps it.
//! The record names the boot and the inode, because the lock on a copy, on a recreated file or on
//! another machine's view of a shared one says nothing about the process that wrote it.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use leasehold_config::PRIVATE_FILE_MODE;
use leasehold_protocol::{ChainId, LeaseId};

const FORMAT_VERSION: u32 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// A killed process frees its memory before it closes its files.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RECORD_BYTES: u64 = 256;

/// Must outlive the last use of the lease.
pub(super) struct LeaseFile {
    /// The first lease of the dead process that held the lock before.
    pub predecessor: Option<LeaseId>,
    has_record: bool,
    /// A thread of its own writes them, so that a slow disk cannot delay the event loop.
    leases: mpsc::Sender<LeaseId>,
    _locked_file: Arc<File>,
}

/// What must be the same for the writer of a record and for its reader.
struct Identity {
    chain_id: ChainId,
    boot_id: String,
    device: u64,
    inode: u64,
}

impl LeaseFile {
    /// Returns `None` if the file cannot be used, which costs only the early expiry. The one error
    /// is a file of a later version.
    pub fn open(path: &Path, chain_id: ChainId) -> io::Result<Option<Self>> {
        let (file, identity, text) = match lock_and_read(path, chain_id) {
            Ok(result) => result,
            Err(error) => {
                let path = path.display();
                tracing::warn!(%path, %error, "without lease_file, a crash waits for the lease to expire");
                return Ok(None);
            }
        };
        let mut fields = text.split(' ').map(str::parse::<u64>);
        if let Some(Ok(version)) = fields.next()
            && version > FORMAT_VERSION.into()
        {
            return Err(io::Error::other(format!(
                "{} has format version {version}, and this program reads {FORMAT_VERSION}: run \
                 the release that wrote it, or delete the file",
                path.display()
            )));
        }
        let lease = fields.next().and_then(Result::ok).map(LeaseId);
        let predecessor = lease.filter(|&lease| text.starts_with(&identity.encode_record(lease)));
        let (file, (leases, receiver)) = (Arc::new(file), mpsc::channel());
        let writer = Arc::downgrade(&file);
        thread::Builder::new().name("lease-file".to_owned()).spawn(move || {
            // Nothing is synced, because a record is of no use after a reboot. An old one is safe.
            while let (Ok(lease), Some(file)) = (receiver.recv(), writer.upgrade()) {
                if let Err(error) = file.write_all_at(identity.encode_record(lease).as_bytes(), 0) {
                    tracing::warn!(%lease, %error, "cannot record the lease in lease_file");
                }
            }
        })?;
        Ok(Some(Self { predecessor, has_record: false, leases, _locked_file: file }))
    }

    /// Records only the first lease. The ledger identifies a process by it, and so also finds a later
    /// lease that the process registered but never learned of.
    pub fn record_lease(&mut self, lease: LeaseId) {
        if !std::mem::replace(&mut self.has_record, true) {
            self.leases.send(lease).expect("the thread runs while the file is open");
        }
    }
}

impl Identity {
    /// Returns one line. Its checksum keeps a corrupt record from naming a live lease.
    fn encode_record(&self, lease: LeaseId) -> String {
        let Self { chain_id, boot_id, device, inode } = self;
        let fields = format!("{FORMAT_VERSION} {lease} {chain_id} {boot_id} {device} {inode}");
        format!("{fields} {:08x}\n", crc32fast::hash(fields.as_bytes()))
    }
}

fn lock_and_read(path: &Path, chain_id: ChainId) -> io::Result<(File, Identity, String)> {
    let boot_id = fs::read_to_string(BOOT_ID_PATH)?.trim().to_owned();
    path.parent().map(fs::create_dir_all).transpose()?;
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).mode(PRIVATE_FILE_MODE).open(path)?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while let Err(error) = file.try_lock() {
        match error {
            TryLockError::WouldBlock if Instant::now() < deadline => {
                thread::sleep(LOCK_RETRY_DELAY)
            }
            TryLockError::WouldBlock => {
                return Err(io::Error::other("another process holds its lock"));
            }
            TryLockError::Error(error) => return Err(error),
        }
    }
    let (metadata, mut contents) = (file.metadata()?, Vec::new());
    (&file).take(MAX_RECORD_BYTES).read_to_end(&mut contents)?;
    let identity = Identity { chain_id, boot_id, device: metadata.dev(), inode: metadata.ino() };
    Ok((file, identity, String::from_utf8_lossy(&contents).into_owned()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const CHAIN_ID: ChainId = ChainId([1; 8]);

    fn hold_lease(path: &Path, lease: u64) -> LeaseFile {
        let mut file = LeaseFile::open(path, CHAIN_ID).unwrap().unwrap();
        file.record_lease(LeaseId(lease));
        file.record_lease(LeaseId(lease + 1));
        while !fs::read_to_string(path).unwrap().starts_with(&format!("1 {lease} ")) {
            thread::yield_now();
        }
        file
    }

    fn find_predecessor(path: &Path, chain_id: ChainId) -> Option<LeaseId> {
        LeaseFile::open(path, chain_id).unwrap()?.predecessor
    }

    #[test]
    fn names_the_first_lease_once_its_holder_has_released_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("new/lease");
        drop(hold_lease(path, 1000));
        let holder = hold_lease(path, 7);
        assert_eq!(holder.predecessor, Some(LeaseId(1000)));
        assert!(LeaseFile::open(path, CHAIN_ID).unwrap().is_none());
        drop(holder);
        // A process that dies before it has a lease leaves the record to the next.
        for _ in 0..2 {
            assert_eq!(find_predecessor(path, CHAIN_ID), Some(LeaseId(7)));
        }
        assert_eq!(find_predecessor(path, ChainId([2; 8])), None);
    }

    #[test]
    fn ignores_a_copied_or_recreated_file() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy] = &["lease", "copy"].map(|name| directory.path().join(name));
        let _holder = hold_lease(path, 7);
        fs::copy(path, copy).unwrap();
        assert_eq!(find_predecessor(copy, CHAIN_ID), None);
        fs::rename(copy, path).unwrap();
        assert_eq!(find_predecessor(path, CHAIN_ID), None);
    }

    #[test]
    fn ignores_a_record_of_another_boot_or_with_an_inverted_bit() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (_, identity, _) = lock_and_read(file.path(), CHAIN_ID).unwrap();
        let record = identity.encode_record(LeaseId(7)).into_bytes();
        let other_boot = Identity { boot_id: "0".repeat(36), ..identity };
        fs::write(&file, other_boot.encode_record(LeaseId(7))).unwrap();
        assert_eq!(find_predecessor(file.path(), CHAIN_ID), None);
        // The first byte is the version.
        for bit in 8..record.len() * 8 {
            let mut corrupt = record.clone();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file, corrupt).unwrap();
            let result = LeaseFile::open(file.path(), CHAIN_ID).ok().flatten();
            assert_eq!(result.and_then(|file| file.predecessor), None, "bit {bit}");
        }
        fs::write(&file, record).unwrap();
        assert_eq!(find_predecessor(file.path(), CHAIN_ID), Some(LeaseId(7)));
    }

    #[test]
    fn refuses_a_later_version_and_continues_without_an_unusable_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "2 later\n").unwrap();
        let error = LeaseFile::open(file.path(), CHAIN_ID).err().unwrap();
        assert!(error.to_string().contains("format version 2"), "{error}");
        assert_eq!(fs::read(&file).unwrap(), b"2 later\n");
        assert!(LeaseFile::open(&file.path().join("lease"), CHAIN_ID).unwrap().is_none());
    }

    #[test]
    fn lease_file_format_is_pinned() {
        let identity = Identity { chain_id: CHAIN_ID, boot_id: "boot".into(), device: 2, inode: 3 };
        let format = leasehold_formats::Format::new("lease-file", FORMAT_VERSION);
        format.add_text("record", identity.encode_record(LeaseId(4)).trim()).assert_pinned();
    }
}
