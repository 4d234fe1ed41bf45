//! Keeps the files that corruption made unusable, until the node has recovered from its peers.
//!
//! The directory's existence is also the durable form of `StoredState::is_corrupt`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::files::{PathContext, close_in_background, sync_directory};
use crate::snapshot::STORE_PREFIX;

const QUARANTINE_NAME: &str = "quarantine";
/// The file that caused the last quarantine. It stays after the recovery, for diagnosis.
const CORRUPT_FILE_NAME: &str = "damaged";
/// Exists from a quarantine until the recovery. It is empty if the quarantine has what was lost.
const MARKER_NAME: &str = "recovery-pending";

pub(super) struct Quarantine {
    data_directory: PathBuf,
    path: PathBuf,
    is_active: bool,
}

impl Quarantine {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(QUARANTINE_NAME);
        let is_active = path.try_exists().with_path(&path)?;
        Ok(Self { data_directory: data_directory.to_owned(), path, is_active })
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Whether no recovery has followed the last quarantine, even if its directory was removed.
    pub fn is_recovery_pending(&self) -> bool {
        self.is_active || self.data_directory.join(MARKER_NAME).exists()
    }

    /// Whether data is lost that moving the quarantine's files back cannot have restored.
    pub fn has_permanent_loss(&self) -> bool {
        fs::metadata(self.data_directory.join(MARKER_NAME)).is_ok_and(|marker| marker.len() > 0)
    }

    /// Records a loss of data that leaves no file to keep.
    pub fn activate(&mut self) -> io::Result<()> {
        self.append_to_marker(b"the log lacks entries that no file here has\n")
    }

    fn append_to_marker(&mut self, text: &[u8]) -> io::Result<()> {
        self.is_active = true;
        fs::create_dir_all(&self.path).with_path(&self.path)?;
        let marker_path = self.data_directory.join(MARKER_NAME);
        (File::options().create(true).append(true).open(&marker_path))
            .and_then(|mut marker| marker.write_all(text).and_then(|()| marker.sync_data()))
            .with_path(&marker_path)?;
        sync_directory(&self.data_directory)
    }

    pub fn link_corrupt_file(&self, path: &Path) -> io::Result<()> {
        let target = self.data_directory.join(CORRUPT_FILE_NAME);
        _ = fs::remove_file(&target);
        fs::hard_link(path, &target).with_path(&target)
    }

    /// Moves the last of `paths` first, so that a crash leaves a prefix of the data.
    pub fn add_files(&mut self, paths: &[PathBuf], corrupt_path: Option<&Path>) -> io::Result<()> {
        tracing::error!(
            ?corrupt_path,
            quarantine = %self.path.display(),
            "a file is corrupt or missing; the node recovers from its peers"
        );
        let was_active = self.is_active;
        self.append_to_marker(b"")?;
        for path in paths.iter().rev() {
            let target = self.path.join(path.file_name().expect("the path is that of a file"));
            let result = if !was_active && corrupt_path == Some(path) {
                fs::rename(path, self.data_directory.join(CORRUPT_FILE_NAME))
            } else if target.exists() {
                // Only the earlier file can hold data that no peer has.
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
            } else {
                fs::rename(path, target)
            };
            result.with_path(path)?;
        }
        sync_directory(&self.path)?;
        sync_directory(&self.data_directory)
    }

    pub fn remove_files(&mut self) -> io::Result<()> {
        let paths =
            fs::read_dir(&self.path).into_iter().flatten().flatten().map(|item| item.path());
        let (stores, paths): (Vec<_>, Vec<_>) = paths.partition(|path| path.is_dir());
        let files: Vec<_> = paths.iter().filter_map(|path| File::open(path).ok()).collect();
        // A store takes too long to delete for the log writer. A start deletes what remains of it.
        for store in stores {
            let target = self
                .data_directory
                .join(format!("{STORE_PREFIX}{:016x}.obsolete", rand::random::<u64>()));
            fs::rename(&store, &target).with_path(&store)?;
            std::thread::spawn(move || fs::remove_dir_all(target));
        }
        let marker_path = self.data_directory.join(MARKER_NAME);
        for (result, path) in [
            (fs::remove_file(&marker_path), &marker_path),
            (fs::remove_dir_all(&self.path), &self.path),
        ] {
            match result {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.with_path(path)?,
            }
        }
        sync_directory(&self.data_directory)?;
        close_in_background(files);
        self.is_active = false;
        Ok(())
    }
}
