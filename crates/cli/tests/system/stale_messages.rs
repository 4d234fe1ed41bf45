//! Messages that arrive after their delegation ended change nothing: P2.

use std::time::Instant;

use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold_client::{Committed, Transaction};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Assignment, Body, Checkpoint, Commit, DelegationNumber, DeltaEncoder, Effect, Error, LeaseId,
    Placement, RecordSet, Sequence, SignedTransaction, truncate_checksum,
};
use tokio::task::JoinHandle;

use crate::support::*;

type Payout = JoinHandle<leasehold_client::Result<Committed>>;
const KEYS: [&str; 2] = ["pool", "winner"];

/// Finishes a match with a payout of 20. The ledger commits it, and the executor is not told.
async fn finish_unacknowledged(system: &System) -> Result<(Interceptor, Assignment, Payout)> {
    let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
    let game =
        (system.client.delegate("first").keys(KEYS).placement(require_executor(EXECUTORS[0])))
            .transaction(Transaction::new().add("pool", 20))
            .await?;
    interceptor.set_policy(Policy::AwaitFinalCheckpoint);
    let payout = tokio::spawn(game.finish(Transaction::new().transfer("pool", "winner", 20)));
    let (info, end) = system.wait_for_end(game.get_number()).await?;
    assert!(!end.is_reverted);
    Ok((interceptor, info.assignment, payout))
}

async fn assert_balances(system: &System, expected: [u64; 2]) -> Result<()> {
    let records = system.client.read(KEYS).await?;
    assert_eq!(KEYS.map(|key| records.get_integer(key).unwrap()), expected);
    Ok(())
}

async fn assert_open_refused(system: &System, assignment: Assignment) -> Result<()> {
    let refusal = RawChannel::open(system, EXECUTORS[0], assignment, Some(1)).await.err().unwrap();
    let code = refusal.downcast::<Error>()?.get_code();
    assert!(["stale_delegation", "lease_ended"].contains(&code), "{code}");
    Ok(())
}

/// A restarted executor learns of its new lease later than the ledger shows it.
async fn wait_for_executor_lease(system: &System, assignment: Assignment) -> Result<()> {
    let no_lease = Error::Unavailable("the executor has no lease".to_owned());
    wait_until("the executor's lease", async || {
        let result = RawChannel::open(system, EXECUTORS[0], assignment, Some(1)).await;
        let refusal = result.err().expect("the executor opened a reverted delegation");
        Ok((refusal.downcast_ref() != Some(&no_lease)).then_some(()))
    })
    .await
}

#[test]
fn pays_once_when_a_final_checkpoint_is_delivered_again() {
    run_system(keep_defaults, async |system| {
        let (interceptor, first, payout) = finish_unacknowledged(system).await?;
        system.client.write(Transaction::new().add("pool", 50)).await?;
        let second = system
            .client
            .delegate("second")
            .keys(KEYS)
            .placement(require_executor(EXECUTORS[1]))
            .await?;

        // The retry has the same bytes, or the same checkpoint in a new transaction.
        let original = interceptor.list_commits().remove(0);
        let renewed = system.sign_body("executor", original.transaction.body.clone()).await?;
        let mut connection = system.follow_lease("executor", first.lease).await?;
        for transaction in [original.encoding, renewed.encoding] {
            let request = LedgerRequest::Commit { id: 1, transaction, is_renewal: false };
            drop(connection.send_request(&request).await);
        }
        interceptor.set_policy(Policy::Forward);

        assert_eq!(payout.await??.delegation, first.number);
        system.wait_for_blocks(3).await?;
        assert_balances(system, [50, 20]).await?;
        second.finish(Transaction::new().transfer("pool", "winner", 1)).await?;
        assert_balances(system, [49, 21]).await
    });
}

/// Delegates the records to the same executor again, while it has not seen their hand-back.
fn check_missed_ownership_change(restarts: bool) {
    run_system(keep_defaults, async |system| {
        let (interceptor, first, payout) = finish_unacknowledged(system).await?;
        let second =
            (system.client.delegate("second").keys(KEYS).placement(require_executor(EXECUTORS[0])))
                .transaction(Transaction::new().add("pool", 5))
                .detached()
                .await?;
        let (lease, fault_time) = (system.find_lease(EXECUTORS[0]).await?, Instant::now());
        if restarts {
            system.kill_node(EXECUTORS[0])?;
            system.restart_node(EXECUTORS[0])?;
        }
        interceptor.set_policy(Policy::Forward);
        assert_eq!(payout.await??.delegation, first.number);
        if restarts {
            system.wait_for_new_lease(EXECUTORS[0], &lease).await?;
            wait_for_executor_lease(system, second.assignment).await?;
            assert_open_refused(system, second.assignment).await?;
            assert!(system.wait_for_end(second.assignment.number).await?.1.is_reverted);
            assert!(fault_time.elapsed() <= WRITABLE_DEADLINE);
        }

        let game = system.client.attach("second").auto_resume(true).await?;
        assert_eq!(game.get_number() != second.assignment.number, restarts);
        assert_eq!(KEYS.map(|key| game.get_snapshot().get_integer(key)), [Some(5), Some(20)]);
        assert_open_refused(system, first).await?;
        game.finish(Transaction::new().transfer("pool", "winner", 5)).await?;
        assert_balances(system, [0, 25]).await
    });
}

