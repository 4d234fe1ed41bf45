//! Every short interleaving of a handle's calls with the actions of others, against a model of the
//! ledger and the executor. Each call gets one result, which agrees with the ledger, and a refusal
//! means that the call had no effect.

use leasehold_client_core::{
    self as client, CallKind, CallResult, Event, HandleId, TransactionBuffer,
};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{ChannelId, CloseReason, ExecutorRequest, ExecutorResponse};
use leasehold_protocol::{
    Assignment, Body, Continuation, DelegationInfo, Effect, End, EndReason, Error, Outcome,
    Sequence,
};

use crate::fixture::{Fixture, Submission};
use crate::steps::*;

const STEP_COUNT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Revoke,
    Resume,
    /// A read, and a transaction that the executor rejects.
    Read,
    /// The oldest pending revoke or resume times out.
    Timeout,
    Detach,
    Fence,
    Revert,
    ForeignResume,
    Block,
}

#[derive(Debug)]
struct Call {
    step: Step,
    has_effect: bool,
    has_timed_out: bool,
    result: Option<Result<(), &'static str>>,
}

struct Model {
    fixture: Fixture,
    handle: HandleId,
    steps: Vec<Step>,
    resumes_automatically: bool,
    calls: Vec<Call>,
    /// Each has the indexes of the calls that it was sent for.
    submissions: Vec<(Submission, Vec<usize>)>,
    channel: Option<ChannelId>,
    is_fenced: bool,
}

impl Drop for Model {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let Self { steps, resumes_automatically, calls, .. } = self;
            eprintln!("{steps:?}, resumes_automatically = {resumes_automatically}: {calls:?}");
        }
    }
}

impl Model {
    fn new(resumes_automatically: bool) -> Self {
        let (mut fixture, handles) = open_handles(1, 0, false);
        let handle = handles[0];
        fixture.core.set_auto_resume(fixture.now, handle, resumes_automatically);
        let (steps, calls, submissions, is_fenced) = Default::default();
        Self {
            fixture,
            handle,
            steps,
            resumes_automatically,
            calls,
            submissions,
            channel: Some(0),
            is_fenced,
        }
    }

    fn get_latest(&mut self) -> &mut DelegationInfo {
        self.fixture.delegations.values_mut().next_back().unwrap()
    }

    fn run_step(&mut self, step: Step) {
        self.steps.push(step);
        if let Step::Revoke | Step::Resume | Step::Read = step {
            self.calls.push(Call { step, has_effect: false, has_timed_out: false, result: None });
        }
        let (core, now) = (&mut self.fixture.core, self.fixture.now);
        match step {
            Step::Revoke => core.request_revoke(now, self.handle),
            Step::Resume => core.request_resume(now, self.handle),
            Step::Read => {
                let submitted =
                    core.submit_transaction(self.handle, &TransactionBuffer::new(), None);
                if let Err(error) = submitted.and_then(|_| core.request_read(self.handle)) {
                    self.record_result(step, Err(error));
                }
            }
            Step::Timeout => {
                let is_pending =
                    |call: &&mut Call| call.step != Step::Read && call.result.is_none();
                if let Some(call) = self.calls.iter_mut().find(is_pending) {
                    (call.result, call.has_timed_out) = (Some(Err("outcome_unknown")), true);
                    let kind =
                        if call.step == Step::Revoke { CallKind::Revoke } else { CallKind::Resume };
                    core.cancel_call(now, self.handle, kind, 0);
                }
            }
            Step::Detach => core.detach_handle(now, self.handle),
            Step::Fence => {
                self.is_fenced = true;
                self.close_channel(CloseReason::Error(Error::Displaced));
            }
            Step::Revert => self.end_delegation(EndReason::LeaseExpired),
            Step::ForeignResume => _ = self.resume_delegation(),
            Step::Block => self.run_block(),
        }
        self.check_outputs();
    }

    fn close_channel(&mut self, reason: CloseReason) {
        if let Some(channel) = self.channel.take() {
            self.fixture
                .send_from_executor(ExecutorResponse::Closed { channel, reason: Box::new(reason) });
        }
    }

    fn end_delegation(&mut self, reason: EndReason) {
        let (height, is_reverted) = (self.fixture.get_height(), reason == EndReason::LeaseExpired);
        let end = End { height, is_reverted, reason, continuation: Continuation::Resumable };
        let end = self.get_latest().end.get_or_insert(end).clone();
        self.close_channel(CloseReason::Ended(end));
    }

