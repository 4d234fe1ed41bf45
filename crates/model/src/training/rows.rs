//! Replays samples as the codec would, and records the features that each symbol is coded with.

use std::ops::Range;

use super::Sample;
use super::trees::Column;
use crate::features::{
    FEATURES_PER_FIELD, GLOBAL_COUNT, Position, clear_base, count_features, get_old_index,
    load_base, store_field,
};
use crate::layout::Layout;
use crate::model::status;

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

    pub fn get_token(&self, row: usize, field_index: usize) -> Option<&'a [u8]> {
        self.tokens[row * self.field_count + field_index]
    }

    /// Returns a feature as the coder of field `field_index` sees it.
    pub fn get_feature(&self, row: usize, field_index: usize, feature: usize) -> i64 {
        let is_decoded = (GLOBAL_COUNT..get_old_index(field_index)).contains(&feature);
        let values = if is_decoded { &self.after } else { &self.before };
        values[row * count_features(self.field_count) + feature]
    }

    pub fn list_nearby_fields(&self, field_index: usize) -> Range<usize> {
        let start = field_index.saturating_sub(FIELD_DISTANCE);
        start..self.field_count.min(start + 2 * FIELD_DISTANCE + 1)
    }

    /// Returns the features that the tree of field `field_index` may test. A status is field 0.
    pub fn create_columns(&self, field_index: usize) -> Vec<Column> {
        let Range { start, end } = self.list_nearby_fields(field_index);
        let features = (0..GLOBAL_COUNT).chain(get_old_index(start)..get_old_index(end));
        // Of the previous record, only the same field tends to say anything.
        let is_useful = |&feature: &usize| {
            feature < get_old_index(field_index + 1)
                || (feature - GLOBAL_COUNT).is_multiple_of(FEATURES_PER_FIELD)
        };
        let create_column = |feature| {
            let values = (0..self.len()).map(|row| self.get_feature(row, field_index, feature));
            Column::from_values(feature, values)
        };
        features.filter(is_useful).filter_map(create_column).collect()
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

pub(super) struct TemplateRows<'a> {
    pub statuses: Rows<'a>,
    pub updates: Rows<'a>,
    pub creations: Rows<'a>,
}

/// Returns the rows of each layout, and the statuses of absent bases and of those without a layout.
pub(super) fn collect_rows<'a>(
    layouts: &[Layout],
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
            let record_status = match (old_match, new_match) {
                _ if old == new => status::UNCHANGED,
                _ if new.is_none() => status::DELETED,
                (Some((old_index, _)), Some((index, _))) if old_index == index => status::UPDATED,
                (_, Some((index, _))) => status::FIRST_CREATED + index as u8,
                (_, None) => status::REMAINDER,
            };
            if let Some((index, old)) = old_match {
                load_base(&mut features[index], position, &layouts[index], old, &old_tokens);
                templates[index].statuses.push_status(&features[index], record_status);
            } else {
                others[usize::from(old.is_some())]
                    .push_status(&position.to_features(), record_status);
            }
            if let Some((index, new)) = new_match {
                let (rows, layout, features) =
                    (&mut templates[index], &layouts[index], &mut features[index]);
                let tokens = new_tokens.iter().map(|token: &Range<usize>| &new[token.clone()]);
                let mut push_creation = |features: &mut [i64]| {
                    clear_base(features, position);
                    rows.creations.push_fields(features, layout, tokens.clone().map(Some));
                };
                match old.filter(|_| record_status == status::UPDATED) {
                    None => push_creation(features),
                    Some(old) => {
                        if rows.updates.len().is_multiple_of(CREATION_PERIOD) {
                            push_creation(&mut features.clone());
                        }
                        let changes = tokens.zip(&old_tokens).map(|(token, old_token)| {
                            Some(token).filter(|&token| *token != old[old_token.clone()])
                        });
                        rows.updates.push_fields(features, layout, changes);
                    }
                }
            }
            position.advance_record(record_status);
        }
    }
    (templates, others)
}
