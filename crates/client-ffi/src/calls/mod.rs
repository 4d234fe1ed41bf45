//! The methods of the ABI. Each reads its arguments, and returns a future that has not started.

mod client;
mod handle;
mod open;
mod recording;
mod token;

use std::future::Future;
use std::sync::Arc;

pub use client::create_client_call;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
pub use handle::create_handle_call;
use leasehold_client::{Delegation, Result, State};
pub use open::create_open_call;
use tokio::sync::Mutex;

use crate::value::{ToValue, Value};

pub type Call = BoxFuture<'static, Result<Output>>;
/// The lock makes concurrent calls of `next` take turns.
pub type ItemStream = Arc<Mutex<BoxStream<'static, Result<Value>>>>;

pub enum Output {
    Value(Value),
    /// A handle's applied state, which a rollback can outdate.
    State(Arc<State>),
    Handle(Delegation),
    Stream(ItemStream),
}

fn to_call<T: ToValue>(future: impl Future<Output = Result<T>> + Send + 'static) -> Call {
    Box::pin(async move { Ok(Output::Value(future.await?.to_value())) })
}

/// Returns the stream of what `get_next` returns with `state`, up to `None`.
fn to_stream<S: Send + 'static>(
    state: S,
    get_next: for<'a> fn(&'a mut S) -> BoxFuture<'a, Result<Option<Value>>>,
) -> Output {
    let items = futures_util::stream::unfold(state, move |mut state| async move {
        get_next(&mut state).await.transpose().map(|item| (item, state))
    });
    Output::Stream(Arc::new(Mutex::new(Box::pin(items.fuse()))))
}

/// A stream's only method is `next`, which returns null after the last item.
pub fn create_stream_call(stream: ItemStream, method: &str) -> Option<Call> {
    (method == "next").then(|| -> Call {
        Box::pin(async move {
            Ok(Output::Value(stream.lock().await.next().await.transpose()?.unwrap_or_default()))
        })
    })
}
