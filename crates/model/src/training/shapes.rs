//! Recognizes a record's encoding, and separates its values from the rest.

use leasehold_protocol::varint::Reader;

use crate::layout::MAX_FIELDS;
use crate::message_pack::{measure_scalar, read_big_endian};
use crate::protobuf::{Payload, ProtobufField};

/// Of nested arrays, maps and messages.
const MAX_NESTING: usize = 8;

/// What the records of one layout have in common.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Shape<'a> {
    /// The literals around the values.
    Text(Vec<&'a [u8]>),
    MessagePack(Vec<&'a [u8]>),
    /// All messages share one layout, since each of its fields is optional.
    Protobuf,
    Struct {
        length: usize,
    },
}

/// The fields that lead to a Protocol Buffers field, each with its position among its repeats.
pub(super) type FieldPath = Vec<(u16, usize, Payload)>;

pub(super) fn find_shape(record: &[u8]) -> Shape<'_> {
    (find_text_literals(record).map(Shape::Text))
        .or_else(|| find_packed_literals(record).map(Shape::MessagePack))
        .or_else(|| list_field_paths(record).map(|_| Shape::Protobuf))
        .unwrap_or(Shape::Struct { length: record.len() })
}

/// In text, the values are numbers, JSON's keywords, and the quoted strings that are not keys.
fn find_text_literals(record: &[u8]) -> Option<Vec<&[u8]>> {
    let is_control = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    if record.iter().any(is_control) || str::from_utf8(record).is_err() {
        return None;
    }
    let count_while = |start: usize, is_part: fn(&u8) -> bool| {
        start + record[start..].iter().take_while(|&byte| is_part(byte)).count()
    };
    let (mut literals, mut literal_start, mut start) = (Vec::new(), 0, 0);
    while start < record.len() {
        let mut end =
            count_while(start, |byte| byte.is_ascii_alphanumeric() || b"+-._".contains(byte));
        let value = match &record[start..end] {
            [b'0'..=b'9' | b'-', ..] | b"true" | b"false" | b"null" => Some(start..end),
            [] if record[start] == b'"' => {
                let text = start + 1..count_while(start + 1, |&byte| byte != b'"');
                end = record.len().min(text.end + 1);
                Some(text).filter(|_| record[end..].trim_ascii_start().first() != Some(&b':'))
            }
            _ => None,
        };
        if let Some(value) = value {
            literals.push(&record[literal_start..value.start]);
            literal_start = value.end;
        }
        start = end.max(start + 1);
    }
    literals.push(&record[literal_start..]);
    Some(literals)
}

/// In MessagePack, the values are the scalars that are not the keys of a map.
fn find_packed_literals(record: &[u8]) -> Option<Vec<&[u8]>> {
    let (mut literals, mut literal_start, mut start) = (Vec::new(), 0, 0);
    // For each open container: whether it is a map, and its remaining keys and values.
    let mut containers = vec![(false, 1)];
    while let Some((is_map, remaining_count)) = containers.last_mut() {
        if *remaining_count == 0 {
            containers.pop();
            continue;
        }
        *remaining_count -= 1;
        let is_key = *is_map && *remaining_count % 2 == 1;
        let (is_map, count, header_length) = match *record.get(start..)? {
            [marker @ 0x80..=0x9f, ..] => (marker < 0x90, u64::from(marker % 16), 1),
            [marker @ (0xdc | 0xde), high, low, ..] => {
                (marker == 0xde, read_big_endian(&[high, low]), 3)
            }
            ref input => {
                let end = start + measure_scalar(input).filter(|_| start > 0)?;
                if !is_key {
                    literals.push(&record[literal_start..start]);
                    literal_start = end;
                }
                start = end;
                continue;
            }
        };
        containers.push((is_map, count << u8::from(is_map)));
        start += header_length;
    }
    literals.push(record.get(literal_start..)?);
    (start == record.len()).then_some(literals)
}

/// Returns `None` unless `record` is a Protocol Buffers message whose fields are in order.
pub(super) fn list_field_paths(record: &[u8]) -> Option<Vec<FieldPath>> {
    list_nested_paths(record, &[]).filter(|paths| !paths.is_empty())
}

fn list_nested_paths(
    mut message: &[u8],
    parent: &[(u16, usize, Payload)],
) -> Option<Vec<FieldPath>> {
    let (mut paths, mut previous) = (Vec::new(), (0, 0));
    while !message.is_empty() {
        let mut reader = Reader(message);
        let tag = reader.read_varint::<u16>().ok().filter(|&tag| tag >= previous.0.max(8))?;
        previous = (tag, if tag == previous.0 { previous.1 + 1 } else { 0 });
        let create_path = |payload| [parent, &[(tag, previous.1, payload)]].concat();
        let payload = match tag % 8 {
            0 => Payload::Varint,
            1 => Payload::Float64,
            2 => Payload::Bytes,
            5 => Payload::Float32,
            _ => return None,
        };
        let may_nest = payload == Payload::Bytes && parent.len() < MAX_NESTING;
        let nested = (reader.read_bytes().ok())
            .filter(|bytes| may_nest && (bytes.is_empty() || find_text_literals(bytes).is_none()))
            .and_then(|bytes| list_nested_paths(bytes, &create_path(Payload::Varint)));
        paths.push(create_path(if nested.is_some() { Payload::Varint } else { payload }));
        paths.extend(nested.into_iter().flatten());
        message = &message[ProtobufField { tag, payload }.measure_token(message)?..];
        if paths.len() > MAX_FIELDS {
            return None;
        }
    }
    Some(paths)
}
