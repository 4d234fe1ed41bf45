//! An archive's corrupt segment, any history query, and the stream for a backup of a past height.
#![no_main]

use std::fs;

use leasehold_archive::{History, read_recovery_stream};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::decode_value;
use leasehold_protocol::{ChainId, ChangeBlock, Height, HistoryQuery};

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8], u8, &[u8])| {
    let (changes, query, kept_bytes, tail) = input;
    let _ = read_recovery_stream(tail, |input| State::read_snapshot(input), |_, _| Ok(()));

    let (directory, chain_id) = (tempfile::tempdir().unwrap(), ChainId([0; 8]));
    History::create(directory.path(), (chain_id, Height::ZERO), |_| Ok(())).unwrap();
    let open_history = || History::open(directory.path(), chain_id, u64::MAX).unwrap();
    let changes = decode_value(changes).unwrap_or_default();
    let mut block = ChangeBlock { height: Height(1), sealed_unix_ms: 0, changes };
    block.changes.retain(|change| leasehold_protocol::check_key(&change.key).is_ok());
    open_history().append_block(&block).unwrap();
    for item in fs::read_dir(directory.path().join("changes")).unwrap() {
        let path = item.unwrap().path();
        let mut contents = fs::read(&path).unwrap();
        contents.truncate(kept_bytes.into());
        fs::write(path, [&contents, tail].concat()).unwrap();
    }
    let history = open_history();
    if let Ok(query) = decode_value::<HistoryQuery>(query)
        && query.check_fields().is_ok()
    {
        let _ = history.answer_query(&query).unwrap();
    }
});
