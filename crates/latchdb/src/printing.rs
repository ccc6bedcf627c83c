//! Replaces the standard printing macros, which panic if the reader of a pipe has exited.
//!
//! A command then completes without its output, so `| head` never leaves an operation half done.

use std::cell::RefCell;
use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};

macro_rules! print {
    ($($argument:tt)+) => { $crate::printing::write_output(format_args!($($argument)+)) };
}

macro_rules! println {
    ($($argument:tt)+) => { $crate::printing::write_output(format_args!("{}\n", format_args!($($argument)+))) };
}

macro_rules! eprint {
    ($($argument:tt)+) => { $crate::printing::write_diagnostic(format_args!($($argument)+)) };
}

macro_rules! eprintln {
    ($($argument:tt)+) => { $crate::printing::write_diagnostic(format_args!("{}\n", format_args!($($argument)+))) };
}

thread_local! {
    static LINE_PREFIX: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Makes each line that this thread prints start with `prefix`. The thread must print whole lines.
pub fn set_thread_prefix(prefix: String) {
    LINE_PREFIX.set(prefix);
}

fn prefix_lines(text: Arguments<'_>) -> String {
    LINE_PREFIX.with_borrow(|prefix| text.to_string().split_inclusive('\n').flat_map(|line| [prefix, line]).collect())
}

/// Exits with status 1 if the output is lost for any other reason, such as a full disk.
pub fn write_output(text: Arguments<'_>) {
    if let Err(error) = io::stdout().write_all(prefix_lines(text).as_bytes())
        && error.kind() != ErrorKind::BrokenPipe
    {
        eprintln!("error: cannot write to standard output: {error}");
        std::process::exit(1);
    }
}

pub fn write_diagnostic(text: Arguments<'_>) {
    let _ = io::stderr().write_all(prefix_lines(text).as_bytes());
}
