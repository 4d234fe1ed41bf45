//! Structs of [`ByteMap`]s, which the hash and the snapshot traverse although their fields are private.

use super::{ByteMap, Digest, LayeredMap, SharedPage};

#[derive(Clone, Copy)]
pub enum MapRef<'a> {
    Paged(&'a ByteMap),
    Layered(&'a LayeredMap),
}

impl<'a> MapRef<'a> {
    pub fn len(self) -> usize {
        match self {
            Self::Paged(map) => map.len(),
            Self::Layered(map) => map.len(),
        }
    }

    pub fn get_digest(self) -> Digest {
        match self {
            Self::Paged(map) => map.get_digest(),
            Self::Layered(map) => map.get_digest(),
        }
    }

    pub fn iterate_pages(self) -> Box<dyn Iterator<Item = SharedPage> + 'a> {
        match self {
            Self::Paged(map) => Box::new(map.iterate_pages_from(&[])),
            Self::Layered(map) => Box::new(map.iterate_pages()),
        }
    }
}

pub trait MapSet {
    /// Appends each map with the name of its field. `name` is that of the field that has `self`.
    fn append_maps<'a>(&'a self, name: &'static str, maps: &mut Vec<(&'static str, MapRef<'a>)>);

    /// Omits a [`LayeredMap`].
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

impl MapSet for LayeredMap {
    fn append_maps<'a>(&'a self, name: &'static str, maps: &mut Vec<(&'static str, MapRef<'a>)>) {
        maps.push((name, MapRef::Layered(self)));
    }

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
