//! The thread pools that keep one kind of connection from delaying another.
//!
//! A connection's kind is known only from its requests, so its task can move between pools. Its
//! socket stays registered with the runtime that accepted it.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::runtime::Handle;

tokio::task_local! {
    static DESTINATION: Cell<Option<Handle>>;
}

pub(crate) struct Runtimes {
    /// Serves the connections that have proved a lease. No anonymous work runs there.
    pub leases: Handle,
    /// Serves the connections that watch. Every block wakes all of them at once, and a read on the
    /// same threads would queue behind them.
    pub watches: Handle,
}

/// Spawns a task on the current runtime that may call `move_task`.
pub(crate) fn spawn_movable(task: impl Future<Output = ()> + Send + 'static) {
    spawn_on(&Handle::current(), task.boxed());
}

fn spawn_on(runtime: &Handle, mut task: BoxFuture<'static, ()>) {
    runtime.spawn(DESTINATION.scope(Cell::new(None), async move {
        let destination = poll_fn(|context| match task.poll_unpin(context) {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => match DESTINATION.with(Cell::take) {
                None => Poll::Pending,
                destination => Poll::Ready(destination),
            },
        });
        if let Some(runtime) = destination.await {
            spawn_on(&runtime, task);
        }
    }));
}

/// Continues the calling task, which `spawn_movable` started, on `runtime`.
pub(crate) async fn move_task(runtime: &Handle) {
    DESTINATION.with(|destination| destination.set(Some(runtime.clone())));
    tokio::task::yield_now().await;
}
