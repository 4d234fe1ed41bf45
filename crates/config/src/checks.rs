//! Checks that several kinds of file share.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use leasehold_net::{ListenerLimits, TlsFiles};
use leasehold_protocol::limits::{MAX_NAME_BYTES, VOTER_COUNT};

use crate::InvalidKey;

/// Makes `path`, which `file` contains, independent of the working directory of `file`'s reader.
pub fn resolve_path(file: &Path, path: &mut PathBuf) {
    let joined = file.parent().unwrap_or(file).join(&path);
    *path = std::path::absolute(&joined).unwrap_or(joined);
}

pub fn resolve_tls_paths(file: &Path, tls: &mut Option<TlsFiles>) {
    if let Some(TlsFiles { ca, certificate, key, public }) = tls {
        let public = public.iter_mut().flat_map(|files| [&mut files.certificate, &mut files.key]);
        [ca, certificate, key].into_iter().chain(public).for_each(|path| resolve_path(file, path));
    }
}

/// For a region or a zone, in which a stray space would otherwise name another one.
pub fn trim_label(key: &str, label: &mut Option<String>) -> Result<(), InvalidKey> {
    let Some(text) = label else { return Ok(()) };
    *text = text.trim().to_owned();
    check_name(key, text)
}

pub fn check_name(key: &str, name: &str) -> Result<(), InvalidKey> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    Err(InvalidKey::new(key, format!("expected 1 to {MAX_NAME_BYTES} bytes, found {}", name.len())))
}

pub fn check_address(key: &str, address: &str) -> Result<(), InvalidKey> {
    leasehold_net::parse_server_name(address).map(drop).map_err(|error| InvalidKey::new(key, error))
}

pub fn check_addresses(key: &str, addresses: &[String]) -> Result<(), InvalidKey> {
    let mut entries = addresses.iter().enumerate();
    entries.try_for_each(|(index, address)| check_address(&format!("{key}[{index}]"), address))
}

pub fn check_voters(key: &str, addresses: &[String]) -> Result<(), InvalidKey> {
    if addresses.len() != VOTER_COUNT {
        let message = format!("expected {VOTER_COUNT} addresses, found {}", addresses.len());
        return Err(InvalidKey::new(key, message));
    }
    check_addresses(key, addresses)
}

pub fn check_listen_address(
    key: &str,
    address: SocketAddr,
    tls: &Option<TlsFiles>,
) -> Result<(), InvalidKey> {
    leasehold_net::check_listen_address(address, tls.is_some())
        .map_err(|error| InvalidKey::new(key, error))
}

pub fn check_limits(limits: ListenerLimits) -> Result<(), InvalidKey> {
    let key = match limits {
        ListenerLimits { max_connections: 0, .. } => "limits.max_connections",
        ListenerLimits { max_connections_per_host: 0, .. } => "limits.max_connections_per_host",
        _ => return Ok(()),
    };
    Err(InvalidKey::new(key, "expected at least 1"))
}

/// For an address that only clients use, which may also be a URL or a path.
pub fn check_public_address(key: &str, address: &str) -> Result<(), InvalidKey> {
    leasehold_net::check_public_address(address).map_err(|error| InvalidKey::new(key, error))?;
    check_name(key, address)
}
