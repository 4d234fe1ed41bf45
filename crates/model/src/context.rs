//! What the encoder and the decoder both know at each point of a delta.
//!
//! A feature that no coder of the model uses is not computed.

use std::ops::Range;

use crate::features::{
    Features, GLOBAL_COUNT, Position, TRANSACTION_COUNT_INDEX, clear_base, finish_pattern,
    start_pattern, store_field, to_slot,
};
use crate::model::{FieldCoder, LocatedField, Model, Template};
use crate::pattern::{Pattern, advance_value};
use crate::tree::Tree;

#[derive(Default)]
pub(crate) struct Context {
    /// Those of each template, and then those of the records without one.
    features: Vec<i64>,
    /// The fields of the record's base, if it has a template without a `struct_length`.
    base_tokens: Vec<Range<usize>>,
}

/// A record's base, as far as the model understands it.
pub(crate) struct Base<'a> {
    pub template: Option<&'a Template>,
    pub status_tree: &'a Tree,
    pub features: &'a mut Features,
    pub tokens: &'a [Range<usize>],
}

impl Context {
    pub fn start_delta(&mut self, model: &Model) {
        self.features.resize(model.feature_count + size_of::<Features>() / size_of::<i64>(), 0);
        self.features[..model.feature_count].fill(0);
    }

    #[inline(always)]
    pub fn load_base<'a>(
        &'a mut self,
        model: &'a Model,
        position: Position,
        base: Option<&[u8]>,
    ) -> Base<'a> {
        let tokens = &mut self.base_tokens;
        let template = base.and_then(|base| {
            model.templates.iter().find(|template| match template.struct_length {
                Some(length) => length == base.len(),
                None => template.layout.split_record(base, tokens),
            })
        });
        let first_feature = template.map_or(model.feature_count, |it| it.first_feature);
        let features = select_features(&mut self.features, first_feature);
        features[..GLOBAL_COUNT].copy_from_slice(&position.to_features());
        let (Some(found), Some(base)) = (template, base) else {
            let status_tree = &model.other_statuses[usize::from(base.is_some())];
            return Base { template, status_tree, features, tokens };
        };
        found.load_fields(&found.status_fields, features, base, tokens);
        Base { template, status_tree: &found.status, features, tokens }
    }

    /// Starts a record that is coded without its base.
    pub fn start_creation(&mut self, template: &Template, position: Position) -> &mut Features {
        let features = select_features(&mut self.features, template.first_feature);
        clear_base(features, position, template.creations.len());
        features
    }
}

#[inline(always)]
fn select_features(features: &mut [i64], first_feature: usize) -> &mut Features {
    features[first_feature..].first_chunk_mut().expect("`start_delta` has added the padding")
}

impl Template {
    #[inline(always)]
    fn load_fields(
        &self,
        fields: &[LocatedField],
        features: &mut Features,
        base: &[u8],
        tokens: &[Range<usize>],
    ) {
        if self.struct_length.is_some() {
            for location in fields {
                features[to_slot(location.old_index)] = location.window.read_ordinal(base);
            }
        } else {
            for location in fields {
                features[to_slot(location.old_index)] =
                    location.field.syntax.parse_token(&base[tokens[location.index].clone()]);
            }
        }
    }

    /// Precedes the fields of an update whose `pattern` has coded ones. No other changes a feature.
    #[inline(always)]
    pub fn start_update(
        &self,
        pattern: Pattern,
        features: &mut Features,
        base: &[u8],
        tokens: &[Range<usize>],
    ) {
        self.load_fields(&self.context_fields, features, base, tokens);
        start_pattern(&mut features[to_slot(self.mask_index)..], pattern);
    }

    #[inline(always)]
    pub fn finish_update(&self, pattern: Pattern, features: &mut Features) {
        finish_pattern(&mut features[to_slot(self.mask_index)..], pattern);
    }
}

impl FieldCoder {
    /// Completes a field that `pattern` does not code. Returns its ordinal if it has advanced.
    #[inline(always)]
    pub fn store_uncoded(&self, features: &mut Features, pattern: Pattern) -> Option<i64> {
        let LocatedField { old_index, field, bit, .. } = self.location;
        let value = (pattern.advanced & bit != 0).then(|| {
            let transaction_count = features[TRANSACTION_COUNT_INDEX] as u64;
            advance_value(field.number, features[to_slot(old_index)], self.rate, transaction_count)
        });
        self.store_value(features, value);
        value
    }

    /// Completes the field. `new` is `None` if it is unchanged.
    #[inline(always)]
    pub fn store_value(&self, features: &mut Features, new: Option<i64>) {
        let number = self.is_difference_used.then_some(&self.location.field.number);
        store_field(&mut features[to_slot(self.location.old_index)..], number, new);
    }
}
