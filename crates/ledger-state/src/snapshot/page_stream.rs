//! Passes the pages of a stream into a new record store, in bounded memory.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Mismatch, PAGE_ORDER_ERROR, Pages, to_io_error};
use crate::State;
use crate::records::RecordMap;
use crate::store::{
    Digest, LayeredMap, Page, RecordStore, SharedPage, StoredMaps, TableTotals, UnmergedChanges,
};

/// Returns a store with the entries of all the pages, whose keys ascend, or an error among them.
pub type CreateStore<'a> = dyn FnMut(&mut dyn Iterator<Item = io::Result<SharedPage>>) -> io::Result<Arc<dyn RecordStore>>
    + 'a;

/// A [`CreateStore`] for tests and for the simulator.
pub fn create_memory_store(
    pages: &mut dyn Iterator<Item = io::Result<SharedPage>>,
) -> io::Result<Arc<dyn RecordStore>> {
    let pages: Vec<_> = pages.map(|page| Ok(Page::clone(&*page?))).collect::<io::Result<_>>()?;
    Ok(Arc::new(Pages::new(pages).into_map()?))
}

/// A [`CreateStore`] that returns an empty store, for a state of which only the hash or the rows matter.
pub fn discard_pages(
    pages: &mut dyn Iterator<Item = io::Result<SharedPage>>,
) -> io::Result<Arc<dyn RecordStore>> {
    create_memory_store(&mut pages.filter(Result::is_err))
}

/// What a state knows about the entries of its store and its change sets without reading them.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecordTotals {
    digest: Digest,
    count: usize,
    tables: TableTotals,
}

impl RecordTotals {
    pub fn from_state(state: &State) -> Self {
        let StoredMaps { layers, totals } = state.maps.records.get_tables();
        Self { digest: layers.get_digest(), count: layers.len(), tables: *totals }
    }

    /// Returns the totals to which `add_pages` must add all entries in order to equal these.
    pub fn to_empty(self) -> Self {
        Self { tables: self.tables.to_empty(), ..Self::default() }
    }

    /// `digest` is the sum of those of `pages`.
    pub fn add_pages(&mut self, digest: Digest, pages: &[Page]) {
        self.digest = self.digest.wrapping_add(digest);
        for page in pages {
            self.count += page.len();
            self.tables.add_page(page);
        }
    }

    /// These totals are of the entries that were read.
    pub fn check_equal(self, expected: Self) -> io::Result<()> {
        if self == expected {
            return Ok(());
        }
        Err(to_io_error(Mismatch(format!(
            "the state has {} records with digest {:032x}, but has counted {} with digest {:032x}",
            self.count, self.digest, expected.count, expected.digest
        ))))
    }

    /// These totals are of the entries of `store` after `changes`.
    pub fn attach_store(
        self,
        state: &mut State,
        store: Arc<dyn RecordStore>,
        changes: Option<UnmergedChanges>,
    ) {
        let layers = match changes {
            Some(changes) => LayeredMap::with_changes(store, changes, self.digest, self.count),
            None => LayeredMap::new(store, self.digest, self.count),
        };
        state.maps.records = RecordMap::new(layers, self.tables);
    }
}

/// An error among `runs` is returned as it is, so that the caller can tell it from one of the store.
pub(super) fn stream_pages(
    runs: impl Iterator<Item = io::Result<Pages>>,
    mut totals: RecordTotals,
    create_store: &mut CreateStore,
) -> io::Result<(Arc<dyn RecordStore>, RecordTotals)> {
    let (mut last_key, mut input_error) = (Vec::new(), None);
    let mut check_run = |Pages { pages, digest, .. }| {
        totals.add_pages(digest, &pages);
        for page in &pages {
            if page.get_key(0) <= &last_key[..] {
                return Err(to_io_error(PAGE_ORDER_ERROR));
            }
            page.get_last_key().clone_into(&mut last_key);
        }
        Ok(pages)
    };
    let mut pages = runs.flat_map(|run| match run.and_then(&mut check_run) {
        Ok(pages) => pages.into_iter().map(|page| Ok(page.into())).collect(),
        Err(error) => vec![Err(input_error.insert(error).kind().into())],
    });
    let store = create_store(&mut pages);
    drop(pages);
    Ok((input_error.map_or(store, Err)?, totals))
}
