//! The encoding of a delta with a model.
//!
//! One range-coded stream has each record's status and fields. If any status is `REMAINDER`, the
//! stream ends with the method and the length of the remainder, whose bytes end the delta.

use std::ops::Range;

use leasehold_protocol::RecordSet;

use crate::alphabet::UNCHANGED;
use crate::context::{Base, Context};
use crate::features::{Features, Position};
use crate::layout::are_equal;
use crate::model::{FieldCoder, LocatedField, Model, Template, status};
use crate::pattern::{Pattern, advance_value, is_advanced};
use crate::range_coder::RangeEncoder;
use crate::remainder::RemainderEncoder;

/// Two states of one delegation, with the same number of records.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    pub base: &'a RecordSet,
    pub current: &'a RecordSet,
    /// The transactions between them. Differences tend to grow with it.
    pub transaction_count: u64,
}

impl Change<'_> {
    /// Estimates quickly whether a plain delta exceeds `byte_count`. A record whose length changes
    /// counts whole.
    pub fn changes_more_than(&self, byte_count: usize) -> bool {
        let count_record = |values: (Option<&[u8]>, Option<&[u8]>)| match values {
            (Some(old), Some(new)) if old.len() == new.len() => {
                old.iter().zip(new).filter(|(left, right)| left != right).count()
            }
            (_, new) => new.map_or(0, <[u8]>::len),
        };
        let mut counts = self.base.iter().zip(self.current.iter()).map(count_record);
        counts.try_fold(byte_count, usize::checked_sub).is_none()
    }
}

/// Reusable buffers for encoding deltas with a model.
#[derive(Default)]
pub struct ModelEncoder {
    context: Context,
    tokens: Vec<Range<usize>>,
    buffer: Vec<u8>,
    remainder_encoder: RemainderEncoder,
}

impl ModelEncoder {
    /// Appends the delta that [`Model::apply_delta`] decodes. Returns false if the model could not
    /// predict most of the changed records from their bases.
    pub fn encode_delta(
        &mut self,
        model: &Model,
        change: Change<'_>,
        output: &mut Vec<u8>,
    ) -> bool {
        let Change { base, current, transaction_count } = change;
        assert_eq!(base.len(), current.len(), "a delta does not change the number of records");
        let Self { context, tokens, buffer, remainder_encoder } = self;
        context.start_delta(model);
        let mut encoder = RangeEncoder::new(output);
        let mut position = Position::new(transaction_count);
        let mut remainder = [RecordSet::default(), RecordSet::default()];
        let (mut updated_count, mut other_count) = (0, 0);
        for (old, new) in base.iter().zip(current.iter()) {
            let base = context.load_base(model, position, old);
            let record_status =
                choose_status(model, &base, (old, new), transaction_count, (tokens, buffer));
            base.status_tree.encode_symbol(&mut encoder, base.features, record_status);
            let pattern = base.template.and_then(|template| template.find_pattern(record_status));
            match (record_status, pattern, old, new) {
                (_, Some(Pattern { coded: 0, .. }), ..) => {}
                (_, Some(pattern), Some(old), Some(new)) => {
                    encode_update(&mut encoder, base, pattern, (old, new), (tokens, buffer));
                }
                (status::REMAINDER, ..) => {
                    remainder[0].push_value(old);
                    remainder[1].push_value(new);
                }
                (status::FIRST_CREATED.., .., Some(new)) => {
                    let template =
                        &model.templates[usize::from(record_status - status::FIRST_CREATED)];
                    let features = context.start_creation(template, position);
                    for (coder, token) in template.creations.iter().zip(&*tokens) {
                        let token = &new[token.clone()];
                        let value = coder.location.field.syntax.parse_token(token);
                        coder.encode_field(&mut encoder, features, Some((token, value)), buffer);
                    }
                }
                _ => {}
            }
            updated_count += u32::from(pattern.is_some());
            other_count += u32::from(pattern.is_none() && record_status != status::UNCHANGED);
            position.advance_record(record_status, pattern);
        }
        let [base, current] = &remainder;
        if base.is_empty() {
            encoder.finish_input();
        } else {
            let (encoding, is_compressed) =
                remainder_encoder.encode_records(base, current, model.is_remainder_compressible);
            encoder.encode_uniform(is_compressed.into(), 2);
            encoder.encode_length(encoding.len());
            encoder.finish();
            output.extend(encoding);
        }
        updated_count > other_count
    }
}

