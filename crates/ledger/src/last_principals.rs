//! Keeps the chain's principals in a small file, which stays readable when the log is lost or corrupt.

use leasehold_config::{LAST_PRINCIPALS_FILE, LastPrincipals};
use leasehold_protocol::{Agreement, Height, TransactionKind};
use tokio::task::block_in_place;

use crate::NodeHandle;

pub(crate) async fn record_principals(node: NodeHandle) {
    let path = node.get_config().data_dir.join(LAST_PRINCIPALS_FILE);
    // A missing or corrupt file is replaced.
    let (mut height, mut recorded) = block_in_place(|| LastPrincipals::load(&path))
        .map_or((Height(0), Vec::new()), |file| (file.height, file.principals));
    let mut is_outdated = false;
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
        let blocks = view.blocks.iter().rev().map(|block| {
            (
                block.height,
                block.transactions.iter().any(|it| it.kind == TransactionKind::Administer),
            )
        });
        is_outdated |= file.principals != recorded || may_have_grant_after(height, blocks);
        drop(view);
        height = file.height;
        if is_outdated {
            match block_in_place(|| file.save(&path)) {
                Ok(()) => (recorded, is_outdated) = (file.principals, false),
                Err(error) => tracing::warn!(%error, "cannot record the principals for a restore"),
            }
        }
    }
}

/// A restore repeats the grants above the file's height. So that height must pass a grant even if a
/// withdrawal has undone it since, which leaves equal principals.
///
/// `blocks` has the height of each retained block, latest first, and whether it edits a principal.
fn may_have_grant_after(height: Height, mut blocks: impl Iterator<Item = (Height, bool)>) -> bool {
    let end = blocks.find(|&(block_height, has_edit)| has_edit || block_height == height + 1);
    end.is_none_or(|(_, has_edit)| has_edit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excludes_a_grant_only_if_every_later_block_is_retained_and_has_no_edit() {
        let blocks = [(13, false), (12, false), (11, true), (10, false)];
        let blocks = blocks.map(|(height, has_edit)| (Height(height), has_edit));
        let results =
            [9, 10, 11, 12].map(|it| may_have_grant_after(Height(it), blocks.into_iter()));
        assert_eq!(results, [true, true, false, false]);
        // A snapshot has replaced the blocks up to 11, or all of them.
        assert!(may_have_grant_after(Height(10), blocks.into_iter().take(2)));
        assert!(may_have_grant_after(Height(10), std::iter::empty()));
    }
}
