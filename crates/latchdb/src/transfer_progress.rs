//! Shows how many bytes a command has transferred: live on a terminal, and otherwise as lines on standard error.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(10);

/// Dropping it ends the output.
pub struct TransferProgress {
    pub bar: ProgressBar,
    _stop_sender: mpsc::Sender<()>,
}

impl TransferProgress {
    /// `verb` is in the past tense.
    pub fn start(verb: &'static str, total_bytes: Option<u64>) -> anyhow::Result<TransferProgress> {
        let total = total_bytes.map(|byte_count| format!(" of {}", HumanBytes(byte_count))).unwrap_or_default();
        let style = ProgressStyle::with_template(&format!("{{spinner}} {verb} {{bytes}}{total} ({{bytes_per_sec}})"))?;
        let (bar, (stop_sender, stop_receiver)) = (ProgressBar::new_spinner().with_style(style), mpsc::channel());
        if bar.is_hidden() {
            let bar = bar.clone();
            std::thread::Builder::new().name("progress".to_owned()).spawn(move || {
                while stop_receiver.recv_timeout(LINE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    let rate = HumanBytes(bar.position() / bar.elapsed().as_secs().max(1));
                    eprintln!("{verb} {}{total} ({rate}/s)", HumanBytes(bar.position()));
                }
            })?;
        }
        Ok(TransferProgress { bar, _stop_sender: stop_sender })
    }
}

impl Drop for TransferProgress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
