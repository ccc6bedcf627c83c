//! A backup file, with one snapshot for each shard.
//!
//! Without shards, the file has a [`BackupHeader`] and then the chunks of the snapshot. Otherwise its first chunk is
//! `SHARDED_VERSION` and the shard map as JSON. The chunks of all shards follow, interleaved, each with the index of its
//! shard as an extra last byte. A shard starts with its header, and is missing unless it ends with an empty chunk
//! and its source had data.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use latchdb_command::shards::ShardMap;
use latchdb_disk::{CheckpointError, CheckpointReader, CheckpointWriter, create_backup_file, open_backup_file};
use latchdb_replica::BackupHeader;

use super::backup_chain::{BackupManifest, PART_VERSION};
use crate::ServerError;

/// It shares its numbers with `BACKUP_VERSION`, so that an earlier release names the version that it cannot read.
const SHARDED_VERSION: u8 = 3;

/// One thread for each shard may write at a time. Dropping it removes the partial file.
pub struct BackupWriter {
    writer: Mutex<CheckpointWriter>,
    is_sharded: bool,
}

impl BackupWriter {
    /// With a `part_name`, the file is that part of a chain.
    pub fn create(path: &Path, map: Option<&ShardMap>, part_name: Option<&str>) -> io::Result<BackupWriter> {
        let mut writer = create_backup_file(path)?;
        if let Some(name) = part_name {
            writer.write_chunk(&[&[PART_VERSION], name.as_bytes()].concat())?;
        }
        if let Some(map) = map {
            writer.write_chunk(&[vec![SHARDED_VERSION], serde_json::to_vec(map)?].concat())?;
        }
        Ok(BackupWriter { writer: Mutex::new(writer), is_sharded: map.is_some() })
    }

    /// The first chunk of each shard must be its header.
    pub fn write_chunk(&self, shard_index: usize, mut chunk: Vec<u8>) -> io::Result<()> {
        chunk.extend(self.is_sharded.then_some(shard_index as u8));
        self.writer.lock().unwrap_or_else(PoisonError::into_inner).write_chunk(&chunk)
    }

    pub fn finish_shard(&self, shard_index: usize) -> io::Result<()> {
        if self.is_sharded { self.write_chunk(shard_index, Vec::new()) } else { Ok(()) }
    }

    pub fn finish_file(self) -> io::Result<()> {
        self.writer.into_inner().unwrap_or_else(PoisonError::into_inner).finish_file()
    }
}

/// The chunks of one shard in one file, after its header.
struct ChunkList {
    reader: Arc<CheckpointReader>,
    offsets: Vec<u64>,
    is_sharded: bool,
}

impl ChunkList {
    fn iter_chunks(&self) -> impl Iterator<Item = Result<Vec<u8>, CheckpointError>> {
        self.offsets.iter().map(|&(mut offset)| {
            let mut chunk = self.reader.read_chunk_at(&mut offset)?.unwrap_or_default();
            chunk.pop_if(|_| self.is_sharded);
            Ok(chunk)
        })
    }
}

/// The snapshot of one shard.
pub struct BackupSnapshot {
    pub header: BackupHeader,
    /// Those of the earlier parts of a chain, oldest first.
    earlier_chunks: Vec<ChunkList>,
    chunks: ChunkList,
}

impl BackupSnapshot {
    /// Yields the chunks after the header.
    pub fn iter_chunks(&self) -> impl Iterator<Item = Result<Vec<u8>, CheckpointError>> {
        let mut store = None;
        let mut filter_chunk = move |chunk: Vec<u8>| -> Result<_, Box<dyn Error>> {
            let store = match &store {
                Some(store) => store,
                None => store.insert(self.header.create_store()?),
            };
            Ok(store.remove_superseded_records(&chunk)?)
        };
        let earlier_chunks = self.earlier_chunks.iter().flat_map(ChunkList::iter_chunks).flat_map(move |chunk| {
            match chunk
                .and_then(|chunk| filter_chunk(chunk).map_err(|error| CheckpointError::Corrupt(error.to_string())))
            {
                Ok(chunks) => chunks.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        });
        earlier_chunks.chain(self.chunks.iter_chunks())
    }
}

pub struct Backup {
    /// `None` if the cluster had no shards.
    pub map: Option<ShardMap>,
    /// By shard.
    snapshots: Vec<Option<BackupSnapshot>>,
}

#[derive(Default)]
struct Section {
    header: Option<BackupHeader>,
    chunk_offsets: Vec<u64>,
    is_complete: bool,
}

impl Backup {
    /// Opens a whole backup, or the chain of a manifest. Checks every checksum, so that a damaged backup is rejected before
    /// anything is written.
    pub fn open(path: &Path) -> Result<Backup, ServerError> {
        let result = match BackupManifest::read_file(path)? {
            Some(manifest) => Backup::read_chain(path, &manifest),
            None => Backup::read_file(path, None),
        };
        result.map_err(|error| ServerError::from_file(path, error))
    }

    /// Checks the part `name` of a chain, which is at `path`, as a restore does.
    pub fn verify_part(path: &Path, name: &str) -> Result<(), String> {
        Backup::open_part(path, name).map(drop)
    }

    fn open_part(path: &Path, name: &str) -> Result<Backup, String> {
        Backup::read_file(path, Some(name)).map_err(|error| format!("part {name:?} is damaged: {error}"))
    }

