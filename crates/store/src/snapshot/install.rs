//! Joining snapshot chunks, with the same staged prefetch as batches.

use arrayvec::ArrayVec;
use latchdb_command::RegionSet;

use crate::codec::DecodeError;
use crate::codec::chunk::{ChunkReader, ChunkRecord, ChunkWriter, Stamp};
use crate::codec::name::NameDecoder;
use crate::codec::packing::unpack_chunk;
use crate::feed::MARK_PAYLOAD;
use crate::keyspace::{Access, Observers, Target};
use crate::table::PrefetchQueue;
use crate::table::table_id::TableId;
use crate::{GROUP_LENGTH, Store};

#[cold]
pub(crate) fn reject_record(table: TableId) -> DecodeError {
    DecodeError::new(format!("snapshot chunk has a record for table {table:?} that does not match the schema"))
}

/// Calls `visit` with groups of the records of `chunk`. Those whose table `is_deferred` are copied to `deferred` instead.
#[inline(always)]
pub(crate) fn visit_record_groups(
    chunk: &[u8],
    names: &mut NameDecoder,
    is_deferred: impl Fn(TableId) -> bool,
    deferred: &mut ChunkWriter,
    mut visit: impl FnMut(&[ChunkRecord<'_>], &NameDecoder) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    let chunk = unpack_chunk(chunk)?;
    let mut reader = ChunkReader::new(&chunk)?;
    while !reader.is_empty() {
        names.begin_group();
        let mut records = ArrayVec::<_, GROUP_LENGTH>::new();
        while !reader.is_empty() && !records.is_full() && names.has_capacity() {
            let record = reader.read_record(names).ok_or_else(|| DecodeError::new("snapshot chunk is corrupt"))?;
            if is_deferred(record.table) {
                deferred.put_record(record.table, names.get_name(record.name), record.payload);
            } else {
                records.push(record);
            }
        }
        visit(&records, names)?;
    }
    Ok(())
}

/// Runs `change` in the epoch `stamp`, or in the current one.
#[inline(always)]
fn run_with_stamp<T>(observers: &mut Observers, stamp: Option<Stamp>, change: impl FnOnce(&mut Observers) -> T) -> T {
    let current_epoch = observers.epoch;
    observers.epoch = stamp.map_or(current_epoch, |stamp| stamp.get().into());
    let result = change(observers);
    observers.epoch = current_epoch;
    result
}

impl Store {
    /// Joins a snapshot chunk into the state. Counter columns and dots are joined only for the `adopted` regions: the
    /// caller guarantees that the snapshot's frontier dominates its own there, and applies no batch of those regions
    /// until `finish_install`. The caller has applied every schema change that the source had.
    ///
    /// A key can be partly installed, so the caller raises the finality watermarks only after the last chunk.
    pub fn install_chunk(&mut self, chunk: &[u8], adopted: RegionSet) -> Result<(), DecodeError> {
        self.install_other_tables(chunk, adopted, |_| false, &mut ChunkWriter::default())
    }

    /// Installs `chunk`, except that it copies the records whose table `is_deferred` to `deferred`.
    pub(crate) fn install_other_tables(
        &mut self,
        chunk: &[u8],
        adopted: RegionSet,
        is_deferred: impl Fn(TableId) -> bool,
        deferred: &mut ChunkWriter,
    ) -> Result<(), DecodeError> {
        self.cold.installation.adopted = adopted;
        let mut buffer = Vec::new();
        self.run_with_scratch(|store, scratch| {
            visit_record_groups(chunk, &mut scratch.names, is_deferred, deferred, |records, names| {
                store.install_records(records, names, adopted, &mut buffer)
            })
        })?;
        // The keys of a closed keyspace can then leave memory during the installation.
        self.refresh_keyspace_closes();
        Ok(())
    }

    /// Call it after the last chunk of a snapshot, in the step that adopts its stream positions.
    pub fn finish_install(&mut self, adopted: RegionSet) {
        self.cold.installation = Default::default();
        self.writers.adopt_staged_tables(adopted);
        self.observers.watches.trigger_deferred_tables();
        let triggers = self.keyspaces.iter_resident().flat_map(|keyspace| &keyspace.triggers);
        triggers.for_each(|trigger| self.maintenance.await_race(trigger.index));
    }

    pub(crate) fn install_records(
        &mut self,
        records: &[ChunkRecord<'_>],
        names: &NameDecoder,
        adopted: RegionSet,
        buffer: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let mut targets = ArrayVec::<Target<'_>, GROUP_LENGTH>::new();
        let mut payloads = ArrayVec::<&[u8], GROUP_LENGTH>::new();
        let mut run_keys = ArrayVec::<_, GROUP_LENGTH>::new();
        let mut queue = PrefetchQueue::default();
        let mut acknowledgements = ArrayVec::<_, GROUP_LENGTH>::new();
        for record in records {
            let name = names.get_name(record.name);
            match record.table {
                TableId::Keyspace(index) if (index as usize) < self.keyspaces.len() => {
                    targets.push(self.keyspaces.locate_name(index, name));
                    payloads.push(record.payload);
                    run_keys.push((index, record.stamp));
                }
                TableId::Group(index) if record.payload == MARK_PAYLOAD => self.mark_key(index, name),
                TableId::Group(index) if (index as usize) < self.observers.feeds.get_group_count() => {
                    let (feed, key) = (self.observers.feeds.get_feed(index), self.keyspaces.hash_name(name));
                    if !self.keyspaces[feed.keyspace_index].is_retired() {
                        queue.push_address(feed.events.get_table().get_bucket_address(key));
                        acknowledgements.push((index, key, record.stamp));
                    }
                }
                TableId::Dots => {
                    self.writers
                        .install_record(name, record.payload, adopted)
                        .ok_or_else(|| reject_record(record.table))?;
                }
                TableId::Proposals => run_with_stamp(&mut self.observers, record.stamp, |observers| {
                    self.keyspaces.install_proposal(name, record.payload, observers)
                })
                .ok_or_else(|| reject_record(record.table))?,
                table => return Err(reject_record(table)),
            }
        }
        queue.issue_prefetches();
        self.keyspaces.find_ordered_candidates(&mut targets);
        self.keyspaces.prefetch_cells(&targets, |_| Access::Content);
        let mut range = 0..0;
        for run in run_keys.chunk_by(PartialEq::eq) {
            range = range.end..range.end + run.len();
            let (keyspace_index, stamp) = run[0];
            let keyspace = &mut self.keyspaces[keyspace_index as usize];
            if !keyspace.is_retired() {
                let outcome = run_with_stamp(&mut self.observers, stamp, |observers| {
                    keyspace.join_payloads(
                        &targets[range.clone()],
                        &payloads[range.clone()],
                        adopted,
                        buffer,
                        observers,
                    )
                });
                outcome.ok_or_else(|| reject_record(keyspace.get_table_id()))?;
            }
        }
        for (group_index, key, stamp) in acknowledgements {
            let keyspace = &mut self.keyspaces[self.observers.feeds.get_feed(group_index).keyspace_index];
            run_with_stamp(&mut self.observers, stamp, |observers| {
                keyspace.acknowledge_event(group_index, key, observers)
            });
        }
        Ok(())
    }
}
