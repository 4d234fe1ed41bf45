//! The thread that validates modules and models before they are queued, and decodes stored models.

use std::collections::HashMap;
use std::sync::Mutex;

use crossbeam_channel::{Receiver, Sender, select_biased};
use leasehold_ledger_core::Validation;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Error, PrincipalId};

use crate::NodeHandle;

/// Bounds the memory of the waiting transactions to 128 MiB.
const QUEUE_LENGTH: usize = 256;
/// Bounds the time by which one principal can delay the others.
const MAX_PENDING_PER_PRINCIPAL: usize = 64;

/// A channel that also limits each principal's items, from `enqueue_item` to `complete_item`.
struct Queue<T> {
    sender: Sender<T>,
    pending_counts: Mutex<HashMap<PrincipalId, usize>>,
}

impl<T> Queue<T> {
    fn new() -> (Self, Receiver<T>) {
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_LENGTH);
        (Self { sender, pending_counts: Mutex::default() }, receiver)
    }

    fn enqueue_item(&self, principal: PrincipalId, item: T) -> Result<(), Error> {
        let mut counts = self.pending_counts.lock().expect("no holder panics");
        let count = counts.entry(principal).or_default();
        if *count < MAX_PENDING_PER_PRINCIPAL && self.sender.try_send(item).is_ok() {
            *count += 1;
            return Ok(());
        }
        Err(Error::Overloaded {
            reason: format!(
                "{count} modules or models of this principal wait for validation; the limits are \
                 {MAX_PENDING_PER_PRINCIPAL} per principal and {QUEUE_LENGTH} per node"
            ),
            retry_after_ms: BLOCK_TIME.as_millis() as u32,
        })
    }

    fn complete_item(&self, principal: PrincipalId) {
        let mut counts = self.pending_counts.lock().expect("no holder panics");
        counts.entry(principal).and_modify(|count| *count -= 1);
    }
}

pub(crate) struct Validator {
    validations: Queue<Validation>,
    decode_requests: Sender<()>,
}

pub(crate) struct ValidatorInputs {
    validations: Receiver<Validation>,
    decode_requests: Receiver<()>,
}

impl Validator {
    pub fn new() -> (Self, ValidatorInputs) {
        let (queue, validations) = Queue::new();
        let (decode_sender, decode_requests) = crossbeam_channel::bounded(1);
        let validator = Self { validations: queue, decode_requests: decode_sender };
        (validator, ValidatorInputs { validations, decode_requests })
    }

    pub fn enqueue_validation(&self, validation: Validation) -> Result<(), Error> {
        self.validations.enqueue_item(validation.principal, validation)
    }

    /// Has the models of the published state decoded before a block needs them.
    pub fn request_model_decoding(&self) {
        // A request that is already waiting covers this one.
        _ = self.decode_requests.try_send(());
    }
}

pub(crate) fn run_validator(node: &NodeHandle, inputs: &ValidatorInputs) {
    loop {
        select_biased! {
            recv(inputs.decode_requests) -> _ => node.get_view().state.decode_models(),
            recv(inputs.validations) -> validation => {
                run_validation(node, validation.expect("the node has a sender"));
            }
        }
    }
}

fn run_validation(node: &NodeHandle, validation: Validation) {
    let Validation { requester, principal, .. } = validation;
    match validation.run() {
        // The receiver is gone only if the node is stopping.
        Ok(command) => drop(node.0.commands.send(command)),
        Err(error) => node.send_response(requester.connection, requester.refuse(error)),
    }
    node.0.validator.validations.complete_item(principal);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of items that `queue` accepts before it is overloaded.
    fn fill_queue(queue: &Queue<()>, principal: PrincipalId) -> usize {
        let is_refused =
            |_| matches!(queue.enqueue_item(principal, ()), Err(Error::Overloaded { .. }));
        (0..1000).position(is_refused).expect("the queue has a limit")
    }

    #[test]
    fn queue_limits_each_principal_until_its_validation_is_complete() {
        let (queue, receiver) = Queue::new();
        assert_eq!(fill_queue(&queue, PrincipalId(0)), 64);
        receiver.recv().unwrap();
        assert_eq!(fill_queue(&queue, PrincipalId(0)), 0);
        queue.complete_item(PrincipalId(0));
        assert_eq!(fill_queue(&queue, PrincipalId(0)), 1);
    }

    #[test]
    fn queue_limits_the_node_and_counts_no_refused_item() {
        let (queue, receiver) = Queue::new();
        let counts = [0, 1, 2, 3, 4].map(|id| fill_queue(&queue, PrincipalId(id)));
        assert_eq!(counts, [64, 64, 64, 64, 0]);
        assert_eq!(receiver.try_iter().count(), 256);
        assert_eq!(fill_queue(&queue, PrincipalId(4)), 64);
    }
}
