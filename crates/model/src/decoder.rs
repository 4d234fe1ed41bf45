//! The decoding of what `encoder` writes.

use std::cell::RefCell;
use std::ops::Range;

use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::{Error, RecordIndex, RecordSet};

use crate::alphabet::UNCHANGED;
use crate::context::{Base, Context};
use crate::features::{Features, Position};
use crate::layout::Field;
use crate::model::{FieldCoder, Model, Template, status};
use crate::pattern::{Pattern, advance_value};
use crate::range_coder::RangeDecoder;
use crate::remainder::decode_records;

thread_local! {
    /// With a buffer for one record. Nothing in them outlasts a delta.
    static CONTEXT: RefCell<(Context, Vec<u8>)> = RefCell::default();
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
        CONTEXT
            .with_borrow_mut(|buffers| self.decode_delta(base, transaction_count, delta, buffers))
            .ok_or_else(|| Error::Malformed("the delta is not valid for its model".to_owned()))
    }

    fn decode_delta(
        &self,
        base: &RecordSet,
        transaction_count: u64,
        delta: &[u8],
        (context, value): &mut (Context, Vec<u8>),
    ) -> Option<(RecordSet, Vec<RecordIndex>)> {
        context.start_delta(self);
        let mut decoder = RangeDecoder::new(delta);
        let mut position = Position::new(transaction_count);
        // A ledger node last used the base at least a block ago. One copy overlaps its cache misses.
        let mut records = base.to_compact();
        let (mut changed, mut remainder) = (Vec::with_capacity(base.len()), Vec::new());
        let mut replaced_bytes = 0;
        for (index, old) in (0..).zip(base.iter()) {
            let Base { template, status_tree, features, tokens } =
                context.load_base(self, position, old);
            let record_status = status_tree.decode_symbol(&mut decoder, features);
            let pattern = template.and_then(|template| template.find_pattern(record_status));
            let record_position = position;
            position.advance_record(record_status, pattern);
            if record_status == status::UNCHANGED {
                continue;
            }
            changed.push(index);
            value.clear();
            let is_present = match (record_status, pattern) {
                (_, Some(pattern)) if template?.struct_length.is_some() => {
                    let record = records.get_value_mut(index)?;
                    if pattern.coded == 0 {
                        advance_struct(template?, pattern, transaction_count, (old?, record));
                    } else {
                        update_struct(&mut decoder, template?, pattern, features, (old?, record))?;
                    }
                    continue;
                }
                (_, Some(pattern @ Pattern { coded: 0, .. })) => {
                    advance_tokens(template?, pattern, transaction_count, (old?, tokens), value);
                    true
                }
                (_, Some(pattern)) => {
                    decode_update(
                        &mut decoder,
                        template?,
                        pattern,
                        features,
                        (old?, tokens),
                        value,
                    )?;
                    true
                }
                (status::UNCHANGED | status::UPDATED, _) => return None,
                (status::DELETED, _) => false,
                (status::REMAINDER, _) => {
                    remainder.push(index);
                    false
                }
                (status::FIRST_CREATED.., _) => {
                    let template =
                        &self.templates[usize::from(record_status - status::FIRST_CREATED)];
                    let features = context.start_creation(template, record_position);
                    decode_creation(&mut decoder, template, features, value)?;
                    true
                }
            };
            replaced_bytes += value.len();
            if value.len() > MAX_RECORD_BYTES || replaced_bytes > MAX_DELEGATION_BYTES {
                return None;
            }
            records.relocate_value(index, is_present.then_some(value));
        }
        if records.get_value_bytes() > MAX_DELEGATION_BYTES {
            return None;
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
        Some((records.into_compact(), changed))
    }
}

/// `record` is a copy of `base`.
#[inline(always)]
fn advance_struct(
    template: &Template,
    pattern: Pattern,
    transaction_count: u64,
    (base, record): (&[u8], &mut [u8]),
) {
    for (location, rate) in template.rates.iter().filter(|rate| pattern.advanced & rate.0.bit != 0)
    {
        let old = location.window.read_ordinal(base);
        let value = advance_value(location.field.number, old, *rate, transaction_count);
        location.window.write_ordinal(record, value);
    }
}

