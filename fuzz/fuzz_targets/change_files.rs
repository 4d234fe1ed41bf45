//! An entry of an archive's change log whose checksums are valid is refused, or indexed, read and expired.
#![no_main]

use std::fs;

use leasehold_archive::History;
use leasehold_protocol::wire::decode_value;
use leasehold_protocol::{ChainId, Height, HistoryQuery};

const CHAIN_ID: ChainId = ChainId([0; 8]);
const HEADER_BYTES: usize = 25;

/// Repeats the archive's private encoder, so that the header can have any sizes.
fn encode_entry(parts: &[&[u8]], [count_error, size_error]: [i8; 2]) -> Vec<u8> {
    let describe_part = |part: &&[u8]| [part.len() as u32, crc32fast::hash(part)];
    let table = Vec::from_iter(parts.iter().flat_map(describe_part).flat_map(u32::to_le_bytes));
    let body = [table, parts.concat()].concat();
    let part_count = (parts.len() as u32).saturating_add_signed(count_error.into());
    let byte_count = ((HEADER_BYTES + body.len()) as u64).saturating_add_signed(size_error.into());
    let (version, height) = ([1], 1_u64.to_le_bytes());
    let header = [&version[..], &part_count.to_le_bytes(), &height, &byte_count.to_le_bytes()];
    [&crc32fast::hash(&header.concat()).to_le_bytes()[..], &header.concat(), &body].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [count_error, size_error, input @ ..] = input else { return };
    let pieces = Vec::from_iter(input.split(|&byte| byte == b'|'));
    let (query, parts) = pieces.split_first().unwrap();
    let errors = [count_error, size_error].map(|error| error.cast_signed() / 32);

    let directory = tempfile::tempdir().unwrap();
    History::create(directory.path(), (CHAIN_ID, Height::ZERO), |_| Ok(())).unwrap();
    let segment = fs::read_dir(directory.path().join("changes")).unwrap().next().unwrap();
    fs::write(segment.unwrap().path(), encode_entry(parts, errors)).unwrap();
    let result = History::open(directory.path(), CHAIN_ID, u64::MAX);
    if errors == [0; 2] && parts == [[0, 0]] {
        // An empty block, which shows that `encode_entry` has the archive's format.
        assert_eq!(result.as_ref().unwrap().get_indexed_height(), Height(1));
    }
    let Ok(history) = result else { return };
    if let Ok(query) = decode_value::<HistoryQuery>(query)
        && query.check_fields().is_ok()
    {
        let _ = history.answer_query(&query);
    }
    let _ = history.expire_blocks(0, usize::MAX);
});
