//! The input of an import, which is read twice: to validate it, and to write it.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

use super::csv_rows::visit_csv_rows;
use super::json_rows::visit_json_rows;
use super::mapping::{Mapping, Row};
use super::verified_reader::VerifiedReader;
use crate::input_file::InputFile;
use crate::row::Format;

/// Holds a slot value of the maximum size even if every byte is escaped.
pub const MAX_LINE_BYTES: u64 = 1 << 20;

pub struct Input {
    file: File,
    /// `None` for a pipe without `--format`.
    format: Option<Format>,
    has_tsv_extension: bool,
    /// See `VerifiedReader`.
    block_hashes: Vec<u128>,
}

impl Input {
    /// A `path` of `-` is standard input.
    pub fn open(path: &Path, format: Option<Format>) -> anyhow::Result<Input> {
        let InputFile { file, is_pipe, .. } = InputFile::open(path)?;
        let format = if is_pipe { format } else { Some(Format::choose_for_file(format, path)?) };
        let has_tsv_extension = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("tsv"));
        Ok(Input { file, format, has_tsv_extension, block_hashes: Vec::new() })
    }

    /// Calls `visit` with each row and its line number. An error of the file itself names its line. Returns the number of
    /// skipped lines that repeat the header.
    pub fn visit_rows(
        &mut self,
        mapping: &Mapping,
        visit: impl FnMut(u64, Row) -> anyhow::Result<()>,
    ) -> anyhow::Result<u64> {
        self.file.rewind()?;
        let bytes = VerifiedReader::new(&self.file, &mut self.block_hashes);
        let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        let mut text = BufReader::new(decoder);
        match self.format {
            Some(Format::Jsonl) => visit_json_rows(text, mapping, visit).map(|()| 0),
            None if text.fill_buf()?.starts_with(b"{") => visit_json_rows(text, mapping, visit).map(|()| 0),
            _ => visit_csv_rows(text, self.has_tsv_extension, mapping, visit),
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn second_pass_returns_no_row_that_the_first_has_not_seen() {
        let matches = Mapping::augment_args(Command::new("import")).get_matches_from(["import"]);
        let (mapping, directory) = (Mapping::from_arg_matches(&matches).unwrap(), tempfile::tempdir().unwrap());
        let path = directory.path().join("rows.csv");
        // The second file ends exactly with a block of `VerifiedReader`.
        for row_count in [2, (MAX_LINE_BYTES as usize - 16) / 16, 70_000] {
            let original = format!("key,index,value\n{}", "rounds:1,0,anna\n".repeat(row_count));
            let truncated = &original[..original.len() - 16];
            let suffixes = ["", "rounds:1,0,bert\n", "rounds:1,0,anna\nrounds:1,0,bert\n"];
            for changed in suffixes.map(|suffix| format!("{truncated}{suffix}")) {
                std::fs::write(&path, &original).unwrap();
                let mut input = Input::open(&path, None).unwrap();
                input.visit_rows(&mapping, |_, _| Ok(())).unwrap();
                std::fs::write(&path, changed).unwrap();
                let result = input.visit_rows(&mapping, |_, row| {
                    assert_eq!(row.value.as_deref(), Some("anna"));
                    Ok(())
                });
                assert!(result.unwrap_err().to_string().starts_with("the file has changed"));
            }
        }
    }
}
