//! Gets the engine's status for HTTP requests, at a rate that their number does not affect.
//!
//! A status costs the event loop time in proportion to its delegations. So the requests that wait
//! at one moment share the next sample, which is never older than any of them.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};

use super::{Event, EventSender};
use crate::engine::EngineStatus;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const QUEUE_LENGTH: usize = 256;

#[derive(Clone)]
pub(super) struct StatusSampler {
    requests: mpsc::Sender<oneshot::Sender<EngineStatus>>,
}

impl StatusSampler {
    /// Must be called inside a tokio runtime.
    pub fn start(sender: EventSender) -> Self {
        let (requests, mut receiver) = mpsc::channel::<oneshot::Sender<EngineStatus>>(QUEUE_LENGTH);
        tokio::spawn(async move {
            let mut replies = Vec::new();
            while receiver.recv_many(&mut replies, QUEUE_LENGTH).await > 0 {
                let (reply, sample) = oneshot::channel();
                sender.send_event(Event::StatusRequest(reply)).await.ok()?;
                let status = sample.await.ok()?;
                for reply in replies.drain(..) {
                    // A request may have timed out.
                    let _ = reply.send(status.clone());
                }
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
            Some(())
        });
        Self { requests }
    }

    /// Returns `None` once the event loop has ended, and does not return while it is stuck.
    pub async fn get_status(&self) -> Option<EngineStatus> {
        let (reply, receiver) = oneshot::channel();
        self.requests.send(reply).await.ok()?;
        receiver.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mio::{Poll, Token, Waker};

    use super::*;

    #[tokio::test]
    async fn asks_the_event_loop_once_for_all_waiting_requests() {
        let (poll, (queue, mut events)) = (Poll::new().unwrap(), mpsc::channel(64));
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let sampler = StatusSampler::start(EventSender { queue, waker });
        let mut requests = tokio::task::JoinSet::new();
        for sampler in std::iter::repeat_n(sampler, 50) {
            requests.spawn(async move { sampler.get_status().await });
        }
        let mut sample_count = 0;
        while let Some(Event::StatusRequest(reply)) = events.recv().await {
            sample_count += 1;
            reply.send(EngineStatus::default()).unwrap();
        }
        assert_eq!(sample_count, 1);
        assert!(requests.join_all().await.iter().all(Option::is_some));
    }
}
