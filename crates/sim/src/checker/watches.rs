//! P3 for watches: a copy of the records, updated with a watch block, equals the next listing.

use std::collections::BTreeMap;

use leasehold_ledger_state::{State, Viewer};
use leasehold_protocol::{
    Answer, Query, RecordMetadata, Records, Sequence, WatchBlock, WatchFilter,
};

use super::Checker;

type RecordMap = BTreeMap<String, (Option<Vec<u8>>, RecordMetadata)>;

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
    pub fn check_received_watch_block(&self, filter: &WatchFilter, block: &WatchBlock) {
        let expected =
            self.get_block(block.height).effects.to_watch_block(filter, Viewer::Anonymous);
        assert_eq!(*block, expected, "P3: a watch differs from the committed block");
        if let WatchFilter::Prefix(_) = filter {
            self.check_watch_block(filter, block);
        }
    }

    /// `block` is that of an anonymous watch.
    pub fn check_watch_block(&self, filter: &WatchFilter, block: &WatchBlock) {
        let WatchFilter::Prefix(prefix) = filter else { panic!("only prefixes are watched") };
        let [mut copy, expected] =
            [block.height - 1, block.height].map(|it| list_records(self.get_state_at(it), prefix));
        update_copy(&mut copy, block.keys.iter().map(String::as_str), &block.records);
        for key in copy.keys().chain(expected.keys()) {
            assert_eq!(
                copy.get(key),
                expected.get(key),
                "P3: a watch's copy of {key} differs from the listing at height {}",
                block.height
            );
        }
    }
}
