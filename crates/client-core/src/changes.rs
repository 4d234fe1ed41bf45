//! Turns the archives' pages into a feed of whole blocks.

use leasehold_protocol::{ChangeBlock, ChangePage, Consistency, Height, HistoryQuery};

/// All changes of one block under a prefix, or a part of the records with which a feed begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeBatch {
    /// It has no changes if the batch only reports that the feed has reached its height.
    pub block: ChangeBlock,
    /// False while more of the existing records follow.
    pub is_complete: bool,
}

impl ChangeBatch {
    /// Returns the height after which a new feed continues, once the consumer has this batch.
    pub fn get_resume_height(&self) -> Option<Height> {
        self.is_complete.then_some(self.block.height)
    }
}

/// A consumer's position. Its query names all of it, so any archive can answer.
pub struct ChangeCursor {
    prefix: String,
    /// Whether it reads the existing records, which are those at `height`.
    is_listing: bool,
    /// `None` until the first page of the existing records.
    height: Option<Height>,
    after_key: Option<String>,
    /// The start of the block that `after_key` continues.
    open_block: Option<ChangeBlock>,
    ready_blocks: std::vec::IntoIter<ChangeBlock>,
}

impl ChangeCursor {
    /// Without `after_height`, it begins with the existing records.
    pub fn new(prefix: String, after_height: Option<Height>) -> Self {
        Self {
            prefix,
            is_listing: after_height.is_none(),
            height: after_height,
            after_key: None,
            open_block: None,
            ready_blocks: Default::default(),
        }
    }

    /// Begins with the records that existed at `height`.
    pub fn from_records_at(prefix: String, height: Height) -> Self {
        Self { is_listing: true, ..Self::new(prefix, Some(height)) }
    }

    /// Returns the query whose answer [`add_page`](Self::add_page) expects.
    pub fn create_query(&self) -> (HistoryQuery, Consistency) {
        let (prefix, after_key, limit) = (self.prefix.clone(), self.after_key.clone(), u32::MAX);
        let query = match self.height {
            Some(after_height) if !self.is_listing => {
                HistoryQuery::Changes { prefix, after_height, after_key, limit }
            }
            height => HistoryQuery::Records { prefix, height, after_key, limit },
        };
        // Only the choice of the first height needs the voters.
        match self.height {
            None => (query, Consistency::Linearizable),
            Some(_) => (query, Consistency::MinHeight(Height::ZERO)),
        }
    }

    /// [`take_batch`](Self::take_batch) must have returned `None` since the previous page.
    pub fn add_page(&mut self, page: ChangePage) {
        let ChangePage { mut blocks, next_height: height, next_key, .. } = page;
        if let Some(mut start) = self.open_block.take() {
            match blocks.first_mut().filter(|first| first.height == start.height) {
                Some(rest) => {
                    start.changes.append(&mut rest.changes);
                    *rest = start;
                }
                None => blocks.insert(0, start),
            }
        }
        self.open_block = blocks.pop_if(|last| last.height > height);
        let has_new_height =
            if self.is_listing { next_key.is_none() } else { self.height != Some(height) };
        // An empty batch keeps the position of a consumer of few changes within the retention.
        if has_new_height && blocks.last().is_none_or(|last| last.height < height) {
            blocks.push(ChangeBlock { height, sealed_unix_ms: 0, changes: Vec::new() });
        }
        self.is_listing &= next_key.is_some();
        (self.height, self.after_key) = (Some(height), next_key);
        self.ready_blocks = blocks.into_iter();
    }

    /// Returns `None` if the next batch needs another page.
    pub fn take_batch(&mut self) -> Option<ChangeBatch> {
        Some(ChangeBatch { block: self.ready_blocks.next()?, is_complete: !self.is_listing })
    }
}
