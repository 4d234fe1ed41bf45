//! Delivers a handle's events to its futures and to its event stream.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use leasehold_client_core::{CallKind, HandleId};
use leasehold_protocol::{DelegationNumber, Sequence};
use slotmap::SlotMap;
use tokio::sync::oneshot::{self, Receiver, Sender};

use super::unread_states::UnreadStates;
use crate::{Committed, Error, Event, Result, Rollback, State, TaggedEvent, TransactionNumber};

/// Beyond this many unread events, a stream's handles refuse transactions, and drop updates and messages.
const STREAM_CAPACITY: usize = 1 << 20;
/// Those are also dropped beyond this many unread bytes of them.
const MAX_UPDATE_BYTES: usize = 64 * 1024 * 1024;

slotmap::new_key_type! {
    pub(crate) struct StreamId;
}

#[derive(Default)]
pub(super) struct Stream {
    events: VecDeque<TaggedEvent>,
    states: UnreadStates,
    waker: Option<Waker>,
    update_bytes: usize,
    pub is_full: bool,
}

impl Stream {
    pub fn poll_events<T>(
        &mut self,
        context: &mut Context<'_>,
        full_stream_count: &mut usize,
        take: impl FnOnce(&mut VecDeque<TaggedEvent>) -> Option<T>,
    ) -> Poll<T> {
        if self.states.remove_outdated(&mut self.events) {
            self.update_bytes = self.events.iter().map(|(_, event)| get_update_bytes(event)).sum();
        }
        let first = self.events.front().map(|(_, event)| event);
        let first_bytes = first.map_or(0, get_update_bytes);
        let has_first_state = first.is_some_and(UnreadStates::has_state);
        let Some(output) = take(&mut self.events) else {
            self.waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        // `take` removes the first event or all of them.
        self.update_bytes =
            if self.events.is_empty() { 0 } else { self.update_bytes - first_bytes };
        self.states.mark_read(has_first_state, self.events.is_empty());
        if self.is_full && self.events.len() < STREAM_CAPACITY {
            self.is_full = false;
            *full_stream_count -= 1;
        }
        Poll::Ready(output)
    }
}

fn get_update_bytes(event: &Event) -> usize {
    match event {
        Event::Update(update) => update.delta.len(),
        Event::Message { payload, .. } => payload.len(),
        _ => 0,
    }
}

/// The last element is the reply to a call.
type Acknowledgement = (DelegationNumber, Sequence, Option<Bytes>);

/// The receivers for one transaction's acknowledgement and outcome.
pub(crate) struct Ticket {
    pub number: TransactionNumber,
    pub applied: Receiver<Result<Acknowledgement>>,
    pub outcome: Receiver<Result<Committed>>,
}

struct TicketSenders {
    applied: Option<Sender<Result<Acknowledgement>>>,
    reply: Option<Bytes>,
    outcome: Sender<Result<Committed>>,
}

#[derive(Default)]
pub(super) struct Futures {
    open: Option<Sender<Result<Arc<State>>>>,
    /// In increasing order.
    tickets: VecDeque<(TransactionNumber, Box<TicketSenders>)>,
    pub reads: VecDeque<Sender<Result<Arc<State>>>>,
    pub revokes: VecDeque<Sender<Result<bool>>>,
    pub resumes: VecDeque<Sender<Result<Arc<State>>>>,
    pub renewal: Option<Sender<Result<()>>>,
    pub messages: VecDeque<Sender<Result<()>>>,
    pub closures: Vec<Sender<Result<Infallible>>>,
}

/// Small, because every event looks it up. A handle that uses only its stream has no `futures`.
#[derive(Default)]
pub(super) struct Waiters {
    stream: Option<(StreamId, u64)>,
    futures: Option<Box<Futures>>,
    /// The index of the last `RolledBack` among the stream's events that have a state.
    rollback_index: u64,
    is_dropping_updates: bool,
    pub is_relayed: bool,
    /// The delegation has ended, and no relay serves the handle. A `Snapshot` then answers no read.
    has_ended: bool,
}

impl Waiters {
    pub fn new(stream: Option<(StreamId, u64)>, open: Sender<Result<Arc<State>>>) -> Self {
        let futures = Futures { open: Some(open), ..Futures::default() };
        Self { stream, futures: Some(Box::new(futures)), ..Self::default() }
    }

    /// Keeps the stream from delivering the states that precede `rollback`, which is the last one.
    pub fn discard_outdated_states(
        &self,
        id: HandleId,
        rollback: &Arc<Rollback>,
        streams: &mut SlotMap<StreamId, Stream>,
    ) {
        if let Some(stream) = self.stream.and_then(|(id, _)| streams.get_mut(id)) {
            stream.states.add_acknowledgement(id, self.rollback_index, rollback);
        }
    }

    pub fn get_futures(&mut self) -> &mut Futures {
        self.futures.get_or_insert_default()
    }

