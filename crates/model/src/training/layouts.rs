//! Finds the layouts of the changed records, with no schema.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde_bytes::ByteBuf;

use super::shapes::{FieldPath, Shape, find_shape, list_field_paths};
use super::structs::learn_struct_layout;
use super::{Sample, take_evenly};
use crate::alphabet::is_reproducible;
use crate::layout::{Field, Layout, MAX_FIELDS};
use crate::message_pack::PackedType;
use crate::model::MAX_TEMPLATES;
use crate::number::Number;
use crate::protobuf::ProtobufField;
use crate::syntax::{MAX_FRACTION_DIGITS, Precision, Syntax, TrailingZeros};

/// A shape with fewer changed records is left to the remainder.
const MIN_RECORDS: usize = 24;
/// The records from which one layout is derived.
const MAX_RECORDS: usize = 512;
/// The sum over all layouts. It bounds the time of training, and the size of a model without trees.
const MAX_TOTAL_FIELDS: usize = 512;
/// The sum of the struct lengths that are tried, whether or not they turn out to be predictable.
const MAX_TOTAL_STRUCT_BYTES: usize = 2048;
const MAX_TOTAL_LITERAL_BYTES: usize = 16 * 1024;
const PACKED_TYPES: [PackedType; 3] =
    [PackedType::Integer, PackedType::Float32, PackedType::Float64];

/// A base, if it has the same shape, and the changed record.
pub(super) type Pair<'a> = (Option<&'a [u8]>, &'a [u8]);

/// Returns the layouts of structs last, because any record of their length fits them.
pub(super) fn learn_layouts(samples: &[Sample]) -> Vec<Layout> {
    let changes = samples.iter().flat_map(|sample| sample.base.iter().zip(sample.current.iter()));
    let pairs = changes.filter_map(|(old, new)| Some((old, new.filter(|_| old != new)?)));
    // Some structs parse as another encoding by chance, so the majority of a length decides.
    let mut struct_margins = FxHashMap::<usize, i64>::default();
    for (_, new) in pairs.clone() {
        let is_struct = matches!(find_shape(new), Shape::Struct { .. });
        *struct_margins.entry(new.len()).or_default() += if is_struct { 1 } else { -1 };
    }
    let choose_shape = |record| match struct_margins.get(&<[u8]>::len(record)) {
        Some(1..) => Shape::Struct { length: record.len() },
        _ => find_shape(record),
    };
    let mut groups = FxHashMap::<Shape<'_>, Vec<Pair<'_>>>::default();
    for (old, new) in pairs {
        let shape = choose_shape(new);
        let old = old.filter(|&old| choose_shape(old) == shape);
        groups.entry(shape).or_default().push((old, new));
    }
    let mut groups: Vec<_> =
        groups.into_iter().filter(|(_, pairs)| pairs.len() >= MIN_RECORDS).collect();
    groups.sort_by_cached_key(|(shape, pairs)| (Reverse(pairs.len()), shape.clone()));
    let mut field_budget = MAX_TOTAL_FIELDS;
    let (mut struct_budget, mut literal_budget) = (MAX_TOTAL_STRUCT_BYTES, MAX_TOTAL_LITERAL_BYTES);
    let layouts = groups.iter().filter_map(|(shape, pairs)| {
        let pairs = take_evenly(pairs, MAX_RECORDS);
        let layout = match *shape {
            Shape::Text(ref literals) | Shape::MessagePack(ref literals) => {
                literal_budget = literal_budget.checked_sub(literals.concat().len())?;
                let candidates = match shape {
                    Shape::Text(_) => list_text_syntaxes(),
                    _ => PACKED_TYPES.map(Syntax::MessagePack).into(),
                };
                learn_fields(literals, &vec![&candidates[..]; literals.len() - 1], &pairs)
            }
            Shape::Protobuf => learn_protobuf_layout(&pairs),
            Shape::Struct { length } => {
                struct_budget =
                    struct_budget.checked_sub(length).filter(|_| length <= 4 * MAX_FIELDS)?;
                learn_struct_layout(length, &pairs)?
            }
        };
        field_budget =
            field_budget.checked_sub(layout.fields.len()).filter(|_| layout.is_valid())?;
        Some(layout)
    });
    let mut layouts: Vec<_> = layouts.take(MAX_TEMPLATES).collect();
    layouts.sort_by_key(|layout| layout.literals.is_empty());
    layouts
}

