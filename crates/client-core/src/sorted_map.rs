//! An ordered map for the SDK, whose keys mostly enter at the end and leave at the start.
//!
//! The instances of `BTreeMap` cost the browser bundle a twentieth of its size.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::ops::Index;

/// An insertion or a removal moves the entries between it and the nearer end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SortedMap<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: Ord, V> Index<&K> for SortedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has the key")
    }
}

impl<K: Ord, V> SortedMap<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        Some(&self.0[self.find_index(key).ok()?].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let index = self.find_index(key).ok()?;
        Some(&mut self.0[index].1)
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        let index = self.find_index(&key).unwrap_or_else(|index| {
            self.0.insert(index, (key, create_value()));
            index
        });
        &mut self.0[index].1
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.find_index(&key) {
            Ok(index) => self.0[index].1 = value,
            Err(index) => self.0.insert(index, (key, value)),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        Some(self.0.remove(self.find_index(key).ok()?)?.1)
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&K, &mut V) -> bool) {
        self.0.retain_mut(|(key, value)| is_kept(key, value));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.0.iter_mut().map(|(key, value)| (&*key, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.0.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.iter_mut().map(|(_, value)| value)
    }

    /// Returns the index of `key`, or else the one at which it belongs.
    fn find_index<Q: Ord + ?Sized>(&self, key: &Q) -> Result<usize, usize>
    where
        K: Borrow<Q>,
    {
        self.0.binary_search_by(|(other, _)| other.borrow().cmp(key))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_the_standard_map() {
        let (mut map, mut expected) = (SortedMap::default(), BTreeMap::new());
        let mut random = StdRng::seed_from_u64(0);
        for value in 0..10_000 {
            let key = random.random_range(0..50);
            match random.random_range(0..3) {
                0 => (map.insert(key, value), expected.insert(key, value)).0,
                1 => assert_eq!(map.remove(&key), expected.remove(&key)),
                _ => assert_eq!(
                    map.get_or_insert_with(key, || value),
                    expected.entry(key).or_insert(value)
                ),
            }
            assert_eq!(map.get(&key), expected.get(&key));
            assert!(map.iter().eq(&expected));
        }
    }
}
