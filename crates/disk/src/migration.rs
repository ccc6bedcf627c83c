//! Converts a data directory of storage version 1, by copying each file behind a label.
//!
//! Release 0.1.0 recognizes a later version only by `identity`, and discards any other labelled file as corrupt. That
//! file is therefore converted first, and a marker records that others remain.

use std::io;

use crate::data_directory::{check_labels, is_final_name};
use crate::file_system::{WRITEBACK_BYTES, install_file, open_durable_file, replace_file};
use crate::label::{Label, Owner, read_prefix};
use crate::segment::scan_segment;
use crate::segment_pool::parse_segment_name;
use crate::{FileSystem, LogRecord, checkpoint};

/// The small file that every data directory has. Its version is that of the directory.
pub const IDENTITY_FILE: &str = "identity";

pub(crate) const MARKER_NAME: &str = "migration";
const PARTIAL_NAME: &str = "migration.partial";

/// The files that remain to be converted. An interrupted migration is found again, and continues.
pub struct Migration<'a> {
    file_system: &'a dyn FileSystem,
    label: Vec<u8>,
    names: Vec<String>,
}

impl<'a> Migration<'a> {
    /// Returns `None` unless the directory has version 1, or its migration is unfinished. Changes nothing.
    pub fn find(file_system: &'a dyn FileSystem, owner: &Owner) -> io::Result<Option<Migration<'a>>> {
        let (mut names, mut is_identity_converted, mut has_marker) = (Vec::new(), false, false);
        for (name, label) in check_labels(file_system, owner)? {
            match label {
                _ if name == MARKER_NAME => has_marker = true,
                Some(Label::Owner(_)) if name == IDENTITY_FILE => is_identity_converted = true,
                Some(Label::Version1) => names.push(name),
                _ => {}
            }
        }
        names.sort_by_key(|name| name != IDENTITY_FILE);
        let is_needed = has_marker || !(is_identity_converted || names.is_empty());
        Ok(is_needed.then_some(Migration { file_system, label: owner.encode_label()?, names }))
    }

    /// Whether the checkpoint is still unconverted, and can be read directly from the file system.
    pub fn includes_checkpoint(&self) -> bool {
        self.includes_file(checkpoint::NAME)
    }

    pub fn includes_file(&self, name: &str) -> bool {
        self.names.iter().any(|other| other == name)
    }

    /// Passes each intact record of the unconverted log segments to `visit`, with the name of its file.
    pub fn visit_log_records(&self, mut visit: impl FnMut(&str, LogRecord)) -> io::Result<()> {
        for name in self.names.iter().filter(|name| parse_segment_name(name).is_some()) {
            let Some(file) = self.file_system.open_file(name)? else { continue };
            scan_segment(name, &file.read_all()?, |record| visit(name, record))?;
        }
        Ok(())
    }

    /// Assigns the files to the owner, so the caller first checks whatever their contents reveal.
    pub fn convert_files(self) -> io::Result<()> {
        let result = replace_file(self.file_system, PARTIAL_NAME, MARKER_NAME, &self.label)
            .and_then(|()| self.names.iter().try_for_each(|name| self.convert_file(name)));
        result.inspect_err(|_| drop(self.file_system.remove_file(PARTIAL_NAME)))?;
        self.file_system.remove_file(MARKER_NAME)?;
        self.file_system.sync_directory()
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

/// Gives the genesis hash of `owner` to each file of that replica and cluster that has another one.
pub fn relabel_files(file_system: &dyn FileSystem, owner: &Owner) -> io::Result<()> {
    for name in file_system.list_files()?.into_iter().filter(|name| is_final_name(name)) {
        // `DataDirectory::open` reports an unreadable file.
        if let Some(file) = file_system.open_file(&name)?
            && let Ok(prefix) = read_prefix(&*file)
            && let Label::Owner(actual) = Label::decode(&name, &prefix)?
            && actual.genesis_hash != owner.genesis_hash
            && *owner == (Owner { genesis_hash: owner.genesis_hash, ..actual })
        {
            file.write_all_at(&owner.encode_label()?, 0)?;
            file.sync_data()?;
        }
    }
    Ok(())
}
