//! A leader serves any requests of clients and executors, among them the parts of uploads.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/ledger-core/tests/node/fixture.rs"]
mod fixture;

use fixture::{ALICE, EXECUTOR, Node, create_delegate};
use leasehold_protocol::wire::{LedgerRequest, UploadHeader, UploadPart, decode_messages};
use leasehold_protocol::{Query, SignedTransaction};

/// A request, the range of a valid commit to upload, or with `None` a block.
type Step = Result<(bool, LedgerRequest), Option<(u8, u8)>>;

/// Repeats the strings of a query with an odd ID to over 64 KiB, which no input is long enough for.
fn extend_strings(request: &mut LedgerRequest) {
    let LedgerRequest::Query { id, query, .. } = request else { return };
    let strings = match query {
        _ if *id % 2 == 0 => return,
        Query::ListRecords { prefix, after, .. } => {
            Vec::from_iter(after.iter_mut().chain([prefix]))
        }
        Query::DelegationByName { name: text, .. } | Query::DelegationByKey(text) => vec![text],
        _ => return,
    };
    for text in strings {
        *text = text.repeat((64 << 10) / text.len().max(1) + 1);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    node.submit_body(ALICE, create_delegate("m"));
    node.run_block();
    let commit = node.sign_commit(lease);
    let header = UploadHeader::from(&SignedTransaction::decode(commit.clone()).unwrap());
    for step in decode_messages::<Step>(input).flatten().take(32) {
        match step {
            Ok((is_executor, mut request)) => {
                extend_strings(&mut request);
                node.send_request(if is_executor { EXECUTOR } else { ALICE }, request);
            }
            Err(Some((offset, end_offset))) => {
                let end_offset = commit.len().min(end_offset.into());
                let offset = end_offset.min(offset.into());
                let bytes = commit.slice(offset..end_offset);
                let part = UploadPart { header, offset: offset as u32, bytes };
                let (is_renewal, needs_copies) = (offset % 2 == 0, end_offset % 2 == 0);
                let request = LedgerRequest::Upload { id: 1, part, is_renewal, needs_copies };
                node.send_request(EXECUTOR, request);
            }
            Err(None) => drop(node.run_block()),
        }
        node.take_responses(ALICE);
        node.take_responses(EXECUTOR);
    }
});
