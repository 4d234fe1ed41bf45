//! Tells corrupt data from the other failures of a read.

use std::io;

/// Whether a read failed because of a bad sector, or of a checksum of the file system.
pub fn is_unreadable_data(error: &io::Error) -> bool {
    #[cfg(target_os = "linux")]
    if error.raw_os_error() == Some(libc::EUCLEAN) {
        return true;
    }
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG))
}
