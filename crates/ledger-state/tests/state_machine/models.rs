//! The storage of checkpoint models.

use bytes::Bytes;
use leasehold_model::{Model, ModelEncoder, Sample, train_model};

use crate::fixture::*;

/// Returns a model for a counter in text that grows by `step`.
fn create_model(step: usize) -> Model {
    let create_records = |count: usize| [Some(count.to_string()), None].into_iter().collect();
    let create_sample = |count| Sample {
        base: create_records(count),
        current: create_records(count + step),
        transaction_count: 1,
    };
    train_model(&(0..100).map(create_sample).collect::<Vec<_>>())
}

fn create_publication(lease: LeaseId, slot: ModelSlot, model: &Model) -> Body {
    Body::PublishModel { lease, slot, encoding: model.get_encoding().clone() }
}

/// Commits `value` to the first record, encoded with `model` and naming `slot`.
fn commit_modeled(
    ledger: &mut Ledger,
    assignment: Assignment,
    (slot, model): (ModelSlot, &Model),
    value: &str,
) -> Result<(), Error> {
    let plain = ledger.create_update(assignment.number, value, None);
    let base = ledger.find_checkpoint(assignment.number).unwrap().records.to_compact();
    let sample =
        Sample { current: plain.apply_to(&base).unwrap().records, base, transaction_count: 1 };
    let mut delta = Vec::new();
    ModelEncoder::default().encode_delta(model, sample.as_change(), &mut delta);
    ledger.commit_checkpoint(
        assignment.lease,
        Checkpoint { model: Some(slot), delta: delta.into(), ..plain },
    )
}

fn write_snapshot(ledger: &Ledger) -> Vec<u8> {
    let mut snapshot = Vec::new();
    ledger.state.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

fn is_stored(ledger: &Ledger, model: &Model) -> bool {
    let encoding = model.get_encoding();
    write_snapshot(ledger).windows(encoding.len()).any(|window| window == encoding)
}

#[test]
fn checkpoint_is_decoded_with_the_model_in_its_slot_also_after_a_snapshot() {
    let (mut ledger, first) = Ledger::with_delegation();
    let models = [(ModelSlot::First, &create_model(7)), (ModelSlot::Second, &create_model(900))];
    assert_matches!(commit_modeled(&mut ledger, first, models[0], "7"), Err(Error::NotFound(_)));
    for (slot, model) in models {
        ledger.submit(EXECUTOR, create_publication(first.lease, slot, model)).unwrap();
    }
    commit_modeled(&mut ledger, first, models[0], "7").unwrap();
    ledger.state =
        leasehold_ledger_state::State::read_snapshot(&mut &write_snapshot(&ledger)[..]).unwrap();
    commit_modeled(&mut ledger, first, models[1], "907").unwrap();
    assert!(commit_modeled(&mut ledger, first, (ModelSlot::Second, models[0].1), "914").is_err());
    ledger.assert_record("a", "907", Some(first.number));
}

#[test]
fn only_the_leases_key_publishes_and_only_a_valid_model() {
    let (mut ledger, Assignment { lease, .. }) = Ledger::with_delegation();
    for signer in [OWNER, SECOND_EXECUTOR] {
        let result =
            ledger.submit(signer, create_publication(lease, ModelSlot::First, &create_model(1)));
        assert_matches!(result, Err(Error::Unauthorized(_)));
    }
    for (encoding, code) in [(vec![1, 9], "malformed"), (vec![1; 65_537], "too_large")] {
        let body =
            Body::PublishModel { lease, slot: ModelSlot::First, encoding: Bytes::from(encoding) };
        assert_eq!(leasehold_ledger_state::validate_payload(&body).unwrap_err().get_code(), code);
    }
}

#[test]
fn lease_without_a_model_gets_the_latest_and_an_unused_model_is_removed() {
    let (mut ledger, first) = Ledger::with_delegation();
    let (old, new) = (create_model(7), create_model(900));
    let create_event = |model: &Model| LeaseEvent::ModelStored {
        slot: ModelSlot::First,
        encoding: model.get_encoding().clone(),
    };
    let idle = ledger.register_lease("idle");
    ledger.submit(EXECUTOR, create_publication(first.lease, ModelSlot::Second, &old)).unwrap();
    assert_eq!(ledger.get_events(idle), [create_event(&old)]);
    ledger.submit(EXECUTOR, create_publication(first.lease, ModelSlot::Second, &new)).unwrap();
    assert_eq!(ledger.get_events(idle), []);
    let restarted = ledger.register_lease("restarted");
    assert_eq!(ledger.get_events(restarted), [create_event(&new)]);

    assert!(is_stored(&ledger, &old));
    ledger.expire_lease(idle);
    ledger.expire_lease(first.lease);
    assert!(!is_stored(&ledger, &old) && is_stored(&ledger, &new));
    ledger.submit(EXECUTOR, create_publication(restarted, ModelSlot::First, &old)).unwrap();
    assert!(!is_stored(&ledger, &new));
}
