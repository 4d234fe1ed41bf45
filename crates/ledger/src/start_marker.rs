//! Records outside the data directory that a chain has started.
//!
//! Voters with empty disks cannot otherwise tell a first start from the loss of all their data,
//! and would begin a second history under the same chain ID.

use std::io;

use leasehold_config::{PUBLIC_FILE_MODE, write_durable_file};

use crate::NodeHandle;

/// Creates the marker once an entry has committed, which three voters then have on disk.
pub(crate) async fn create_marker(node: NodeHandle) {
    node.wait_for_view(|view| view.position.index > 0).await;
    let path = node.get_config().get_start_marker_path(node.get_chain_id());
    let write_marker = || -> io::Result<()> {
        if path.try_exists()? { Ok(()) } else { write_durable_file(&path, &[], PUBLIC_FILE_MODE) }
    };
    if let Err(error) = tokio::task::block_in_place(write_marker) {
        tracing::warn!(
            path = %path.display(),
            %error,
            "cannot record that the chain has started; create this empty file, so that voters \
             that lose their disks do not start the chain again"
        );
    }
}