#[test]
fn serves_a_new_delegation_of_the_same_records_after_it_reconnects() {
    check_missed_ownership_change(false);
}

#[test]
fn reverts_a_new_delegation_of_the_same_records_after_it_restarts() {
    check_missed_ownership_change(true);
}

#[test]
fn accepts_nothing_from_a_paused_executor_after_its_revert() {
    run_system(keep_defaults, async |system| {
        let interceptor = Interceptor::install(system, EXECUTORS[0]).await?;
        let lease = system.find_lease(EXECUTORS[0]).await?;
        let delegate = |key: &'static str| {
            (system.client.delegate(key).keys([key]).placement(require_executor(EXECUTORS[0])))
                .transaction(Transaction::new().put(key, "kept"))
        };
        let keys = ["written", "delegated", "unchanged"];
        let games = try_join_all(keys.map(|key| delegate(key).into_future())).await?;
        let assignment = games[2].get_placement().assignment;
        let mut channel = RawChannel::open(system, EXECUTORS[0], assignment, Some(1)).await?;

        interceptor.set_policy(Policy::DropCommits);
        let updates = std::iter::zip(&games, keys)
            .map(|(game, key)| game.apply(Transaction::new().put(key, "lost")));
        let updates = try_join_all(updates).await?;
        games.iter().for_each(|game| game.request_checkpoint());
        let has_checkpoints = |signed: &SignedTransaction| signed.get_footprint().delegations > 0;
        wait_until("a commit", async || {
            Ok(interceptor.list_commits().into_iter().find(has_checkpoints))
        })
        .await?;
        system.pause_node(EXECUTORS[0])?;
        let pause_time = Instant::now();
        // This grant waits in the executor's socket, unless placement already skips the late lease.
        drop(delegate("unread").detached().await);

        system.confirm_writable("unread", pause_time).await?;
        system.wait_for_end(assignment.number).await?;
        system.client.write(Transaction::new().put("written", "direct")).await?;
        let other = system.client.delegate("other").keys(["delegated"]).await?;
        channel.send_put(1, b"zombie").await?;
        interceptor.set_policy(Policy::Forward);
        system.resume_node(EXECUTORS[0])?;

        let refusal = channel.receive_applied().await.expect_err("a zombie applied a transaction");
        assert!(matches!(refusal.downcast()?, Error::Suspended | Error::LeaseEnded(_)));
        let mut connection = system.connect_to_leader().await?;
        for commit in interceptor.list_commits() {
            let renewed = system.sign_body("executor", commit.transaction.body).await?;
            send_refused_commit(&mut connection, commit.encoding).await?;
            assert_eq!(
                send_refused_commit(&mut connection, renewed.encoding).await?,
                Error::LeaseEnded(lease.id)
            );
        }
        for (update, key) in updates.into_iter().zip(keys) {
            let Err(leasehold_client::Error::RolledBack(rollback)) = update.committed().await
            else {
                panic!("{key}")
            };
            assert_eq!(rollback.state.get_value(key), Some(&b"kept"[..]));
        }
        system.wait_for_new_lease(EXECUTORS[0], &lease).await?;
        assert!(system.client.list_leases().await?.iter().all(|other| other.id != lease.id));
        other.finish(Transaction::new()).await?;
        let records = system.client.read(keys).await?;
        assert_eq!(
            keys.map(|key| records.get_value(key).unwrap()),
            [&b"direct"[..], b"kept", b"kept"]
        );
        Ok(())
    });
}

/// Registers a lease that no process renews, and returns the placement that selects it.
async fn register_lease(system: &System) -> Result<(LeaseId, Placement)> {
    let executor = "scripted".to_owned();
    let address = system.get_node(EXECUTORS[0]).address.clone();
    let body = Body::Register(leasehold_protocol::Registration {
        public_address: None,
        executor: executor.clone(),
        address,
        capacity: 10_000,
        capacity_bytes: u64::MAX,
        predecessor: None,
        region: None,
        zone: None,
        utilization_percent: 0,
        versions: leasehold_protocol::VersionRange::SUPPORTED,
        first_lease: None,
        is_draining: false,
    });
    let Effect::Registered { lease, .. } =
        system.create_client("executor")?.submit(body).await?.effect
    else {
        panic!("a registration has another effect");
    };
    Ok((lease, Placement { executor: Some(executor), is_required: true, ..Placement::default() }))
}

