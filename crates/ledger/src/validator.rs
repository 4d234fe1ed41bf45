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

pub(crate) struct Validator {
    validations: Sender<Validation>,
    pending_counts: Mutex<HashMap<PrincipalId, usize>>,
    decode_requests: Sender<()>,
}

pub(crate) struct ValidatorInputs {
    validations: Receiver<Validation>,
    decode_requests: Receiver<()>,
}

impl Validator {
    pub fn new() -> (Self, ValidatorInputs) {
        let (validation_sender, validations) = crossbeam_channel::bounded(QUEUE_LENGTH);
        let (decode_sender, decode_requests) = crossbeam_channel::bounded(1);
        let validator = Self {
            validations: validation_sender,
            pending_counts: Mutex::default(),
            decode_requests: decode_sender,
        };
        (validator, ValidatorInputs { validations, decode_requests })
    }

    pub fn enqueue_validation(&self, validation: Validation) -> Result<(), Error> {
        let mut counts = self.pending_counts.lock().expect("no holder panics");
        let count = counts.entry(validation.principal).or_default();
        if *count < MAX_PENDING_PER_PRINCIPAL && self.validations.try_send(validation).is_ok() {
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
    let mut counts = node.0.validator.pending_counts.lock().expect("no holder panics");
    counts.entry(principal).and_modify(|count| *count -= 1);
}
