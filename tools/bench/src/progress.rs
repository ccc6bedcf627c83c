//! Progress bars, which are hidden unless standard error is a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} [{bar:30}] {percent:>3}% {msg}").expect("the template is valid");
    let bar = ProgressBar::new(length).with_style(style.progress_chars("=> "));
    bar.with_prefix(label).with_finish(ProgressFinish::AndClear)
}
