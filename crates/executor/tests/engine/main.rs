//! The engine against the ledger's real state machine, with scripted blocks and a virtual clock.

mod allowances;
mod capacity;
mod channels;
mod checkpoints;
mod client;
mod cluster;
mod fences;
mod fixture;
mod leases;
mod life_cycle;
mod models;
mod modules;
mod partitions;
mod programs;
mod reads;
mod refusals;
mod replays;
mod replicas;
mod slow_streams;
mod standby;
mod standby_placement;
mod subscriptions;
mod switches;
mod timers;
mod tokens;
mod work_limits;
