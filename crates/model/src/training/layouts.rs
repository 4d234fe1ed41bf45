//! Finds the layouts of the changed records, with no schema.

use std::cmp::Reverse;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde_bytes::ByteBuf;

use super::alphabets::{Observation, learn_alphabet};
use super::{Sample, take_evenly};
use crate::alphabet::{Anchor, is_reproducible};
use crate::layout::{Field, Layout, MAX_FIELDS};
use crate::model::MAX_TEMPLATES;
use crate::number::Number;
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
/// A struct needs an estimate below this fraction of its changed bytes. Random ones do not get it.
const MAX_STRUCT_COST: f64 = 0.9;

/// A base, if it has the same shape, and the changed record.
type Pair<'a> = (Option<&'a [u8]>, &'a [u8]);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Shape<'a> {
    /// The literals around the values.
    Text(Vec<&'a [u8]>),
    Struct {
        length: usize,
    },
}

/// Returns the layouts of text before those of structs, which a text could fit by its length.
pub(super) fn learn_layouts(samples: &[Sample]) -> Vec<Layout> {
    let mut groups = FxHashMap::<Shape<'_>, Vec<Pair<'_>>>::default();
    for sample in samples {
        for (old, new) in sample.base.iter().zip(sample.current.iter()) {
            if let Some(new) = new.filter(|_| old != new) {
                let shape = find_shape(new);
                let old = old.filter(|&old| find_shape(old) == shape);
                groups.entry(shape).or_default().push((old, new));
            }
        }
    }
    let mut groups: Vec<_> =
        groups.into_iter().filter(|(_, pairs)| pairs.len() >= MIN_RECORDS).collect();
    groups.sort_by_cached_key(|(shape, pairs)| (Reverse(pairs.len()), shape.clone()));
    let mut field_budget = MAX_TOTAL_FIELDS;
    let (mut struct_budget, mut literal_budget) = (MAX_TOTAL_STRUCT_BYTES, MAX_TOTAL_LITERAL_BYTES);
    let layouts = groups.iter().filter_map(|(shape, pairs)| {
        let pairs = take_evenly(pairs, MAX_RECORDS);
        let layout = match *shape {
            Shape::Text(ref literals) => {
                literal_budget = literal_budget.checked_sub(literals.concat().len())?;
                learn_text_layout(literals, &pairs)
            }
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

/// In text, the values are numbers, JSON's keywords, and the quoted strings that are not keys.
fn find_shape(record: &[u8]) -> Shape<'_> {
    let is_control = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    if record.iter().any(is_control) || str::from_utf8(record).is_err() {
        return Shape::Struct { length: record.len() };
    }
    let count_while = |start: usize, is_part: fn(&u8) -> bool| {
        start + record[start..].iter().take_while(|&byte| is_part(byte)).count()
    };
    let (mut literals, mut literal_start, mut start) = (Vec::new(), 0, 0);
    while start < record.len() {
        let mut end =
            count_while(start, |byte| byte.is_ascii_alphanumeric() || b"+-._".contains(byte));
        let value = match &record[start..end] {
            [b'0'..=b'9' | b'-', ..] | b"true" | b"false" | b"null" => Some(start..end),
            [] if record[start] == b'"' => {
                let text = start + 1..count_while(start + 1, |&byte| byte != b'"');
                end = record.len().min(text.end + 1);
                Some(text).filter(|_| record[end..].trim_ascii_start().first() != Some(&b':'))
            }
            _ => None,
        };
        if let Some(value) = value {
            literals.push(&record[literal_start..value.start]);
            literal_start = value.end;
        }
        start = end.max(start + 1);
    }
    literals.push(&record[literal_start..]);
    Shape::Text(literals)
}

fn learn_text_layout(literals: &[&[u8]], pairs: &[Pair<'_>]) -> Layout {
    let word = Field { syntax: Syntax::Word, number: Number::Integer };
    let mut layout = Layout {
        fields: vec![word; literals.len() - 1],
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
    for (field, column) in layout.fields.iter_mut().zip(&mut columns) {
        column.sort_unstable();
        column.dedup();
        *field = create_field(choose_text_syntax(column), column.iter().copied());
    }
    layout
}

/// Returns the syntax with the fewest values that spells nearly as many of `tokens` as any does.
fn choose_text_syntax(tokens: &[&[u8]]) -> Syntax {
    let count_spelled = |syntax: Syntax| {
        let mut buffer = Vec::new();
        let is_spelled =
            |token: &&&[u8]| is_reproducible(syntax, token, syntax.parse_token(token), &mut buffer);
        tokens.iter().filter(is_spelled).count()
    };
    let styles = [TrailingZeros::One, TrailingZeros::None, TrailingZeros::All];
    let list_decimals = |digits: Range<u8>| {
        digits.flat_map(move |fraction_digits| {
            styles.map(|zeros| Syntax::Decimal { fraction_digits, zeros })
        })
    };
    let list_floats = |precision| styles.map(|zeros| Syntax::Shortest { precision, zeros });
    let candidates: Vec<_> = list_decimals(0..6)
        .chain(list_floats(Precision::Single))
        .chain(list_floats(Precision::Widened))
        .chain(list_decimals(6..MAX_FRACTION_DIGITS + 1))
        .chain(list_floats(Precision::Double))
        .map(|syntax| (count_spelled(syntax), syntax))
        .collect();
    let best_count = candidates.iter().map(|&(count, _)| count).max().unwrap_or(0);
    let is_enough =
        |&&(count, _): &&(usize, _)| count > 0 && count >= best_count - best_count / 100;
    candidates.iter().find(is_enough).map_or(Syntax::Word, |&(_, syntax)| syntax)
}

/// Chooses a float's scale so that its greatest usual values fit, with room to grow.
fn create_field<'a>(syntax: Syntax, tokens: impl Iterator<Item = &'a [u8]>) -> Field {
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

/// Finds the division into fields that needs the fewest bits, by dynamic programming.
fn learn_struct_layout(length: usize, pairs: &[Pair<'_>]) -> Option<Layout> {
    use Syntax::{Float32, Float64, Integer8, Integer16, Integer32};
    // For each offset: the cost of the bytes from there on, and the first field among them.
    let mut best: Vec<(f64, Option<Field>)> = vec![(0.0, None); length + 1];
    for offset in (0..length).rev() {
        let candidates = [Integer32, Float32, Float64, Integer16, Integer8].map(|syntax| {
            let width = syntax.get_width()?;
            let (rest_cost, _) = *best.get(offset + width)?;
            let (field, cost) = estimate_field(syntax, offset..offset + width, pairs)?;
            // Between equal costs, fewer and aligned fields are the likelier and the faster.
            let factor = if offset % width.min(4) == 0 { 1.0 } else { 1.1 };
            Some((rest_cost + (cost + 16.0) * factor, Some(field)))
        });
        best[offset] = candidates.into_iter().flatten().min_by(|a, b| a.0.total_cmp(&b.0))?;
    }
    let count_changed_bytes = |&(old, new): &Pair<'_>| {
        old.map_or(new.len(), |old| old.iter().zip(new).filter(|(a, b)| a != b).count())
    };
    // A plain delta also has to say which bytes changed.
    let plain_bits: usize = pairs.iter().map(|pair| 8 * count_changed_bytes(pair) + 8).sum();
    let (mut fields, mut offset) = (Vec::new(), 0);
    while let Some(field) = best[offset].1 {
        fields.push(field);
        offset += field.syntax.get_width()?;
    }
    (best[0].0 < MAX_STRUCT_COST * plain_bits as f64)
        .then_some(Layout { fields, literals: Vec::new() })
}

/// Returns the bits that the bytes `range` need as one field, or `None` if `syntax` is implausible.
fn estimate_field(syntax: Syntax, range: Range<usize>, pairs: &[Pair<'_>]) -> Option<(Field, f64)> {
    let tokens = pairs.iter().map(|&(_, new)| &new[range.clone()]);
    let read_word = |token: &[u8], index: usize| u32::from_le_bytes(token.as_chunks().0[index]);
    let is_float = |word: u32| word << 1 == 0 || (127 - 40..127 + 40).contains(&(word << 1 >> 24));
    let get_fraction = |test: &dyn Fn(&[u8]) -> bool| {
        tokens.clone().filter(|token| test(token)).count() as f64 / pairs.len() as f64
    };
    let is_plausible = match syntax {
        Syntax::Float32 => get_fraction(&|token| is_float(read_word(token, 0))) > 0.95,
        // Two 32-bit fields can look like one double. The low half of a real one looks random.
        Syntax::Float64 => {
            let is_noise = |word: u32| !is_float(word) && (word as i32).unsigned_abs() >> 24 != 0;
            get_fraction(&|token| is_float(read_word(token, 1))) > 0.95
                && get_fraction(&|token| is_noise(read_word(token, 0))) > 0.2
        }
        _ => true,
    };
    let field = is_plausible.then(|| create_field(syntax, tokens.clone()))?;
    let mut observations: Vec<_> = (pairs.iter())
        .map(|&(old, new)| (old.map(|old| &old[range.clone()]), &new[range.clone()]))
        .filter(|&(old, token)| old != Some(token))
        .map(|(old, token)| {
            let reference = old.map_or(0, |old| syntax.parse_token(old));
            let anchor = Anchor { reference, transaction_count: 0 };
            Observation { token, value: syntax.parse_token(token), anchor }
        })
        .collect();
    let unchanged_count = pairs.len() - observations.len();
    let relative_cost = learn_alphabet(field, None, &observations, unchanged_count).1;
    observations.iter_mut().for_each(|observation| observation.anchor.reference = 0);
    Some((field, relative_cost.min(learn_alphabet(field, None, &observations, unchanged_count).1)))
}
