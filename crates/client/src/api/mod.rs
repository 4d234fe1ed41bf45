//! The async API, on top of the driver.

mod builder;
mod changes;
mod client;
mod delegation;
mod feed;
mod keys;
mod programs;
mod quota;
mod read;
mod recording;
mod slots;
mod stream;
mod unopened;

pub use builder::*;
pub use changes::*;
pub use client::*;
pub use delegation::*;
pub use feed::*;
pub use keys::AdditionBuilder;
pub use programs::Replacement;
pub use read::*;
pub use recording::*;
pub use stream::*;
