//! The recovery of a reverted delegation by its last executor.

use crate::credits::*;
use crate::fixture::*;
use crate::history::restore_backup;
use crate::permissions::create_administer;
use crate::revoke_authors::revoke_automatically;

const STRANGER: PublicKey = PublicKey([9; 32]);
const TIMEOUT_BLOCKS: u64 = 20;
const TIMEOUT_MS: Option<u32> = Some(TIMEOUT_BLOCKS as u32 * BLOCK_TIME.as_millis() as u32);

/// A delegation of the key `a` that has committed `1`. Its executor has also applied `2`.
struct Match {
    ledger: Ledger,
    first: Assignment,
    pending: Checkpoint,
}

impl Match {
    fn start(request: Delegate) -> Self {
        Self::start_in_version(BlockVersion::Seven, request)
    }

    fn start_in_version(version: BlockVersion, request: Delegate) -> Self {
        let mut ledger = Ledger::with_version(version);
        ledger.register_lease("first");
        let first = ledger.submit_delegate(request).unwrap();
        ledger.commit_value(first, "1", None);
        let pending = ledger.create_update(first.number, "2", Some(Ending::Moved));
        Self { ledger, first, pending }
    }

    fn revert(request: Delegate) -> Self {
        let mut game = Self::start(request);
        game.ledger.expire_lease(game.first.lease);
        game
    }

    /// Registers the same process again, and returns its lease with the offers of that block.
    fn register_holder(&mut self) -> (LeaseId, Vec<RecoveryOffer>) {
        let lease = register_again(&mut self.ledger, EXECUTOR, self.first.lease);
        (lease, list_offers(&self.ledger, lease))
    }

    fn commit_recovery(&mut self, lease: LeaseId, offer: &RecoveryOffer) -> Result<(), Error> {
        let checkpoint = Checkpoint { delegation: offer.notice.number, ..self.pending.clone() };
        self.ledger.commit_checkpoint(lease, checkpoint)
    }

    fn get_continuation(&self) -> Continuation {
        self.ledger.get_end(self.first.number).2
    }
}

fn create_request() -> Delegate {
    Delegate { recovery_timeout_ms: TIMEOUT_MS, ..create_delegate("match", &["a"]) }
}

fn add_stranger(ledger: &mut Ledger) {
    let changes = [PrincipalChange::AddKey(STRANGER), PrincipalChange::Grant(Permission::Execute)];
    ledger.submit(ADMINISTRATOR, create_administer("stranger", &changes)).unwrap();
}

fn register_again(ledger: &mut Ledger, signer: PublicKey, first_lease: LeaseId) -> LeaseId {
    let name = if signer == EXECUTOR { "first" } else { "stranger" };
    let Body::Register(registration) = create_register(name, 100_000) else { unreachable!() };
    let body = Body::Register(Registration { first_lease: Some(first_lease), ..registration });
    let Ok(Effect::Registered { lease, .. }) = ledger.submit(signer, body) else { panic!() };
    ledger.healthy_leases.extend((signer == EXECUTOR).then_some(lease));
    lease
}

fn list_offers(ledger: &Ledger, lease: LeaseId) -> Vec<RecoveryOffer> {
    let to_offer = |event| match event {
        LeaseEvent::RecoveryOffered(offer) => Some(*offer),
        _ => None,
    };
    ledger.get_events(lease).into_iter().filter_map(to_offer).collect()
}

#[test]
fn one_checkpoint_starts_and_ends_the_successor_and_the_records_stay_unlocked() {
    let mut game = Match::revert(create_request());
    let first = game.first;
    let expected = (true, EndReason::LeaseExpired, Continuation::Recoverable);
    assert_eq!(game.ledger.get_end(first.number), expected);
    let (lease, offers) = game.register_holder();
    let [offer] = &offers[..] else { panic!("{offers:?}") };
    assert_eq!((offer.reverted_number, offer.term), (first.number, None));
    game.ledger.assert_record("a", "1", None);
    assert_eq!(game.ledger.find_info(offer.notice.number), None);

    let late = game.pending.clone();
    assert!(game.ledger.commit_checkpoint(lease, late).is_err(), "the old number is stale");
    let unfinished =
        Checkpoint { delegation: offer.notice.number, ending: None, ..game.pending.clone() };
    assert!(game.ledger.commit_checkpoint(lease, unfinished).is_err());
    let other = game.ledger.register_lease("other");
    assert!(game.commit_recovery(other, offer).is_err());
    game.ledger.assert_record("a", "1", None);

    game.commit_recovery(lease, offer).unwrap();
    let Continuation::Recovered(second) = game.get_continuation() else { panic!() };
    let expected = (offer.notice.number, first.origin, game.ledger.get_height());
    assert_eq!((second.number, second.origin, second.start_height), expected);
    let (is_reverted, reason, continuation) = game.ledger.get_end(second.number);
    let Continuation::Successor(third) = continuation else { panic!("{continuation:?}") };
    assert_eq!((is_reverted, reason), (false, EndReason::Moved));
    game.ledger.assert_record("a", "2", Some(third.number));
    assert!(game.commit_recovery(lease, offer).is_err());
}

