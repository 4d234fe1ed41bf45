//! Moves change sets into their base.
//!
//! A merge replaces the [`Stack`] of every version that has the merged sets by an equivalent one.
//! So it changes no contents, and is safe on any thread, at any time and for any version, even one
//! that is later discarded. Versions without those sets keep the base that they have.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use arc_swap::ArcSwap;
use leasehold_protocol::Height;

use super::change_set::ChangeSet;
use super::key_sample::KeySample;
use super::record_store::RecordStore;
use super::scan::Changes;
use super::sealed_set::SealedSet;
use super::stack::Stack;

/// What all versions that descend from one base share.
#[derive(Default)]
struct Registry {
    /// Locked only to replace or to extend a stack.
    versions: Mutex<Vec<Weak<Version>>>,
    /// Locked during a merge.
    merge_lock: Mutex<()>,
}

/// The contents of a map after one block.
pub struct Version {
    stack: ArcSwap<Stack>,
    /// Of the newest set, above a base in memory. The set itself must not outlive its merge in a retained version.
    pub changed_keys: KeySample,
    registry: Arc<Registry>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock")
}

impl Version {
    pub fn create_root(base: Arc<dyn RecordStore>) -> Arc<Self> {
        let stack = ArcSwap::from_pointee(Stack::new(base, Vec::new()));
        let root =
            Arc::new(Self { stack, changed_keys: KeySample::default(), registry: Arc::default() });
        lock_mutex(&root.registry.versions).push(Arc::downgrade(&root));
        root
    }

    /// Takes no lock. The result keeps its base allocated, so a long task loads it repeatedly.
    pub fn load_stack(&self) -> Arc<Stack> {
        self.stack.load_full()
    }

    pub fn create_successor(&self, height: Height, changes: ChangeSet) -> Arc<Self> {
        let is_durable = self.load_stack().base.is_durable();
        let changed_keys = if is_durable { KeySample::default() } else { KeySample::new(&changes) };
        let set = SealedSet::new(height, changes, self.load_stack().sets.first().map(Arc::as_ref));
        let (set, mut versions) = (Arc::new(set), lock_mutex(&self.registry.versions));
        let stack = self.stack.load();
        let sets = [&set].into_iter().chain(&stack.sets).cloned().collect();
        let successor = Arc::new(Self {
            stack: ArcSwap::from_pointee(Stack::new(stack.base.clone(), sets)),
            changed_keys,
            registry: self.registry.clone(),
        });
        versions.retain(|version| version.strong_count() > 0);
        versions.push(Arc::downgrade(&successor));
        successor
    }

    /// Merges the sets up to `height`. A durable base gets one batch with that height, even an empty
    /// one. Any other gets one for each set, so that each older version ends with a base of its own.
    pub fn merge_sets(&self, height: Height) -> io::Result<()> {
        let _guard = lock_mutex(&self.registry.merge_lock);
        loop {
            let stack = self.load_stack();
            let due_sets = &stack.sets[stack.sets.partition_point(|set| set.height > height)..];
            if stack.base.is_durable() {
                return self.merge_batch(&stack.base, due_sets, height);
            }
            let Some(oldest) = due_sets.last() else { return Ok(()) };
            self.merge_batch(&stack.base, std::slice::from_ref(oldest), oldest.height)?;
        }
    }

    /// `sets` are the oldest ones above `base`.
    fn merge_batch(
        &self,
        base: &Arc<dyn RecordStore>,
        sets: &[Arc<SealedSet>],
        height: Height,
    ) -> io::Result<()> {
        let mut changes = Changes::new(sets.iter().map(|set| &set.changes), &[]);
        let new_base = base.write_batch(height, &mut changes)?;
        // These are dropped after the lock, because the last reference to a base frees its pages.
        let mut live_versions = Vec::new();
        let versions = lock_mutex(&self.registry.versions);
        live_versions.extend(versions.iter().filter_map(Weak::upgrade));
        for version in &live_versions {
            let stack = version.stack.load();
            let Some(kept_count) = stack.sets.len().checked_sub(sets.len()) else { continue };
            let (kept_sets, oldest_sets) = stack.sets.split_at(kept_count);
            if Arc::ptr_eq(&stack.base, base)
                && std::iter::zip(oldest_sets, sets).all(|(own, merged)| Arc::ptr_eq(own, merged))
            {
                version.stack.store(Stack::new(new_base.clone(), kept_sets.to_vec()).into());
            }
        }
        Ok(())
    }
}
