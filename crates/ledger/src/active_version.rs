//! Keeps the active version in a small file, so that an outdated program refuses to start before it
//! opens the log, which can change it. Without the file, such a program stops during its replay.

use std::fs;
use std::path::Path;

use anyhow::Context;
use leasehold_config::{PUBLIC_FILE_MODE, write_durable_file};
use leasehold_protocol::{ClusterVersion, VersionRange};
use tokio::task::block_in_place;

use crate::NodeHandle;

const FILE_NAME: &str = "active-version";

/// Every release reads this line, so it has no format version.
fn encode_version(version: ClusterVersion) -> String {
    format!("{version} {:08x}\n", crc32fast::hash(&[version]))
}

/// Returns 0 for a missing or corrupt file, which is replaced.
fn read_version(data_directory: &Path) -> ClusterVersion {
    let text = fs::read_to_string(data_directory.join(FILE_NAME)).unwrap_or_default();
    let version = text.split(' ').next().and_then(|field| field.parse().ok());
    version.filter(|&version| text == encode_version(version)).unwrap_or(0)
}

pub(crate) fn check_active_version(data_directory: &Path) -> anyhow::Result<()> {
    let result = VersionRange::SUPPORTED.check_not_outdated(read_version(data_directory));
    result.with_context(|| format!("cannot open {}", data_directory.display()))
}

pub(crate) async fn record_active_version(node: NodeHandle) {
    let data_directory = &node.get_config().data_dir;
    // No release that reads the file lacks the first version, so it needs no record.
    let mut version =
        block_in_place(|| read_version(data_directory)).max(VersionRange::default().min);
    loop {
        node.wait_for_view(|view| view.state.get_active_version() > version).await;
        version = version.max(node.get_view().state.get_active_version());
        let (path, text) = (data_directory.join(FILE_NAME), encode_version(version));
        if let Err(error) =
            block_in_place(|| write_durable_file(&path, text.as_bytes(), PUBLIC_FILE_MODE))
        {
            tracing::warn!(%error, "cannot record the active version");
        }
    }
}

#[test]
fn active_version_format_is_pinned() {
    leasehold_formats::Format::new(FILE_NAME, 1)
        .add_sample("file", encode_version(7))
        .assert_pinned();
}

#[test]
fn refuses_only_an_intact_file_with_a_later_version() {
    let directory = tempfile::tempdir().unwrap();
    let check_text = |text: String| {
        fs::write(directory.path().join(FILE_NAME), text).unwrap();
        check_active_version(directory.path())
    };
    let version = VersionRange::SUPPORTED.max;
    check_text(encode_version(version)).unwrap();
    check_text(format!("1{}", encode_version(version))).unwrap();
    let message = format!("{:#}", check_text(encode_version(version + 1)).unwrap_err());
    assert!(message.contains(&format!("active version is {}", version + 1)), "{message}");
}
