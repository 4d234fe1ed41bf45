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
use crate::model::{FieldCoder, LocatedField, Model, status};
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
            let record_status = choose_status(model, &base, (old, new), tokens);
            base.status_tree.encode_symbol(&mut encoder, base.features, record_status);
            match (record_status, base.template, old, new) {
                (status::UPDATED, Some(template), Some(old), Some(new))
                    if template.struct_length.is_some() =>
                {
                    for coder in &template.updates {
                        let window = coder.location.window;
                        let change = window
                            .is_changed(old, new)
                            .then(|| (window.get_token(new), window.read_ordinal(new)));
                        coder.encode_field(&mut encoder, base.features, change, buffer);
                    }
                }
                (status::UPDATED, Some(template), Some(old), Some(new)) => {
                    for coder in &template.updates {
                        let LocatedField { index, field, .. } = coder.location;
                        let token = &new[tokens[index].clone()];
                        let change = (!are_equal(&old[base.tokens[index].clone()], token))
                            .then(|| (token, field.syntax.parse_token(token)));
                        coder.encode_field(&mut encoder, base.features, change, buffer);
                    }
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
            updated_count += u32::from(record_status == status::UPDATED);
            other_count += u32::from(record_status > status::UPDATED);
            position.advance_record(record_status);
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
    tokens: &mut Vec<Range<usize>>,
) -> u8 {
    if old == new {
        return status::UNCHANGED;
    }
    let Some(new) = new else { return status::DELETED };
    if let (Some(template), Some(old)) = (base.template, old) {
        let mut fixed_fields = template.fixed_fields.iter();
        let is_update = match template.struct_length {
            Some(length) => {
                length == new.len() && fixed_fields.all(|it| !it.window.is_changed(old, new))
            }
            None => {
                template.layout.split_record(new, tokens)
                    && fixed_fields.all(|&LocatedField { index, .. }| {
                        are_equal(&old[base.tokens[index].clone()], &new[tokens[index].clone()])
                    })
            }
        };
        if is_update {
            return status::UPDATED;
        }
    }
    let index = model.templates.iter().position(|each| each.layout.split_record(new, tokens));
    index.map_or(status::REMAINDER, |index| status::FIRST_CREATED + index as u8)
}
