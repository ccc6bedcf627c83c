//! Writes a history file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::Serialize;

use super::{Event, Header};

const BUFFER_BYTES: usize = 1 << 18;

/// A buffered writer of JSON Lines. Call [`HistoryWriter::finish`], because dropping it discards I/O errors.
pub struct HistoryWriter<W: Write = File> {
    output: BufWriter<W>,
}

impl HistoryWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: impl AsRef<Path>, header: &Header) -> io::Result<HistoryWriter> {
        HistoryWriter::new(File::create(path)?, header)
    }
}

impl<W: Write> HistoryWriter<W> {
    pub fn new(output: W, header: &Header) -> io::Result<HistoryWriter<W>> {
        let mut writer = HistoryWriter { output: BufWriter::with_capacity(BUFFER_BYTES, output) };
        writer.write_line(header)?;
        Ok(writer)
    }

    pub fn write_event(&mut self, event: &Event) -> io::Result<()> {
        self.write_line(event)
    }

    /// Flushes the buffer and returns the output.
    pub fn finish_history(self) -> io::Result<W> {
        self.output.into_inner().map_err(io::IntoInnerError::into_error)
    }

    fn write_line(&mut self, line: &impl Serialize) -> io::Result<()> {
        serde_json::to_writer(&mut self.output, line)?;
        self.output.write_all(b"\n")
    }
}
