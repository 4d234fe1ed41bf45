//! The active version. These ledgers stop before the next version's first block.

use crate::fixture::*;

const ACTIVE_VERSION: u8 = VersionRange::SUPPORTED.max;
const NEXT_VERSION: u8 = ACTIVE_VERSION + 1;

fn create_versioned_register(executor: &str, min: u8, max: u8) -> Body {
    let Body::Register(registration) = create_register(executor, 10) else { unreachable!() };
    Body::Register(Registration { versions: VersionRange { min, max }, ..registration })
}

#[test]
fn only_an_administrator_finalizes_and_only_the_next_version() {
    let mut ledger = Ledger::new();
    let result = ledger.submit(OWNER, Body::FinalizeUpgrade(NEXT_VERSION));
    assert_matches!(result, Err(Error::Unauthorized(_)));
    for version in [0, ACTIVE_VERSION - 1, NEXT_VERSION + 1, u8::MAX] {
        let result = ledger.submit(ADMINISTRATOR, Body::FinalizeUpgrade(version));
        assert_matches!(result, Err(Error::Invalid(message)) if message.contains("does not follow"));
    }
    ledger.submit(ADMINISTRATOR, Body::FinalizeUpgrade(ACTIVE_VERSION)).unwrap();
    assert_eq!(ledger.state.get_active_version(), ACTIVE_VERSION);
}

#[test]
fn a_finalization_waits_for_the_end_of_each_lease_that_lacks_the_version() {
    let mut ledger = Ledger::new();
    for (executor, max) in [("old", ACTIVE_VERSION), ("new", NEXT_VERSION)] {
        ledger.submit(EXECUTOR, create_versioned_register(executor, ACTIVE_VERSION, max)).unwrap();
    }
    let result = ledger.submit(ADMINISTRATOR, Body::FinalizeUpgrade(NEXT_VERSION));
    assert_matches!(result, Err(Error::Invalid(message)) if message.ends_with(": old"));
    ledger.advance_blocks(2 * TTL);

    // An old executor cannot register between the finalization and the activating block.
    let bodies = [
        (ADMINISTRATOR, Body::FinalizeUpgrade(NEXT_VERSION)),
        (EXECUTOR, create_versioned_register("old", ACTIVE_VERSION, ACTIVE_VERSION)),
    ];
    let transactions = bodies.map(|(signer, body)| ledger.create_transaction(signer, body));
    let mut pending = ledger.state.begin_block();
    pending.apply_transaction(&transactions[0]).unwrap();
    assert_matches!(pending.apply_transaction(&transactions[1]), Err(Error::Other { .. }));
    let state = pending.finish(0).0;
    let snapshot = crate::snapshots::write_snapshot(&state);
    let reloaded = leasehold_ledger_state::State::read_snapshot(&snapshot[..]).unwrap();
    assert_eq!(reloaded.get_active_version(), NEXT_VERSION);
    assert_eq!(reloaded.find_next_block_version(), None);
}

#[test]
fn an_executor_that_has_skipped_a_release_cannot_register() {
    let register = create_versioned_register("newer", NEXT_VERSION, NEXT_VERSION + 1);
    let message = Ledger::new().submit(EXECUTOR, register).unwrap_err().to_string();
    let expected =
        format!("is {ACTIVE_VERSION}, and this program supports versions {NEXT_VERSION}");
    assert!(message.contains(&expected), "{message}");
}
