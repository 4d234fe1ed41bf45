//! The encoding of a delta with a model.
//!
//! One range-coded stream has each record's status and fields. If any status is `REMAINDER`, the
//! stream ends with the method and the length of the remainder, whose bytes end the delta.

use std::ops::Range;

use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::{Error, RecordIndex, RecordSet};

use crate::alphabet::UNCHANGED;
use crate::features::{Position, clear_base, load_base, store_field};
use crate::layout::are_equal;
use crate::model::{FieldCoder, Model, Template, status};
use crate::range_coder::{RangeDecoder, RangeEncoder};
use crate::remainder::{RemainderEncoder, decode_records};
use crate::tree::Tree;

/// Two states of one delegation, with the same number of records.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    pub base: &'a RecordSet,
    pub current: &'a RecordSet,
    /// The transactions between them. Differences tend to grow with it.
    pub transaction_count: u64,
}

impl Change<'_> {
    /// Estimates a plain delta quickly. A record whose length changes counts whole.
    pub fn count_changed_bytes(&self) -> usize {
        let count_record = |values: (Option<&[u8]>, Option<&[u8]>)| match values {
            (Some(old), Some(new)) if old.len() == new.len() => {
                old.iter().zip(new).filter(|(left, right)| left != right).count()
            }
            (_, new) => new.map_or(0, <[u8]>::len),
        };
        self.base.iter().zip(self.current.iter()).map(count_record).sum()
    }
}

/// What both ends know before a record's status.
#[derive(Default)]
struct Context {
    features: Vec<i64>,
    /// The fields of the record's base, if it has a template.
    base_tokens: Vec<Range<usize>>,
}

impl Context {
    fn start_delta(&mut self, model: &Model) {
        self.features.clear();
        self.features.resize(model.feature_count, 0);
    }

    /// Returns the base's template, and the result of `code_status` on the tree for its status.
    #[inline(always)]
    fn start_record<'a, T>(
        &mut self,
        model: &'a Model,
        position: Position,
        base: Option<&[u8]>,
        code_status: impl FnOnce(&Tree, &[i64], Option<(&Template, &[Range<usize>])>) -> T,
    ) -> (Option<&'a Template>, T) {
        let tokens = &mut self.base_tokens;
        let found = base.and_then(|base| {
            Some((
                base,
                model.templates.iter().find(|each| each.layout.split_record(base, tokens))?,
            ))
        });
        let Some((base, template)) = found else {
            let tree = &model.other_statuses[usize::from(base.is_some())];
            return (None, code_status(tree, &position.to_features(), None));
        };
        let features = &mut self.features[template.features.clone()];
        load_base(features, position, &template.layout, base, tokens);
        (Some(template), code_status(&template.status, features, Some((template, tokens))))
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
    /// Appends the delta that [`Model::apply_delta`] decodes.
    pub fn encode_delta(&mut self, model: &Model, change: Change<'_>, output: &mut Vec<u8>) {
        let Change { base, current, transaction_count } = change;
        assert_eq!(base.len(), current.len(), "a delta does not change the number of records");
        let Self { context, tokens, buffer, remainder_encoder } = self;
        context.start_delta(model);
        let mut encoder = RangeEncoder::new(output);
        let mut position = Position::new(transaction_count);
        let mut remainder = [RecordSet::default(), RecordSet::default()];
        for (old, new) in base.iter().zip(current.iter()) {
            let (base_template, record_status) =
                context.start_record(model, position, old, |tree, features, matched| {
                    let record_status = choose_status(model, matched, (old, new), tokens);
                    tree.encode_symbol(&mut encoder, features, record_status);
                    record_status
                });
            let mut encode_field = |coder: &FieldCoder,
                                    template: &Template,
                                    features: &mut [i64],
                                    old_token: Option<&[u8]>| {
                let FieldCoder { field_index, ref alphabet, ref tree } = *coder;
                let token = &new.unwrap_or_default()[tokens[field_index].clone()];
                let field = template.layout.fields[field_index];
                let value = old_token
                    .is_none_or(|old| !are_equal(old, token))
                    .then(|| field.syntax.parse_token(token));
                if let Some(value) = value {
                    let anchor = alphabet.get_anchor(features);
                    let choice = alphabet.choose_symbol((token, value), anchor, buffer);
                    tree.encode_symbol(&mut encoder, features, choice.symbol);
                    alphabet.encode_token(&mut encoder, choice, token);
                } else {
                    tree.encode_symbol(&mut encoder, features, UNCHANGED);
                }
                store_field(features, field_index, field, value);
            };
            match (record_status, base_template, old) {
                (status::UPDATED, Some(template), Some(old)) => {
                    let features = &mut context.features[template.features.clone()];
                    for coder in &template.updates {
                        let old_token = &old[context.base_tokens[coder.field_index].clone()];
                        encode_field(coder, template, features, Some(old_token));
                    }
                }
                (status::REMAINDER, ..) => {
                    remainder[0].push_value(old);
                    remainder[1].push_value(new);
                }
                (status::FIRST_CREATED.., ..) => {
                    let template =
                        &model.templates[usize::from(record_status - status::FIRST_CREATED)];
                    let features = &mut context.features[template.features.clone()];
                    clear_base(features, position);
                    for coder in &template.creations {
                        encode_field(coder, template, features, None);
                    }
                }
                _ => {}
            }
            position.advance_record(record_status);
        }
        let [base, current] = &remainder;
        if base.is_empty() {
            return encoder.finish();
        }
        let (encoding, is_compressed) =
            remainder_encoder.encode_records(base, current, model.is_remainder_compressible);
        encoder.encode_uniform(is_compressed.into(), 2);
        encoder.encode_length(encoding.len());
        encoder.finish();
        output.extend(encoding);
    }
}

