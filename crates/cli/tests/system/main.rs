//! Tests of the whole system: real processes, sockets and disks, with one cluster per test.
//!
//! The ledger's budget is often small, so that little load saturates it. The benchmark scenarios
//! repeat the same faults at full size.

mod agreement;
mod archives;
mod bad_input;
mod checkpoints;
mod command_line;
mod compilation;
mod disks;
mod elections;
mod executor_faults;
#[path = "../../../capacity/src/exhausting_programs.rs"]
mod exhausting_programs;
mod history;
mod http_api;
mod joins_beside_finish;
mod key_encoding;
mod keys;
mod models;
mod offline_backup;
mod overload;
mod payments;
mod presence;
mod private_records;
mod program_isolation;
mod programs;
mod quotas;
mod record_store;
mod recording_access;
mod recordings;
mod regions;
mod relays;
mod slow_links;
mod stale_messages;
mod standby;
mod subscribers;
mod support;
mod upgrade;
mod utilization;
#[path = "../common/websocket.rs"]
mod websocket;
