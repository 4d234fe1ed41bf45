//! Tests of the state machine through its public interface.

mod administrator;
mod blocks;
mod credits;
mod determinism;
mod fixture;
mod groups;
mod history;
mod joins;
mod keys;
mod life_cycle;
mod migration;
mod model;
mod models;
mod permissions;
mod placement;
mod programs;
mod queries;
mod quotas;
mod random_history;
mod random_requests;
mod reassignment;
mod settlement;
mod sharing;
mod snapshots;
mod stale_commits;
mod unreachable;
