//! Builds checkpoints, and tracks the commits that carry them.

pub(super) mod checkpointer;
pub(super) mod commits;
pub(super) mod modeler;
mod pacer;
pub(super) mod packer;
mod refusals;
mod sampler;
pub(super) mod upload;