/// `tokens` has the fields of `new`, unless the template has windows.
#[inline(always)]
fn encode_update(
    encoder: &mut RangeEncoder<'_>,
    Base { template, features, tokens: old_tokens, .. }: Base<'_>,
    pattern: Pattern,
    (old, new): (&[u8], &[u8]),
    (tokens, buffer): (&[Range<usize>], &mut Vec<u8>),
) {
    let template = template.expect("an update has a template");
    template.start_update(pattern, features, old, old_tokens);
    for coder in &template.updates {
        let LocatedField { index, field, bit, window, .. } = coder.location;
        if pattern.coded & bit == 0 {
            coder.store_uncoded(features, pattern);
            continue;
        }
        let change = if template.struct_length.is_some() {
            window.is_changed(old, new).then(|| (window.get_token(new), window.read_ordinal(new)))
        } else {
            let token = &new[tokens[index].clone()];
            (!are_equal(&old[old_tokens[index].clone()], token))
                .then(|| (token, field.syntax.parse_token(token)))
        };
        coder.encode_field(encoder, features, change, buffer);
    }
    template.finish_update(pattern, features);
}

impl FieldCoder {
    /// `change` has the new token and its ordinal. `buffer` is scratch space.
    #[inline(always)]
    fn encode_field(
        &self,
        encoder: &mut RangeEncoder<'_>,
        features: &mut Features,
        change: Option<(&[u8], i64)>,
        buffer: &mut Vec<u8>,
    ) {
        let Some((token, value)) = change else {
            self.tree.encode_symbol(encoder, features, UNCHANGED);
            return self.store_value(features, None);
        };
        let anchor = self.alphabet.get_anchor(features);
        let choice = self.alphabet.choose_symbol((token, value), anchor, buffer);
        self.tree.encode_symbol(encoder, features, choice.symbol);
        self.alphabet.encode_token(encoder, choice, token);
        self.store_value(features, Some(value));
    }
}

/// Leaves the fields of `new` in `tokens`, if it is created, or updated without windows.
#[inline(always)]
fn choose_status(
    model: &Model,
    base: &Base<'_>,
    (old, new): (Option<&[u8]>, Option<&[u8]>),
    transaction_count: u64,
    (tokens, buffer): (&mut Vec<Range<usize>>, &mut Vec<u8>),
) -> u8 {
    if old == new {
        return status::UNCHANGED;
    }
    let Some(new) = new else { return status::DELETED };
    if let (Some(template), Some(old)) = (base.template, old) {
        let exact = match template.struct_length {
            Some(length) if length == new.len() => compute_pattern(
                template,
                |location| location.window.is_changed(old, new),
                |LocatedField { field, window, .. }, rate| {
                    advance_value(field.number, window.read_ordinal(old), rate, transaction_count)
                        == window.read_ordinal(new)
                },
            ),
            None if template.layout.split_record(new, tokens) => {
                let get_tokens =
                    |index: usize| (&old[base.tokens[index].clone()], &new[tokens[index].clone()]);
                compute_pattern(
                    template,
                    |location| {
                        let (old, new) = get_tokens(location.index);
                        !are_equal(old, new)
                    },
                    |location, rate| {
                        is_advanced(
                            location.field,
                            get_tokens(location.index),
                            rate,
                            transaction_count,
                            buffer,
                        )
                    },
                )
            }
            _ => None,
        };
        if let Some(exact) = exact {
            let index = exact.find_cover(template.patterns.iter().copied());
            return index
                .map_or(status::UPDATED, |index| template.first_pattern_status + index as u8);
        }
    }
    let index = model.templates.iter().position(|each| each.layout.split_record(new, tokens));
    index.map_or(status::REMAINDER, |index| status::FIRST_CREATED + index as u8)
}

/// Returns the exact pattern of an update, or `None` if a field without a coder has changed.
#[inline(always)]
fn compute_pattern(
    template: &Template,
    is_changed: impl Fn(&LocatedField) -> bool,
    mut is_advanced: impl FnMut(&LocatedField, i64) -> bool,
) -> Option<Pattern> {
    if template.fixed_fields.iter().any(&is_changed) {
        return None;
    } else if template.patterns.is_empty() {
        return Some(Pattern::GENERAL);
    }
    let locations = template.updates.iter().map(|coder| &coder.location);
    let changed =
        locations.fold(0, |mask, location| mask | (location.bit * u64::from(is_changed(location))));
    let mut advanced = 0;
    for (location, rate) in template.rates.iter().filter(|rate| changed & rate.0.bit != 0) {
        advanced |= location.bit * u64::from(is_advanced(location, *rate));
    }
    Some(Pattern { coded: changed & !advanced, advanced })
}
