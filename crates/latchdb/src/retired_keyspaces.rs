//! Lets a shard from a fallback backup repeat an addition whose file has a keyspace that another shard has retired since.

use std::collections::BTreeMap;

use latchdb_command::admin::AdminRequest;
use latchdb_schema::Schema;

use crate::shard_schemas::{ShardSchema, filter_keyspaces};
use crate::shards::Shards;

/// By shard, the keyspaces of a file that it has retired, and that a restored shard which awaits `accept-loss` has not.
#[derive(Default)]
pub struct RetiredKeyspaces(BTreeMap<usize, Vec<String>>);

impl RetiredKeyspaces {
    pub fn find(shards: &Shards<'_>, schemas: &[(usize, ShardSchema)], request: &AdminRequest) -> RetiredKeyspaces {
        let (AdminRequest::ApplySchema { schema, .. } | AdminRequest::PlanSchema { schema, .. }) = request else {
            return RetiredKeyspaces::default();
        };
        // A shard reports an invalid file.
        let requested = Schema::parse_formatted(schema).unwrap_or_default();
        let is_restored = |index: usize| {
            let status = shards.get_connection(index).and_then(|connection| connection.get_status());
            status.is_ok_and(|status| status.is_restore_unaccepted)
        };
        let mut names = BTreeMap::<usize, Vec<String>>::new();
        for name in requested.get_keyspaces().iter().map(|keyspace| &keyspace.name) {
            let (ahead, behind): (Vec<_>, Vec<_>) =
                schemas.iter().partition(|(_, schema)| schema.retired_names.contains(name));
            if !ahead.is_empty() && behind.iter().any(|(index, _)| is_restored(*index)) {
                ahead.iter().for_each(|(index, _)| names.entry(*index).or_default().push(name.clone()));
            }
        }
        RetiredKeyspaces(names)
    }

    pub fn iter_shard_indexes(&self) -> impl Iterator<Item = usize> {
        self.0.keys().copied()
    }

    /// Returns `request` without the keyspaces that the shard `index` has retired. That shard already has the groups of the file,
    /// and the option for their backfill may refer to an omitted one.
    pub fn adapt_request(&self, index: usize, request: &AdminRequest) -> anyhow::Result<AdminRequest> {
        let mut request = request.clone();
        if let Some(names) = self.0.get(&index)
            && let AdminRequest::ApplySchema { schema, backfill } | AdminRequest::PlanSchema { schema, backfill } =
                &mut request
        {
            *schema = filter_keyspaces(schema, |name| names.iter().all(|retired| retired != name))?;
            *backfill = None;
        }
        Ok(request)
    }
}
