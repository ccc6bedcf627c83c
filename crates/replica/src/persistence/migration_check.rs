//! Finds log segments of another cluster in a directory of storage version 1, whose files name no owner.

use std::collections::BTreeMap;

use latchdb_command::StreamId;
use latchdb_disk::Migration;
use latchdb_stream::{Close, Descriptor, Record};

use crate::catalog::EncodedChange;
use crate::catalog::genesis::StartError;
use crate::persistence::disk::LogPayload;
use crate::state::ReplicatedState;

/// The decisions that all files of one cluster agree on, each with the name of the first file that has it.
#[derive(Default)]
struct Decisions {
    genesis_successors: BTreeMap<StreamId, (Option<Descriptor>, String)>,
    catalog_changes: BTreeMap<usize, (EncodedChange, String)>,
    /// The names of the first two files that contradict each other.
    contradiction: Option<[String; 2]>,
}

impl Decisions {
    fn add_close(&mut self, file_name: &str, close: &Close) {
        if close.descriptor.is_genesis() {
            let entry = self.genesis_successors.entry(close.descriptor.stream);
            let (successor, other_name) = entry.or_insert_with(|| (close.successor, file_name.to_owned()));
            if *successor != close.successor {
                self.contradiction.get_or_insert([other_name.clone(), file_name.to_owned()]);
            }
        }
    }

    fn add_changes(&mut self, file_name: &str, previous_version: usize, changes: &[EncodedChange]) {
        for (index, change) in (previous_version..).zip(changes) {
            let entry = self.catalog_changes.entry(index);
            let (other_change, other_name) = entry.or_insert_with(|| (change.clone(), file_name.to_owned()));
            if other_change != change {
                self.contradiction.get_or_insert([other_name.clone(), file_name.to_owned()]);
            }
        }
    }
}

/// Fails if the log segments of `migration` and the state of its `checkpoint` start a region in two ways, or have two
/// catalog changes of one version.
pub(crate) fn check_single_history(
    migration: &Migration<'_>,
    checkpoint: Option<&ReplicatedState>,
) -> Result<(), StartError> {
    let mut decisions = Decisions::default();
    if let Some(state) = checkpoint {
        let closes = state.get_table().get_streams().iter().filter_map(|stream| stream.close.as_ref());
        closes.for_each(|close| decisions.add_close("checkpoint", close));
        decisions.add_changes("checkpoint", 0, state.get_catalog().get_changes());
    }
    migration.visit_log_records(|name, record| match postcard::from_bytes(&record.payload) {
        Ok(LogPayload::Replication { record: Record::Close(close), .. }) => decisions.add_close(name, &close),
        Ok(LogPayload::Catalog(changes)) => decisions.add_changes(name, 0, &changes),
        _ => {}
    })?;
    let Some([first_name, second_name]) = decisions.contradiction else { return Ok(()) };
    Err(StartError::Failed(format!(
        "the files {first_name:?} and {second_name:?} of storage version 1 belong to different clusters, so nothing was \
         converted: move the files of the other cluster away, or start this one replica with an empty data directory"
    )))
}
