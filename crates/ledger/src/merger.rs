//! A thread that moves old change sets into the record store, so that no block has to.

use std::thread;

use anyhow::Context;
use crossbeam_channel::Sender;
use leasehold_ledger_state::State;

/// Sends `None` to wait for the thread.
pub(crate) struct Merger(Sender<Option<State>>);

impl Merger {
    /// The thread keeps the normal priority, because a block waits for it once it is 8 blocks late.
    pub fn start(report_failure: impl FnOnce(anyhow::Error) + Send + 'static) -> Self {
        let (sender, states) = crossbeam_channel::bounded::<Option<State>>(0);
        let thread = thread::Builder::new().name("merger".to_owned()).spawn(move || {
            let result = states.iter().flatten().try_for_each(|state| state.merge_changes());
            result.context("cannot write to the record store").unwrap_or_else(report_failure);
        });
        thread.expect("the process can start threads");
        Self(sender)
    }

    /// Does nothing during a merge. The next request then covers `state` too.
    pub fn request_merge(&self, state: &State) {
        drop(self.0.try_send(Some(state.clone())));
    }

    /// Afterwards the thread holds no state.
    pub fn wait_until_idle(&self) {
        drop(self.0.send(None));
    }
}
