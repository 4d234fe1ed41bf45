//! Computes the answers of one connection. A long listing takes several calls, so that it does not
//! occupy the driver's thread.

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
}

impl Answers {
    pub fn has_work(&self) -> bool {
        self.scan.is_some() || !self.waiting.is_empty()
    }

    /// `read` has a query that `view` may answer. Returns `None` if `poll_listing` has the result.
    pub fn start_read(
        &mut self,
        view: &View,
        read: Read,
        tokens: &mut Tokens,
    ) -> Option<(Read, AnswerResult)> {
        let (state, query) = (&view.state, read.query.as_ref().expect("the caller checked it"));
        let token = read.token.as_ref().filter(|_| state.has_private_records());
        let token = match read.check_view(view).and_then(|()| tokens.verify_token(token, state)) {
            Ok(token) => token,
            Err(error) => return Some((read, Err(error))),
        };
        let viewer = state.find_viewer(token.as_deref());
        let result = match query {
            Query::ListRecords { .. } if self.scan.is_some() => {
                self.waiting.push_back(read);
                return None;
            }
            Query::ListRecords { prefix, after, limit } => {
                match Listing::new(prefix, after.as_deref(), *limit) {
                    Ok(mut listing) => match listing.scan_slice(state, viewer).transpose() {
                        Some(result) => result,
                        None => {
                            self.scan = Some(Scan { read, listing, state: state.clone(), token });
                            return None;
                        }
                    },
                    Err(error) => Err(error),
                }
            }
            _ => state.answer_viewer(query, viewer),
        };
        Some((read, result.map(|answer| (state.get_height(), answer))))
    }

    /// Scans one slice.
    pub fn poll_listing(
        &mut self,
        now: Time,
        view: &View,
        tokens: &mut Tokens,
    ) -> Option<(Read, AnswerResult)> {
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
        let result = result.map(|answer| (state.get_height(), answer));
        Some((self.scan.take()?.read, result))
    }
}
