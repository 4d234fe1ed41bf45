//! A deployment's certificate authorities: the current one, and a second during a rotation.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use leasehold_config::{PUBLIC_FILE_MODE, write_durable_file};

use crate::certificates::CERTIFICATE_FILE;
use crate::{CertificateAuthority, HostList};

const CURRENT: &str = "authority/current";
const NEXT: &str = "authority/next";
const PREVIOUS: &str = "authority/previous";
const REMOVED: &str = "authority/removed";
/// Has the number of a step from its start until the deployment's files are generated for it.
const UNFINISHED_STEP: &str = "authority/unfinished-step";

/// Nodes and clients of consecutive steps accept each other, so a rotation needs no downtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    TrustNext = 1,
    SignWithNext = 2,
    DistrustPrevious = 3,
}

/// Takes the next step of a rotation, or returns the last one if that is unfinished. The caller
/// must then generate the deployment, and call `finish_rotation_step`.
pub fn advance_authority_rotation(hosts: &HostList, directory: &Path) -> Result<RotationStep> {
    use RotationStep::{DistrustPrevious, SignWithNext, TrustNext};
    let [current, next, previous, marker] =
        [CURRENT, NEXT, PREVIOUS, UNFINISHED_STEP].map(|name| directory.join(name));
    let (last_step, step) = if next.try_exists()? {
        (TrustNext, SignWithNext)
    } else if previous.try_exists()? {
        (SignWithNext, DistrustPrevious)
    } else {
        (DistrustPrevious, TrustNext)
    };
    let encode_step = |step: RotationStep| format!("{}\n", step as u8).into_bytes();
    if marker.try_exists()? && fs::read(&marker)? == encode_step(last_step) {
        return Ok(last_step);
    }
    write_durable_file(&marker, &encode_step(step), PUBLIC_FILE_MODE)?;
    match step {
        TrustNext => {
            // Under another name first, so that an interruption leaves no authority without a key.
            let partial = next.with_extension("partial");
            CertificateAuthority::create(&partial, &hosts.list_hosts())?;
            fs::rename(partial, next)?;
        }
        SignWithNext => {
            fs::rename(&current, previous)?;
            fs::rename(next, current)?;
        }
        DistrustPrevious => {
            // Under another name first, for the same reason.
            fs::rename(previous, directory.join(REMOVED))?;
            fs::remove_dir_all(directory.join(REMOVED))?;
        }
    }
    Ok(step)
}

/// Lets the next call of `advance_authority_rotation` take another step.
pub fn finish_rotation_step(directory: &Path) -> Result<()> {
    Ok(fs::remove_file(directory.join(UNFINISHED_STEP))?)
}

pub fn create_first_authority(hosts: &HostList, directory: &Path) -> Result<()> {
    CertificateAuthority::create(&directory.join(CURRENT), &hosts.list_hosts()).map(drop)
}

/// Returns the directory of the authority that signs, and of the other one during a rotation.
/// Fails if either lacks its key.
pub fn find_authorities(directory: &Path) -> Result<Vec<PathBuf>> {
    let [current, next, previous] = [CURRENT, NEXT, PREVIOUS].map(|name| directory.join(name));
    // The second step was interrupted between its two renames, so this undoes the first.
    if !current.try_exists()? && next.try_exists()? && previous.try_exists()? {
        fs::rename(&previous, &current)?;
    }
    // The third step was interrupted.
    if directory.join(REMOVED).try_exists()? {
        fs::remove_dir_all(directory.join(REMOVED))?;
    }
    let others = [next, previous].into_iter().filter(|path| path.exists());
    let paths: Vec<_> = [current].into_iter().chain(others).collect();
    paths.iter().try_for_each(|path| CertificateAuthority::require_key(path))?;
    Ok(paths)
}

/// Returns the authority that signs, and the PEM text of all that are trusted.
pub fn open_authorities(
    hosts: &HostList,
    directory: &Path,
) -> Result<(CertificateAuthority, String)> {
    let (mut authorities, mut trusted_pem) = (Vec::new(), String::new());
    for path in find_authorities(directory)? {
        authorities.push(CertificateAuthority::open(&path, &hosts.list_hosts())?);
        trusted_pem += leasehold_net::read_pem_file(&path.join(CERTIFICATE_FILE))?.trim_end();
        trusted_pem.push('\n');
    }
    Ok((authorities.swap_remove(0), trusted_pem))
}
