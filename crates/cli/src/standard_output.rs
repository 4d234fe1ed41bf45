//! Prints the progress of commands that change something.
//!
//! `println!` panics when its reader has gone, which would end such a command halfway.

use std::fmt;
use std::io::{self, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};

static FIRST_ERROR: OnceLock<io::Error> = OnceLock::new();

/// Takes the arguments of `println!`.
macro_rules! print_line {
    ($($argument:tt)*) => { $crate::standard_output::write_line(format_args!($($argument)*)) };
}

pub fn write_line(line: fmt::Arguments<'_>) {
    match writeln!(io::stdout(), "{line}") {
        // A reader that has closed the pipe, such as `head`, has all that it needs.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => drop(FIRST_ERROR.set(error)),
        _ => {}
    }
}

/// Fails if a line was lost.
pub fn check_output() -> Result<()> {
    match FIRST_ERROR.get() {
        Some(error) => bail!("the command took effect, but cannot print its result: {error}"),
        None => Ok(()),
    }
}
