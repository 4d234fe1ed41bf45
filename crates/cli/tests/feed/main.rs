//! The consumers of settled changes: the SDK, the command line, the PostgreSQL sink and its guide.

mod consumers;
mod fixture;
mod postgres;
#[path = "../common/postgres.rs"]
mod server;