    fn read_chain(manifest_path: &Path, manifest: &BackupManifest) -> Result<Backup, Box<dyn Error>> {
        manifest.check_parts(|name| Some(manifest_path.with_file_name(name).metadata().ok()?.len()))?;
        let (mut parts, mut problems) = (BTreeMap::new(), Vec::new());
        for name in manifest.part_sizes.keys() {
            match Backup::open_part(&manifest_path.with_file_name(name), name) {
                Ok(part) => _ = parts.insert(name, part),
                Err(problem) => problems.push(problem),
            }
        }
        let mut backup =
            parts.remove(&manifest.part_name).filter(|_| problems.is_empty()).ok_or_else(|| problems.join(", and "))?;
        for (index, snapshot) in backup.snapshots.iter_mut().enumerate() {
            let Some(snapshot) = snapshot else { continue };
            let chain = manifest.chains.get(&index).ok_or_else(|| format!("the manifest lacks shard {index}"))?;
            for link in chain.links.iter().filter(|link| link.part_name != manifest.part_name) {
                let part = parts.get_mut(&link.part_name).and_then(|part| part.snapshots.get_mut(index)?.take());
                let mut chunks = part.ok_or_else(|| format!("part {:?} lacks shard {index}", link.part_name))?.chunks;
                chunks.offsets.truncate(link.applied_chunk_count);
                snapshot.earlier_chunks.push(chunks);
            }
        }
        Ok(backup)
    }

    /// `part_name` is that of a part, which the file must then be.
    fn read_file(path: &Path, part_name: Option<&str>) -> Result<Backup, Box<dyn Error>> {
        let mut reader = open_backup_file(path)?;
        let mut first_chunk = reader.read_chunk()?.unwrap_or_default();
        match (first_chunk.strip_prefix(&[PART_VERSION]), part_name) {
            (None, None) => {}
            (Some(name), Some(expected)) if name == expected.as_bytes() => {
                first_chunk = reader.read_chunk()?.unwrap_or_default()
            }
            (_, Some(_)) => return Err("another file has replaced it".into()),
            (Some(_), None) => {
                return Err("this is one part of a backup: pass its directory, or a .backup file there".into());
            }
        }
        let map: Option<ShardMap> =
            first_chunk.strip_prefix(&[SHARDED_VERSION]).map(serde_json::from_slice).transpose()?;
        let mut sections = match &map {
            Some(map) => map.get_shards().iter().map(|_| Section::default()).collect(),
            None => vec![Section {
                header: Some(BackupHeader::decode(&first_chunk)?),
                chunk_offsets: Vec::new(),
                is_complete: true,
            }],
        };
        while let (offset, Some(mut chunk)) = (reader.get_offset(), reader.read_chunk()?) {
            let index = usize::from(chunk.pop_if(|_| map.is_some()).unwrap_or(0));
            let reject_chunk = || format!("the chunk at offset {offset} does not match the backup's shard map");
            let section = sections.get_mut(index).ok_or_else(reject_chunk)?;
            if section.header.is_none() {
                let shard = section.header.insert(BackupHeader::decode(&chunk)?).get_shard();
                shard
                    .filter(|shard| shard.index == index && Some(&shard.map) == map.as_ref())
                    .ok_or_else(reject_chunk)?;
            } else if chunk.is_empty() {
                section.is_complete = true;
            } else {
                section.chunk_offsets.push(offset);
            }
        }
        let reader = Arc::new(reader);
        let convert_section = |Section { header, chunk_offsets, is_complete }| {
            // The replicas of a shard that has lost every disk may run again.
            let header = header.filter(|header| is_complete && !(map.is_some() && header.lacks_all_data()))?;
            let chunks = ChunkList { reader: reader.clone(), offsets: chunk_offsets, is_sharded: map.is_some() };
            Some(BackupSnapshot { header, earlier_chunks: Vec::new(), chunks })
        };
        let snapshots = sections.into_iter().map(convert_section).collect();
        Ok(Backup { map, snapshots })
    }

    /// Yields the snapshots in order of their shards, without the missing ones.
    pub fn iter_snapshots(&self) -> impl Iterator<Item = &BackupSnapshot> {
        self.snapshots.iter().flatten()
    }

    pub fn list_missing_shards(&self) -> Vec<usize> {
        (0..self.snapshots.len()).filter(|&index| self.snapshots[index].is_none()).collect()
    }

    /// Prepares a restore: a move that only some shards had begun at their snapshots begins in the others too.
    pub fn begin_partial_moves(&mut self) -> Result<(), ServerError> {
        let mut moves = Vec::new();
        for snapshot in self.iter_snapshots() {
            moves.extend(snapshot.header.list_moves()?);
        }
        for snapshot in self.snapshots.iter_mut().flatten() {
            snapshot.header.begin_missing_move(&moves)?;
        }
        Ok(())
    }

    /// Takes each missing shard from `fallback`, which must be a backup of the same cluster.
    pub fn fill_missing_shards(&mut self, fallback: Backup) -> Result<(), ServerError> {
        if fallback.map != self.map {
            return Err(ServerError::InvalidConfiguration("the two backups belong to different clusters".to_owned()));
        }
        for (snapshot, fallback) in self.snapshots.iter_mut().zip(fallback.snapshots) {
            *snapshot = snapshot.take().or(fallback);
        }
        Ok(())
    }
}
