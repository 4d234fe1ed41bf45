//! Settings of clients, requests and handles.

use std::time::Duration;

use leasehold_protocol::{Consistency, NodeIndex, Placement, SlotIndex};

#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// The connections that the handles on one executor share.
    pub connections_per_executor: usize,
    pub request: RequestOptions,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { connections_per_executor: 2, request: RequestOptions::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestOptions {
    /// Limits a ledger request with all its retries, and the first opening of a handle.
    pub timeout: Duration,
    /// If false, `Overloaded` is returned to the caller instead of being retried with backoff.
    pub retries_overloaded: bool,
}

impl Default for RequestOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(30), retries_overloaded: true }
    }
}

/// The default is a linearizable read on the next node in rotation.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    pub consistency: Consistency,
    pub node: NodeChoice,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NodeChoice {
    /// The next responsive node in rotation, with failover. The leader is the last choice.
    #[default]
    Any,
    /// This node if it is responsive, with failover.
    Preferred(NodeIndex),
    /// This node, without failover.
    Only(NodeIndex),
}

/// The methods of [`HandleBuilder`](crate::HandleBuilder) describe the fields.
#[derive(Clone, Debug)]
pub struct HandleOptions {
    /// `None` for an observer.
    pub slot: Option<SlotIndex>,
    pub vacancy_timeout: Duration,
    pub is_subscribed: bool,
    pub update_interval: Duration,
    pub has_dedicated_connection: bool,
    pub resumes_automatically: bool,
    pub revokes_automatically: bool,
    pub replays: bool,
    pub replay_timeout: Duration,
    pub buffer_bytes: usize,
    pub max_queue_delay: Option<Duration>,
    pub transaction_overhead_bytes: usize,
    pub resume_placement: Placement,
    pub request: RequestOptions,
}

impl HandleOptions {
    /// The wait for a vacant slot does not count toward the request's timeout.
    pub(crate) fn get_open_timeout(&self) -> Duration {
        self.request.timeout.saturating_add(self.vacancy_timeout)
    }
}

impl Default for HandleOptions {
    fn default() -> Self {
        Self {
            slot: Some(0),
            vacancy_timeout: Duration::ZERO,
            is_subscribed: false,
            update_interval: Duration::ZERO,
            has_dedicated_connection: false,
            resumes_automatically: false,
            revokes_automatically: true,
            replays: false,
            replay_timeout: Duration::from_secs(60),
            buffer_bytes: 4 * 1024 * 1024,
            max_queue_delay: None,
            transaction_overhead_bytes: 0,
            resume_placement: Placement::default(),
            request: RequestOptions::default(),
        }
    }
}
