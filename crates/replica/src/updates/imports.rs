//! Keeps an import from firing events for a consumer group that it does not know of.
//!
//! A batch counts as older than a group exactly if its origin lacks that group. So only the origin can check this, in the
//! turn in which it validates the rows.

use latchdb_command::admin::{IMPORT_SCHEMA_CHANGED, ImportMode};
use latchdb_command::{CommandError, ErrorCode, PackedUpdates, get_keyspace};
use latchdb_schema::Schema;
use latchdb_store::ConnectionSchema;

use super::UpdatePipeline;
use super::bulk_limiter::Sender;
use super::open_requests::{RequestKind, Requester, SubRequest};
use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

const ORIGIN_LACKS_GROUP: CommandError =
    CommandError::new_static(ErrorCode::Lagging, "the origin lacks a consumer group that the import has to cover");

fn find_schema_error(schema: &Schema, sub_request: &SubRequest) -> Option<CommandError> {
    let group_count = sub_request.connection_schema?.import_group_count?;
    let Some(new_groups) = schema.get_groups().get(group_count as usize..) else { return Some(ORIGIN_LACKS_GROUP) };
    let has_new_group = |index| {
        new_groups.iter().any(|group| schema.get_triggers()[group.trigger_index as usize].keyspace_index == index)
    };
    let mut keyspaces = sub_request.updates.iter().filter_map(|update| schema.find_keyspace(get_keyspace(update.key)));
    (!new_groups.is_empty() && keyspaces.any(|keyspace| has_new_group(keyspace.index))).then_some(IMPORT_SCHEMA_CHANGED)
}

impl UpdatePipeline {
    /// See `AdminRequest::ImportWithSchema`.
    pub fn submit_import(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        id: RequestId,
        updates: PackedUpdates,
        mode: ImportMode,
        group_count: u32,
    ) {
        let mut sub_request = self.open.open_request(Requester::Import(id), updates, state.get_time());
        sub_request.kind = match mode {
            ImportMode::Client => RequestKind::Ordinary,
            ImportMode::Admin => RequestKind::Import,
            ImportMode::Baseline => RequestKind::Baseline,
        };
        sub_request.connection_schema =
            Some(ConnectionSchema { import_group_count: Some(group_count), ..ConnectionSchema::default() });
        sub_request.memory_pressure = self.memory_pressure;
        self.admit_sub_request(state, outbox, Sender::Connection(0), sub_request, &[]);
    }

    /// Call it directly before the queue is validated.
    pub(super) fn fail_imports_of_other_schema(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        for index in (0..self.queue.len()).rev() {
            if let Some(error) = find_schema_error(state.get_store().get_schema(), &self.queue[index])
                && let Some(sub_request) = self.queue.remove(index)
            {
                self.queue_bytes -= sub_request.updates.as_bytes().len();
                self.open.fail_sub_request(state, outbox, &sub_request, &error);
            }
        }
    }
}