#[test]
fn request_of_a_principal_closes_the_recovery_before_and_after_its_offer() {
    let first = Match::start(create_request()).first;
    let withdrawal = [PrincipalChange::Withdraw(Permission::Write(String::new()))];
    let requests = [
        (OWNER, create_put("a", "1")),
        (OWNER, Body::Delegate(create_delegate("other", &["a"]))),
        (OWNER, create_resume(&[first.number])),
        (OWNER, Body::Close(vec![first.number])),
        (ADMINISTRATOR, Body::Revoke(vec![first.number])),
        (ADMINISTRATOR, create_administer("owner", &withdrawal)),
    ];
    for (signer, body) in requests {
        let mut game = Match::revert(create_request());
        game.ledger.register_lease("other");
        game.ledger.submit(signer, body.clone()).unwrap();
        assert_ne!(game.get_continuation(), Continuation::Recoverable, "{body:?}");
        assert_eq!(game.register_holder().1, [], "{body:?}");

        let mut game = Match::revert(create_request());
        let (lease, offers) = game.register_holder();
        game.ledger.submit(signer, body.clone()).unwrap();
        let closed = LeaseEvent::RecoveryClosed(offers[0].notice.number);
        assert!(game.ledger.get_events(lease).contains(&closed), "{body:?}");
        assert!(game.commit_recovery(lease, &offers[0]).is_err(), "{body:?}");
        assert_eq!(game.ledger.read_record("a").0.as_deref(), Some("1"), "{body:?}");
    }
}

/// Bug 372. The process dies before it learns of its last leases.
#[test]
fn restart_during_a_registration_closes_the_recovery() {
    for (lost_count, unknown_count) in [(0, 1), (1, 1), (2, 3)] {
        let mut game = Match::revert(create_request());
        add_stranger(&mut game.ledger);
        for _ in 0..lost_count {
            let (lease, _) = game.register_holder();
            game.ledger.expire_lease(lease);
        }
        let unknown_leases = Vec::from_iter((0..unknown_count).map(|_| game.register_holder().0));
        for (signer, name, expected) in [
            (STRANGER, "stranger", Continuation::Recoverable),
            (EXECUTOR, "first", Continuation::Resumable),
        ] {
            let Body::Register(registration) = create_register(name, 100_000) else { panic!() };
            let registration = Registration { predecessor: Some(game.first.lease), ..registration };
            game.ledger.submit(signer, Body::Register(registration)).unwrap();
            assert_eq!(game.get_continuation(), expected, "{name}, lost_count {lost_count}");
            for &lease in &unknown_leases {
                assert_eq!(game.ledger.state.has_lease_ended(lease), signer == EXECUTOR, "{name}");
            }
        }
    }
}

#[test]
fn write_earlier_in_the_block_of_the_checkpoint_is_kept() {
    let mut game = Match::revert(create_request());
    let (lease, offers) = game.register_holder();
    let checkpoint = Checkpoint { delegation: offers[0].notice.number, ..game.pending.clone() };
    let commit = game.ledger.create_commit(lease, vec![checkpoint]);
    game.ledger.submit_all(vec![(OWNER, create_put("a", "sold")), (EXECUTOR, commit)]);
    game.ledger.assert_record("a", "sold", None);
}

