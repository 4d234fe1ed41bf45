//! What an archive does with any chunks, catalogs and queries, and a reader with any pages.
#![no_main]

use std::sync::Arc;
use std::time::Instant;

use leasehold_archive::recordings::*;
use leasehold_client_core::{RecordingCursor, Reply};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::decode_messages;
use leasehold_protocol::*;

const CHAIN_ID: ChainId = ChainId([0; 8]);
const SIGNER: PublicKey = PublicKey([1; 32]);

type Step = Result<CopyAnswer, Result<CopyRequest, (RecordingQuery, Access)>>;

fn read_pages(input: &[u8]) {
    let mut cursor = RecordingCursor::new(RecordingSubject::Name(String::new()), false, true);
    for page in decode_messages(input).flatten() {
        cursor.add_reply(Reply::Answer(Height(1), Answer::Recording(page))).unwrap();
        while let Ok(Some(frame)) = cursor.take_frame() {
            frame.list_changed_keys();
        }
        cursor.create_query();
    }
}

fn run_archive(input: &[u8]) {
    let directory = tempfile::tempdir().unwrap();
    let settings = RecordingSettings {
        directory: directory.path().join("recordings"),
        chain_id: CHAIN_ID,
        retained_blocks: 2,
        max_bytes_per_owner: 500,
    };
    let recordings = Arc::new(Recordings::open(settings).unwrap());
    let mut writer = Writer::new(recordings.clone());
    let permissions = vec![Permission::Administer];
    let principals = vec![Principal { name: "p".into(), keys: vec![SIGNER], permissions }];
    let parameters = Parameters::default();
    let genesis = Genesis { chain_id: CHAIN_ID, parameters, principals, import_hash: None };
    let mut state = State::from_genesis(&genesis, None).unwrap();
    for step in decode_messages::<Step>(input).flatten() {
        let (next, _, effects) = state.begin_block().finish(0);
        writer.apply_block(&effects).unwrap();
        state = next;
        let change = match step {
            Ok(CopyAnswer::Catalog { recordings, .. }) => StoreChange::Catalog(recordings),
            Ok(CopyAnswer::Chunks { mut uploads, complete_count }) => {
                uploads.retain(|upload| check_chunk(&upload.chunk).is_ok());
                let is_copy = complete_count > 0;
                StoreChange::Uploads { uploads, is_copy, arrival_time: Instant::now() }
            }
            Err(Ok(request)) => {
                drop(recordings.answer_peer(&request));
                continue;
            }
            Err(Err((query, access))) => {
                let valid_until_height = Height::MAX;
                let token =
                    Token { chain_id: CHAIN_ID, signer: SIGNER, valid_until_height, access };
                drop(recordings.answer_query(&query, &token, &state));
                continue;
            }
        };
        writer.apply_changes([(change, Box::new(|| {}) as _)]).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, pages @ ..] => read_pages(pages),
    [1, steps @ ..] => run_archive(steps),
    _ => {}
});
