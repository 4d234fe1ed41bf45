//! Replays samples as the codec would, and records the features that each symbol is coded with.

use std::ops::Range;

use super::Sample;
use super::patterns::compute_pattern;
use super::trees::Column;
use crate::features::{
    FEATURES_PER_FIELD, GLOBAL_COUNT, MASK_COUNT, Position, clear_base, count_features,
    finish_pattern, get_old_index, load_base, start_pattern, store_field,
};
use crate::layout::Layout;
use crate::model::status;
use crate::pattern::{Pattern, SHARED_BIT_INDEX, StoredPatterns, get_field_bit};

/// A tree tests the fields within this distance of its own.
const FIELD_DISTANCE: usize = 12;
/// One in this many updates also trains the creation coders, since real creations may be rare.
const CREATION_PERIOD: usize = 128;
/// A row has every field of its layout, also those that its record omits. Samples are skipped
/// evenly, so that the rows take at most this multiple of their bytes, plus `FREE_ROW_BYTES`.
const MAX_EXPANSION: usize = 16;
const FREE_ROW_BYTES: usize = 8 << 20;

/// The records whose status or fields one set of coders handles.
#[derive(Default)]
pub(super) struct Rows<'a> {
    field_count: usize,
    /// For each row, the features before its first field, and after its last.
    before: Vec<i64>,
    after: Vec<i64>,
    /// For each row and field, the token if it changed.
    tokens: Vec<Option<&'a [u8]>>,
    pub statuses: Vec<u8>,
}

impl<'a> Rows<'a> {
    pub fn len(&self) -> usize {
        self.before.len() / count_features(self.field_count)
    }

    fn count_bytes(&self) -> usize {
        size_of_val(&self.before[..]) + size_of_val(&self.after[..]) + size_of_val(&self.tokens[..])
    }

    /// A status counts as field 0.
    pub fn select_all(&self, field_index: usize) -> FieldRows<'_> {
        FieldRows { rows: self, field_index, indexes: (0..self.len()).collect() }
    }

    /// Returns the updates whose pattern codes a field, or `None` if none changes it. A field that
    /// has only advanced gets all updates, in case its rate changes.
    pub fn select_coded(&self, field_index: usize) -> Option<FieldRows<'_>> {
        let all = self.select_all(field_index);
        let mask_index = get_old_index(self.field_count);
        let is_coded = |&row: &usize| {
            all.get_feature(row, mask_index) as u64 & get_field_bit(field_index) != 0
        };
        let coded = FieldRows { indexes: (0..self.len()).filter(is_coded).collect(), ..all };
        [coded, all]
            .into_iter()
            .find(|rows| (0..rows.len()).any(|row| rows.get_token(row).is_some()))
    }

    fn push_status(&mut self, features: &[i64], record_status: u8) {
        self.before.extend_from_slice(features);
        self.statuses.push(record_status);
    }

    fn push_fields(
        &mut self,
        features: &mut [i64],
        layout: &Layout,
        tokens: impl Iterator<Item = Option<&'a [u8]>>,
    ) {
        self.before.extend_from_slice(features);
        for (index, (&field, token)) in layout.fields.iter().zip(tokens).enumerate() {
            let new = token.map(|token| field.syntax.parse_token(token));
            store_field(&mut features[get_old_index(index)..], Some(&field.number), new);
            self.tokens.push(token);
        }
        self.after.extend_from_slice(features);
    }
}

/// The rows that one coder learns from.
pub(super) struct FieldRows<'a> {
    rows: &'a Rows<'a>,
    pub field_index: usize,
    indexes: Vec<usize>,
}

impl<'a> FieldRows<'a> {
    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    pub fn get_token(&self, row: usize) -> Option<&'a [u8]> {
        self.rows.tokens[self.indexes[row] * self.rows.field_count + self.field_index]
    }

    /// Returns a feature as the coder sees it.
    pub fn get_feature(&self, row: usize, feature: usize) -> i64 {
        let is_decoded = (GLOBAL_COUNT..get_old_index(self.field_index)).contains(&feature);
        let values = if is_decoded { &self.rows.after } else { &self.rows.before };
        values[self.indexes[row] * count_features(self.rows.field_count) + feature]
    }

    pub fn list_nearby_fields(&self) -> Range<usize> {
        let start = self.field_index.saturating_sub(FIELD_DISTANCE);
        start..self.rows.field_count.min(start + 2 * FIELD_DISTANCE + 1)
    }

    /// Returns the features that the coder's tree may test.
    pub fn create_columns(&self) -> Vec<Column> {
        let Range { start, end } = self.list_nearby_fields();
        let features = (0..GLOBAL_COUNT).chain(get_old_index(start)..get_old_index(end));
        // Of the previous record, only the same field tends to say anything.
        let is_useful = |&feature: &usize| {
            feature < get_old_index(self.field_index + 1)
                || (feature - GLOBAL_COUNT).is_multiple_of(FEATURES_PER_FIELD)
        };
        let list_values = |feature| (0..self.len()).map(move |row| self.get_feature(row, feature));
        let create_column = |feature| Column::from_values(feature, list_values(feature));
        let mut columns: Vec<_> = features.filter(is_useful).filter_map(create_column).collect();
        let mask_index = get_old_index(self.rows.field_count);
        for feature in mask_index..mask_index + MASK_COUNT {
            let masks: Vec<_> = list_values(feature).collect();
            let bits = start.min(SHARED_BIT_INDEX)..end.min(SHARED_BIT_INDEX + 1);
            columns.extend(bits.filter_map(|bit| Column::from_bit(feature, bit as u8, &masks)));
        }
        columns.extend(create_column(mask_index));
        columns
    }
}

