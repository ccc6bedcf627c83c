//! The input of an import, which is read twice: to validate it, and to write it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::Path;

use anyhow::Context;
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::csv_rows::visit_csv_rows;
use super::json_rows::visit_json_rows;
use super::mapping::{Mapping, Row};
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
        if path == Path::new("-") {
            return Input::copy_pipe(io::stdin(), format).context("cannot read standard input");
        }
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        match file.metadata()?.is_file() {
            true => Ok(Input { file, format: Some(Format::choose_for_file(format, path)?) }),
            false => Input::copy_pipe(file, format).with_context(|| format!("cannot read {path:?}")),
        }
    }

    fn copy_pipe(mut pipe: impl Read, format: Option<Format>) -> anyhow::Result<Input> {
        let mut file = tempfile::tempfile().context("cannot create a temporary file: set TMPDIR")?;
        io::copy(&mut pipe, &mut file)?;
        Ok(Input { file, format })
    }

    /// Calls `visit` with each row and its line number. An error of the file itself names its line.
    pub fn visit_rows(
        &mut self,
        mapping: &Mapping,
        visit: impl FnMut(u64, Row) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.file.rewind()?;
        let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(&self.file);
        let mut text = BufReader::new(decoder);
        match self.format {
            Some(Format::Jsonl) => visit_json_rows(text, mapping, visit),
            None if text.fill_buf()?.starts_with(b"{") => visit_json_rows(text, mapping, visit),
            _ => visit_csv_rows(text, mapping, visit),
        }
    }
}