#[test]
fn revoke_is_recoverable_and_its_recovery_returns_the_records() {
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    let versions = [BlockVersion::Six, BlockVersion::Seven];
    for (version, (is_final, expires)) in
        versions.into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut game = Match::start_in_version(version, create_request());
        let first = game.first;
        revoke_automatically(&mut game.ledger, first);
        if is_final {
            game.ledger.submit_batch(OWNER, Body::Revoke(vec![first.number])).unwrap();
        }
        if expires {
            game.ledger.healthy_leases.clear();
        }
        while game.ledger.state.is_active(first.number) {
            game.ledger.advance_blocks(1);
        }
        let (lease, offers) = match game.ledger.state.find_lease(first.lease) {
            Some(_) if !expires => (first.lease, list_offers(&game.ledger, first.lease)),
            _ => {
                game.ledger.expire_lease(first.lease);
                game.register_holder()
            }
        };
        let is_recoverable = !is_final || version == BlockVersion::Seven;
        assert_eq!(offers.len(), usize::from(is_recoverable), "{version:?} {is_final} {expires}");
        for offer in &offers {
            game.commit_recovery(lease, offer).unwrap();
            let expected = (false, EndReason::Revoked, Continuation::Resumable);
            assert_eq!(game.ledger.get_end(offer.notice.number), expected);
            game.ledger.assert_record("a", "2", None);

            // The owner may know only the number that reverted, and may repeat its request.
            let successor = game.ledger.resume_delegation(first.number).unwrap();
            assert!(game.ledger.state.is_active(successor.number));
            assert_eq!(game.ledger.resume_delegation(first.number), Ok(successor));
        }
    }
}

#[test]
fn recovery_waits_for_its_timeout_whose_default_depends_on_the_standby() {
    for (recovery_timeout_ms, has_standby, expected) in
        [(None, false, 0), (None, true, 20), (Some(0), true, 0), (Some(1000), false, 3)]
    {
        let mut game =
            Match::revert(Delegate { recovery_timeout_ms, has_standby, ..create_request() });
        let revert_height = game.ledger.get_height();
        while game.get_continuation() == Continuation::Recoverable {
            game.ledger.advance_blocks(1);
        }
        assert_eq!(game.ledger.get_height() - revert_height, expected);
        assert_eq!(game.get_continuation(), Continuation::Resumable);
        assert_eq!(game.register_holder().1, []);
    }
    let request = Delegate { recovery_timeout_ms: Some(300_001), ..create_request() };
    assert!(create_ledger().submit_delegate(request).is_err());
}

#[test]
fn each_lease_of_the_holder_gets_a_new_number_until_five_minutes_have_passed() {
    let mut game = Match::revert(create_request());
    let deadline = game.ledger.get_height() + count_blocks(MAX_RECOVERY_TIMEOUT);
    let (lost_lease, lost_offers) = game.register_holder();
    game.ledger.expire_lease(lost_lease);
    game.ledger.advance_blocks(TIMEOUT_BLOCKS - 2);
    let (lease, offers) = game.register_holder();
    assert!(offers[0].notice.number > lost_offers[0].notice.number);
    assert!(game.commit_recovery(lease, &lost_offers[0]).is_err());
    while game.get_continuation() == Continuation::Recoverable {
        game.ledger.advance_blocks(1);
    }
    assert_eq!(game.ledger.get_height(), deadline);
    assert!(game.commit_recovery(lease, &offers[0]).is_err());
}

#[test]
fn decline_and_restart_of_the_holder_close_the_recovery() {
    let mut game = Match::revert(create_request());
    let (lease, offers) = game.register_holder();
    let decline = Body::DeclineRecoveries { lease, numbers: vec![offers[0].notice.number] };
    assert_matches!(
        game.ledger.submit(SECOND_EXECUTOR, decline.clone()),
        Err(Error::Unauthorized(_))
    );
    game.ledger.submit(EXECUTOR, decline.clone()).unwrap();
    assert_eq!(game.get_continuation(), Continuation::Resumable);
    assert_matches!(game.ledger.submit(EXECUTOR, decline), Err(Error::NotFound(_)));

    for mut game in [Match::start(create_request()), Match::revert(create_request())] {
        let Body::Register(registration) = create_register("first", 1) else { unreachable!() };
        let restart = Registration { predecessor: Some(game.first.lease), ..registration };
        game.ledger.submit(EXECUTOR, Body::Register(restart)).unwrap();
        assert_eq!(game.get_continuation(), Continuation::Resumable);
    }
}

#[test]
fn executor_of_another_principal_gets_no_offer() {
    let mut game = Match::revert(create_request());
    add_stranger(&mut game.ledger);
    let lease = register_again(&mut game.ledger, STRANGER, game.first.lease);
    assert_eq!(list_offers(&game.ledger, lease), []);
    assert_eq!(game.register_holder().1.len(), 1);
}

