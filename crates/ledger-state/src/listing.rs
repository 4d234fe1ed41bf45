//! One page of a listing of records.
//!
//! Any number of withheld records, locks of absent keys and deletions can lie between two records of a
//! page. A client's cursor cannot name a withheld key, so the node scans past them, in slices.

use leasehold_protocol::limits::MAX_RECORDS;
use leasehold_protocol::{Answer, Error, KeyList};

use crate::records::{RecordReader, RecordView, collect_records};
use crate::store::StoreChange;
use crate::{State, Viewer};

/// A page ends with the record that brings its values to this size.
pub(crate) const MAX_PAGE_BYTES: usize = 4 * 1024 * 1024;
/// The keys that one slice visits, in about a millisecond.
const SLICE_KEYS: usize = 16 * 1024;

pub struct Listing {
    prefix: String,
    /// The last key that was visited, which may be a withheld one.
    after: Option<String>,
    limit: usize,
    /// The page's records from earlier slices.
    keys: KeyList,
}

pub(crate) enum ListedKey<'a> {
    Text(&'a str),
    Stored(StoreChange),
}

impl ListedKey<'_> {
    fn count_scanned_keys(&self) -> usize {
        match self {
            Self::Text(_) => 1,
            Self::Stored(change) => change.count_scanned_keys(),
        }
    }

    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Text(key) => key.as_bytes(),
            Self::Stored(entry) => entry.get_key(),
        }
    }
}

impl AsRef<str> for ListedKey<'_> {
    fn as_ref(&self) -> &str {
        match self {
            Self::Text(key) => key,
            Self::Stored(entry) => str::from_utf8(entry.get_key()).expect("a key is text"),
        }
    }
}

impl Listing {
    pub fn new(prefix: &str, after: Option<&str>, limit: u32) -> Result<Self, Error> {
        let (prefix, after) = (prefix.to_owned(), after.map(str::to_owned));
        let limit = clamp_limit(limit, MAX_RECORDS)?;
        Ok(Self { prefix, after, limit, keys: KeyList::default() })
    }

    /// Returns the page once it is complete. Every call must pass the same `state` and `viewer`.
    pub fn scan_slice(
        &mut self,
        state: &State,
        viewer: Viewer<'_>,
    ) -> Result<Option<Answer>, Error> {
        let mut keys = Vec::from_iter(self.keys.iter().map(ListedKey::Text));
        let mut views = state.read_views(self.keys.iter());
        let count_bytes = |view: &RecordView<'_>| view.get_value().map_or(0, <[u8]>::len);
        let mut value_bytes: usize = views.iter().map(count_bytes).sum();
        let (mut has_more, mut last_key, mut key_count) = (false, None, 0);
        for (key, view) in self.iterate_records(state) {
            let text = key.as_ref();
            key_count += key.count_scanned_keys();
            if key_count >= SLICE_KEYS {
                last_key = Some(text.to_owned());
            }
            if view.is_listed() && !state.hides_record(text, &view, viewer) {
                has_more = keys.len() == self.limit || value_bytes >= MAX_PAGE_BYTES;
                if has_more {
                    break;
                }
                keys.push(key);
                value_bytes += count_bytes(&view);
                views.push(view);
            }
            if last_key.is_some() {
                break;
            }
        }
        let keys = KeyList::new(keys)?;
        if last_key.is_some() && !has_more {
            (self.after, self.keys) = (last_key, keys);
            return Ok(None);
        }
        Ok(Some(Answer::Listing { keys, records: collect_records(state, &views), has_more }))
    }

    /// Yields the remaining keys that have a value, a lock, a held credit or a deletion.
    pub(crate) fn iterate_records<'a>(
        &'a self,
        state: &'a State,
    ) -> impl Iterator<Item = (ListedKey<'a>, RecordView<'a>)> {
        let (mut reader, after) = (RecordReader::new(state), self.after.as_deref());
        let start = after.unwrap_or_default().max(&self.prefix);
        let mut entries =
            state.maps.records.iterate_prefix(self.prefix.as_bytes(), start.as_bytes()).peekable();
        let mut held_keys = state.iterate_held_keys(start).peekable();
        // An absent key under an owned prefix can have a held credit, and no entry.
        let read_next = move || {
            let entry_key = entries.peek().map(StoreChange::get_key);
            let precedes_entry = |key: &&str| entry_key.is_none_or(|other| key.as_bytes() <= other);
            if let Some(key) = held_keys.next_if(precedes_entry) {
                entries.next_if(|entry| entry.get_key() == key.as_bytes());
                return Some((ListedKey::Text(key), reader.read_record(key)));
            }
            let change = entries.next()?;
            let view = change.to_entry().map(|entry| reader.read_entry(entry)).unwrap_or_default();
            Some((ListedKey::Stored(change), view))
        };
        std::iter::from_fn(read_next)
            .skip_while(move |(key, _)| Some(key.as_ref()) == after)
            .take_while(|(key, _)| key.as_bytes().starts_with(self.prefix.as_bytes()))
    }
}

pub(crate) fn clamp_limit(limit: u32, max: usize) -> Result<usize, Error> {
    match limit {
        0 => Err(Error::Invalid("limit must not be 0".to_owned())),
        _ => Ok(max.min(limit as usize)),
    }
}
