//! Writes a replica's log on a thread of its own, so that a blocked standard error stalls no other thread.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// A process that must exit does so even if nothing reads its log.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

enum Entry {
    Line(Vec<u8>),
    /// No further line is written after it.
    LastLine(String),
    Flush(Sender<()>),
}

#[derive(Default)]
struct Counters {
    queued_bytes: AtomicUsize,
    dropped_line_count: AtomicUsize,
}

/// Each call of `write` must pass whole lines.
#[derive(Clone)]
pub struct LogQueue {
    sender: Sender<Entry>,
    counters: Arc<Counters>,
}

impl LogQueue {
    pub fn start() -> io::Result<LogQueue> {
        let ((sender, receiver), counters) = (mpsc::channel(), Arc::<Counters>::default());
        let queue = LogQueue { sender, counters: counters.clone() };
        std::thread::Builder::new().name("stderr".to_owned()).spawn(move || write_entries(receiver, &counters))?;
        Ok(queue)
    }

    /// Ends the log with `line`, although other threads keep logging until the process exits.
    pub fn write_last_line(&self, line: String) {
        let _ = self.sender.send(Entry::LastLine(line));
    }

    /// Returns once the earlier lines are written, or after `FLUSH_TIMEOUT`.
    pub fn wait_until_written(&self) {
        let (sender, receiver) = mpsc::channel();
        let _ = self.sender.send(Entry::Flush(sender));
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.counters.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
            self.counters.queued_bytes.fetch_add(line.len(), Ordering::Relaxed);
            let _ = self.sender.send(Entry::Line(line.to_vec()));
        } else {
            self.counters.dropped_line_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_entries(receiver: Receiver<Entry>, counters: &Counters) {
    let mut has_ended = false;
    for entry in receiver {
        match entry {
            Entry::Flush(sender) => _ = sender.send(()),
            Entry::LastLine(line) => {
                let _ = io::stderr().write_all(line.as_bytes());
                has_ended = true;
            }
            Entry::Line(_) if has_ended => {}
            Entry::Line(line) => {
                let _ = io::stderr().write_all(&line);
                if counters.queued_bytes.fetch_sub(line.len(), Ordering::Relaxed) == line.len()
                    && let line_count @ 1.. = counters.dropped_line_count.swap(0, Ordering::Relaxed)
                {
                    tracing::warn!(line_count, "dropped log lines, because standard error was not read");
                }
            }
        }
    }
}