    /// Returns `None` if the latest delegation is active.
    fn resume_delegation(&mut self) -> Option<Assignment> {
        self.get_latest().end.as_ref()?;
        let number = self.get_latest().assignment.number.0;
        let successor = create_delegation(&mut self.fixture, number + 1, 1);
        let end = self.fixture.delegations.get_mut(&number)?.end.as_mut()?;
        end.continuation = Continuation::Successor(successor);
        Some(successor)
    }

    fn run_block(&mut self) {
        self.fixture.advance_time(BLOCK_TIME);
        self.check_outputs();
        if self.get_latest().revoke_height.is_some() {
            self.end_delegation(EndReason::Revoked);
            self.check_outputs();
        }
        for (submission, call_indexes) in std::mem::take(&mut self.submissions) {
            let previous = self.fixture.delegations.clone();
            let effect = self.execute_body(&submission.signed.transaction.body);
            for index in call_indexes {
                self.calls[index].has_effect |= previous != self.fixture.delegations;
            }
            send_receipt(&mut self.fixture, &submission, effect);
            self.check_outputs();
        }
    }

    fn execute_body(&mut self, body: &Body) -> Effect {
        let (Body::Revoke(delegations) | Body::Resume { delegations, .. }) = body else {
            panic!("unexpected transaction {body:?}");
        };
        let (number, height) = (delegations[0], self.fixture.get_height());
        let info = self.fixture.delegations.get_mut(&number.0).unwrap();
        match (body, info.end.as_ref().map(|end| &end.continuation)) {
            (Body::Revoke(_), None) => {
                info.revoke_height.get_or_insert(height);
                Effect::Batch { failures: Vec::new() }
            }
            (Body::Revoke(_), _) => {
                Effect::Batch { failures: vec![(number, Error::StaleDelegation(number))] }
            }
            (_, Some(&Continuation::Successor(successor))) => Effect::Resumed(vec![Ok(successor)]),
            _ => Effect::Resumed(vec![Ok(self.resume_delegation().unwrap())]),
        }
    }

    /// Returns false if the executor had no request.
    fn answer_executor_requests(&mut self) -> bool {
        let (latest, is_fenced) = (self.get_latest().clone(), self.is_fenced);
        let open_channel = &mut self.channel;
        let close =
            |channel, reason| ExecutorResponse::Closed { channel, reason: Box::new(reason) };
        let responses = self.fixture.take_executor_requests(|request| match request {
            ExecutorRequest::Open(open)
                if latest.end.is_some() || open.assignment != latest.assignment =>
            {
                let error = Error::StaleDelegation(open.assignment.number);
                Some(close(open.channel, CloseReason::Error(error)))
            }
            ExecutorRequest::Open(open) if is_fenced && open.writer.is_some() => {
                Some(close(open.channel, CloseReason::Error(Error::Displaced)))
            }
            ExecutorRequest::Open(open) => {
                let opened = Box::new(create_opened(&open, Sequence(0), 0));
                Some(ExecutorResponse::Opened {
                    channel: *open_channel.insert(open.channel),
                    opened,
                })
            }
            ExecutorRequest::Read { channel } if *open_channel == Some(channel) => {
                Some(ExecutorResponse::Snapshot {
                    channel,
                    snapshot: Box::new(create_snapshot(Sequence(0), 0)),
                })
            }
            ExecutorRequest::Apply { channel, number, .. } if *open_channel == Some(channel) => {
                let error = Box::new(Error::Invalid(String::new()));
                Some(ExecutorResponse::Rejected { channel, number, error })
            }
            ExecutorRequest::Close { channel } | ExecutorRequest::Release { channel } => {
                open_channel
                    .take_if(|it| *it == channel)
                    .map(|_| close(channel, CloseReason::Requested))
            }
            _ => None,
        });
        responses.iter().for_each(|response| self.fixture.send_from_executor(response.clone()));
        !responses.is_empty()
    }

    /// The ledger has not changed since the last call.
    fn check_outputs(&mut self) {
        while self.answer_executor_requests() {}
        for submission in std::mem::take(&mut self.fixture.submissions) {
            let is_revoke = matches!(submission.signed.transaction.body, Body::Revoke(_));
            let step = if is_revoke { Step::Revoke } else { Step::Resume };
            let is_pending = |&index: &usize| {
                self.calls[index].step == step && self.calls[index].result.is_none()
            };
            let call_indexes = Vec::from_iter((0..self.calls.len()).filter(is_pending));
            let is_automatic = !is_revoke && self.resumes_automatically;
            assert!(is_automatic || !call_indexes.is_empty(), "{step:?} is sent without a call");
            self.submissions.push((submission, call_indexes));
        }
        while let Some((_, result)) = self.fixture.core.poll_call_result() {
            match result {
                CallResult::MessageSent(_) => unreachable!("the test sends no message"),
                CallResult::ReadFailed(error) => self.record_result(Step::Read, Err(error)),
                CallResult::TokenRenewed(_) => unreachable!("no step renews a token"),
                CallResult::Revoked(result) => self.record_result(Step::Revoke, result.map(drop)),
                CallResult::Resumed(result) => self.record_result(Step::Resume, result.map(drop)),
            }
        }
        for (_, event) in Vec::from_iter(self.fixture.core.drain_events()) {
            match event {
                Event::Snapshot(_) => self.record_result(Step::Read, Ok(())),
                Event::Rejected { error, .. } => self.check_error(&error),
                Event::Closed(reason) => {
                    for call in self.calls.iter_mut().filter(|call| call.step == Step::Read) {
                        call.result = call.result.or(Some(Err(reason.get_code())));
                    }
                }
                _ => {}
            }
        }
    }

