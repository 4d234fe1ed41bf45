//! Computes the answers of one connection. A long listing takes several calls, so that it does not
//! occupy the driver's thread.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_ledger_state::{Listing, State};
use leasehold_protocol::{Answer, Error, Height, Query, Time, Token};

use super::Tokens;
use super::reads::Read;
use crate::View;

pub(super) type AnswerResult = Result<(Height, Answer), Error>;

/// A listing that continues on the state of its first slice.
struct Scan {
    read: Read,
    listing: Listing,
    state: State,
    token: Option<Arc<Token>>,
}

#[derive(Default)]
pub(super) struct Answers {
    /// There is only one, because it keeps an old state in memory.
    scan: Option<Scan>,
    /// The listings that start when `scan` has ended.
    waiting: VecDeque<Read>,
    /// The memory that the driver has reserved for the next answer.
    pub max_answer_bytes: Option<usize>,
    /// The reads whose answer could exceed it.
    deferred: VecDeque<Read>,
}

impl Answers {
    pub fn has_work(&self) -> bool {
        self.scan.is_some() || !self.waiting.is_empty() || !self.deferred.is_empty()
    }

    fn exceeds_limit(&self, read: &Read) -> bool {
        self.max_answer_bytes.is_some_and(|limit| read.estimate_answer_bytes() > limit)
    }

    pub fn find_required_bytes(&self) -> Option<usize> {
        let next = self.deferred.front().or(self.scan.as_ref().map(|scan| &scan.read))?;
        self.exceeds_limit(next).then(|| next.estimate_answer_bytes())
    }

    pub fn take_deferred(&mut self) -> VecDeque<Read> {
        match self.deferred.is_empty() {
            true => self.scan.take().map(|scan| scan.read).into_iter().collect(),
            false => std::mem::take(&mut self.deferred),
        }
    }

    /// `read` has a query that `view` may answer. Returns `None` if `poll_queued` has the result.
    pub fn start_read(
        &mut self,
        view: &View,
        read: Read,
        tokens: &mut Tokens,
    ) -> Option<(Read, AnswerResult)> {
        let query = read.query.as_ref().expect("the caller checked it");
        if matches!(query, Query::ListRecords { .. }) && self.scan.is_some() {
            self.waiting.push_back(read);
            return None;
        }
        if self.exceeds_limit(&read) {
            self.deferred.push_back(read);
            return None;
        }
        let (state, token) = match select_state(view, &read, tokens) {
            Ok(selected) => selected,
            Err(error) => return Some((read, Err(error))),
        };
        let viewer = state.find_viewer(token.as_deref());
        let result = match query {
            Query::ListRecords { prefix, after, limit } => {
                match Listing::new(prefix, after.as_deref(), *limit) {
                    Ok(mut listing) => match listing.scan_slice(&state, viewer).transpose() {
                        Some(result) => result,
                        None => {
                            let state = state.into_owned();
                            self.scan = Some(Scan { read, listing, state, token });
                            return None;
                        }
                    },
                    Err(error) => Err(error),
                }
            }
            _ => state.answer_viewer(query, viewer),
        };
        let result = result.map(|answer| complete_answer(view, &read, &state, answer));
        Some((read, result))
    }

    /// Starts one deferred read, or scans one slice.
    pub fn poll_queued(
        &mut self,
        now: Time,
        view: &View,
        tokens: &mut Tokens,
    ) -> Option<(Read, AnswerResult)> {
        if self.find_required_bytes().is_some() {
            return None;
        }
        if let Some(read) = self.deferred.pop_front() {
            return self.start_read(view, read, tokens);
        }
        let Some(Scan { read, listing, state, token }) = &mut self.scan else {
            let read = self.waiting.pop_front()?;
            return self.start_read(view, read, tokens);
        };
        let result = match read.deadline <= now {
            true => Err(Error::Unavailable(format!(
                "node {} timed out in a run of private or absent keys: pass a longer `prefix`",
                view.name
            ))),
            false => listing.scan_slice(state, state.find_viewer(token.as_deref())).transpose()?,
        };
        let result = result.map(|answer| complete_answer(view, read, state, answer));
        Some((self.scan.take()?.read, result))
    }
}

/// Returns the state that answers `read`, and its token.
fn select_state<'a>(
    view: &'a View,
    read: &Read,
    tokens: &mut Tokens,
) -> Result<(Cow<'a, State>, Option<Arc<Token>>), Error> {
    read.check_view(view)?;
    let state = match read.exact_height {
        Some(height) => Cow::Owned(view.find_state(height)?),
        None => Cow::Borrowed(&view.state),
    };
    let needs_viewer =
        read.query.as_ref().map_or(state.has_private_records(), |it| state.needs_viewer(it));
    let token = read.token.as_ref().filter(|_| needs_viewer);
    let token = tokens.verify_token(token, &view.state)?;
    if read.exact_height.is_some() {
        view.state.check_unchanged_rights(&state, token.as_deref())?;
        view.state.check_previous_player(&state, token.as_deref())?;
    }
    Ok((state, token))
}

fn complete_answer(view: &View, read: &Read, state: &State, answer: Answer) -> (Height, Answer) {
    if matches!(
        answer,
        Answer::Listing { has_more: true, .. } | Answer::DelegationPage { has_more: true, .. }
    ) {
        view.listed_states.retain_state(state, view.get_height(), read.exact_height.is_none());
    }
    (state.get_height(), answer)
}
