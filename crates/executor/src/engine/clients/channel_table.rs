//! One connection's channels by ID. Its size follows their number, whichever IDs the client chooses.

use std::collections::BTreeMap;

use leasehold_protocol::wire::ChannelId;

/// `dense` grows to this length even for a single channel.
const MIN_DENSE_LIMIT: usize = 16;

pub(super) struct ChannelTable<T> {
    /// Indexed by ID. The SDKs take the lowest unused IDs, so it has all of theirs.
    dense: Vec<Option<T>>,
    /// The IDs from the length of `dense` on.
    sparse: BTreeMap<ChannelId, T>,
    channel_count: usize,
    has_had_channels: bool,
}

impl<T> Default for ChannelTable<T> {
    fn default() -> Self {
        Self {
            dense: Vec::new(),
            sparse: BTreeMap::new(),
            channel_count: 0,
            has_had_channels: false,
        }
    }
}

impl<T> ChannelTable<T> {
    pub fn count_channels(&self) -> usize {
        self.channel_count
    }

    pub fn has_had_channels(&self) -> bool {
        self.has_had_channels
    }

    #[inline]
    pub fn get_channel(&self, id: ChannelId) -> Option<&T> {
        self.dense.get(id as usize).map_or_else(|| self.sparse.get(&id), Option::as_ref)
    }

    #[inline]
    pub fn get_channel_mut(&mut self, id: ChannelId) -> Option<&mut T> {
        self.dense.get_mut(id as usize).map_or_else(|| self.sparse.get_mut(&id), Option::as_mut)
    }

    /// Returns the entry of ID 0 without reading it.
    #[inline]
    pub fn get_first_entry(&self) -> Option<&Option<T>> {
        self.dense.first()
    }

    /// Returns channel 0 if the table has no other.
    #[inline]
    pub fn get_only_channel(&self) -> Option<&T> {
        self.dense.first().filter(|_| self.channel_count == 1)?.as_ref()
    }

    /// Yields the channels by ascending ID, as `into_channels` does.
    pub fn iterate_channels(&self) -> impl Iterator<Item = (ChannelId, &T)> {
        let dense = (0..).zip(&self.dense).filter_map(|(id, entry)| Some((id, entry.as_ref()?)));
        dense.chain(self.sparse.iter().map(|(&id, channel)| (id, channel)))
    }

    pub fn into_channels(self) -> impl Iterator<Item = (ChannelId, T)> {
        (0..).zip(self.dense).filter_map(|(id, entry)| Some((id, entry?))).chain(self.sparse)
    }

    pub fn insert_channel(&mut self, id: ChannelId, channel: T) {
        self.has_had_channels = true;
        let replaced = match self.dense.get_mut(id as usize) {
            Some(entry) => entry.replace(channel),
            None => self.sparse.insert(id, channel),
        };
        self.channel_count += usize::from(replaced.is_none());
        let max_length = MIN_DENSE_LIMIT + 2 * self.channel_count;
        while let Some(entry) = self.sparse.first_entry()
            && (*entry.key() as usize) < max_length
        {
            self.dense.resize_with(*entry.key() as usize, || None);
            self.dense.push(Some(entry.remove()));
        }
        // An emptied map keeps its root node.
        if self.sparse.is_empty() {
            self.sparse = BTreeMap::new();
        }
    }

    pub fn remove_channel(&mut self, id: ChannelId) -> Option<T> {
        let entry = self.dense.get_mut(id as usize);
        let channel = entry.map_or_else(|| self.sparse.remove(&id), Option::take)?;
        self.channel_count -= 1;
        Some(channel)
    }
}

#[test]
fn equals_a_map_and_grows_with_the_number_of_channels() {
    let (mut table, mut expected) = (ChannelTable::default(), BTreeMap::new());
    let high_id = leasehold_protocol::wire::MAX_CHANNELS - 1;
    for id in [high_id].into_iter().chain((0..600).map(|index| index * 77 % 200)) {
        assert_eq!(table.get_channel(id), expected.get(&id));
        if id % 3 == 0 && expected.contains_key(&id) {
            assert_eq!(table.remove_channel(id), expected.remove(&id));
        } else {
            table.insert_channel(id, id);
            expected.insert(id, id);
        }
        assert!(table.iterate_channels().eq(expected.iter().map(|(&id, value)| (id, value))));
        assert_eq!(table.count_channels(), expected.len());
        assert!(table.dense.len() <= 200);
    }
    assert_eq!(Vec::from_iter(table.sparse.keys()), [&high_id]);
    assert!(table.into_channels().eq(expected));
}
