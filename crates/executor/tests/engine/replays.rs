//! No transaction of an announced replay runs after an addition that its client does not know of.

use leasehold_protocol::wire::{CloseReason, ExecutorRequest};
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

pub fn add_key(fixture: &mut Fixture, delegation: DelegationNumber) {
    let keys = KeyList::new(["late"]).unwrap();
    let (unlocked_keys, operations, refunds, request_id) = Default::default();
    let request = AddKeys { delegation, keys, unlocked_keys, operations, refunds, request_id };
    fixture.submit(Body::AddKeys(request)).unwrap();
    fixture.run_blocks(1);
}

#[test]
fn addition_closes_a_channel_until_its_replay_is_complete() {
    // Step 0 is the announcement, and the others are the replayed transactions.
    for step_count in 0..=3 {
        let mut fixture = Fixture::new();
        let assignment = fixture.delegate("m", 1);
        let mut writer = fixture.open_writer(assignment);
        let announcement =
            [ExecutorRequest::AnnounceReplay { channel: 0, addition_count: 0, last_number: 2 }];
        if step_count == 0 {
            add_key(&mut fixture, assignment.number);
        }
        fixture.send_requests(writer.connection, &announcement);
        for _ in 1..step_count {
            fixture.apply(&mut writer, &encode_put(0, b"replayed")).unwrap();
        }
        if step_count > 0 {
            add_key(&mut fixture, assignment.number);
        }
        let reason =
            fixture.receive_responses(writer.connection).iter().find_map(find_close_reason);
        assert_eq!(
            reason,
            (step_count < 3).then_some(CloseReason::Requested),
            "{step_count} steps"
        );
    }
}
