//! Detects a move that only some shards have finished, which leaves the keys of one keyspace under two names.

use latchdb_schema::Schema;

/// Describes such a move among the `schemas` of all shards, if it concerns one of the keyspaces `names`, or there are none.
pub fn find_split_move(schemas: &[Schema], names: &[String]) -> Option<String> {
    let is_unretired = |name: &str| {
        schemas.iter().filter_map(|schema| schema.find_keyspace(name.as_bytes())).any(|keyspace| !keyspace.is_retired)
    };
    schemas.iter().flat_map(Schema::get_keyspaces).filter(|keyspace| keyspace.is_retired).find_map(|keyspace| {
        let (source, destination) = (&keyspace.name, keyspace.moved_to.as_ref()?);
        let is_exported = names.is_empty() || names.contains(source) || names.contains(destination);
        (is_exported && is_unretired(source)).then(|| {
            format!("only some shards have moved keyspace {source:?} to {destination:?}, so its keys have two names")
        })
    })
}
