//! A corrupt log segment or snapshot file is repaired or refused.
#![no_main]

use std::fs;

use leasehold_protocol::ChainId;
use leasehold_replication::Storage;

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8], Option<&[u8]>)| {
    let (kept_bytes, segment_tail, snapshot) = input;
    let directory = tempfile::tempdir().unwrap();
    let open_storage = || Storage::open(directory.path(), ChainId([0; 8]), 0).map(drop);
    open_storage().unwrap();
    for item in fs::read_dir(&directory).unwrap() {
        let path = item.unwrap().path();
        let mut contents = fs::read(&path).unwrap();
        contents.truncate(kept_bytes.into());
        fs::write(path, [&contents, segment_tail].concat()).unwrap();
    }
    if let Some(snapshot) = snapshot {
        fs::write(directory.path().join("snapshot"), snapshot).unwrap();
    }
    // What one start has repaired, the next must accept.
    assert_eq!(open_storage().is_ok(), open_storage().is_ok());
});
