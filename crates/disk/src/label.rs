//! The label that starts every file of a data directory, and names the file's owner.

use std::io;

use crate::File;
use crate::header::{HEADER_BYTES, Header, LAYOUT_VERSION, build_version_error, read_u32, read_u64};
use crate::{checkpoint, segment, small_file};

/// The storage version that this release writes. Files of version 1 have no label.
pub const FORMAT_VERSION: u32 = 2;

const NAME_OFFSET: usize = 16;
const MAX_NAME_BYTES: usize = 84;
const CHECKSUM_OFFSET: usize = NAME_OFFSET + MAX_NAME_BYTES;
const OWNER_BYTES: usize = CHECKSUM_OFFSET + 4;

/// The contents of a file follow this many bytes: a header, and two copies of the owner.
pub const LABEL_BYTES: usize = HEADER_BYTES + 2 * OWNER_BYTES;

/// The replica that a file belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster_id: u64,
    pub genesis_hash: u64,
    pub replica_name: String,
}

impl Owner {
    pub(crate) fn encode_label(&self) -> io::Result<Vec<u8>> {
        let name = &self.replica_name;
        if name.len() > MAX_NAME_BYTES {
            let message = format!("replica name {name:?} exceeds the limit of {MAX_NAME_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut copy = [&self.cluster_id.to_le_bytes(), &self.genesis_hash.to_le_bytes(), name.as_bytes()].concat();
        copy.resize(CHECKSUM_OFFSET, 0);
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        // Version 1 reads a small file first. This magic makes it stop at the version, instead of finding corruption.
        let header = Header { magic: *small_file::MAGIC, salt: 0, version: FORMAT_VERSION };
        Ok([header.encode(), copy.repeat(2)].concat())
    }

    fn decode_copy(copy: &[u8]) -> Option<Owner> {
        (crc32fast::hash(&copy[..CHECKSUM_OFFSET]) == read_u32(copy, CHECKSUM_OFFSET)).then(|| Owner {
            cluster_id: read_u64(copy, 0),
            genesis_hash: read_u64(copy, 8),
            replica_name: String::from_utf8_lossy(&copy[NAME_OFFSET..CHECKSUM_OFFSET]).trim_end_matches('\0').into(),
        })
    }

    /// Fails unless `self`, the owner of the file `file_name`, is `expected`.
    pub fn check_equal(&self, expected: &Owner, file_name: &str) -> io::Result<()> {
        let reason = if self.cluster_id != expected.cluster_id {
            format!(
                "belongs to cluster {:016x}, but genesis_file is that of cluster {:016x}: move the files of the other \
                 cluster away",
                self.cluster_id, expected.cluster_id
            )
        } else if self.replica_name != expected.replica_name {
            format!("belongs to replica {:?}, but name is {:?}", self.replica_name, expected.replica_name)
        } else if self.genesis_hash != expected.genesis_hash {
            format!(
                "was written under a genesis with hash {:016x}, but genesis_file has hash {:016x}: put back the \
                 unedited genesis_file",
                self.genesis_hash, expected.genesis_hash
            )
        } else {
            return Ok(());
        };
        Err(io::Error::other(format!("file {file_name:?} {reason}")))
    }
}

/// What the first bytes of a file say about its owner.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Label {
    Owner(Owner),
    /// A log segment, checkpoint or small file of storage version 1.
    Version1,
    /// Both copies are corrupt, or the file is not a data file.
    Unknown,
}

impl Label {
    /// Fails if the file has a later storage version.
    pub fn decode(name: &str, prefix: &[u8]) -> io::Result<Label> {
        let magics = [segment::MAGIC, checkpoint::MAGIC, small_file::MAGIC];
        match Header::decode(prefix).filter(|header| magics.contains(&&header.magic)).map(|header| header.version) {
            Some(LAYOUT_VERSION) => Ok(Label::Version1),
            Some(FORMAT_VERSION) | None => {
                let copies = prefix.get(HEADER_BYTES..LABEL_BYTES).unwrap_or_default();
                Ok(copies.chunks(OWNER_BYTES).find_map(Owner::decode_copy).map_or(Label::Unknown, Label::Owner))
            }
            Some(version) => Err(build_version_error(name, version, FORMAT_VERSION)),
        }
    }
}

/// Returns the label and the header after it, or as much of them as `file` has.
pub(crate) fn read_prefix(file: &dyn File) -> io::Result<Vec<u8>> {
    let mut prefix = vec![0; LABEL_BYTES + HEADER_BYTES];
    match file.read_exact_at(&mut prefix, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => file.read_all(),
        result => result.map(|()| prefix),
    }
}
