//! An allowance counts growth as the ledger charges it.

use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

/// The match owns `unit/`, its first record has a balance, and its owner has a quota of 50,000 bytes.
fn start_match() -> (Fixture, Assignment, Writer) {
    let mut fixture = Fixture::new();
    fixture.submit(Body::SetQuota(QuotaChange::Default(50_000))).unwrap();
    let prefixes = KeyList::new(["unit/"]).unwrap();
    let assignment = fixture.delegate_with(Delegate { prefixes, ..create_delegate("match", 1) });
    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &encode_put(0, &[1; 8])).unwrap();
    fixture.run_blocks(4);
    (fixture, assignment, writer)
}

#[test]
fn counts_the_charge_of_small_records() {
    let (mut fixture, _, mut writer) = start_match();
    let create_units = |count: usize| {
        let keys = Vec::from_iter((0..count).map(|index| format!("unit/{index}")));
        let (names, mut encoding) = (keys.iter().map(String::as_str).collect(), Vec::new());
        KeyPreamble { names, ..KeyPreamble::default() }.encode(&mut encoding);
        encoding.extend((FIRST_NAMED_ID..).take(count).flat_map(|id| encode_put(id, b"x")));
        encoding
    };
    let result = fixture.apply(&mut writer, &create_units(650));
    assert!(matches!(result, Err(Error::QuotaExceeded { .. })), "{result:?}");
    fixture.apply(&mut writer, &create_units(550)).unwrap();
}

fn encode_credits(count: usize) -> Vec<u8> {
    let mut encoding = Vec::new();
    for index in 0..count {
        Operation::Credit { record: 0, target: &format!("wallet/{index}"), amount: 1 }
            .encode(&mut encoding);
    }
    encoding
}

#[test]
fn finish_at_a_full_quota_pays_many_credits_but_enlarges_no_record() {
    let (mut fixture, _, mut writer) = start_match();
    fixture.submit(Body::SetQuota(QuotaChange::Default(1))).unwrap();
    fixture.run_blocks(4);
    let growth = [&encode_put(0, &[1; 9])[..], &encode_credits(1)].concat();
    let result = fixture.finish(&mut writer, &growth);
    assert!(matches!(result, Err(Error::QuotaExceeded { .. })), "{result:?}");
    fixture.finish(&mut writer, &encode_credits(1000)).unwrap();
}

#[test]
fn small_budget_limits_a_finish_by_the_real_size_of_its_records() {
    let mut fixture = Fixture::with_budget(Budget { writes_per_s: 25, ..Budget::default() });
    let assignment = fixture.delegate_with(create_delegate("match", 1));
    let mut writer = fixture.open_writer(assignment);
    fixture.apply(&mut writer, &encode_put(0, &[1; 8])).unwrap();
    let too_large = [&encode_put(0, &[1; 4000])[..], &encode_credits(100)].concat();
    let result = fixture.finish(&mut writer, &too_large);
    assert!(matches!(result, Err(Error::TooLarge { .. })), "{result:?}");
    fixture.finish(&mut writer, &encode_credits(100)).unwrap();
}

#[test]
fn does_not_count_added_records_twice() {
    let (mut fixture, assignment, mut writer) = start_match();
    let addition = AddKeys {
        delegation: assignment.number,
        keys: KeyList::new(["added"]).unwrap(),
        unlocked_keys: KeyList::default(),
        operations: encode_put(0, &[1; 30_000]).into(),
        refunds: Default::default(),
        request_id: String::new(),
    };
    fixture.submit(Body::AddKeys(addition)).unwrap();
    fixture.run_blocks(4);
    fixture.apply(&mut writer, &encode_put(0, &[1; 1000])).unwrap();
}
