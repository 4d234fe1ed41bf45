//! Tests of one node, whose consensus, clients and clock are scripted.

mod agreement;
mod bundles;
mod datagram_renewals;
mod fixture;
mod forwarding;
mod hand_backs;
mod leases;
mod liveness;
mod metering;
mod prefetching;
mod previews;
mod probes;
mod refusals;
mod scheduling;
mod sequencing;
mod serving;
mod watches;
mod withdrawals;
