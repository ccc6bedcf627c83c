//! The input of an import, which is read twice: to validate it, and to write it.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

use super::csv_rows::visit_csv_rows;
use super::json_rows::visit_json_rows;
use super::mapping::{Mapping, Row};
use crate::input_file::InputFile;
use crate::row::Format;

/// Holds a slot value of the maximum size even if every byte is escaped.
pub const MAX_LINE_BYTES: u64 = 1 << 20;

pub struct Input {
    file: File,
    /// `None` for a pipe without `--format`.
    format: Option<Format>,
}

impl Input {
    /// A `path` of `-` is standard input.
    pub fn open(path: &Path, format: Option<Format>) -> anyhow::Result<Input> {
        let InputFile { file, is_pipe, .. } = InputFile::open(path)?;
        Ok(Input { file, format: if is_pipe { format } else { Some(Format::choose_for_file(format, path)?) } })
    }

    /// Calls `visit` with each row and its line number. An error of the file itself names its line. Returns the number of
    /// skipped lines that repeat the header.
    pub fn visit_rows(
        &mut self,
        mapping: &Mapping,
        visit: impl FnMut(u64, Row) -> anyhow::Result<()>,
    ) -> anyhow::Result<u64> {
        self.file.rewind()?;
        let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(&self.file);
        let mut text = BufReader::new(decoder);
        match self.format {
            Some(Format::Jsonl) => visit_json_rows(text, mapping, visit).map(|()| 0),
            None if text.fill_buf()?.starts_with(b"{") => visit_json_rows(text, mapping, visit).map(|()| 0),
            _ => visit_csv_rows(text, mapping, visit),
        }
    }
}
