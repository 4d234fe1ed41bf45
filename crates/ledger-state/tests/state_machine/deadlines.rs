//! Deadlines and IDs that depend on a height, after a late outcome or a restore.

use crate::credits::*;
use crate::fixture::*;
use crate::history::restore_backup;
use crate::keys::Match;
use crate::refunds::create_paid_join;

#[test]
fn paid_join_is_remembered_after_a_late_outcome_and_after_a_restore() {
    let mut ledger = create_ledger();
    let assignment = ledger.delegate_keys("match", &["pool"]);
    let mut game = Match::load(&ledger, assignment);
    let join = create_paid_join(&game, (&["seat", "bank"], 1), &[(1, 0, 10)]);
    ledger.submit(OWNER, join.clone()).unwrap();
    game.load_additions(&ledger);
    game.commit(&mut ledger, None);
    ledger.expire_lease(assignment.lease);
    let restored = restore_backup(&ledger.state, 1);
    ledger.skip_blocks(2 * RESUMABLE_BLOCKS - 10);
    for mut ledger in [ledger, restored] {
        assert_matches!(ledger.submit(OWNER, join.clone()), Err(Error::AlreadyAdded { .. }));
    }
}

#[test]
fn restores_keep_the_time_to_a_tick_and_to_an_abandonment_and_repeat_no_lease_id() {
    const DAY_MS: u64 = 86_400_000;
    let mut ledger = create_ledger();
    let Assignment { number, lease, .. } = ledger.delegate_keys("match", &["pool"]);
    let program_status =
        Some(Box::new(ProgramStatus { next_tick_ms: Some(DAY_MS), ..Default::default() }));
    let checkpoint = Checkpoint { program_status, ..ledger.create_update(number, "0", None) };
    ledger.commit_checkpoint(lease, checkpoint).unwrap();
    pay_credit(&mut ledger, "pool", 5);
    ledger.expire_lease(lease);
    let (deadline, mut skipped_count) = (ledger.get_height() + RESUMABLE_BLOCKS, 0);
    for generation in [1, 3] {
        let backup = ledger.state.clone();
        let lost_lease = ledger.register_lease("lost");
        ledger = restore_backup(&backup, generation);
        assert!(ledger.healthy_leases[0] > lost_lease);
        skipped_count += ledger.get_height() - backup.get_height() - 1;
        let expected =
            CreditHold::Resumable { delegation: number, until: deadline + skipped_count };
        assert_eq!(get_hold_reason(&ledger, "pool"), Some(expected));
    }
    let successor = ledger.resume_delegation(number).unwrap();
    let grant = ledger.state.find_grant(successor.lease, successor.number).unwrap();
    assert_eq!(grant.next_tick_ms, Some(DAY_MS + skipped_count * BLOCK_TIME.as_millis() as u64));
}
