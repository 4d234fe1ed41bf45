//! Keeps the keys of the settled view under each locked prefix, which a settlement compares.
//!
//! An archive's index has every key of the retention, so a scan there would pass over the deleted ones.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;

use leasehold_protocol::{Change, Height};

use crate::{BlockEffects, SettledView};

/// It lacks the prefixes that have not settled since it began.
#[derive(Clone, Default)]
pub struct PrefixKeys {
    height: Height,
    /// No prefix starts with another.
    keys: BTreeMap<String, BTreeSet<String>>,
}

struct CachedView<'a, V>(&'a PrefixKeys, &'a V);

impl<V: SettledView> SettledView for CachedView<'_, V> {
    fn find_record(&self, key: &str) -> io::Result<Option<Change>> {
        self.1.find_record(key)
    }

    fn list_keys(&self, prefix: &str) -> io::Result<Vec<String>> {
        let keys = self.0.keys.get(prefix);
        keys.map_or_else(|| self.1.list_keys(prefix), |keys| Ok(keys.iter().cloned().collect()))
    }
}

impl PrefixKeys {
    /// As `BlockEffects::compute_changes`. It begins again unless the block follows the last one.
    pub fn compute_changes(
        &mut self,
        effects: &BlockEffects,
        previous: &impl SettledView,
    ) -> io::Result<Vec<Change>> {
        let [parent, state] = effects.get_states();
        if std::mem::replace(&mut self.height, state.get_height()) != parent.get_height() {
            self.keys.clear();
        }
        let lineages = effects.list_changed_lineages();
        let changes = effects.compare_lineages(&lineages, &CachedView(self, previous))?;
        changes.iter().for_each(|change| self.apply_change(change));
        let settled_lineages = || lineages.values().filter(|lineage| lineage.settles);
        for lineage in settled_lineages().filter(|it| it.was_locking && !it.is_locking) {
            lineage.iterate_prefixes().for_each(|prefix| drop(self.keys.remove(prefix)));
        }
        for lineage in settled_lineages().filter(|lineage| lineage.is_locking) {
            for prefix in lineage.iterate_prefixes() {
                if !lineage.was_locking || !self.keys.contains_key(prefix) {
                    let keys = self.keys.entry(prefix.to_owned()).or_default();
                    keys.clear();
                    state.visit_settled_prefix(prefix, |record| {
                        keys.insert(record.key);
                        Ok(())
                    })?;
                }
            }
        }
        Ok(changes)
    }

    fn apply_change(&mut self, change: &Change) {
        let key = change.key.as_str();
        let entry =
            self.keys.range_mut::<str, _>((Bound::Unbounded, Bound::Included(key))).next_back();
        if let Some((_, keys)) = entry.filter(|(prefix, _)| key.starts_with(*prefix)) {
            if change.is_removal() {
                keys.remove(key)
            } else {
                keys.insert(key.to_owned())
            };
        }
    }
}
