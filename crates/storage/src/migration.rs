//! Converts a data directory of storage version 1, by copying each file behind a label.

use std::io;

use crate::data_directory::check_labels;
use crate::file_system::{WRITEBACK_BYTES, install_file, open_durable_file};
use crate::label::{Label, Owner};
use crate::{FileSystem, checkpoint};

/// The small file that every data directory has. It is converted last, so its version is that of the directory.
pub const IDENTITY_FILE: &str = "identity";

const PARTIAL_NAME: &str = "migration.partial";

/// The files that remain to be converted. An interrupted migration is found again, and continues.
pub struct Migration<'a> {
    file_system: &'a dyn FileSystem,
    label: Vec<u8>,
    names: Vec<String>,
}

impl<'a> Migration<'a> {
    /// Returns `None` unless the directory has version 1. Changes nothing.
    pub fn find(file_system: &'a dyn FileSystem, owner: &Owner) -> io::Result<Option<Migration<'a>>> {
        let mut names = Vec::new();
        for (name, label) in check_labels(file_system, owner)? {
            match label {
                Some(Label::Owner(_)) if name == IDENTITY_FILE => return Ok(None),
                Some(Label::Version1) => names.push(name),
                _ => {}
            }
        }
        names.sort_by_key(|name| name == IDENTITY_FILE);
        Ok(Some(Migration { file_system, label: owner.encode_label()?, names }).filter(|found| !found.names.is_empty()))
    }

    /// Whether the checkpoint is still unconverted, and can be read directly from the file system.
    pub fn includes_checkpoint(&self) -> bool {
        self.names.iter().any(|name| name == checkpoint::NAME)
    }

    /// Assigns the files to the owner for good, so the caller first checks whatever their contents reveal.
    pub fn convert_files(self) -> io::Result<()> {
        let result = self.names.iter().try_for_each(|name| self.convert_file(name));
        result.inspect_err(|_| drop(self.file_system.remove_file(PARTIAL_NAME)))
    }

    fn convert_file(&self, name: &str) -> io::Result<()> {
        let Some(source) = open_durable_file(self.file_system, name)? else { return Ok(()) };
        let (copy, size) = (self.file_system.create_file(PARTIAL_NAME)?, source.get_size()?);
        copy.write_all_at(&self.label, 0)?;
        let mut buffer = Vec::new();
        for offset in (0..size).step_by(WRITEBACK_BYTES as usize) {
            buffer.resize((size - offset).min(WRITEBACK_BYTES) as usize, 0);
            source.read_exact_at(&mut buffer, offset)?;
            copy.write_all_at(&buffer, self.label.len() as u64 + offset)?;
        }
        install_file(self.file_system, &*copy, PARTIAL_NAME, name)
    }
}
