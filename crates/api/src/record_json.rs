//! Writes the JSON of a read without a [`Record`] for each key, which takes five times as long.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use leasehold_protocol::{KeyList, RecordMetadata, Records, Version};
use serde::Serialize;

use crate::Record;

/// The JSON of one record, without its key and its value.
const RECORD_OVERHEAD_BYTES: usize = 160;
/// The JSON of a control character.
const MAX_ESCAPE_BYTES: usize = 6;

/// Only the fields of held credits can exceed the result.
pub fn compute_max_json_bytes(keys: &KeyList, records: &Records) -> usize {
    let is_escaped = |byte: &u8| matches!(byte, ..b' ' | b'"' | b'\\');
    let measure_key =
        |key: &str| key.len() + key.bytes().filter(is_escaped).count() * MAX_ESCAPE_BYTES;
    records.values.get_value_bytes() / 3 * 4
        + keys.iter().map(measure_key).sum::<usize>()
        + (keys.len() + 1) * RECORD_OVERHEAD_BYTES
}

/// Appends a [`RecordsResponse`](crate::RecordsResponse), or with `has_more` a [`RecordPage`](crate::RecordPage).
pub fn append_records_response(
    output: &mut Vec<u8>,
    height: u64,
    keys: &KeyList,
    records: &Records,
    has_more: Option<bool>,
) {
    append_field(output, r#"{"height":"#, &height);
    output.extend_from_slice(br#","records":["#);
    let entries = keys.iter().zip(records.values.iter()).zip(&records.metadata);
    for (index, ((key, value), &metadata)) in entries.enumerate() {
        output.extend((index > 0).then_some(b','));
        append_record(output, key, value, metadata);
    }
    output.push(b']');
    if let Some(has_more) = has_more {
        append_field(output, r#","has_more":"#, &has_more);
    }
    output.push(b'}');
}

fn append_record(output: &mut Vec<u8>, key: &str, value: Option<&[u8]>, metadata: RecordMetadata) {
    let (
        Some(value),
        RecordMetadata {
            version: Some(Version::Ledger { height, index }),
            delegation,
            held_credit: 0,
            hold_reason: None,
            is_private: false,
            ..
        },
    ) = (value, metadata)
    else {
        return append_field(output, "", &Record::new(key, value, metadata));
    };
    append_field(output, r#"{"key":"#, &key);
    output.extend_from_slice(br#","value":""#);
    let start = output.len();
    output.resize(start + value.len().div_ceil(3) * 4, 0);
    STANDARD.encode_slice(value, &mut output[start..]).expect("the output has that size");
    append_field(output, r#"","version":""#, &height.0);
    append_field(output, ".", &index);
    append_field(output, r#"","delegation":"#, &delegation.map(|(number, _)| number.0));
    append_field(output, r#","sequence":"#, &delegation.map(|(_, sequence)| sequence.0));
    output.push(b'}');
}

#[inline]
fn append_field(output: &mut Vec<u8>, prefix: &str, value: &impl Serialize) {
    output.extend_from_slice(prefix.as_bytes());
    serde_json::to_writer(output, value).expect("the API's types have string keys");
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::{DelegationNumber, Height, RecordSet, Sequence};

    use super::*;
    use crate::{RecordPage, RecordsResponse, convert_records};

    #[test]
    fn writes_the_same_bytes_as_the_serializers_of_the_responses() {
        let version = Some(Version::Ledger { height: Height(1 << 39), index: 7 });
        let present = RecordMetadata { version, ..RecordMetadata::default() };
        let delegation = Some((DelegationNumber(u64::MAX), Sequence(u64::MAX)));
        let entries: [(_, Option<&[u8]>, _); 7] = [
            ("empty", Some(b""), present),
            ("\"\\\0\né", Some(b"\xff"), present),
            ("locked", Some(b"ab"), RecordMetadata { delegation, ..present }),
            ("padded", Some(b"abc"), present),
            ("absent", None, RecordMetadata::default()),
            ("held", Some(b"abcd"), RecordMetadata { held_credit: 5, ..present }),
            (
                "private",
                None,
                RecordMetadata { is_private: true, delegation, ..RecordMetadata::default() },
            ),
        ];
        for entries in [&entries[..0], &entries[..1], &entries] {
            let keys = KeyList::new(entries.iter().map(|entry| entry.0)).unwrap();
            let values = RecordSet::copy_values(entries.iter().map(|entry| entry.1));
            let stored =
                Records { values, metadata: entries.iter().map(|entry| entry.2).collect() };
            let write_json = |has_more| {
                let mut output = Vec::new();
                append_records_response(&mut output, 9, &keys, &stored, has_more);
                assert!(output.len() <= compute_max_json_bytes(&keys, &stored));
                String::from_utf8(output).unwrap()
            };
            let records = convert_records(keys.iter(), &stored);
            let page = RecordPage { height: 9, records: records.clone(), has_more: true };
            assert_eq!(write_json(Some(true)), serde_json::to_string(&page).unwrap());
            let response = RecordsResponse { height: 9, records };
            assert_eq!(write_json(None), serde_json::to_string(&response).unwrap());
        }
    }
}