    /// Removes a revoke or a resume whose receiver was dropped, and returns its index.
    pub fn remove_abandoned_call(&mut self) -> Option<(CallKind, usize)> {
        let Futures { revokes, resumes, .. } = self.futures.as_deref_mut()?;
        // The resumes come first, because one that waits for a cancelled revoke starts at once.
        let resume = remove_closed_sender(resumes).map(|index| (CallKind::Resume, index));
        resume.or_else(|| Some((CallKind::Revoke, remove_closed_sender(revokes)?)))
    }

    pub fn has_full_stream(&self, streams: &SlotMap<StreamId, Stream>) -> bool {
        self.stream.and_then(|(id, _)| streams.get(id)).is_some_and(|stream| stream.is_full)
    }

    pub fn create_ticket(&mut self, number: TransactionNumber) -> Ticket {
        let ((applied_sender, applied), (outcome_sender, outcome)) =
            (oneshot::channel(), oneshot::channel());
        let senders =
            TicketSenders { applied: Some(applied_sender), reply: None, outcome: outcome_sender };
        self.get_futures().tickets.push_back((number, Box::new(senders)));
        Ticket { number, applied, outcome }
    }

    #[inline]
    pub fn deliver_event(
        &mut self,
        id: HandleId,
        mut event: Event,
        streams: &mut SlotMap<StreamId, Stream>,
        full_stream_count: &mut usize,
    ) {
        match event {
            Event::Ended(_) => self.has_ended = !self.is_relayed,
            Event::Started(_) | Event::Opened(_) => self.has_ended = false,
            _ => {}
        }
        let is_final_state = self.has_ended && matches!(event, Event::Snapshot(_));
        if let Some(futures) = self.futures.as_mut().filter(|_| !is_final_state) {
            if futures.open.is_some() && matches!(event, Event::Opened(_)) {
                // No other future can exist before the handle has opened.
                futures.resolve(&event);
                self.futures = None;
            } else {
                futures.resolve(&event);
            }
        }
        let Some((stream, tag)) =
            self.stream.and_then(|(id, tag)| Some((streams.get_mut(id)?, tag)))
        else {
            return;
        };
        if matches!(event, Event::Opened(_) | Event::Snapshot(_) | Event::RolledBack { .. }) {
            // The subscriber is current again, so it must be told of the next dropped update.
            self.is_dropping_updates = false;
        }
        let is_dropping = stream.is_full || stream.update_bytes > MAX_UPDATE_BYTES;
        if let Event::Message { payload, .. } = &event {
            if is_dropping {
                return;
            }
            stream.update_bytes += payload.len();
        } else if let Event::Update(update) = &event {
            match (std::mem::replace(&mut self.is_dropping_updates, is_dropping), is_dropping) {
                (true, true) => return,
                (false, true) => event = Event::UpdatesDropped,
                (_, false) => stream.update_bytes += update.delta.len(),
            }
        }
        if UnreadStates::has_state(&event) {
            let index = stream.states.add_event(id);
            if let Event::RolledBack { .. } = event {
                self.rollback_index = index;
            }
        }
        stream.events.push_back((tag, event));
        if stream.events.len() == STREAM_CAPACITY && !std::mem::replace(&mut stream.is_full, true) {
            *full_stream_count += 1;
        }
        if let Some(waker) = stream.waker.take() {
            waker.wake();
        }
    }
}

impl Futures {
    fn resolve(&mut self, event: &Event) {
        match event {
            &Event::Applied { first, count, delegation, last_sequence, is_sequence_exact } => {
                let last = first + u64::from(count) - 1;
                for (number, senders) in self.tickets.range_mut(self.find_tickets(first..=last)) {
                    let sequence =
                        last_sequence - if is_sequence_exact { last - *number } else { 0 };
                    send_result(
                        senders.applied.take(),
                        Ok((delegation, sequence, senders.reply.take())),
                    );
                }
            }
            Event::Replied { number, value } => {
                for (_, senders) in self.tickets.range_mut(self.find_tickets(*number..=*number)) {
                    senders.reply = Some(value.clone());
                }
            }
            &Event::Committed { through, checkpoint } => {
                self.resolve_tickets(0..=through, Ok(checkpoint))
            }
            Event::Rejected { number, error } => {
                self.resolve_tickets(*number..=*number, Err(*error.clone()))
            }
            Event::RolledBack { first, last, rollback } if first <= last => {
                self.resolve_tickets(*first..=*last, Err(Error::RolledBack(rollback.clone())));
            }
            Event::Opened(state) => send_result(self.open.take(), Ok(state.clone())),
            Event::Snapshot(state) => send_result(self.reads.pop_front(), Ok(state.clone())),
            Event::Closed(reason) => {
                let reason = &**reason;
                self.resolve_tickets(0..=u64::MAX, Err(reason.clone()));
                for sender in self.reads.drain(..).chain(self.open.take()) {
                    send_result(Some(sender), Err(reason.clone()));
                }
                self.closures
                    .drain(..)
                    .for_each(|sender| send_result(Some(sender), Err(reason.clone())));
            }
            _ => {}
        }
    }

