//! A chain of backups in one directory. Each backup adds a **part** with what has changed, and then a **manifest**.
//!
//! Both are backup files. A manifest has one chunk: `MANIFEST_VERSION` and JSON. The first chunk of a part is `PART_VERSION` and
//! its file name, and the chunks of a whole backup follow. So no release mistakes a part for a backup.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::path::Path;

use latchdb_command::admin::Binary;
use latchdb_disk::{create_backup_file, open_backup_file};
use serde::{Deserialize, Serialize};

use crate::ServerError;

pub const MANIFEST_VERSION: u8 = 4;
pub(super) const PART_VERSION: u8 = 5;
const MANIFEST_SUFFIX: &str = ".backup";
const NUMBER_DIGIT_COUNT: usize = 8;

/// What one part has of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainLink {
    pub part_name: String,
    /// The number of the shard's chunks that precede those of undecided batches.
    pub applied_chunk_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardChain {
    /// Oldest first. The first is a full backup of the shard.
    pub links: Vec<ChainLink>,
    /// The `base_position` of the next backup.
    pub position: Binary,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BackupManifest {
    /// The part that this backup has added. A shard that it lacks is missing, and keeps the chain of the previous backup.
    pub part_name: String,
    /// The size of each part that `chains` name.
    pub part_sizes: BTreeMap<String, u64>,
    /// By shard index.
    pub chains: BTreeMap<usize, ShardChain>,
}

impl BackupManifest {
    pub fn format_name(number: u64) -> String {
        format!("{number:0NUMBER_DIGIT_COUNT$}{MANIFEST_SUFFIX}")
    }

    /// Simultaneous backups have the same `number`, and differ in the rest of the name.
    pub fn create_part_name(number: u64) -> String {
        format!("{number:0NUMBER_DIGIT_COUNT$}-{:016x}.part", rand::random::<u64>())
    }

    /// Returns the highest number of the manifests among `names`.
    pub fn find_last_number<'a>(names: impl Iterator<Item = &'a String>) -> Option<u64> {
        let parse_name = |name: &String| {
            let number = name.strip_suffix(MANIFEST_SUFFIX)?.parse::<u32>().ok()?.into();
            (BackupManifest::format_name(number) == *name).then_some(number)
        };
        names.filter_map(parse_name).max()
    }

    /// Returns `None` if `path` is another kind of backup file.
    pub fn read_file(path: &Path) -> Result<Option<BackupManifest>, ServerError> {
        let read_manifest = || -> Result<_, Box<dyn Error>> {
            let mut reader = open_backup_file(path)?;
            let chunk = reader.read_chunk()?.unwrap_or_default();
            let Some(json) = chunk.strip_prefix(&[MANIFEST_VERSION]) else { return Ok(None) };
            reader.read_chunk()?;
            let manifest: BackupManifest = serde_json::from_slice(json)?;
            let linked_names = manifest.chains.values().flat_map(|chain| &chain.links).map(|link| &link.part_name);
            for name in linked_names.chain([&manifest.part_name]).chain(manifest.part_sizes.keys()) {
                if !manifest.part_sizes.contains_key(name) || Path::new(name).file_name() != Some(name.as_ref()) {
                    return Err(format!("the manifest has the invalid part name {name:?}").into());
                }
            }
            Ok(Some(manifest))
        };
        read_manifest().map_err(|error| ServerError::from_file(path, error))
    }

    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        let mut writer = create_backup_file(path)?;
        writer.write_chunk(&[vec![MANIFEST_VERSION], serde_json::to_vec(self)?].concat())?;
        writer.finish_file()
    }

    /// Fails with the name of each part that is absent, or has another size. `find_size` takes the name of a part.
    pub fn check_parts(&self, find_size: impl Fn(&str) -> Option<u64>) -> Result<(), String> {
        let describe_problem = |(name, &expected_size): (&String, &u64)| match find_size(name) {
            None => Some(format!("part {name:?} is missing")),
            Some(size) if size != expected_size => {
                Some(format!("part {name:?} has {size} bytes: expected {expected_size}"))
            }
            Some(_) => None,
        };
        let problems = Vec::from_iter(self.part_sizes.iter().filter_map(describe_problem));
        if problems.is_empty() { Ok(()) } else { Err(problems.join(", and ")) }
    }
}
