//! P3 for watches: a copy of the records, updated with a watch block, equals the next listing.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_ledger_state::{State, Viewer};
use leasehold_protocol::{
    Answer, Height, Query, RecordMetadata, Records, Sequence, WatchBlock, WatchFilter,
};

use super::Checker;

type RecordMap = BTreeMap<String, (Option<Vec<u8>>, RecordMetadata)>;

#[derive(Default)]
pub struct WatchHistory {
    /// The prefixes and heights whose watch block has been checked.
    checked_blocks: BTreeSet<(String, Height)>,
    /// The last listing of each prefix, from which the check of the next block starts.
    listings: BTreeMap<String, (Height, RecordMap)>,
}

fn update_copy<'a>(copy: &mut RecordMap, keys: impl Iterator<Item = &'a str>, records: &Records) {
    for ((key, value), metadata) in keys.zip(records.values.iter()).zip(&records.metadata) {
        // A checkpoint raises the sequence of every lock, also of the records that it leaves alone.
        let delegation = metadata.delegation.map(|(number, _)| (number, Sequence(0)));
        let record = (value.map(<[u8]>::to_vec), RecordMetadata { delegation, ..*metadata });
        match value.is_some() || metadata.held_credit > 0 {
            true => copy.insert(key.to_owned(), record),
            false => copy.remove(key),
        };
    }
}

fn list_records(state: &State, prefix: &str) -> RecordMap {
    let mut listed = RecordMap::new();
    loop {
        let after = listed.keys().next_back().cloned();
        let query = Query::ListRecords { prefix: prefix.to_owned(), after, limit: u32::MAX };
        let answer = state.answer_viewer(&query, Viewer::Anonymous);
        let Ok(Answer::Listing { keys, records, has_more }) = answer else {
            panic!("the listing of {prefix:?} has no answer");
        };
        update_copy(&mut listed, keys.iter(), &records);
        if !has_more {
            return listed;
        }
    }
}

impl Checker {
    /// The comparison with the committed block covers the session, the wire and the SDK.
    pub fn check_received_watch_block(&mut self, filter: &WatchFilter, block: &WatchBlock) {
        let expected =
            self.get_block(block.height).effects.to_watch_block(filter, Viewer::Anonymous);
        assert_eq!(*block, expected, "P3: a watch differs from the committed block");
        if let WatchFilter::Prefix(_) = filter {
            self.check_watch_block(filter, block);
        }
    }

    /// `block` is the committed one for an anonymous watch.
    pub fn check_watch_block(&mut self, filter: &WatchFilter, block: &WatchBlock) {
        let WatchFilter::Prefix(prefix) = filter else { panic!("only prefixes are watched") };
        if !self.watches.checked_blocks.insert((prefix.clone(), block.height)) {
            return;
        }
        let mut copy = match self.watches.listings.remove(prefix) {
            Some((height, listing)) if height + 1 == block.height => listing,
            _ => list_records(self.get_state_at(block.height - 1), prefix),
        };
        let expected = list_records(self.get_state_at(block.height), prefix);
        update_copy(&mut copy, block.keys.iter().map(String::as_str), &block.records);
        for key in copy.keys().chain(expected.keys()) {
            assert_eq!(
                copy.get(key),
                expected.get(key),
                "P3: a watch's copy of {key} differs from the listing at height {}",
                block.height
            );
        }
        self.watches.listings.insert(prefix.clone(), (block.height, expected));
    }
}