#[test]
fn restored_ledger_recovers_nothing() {
    for mut game in [Match::start(create_request()), Match::revert(create_request())] {
        game.ledger = restore_backup(&game.ledger.state, 1);
        assert_eq!(game.get_continuation(), Continuation::Resumable);
    }
}

#[test]
fn reassignment_yields_only_to_a_holder_that_has_a_lease() {
    let request = Delegate { reassigns: true, ..create_request() };
    let mut game = Match::revert(request.clone());
    game.ledger.register_lease("other");
    assert_matches!(game.get_continuation(), Continuation::Successor(_));

    let mut game = Match::revert(request);
    let (lease, offers) = game.register_holder();
    game.ledger.register_lease("other");
    assert_eq!(game.get_continuation(), Continuation::Recoverable);
    game.commit_recovery(lease, &offers[0]).unwrap();
    assert_eq!(game.ledger.read_record("a").0.as_deref(), Some("2"));
}

#[test]
fn recovered_finish_pays_its_credits_once_and_no_refund() {
    let mut ledger = create_ledger();
    let request = Delegate { recovery_timeout_ms: TIMEOUT_MS, ..create_match("pool", 10) };
    let first = ledger.submit_delegate(request).unwrap();
    let committed = ledger.find_checkpoint(first.number).unwrap();
    let mut records = RecordSet::clone(&committed.records);
    records.set_value(0, Some(&0u64.to_le_bytes()));
    let credits = encode_operations(&[create_credit(0, "bank", 10)]);
    let ending = Some(Ending::new_finish(b"won", &credits));
    let states = (&*committed.records, &records);
    let pending = create_checkpoint(first.number, committed.sequence, states, ending);
    ledger.expire_lease(first.lease);
    let mut game = Match { ledger, first, pending };
    let (lease, offers) = game.register_holder();
    game.commit_recovery(lease, &offers[0]).unwrap();
    assert!(game.commit_recovery(lease, &offers[0]).is_err());
    assert!(game.ledger.resume_delegation(offers[0].notice.number).is_err());
    game.ledger.submit(OWNER, Body::Close(vec![first.number])).ok();
    assert_eq!(["ann", "bank", "pool"].map(|key| read_balance(&game.ledger, key).0), [90, 110, 0]);
    let outcome = Outcome::Finished { result: "won".into() };
    game.ledger.assert_only_outcome(offers[0].notice.number, outcome);
}

#[test]
fn full_quota_closes_the_recovery_as_it_refuses_a_resume() {
    let mut game = Match::start(create_request());
    for index in 0..300 {
        let put = create_put(&format!("fill/{index}"), &"x".repeat(MAX_RECORD_BYTES));
        game.ledger.submit(OWNER, put).unwrap();
        game.ledger.advance_blocks(1);
    }
    game.ledger.expire_lease(game.first.lease);
    let (lease, offers) = game.register_holder();
    game.ledger.submit(ADMINISTRATOR, Body::SetQuota(QuotaChange::Chain(1))).unwrap();
    assert_matches!(game.commit_recovery(lease, &offers[0]), Err(Error::Unavailable(_)));
    assert_eq!(game.get_continuation(), Continuation::Resumable);
    game.ledger.assert_record("a", "1", None);
}

#[test]
fn one_block_makes_a_bounded_number_of_offers() {
    let mut ledger = create_ledger();
    let first_lease = ledger.healthy_leases[0];
    for block_index in 0..18 {
        let create = |index| {
            let name = format!("{block_index}/{index}");
            let request = create_delegate(&name, &[&name]);
            (OWNER, Body::Delegate(Delegate { recovery_timeout_ms: TIMEOUT_MS, ..request }))
        };
        let mut requests: Vec<_> = (0..500).map(create).collect();
        requests.push((EXECUTOR, ledger.create_commit(first_lease, vec![])));
        assert!(ledger.submit_all(requests).iter().all(Result::is_ok));
    }
    ledger.expire_lease(first_lease);
    let lease = register_again(&mut ledger, EXECUTOR, first_lease);
    let first_count = list_offers(&ledger, lease).len();
    ledger.advance_blocks(1);
    assert_eq!((first_count, list_offers(&ledger, lease).len()), (8192, 808));
}

