//! Structs of [`ByteMap`]s, which the hash and the snapshot traverse although their fields are private.

use super::{ByteMap, Digest, SharedPage, StoredMapRef, StoredMaps, StoredTable};

#[derive(Clone, Copy)]
pub enum MapRef<'a> {
    Paged(&'a ByteMap),
    Stored(StoredMapRef<'a>),
}

impl<'a> MapRef<'a> {
    pub fn len(self) -> usize {
        match self {
            Self::Paged(map) => map.len(),
            Self::Stored(map) => map.get_totals().1,
        }
    }

    pub fn get_digest(self) -> Digest {
        match self {
            Self::Paged(map) => map.get_digest(),
            Self::Stored(map) => map.get_totals().0,
        }
    }

    pub fn iterate_pages(self) -> Box<dyn Iterator<Item = SharedPage> + 'a> {
        match self {
            Self::Paged(map) => Box::new(map.iterate_pages_from(&[])),
            Self::Stored(map) => map.iterate_pages(),
        }
    }

    /// Returns the entries that are not in the record store or its change sets.
    pub fn find_memory_part(self) -> Option<&'a ByteMap> {
        match self {
            Self::Paged(map) => Some(map),
            Self::Stored(map) => map.memory_part,
        }
    }
}

pub trait MapSet {
    /// Appends each map with the name of its field. `name` is that of the field that has `self`.
    fn append_maps<'a>(&'a self, name: &'static str, maps: &mut Vec<(&'static str, MapRef<'a>)>);

    /// Omits the stored maps.
    fn append_maps_mut<'a>(
        &'a mut self,
        name: &'static str,
        maps: &mut Vec<(&'static str, &'a mut ByteMap)>,
    );
}

impl MapSet for ByteMap {
    fn append_maps<'a>(&'a self, name: &'static str, maps: &mut Vec<(&'static str, MapRef<'a>)>) {
        maps.push((name, MapRef::Paged(self)));
    }

    fn append_maps_mut<'a>(
        &'a mut self,
        name: &'static str,
        maps: &mut Vec<(&'static str, &'a mut ByteMap)>,
    ) {
        maps.push((name, self));
    }
}

/// A field of a set that is in no hash and no snapshot, and so must affect no result.
#[derive(Clone, Default)]
pub struct Unhashed<T>(pub T);

/// The records have the name of the field. The tasks are listed by their part in memory.
impl MapSet for StoredMaps {
    fn append_maps<'a>(&'a self, name: &'static str, maps: &mut Vec<(&'static str, MapRef<'a>)>) {
        let to_map = |table| MapRef::Stored(StoredMapRef { maps: self, table, memory_part: None });
        maps.push((name, to_map(None)));
        let tables = StoredTable::ALL.into_iter().filter(|&table| table != StoredTable::Tasks);
        maps.extend(tables.map(|table| (table.get_name(), to_map(Some(table)))));
    }

    fn append_maps_mut<'a>(&'a mut self, _: &str, _: &mut Vec<(&'static str, &'a mut ByteMap)>) {}
}

impl<T> MapSet for Unhashed<T> {
    fn append_maps<'a>(&'a self, _: &'static str, _: &mut Vec<(&'static str, MapRef<'a>)>) {}

    fn append_maps_mut<'a>(&'a mut self, _: &str, _: &mut Vec<(&'static str, &'a mut ByteMap)>) {}
}

/// Defines a struct whose fields all implement [`MapSet`], and implements that for it. The name of
/// a `ByteMap` field is unique among all sets, and is part of the state hash and the snapshot.
macro_rules! define_map_set {
    ($(#[$attribute:meta])* struct $name:ident {
        $($(#[$field_attribute:meta])* $visibility:vis $field:ident: $type:ty,)*
    }) => {
        $(#[$attribute])*
        #[derive(Clone, Default)]
        pub(crate) struct $name {
            $($(#[$field_attribute])* $visibility $field: $type,)*
        }

        impl $crate::store::MapSet for $name {
            fn append_maps<'a>(
                &'a self,
                _: &'static str,
                maps: &mut Vec<(&'static str, $crate::store::MapRef<'a>)>,
            ) {
                $(self.$field.append_maps(stringify!($field), maps);)*
            }

            fn append_maps_mut<'a>(
                &'a mut self,
                _: &'static str,
                maps: &mut Vec<(&'static str, &'a mut $crate::store::ByteMap)>,
            ) {
                $(self.$field.append_maps_mut(stringify!($field), maps);)*
            }
        }
    };
}
pub(crate) use define_map_set;
