//! A temporary file without a name, for data that exceeds a queue in memory. No later process reads it.

use std::io;

use crate::checkpoint::release_blocks;
use crate::header::compute_checksum;
use crate::{COLD_FILE_PREFIX, File, FileSystem};

/// Several threads may write and read disjoint ranges at once.
pub struct SpoolFile {
    file: Box<dyn File>,
    salt: u64,
}

impl SpoolFile {
    pub fn create(file_system: &dyn FileSystem) -> io::Result<SpoolFile> {
        let salt = file_system.generate_salt();
        // If the process dies before the removal, `remove_other_cold_files` deletes the file at the next start.
        let name = format!("{COLD_FILE_PREFIX}{salt:016x}.spool");
        let file = file_system.create_file(&name);
        file_system.remove_file(&name)?;
        Ok(SpoolFile { file: file?, salt })
    }

    /// Returns the checksum for `read_range`.
    pub fn write_range(&self, offset: u64, bytes: &[u8]) -> io::Result<u32> {
        self.file.write_all_at(bytes, offset)?;
        Ok(compute_checksum(self.salt, offset, &[bytes]))
    }

    /// Bounds the dirty data that a log sync can queue behind.
    pub fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    pub fn read_range(&self, offset: u64, length: usize, checksum: u32) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        if compute_checksum(self.salt, offset, &[&bytes]) != checksum {
            let message = format!("the {length} bytes at offset {offset} of a spool file fail their checksum");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(bytes)
    }

    /// Frees the blocks of the file in steps.
    pub fn release_blocks(self) -> io::Result<()> {
        release_blocks(&*self.file)
    }
}
