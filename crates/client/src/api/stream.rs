//! One stream for the events of many handles.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use crate::driver::{Driver, StreamId};
use crate::{Client, Event};

/// An event, and the tag that [`HandleBuilder::events`](crate::HandleBuilder::events) gave its
/// handle.
pub type TaggedEvent = (u64, Event);

/// Receives the events of any number of handles of one client.
///
/// No outcome is ever dropped. Instead, while 2^20 events are unread, the stream's handles refuse
/// transactions with `Overloaded` and drop updates and messages.
pub struct EventStream {
    pub(crate) driver: Arc<Driver>,
    pub(crate) id: StreamId,
}

impl Client {
    pub fn create_event_stream(&self) -> EventStream {
        EventStream { driver: self.driver.clone(), id: self.driver.create_stream() }
    }
}

impl EventStream {
    /// Waits for one event. Cancel safe.
    pub async fn next_event(&self) -> TaggedEvent {
        poll_fn(|context| self.driver.poll_stream(self.id, context, VecDeque::pop_front)).await
    }

    /// Waits for an event, and appends all unread events to `events`. Cancel safe.
    pub async fn receive_events(&self, events: &mut VecDeque<TaggedEvent>) {
        poll_fn(|context| self.poll_events(context, events)).await;
    }

    /// As [`receive_events`](Self::receive_events). Only the latest caller is woken.
    pub fn poll_events(
        &self,
        context: &mut Context<'_>,
        events: &mut VecDeque<TaggedEvent>,
    ) -> Poll<()> {
        self.driver.poll_stream(self.id, context, |unread| {
            if unread.is_empty() {
                return None;
            }
            if events.is_empty() {
                std::mem::swap(events, unread);
            } else {
                events.append(unread);
            }
            Some(())
        })
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        self.driver.remove_stream(self.id);
    }
}
