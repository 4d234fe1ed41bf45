//! The clock, and the operating system's settings for processes and threads.

mod clock;
mod cores;
mod process;
mod scheduling;

pub use clock::{read_clock, read_thread_clock};
pub use cores::{find_core, pin_to_core, reserve_cores};
pub use process::{
    block_output_signals, create_node_command, exit_with_parent, raise_open_file_limit,
};
pub use scheduling::{mark_background, mark_interactive};
