//! Which commits the leader sends to the other nodes before the seal.

use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::*;

use crate::fixture::*;
use crate::scheduling::report_demand;

/// Commits a checkpoint of a match with two keys, and returns whether a preview had that commit.
fn is_commit_previewed(released_count: u16) -> bool {
    let mut node = Node::start_leading();
    let lease = node.register_lease();
    let Body::Delegate(delegate) = create_delegate("match") else { unreachable!() };
    let keys = KeyList::new(["a", "b"]).unwrap();
    node.submit_body(BOB, Body::Delegate(Delegate { keys, ..delegate }));
    for _ in 0..3 {
        node.send_renewal(lease);
        node.run_block();
    }
    let records = RecordSet::copy_values((released_count..2).map(|_| None));
    let mut delta = Vec::new();
    DeltaEncoder::default().encode_delta(&records, &records, &mut delta);
    let key_changes = KeyChanges {
        removed: (0..released_count).collect(),
        released: (0..released_count).map(|id| (EncodedKey::Original(id), None)).collect(),
        ..KeyChanges::default()
    };
    let checkpoint = Checkpoint {
        delegation: DelegationNumber(1),
        base_sequence: Sequence(0),
        transaction_count: 1,
        last_tick: 0,
        program_status: None,
        slots: Vec::new(),
        checksum: truncate_checksum(records.compute_checksum()),
        ending: None,
        key_changes: (released_count > 0).then(|| key_changes.into()),
        model: None,
        delta: delta.into(),
    };
    report_demand(&mut node, 0, 1);
    node.open_block();
    let transaction = node.sign_checkpoints(lease, vec![checkpoint]);
    let request =
        LedgerRequest::Commit { id: 0, transaction: transaction.clone(), is_renewal: false };
    node.send_request(EXECUTOR, request);
    let has_commit = |data: &[u8]| data.windows(transaction.len()).any(|it| it == transaction);
    assert!(has_commit(&node.seal_block()), "the block lacks the commit");
    node.previews.iter().any(|data| has_commit(data))
}

#[test]
fn previews_a_commit_without_a_model_only_if_it_changes_keys() {
    assert!(!is_commit_previewed(0));
    assert!(is_commit_previewed(1));
}
