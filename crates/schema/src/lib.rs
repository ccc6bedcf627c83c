//! Keyspace and trigger definitions.

use serde::{Deserialize, Serialize};

/// The keyspaces of a cluster, in order of creation. Retired keyspaces keep their names and indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schema {}

/// One step of schema evolution. Every replica applies the same changes in the same order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaChange {
    /// Stands in for `AddKeyspace`, `AddTrigger` and `AddGroup`, which the owner of this crate defines.
    AddKeyspace,
    /// Makes a group that was added as inactive readable through `FEED`.
    ActivateGroup {
        trigger: String,
        group: String,
    },
    RetireKeyspace {
        keyspace: String,
    },
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SchemaError(String);

impl Schema {
    /// Returns the changes that add the definitions in the TOML `text` to this schema.
    ///
    /// A group that is added to an existing keyspace requires `backfill`. With `Some(false)` it is added as inactive:
    /// the caller acknowledges the events that have already fired, and then applies `ActivateGroup`.
    pub fn plan_changes(
        &self,
        _text: &str,
        _regions: &[String],
        _backfill: Option<bool>,
    ) -> Result<Vec<SchemaChange>, SchemaError> {
        todo!()
    }

    /// Applies `change`, or leaves the schema unchanged if `change` is not valid for it.
    pub fn apply_change(&mut self, _change: &SchemaChange) -> Result<(), SchemaError> {
        todo!()
    }

    /// Returns the trigger and group names of every inactive group.
    pub fn list_inactive_groups(&self) -> Vec<(String, String)> {
        todo!()
    }

    pub fn format_toml(&self) -> String {
        todo!()
    }
}