    fn check_error(&mut self, error: &client::Error) {
        let is_active = self.get_latest().end.is_none();
        assert!(!(is_active && matches!(error, client::Error::Ended(_))), "a successor is active");
    }

    fn record_result(&mut self, step: Step, result: client::Result<()>) {
        let DelegationInfo { end, revoke_height, .. } = self.get_latest().clone();
        match (step, &result) {
            (Step::Revoke, Ok(())) => assert!(end.is_some(), "the records are still locked"),
            (Step::Resume, Ok(())) => assert_eq!((end, revoke_height), (None, None)),
            (_, Err(error)) => self.check_error(error),
            _ => {}
        }
        let call = self.calls.iter_mut().find(|call| call.step == step && call.result.is_none());
        call.expect("a call has one result").result = Some(result.map_err(|it| it.get_code()));
    }

    fn check_results(&self) {
        let is_closed = self.is_fenced || self.steps.contains(&Step::Detach);
        for (index, call) in self.calls.iter().enumerate() {
            let Err(code) = call.result.expect("each call has a result") else { continue };
            assert!(code == "outcome_unknown" || !call.has_effect, "a refused call took effect");
            let is_cancelled = call.step == Step::Resume
                && self.calls[index..].iter().any(|later| later.step == Step::Revoke);
            assert!(
                is_closed || is_cancelled || call.has_timed_out || call.step == Step::Read,
                "a valid call failed"
            );
        }
    }
}

#[test]
fn gives_each_call_one_result_that_agrees_with_the_ledger() {
    use Step::*;
    let steps = [Revoke, Resume, Read, Timeout, Detach, Fence, Revert, ForeignResume, Block];
    for resumes_automatically in [false, true] {
        for index in 0..steps.len().pow(STEP_COUNT) {
            let mut model = Model::new(resumes_automatically);
            for position in 0..STEP_COUNT {
                model.run_step(steps[index / steps.len().pow(position) % steps.len()]);
            }
            (0..10).for_each(|_| model.run_step(Block));
            model.check_results();
        }
    }
}

#[test]
fn starts_one_successor_for_a_program_that_fails_before_each_snapshot() {
    let mut model = Model::new(false);
    let fail_program = |model: &mut Model| {
        model.get_latest().program_error = Some("unreachable".to_owned());
        model.end_delegation(EndReason::ProgramFailed);
    };
    fail_program(&mut model);
    model.run_step(Step::Resume);
    for _ in 0..5 {
        for (submission, _) in std::mem::take(&mut model.submissions) {
            let effect = model.execute_body(&submission.signed.transaction.body);
            fail_program(&mut model);
            send_receipt(&mut model.fixture, &submission, effect);
        }
        model.fixture.advance_time(3 * BLOCK_TIME);
        model.check_outputs();
    }
    assert_eq!(model.fixture.delegations.len(), 2);
    assert_eq!(model.calls[0].result, Some(Err("outcome_unknown")));
}

/// The drivers match results with calls by their order.
#[test]
fn gives_no_result_to_a_call_after_a_detach_before_that_of_an_earlier_call() {
    for start_call in [client::Core::request_resume, client::Core::request_revoke] {
        let (mut fixture, handles) = open_handles(1, 1, false);
        start_call(&mut fixture.core, fixture.now, handles[0]);
        fixture.core.detach_handle(fixture.now, handles[0]);
        start_call(&mut fixture.core, fixture.now, handles[0]);
        assert!(fixture.core.poll_call_result().is_none());
        revert_delegations(&mut fixture, Continuation::Terminal(Outcome::TimedOut));
        fixture.advance_time(5 * BLOCK_TIME);
        assert_eq!(std::iter::from_fn(|| fixture.core.poll_call_result()).count(), 2);
    }
}
