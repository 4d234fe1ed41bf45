//! The engine against the ledger's real state machine, with scripted blocks and a virtual clock.

mod capacity;
mod channels;
mod checkpoints;
mod client;
mod fixture;
mod leases;
mod models;
mod subscriptions;
mod tokens;
