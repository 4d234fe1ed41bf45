//! Message orders that real processes rarely produce, scripted against the core.

mod balancer;
mod calls;
mod changes;
mod delegate_batches;
mod failover;
mod fixture;
mod handles;
mod orphans;
mod reachability;
mod reconnects;
mod recoverable;
mod recovery;
mod requests;
mod routes;
mod seats;
mod slow_links;
mod steps;
mod subscribers;
mod watch_starts;
mod withdrawals;
