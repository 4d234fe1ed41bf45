//! An allowance counts growth as the ledger charges it.

use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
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

#[test]
fn commits_growth_early_once_other_executors_share_its_allowance() {
    const QUOTA_BYTES: u64 = 60_000;
    let mut cluster = Cluster::new(4);
    cluster.submit(Body::SetQuota(QuotaChange::Default(QUOTA_BYTES)));
    let mut applied_bytes = 0;
    for index in 0..4 {
        let executor = Some(format!("executor-{}", index + 1));
        let request = Delegate {
            placement: Placement { executor, ..Placement::default() },
            checkpoint_interval_ms: 60_000,
            ..create_delegate(&format!("m{index}"), 1)
        };
        let transaction = cluster.executors[0].sign_as_owner(Body::Delegate(request));
        let result = cluster.seal_block(Some(&transaction)).unwrap().and_then(|it| it.result);
        let assignment = match result {
            Ok(Effect::Delegated { assignment, .. }) => assignment,
            Err(Error::QuotaExceeded { .. }) => break,
            result => panic!("expected Delegated or QuotaExceeded, not {result:?}"),
        };
        cluster.run_blocks(12);
        let fixture = &mut cluster.executors[index];
        let mut writer = fixture.open_writer(assignment);
        let is_applied =
            |&length: &usize| fixture.apply(&mut writer, &encode_put(0, &vec![1; length])).is_ok();
        applied_bytes += (1..=55).rev().map(|count| count * 1000).find(is_applied).unwrap_or(0);
    }
    assert!((55_000..=QUOTA_BYTES as usize).contains(&applied_bytes), "{applied_bytes} bytes");
}