pub(super) struct TemplateRows<'a> {
    pub statuses: Rows<'a>,
    pub updates: Rows<'a>,
    pub creations: Rows<'a>,
}

/// Returns the rows of each layout, and the statuses of absent bases and of those without a layout.
pub(super) fn collect_rows<'a>(
    layouts: &[Layout],
    patterns: &[StoredPatterns],
    samples: &'a [Sample],
) -> (Vec<TemplateRows<'a>>, [Rows<'a>; 2]) {
    let mut templates: Vec<_> = (layouts.iter())
        .map(|layout| {
            let create_rows = || Rows { field_count: layout.fields.len(), ..Rows::default() };
            TemplateRows {
                statuses: create_rows(),
                updates: create_rows(),
                creations: create_rows(),
            }
        })
        .collect();
    let mut others = [Rows::default(), Rows::default()];
    let (mut old_tokens, mut new_tokens) = (Vec::new(), Vec::new());
    let find_layout = |record: Option<&'a [u8]>, tokens: &mut Vec<_>| {
        let record = record?;
        Some((layouts.iter().position(|layout| layout.split_record(record, tokens))?, record))
    };
    let mut max_row_bytes = FREE_ROW_BYTES;
    for sample in samples {
        max_row_bytes += MAX_EXPANSION * sample.count_bytes();
        let rows =
            templates.iter().flat_map(|rows| [&rows.statuses, &rows.updates, &rows.creations]);
        if rows.map(Rows::count_bytes).sum::<usize>() > max_row_bytes {
            continue;
        }
        let mut features: Vec<_> =
            layouts.iter().map(|layout| vec![0; count_features(layout.fields.len())]).collect();
        let mut position = Position::new(sample.transaction_count);
        for (old, new) in sample.base.iter().zip(sample.current.iter()) {
            let old_match = find_layout(old, &mut old_tokens);
            let new_match = find_layout(new.filter(|_| old != new), &mut new_tokens);
            let mut pattern = None;
            let record_status = match (old_match, new_match) {
                _ if old == new => status::UNCHANGED,
                _ if new.is_none() => status::DELETED,
                (Some((old_index, old)), Some((index, new))) if old_index == index => {
                    let StoredPatterns { rates, patterns } = &patterns[index];
                    let tokens = (old_tokens.iter().zip(&new_tokens)).map(
                        |(left, right): (&Range<usize>, &Range<usize>)| {
                            (&old[left.clone()], &new[right.clone()])
                        },
                    );
                    let exact =
                        compute_pattern(&layouts[index], rates, tokens, sample.transaction_count);
                    let cover = exact.find_cover(patterns.iter().map(|&(cover, _)| cover));
                    pattern = Some(cover.map_or(Pattern::GENERAL, |cover| patterns[cover].0));
                    cover.map_or(status::UPDATED, |cover| {
                        status::FIRST_CREATED + (layouts.len() + cover) as u8
                    })
                }
                (_, Some((index, _))) => status::FIRST_CREATED + index as u8,
                (_, None) => status::REMAINDER,
            };
            if let Some((index, old)) = old_match {
                load_base(&mut features[index], position, &layouts[index], old, &old_tokens);
                templates[index].statuses.push_status(&features[index], record_status);
            } else {
                others[usize::from(old.is_some())].push_status(
                    &[&position.to_features()[..], &[0; MASK_COUNT]].concat(),
                    record_status,
                );
            }
            if let Some((index, new)) = new_match {
                let (rows, layout, features) =
                    (&mut templates[index], &layouts[index], &mut features[index]);
                let tokens = new_tokens.iter().map(|token: &Range<usize>| &new[token.clone()]);
                let mut push_creation = |features: &mut [i64]| {
                    clear_base(features, position, layout.fields.len());
                    rows.creations.push_fields(features, layout, tokens.clone().map(Some));
                };
                match old.zip(pattern) {
                    None => push_creation(features),
                    Some((old, pattern)) => {
                        if rows.updates.len().is_multiple_of(CREATION_PERIOD) {
                            push_creation(&mut features.clone());
                        }
                        let changes = tokens.zip(&old_tokens).map(|(token, old_token)| {
                            Some(token).filter(|&token| *token != old[old_token.clone()])
                        });
                        // An update without coded fields leaves the features as they are.
                        let features =
                            if pattern.coded == 0 { &mut features.clone() } else { features };
                        let mask_index = get_old_index(layout.fields.len());
                        start_pattern(&mut features[mask_index..], pattern);
                        rows.updates.push_fields(features, layout, changes);
                        finish_pattern(&mut features[mask_index..], pattern);
                    }
                }
            }
            position.advance_record(record_status, pattern);
        }
    }
    (templates, others)
}
