//! A persistent map of decoded rows by number, for the rows that most blocks read or change.

use std::sync::Arc;

use imbl::OrdMap;

use super::Digest;

pub trait Row: Clone {
    fn get_id(&self) -> u64;
    /// Covers the ID and all other contents.
    fn compute_digest(&self) -> Digest;
}

#[derive(Clone)]
pub struct Table<R> {
    rows: OrdMap<u64, (Arc<R>, Digest)>,
    digest: Digest,
}

impl<R> Default for Table<R> {
    fn default() -> Self {
        Self { rows: OrdMap::new(), digest: 0 }
    }
}

impl<R: Row> Table<R> {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn get_row(&self, id: u64) -> Option<&Arc<R>> {
        self.rows.get(&id).map(|(row, _)| row)
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = &R> {
        self.rows.values().map(|(row, _)| row.as_ref())
    }

    pub fn insert_row(&mut self, row: impl Into<Arc<R>>) {
        let row = row.into();
        let digest = row.compute_digest();
        let old_digest = self.rows.insert(row.get_id(), (row, digest)).map_or(0, |old| old.1);
        self.digest = self.digest.wrapping_sub(old_digest).wrapping_add(digest);
    }

    /// Returns the changed row. Panics if there is none with `id`.
    pub fn update_row(&mut self, id: u64, update: impl FnOnce(&mut R)) -> &Arc<R> {
        let (row, digest) = self.rows.get_mut(&id).expect("the caller found the row");
        update(Arc::make_mut(row));
        let old_digest = std::mem::replace(digest, row.compute_digest());
        self.digest = self.digest.wrapping_sub(old_digest).wrapping_add(*digest);
        row
    }

    pub fn remove_row(&mut self, id: u64) -> Option<Arc<R>> {
        let (row, digest) = self.rows.remove(&id)?;
        self.digest = self.digest.wrapping_sub(digest);
        Some(row)
    }
}
