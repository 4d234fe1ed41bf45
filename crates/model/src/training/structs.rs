//! Finds the fields of a binary struct.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::alphabets::{Observation, learn_alphabet};
use super::layouts::{Pair, create_field};
use crate::alphabet::Anchor;
use crate::layout::{Field, Layout};
use crate::syntax::Syntax;

/// A struct needs an estimate below this fraction of its changed bytes. Random ones do not get it.
const MAX_STRUCT_COST: f64 = 0.9;
/// Fields that are not aligned words must need less than this fraction of the bits of those.
const MAX_PACKED_COST: f64 = 0.85;
/// An integer's exact differences repeat more on a few records than they will later. So a plausible
/// float counts with this fraction of its estimate.
const FLOAT_COST: f64 = 0.8;
const SYNTAXES: [Syntax; 5] =
    [Syntax::Integer32, Syntax::Float32, Syntax::Float64, Syntax::Integer16, Syntax::Integer8];

/// Prefers aligned 32-bit words, since on a few samples other divisions often look better by chance.
pub(super) fn learn_struct_layout(length: usize, pairs: &[Pair<'_>]) -> Option<Layout> {
    let estimate_at = |offset: usize| {
        let ranges = SYNTAXES
            .iter()
            .filter_map(|&syntax| Some((syntax, offset..offset + syntax.get_width()?)));
        let ranges = ranges.filter(|(_, range)| range.end <= length);
        ranges.filter_map(|(syntax, range)| estimate_field(syntax, range, pairs)).collect()
    };
    let estimates: Vec<Vec<_>> = (0..length).map(estimate_at).collect();
    let is_aligned =
        |offset: usize, width| offset >= length / 4 * 4 || (width >= 4 && offset.is_multiple_of(4));
    let (aligned, packed) =
        (divide_struct(&estimates, is_aligned)?, divide_struct(&estimates, |_, _| true)?);
    let (cost, fields) = if packed.0 < MAX_PACKED_COST * aligned.0 { packed } else { aligned };
    let count_changed_bytes = |&(old, new): &Pair<'_>| {
        old.map_or(new.len(), |old| old.iter().zip(new).filter(|(a, b)| a != b).count())
    };
    // A plain delta also has to say which bytes changed.
    let plain_bits: usize = pairs.iter().map(|pair| 8 * count_changed_bytes(pair) + 8).sum();
    (cost < MAX_STRUCT_COST * plain_bits as f64).then_some(Layout { fields, literals: Vec::new() })
}

/// Finds the allowed fields that need the fewest bits in all, by dynamic programming. `estimates`
/// has the candidates at each offset.
fn divide_struct(
    estimates: &[Vec<(Field, f64)>],
    is_allowed: impl Fn(usize, usize) -> bool,
) -> Option<(f64, Vec<Field>)> {
    // For each offset: the cost of the bytes from there on, and the first field among them.
    let mut best: Vec<(f64, Option<Field>)> = vec![(f64::INFINITY, None); estimates.len()];
    best.push((0.0, None));
    for (offset, candidates) in estimates.iter().enumerate().rev() {
        for &(field, cost) in candidates {
            let width = field.syntax.get_width()?;
            // Between equal costs, fewer and aligned fields are the likelier and the faster.
            let factor = if offset.is_multiple_of(width.min(4)) { 1.0 } else { 1.1 };
            let factor = factor * if field.syntax == Syntax::Float32 { FLOAT_COST } else { 1.0 };
            let total = best[offset + width].0 + (cost + 16.0) * factor;
            if is_allowed(offset, width) && total < best[offset].0 {
                best[offset] = (total, Some(field));
            }
        }
    }
    let (mut fields, mut offset) = (Vec::new(), 0);
    while let Some(field) = best[offset].1 {
        fields.push(field);
        offset += field.syntax.get_width()?;
    }
    Some((best[0].0, fields))
}

/// Whether the nonzero `tokens` look like values of `syntax`. A float may also be an integer, which
/// predicts it better if its exponent rarely changes.
fn is_plausible<'a>(syntax: Syntax, tokens: impl Iterator<Item = &'a [u8]> + Clone) -> bool {
    let nonzero = tokens.filter(|token| token.iter().any(|&byte| byte != 0));
    let read_word = |token: &[u8], index: usize| u32::from_le_bytes(token.as_chunks().0[index]);
    let is_float = |word: u32| word << 1 == 0 || (127 - 40..127 + 40).contains(&(word << 1 >> 24));
    let total = nonzero.clone().count();
    let are_floats = |index| {
        20 * nonzero.clone().filter(|token| is_float(read_word(token, index))).count() > 19 * total
    };
    match syntax {
        Syntax::Float32 => are_floats(0),
        // Two other fields can look like one double. The low half of a real one looks random.
        Syntax::Float64 => {
            let is_noise = |&word: &u32| !is_float(word) && (word as i32).unsigned_abs() >> 24 != 0;
            let noise: FxHashSet<_> =
                nonzero.clone().map(|token| read_word(token, 0)).filter(is_noise).collect();
            are_floats(1) && 5 * noise.len() > total
        }
        _ => true,
    }
}

/// Returns the bits that the bytes `range` need as one field, or `None` if `syntax` is implausible.
fn estimate_field(syntax: Syntax, range: Range<usize>, pairs: &[Pair<'_>]) -> Option<(Field, f64)> {
    let tokens = pairs.iter().map(|&(_, new)| &new[range.clone()]);
    let field = is_plausible(syntax, tokens.clone()).then(|| create_field(syntax, tokens))?;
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
