//! Lets root work in a node's directory without leaving files that the node's user cannot write.

use std::path::Path;
use std::{io, panic, thread};

/// Runs `action` on a thread whose new files belong to the owner of `directory`, if the process runs
/// as root. The thread keeps root's access to all files. `on_error` gets the reason if the owner
/// cannot be changed, as without `CAP_SETUID`, and `action` then still runs.
pub fn run_as_directory_owner<T: Send>(
    directory: &Path,
    on_error: impl FnOnce(io::Error) + Send,
    action: impl FnOnce() -> T + Send,
) -> T {
    let run_action = || {
        set_thread_owner(directory).unwrap_or_else(on_error);
        action()
    };
    thread::scope(|scope| scope.spawn(run_action).join())
        .unwrap_or_else(|it| panic::resume_unwind(it))
}

#[cfg(target_os = "linux")]
fn set_thread_owner(directory: &Path) -> io::Result<()> {
    use std::os::unix::fs::MetadataExt;

    use rustix::process::{Gid, Uid, geteuid};
    use rustix::thread::{
        CapabilitiesSecureBits, set_capabilities_secure_bits, set_thread_res_gid,
        set_thread_res_uid,
    };

    // The action reports a directory that cannot be read.
    let Ok(metadata) = directory.metadata() else { return Ok(()) };
    if geteuid().is_root() && metadata.uid() != 0 {
        set_capabilities_secure_bits(CapabilitiesSecureBits::NO_SETUID_FIXUP)?;
        set_thread_res_gid(None, Gid::from_raw(metadata.gid()), None)?;
        set_thread_res_uid(None, Uid::from_raw(metadata.uid()), None)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn set_thread_owner(_directory: &Path) -> io::Result<()> {
    Ok(())
}
