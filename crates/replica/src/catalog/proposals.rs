//! The keys that decide catalog versions. The earlier changes select one of a version's two keys, and the other stays empty.

use latchdb_schema::{Schema, SchemaChange};
use latchdb_store::{CATALOG_KEYSPACE, SPANNING_CATALOG_PREFIX, Store};
use latchdb_stream::Scope;

use super::CatalogChange;

/// `Scope::Regional` is that of the spanning region.
pub(crate) fn format_version_key(version: u32, scope: Scope) -> Vec<u8> {
    match scope {
        Scope::Global => format!("{CATALOG_KEYSPACE}:{version}").into_bytes(),
        Scope::Regional => format!("{SPANNING_CATALOG_PREFIX}{version}").into_bytes(),
    }
}

/// Returns the encoded changes that were proposed for `version`, whether or not it is decided.
pub(crate) fn list_proposals(store: &Store, version: u32) -> Vec<Vec<u8>> {
    Scope::BOTH.into_iter().flat_map(|scope| store.list_catalog_values(&format_version_key(version, scope))).collect()
}

/// Returns the change that a key with the values `proposals` decides if it gets no other.
pub(crate) fn resolve_proposals(proposals: &[Vec<u8>]) -> CatalogChange {
    match proposals {
        [value] => postcard::from_bytes(value).unwrap_or(CatalogChange::Void),
        _ => CatalogChange::Void,
    }
}

/// Whether the change after `version` may retire a keyspace. If not, the barrier of any retirement is for a later version, and
/// so covers every update that is validated now.
pub(crate) fn may_retire_next(store: &Store, version: u32) -> bool {
    let is_retirement = |change: &SchemaChange| matches!(change, SchemaChange::RetireKeyspace { .. });
    list_proposals(store, version + 1).iter().all(|value| {
        matches!(postcard::from_bytes(value), Ok(CatalogChange::Schema(changes)) if changes.iter().any(is_retirement))
    })
}

/// Yields the keyspace of each race that `changes` add.
fn iter_race_keyspaces(changes: &[SchemaChange]) -> impl Iterator<Item = &String> {
    changes.windows(2).filter_map(|pair| match pair {
        [SchemaChange::AddTrigger { keyspace, .. }, SchemaChange::LimitTrigger { .. }] => Some(keyspace),
        _ => None,
    })
}

/// Yields those keyspaces of `schema` to which `changes` add a race, and whose origins need no admitted stream.
pub(super) fn iter_ordinary_race_keyspaces<'a>(
    changes: &'a [SchemaChange],
    schema: &Schema,
) -> impl Iterator<Item = &'a String> {
    iter_race_keyspaces(changes)
        .filter(|name| schema.find_keyspace(name.as_bytes()).is_some_and(|keyspace| !keyspace.is_spanning()))
}

/// Returns the version and the keyspace of each race that a proposal for a catalog after `version` adds. The last
/// item has the first version without a proposal in `store`, and no keyspace, since it may add a race to any.
pub(crate) fn list_possible_races(store: &Store, version: u32) -> Vec<(u32, Option<String>)> {
    let mut races = Vec::new();
    for (version, values) in (version + 1..).map(|version| (version, list_proposals(store, version))) {
        if values.is_empty() {
            races.push((version, None));
            break;
        }
        let CatalogChange::Schema(changes) = resolve_proposals(&values) else { continue };
        races.extend(iter_race_keyspaces(&changes).map(|keyspace| (version, Some(keyspace.clone()))));
    }
    races
}