/// If the status has a template, `tokens` then has the fields of `new`.
#[inline(always)]
fn choose_status(
    model: &Model,
    matched: Option<(&Template, &[Range<usize>])>,
    (old, new): (Option<&[u8]>, Option<&[u8]>),
    tokens: &mut Vec<Range<usize>>,
) -> u8 {
    if old == new {
        return status::UNCHANGED;
    }
    let Some(new) = new else { return status::DELETED };
    if let (Some((template, old_tokens)), Some(old)) = (matched, old)
        && template.layout.split_record(new, tokens)
    {
        let mut coded = template.updates.iter().map(|coder| coder.field_index).peekable();
        let is_expressible = |index: usize| {
            coded.next_if_eq(&index).is_some()
                || are_equal(&old[old_tokens[index].clone()], &new[tokens[index].clone()])
        };
        if (0..tokens.len()).all(is_expressible) {
            return status::UPDATED;
        }
    }
    let index = model.templates.iter().position(|each| each.layout.split_record(new, tokens));
    index.map_or(status::REMAINDER, |index| status::FIRST_CREATED + index as u8)
}

impl Model {
    /// Returns the records that result from `delta`, and the indexes of those that it changes, in
    /// ascending order. A corrupt delta usually yields other records, which their checksum detects.
    pub fn apply_delta(
        &self,
        base: &RecordSet,
        transaction_count: u64,
        delta: &[u8],
    ) -> Result<(RecordSet, Vec<RecordIndex>), Error> {
        self.decode_delta(base, transaction_count, delta)
            .ok_or_else(|| Error::Malformed("the delta is not valid for its model".to_owned()))
    }

