//! The `survives` setting. A keyspace that survives a region is one whose home is the spanning region.

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_lattice::LatticeType;
use serde::Deserialize;

use crate::file::KeyspaceTable;
use crate::{Keyspace, SchemaError};

/// The greatest failure that loses no acknowledged update of a keyspace, and stops none of its seals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Survives {
    FailureGroup,
    Region,
}

/// The home regions that a schema file may select.
#[derive(Clone, Copy)]
pub(crate) struct HomeRegions<'a> {
    pub names: &'a [String],
    /// Whether a new keyspace that can seal or has a trigger survives a region by default.
    pub has_spanning_default: bool,
}

impl Keyspace {
    /// Whether it has `survives = "region"`.
    pub fn is_spanning(&self) -> bool {
        self.home_region.as_deref() == Some(SPANNING_REGION_NAME)
    }

    /// Whether it needs `survives = "failure_group"` to be created as it is in a cluster with spanning members.
    pub(crate) fn overrides_spanning_default(&self) -> bool {
        self.home_region.is_none() && (self.is_sealable || !self.trigger_indexes.is_empty())
    }
}

impl<'a> HomeRegions<'a> {
    pub fn new(names: &'a [String]) -> HomeRegions<'a> {
        HomeRegions { names, has_spanning_default: names.iter().any(|name| name == SPANNING_REGION_NAME) }
    }

    /// Returns the home region of the keyspace `name`. If `table` omits `survives`, an `existing` keyspace keeps its value.
    /// `inherits_trigger` is set if a move copies a trigger to it.
    pub fn resolve_home_region(
        &self,
        name: &str,
        table: &KeyspaceTable,
        existing: Option<&Keyspace>,
        inherits_trigger: bool,
    ) -> Result<Option<String>, SchemaError> {
        let reject = |reason| Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason });
        let is_spanning = match (table.survives, &table.home_region) {
            (Some(Survives::Region), Some(region)) => {
                return reject(format!(
                    "survives = \"region\" contradicts home_region {region:?}, which alone would accept its updates"
                ));
            }
            // The home of an existing keyspace can have been removed.
            (_, Some(region)) if existing.is_some_and(|keyspace| keyspace.home_region == table.home_region) => {
                return Ok(Some(region.clone()));
            }
            (_, Some(region)) if !self.names.contains(region) => {
                let regions = Vec::from_iter(self.names.iter().filter(|name| *name != SPANNING_REGION_NAME));
                return reject(format!("home_region {region:?} is not a region: expected one of {regions:?}"));
            }
            (_, Some(region)) => return Ok(Some(region.clone())),
            (Some(Survives::Region), None) if self.names.iter().all(|name| name != SPANNING_REGION_NAME) => {
                let reason = "survives = \"region\" requires replicas with spanning = true in at least 3 regions: add \
                              them to the topology, or with `replica add`";
                return reject(reason.to_owned());
            }
            (Some(survives), None) => survives == Survives::Region,
            (None, None) => existing.map_or_else(
                || self.has_spanning_default && (can_seal(table) || inherits_trigger || !table.triggers.is_empty()),
                Keyspace::is_spanning,
            ),
        };
        Ok(is_spanning.then(|| SPANNING_REGION_NAME.to_owned()))
    }
}

fn can_seal(table: &KeyspaceTable) -> bool {
    let definition = table.build_definition(None);
    definition.is_sealable || matches!(definition.lattice_type.parse(), Ok(LatticeType::Slots { .. }))
}