/// The layout has each field that occurs in more than one of a hundred messages.
fn learn_protobuf_layout(pairs: &[Pair<'_>]) -> Layout {
    let mut counts = BTreeMap::<FieldPath, usize>::new();
    for path in pairs.iter().filter_map(|&(_, record)| list_field_paths(record)).flatten() {
        *counts.entry(path).or_default() += 1;
    }
    let common = counts.iter().filter(|&(_, &count)| count * 100 > pairs.len());
    let syntaxes: Vec<_> = (common.filter_map(|(path, _)| path.last()))
        .map(|&(tag, _, payload)| Syntax::Protobuf(ProtobufField { tag, payload }))
        .collect();
    learn_fields(&vec![&[][..]; syntaxes.len() + 1], &syntaxes.chunks(1).collect::<Vec<_>>(), pairs)
}

/// Chooses each field's syntax among its `candidates`, which all end a token at the same byte.
fn learn_fields(literals: &[&[u8]], candidates: &[&[Syntax]], pairs: &[Pair<'_>]) -> Layout {
    let mut layout = Layout {
        fields: candidates
            .iter()
            .map(|each| Field { syntax: each[0], number: Number::Integer })
            .collect(),
        literals: literals.iter().map(|&literal| ByteBuf::from(literal)).collect(),
    };
    if !layout.is_valid() {
        return layout;
    }
    let (mut columns, mut tokens) = (vec![Vec::new(); layout.fields.len()], Vec::new());
    for &(_, record) in pairs {
        if layout.split_record(record, &mut tokens) {
            for (column, token) in columns.iter_mut().zip(&tokens) {
                column.push(&record[token.clone()]);
            }
        }
    }
    for ((field, column), candidates) in layout.fields.iter_mut().zip(&mut columns).zip(candidates)
    {
        column.sort_unstable();
        column.dedup();
        *field = create_field(choose_syntax(candidates, column), column.iter().copied());
    }
    layout
}

/// Returns the first syntax that spells nearly as many of `tokens` as any does.
fn choose_syntax(candidates: &[Syntax], tokens: &[&[u8]]) -> Syntax {
    let count_spelled = |syntax: Syntax| {
        let mut buffer = Vec::new();
        let is_spelled =
            |token: &&&[u8]| is_reproducible(syntax, token, syntax.parse_token(token), &mut buffer);
        tokens.iter().filter(is_spelled).count()
    };
    let counts: Vec<_> = candidates.iter().copied().map(count_spelled).collect();
    let best_count = counts.iter().copied().max().unwrap_or(0);
    candidates[counts.iter().position(|&count| count >= best_count - best_count / 100).unwrap_or(0)]
}

/// Those with fewer values come first.
fn list_text_syntaxes() -> Vec<Syntax> {
    let styles = [TrailingZeros::One, TrailingZeros::None, TrailingZeros::All];
    let list_decimals = |digits: Range<u8>| {
        digits.flat_map(move |fraction_digits| {
            styles.map(|zeros| Syntax::Decimal { fraction_digits, zeros })
        })
    };
    let list_floats = |precision| styles.map(|zeros| Syntax::Shortest { precision, zeros });
    std::iter::once(Syntax::Word)
        .chain(list_decimals(0..6))
        .chain(list_floats(Precision::Single))
        .chain(list_floats(Precision::Widened))
        .chain(list_decimals(6..MAX_FRACTION_DIGITS + 1))
        .chain(list_floats(Precision::Double))
        .collect()
}

/// Chooses a float's scale so that its greatest usual values fit, with room to grow.
pub(super) fn create_field<'a>(syntax: Syntax, tokens: impl Iterator<Item = &'a [u8]>) -> Field {
    let number = syntax.get_fraction_bits().map_or(Number::Integer, |fraction_bits| {
        let to_exponent = |ordinal: i64| (ordinal ^ ordinal >> 63) >> fraction_bits;
        let mut exponents: Vec<_> =
            tokens.map(|token| to_exponent(syntax.parse_token(token))).collect();
        exponents.sort_unstable();
        let exponent = exponents.get(exponents.len() * 49 / 50).copied().unwrap_or(0);
        let scale = exponent - if fraction_bits == 23 { 17 } else { 4 };
        let scale = scale.clamp(i64::from(fraction_bits) + 1, Number::MAX_SCALE.into()) as u16;
        Number::Float { fraction_bits, scale }
    });
    Field { syntax, number }
}
