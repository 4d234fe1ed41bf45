//! The validation of modules and models, which is no part of a block's execution.
//!
//! A node runs it before it queues a transaction. So it delays no block, and a later release may
//! change it without changing what a logged block did.

use leasehold_model::Model;
use leasehold_protocol::{Body, Error};

pub fn has_payload(body: &Body) -> bool {
    matches!(body, Body::DeployProgram(_) | Body::PublishModel { .. })
}

pub fn validate_payload(body: &Body) -> Result<(), Error> {
    match body {
        Body::DeployProgram(module) => leasehold_module::validate_module(module).map(drop),
        Body::PublishModel { encoding, .. } => Model::from_encoding(encoding.clone()).map(drop),
        _ => Ok(()),
    }
}
