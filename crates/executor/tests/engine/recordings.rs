//! Every committed entry of a recorded delegation reaches an archive, whichever executor fails.

use std::collections::BTreeSet;
use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;
use crate::standby::PRIMARY;

fn start_recorded_match(executor_count: usize) -> (Cluster, Assignment, Writer) {
    let mut cluster = Cluster::new(executor_count);
    cluster.executors.iter_mut().for_each(|fixture| fixture.engine.configure_archives(1, 1 << 20));
    let placement = Placement { executor: Some("executor-1".to_owned()), ..Placement::default() };
    let delegate =
        Delegate { has_standby: true, is_recorded: true, placement, ..create_delegate("m", 1) };
    let Effect::Delegated { assignment, .. } = cluster.submit(Body::Delegate(delegate)) else {
        panic!("expected Delegated");
    };
    cluster.run_blocks(2);
    let writer = cluster.open_channel(PRIMARY, create_open(assignment)).unwrap().0;
    (cluster, assignment, writer)
}

/// Connects the executor to its archive, and returns the indexes of the entries that it sends.
fn upload_entries(fixture: &mut Fixture) -> BTreeSet<EntryIndex> {
    fixture.engine.set_archive_connected(0, true);
    let payload = fixture.engine.take_archive_payload(0, fixture.now).unwrap_or_default();
    let (mut rest, mut indexes) = (&payload[..], BTreeSet::new());
    while let Some(frame) = take_frame(&mut rest, usize::MAX).unwrap() {
        let ChunkUpload { chunk, .. } = decode_value(frame).unwrap();
        indexes.extend(chunk.start_index + 1..=chunk.get_end_index());
    }
    indexes
}

fn find_standby(cluster: &Cluster, assignment: Assignment) -> Option<usize> {
    cluster.get_group(assignment).standby.map(|lease| cluster.find_executor(lease))
}

/// Bug 393.
#[test]
fn promoted_standby_uploads_a_match_that_ended_in_the_primarys_last_block() {
    let (mut cluster, assignment, mut writer) = start_recorded_match(2);
    let standby = find_standby(&cluster, assignment).unwrap();
    cluster.apply_put(PRIMARY, &mut writer, b"a");
    let finish = ExecutorRequest::Finish { channel: 0, number: 2, operations: &[], result: b"" };
    cluster.executors[PRIMARY].send_requests(writer.connection, &[finish]);
    cluster.executors[PRIMARY].send_credit();
    cluster.advance_time(Duration::from_millis(200));
    cluster.executors[PRIMARY].is_paused = true;
    cluster.seal_block(None);
    assert_eq!(cluster.executors[0].get_info(assignment).end.unwrap().reason, EndReason::Finished);
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(40);
    assert_eq!(upload_entries(&mut cluster.executors[standby]), [1, 2].into());
}

/// Bug 382. The primary never learns which of the two receivers the ledger has promoted.
#[test]
fn uploads_the_entries_that_a_new_standby_got_in_its_copy() {
    let (mut cluster, assignment, mut writer) = start_recorded_match(3);
    let old_standby = find_standby(&cluster, assignment).unwrap();
    cluster.connect_delay = Duration::from_millis(100);
    cluster.executors[old_standby].engine.start_drain();
    cluster.advance_time(Duration::from_millis(75));
    cluster.blocked_links.insert((PRIMARY, old_standby));
    cluster.send_put(PRIMARY, &mut writer, b"a");
    cluster.advance_time(Duration::from_millis(125));
    cluster.executors[old_standby].is_paused = true;
    let new_standby = 3 - old_standby;
    for block_count in 0.. {
        assert!(block_count < 20, "no new standby is attached");
        cluster.executors[PRIMARY].is_paused = true;
        cluster.seal_block(None);
        if find_standby(&cluster, assignment) == Some(new_standby) {
            break;
        }
        cluster.executors[PRIMARY].is_paused = false;
        cluster.advance_time(Duration::from_millis(400));
    }
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(6);
    assert_eq!(cluster.read_value().unwrap(), b"a");
    let uploaded =
        [PRIMARY, new_standby].map(|index| upload_entries(&mut cluster.executors[index]));
    assert_eq!(&uploaded[0] | &uploaded[1], [1].into());
}
