//! Bursts of large delegations that nobody plays. Their state loads the executors' links whenever
//! they start, move or are reassigned, and must cost the other matches only time.

use leasehold_protocol::{Body, Delegate, KeyList, Placement, Time};
use rand::Rng;

use super::{Request, Workload, create_delegate};
use crate::cluster::get_executor_name;
use crate::context::Context;
use crate::genesis::{BULK_RECORD_COUNT, get_bulk_key};

impl Workload {
    pub(super) fn start_bulk_burst(&mut self, context: &mut Context, now: Time) {
        context.increment_counter("client.bulk_burst");
        let target = context.bulk_target.take();
        let executor = Some(get_executor_name(
            target.unwrap_or(context.rng.random_range(context.cluster.executors.clone())),
        ));
        for index in 0..BULK_RECORD_COUNT {
            let keys = KeyList::new([get_bulk_key(index)]).expect("the key is valid");
            let delegate = Delegate {
                placement: Placement { executor: executor.clone(), ..Placement::default() },
                duration_blocks: context.rng.random_range(5..40),
                reassigns: context.rng.random(),
                ..create_delegate(format!("bulk/{}/{index}", context.event_count), keys)
            };
            self.submit_body(context, now, Body::Delegate(delegate), Request::Control);
        }
    }
}
