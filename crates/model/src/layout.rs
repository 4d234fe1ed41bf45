//! The division of a record into fields.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::number::Number;
use crate::syntax::Syntax;

pub(crate) const MAX_FIELDS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Field {
    pub syntax: Syntax,
    pub number: Number,
}

/// A record fits if it is `literals[0]`, a token of `fields[0]`, `literals[1]`, and so on.
/// A text token ends before the first byte of the next literal, or with the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub fields: Vec<Field>,
    /// Empty for a struct, whose fields all have a width. Otherwise one more than `fields`.
    pub literals: Vec<ByteBuf>,
}

impl Layout {
    pub fn is_valid(&self) -> bool {
        let is_struct = self.literals.is_empty();
        let is_valid_field = |Field { syntax, number }: &Field| {
            syntax.is_valid() && number.is_valid() && syntax.get_width().is_some() == is_struct
        };
        (1..=MAX_FIELDS).contains(&self.fields.len())
            && (is_struct || self.literals.len() == self.fields.len() + 1)
            && self.fields.iter().all(is_valid_field)
    }

    /// Returns the literal before field `index`, or after the last field.
    #[inline]
    pub fn get_literal(&self, index: usize) -> &[u8] {
        self.literals.get(index).map_or(&[], |literal| literal)
    }

    /// Returns whether `record` fits. If so, `tokens` has the position of each field.
    #[inline]
    pub fn split_record(&self, record: &[u8], tokens: &mut Vec<Range<usize>>) -> bool {
        tokens.clear();
        let Some((first_literal, literals)) = self.literals.split_first() else {
            let mut end = 0;
            tokens.extend(self.fields.iter().map(|field| {
                let start = end;
                end += field.syntax.get_width().unwrap_or(0);
                start..end
            }));
            return end == record.len();
        };
        let Some(mut rest) = strip_literal(record, first_literal) else { return false };
        for (field, literal) in self.fields.iter().zip(literals) {
            let length = field.syntax.measure_token(rest, literal.first());
            let Some(next) = rest.get(length..).and_then(|after| strip_literal(after, literal))
            else {
                return false;
            };
            let start = record.len() - rest.len();
            tokens.push(start..start + length);
            rest = next;
        }
        rest.is_empty()
    }
}

#[inline(always)]
fn strip_literal<'a>(text: &'a [u8], literal: &[u8]) -> Option<&'a [u8]> {
    let (start, rest) = text.split_at_checked(literal.len())?;
    are_equal(start, literal).then_some(rest)
}

/// Compares tokens and literals, which are so short that a call to `memcmp` would take longer.
#[inline(always)]
pub(crate) fn are_equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn compare_ends<const N: usize>(left: &[u8], right: &[u8]) -> bool {
        (left.first_chunk::<N>() == right.first_chunk())
            & (left.last_chunk::<N>() == right.last_chunk())
    }
    match left.len() {
        length if length != right.len() => false,
        0 => true,
        1 => left[0] == right[0],
        2..4 => compare_ends::<2>(left, right),
        4..8 => compare_ends::<4>(left, right),
        8..=16 => compare_ends::<8>(left, right),
        _ => left == right,
    }
}
