//! How an archive that lacks history gets it from another.
//!
//! Two histories that start from different states differ in their locked records, and so in later
//! changes. So only one start is valid at a time, which the voters record: see [`StartRegistry`]. An
//! archive starts from the chain's first state if they have recorded none. It makes a later start once
//! every other archive has said that it lacks history too. The one with the least index then does.

use std::io;

use leasehold_protocol::{
    ArchiveStatus, ChangeBlock, ChangePage, Error, Height, HistoryQuery, NodeIndex,
};

/// Another archive. A failure of the connection is `Error::Unavailable`.
pub trait Peer: Send {
    fn get_index(&self) -> NodeIndex;

    fn fetch_status(&mut self) -> Result<ArchiveStatus, Error>;

    fn fetch_page(&mut self, query: HistoryQuery) -> Result<ChangePage, Error>;
}

/// The height of the latest start of a history after the chain's first state, or 0. That start is above
/// all heights of the earlier histories, so a history with a lower oldest height must not continue.
pub trait StartRegistry: Send + Sync {
    /// Returns `None` until most voters have answered.
    fn find_start_height(&self) -> Option<Height>;

    /// Waits for the voters, up to a timeout.
    fn record_start_height(&self, height: Height) -> io::Result<()>;
}

/// `peer` is a position in the list of peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Appends the peer's changes up to `last_height`.
    CopyChanges {
        peer: usize,
        last_height: Height,
    },
    /// Replaces the history with the peer's view at its oldest height.
    CopyView {
        peer: usize,
        oldest_height: Height,
        last_height: Height,
    },
    StartHistory,
    Wait,
}

/// `own_height` is the last one of this archive's history. A peer without a status is unreachable.
pub fn choose_plan(
    (own_index, own_height): (NodeIndex, Option<Height>),
    peers: &[(NodeIndex, Option<ArchiveStatus>)],
) -> Plan {
    let longer_histories = peers.iter().enumerate().filter_map(|(peer, (_, status))| {
        let (oldest_height, last_height) = ((*status)?.oldest_height?, (*status)?.height?);
        (Some(last_height) > own_height).then_some((oldest_height, last_height, peer))
    });
    let defers = |&(index, status): &(NodeIndex, Option<ArchiveStatus>)| {
        own_index < index && status.is_some_and(|status| status.lacks_history)
    };
    let is_reachable = |(_, status): &(NodeIndex, Option<ArchiveStatus>)| status.is_some();
    match longer_histories.min() {
        Some((oldest_height, last_height, peer)) if Some(oldest_height) <= own_height => {
            Plan::CopyChanges { peer, last_height }
        }
        // An unreachable archive may continue this one's history.
        Some(_) if own_height.is_some() && !peers.iter().all(is_reachable) => Plan::Wait,
        Some((oldest_height, last_height, peer)) => {
            Plan::CopyView { peer, oldest_height, last_height }
        }
        None if peers.iter().all(defers) => Plan::StartHistory,
        None => Plan::Wait,
    }
}

/// Joins the pages of `HistoryQuery::Changes` to one block for each height.
pub struct BlockAssembler {
    after_height: Height,
    after_key: Option<String>,
    incomplete: Option<ChangeBlock>,
}

impl BlockAssembler {
    pub fn new(after_height: Height) -> Self {
        Self { after_height, after_key: None, incomplete: None }
    }

    pub fn get_height(&self) -> Height {
        self.after_height
    }

    pub fn create_query(&self) -> HistoryQuery {
        let (after_height, after_key) = (self.after_height, self.after_key.clone());
        HistoryQuery::Changes { prefix: String::new(), after_height, after_key, limit: u32::MAX }
    }

    /// Returns the blocks that `page` completes.
    pub fn add_page(&mut self, page: ChangePage) -> Vec<ChangeBlock> {
        let mut blocks = page.blocks.into_iter().peekable();
        let mut take_block = |height| {
            let mut block = (self.incomplete.take()).unwrap_or(ChangeBlock {
                height,
                sealed_unix_ms: 0,
                changes: Vec::new(),
            });
            if let Some(mut rest) = blocks.next_if(|rest| rest.height == height) {
                block.sealed_unix_ms = rest.sealed_unix_ms;
                block.changes.append(&mut rest.changes);
            }
            block
        };
        let heights = (self.after_height + 1).iterate_through(page.next_height);
        let complete = heights.map(&mut take_block).collect();
        self.incomplete = Some(take_block(page.next_height + 1));
        (self.after_height, self.after_key) = (page.next_height, page.next_key);
        complete
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(heights: Option<(u64, u64)>, lacks_history: bool) -> Option<ArchiveStatus> {
        let (oldest_height, height) =
            heights.map(|(oldest, last)| (Height(oldest), Height(last))).unzip();
        Some(ArchiveStatus { oldest_height, height, lacks_history, ..ArchiveStatus::default() })
    }

    #[test]
    fn starts_a_history_only_as_the_first_of_archives_that_all_lack_one() {
        for own_height in [None, Some(Height(50))] {
            let choose =
                |own_index, status| choose_plan((own_index, own_height), &[(1001, status)]);
            assert_eq!(choose_plan((1000, own_height), &[]), Plan::StartHistory);
            assert_eq!(choose(1000, create_status(None, true)), Plan::StartHistory);
            assert_eq!(choose(1002, create_status(None, true)), Plan::Wait);
            // It may still replay its log.
            assert_eq!(choose(1000, create_status(None, false)), Plan::Wait);
            assert_eq!(choose(1000, None), Plan::Wait);
        }
    }

    #[test]
    fn replaces_its_history_only_if_no_archive_continues_it() {
        let choose =
            |first, second| choose_plan((1000, Some(Height(50))), &[(1001, first), (1002, second)]);
        let (continuing, later) =
            (create_status(Some((50, 90)), false), create_status(Some((51, 99)), false));
        assert_eq!(
            choose(later, continuing),
            Plan::CopyChanges { peer: 1, last_height: Height(90) }
        );
        assert_eq!(choose(later, None), Plan::Wait);
        let expected =
            Plan::CopyView { peer: 0, oldest_height: Height(51), last_height: Height(99) };
        assert_eq!(choose(later, create_status(Some((0, 50)), true)), expected);
    }
}
