//! Finds the layout of a type by deserializing it again and again, with other variants each time.
//!
//! The `serde-reflection` crate needs a call for each nested enum, so it cannot see a private one,
//! and it confuses the instances of a generic type.

use std::any::type_name;
use std::collections::{BTreeSet, HashMap};

use serde::de::value::Error;
use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
    SeqAccess, VariantAccess, Visitor,
};

/// Marks the layout of an added field, and the line of anything that a later release may add.
pub const ADDED_PREFIX: &str = "added ";

/// Returns the layout of `T`, and adds one line per struct and variant in it to `lines`.
pub fn trace_type<T: Deserialize<'static>>(lines: &mut BTreeSet<String>) -> String {
    let mut tracer = Tracer::default();
    loop {
        let (step_count, mut layout) = (tracer.step_count, None);
        // A type that validates its contents may refuse a collection's first, made-up element.
        let result = T::deserialize(Probe { tracer: &mut tracer, layout: &mut layout });
        if let Some(layout) = layout {
            lines.append(&mut tracer.lines);
            return layout;
        }
        assert!(
            tracer.step_count > step_count,
            "cannot trace {}: {:?}",
            type_name::<T>(),
            result.err()
        );
    }
}

/// The maps are keyed by the Rust type's name.
#[derive(Default)]
struct Tracer {
    lines: BTreeSet<String>,
    /// The collections and options whose element is known. They are empty in later passes.
    collections: HashMap<&'static str, String>,
    /// For each enum, the number of leading variants whose layout is known.
    variant_counts: HashMap<&'static str, usize>,
    /// Counts the changes to both maps.
    step_count: usize,
}

/// Deserializes one value. `layout` stays `None` if a part of it needs another pass.
struct Probe<'a> {
    tracer: &'a mut Tracer,
    layout: &'a mut Option<String>,
}

/// Deserializes as many values as `layouts` has.
struct Fields<'a> {
    tracer: &'a mut Tracer,
    layouts: std::slice::IterMut<'a, Option<String>>,
}

impl Probe<'_> {
    /// Sets the layout to the fields' layouts in parentheses, each after its name if it has one.
    fn visit_fields<V: Visitor<'static>>(
        self,
        field_count: usize,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut layouts = vec![None; field_count];
        let value = visitor.visit_seq(Fields { tracer: self.tracer, layouts: layouts.iter_mut() });
        let fields = layouts.into_iter().enumerate().map(|(index, layout)| {
            Some(names.get(index).map_or(String::new(), |name| format!("{name}: ")) + &layout?)
        });
        *self.layout = fields.collect::<Option<Vec<_>>>().map(|fields| match &fields[..] {
            [first, _, _, ..] if fields.iter().all(|field| field == first) => {
                format!("[{first}; {field_count}]")
            }
            _ => format!("({})", fields.join(", ")),
        });
        value
    }

    /// `visit` gets a probe for the element, unless its layout is known.
    fn visit_collection<T>(self, kind: &str, visit: impl FnOnce(Option<Probe<'_>>) -> T) -> T {
        let (key, mut element) = (type_name::<T>(), None);
        let is_known = self.tracer.collections.contains_key(key);
        let value =
            visit((!is_known).then_some(Probe { tracer: self.tracer, layout: &mut element }));
        if let Some(element) = element {
            self.tracer.collections.insert(key, format!("{kind}{element}"));
            self.tracer.step_count += 1;
        }
        *self.layout = self.tracer.collections.get(key).cloned();
        value
    }
}

macro_rules! trace_primitives {
    ($($method:ident => $visit:ident($($value:expr)?) as $layout:literal,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.layout = Some($layout.to_owned());
            visitor.$visit($($value)?)
        }
    )*};
}

impl Deserializer<'static> for Probe<'_> {
    type Error = Error;