#[test]
fn block_hides_a_checkpoint_whose_recovery_has_closed() {
    let private_prefixes = KeyList::new(["a"]).unwrap();
    let mut game = Match::revert(Delegate { private_prefixes, ..create_request() });
    let (lease, offers) = game.register_holder();
    game.ledger.submit_batch(OWNER, Body::Close(vec![game.first.number])).unwrap();
    let checkpoint = Checkpoint { delegation: offers[0].notice.number, ..game.pending.clone() };
    let commit = game.ledger.create_commit(lease, vec![checkpoint]);
    assert!(game.ledger.get_effects().hides_transaction(&commit, Viewer::Anonymous));
}

#[test]
fn recovered_credit_returns_to_its_source_after_the_withdrawal_of_its_target() {
    for version in [BlockVersion::Six, BlockVersion::Seven] {
        let mut ledger = Ledger::with_version(version);
        ledger.register_lease("first");
        ledger.submit(OWNER, create_deposit("a", 10)).unwrap();
        let first = ledger.submit_delegate(create_request()).unwrap();
        let ending = Ending::new_finish(b"", &encode_operations(&[create_credit(0, "prize", 10)]));
        let pending = ledger.create_update(first.number, "\0\0\0\0\0\0\0\0", Some(ending));
        ledger.expire_lease(first.lease);
        let changes = [
            PrincipalChange::Grant(Permission::Write("a".into())),
            PrincipalChange::Withdraw(Permission::Write(String::new())),
        ];
        ledger.submit(ADMINISTRATOR, create_administer("owner", &changes)).unwrap();
        let mut game = Match { ledger, first, pending };
        let (lease, offers) = game.register_holder();
        let is_recovered = game.commit_recovery(lease, &offers[0]).is_ok();
        assert_eq!(is_recovered, version == BlockVersion::Seven);
        assert_eq!(game.ledger.list_outcomes().len(), usize::from(is_recovered));
        assert_eq!(["a", "prize"].map(|key| read_balance(&game.ledger, key)), [(10, 0), (0, 0)]);
    }
}

fn attach_standby(version: BlockVersion) -> (Match, LeaseId) {
    let mut ledger = Ledger::with_version(version);
    ledger.register_lease("first");
    let first = ledger.submit_delegate(Delegate { has_standby: true, ..create_request() }).unwrap();
    let standby = ledger.register_lease("second");
    let GroupInfo { id: group, epoch, .. } = ledger.find_info(first.number).unwrap().group.unwrap();
    let changes = vec![GroupChange { group, epoch, action: GroupAction::Attach(standby) }];
    ledger.submit(EXECUTOR, Body::Reconfigure { lease: first.lease, changes }).unwrap();
    let pending = ledger.create_update(first.number, "2", Some(Ending::Moved));
    (Match { ledger, first, pending }, standby)
}

/// Returns a match whose primary has expired, and its promoted standby, which is almost as overdue.
fn promote_silent_standby(version: BlockVersion) -> (Match, LeaseId) {
    let (mut game, standby) = attach_standby(version);
    game.ledger.healthy_leases.clear();
    game.ledger.expire_lease(game.first.lease);
    assert_eq!(game.ledger.find_info(game.first.number).unwrap().assignment.lease, standby);
    (game, standby)
}

#[test]
fn old_primary_recovers_unless_its_promoted_standby_has_committed() {
    use BlockVersion::{Seven, Six};
    // The version of the promotion counts, since an executor of version 6 serves without a commit.
    for (version, commits, expected) in [(Six, false, 0), (Seven, true, 0), (Seven, false, 1)] {
        let (mut game, standby) = promote_silent_standby(version);
        game.ledger.state.set_active_version(7);
        if commits {
            game.ledger.submit(EXECUTOR, game.ledger.create_commit(standby, Vec::new())).unwrap();
        }
        add_stranger(&mut game.ledger);
        let stranger = register_again(&mut game.ledger, STRANGER, game.first.lease);
        game.ledger.expire_lease(standby);
        assert_eq!(list_offers(&game.ledger, stranger), []);
        let (lease, offers) = game.register_holder();
        assert_eq!(offers.len(), expected, "{version:?}, {commits}");
        for offer in offers {
            assert_eq!(offer.term.unwrap().1, GroupEpoch(0));
            game.commit_recovery(lease, &offer).unwrap();
            assert_eq!(game.ledger.read_record("a").0.unwrap(), "2");
        }
    }
}

