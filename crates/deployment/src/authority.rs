//! A deployment's certificate authorities: the current one, and a second during a rotation.

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::CertificateAuthority;

const CURRENT: &str = "authority/current";
const NEXT: &str = "authority/next";
const PREVIOUS: &str = "authority/previous";

/// Nodes and clients of consecutive steps accept each other, so a rotation needs no downtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    TrustNext = 1,
    SignWithNext = 2,
    DistrustPrevious = 3,
}

/// Takes the next step of a rotation. The deployment must then be generated and installed.
pub fn advance_authority_rotation(directory: &Path) -> Result<RotationStep> {
    let [current, next, previous] = [CURRENT, NEXT, PREVIOUS].map(|name| directory.join(name));
    if next.try_exists()? {
        if !previous.try_exists()? {
            fs::rename(&current, previous)?;
        }
        fs::rename(next, current)?;
        Ok(RotationStep::SignWithNext)
    } else if previous.try_exists()? {
        fs::remove_dir_all(previous)?;
        Ok(RotationStep::DistrustPrevious)
    } else {
        CertificateAuthority::open(&next)?;
        Ok(RotationStep::TrustNext)
    }
}

/// Returns the authority that signs, and the PEM text of all that are trusted.
pub fn open_authorities(directory: &Path) -> Result<(CertificateAuthority, String)> {
    let authority = CertificateAuthority::open(&directory.join(CURRENT))?;
    let paths = [CURRENT, NEXT, PREVIOUS].map(|name| directory.join(name).join("ca.pem"));
    let trusted = paths.iter().filter(|path| path.exists()).map(fs::read_to_string);
    Ok((authority, trusted.collect::<Result<_, _>>()?))
}
