//! Keeps the chain's principals in a small file, which stays readable when the log is lost or corrupt.

use leasehold_config::{LAST_PRINCIPALS_FILE, LastPrincipals};
use leasehold_protocol::{Agreement, Height};
use tokio::task::block_in_place;

use crate::NodeHandle;

pub(crate) async fn record_principals(node: NodeHandle) {
    let path = node.get_config().data_dir.join(LAST_PRINCIPALS_FILE);
    // A missing or corrupt file is replaced.
    let (mut height, mut recorded) = block_in_place(|| LastPrincipals::load(&path))
        .map_or((Height(0), Vec::new()), |file| (file.height, file.principals));
    loop {
        // The height keeps the replay after a restart from recording older principals.
        node.wait_for_view(|view| {
            view.agreement == Agreement::Agreed && view.state.get_height() > height
        })
        .await;
        let view = node.get_view();
        if view.agreement != Agreement::Agreed || view.state.get_height() <= height {
            continue;
        }
        let file = LastPrincipals::new(view.state.get_height(), view.state.copy_principals());
        drop(view);
        height = file.height;
        if file.principals != recorded {
            match block_in_place(|| file.save(&path)) {
                Ok(()) => recorded = file.principals,
                Err(error) => tracing::warn!(%error, "cannot record the principals for a restore"),
            }
        }
    }
}
