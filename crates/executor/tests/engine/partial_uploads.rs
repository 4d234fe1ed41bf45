//! On a path that passes only the start of each upload, only the delegations that cannot commit end.

use std::time::Duration;

use leasehold_protocol::limits::{MAX_UPLOAD_STALL_BLOCKS, count_blocks};
use leasehold_protocol::*;

use crate::checkpoints::get_end_reason;
use crate::fixture::*;
use crate::uploads::{Match, start_matches};

const RATES: [Option<f64>; 2] = [None, Some(8000.0)];
/// For the upload of the bytes that pass, and the waits for credit.
const MAX_REVOKE_DELAY_BLOCKS: u64 = 50;

/// As a leader does, grants no credit while the demand does not arrive.
fn run_block_on_demand(fixture: &mut Fixture) {
    let has_demand = fixture.demand.height + 1 >= fixture.state.get_height();
    (fixture.credit, fixture.large_credit) = if has_demand { (400, 200) } else { (0, 0) };
    fixture.run_blocks(1);
}

/// The small matches write in each block, and the large ones once. Each is a count and a size in bytes.
fn check_partial_path(
    max_offset: usize,
    (small_count, small_bytes): (usize, usize),
    (large_count, large_bytes): (usize, usize),
    max_lag_blocks: u64,
) {
    for bytes_per_s in RATES {
        let context = format!("{large_bytes} bytes, offset {max_offset}, {bytes_per_s:?} B/s");
        let mut fixture = Fixture::new();
        let mut games = start_matches(&mut fixture, small_count + large_count);
        let (small_games, large_games) = games.split_at_mut(small_count);
        (fixture.link.max_upload_offset, fixture.link.bytes_per_s) =
            (Some(max_offset), bytes_per_s);
        large_games.iter_mut().for_each(|game| game.write_bytes(&mut fixture, large_bytes));
        let min_height = fixture.state.get_height() + MAX_UPLOAD_STALL_BLOCKS;
        // The offers of a recovery stall for as long again.
        for step in 0..3 * MAX_UPLOAD_STALL_BLOCKS {
            small_games.iter_mut().for_each(|game| game.write_bytes(&mut fixture, small_bytes));
            run_block_on_demand(&mut fixture);
            for game in &*small_games {
                let lag_blocks = game.count_uncommitted(&fixture);
                assert!(lag_blocks <= max_lag_blocks, "{context}: {lag_blocks} at block {step}");
            }
        }
        for game in large_games {
            let height = fixture.get_info(game.assignment).revoke_height.unwrap_or(Height::MAX);
            let expected = min_height..=min_height + MAX_REVOKE_DELAY_BLOCKS;
            assert!(expected.contains(&height), "{context}: revoked at {height}");
            let end = get_end_reason(&fixture, game.assignment);
            assert_eq!(end, Some((EndReason::Revoked, true)), "{context}");
        }
        let status = fixture.engine.get_status(fixture.now);
        let result = (status.counters.suspensions, status.delegation_count);
        assert_eq!(result, (0, small_count), "{context}");
    }
}

#[test]
fn revokes_only_the_large_match_and_in_time() {
    for max_offset in [1000, 1100, 2100, 16_384] {
        let sizes = [1500, 3000, 6000, 12_000, 60_000, 400_000].into_iter();
        for large_bytes in sizes.filter(|&large_bytes| large_bytes > max_offset) {
            check_partial_path(max_offset, (1, 8), (1, large_bytes), 15);
        }
    }
}

#[test]
fn counts_no_other_checkpoint_as_progress_of_a_stalled_one() {
    check_partial_path(16_384, (1, 5000), (3, 60_000), 25);
}

#[test]
fn separates_the_checkpoints_that_pass_from_those_that_do_not() {
    check_partial_path(2100, (1, 1200), (1, 12_000), 50);
    check_partial_path(1100, (20, 200), (3, 1500), 50);
    check_partial_path(1100, (20, 200), (3, 400_000), 50);
}

/// Bug 339.
#[test]
fn commits_both_matches_on_a_path_that_closes_each_connection_after_some_bytes() {
    for max_bytes in [4000, 16_000, 50_000] {
        let mut fixture = Fixture::new();
        let [mut small, mut large] =
            ["small", "large"].map(|name| Match::start(&mut fixture, name));
        fixture.link.max_connection_bytes = Some(max_bytes);
        large.write_bytes(&mut fixture, 200_000);
        for step in 0..MAX_UPLOAD_STALL_BLOCKS * 2 {
            small.write_bytes(&mut fixture, 8);
            run_block_on_demand(&mut fixture);
            let lag_blocks = small.count_uncommitted(&fixture);
            assert!(lag_blocks <= 8, "{max_bytes} bytes: {lag_blocks} at block {step}");
        }
        let revoke_height = fixture.get_info(large.assignment).revoke_height;
        assert_eq!(
            (revoke_height, large.count_uncommitted(&fixture)),
            (None, 0),
            "{max_bytes} bytes"
        );
    }
}

#[test]
fn commits_soon_after_the_path_has_recovered() {
    for bytes_per_s in RATES {
        for fault_blocks in (20..140).step_by(13) {
            let mut fixture = Fixture::new();
            let mut game = Match::start(&mut fixture, "m");
            (fixture.link.max_upload_offset, fixture.link.bytes_per_s) = (Some(2100), bytes_per_s);
            game.write_bytes(&mut fixture, 6000);
            fixture.run_blocks(fault_blocks);
            fixture.link.max_upload_offset = None;
            fixture.run_blocks(20);
            let revoke_height = fixture.get_info(game.assignment).revoke_height;
            let result = (revoke_height, game.count_uncommitted(&fixture));
            assert_eq!(result, (None, 0), "{fault_blocks} blocks, {bytes_per_s:?} B/s");
        }
    }
}

/// The voters lose the upload when it is nearly whole, and its repetition takes over 150 blocks.
#[test]
fn counts_the_repetition_of_confirmed_bytes_as_neither_stall_nor_progress() {
    for max_offset in [None, Some(500_000)] {
        let mut fixture = Fixture::new();
        let mut game = Match::start(&mut fixture, "m");
        (fixture.link.max_upload_offset, fixture.link.bytes_per_s) = (Some(500_000), Some(8000.0));
        fixture.large_credit = 200;
        game.write_bytes(&mut fixture, 520_000);
        let upload_blocks = count_blocks(Duration::from_secs(75));
        fixture.run_blocks(upload_blocks + 100);
        // A part must pass to find the gap.
        (fixture.uploads, fixture.link.max_upload_offset) = (Default::default(), None);
        fixture.run_blocks(20);
        fixture.link.max_upload_offset = max_offset;
        // The commit expires during the repetition, so its successor starts once more.
        fixture.run_blocks(2 * upload_blocks - 50);
        let is_revoked = fixture.get_info(game.assignment).revoke_height.is_some();
        let expected = (max_offset.is_some(), u64::from(max_offset.is_some()));
        assert_eq!((is_revoked, game.count_uncommitted(&fixture)), expected, "{max_offset:?}");
    }
}
