//! What a long call means for the programs of other owners, and for standbys.

use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;
use crate::programs::*;
use crate::standby::{PRIMARY, STANDBY, start_match};

/// An endless call uses `MAX_FUEL`, which counts as this long.
const LONG_CALL: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_millis(25);
const STEP: Duration = Duration::from_millis(1);

/// Starts a match for each of `N` new owners, and returns their writers.
fn start_owners<const N: usize>() -> (Fixture, [Writer; N]) {
    let (mut fixture, module) = (Fixture::new(), assemble_counter());
    let writers = std::array::from_fn(|index| {
        let (key, name) = (create_key(10 + index as u8), format!("owner-{index}"));
        let changes = vec![
            PrincipalChange::AddKey(key.get_public_key()),
            PrincipalChange::Grant(Permission::Write(String::new())),
        ];
        fixture.submit(Body::Administer { principal: name.clone(), changes }).unwrap();
        let mut submit_body = |body| {
            let transaction = Transaction {
                chain_id: CHAIN_ID,
                signer: key.get_public_key(),
                valid_until_height: fixture.state.get_height() + 10,
                nonce: 0,
                body,
            };
            fixture.include_transaction(&transaction.sign(&key)).unwrap()
        };
        submit_body(Body::DeployProgram(module.clone().into()));
        let mut request = create_match(&name, &module, None);
        request.program.as_mut().unwrap().fuel_limit = limits::MAX_FUEL;
        let Effect::Delegated { assignment, .. } = submit_body(Body::Delegate(request)) else {
            panic!("expected Delegated")
        };
        fixture.run_blocks(2);
        let token = sign_token(&key, Access::Owner { lease: assignment.lease }, Height::MAX);
        fixture.open_channel(Open { token, ..create_open(assignment) }).unwrap().0
    });
    (fixture, writers)
}

/// Advances to the end of the call.
fn run_long_call(fixture: &mut Fixture, writer: &mut Writer) {
    assert!(matches!(call_program(fixture, writer, b'l'), Err(Error::ProgramTrapped(_))));
    fixture.advance_time(LONG_CALL + STEP);
}

fn is_refused(fixture: &mut Fixture, writer: &mut Writer) -> bool {
    match call_program(fixture, writer, 0) {
        Ok(_) => false,
        Err(Error::Overloaded { .. }) => true,
        Err(error) => panic!("expected Overloaded, not {error:?}"),
    }
}

#[test]
fn applies_the_short_calls_of_another_owner_during_the_pause() {
    let (mut fixture, [mut busy, mut quiet]) = start_owners();
    for _ in 0..3 {
        run_long_call(&mut fixture, &mut busy);
        assert!(!is_refused(&mut fixture, &mut quiet));
        fixture.run_blocks(1);
    }
}

#[test]
fn stops_all_owners_after_two_consecutive_long_calls() {
    let (mut fixture, [mut first, mut second, mut quiet]) = start_owners();
    run_long_call(&mut fixture, &mut first);
    run_long_call(&mut fixture, &mut second);
    assert!(is_refused(&mut fixture, &mut quiet));
    fixture.advance_time(PAUSE);
    assert!(!is_refused(&mut fixture, &mut quiet));
}

/// The call exceeds its time limit of 2 s by an epoch.
#[test]
fn keeps_both_executors_of_a_group_while_one_sends_busy_notices() {
    for (executor, sends_notices) in
        [(PRIMARY, true), (STANDBY, true), (PRIMARY, false), (STANDBY, false)]
    {
        let (mut cluster, assignment, _) = start_match(2);
        let group = cluster.get_group(assignment);
        cluster.executors[executor].is_paused = true;
        for step in 1..=420 {
            cluster.run_step(step);
            if sends_notices && step % 20 == 0 {
                cluster.send_busy_notices(executor);
            }
        }
        cluster.executors[executor].is_paused = false;
        cluster.run_blocks(3);
        assert_eq!(cluster.get_group(assignment) == group, sends_notices, "executor {executor}");
    }
}