#[test]
fn recovery_passes_to_the_other_holder_after_a_decline_or_a_restart() {
    let (mut game, standby) = promote_silent_standby(BlockVersion::Seven);
    game.ledger.expire_lease(standby);
    let (lease, offers) = game.register_holder();
    let second_lease = register_again(&mut game.ledger, EXECUTOR, standby);
    assert_eq!(list_offers(&game.ledger, second_lease), []);
    let decline = |lease, offer: &RecoveryOffer| Body::DeclineRecoveries {
        lease,
        numbers: vec![offer.notice.number],
    };
    game.ledger.submit(EXECUTOR, decline(lease, &offers[0])).unwrap();
    let offers = list_offers(&game.ledger, second_lease);
    assert_eq!(offers[0].term.unwrap().1, GroupEpoch(2));
    game.ledger.submit(EXECUTOR, decline(second_lease, &offers[0])).unwrap();
    assert_eq!(game.get_continuation(), Continuation::Resumable);

    let (mut game, standby) = promote_silent_standby(BlockVersion::Seven);
    let Body::Register(registration) = create_register("second", 9) else { unreachable!() };
    let restart = Registration { predecessor: Some(standby), ..registration };
    game.ledger.submit(EXECUTOR, Body::Register(restart)).unwrap();
    let (lease, offers) = game.register_holder();
    game.commit_recovery(lease, &offers[0]).unwrap();
}

#[test]
fn standby_detaches_itself_from_version_7_on() {
    for version in [BlockVersion::Six, BlockVersion::Seven] {
        let (mut game, standby) = attach_standby(version);
        let GroupInfo { id: group, epoch, .. } =
            game.ledger.find_info(game.first.number).unwrap().group.unwrap();
        let changes = vec![GroupChange { group, epoch, action: GroupAction::Detach }];
        let lease = game.ledger.register_lease("third");
        let foreign = Body::Reconfigure { lease, changes: changes.clone() };
        assert_matches!(game.ledger.submit(EXECUTOR, foreign), Err(Error::Invalid(_)));
        let result = game.ledger.submit(EXECUTOR, Body::Reconfigure { lease: standby, changes });
        assert_eq!(result.is_ok(), version == BlockVersion::Seven);
    }
}

#[test]
fn recovery_with_two_holders_closes_at_its_timeout() {
    let (mut game, standby) = promote_silent_standby(BlockVersion::Seven);
    game.ledger.expire_lease(standby);
    game.ledger.advance_blocks(TIMEOUT_BLOCKS - 1);
    assert_eq!(game.get_continuation(), Continuation::Recoverable);
    game.ledger.advance_blocks(1);
    assert_eq!(game.get_continuation(), Continuation::Resumable);
}

#[test]
fn revoke_leaves_a_recovery_open_and_prevents_its_successor() {
    for version in [BlockVersion::Six, BlockVersion::Seven] {
        let mut game = Match::start_in_version(version, create_request());
        game.ledger.expire_lease(game.first.lease);
        let (lease, offers) = game.register_holder();
        let revoke = Body::Revoke(vec![game.first.number]);
        game.ledger.submit_batch(OWNER, revoke.clone()).unwrap();
        if version == BlockVersion::Six {
            assert_eq!(game.get_continuation(), Continuation::Resumable);
            continue;
        }
        game.ledger.submit_batch(OWNER, revoke).unwrap();
        game.commit_recovery(lease, &offers[0]).unwrap();
        let expected = (false, EndReason::Revoked, Continuation::Resumable);
        assert_eq!(game.ledger.get_end(offers[0].notice.number), expected);
        game.ledger.assert_record("a", "2", None);
        game.ledger.submit_batch(OWNER, Body::Close(vec![game.first.number])).unwrap();
        let outcome = Outcome::Abandoned(AbandonCause::Closed);
        game.ledger.assert_only_outcome(offers[0].notice.number, outcome);
    }
}

#[test]
fn revert_is_final_after_a_reclaim_or_a_withdrawn_permission() {
    let first = Match::start(create_request()).first;
    let withdrawal = [PrincipalChange::Withdraw(Permission::Write(String::new()))];
    for body in [Body::Revoke(vec![first.number]), create_administer("owner", &withdrawal)] {
        let mut game = Match::start(create_request());
        game.ledger.submit(ADMINISTRATOR, body.clone()).unwrap();
        while game.ledger.state.is_active(first.number) {
            game.ledger.advance_blocks(1);
        }
        assert_ne!(game.get_continuation(), Continuation::Recoverable, "{body:?}");
    }
}