/// Returns a commit that sets the one absent record of each delegation to `value`.
async fn sign_commit(
    system: &System,
    lease: LeaseId,
    numbers: &[DelegationNumber],
    value: &str,
) -> Result<SignedTransaction> {
    let (base, records) =
        (RecordSet::from_iter([None::<&str>]), RecordSet::from_iter([Some(value)]));
    let mut delta = Vec::new();
    DeltaEncoder::default().encode_delta(&base, &records, &mut delta);
    let checkpoints = numbers.iter().map(|&delegation| Checkpoint {
        delegation,
        base_sequence: Sequence(0),
        transaction_count: 1,
        last_tick: 0,
        program_status: None,
        slots: Vec::new(),
        model: None,
        checksum: truncate_checksum(records.compute_checksum()),
        ending: None,
        delta: delta.clone().into(),
        key_changes: None,
    });
    let reference_height = system.client.get_height().await?;
    let commit = Commit {
        lease,
        reference_height,
        is_draining: false,
        intake_limit: 0,
        commit_lag_ms: 0,
        confirms_allowances: false,
        checkpoints: checkpoints.collect(),
        utilization_percent: 0,
    };
    system.sign_body("executor", Body::Commit(commit)).await
}

/// Renews `lease` in every block, until the task is aborted.
async fn renew_lease(system: &System, lease: LeaseId) -> Result<()> {
    let mut connection = system.follow_lease("executor", lease).await?;
    loop {
        let transaction = sign_commit(system, lease, &[], "").await?.encoding;
        connection
            .send_request(&LedgerRequest::Commit { id: 1, transaction, is_renewal: true })
            .await?;
        while !matches!(connection.receive_response().await?, LedgerResponse::FeedBlock { .. }) {}
    }
}

#[test]
fn charges_nothing_for_the_commits_of_5000_reverted_delegations() {
    run_system(keep_defaults, async |system| {
        let (lease, placement) = register_lease(system).await?;
        let delegate = async |index: usize| {
            let key = format!("zombie/{index}");
            let builder = system.client.delegate(&key).keys([&key]).placement(placement.clone());
            builder.detached().await.map(|info| info.assignment.number)
        };
        let mut numbers = tokio::select! {
            numbers = try_join_all((0..5001).map(delegate)) => numbers?,
            result = renew_lease(system, lease) => return result,
        };
        // The control: such a commit takes effect while its lease is live.
        let control = numbers.pop().unwrap();
        let transaction = sign_commit(system, lease, &[control], "on time").await?.encoding;
        let mut connection = system.follow_lease("executor", lease).await?;
        connection
            .send_request(&LedgerRequest::Commit { id: 1, transaction, is_renewal: true })
            .await?;
        let commits = try_join_all(
            numbers.chunks(500).map(|chunk| sign_commit(system, lease, chunk, "late")),
        )
        .await?;

        let (control, end) = system.wait_for_end(control).await?;
        assert_eq!(control.committed_sequence, 1);
        let mut connection = system.connect_to_leader().await?;
        for commit in &commits {
            assert_eq!(
                send_refused_commit(&mut connection, commit.encoding.clone()).await?,
                Error::LeaseEnded(lease)
            );
        }
        let height = system.wait_for_blocks(3).await?;
        assert!(commits.iter().all(|commit| commit.transaction.valid_until_height > height));
        for block in system.fetch_blocks(end.height + 1..=height)? {
            assert!(
                block.transactions.iter().all(|transaction| transaction.delegations == 0),
                "{block:?}"
            );
            assert!(
                block.write_count <= EXECUTORS.len() as u32,
                "more than the renewals: {block:?}"
            );
        }
        let page = system.client.list_records("zombie/", None, 1000).await?;
        assert!(page.records.keys.iter().eq(["zombie/5000"]));
        Ok(())
    });
}

#[test]
fn refuses_a_live_leases_checkpoint_with_a_stale_or_foreign_number() {
    run_system(keep_defaults, async |system| {
        let (lease, placement) = register_lease(system).await?;
        let delegate = async |name: &str, key: &str, placement: Placement| {
            let builder = system.client.delegate(name).keys([key]).placement(placement);
            anyhow::Ok(builder.detached().await?.assignment.number)
        };
        let test = async {
            let stale = delegate("stale", "item", placement.clone()).await?;
            let foreign = delegate("foreign", "other", require_executor(EXECUTORS[0])).await?;
            system.client.revoke(stale).await?;
            assert!(system.wait_for_end(stale).await?.1.is_reverted);
            let current = delegate("current", "item", placement.clone()).await?;

            let mut connection = system.follow_lease("executor", lease).await?;
            for (numbers, value) in [(vec![stale, foreign], "stale"), (vec![current], "current")] {
                let records = system.client.read(["item", "other"]).await?;
                assert!(records.iter().all(|record| record.value.is_none()), "{records:?}");
                let transaction = sign_commit(system, lease, &numbers, value).await?.encoding;
                drop(
                    connection
                        .send_request(&LedgerRequest::Commit {
                            id: 1,
                            transaction,
                            is_renewal: false,
                        })
                        .await,
                );
                system.wait_for_blocks(4).await?;
            }
            assert_eq!(
                system.client.read(["item"]).await?.get_value("item"),
                Some(&b"current"[..])
            );
            Ok(())
        };
        tokio::select! {
            result = test => result,
            result = renew_lease(system, lease) => result,
        }
    });
}
