//! Follows a lineage's recording for delayed tokens, and reports it as the events of a handle.
//!
//! The archive enforces the delay on each page, so the relay never holds a younger state, and needs
//! no clock for it. A recording has only committed states, so there is no rollback.

use std::sync::Arc;
use std::time::Duration;

use leasehold_client_core::{
    self as client, Committed, Credential, Event, RecordingCursor, Reply, Source, Started, State,
};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{
    Answer, Assignment, Consistency, DelegationNumber, Error, Height, LeaseId, Query,
    RecordingSubject, Time,
};

use super::rights::QUERY_OPTIONS;
use super::{Context, Purpose};
use crate::ObserverToken;

/// An archive answers within half a second, if only with an empty page.
const STALL_DELAY: Duration = Duration::from_millis(1250);
/// An archive that is further behind the ledger does not answer, so another is asked.
const MAX_LAG_BLOCKS: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Reading,
    /// It has the last page, and asks the ledger for the outcome.
    Ending {
        is_truncated: bool,
    },
    Ended,
}

pub(super) struct Follower {
    cursor: RecordingCursor,
    phase: Phase,
    /// `Time::MAX` while a query is pending.
    query_time: Time,
    page_time: Option<Time>,
    /// That of the last `Committed`.
    committed_height: Height,
}

impl Follower {
    pub fn new(origin: DelegationNumber) -> Self {
        Self {
            cursor: RecordingCursor::new(RecordingSubject::Origin(origin), true, true),
            phase: Phase::Reading,
            query_time: Time::ZERO,
            page_time: None,
            committed_height: Height(0),
        }
    }

    /// Returns `None` if no archive answers.
    pub fn find_source(&self, now: Time) -> Option<Source> {
        match self.phase {
            Phase::Reading => {
                self.page_time.filter(|&time| now - time <= STALL_DELAY).map(|_| Source::Channel)
            }
            Phase::Ending { .. } | Phase::Ended => Some(Source::Ledger),
        }
    }

    pub fn start_due_query(&mut self, context: &mut Context, token: &ObserverToken) {
        if context.now < self.query_time {
            return;
        }
        self.query_time = Time::MAX;
        let key = token.key;
        if self.phase != Phase::Reading {
            let query = Query::DelegationByOrigin(key.origin);
            return context.start_query(key, Purpose::Recording, query, None);
        }
        let (query, mut read) = self.cursor.create_query();
        if let Consistency::MinHeight(height) = &mut read.consistency {
            height.0 = height.0.max(context.rights.height.0.saturating_sub(MAX_LAG_BLOCKS));
        }
        let credential = Some(Credential::Token(token.encoding.clone()));
        let request = context.core.start_query(context.now, query, credential, read, QUERY_OPTIONS);
        context.queries.insert(request, (key, Purpose::Recording));
    }

    /// `copy` has the events that this has returned so far. An error is final for the spectators.
    pub fn handle_reply(
        &mut self,
        now: Time,
        copy: Option<&State>,
        reply: client::Result<Reply>,
    ) -> Result<Vec<Event>, Error> {
        self.query_time = now + BLOCK_TIME;
        match (self.phase, reply) {
            (Phase::Reading, Ok(reply)) => {
                (self.query_time, self.page_time) = (now, Some(now));
                self.read_page(copy, reply).map_err(|error| Error::Unavailable(error.to_string()))
            }
            (
                Phase::Ending { is_truncated },
                Ok(Reply::Answer(_, Answer::Delegations(mut found))),
            ) => {
                let info = found.pop().flatten().map(Arc::new);
                let info = info.ok_or_else(|| Error::NotFound("the outcome".to_owned()))?;
                (self.phase, self.query_time) = (Phase::Ended, Time::MAX);
                let mut events = vec![Event::Ended(info.clone())];
                events.extend(is_truncated.then_some(Event::UpdatesDropped));
                events.push(Event::Closed(Box::new(client::Error::Ended(info))));
                Ok(events)
            }
            (_, Err(client::Error::Refused(error @ (Error::NotFound(_) | Error::Invalid(_))))) => {
                Err(error)
            }
            // This includes the end of the token, and the next query may have another.
            (_, reply) => {
                tracing::debug!(error = ?reply.err(), "cannot read a recording");
                Ok(Vec::new())
            }
        }
    }

    fn read_page(&mut self, copy: Option<&State>, reply: Reply) -> client::Result<Vec<Event>> {
        let Reply::Answer(height, Answer::Recording(page)) = &reply else {
            return Err(client::Error::unexpected_response());
        };
        let (height, delegation, mut events) = (*height, page.delegation, Vec::new());
        let has_frames = page.state.is_some() || !page.entries.is_empty();
        if has_frames && copy.is_none_or(|copy| copy.delegation != delegation) {
            // A recording names no executor.
            let (lease, start_height) = (LeaseId(0), Height(0));
            let assignment =
                Assignment { number: delegation, origin: page.origin, lease, start_height };
            events.push(Event::Started(Arc::new(Started { assignment, executor: String::new() })));
            if let Some(copy) = copy.filter(|_| page.state.is_none()) {
                let state = State { delegation, is_committed: true, ..copy.clone() };
                events.push(Event::Opened(Arc::new(state)));
            }
        }
        self.cursor.add_reply(reply)?;
        let mut sequence = copy.map(|copy| copy.sequence);
        let is_truncated = loop {
            match self.cursor.take_frame() {
                Ok(Some(frame)) => {
                    sequence = Some(frame.sequence);
                    events.push(frame.update.map_or(Event::Opened(frame.state), Event::Update));
                }
                Ok(None) => break false,
                Err(client::Error::RecordingTruncated { .. }) => break true,
                Err(error) => return Err(error),
            }
        };
        // As on an executor, there is at most one notice per block.
        let is_behind = has_frames || copy.is_some_and(|copy| !copy.is_committed);
        if let Some(sequence) = sequence.filter(|_| is_behind && height > self.committed_height) {
            self.committed_height = height;
            let checkpoint = Committed { delegation, sequence, height };
            events.push(Event::Committed { through: 0, checkpoint });
        }
        if self.cursor.is_finished() {
            self.phase = Phase::Ending { is_truncated };
        }
        Ok(events)
    }
}
