//! Learning, publishing and replacing checkpoint models.

use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

const RECORD_COUNT: u16 = 40;

/// Rewrites every record before each block, and returns the last checkpoint that was sent.
fn play_blocks(
    fixture: &mut Fixture,
    writer: &mut Writer,
    block_count: u64,
    format_record: fn(u64, u16) -> String,
) -> Checkpoint {
    let mut last_value = String::new();
    for _ in 0..block_count {
        let time = fixture.state.get_height().0;
        let encode_record = |index| encode_put(index, format_record(time, index).as_bytes());
        let operations: Vec<_> = (0..RECORD_COUNT).flat_map(encode_record).collect();
        fixture.apply(writer, &operations).unwrap();
        last_value = format_record(time, 0);
        fixture.run_blocks(1);
        if let Some(job) = fixture.engine.poll_training_job() {
            fixture.engine.finish_training(job.run());
        }
    }
    fixture.run_blocks(4);
    assert_eq!(fixture.read_value("m/0"), Some(last_value.into()));
    assert_eq!(fixture.engine.get_status(fixture.now).counters.failed_checkpoints, 0);
    let get_checkpoint = |(_, signed): &(_, SignedTransaction)| match &signed.transaction.body {
        Body::Commit(commit) => commit.checkpoints.last().cloned(),
        _ => None,
    };
    fixture.sent_commits.iter().rev().find_map(get_checkpoint).unwrap()
}

fn format_unit(time: u64, index: u16) -> String {
    format!(r#"{{"x":{},"y":{}}}"#, time * 37 * u64::from(index + 1), time * 1009)
}

fn format_card(time: u64, index: u16) -> String {
    format!("card {index}; drawn {}; score {}", time * 7919, time * 104_729 * u64::from(index % 4))
}

#[test]
fn learns_a_model_and_replaces_it_when_the_records_change_shape() {
    let mut fixture = Fixture::new();
    let request =
        Delegate { checkpoint_interval_ms: 1, ..create_delegate("m", RECORD_COUNT.into()) };
    let assignment = fixture.delegate_with(request);
    let mut writer = fixture.open_writer(assignment);
    for format_record in [format_unit, format_card] {
        let before = play_blocks(&mut fixture, &mut writer, 4, format_record);
        let after = play_blocks(&mut fixture, &mut writer, 160, format_record);
        assert!(after.model.is_some());
        assert!(after.delta.len() * 3 < before.delta.len(), "{before:?} and {after:?}");
    }
}

#[test]
fn publishes_no_model_if_the_budget_charges_a_write_per_checkpoint() {
    let mut fixture =
        Fixture::with_budget(Budget { max_delegations_per_write: 1, ..Budget::default() });
    let assignment = fixture.delegate("m", RECORD_COUNT.into());
    let mut writer = fixture.open_writer(assignment);
    assert_eq!(play_blocks(&mut fixture, &mut writer, 240, format_unit).model, None);
    assert_eq!(fixture.engine.get_status(fixture.now).counters.published_model_bytes, 0);
}