    fn find_tickets(&self, numbers: RangeInclusive<TransactionNumber>) -> Range<usize> {
        let start = self.tickets.partition_point(|(number, _)| number < numbers.start());
        start..self.tickets.partition_point(|(number, _)| number <= numbers.end())
    }

    fn resolve_tickets(
        &mut self,
        numbers: RangeInclusive<TransactionNumber>,
        outcome: Result<Committed>,
    ) {
        for (_, senders) in self.tickets.drain(self.find_tickets(numbers)) {
            if let Err(error) = &outcome {
                send_result(senders.applied, Err(error.clone()));
            }
            send_result(Some(senders.outcome), outcome.clone());
        }
    }
}

fn remove_closed_sender<T>(senders: &mut VecDeque<Sender<T>>) -> Option<usize> {
    let index = senders.iter().position(Sender::is_closed)?;
    senders.remove(index).map(|_| index)
}

/// A receiver that was dropped is no error: its caller lost interest.
pub(super) fn send_result<T>(sender: Option<Sender<T>>, result: T) {
    if let Some(sender) = sender {
        drop(sender.send(result));
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::KeyList;

    use super::*;
    use crate::Update;

    fn create_update() -> Event {
        Event::Update(Update {
            sequence: Sequence(1),
            writer: None,
            tick: None,
            addition: None,
            original_keys: KeyList::default(),
            delta: Bytes::from_static(b"delta"),
        })
    }

    fn create_state(sequence: u64) -> State {
        State {
            delegation: DelegationNumber(1),
            sequence: Sequence(sequence),
            is_committed: false,
            keys: KeyList::default(),
            key_table: Default::default(),
            values: Default::default(),
            versions: Vec::new(),
        }
    }

    /// Reads the stream's events one at a time.
    fn describe_events(stream: &mut Stream) -> Vec<String> {
        let (context, mut names) = (&mut Context::from_waker(Waker::noop()), Vec::new());
        while let Poll::Ready((_, event)) = stream.poll_events(context, &mut 0, VecDeque::pop_front)
        {
            names.push(match event {
                Event::Opened(state) => format!("opened {}", state.sequence),
                Event::RolledBack { rollback, .. } => {
                    format!("rolled_back {}", rollback.state.sequence)
                }
                Event::Update(_) => "update".to_owned(),
                event => format!("{event:?}"),
            });
        }
        names
    }

    #[test]
    fn delivers_no_state_that_precedes_an_acknowledged_rollback() {
        let mut streams = SlotMap::<StreamId, _>::default();
        let id = streams.insert(Stream::default());
        let mut handles = SlotMap::<HandleId, Waiters>::default();
        let [handle, other] =
            [(); 2].map(|()| handles.insert(Waiters::new(Some((id, 0)), oneshot::channel().0)));
        let [first, second] = [1, 2].map(|number| {
            Arc::new(Rollback { delegation: DelegationNumber(number), state: create_state(number) })
        });
        let create_event = |rollback: &Arc<Rollback>| Event::RolledBack {
            first: 1,
            last: 0,
            rollback: rollback.clone(),
        };
        for (source, event) in [
            (handle, create_update()),
            (handle, create_event(&first)),
            (handle, Event::Opened(create_state(7).into())),
            (other, create_update()),
            (handle, Event::Snapshot(create_state(7).into())),
            (handle, create_update()),
            (handle, create_event(&second)),
            (handle, create_update()),
        ] {
            handles[source].deliver_event(source, event, &mut streams, &mut 0);
        }
        handles[handle].discard_outdated_states(handle, &second, &mut streams);
        let expected =
            ["rolled_back 2", "opened 2", "update", "UpdatesDropped", "rolled_back 2", "update"];
        assert_eq!(describe_events(&mut streams[id]), expected);
    }

    #[test]
    fn final_state_answers_no_read() {
        for has_ended in [false, true] {
            let (sender, mut receiver) = oneshot::channel();
            let mut waiters = Waiters { has_ended, ..Waiters::default() };
            waiters.get_futures().reads.push_back(sender);
            let event = Event::Snapshot(create_state(1).into());
            waiters.deliver_event(HandleId::default(), event, &mut SlotMap::default(), &mut 0);
            assert_eq!(receiver.try_recv().is_err(), has_ended);
        }
    }

    #[test]
    fn announces_dropped_updates_again_after_a_snapshot() {
        let mut streams = SlotMap::<StreamId, _>::default();
        let id = streams.insert(Stream { update_bytes: MAX_UPDATE_BYTES + 1, ..Stream::default() });
        let mut waiters = Waiters::new(Some((id, 0)), oneshot::channel().0);
        let (update, snapshot) = (create_update(), Event::Snapshot(create_state(1).into()));
        for event in [&update, &update, &snapshot, &update, &update] {
            waiters.deliver_event(HandleId::default(), event.clone(), &mut streams, &mut 0);
        }
        let events = Vec::from_iter(streams[id].events.iter().map(|(_, event)| event));
        assert!(
            matches!(
                events[..],
                [Event::UpdatesDropped, Event::Snapshot(_), Event::UpdatesDropped]
            ),
            "{events:?}"
        );
    }
}
