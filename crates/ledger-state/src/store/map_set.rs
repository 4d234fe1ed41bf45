//! Structs of [`ByteMap`]s, which the hash and the snapshot traverse although their fields are private.

use super::ByteMap;

pub trait MapSet {
    /// Appends each map with the name of its field. `name` is that of the field that has `self`.
    fn append_maps<'a>(&'a self, name: &'static str, maps: &mut Vec<(&'static str, &'a ByteMap)>);

    fn append_maps_mut<'a>(
        &'a mut self,
        name: &'static str,
        maps: &mut Vec<(&'static str, &'a mut ByteMap)>,
    );
}

impl MapSet for ByteMap {
    fn append_maps<'a>(&'a self, name: &'static str, maps: &mut Vec<(&'static str, &'a ByteMap)>) {
        maps.push((name, self));
    }

    fn append_maps_mut<'a>(
        &'a mut self,
        name: &'static str,
        maps: &mut Vec<(&'static str, &'a mut ByteMap)>,
    ) {
        maps.push((name, self));
    }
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
                maps: &mut Vec<(&'static str, &'a $crate::store::ByteMap)>,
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
