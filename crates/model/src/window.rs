//! Reads and writes any field of a struct with one 8-byte access, and no branch on its type.

use crate::layout::Layout;

const WINDOW_BYTES: usize = 8;

/// Eight bytes of a struct that contain one field. It agrees with the field's `Syntax`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Window {
    offset: u16,
    /// The bits of the window above the field, and those beside it in all.
    high_bits: u8,
    other_bits: u8,
    /// The bits that are inverted in the ordinal of a negative value: all but a float's sign.
    magnitude_mask: i64,
    field_mask: i64,
}

/// Returns the length of a struct and each field's window, unless it is shorter than a window.
pub(crate) fn list_windows(layout: &Layout) -> Option<(usize, Vec<Window>)> {
    let mut end = 0;
    let windows = layout.fields.iter().map(|field| {
        let width = field.syntax.get_width()?;
        end += width;
        let (offset, other_bits) = (end.saturating_sub(WINDOW_BYTES), 8 * (WINDOW_BYTES - width));
        let high_bits = 8 * (offset + WINDOW_BYTES - end);
        Some(Window {
            field_mask: (u64::MAX << other_bits >> high_bits) as i64,
            offset: offset as u16,
            high_bits: high_bits as u8,
            other_bits: other_bits as u8,
            magnitude_mask: field.syntax.get_fraction_bits().map_or(0, |_| i64::MAX >> other_bits),
        })
    });
    let windows = windows.collect::<Option<_>>()?;
    (end >= WINDOW_BYTES).then_some((end, windows))
}

impl Window {
    #[inline(always)]
    pub fn read_ordinal(self, record: &[u8]) -> i64 {
        self.invert_magnitude(self.read_word(record) << self.high_bits >> self.other_bits)
    }

    #[inline(always)]
    pub fn write_ordinal(self, record: &mut [u8], ordinal: i64) {
        let bits = self.invert_magnitude(ordinal << self.other_bits >> self.other_bits);
        let field = ((bits << self.other_bits) as u64 >> self.high_bits) as i64;
        let word = self.read_word(record) & !self.field_mask | field;
        let offset = usize::from(self.offset);
        record[offset..offset + WINDOW_BYTES].copy_from_slice(&word.to_le_bytes());
    }

    #[inline(always)]
    pub fn is_changed(self, old: &[u8], new: &[u8]) -> bool {
        (self.read_word(old) ^ self.read_word(new)) & self.field_mask != 0
    }

    #[inline(always)]
    pub fn get_token(self, record: &[u8]) -> &[u8] {
        let end = usize::from(self.offset) + WINDOW_BYTES - usize::from(self.high_bits / 8);
        &record[end + usize::from(self.other_bits / 8) - WINDOW_BYTES..end]
    }

    #[inline(always)]
    fn read_word(self, record: &[u8]) -> i64 {
        let offset = usize::from(self.offset);
        i64::from_le_bytes(
            record[offset..offset + WINDOW_BYTES].try_into().expect("it has 8 bytes"),
        )
    }

    #[inline(always)]
    fn invert_magnitude(self, value: i64) -> i64 {
        value ^ (value >> 63 & self.magnitude_mask)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;
    use crate::layout::Field;
    use crate::number::Number;
    use crate::syntax::Syntax::*;

    proptest! {
        #[test]
        fn agrees_with_the_syntax_of_each_field(
            syntaxes in vec(select(vec![Integer8, Integer16, Integer32, Float32, Float64]), 8..12),
            bytes in vec(any::<u8>(), 96),
            ordinal: i64,
        ) {
            let fields = syntaxes.iter().map(|&syntax| Field { syntax, number: Number::Integer });
            let layout = Layout { fields: fields.collect(), literals: Vec::new() };
            let (length, windows) = list_windows(&layout).unwrap();
            let (record, mut tokens) = (&bytes[..length], Vec::new());
            prop_assert!(layout.split_record(record, &mut tokens));
            for ((syntax, window), token) in syntaxes.into_iter().zip(windows).zip(tokens) {
                prop_assert_eq!(window.get_token(record), &record[token.clone()]);
                prop_assert_eq!(window.read_ordinal(record), syntax.parse_token(&record[token.clone()]));
                let (mut actual, mut expected) = (record.to_vec(), record[..token.start].to_vec());
                window.write_ordinal(&mut actual, ordinal);
                syntax.format_ordinal(ordinal, &mut expected);
                expected.extend(&record[token.end..]);
                prop_assert_eq!(window.is_changed(record, &actual), record != actual);
                prop_assert_eq!(actual, expected);
            }
        }
    }
}
