//! The executor's capacity in bytes, and the demand that growth causes.

use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

const RECORD_COUNT: usize = MAX_DELEGATION_BYTES / MAX_RECORD_BYTES;

fn fill_delegation(fixture: &mut Fixture, writer: &mut Writer) -> Result<Sequence, Error> {
    let puts =
        (0..RECORD_COUNT as RecordId).map(|record| encode_put(record, &[7; MAX_RECORD_BYTES]));
    fixture.apply(writer, &puts.collect::<Vec<_>>().concat())
}

fn open_empty_delegations(fixture: &mut Fixture, count: usize) -> Vec<Writer> {
    let open_delegation = |index| {
        let assignment = fixture.delegate(&format!("m{index}"), RECORD_COUNT);
        fixture.open_writer(assignment)
    };
    (0..count).map(open_delegation).collect()
}

#[test]
fn refuses_growth_beyond_the_capacity_and_serves_everything_else() {
    let mut fixture = Fixture::new();
    let mut writers =
        open_empty_delegations(&mut fixture, CAPACITY_BYTES as usize / MAX_DELEGATION_BYTES + 2);
    let [large @ .., refused, small] = &mut writers[..] else { unreachable!() };
    large.iter_mut().for_each(|writer| _ = fill_delegation(&mut fixture, writer).unwrap());
    let error = fill_delegation(&mut fixture, refused).unwrap_err();
    assert!(matches!(error, Error::QuotaExceeded { limit: CAPACITY_BYTES, .. }), "{error}");
    assert_eq!(fixture.engine.get_status(fixture.now).value_bytes, CAPACITY_BYTES);

    fill_delegation(&mut fixture, &mut large[0]).unwrap();
    fixture.finish(small, &encode_put(0, b"winner")).unwrap();
    fixture.run_blocks(2);
    assert_eq!(fixture.read_value("m65/0").unwrap(), b"winner");

    // Both a deletion and a hand-back free their bytes.
    fixture.apply(&mut large[0], &encode_operations(&[Operation::Delete { record: 0 }])).unwrap();
    fixture.apply(refused, &encode_put(0, &[7; MAX_RECORD_BYTES])).unwrap();
    assert!(fill_delegation(&mut fixture, refused).is_err());
    fixture.finish(&mut large[1], &[]).unwrap();
    fixture.run_blocks(3);
    fill_delegation(&mut fixture, refused).unwrap();
}

#[test]
fn reports_growth_and_large_transactions_as_demand_before_it_encodes_them() {
    let mut fixture = Fixture::new();
    let mut writers = open_empty_delegations(&mut fixture, 4);
    let expected = 4 * 1000 * MAX_DELEGATION_BYTES as u64 / 4096;
    let mut measure_round = |write: &dyn Fn(&mut Fixture, &mut Writer)| {
        fixture.credit = 0;
        writers.iter_mut().for_each(|writer| write(&mut fixture, writer));
        fixture.run_blocks(1);
        let round_milliwrites = fixture.demand.round_milliwrites;
        fixture.credit = 400;
        fixture.run_blocks(4);
        round_milliwrites
    };
    let growth = measure_round(&|fixture, writer| {
        for record in 0..RECORD_COUNT as RecordId {
            fixture.apply(writer, &encode_put(record, &[1; MAX_RECORD_BYTES])).unwrap();
        }
    });
    assert_eq!(growth, expected);
    let patch = encode_operations(&[Operation::Patch { record: 0, offset: 0, bytes: b"x" }]);
    measure_round(&|fixture, writer| _ = fixture.apply(writer, &patch).unwrap());
    let rewrite = measure_round(&|fixture, writer| _ = fill_delegation(fixture, writer).unwrap());
    assert_eq!(rewrite, expected);
}
