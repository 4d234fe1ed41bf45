//! What a context tree can test, and a field can be predicted from.
//!
//! Each layout has one array for a whole delta: `GLOBAL_COUNT` values, and then the old ordinal,
//! the new ordinal and their fixed-point difference for each field. Until a field is decoded,
//! the last two are still those of the previous record of that layout that had a coded field.
//! The array ends with two masks, which format 1 lacks: the coded fields of the record's pattern,
//! and those of all earlier patterns of that layout.

use std::ops::Range;

use crate::layout::{Layout, MAX_FIELDS};
use crate::number::Number;
use crate::pattern::Pattern;

pub(crate) const GLOBAL_COUNT: usize = 4;
pub(crate) const TRANSACTION_COUNT_INDEX: usize = 0;
pub(crate) const FEATURES_PER_FIELD: usize = 3;
pub(crate) const MASK_COUNT: usize = 2;

const SLOT_COUNT: usize = count_features(MAX_FIELDS).next_power_of_two();

/// A layout's features, followed by others. The fixed length spares the codec its bounds checks.
pub(crate) type Features = [i64; SLOT_COUNT + FEATURES_PER_FIELD];

/// Returns the index of a valid feature unchanged.
#[inline(always)]
pub(crate) fn to_slot(index: usize) -> usize {
    index % SLOT_COUNT
}

pub(crate) const fn count_features(field_count: usize) -> usize {
    GLOBAL_COUNT + FEATURES_PER_FIELD * field_count + MASK_COUNT
}

#[inline]
pub(crate) fn get_old_index(field_index: usize) -> usize {
    GLOBAL_COUNT + FEATURES_PER_FIELD * field_index
}

#[inline]
pub(crate) fn get_new_index(field_index: usize) -> usize {
    get_old_index(field_index) + 1
}

#[inline]
pub(crate) fn get_difference_index(field_index: usize) -> usize {
    get_old_index(field_index) + 2
}

/// The features that do not belong to a field.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    transaction_count: i64,
    record_index: i64,
    previous_status: u8,
    /// The earlier records that changed, except those whose pattern has no coded field.
    changed_count: i64,
}

impl Position {
    pub fn new(transaction_count: u64) -> Self {
        let transaction_count = transaction_count as i64;
        Self { transaction_count, record_index: 0, previous_status: 0, changed_count: 0 }
    }

    /// Moves past a record. A `status` of 0 means that it is unchanged.
    #[inline]
    pub fn advance_record(&mut self, status: u8, pattern: Option<Pattern>) {
        self.record_index += 1;
        self.previous_status = status;
        self.changed_count += i64::from(pattern.map_or(status != 0, |pattern| pattern.coded != 0));
    }

    #[inline]
    pub fn to_features(self) -> [i64; GLOBAL_COUNT] {
        [self.transaction_count, self.record_index, self.previous_status.into(), self.changed_count]
    }
}

/// Starts a record whose base has `tokens`.
#[inline]
pub(crate) fn load_base(
    features: &mut [i64],
    position: Position,
    layout: &Layout,
    base: &[u8],
    tokens: &[Range<usize>],
) {
    let (globals, rest) = features.split_at_mut(GLOBAL_COUNT);
    globals.copy_from_slice(&position.to_features());
    let slots = rest.as_chunks_mut::<FEATURES_PER_FIELD>().0;
    for (([old, ..], field), token) in slots.iter_mut().zip(&layout.fields).zip(tokens) {
        *old = field.syntax.parse_token(&base[token.clone()]);
    }
}

/// Starts a record that is coded without its base.
pub(crate) fn clear_base(features: &mut [i64], position: Position, field_count: usize) {
    features[..GLOBAL_COUNT].copy_from_slice(&position.to_features());
    (0..field_count).for_each(|index| features[get_old_index(index)] = 0);
}

/// Precedes the fields of an update that has coded ones. `masks` starts with the two masks.
#[inline(always)]
pub(crate) fn start_pattern(masks: &mut [i64], pattern: Pattern) {
    masks[0] = pattern.coded as i64;
}

/// Follows those fields.
#[inline(always)]
pub(crate) fn finish_pattern(masks: &mut [i64], pattern: Pattern) {
    masks[1] |= if pattern == Pattern::GENERAL { 0 } else { pattern.coded as i64 };
}

/// Completes the field whose features start `features`. `new` is `None` if its token is unchanged.
/// Without `number`, the difference is not computed.
#[inline(always)]
pub(crate) fn store_field(features: &mut [i64], number: Option<&Number>, new: Option<i64>) {
    let [old, value, difference] = features.first_chunk_mut().expect("a field has three features");
    *value = new.unwrap_or(*old);
    *difference = new.zip(number).map_or(0, |(new, number)| number.subtract(new, *old));
}
