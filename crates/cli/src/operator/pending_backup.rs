//! The file of a backup, which has no name until it is verified. So an interrupted command leaves
//! nothing behind, whatever ends it.

use std::fs::{File, Permissions};
use std::io::{self, BufReader, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use leasehold_ledger_state::State;
use leasehold_protocol::{Height, StateHash};
use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::{NamedTempFile, TempDir};

pub(super) struct PendingBackup {
    pub file: File,
    path: PathBuf,
    directory: PathBuf,
}

impl PendingBackup {
    pub fn create(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        ensure!(!path.try_exists()?, "{} exists already", path.display());
        let directory = path.parent().context("the path names no file")?.to_owned();
        let file = (tempfile::tempfile_in(&directory))
            .with_context(|| format!("cannot create a file in {}", directory.display()))?;
        Ok(Self { file, path, directory })
    }

    /// Reads the whole file, and returns the height of its state.
    pub fn verify_state(&mut self, expected_hash: StateHash) -> Result<Height> {
        self.file.rewind()?;
        let state = State::verify_snapshot(BufReader::new(&self.file))?;
        let hash = state.get_hash();
        ensure!(hash == expected_hash, "the backup has state hash {hash}, not {expected_hash}");
        Ok(state.get_height())
    }

    /// Returns another file without a name, on the same file system.
    pub fn create_scratch_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.directory)
    }

    /// Returns a private directory on the same file system, which outlives this process in no case.
    pub fn create_scratch_directory(&self) -> io::Result<(TempDir, impl Sized + use<>)> {
        let permissions = Permissions::from_mode(0o700);
        let directory =
            tempfile::Builder::new().permissions(permissions).tempdir_in(&self.directory)?;
        // A host without a shell still gets its backup.
        let remover = FileRemover::spawn(directory.path());
        Ok((directory, remover))
    }

    pub fn save_file(mut self, height: Height, hash: StateHash, source: &str) -> Result<()> {
        self.link_file().with_context(|| format!("cannot save {}", self.path.display()))?;
        print_line!("saved height {height} with state hash {hash} from {source}");
        Ok(())
    }

    fn link_file(&mut self) -> io::Result<()> {
        // A backup has private records. A file system without modes can refuse the change.
        let is_private = self.file.set_permissions(Permissions::from_mode(0o600)).is_ok();
        self.file.sync_all()?;
        let source = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        if is_private && linkat(CWD, source, CWD, &self.path, AtFlags::SYMLINK_FOLLOW).is_ok() {
            // The link count is part of the file's own metadata.
            self.file.sync_all()?;
        } else {
            self.copy_file()?;
        }
        File::open(&self.directory)?.sync_all()
    }

    /// For a file system without `O_TMPFILE`, such as NFS.
    fn copy_file(&mut self) -> io::Result<()> {
        let mut copy = NamedTempFile::new_in(&self.directory)?;
        // A host without a shell still gets its backup.
        let _remover = FileRemover::spawn(copy.path());
        self.file.rewind()?;
        io::copy(&mut self.file, copy.as_file_mut())?;
        copy.as_file().sync_all()?;
        copy.persist_noclobber(&self.path)?;
        Ok(())
    }
}

/// A process that removes a file or a directory when its input ends. Unlike a destructor or a signal handler, that
/// also follows SIGKILL.
struct FileRemover(Child);

impl FileRemover {
    fn spawn(path: &Path) -> io::Result<Self> {
        let script = r#"trap '' HUP INT TERM; read -r line; rm -rf -- "$0""#;
        let mut command = Command::new("sh");
        command.args(["-c", script]).arg(path).stdin(Stdio::piped()).process_group(0);
        command.spawn().map(Self)
    }
}

impl Drop for FileRemover {
    fn drop(&mut self) {
        // `wait` closes the input first.
        _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;

    use super::*;

    #[test]
    fn has_no_name_until_it_is_saved_privately_and_replaces_no_file() -> Result<()> {
        for save in [PendingBackup::link_file, PendingBackup::copy_file] {
            let directory = tempfile::tempdir()?;
            let path = directory.path().join("backup");
            let (mut backup, mut rival) =
                (PendingBackup::create(&path)?, PendingBackup::create(&path)?);
            backup.file.write_all(b"state")?;
            assert_eq!(fs::read_dir(&directory)?.count(), 0);
            save(&mut backup)?;
            assert_eq!(save(&mut rival).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
            assert_eq!(fs::read(&path)?, b"state");
            assert_eq!(fs::metadata(&path)?.permissions().mode() & 0o777, 0o600);
            assert_eq!(fs::read_dir(&directory)?.count(), 1);
        }
        Ok(())
    }
}