    fn decode_delta(
        &self,
        base: &RecordSet,
        transaction_count: u64,
        delta: &[u8],
    ) -> Option<(RecordSet, Vec<RecordIndex>)> {
        let mut context = Context::default();
        context.start_delta(self);
        let mut decoder = RangeDecoder::new(delta);
        let mut position = Position::new(transaction_count);
        let mut records = RecordSet::with_capacity(base.len(), base.get_value_bytes());
        let (mut changed, mut remainder) = (Vec::with_capacity(base.len()), Vec::new());
        let mut value = Vec::with_capacity(256);
        for (index, old) in (0..).zip(base.iter()) {
            let (template, record_status) =
                context.start_record(self, position, old, |tree, features, _| {
                    tree.decode_symbol(&mut decoder, features)
                });
            value.clear();
            records.push_value(match record_status {
                status::UNCHANGED => old,
                status::DELETED => None,
                status::REMAINDER => {
                    remainder.push(index);
                    None
                }
                status::UPDATED => {
                    decode_update(&mut decoder, template?, &mut context, old?, &mut value)?;
                    Some(&value)
                }
                status::FIRST_CREATED.. => {
                    let template =
                        &self.templates[usize::from(record_status - status::FIRST_CREATED)];
                    let features = &mut context.features[template.features.clone()];
                    clear_base(features, position);
                    decode_creation(&mut decoder, template, features, &mut value)?;
                    Some(&value)
                }
            });
            if value.len() > MAX_RECORD_BYTES || records.get_value_bytes() > MAX_DELEGATION_BYTES {
                return None;
            }
            changed.extend((record_status != status::UNCHANGED).then_some(index));
            position.advance_record(record_status);
        }
        if !remainder.is_empty() {
            let is_compressed = decoder.decode_uniform(2) == 1;
            let encoding = &delta[delta.len().checked_sub(decoder.decode_length())?..];
            let bases =
                RecordSet::copy_values(remainder.iter().map(|&index| base.get_value(index)));
            let values = decode_records(&bases, encoding, is_compressed)?;
            remainder
                .iter()
                .zip(values.iter())
                .for_each(|(&index, new)| records.set_value(index, new));
        }
        // The ledger keeps these records, so they must not have spare capacity.
        let is_exact = remainder.is_empty() && records.get_value_bytes() == base.get_value_bytes();
        Some((if is_exact { records } else { RecordSet::copy_values(records.iter()) }, changed))
    }
}

#[inline(always)]
fn decode_update(
    decoder: &mut RangeDecoder<'_>,
    template: &Template,
    context: &mut Context,
    base: &[u8],
    output: &mut Vec<u8>,
) -> Option<()> {
    let features = &mut context.features[template.features.clone()];
    let mut copied_length = 0;
    for &FieldCoder { field_index, ref alphabet, ref tree } in &template.updates {
        let symbol = tree.decode_symbol(decoder, features);
        let mut value = None;
        if symbol != UNCHANGED {
            let token = &context.base_tokens[field_index];
            if copied_length < token.start {
                output.extend_from_slice(&base[copied_length..token.start]);
            }
            copied_length = token.end;
            let anchor = alphabet.get_anchor(features);
            value = Some(alphabet.decode_token(decoder, symbol, anchor, output)?);
        }
        store_field(features, field_index, template.layout.fields[field_index], value);
    }
    output.extend_from_slice(&base[copied_length..]);
    Some(())
}

fn decode_creation(
    decoder: &mut RangeDecoder<'_>,
    Template { layout, creations, .. }: &Template,
    features: &mut [i64],
    output: &mut Vec<u8>,
) -> Option<()> {
    for &FieldCoder { field_index, ref alphabet, ref tree } in creations {
        output.extend_from_slice(layout.get_literal(field_index));
        let symbol =
            Some(tree.decode_symbol(decoder, features)).filter(|&symbol| symbol != UNCHANGED)?;
        let value =
            alphabet.decode_token(decoder, symbol, alphabet.get_anchor(features), output)?;
        store_field(features, field_index, layout.fields[field_index], Some(value));
    }
    output.extend_from_slice(layout.get_literal(layout.fields.len()));
    Some(())
}
