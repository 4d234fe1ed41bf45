//! A stream that is slow but not silent keeps its standby, and slows its writers.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::{Cluster, STEPS_PER_BLOCK};
use crate::standby::{PRIMARY, start_match};

const STEPS_PER_S: usize = 200;

/// What a writer saw.
#[derive(Debug, Default)]
struct Outcome {
    applied_count: usize,
    overloaded_count: usize,
    max_delay_steps: usize,
}

/// Offers a value of `byte_count` bytes at every step. After a refusal it waits as the SDKs do.
fn run_writer(
    cluster: &mut Cluster,
    writer: &mut Writer,
    byte_count: usize,
    step_count: usize,
) -> Outcome {
    let (mut outcome, mut send_steps) = (Outcome::default(), VecDeque::new());
    let mut resume_step = 0;
    for step in 1..=step_count {
        if step >= resume_step && (resume_step == 0 || send_steps.is_empty()) {
            resume_step = 0;
            send_steps.push_back(step);
            let (number, operations) = (
                writer.count + send_steps.len() as u64,
                &encode_put(0, &vec![step as u8; byte_count]),
            );
            let request = ExecutorRequest::Apply { channel: 0, number, operations };
            cluster.executors[PRIMARY].send_requests(writer.connection, &[request]);
        }
        cluster.run_step(step);
        for response in cluster.executors[PRIMARY].receive_responses(writer.connection) {
            match response {
                Response::Applied { number, .. } => {
                    (writer.count, outcome.applied_count) = (number, outcome.applied_count + 1)
                }
                Response::Rejected { error, .. } => {
                    outcome.overloaded_count +=
                        usize::from(matches!(*error, Error::Overloaded { .. }));
                    resume_step = step + STEPS_PER_S / 10;
                }
                _ => continue,
            }
            outcome.max_delay_steps =
                outcome.max_delay_steps.max(step - send_steps.pop_front().unwrap());
        }
    }
    println!("{outcome:?}");
    outcome
}

#[test]
fn slows_the_writers_of_a_slow_stream_and_keeps_its_standby() {
    for overload_factor in [2, 5] {
        let (mut cluster, assignment, mut writer) = start_match(2);
        cluster.stream_bytes_per_step = Some(1000);
        let outcome =
            run_writer(&mut cluster, &mut writer, 1000 * overload_factor, 20 * STEPS_PER_S);
        assert_eq!(cluster.get_group(assignment).epoch, GroupEpoch(1));
        assert!(outcome.overloaded_count > 0 && outcome.max_delay_steps < 3 * STEPS_PER_S / 2);
        assert!(
            outcome.applied_count * overload_factor > 14 * STEPS_PER_S,
            "the link is mostly idle"
        );
    }
}

#[test]
fn coalesces_the_writes_of_a_stream_with_a_long_round_trip() {
    let (mut cluster, _, mut writer) = start_match(2);
    cluster.stream_bytes_per_step = Some(1000);
    run_writer(&mut cluster, &mut writer, 2000, STEPS_PER_S / 2);
    // Ten requests arrive within 2 ms, while earlier writes are unacknowledged.
    let payload_count = cluster.payload_count;
    for _ in 0..10 {
        cluster.executors.iter_mut().for_each(|it| it.advance_time(Duration::from_micros(200)));
        cluster.executors[PRIMARY]
            .send_requests(writer.connection, &[ExecutorRequest::Read { channel: 0 }]);
        cluster.exchange_messages();
    }
    assert!(cluster.payload_count - payload_count <= 1);
}

#[test]
fn counts_the_parts_of_a_large_entry_as_progress() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.stream_bytes_per_step = Some(250);
    cluster.send_put(PRIMARY, &mut writer, &[7; 60_000]);
    cluster.run_blocks(7);
    assert_eq!(cluster.read_value().unwrap(), [7; 60_000]);
    assert_eq!(cluster.get_group(assignment).epoch, GroupEpoch(1));
}

#[test]
fn tolerates_longer_silences_after_shorter_ones_and_then_forgets_them() {
    let (mut cluster, assignment, _) = start_match(2);
    let mut run_silence = |silent_steps, step_count| {
        for step in 1..=step_count {
            cluster.holds_streams = step <= silent_steps;
            cluster.run_step(step);
        }
        cluster.get_group(assignment).epoch
    };
    for silent_steps in [44, 66, 100, 120, 120] {
        assert_eq!(run_silence(silent_steps, 2 * STEPS_PER_BLOCK), GroupEpoch(1), "{silent_steps}");
    }
    run_silence(0, 20 * STEPS_PER_BLOCK);
    assert!(run_silence(120, 2 * STEPS_PER_BLOCK) > GroupEpoch(1));
}

#[test]
fn paces_a_copy_so_that_a_live_stream_on_the_same_link_keeps_its_latency() {
    const VALUE_BYTES: usize = 20_000;
    let (mut cluster, assignment, mut writer) = start_match(3);
    let (live, mut copied_bytes) = (cluster.get_group(assignment), 0);
    let mut other = live;
    for index in 0..200 {
        let member = cluster.delegate(&format!("large-{index}"));
        if cluster.get_group(member).id != live.id {
            let mut writer = cluster.open_channel(PRIMARY, create_open(member)).unwrap().0;
            cluster.apply_put(PRIMARY, &mut writer, &[1; VALUE_BYTES]);
            (other, copied_bytes) = (cluster.get_group(member), copied_bytes + VALUE_BYTES);
        }
    }
    assert!(copied_bytes >= 1_000_000);
    // 1 MB/s, in one queue.
    cluster.stream_bytes_per_step = Some(5000);
    cluster.kill_executor(cluster.find_executor(other.standby.unwrap()));
    let outcome = run_writer(&mut cluster, &mut writer, 100, 5 * STEPS_PER_S);
    let state = &cluster.executors[0].state;
    assert_eq!(state.find_group(other.id).unwrap().standby, live.standby);
    assert_eq!((outcome.overloaded_count, cluster.get_group(assignment).epoch), (0, live.epoch));
    assert!(outcome.max_delay_steps <= STEPS_PER_S / 4);
}
