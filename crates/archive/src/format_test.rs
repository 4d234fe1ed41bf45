//! Pins the format of the archive's files.

use leasehold_formats::Format;
use leasehold_protocol::{Change, ChangeBlock, ChangeCause, Height};

use crate::change_log::{Contents, encode_parts};
use crate::files::{FORMAT_VERSION, format_name};
use crate::height_log::encode_entry;
use crate::key_index::{Bounds, StoredChange, encode_change, encode_key};

#[test]
fn archive_format_is_pinned() {
    let change = Change {
        key: "a\0é".to_owned(),
        value: Some(b"value"[..].into()),
        version: Some("7.1".parse().unwrap()),
        delegation: None,
        held_credit: 300,
        cause: ChangeCause::Write,
        principal: None,
    };
    let block = ChangeBlock { height: Height(7), sealed_unix_ms: 1 << 40, changes: vec![change] };
    Format::new("archive", FORMAT_VERSION)
        .allow_appended_variants()
        .add_text("segment name", format_name(block.height, "segment"))
        .add_sample("log entry", encode_entry(block.height, &encode_parts(&block)))
        .add_sample("index key", encode_key(&block.changes[0].key, block.height))
        .add_sample("index value", encode_change(block.sealed_unix_ms, &block.changes[0]))
        .add_type::<Contents>("first part")
        .add_type::<Vec<Change>>("chunk")
        .add_type::<StoredChange>("indexed change")
        .add_type::<Bounds>("bounds")
        .assert_pinned();
}