fn advance_tokens(
    template: &Template,
    pattern: Pattern,
    transaction_count: u64,
    (base, tokens): (&[u8], &[Range<usize>]),
    output: &mut Vec<u8>,
) {
    let mut copied_length = 0;
    for (location, rate) in template.rates.iter().filter(|rate| pattern.advanced & rate.0.bit != 0)
    {
        let (Field { syntax, number }, token) = (location.field, &tokens[location.index]);
        output.extend_from_slice(&base[copied_length..token.start]);
        copied_length = token.end;
        let old = syntax.parse_token(&base[token.clone()]);
        syntax.format_ordinal(advance_value(number, old, *rate, transaction_count), output);
    }
    output.extend_from_slice(&base[copied_length..]);
}

#[inline(always)]
fn update_struct(
    decoder: &mut RangeDecoder<'_>,
    template: &Template,
    pattern: Pattern,
    features: &mut Features,
    (base, record): (&[u8], &mut [u8]),
) -> Option<()> {
    template.start_update(pattern, features, base, &[]);
    for coder @ FieldCoder { location, alphabet, tree, .. } in &template.updates {
        if pattern.coded & location.bit == 0 {
            if let Some(value) = coder.store_uncoded(features, pattern) {
                location.window.write_ordinal(record, value);
            }
            continue;
        }
        let symbol = tree.decode_symbol(decoder, features);
        if symbol == UNCHANGED {
            coder.store_value(features, None);
            continue;
        }
        let value = alphabet.decode_ordinal(decoder, symbol, alphabet.get_anchor(features))?;
        location.window.write_ordinal(record, value);
        coder.store_value(features, Some(value));
    }
    template.finish_update(pattern, features);
    Some(())
}

#[inline(always)]
fn decode_update(
    decoder: &mut RangeDecoder<'_>,
    template: &Template,
    pattern: Pattern,
    features: &mut Features,
    (base, tokens): (&[u8], &[Range<usize>]),
    output: &mut Vec<u8>,
) -> Option<()> {
    template.start_update(pattern, features, base, tokens);
    let mut copied_length = 0;
    let mut replace_token = |index: usize, output: &mut Vec<u8>| {
        output.extend_from_slice(&base[copied_length..tokens[index].start]);
        copied_length = tokens[index].end;
    };
    for coder @ FieldCoder { location, alphabet, tree, .. } in &template.updates {
        if pattern.coded & location.bit == 0 {
            if let Some(value) = coder.store_uncoded(features, pattern) {
                replace_token(location.index, output);
                location.field.syntax.format_ordinal(value, output);
            }
            continue;
        }
        let symbol = tree.decode_symbol(decoder, features);
        if symbol == UNCHANGED {
            coder.store_value(features, None);
            continue;
        }
        replace_token(location.index, output);
        let value =
            alphabet.decode_token(decoder, symbol, alphabet.get_anchor(features), output)?;
        coder.store_value(features, Some(value));
    }
    output.extend_from_slice(&base[copied_length..]);
    template.finish_update(pattern, features);
    Some(())
}

fn decode_creation(
    decoder: &mut RangeDecoder<'_>,
    Template { layout, creations, .. }: &Template,
    features: &mut Features,
    output: &mut Vec<u8>,
) -> Option<()> {
    for coder @ FieldCoder { location, alphabet, tree, .. } in creations {
        output.extend_from_slice(layout.get_literal(location.index));
        let symbol =
            Some(tree.decode_symbol(decoder, features)).filter(|&symbol| symbol != UNCHANGED)?;
        let value =
            alphabet.decode_token(decoder, symbol, alphabet.get_anchor(features), output)?;
        coder.store_value(features, Some(value));
    }
    output.extend_from_slice(layout.get_literal(layout.fields.len()));
    Some(())
}
