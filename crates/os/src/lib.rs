//! The clock, and the operating system's settings for processes and threads.

mod clock;
mod cores;
mod file_owner;
mod process;
mod read_errors;
mod scheduling;
#[cfg_attr(not(target_os = "linux"), path = "socket_filter_unsupported.rs")]
mod socket_filter;

pub use clock::{read_clock, read_thread_clock};
pub use cores::{find_core, list_cores, pin_to_core, reserve_cores, set_affinity};
pub use file_owner::run_as_directory_owner;
pub use process::{
    block_output_signals, create_node_command, exit_on_unhandled_signals, exit_with_parent,
    raise_open_file_limit, restart_process,
};
pub use read_errors::is_unreadable_data;
pub use scheduling::{mark_background, mark_interactive};
pub use socket_filter::{ProcessSockets, set_socket_filter};