    trace_primitives! {
        deserialize_bool => visit_bool(false) as "bool",
        deserialize_u8 => visit_u8(1) as "u8",
        deserialize_u16 => visit_u16(1) as "u16",
        deserialize_u32 => visit_u32(1) as "u32",
        deserialize_u64 => visit_u64(1) as "u64",
        deserialize_u128 => visit_u128(1) as "u128",
        deserialize_i8 => visit_i8(1) as "i8",
        deserialize_i16 => visit_i16(1) as "i16",
        deserialize_i32 => visit_i32(1) as "i32",
        deserialize_i64 => visit_i64(1) as "i64",
        deserialize_f32 => visit_f32(1.0) as "f32",
        deserialize_f64 => visit_f64(1.0) as "f64",
        deserialize_str => visit_borrowed_str("a") as "str",
        deserialize_string => visit_borrowed_str("a") as "str",
        deserialize_bytes => visit_borrowed_bytes(b"") as "bytes",
        deserialize_byte_buf => visit_borrowed_bytes(b"") as "bytes",
        deserialize_unit => visit_unit() as "()",
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("{} is of an unsupported kind", type_name::<V::Value>())))
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'static>> char map identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    /// The only unit struct is the placeholder of a field that `define_layout!` has added.
    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_collection(ADDED_PREFIX, |element| match element {
            Some(probe) => visitor.visit_some(probe),
            None => visitor.visit_unit(),
        })
    }

    /// A newtype is encoded as its field.
    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.visit_collection("option ", |element| match element {
            Some(probe) => visitor.visit_some(probe),
            None => visitor.visit_none(),
        })
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.visit_collection("list", |element| match element {
            Some(probe) => probe.visit_fields(1, &[], visitor),
            None => Probe { tracer: &mut Tracer::default(), layout: &mut None }.visit_fields(
                0,
                &[],
                visitor,
            ),
        })
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_fields(length, &[], visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_fields(length, &[], visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut layout = None;
        let value = Probe { tracer: self.tracer, layout: &mut layout }.visit_fields(
            fields.len(),
            fields,
            visitor,
        );
        if let Some(layout) = layout {
            // Added fields come last. Each has its own line, so that the released one stays.
            let added_start = layout.find(&format!(": {ADDED_PREFIX}"));
            let end = added_start.and_then(|start| layout[..start].rfind(", "));
            let (released, added) = layout.split_at(end.unwrap_or(layout.len() - 1));
            self.tracer.lines.insert(format!("{name}{released})"));
            let mut added = &added[..added.len() - 1];
            for (index, field) in fields.iter().enumerate().rev() {
                let Some((rest, layout)) = added.rsplit_once(&format!(", {field}: {ADDED_PREFIX}"))
                else {
                    break;
                };
                self.tracer
                    .lines
                    .insert(format!("{ADDED_PREFIX}{name} {index:02} {field}: {layout}"));
                added = rest;
            }
            *self.layout = Some(name.to_owned());
        }
        value
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == "ExtensibleOption" {
            return self.visit_collection("option ", |element| match element {
                Some(probe) => visitor.visit_enum(Variant { index: 1, probe }),
                None => {
                    let probe = Probe { tracer: &mut Tracer::default(), layout: &mut None };
                    visitor.visit_enum(Variant { index: 0, probe })
                }
            });
        }
        let (key, mut layout) = (type_name::<V::Value>(), None);
        let known_count = self.tracer.variant_counts.get(key).copied().unwrap_or(0);
        let index = known_count % variants.len();
        let probe = Probe { tracer: self.tracer, layout: &mut layout };
        let value = visitor.visit_enum(Variant { index, probe });
        if let Some(layout) = layout.filter(|_| index == known_count) {
            self.tracer.lines.insert(format!("{name} {index:02} {}: {layout}", variants[index]));
            self.tracer.variant_counts.insert(key, known_count + 1);
            self.tracer.step_count += 1;
        }
        let is_known = self.tracer.variant_counts.get(key) == Some(&variants.len());
        *self.layout = is_known.then(|| name.to_owned());
        value
    }
}

impl SeqAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let probe = self.layouts.next().map(|layout| Probe { tracer: self.tracer, layout });
        probe.map(|probe| seed.deserialize(probe)).transpose()
    }
}

struct Variant<'a> {
    index: usize,
    probe: Probe<'a>,
}

impl<'a> EnumAccess<'static> for Variant<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'static>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Probe<'a>), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self.probe))
    }
}

impl VariantAccess<'static> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_fields(length, &[], visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_fields(fields.len(), fields, visitor)
    }
}
