//! What initialization fixes for a cluster.

use latchdb_command::admin::MemberDefinition;
use latchdb_command::shards::ShardAssignment;
use latchdb_command::{ClusterId, SPANNING_REGION_NAME, StreamId};
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::wire::encoding::encode_value;
use crate::wire::version::WireVersions;

/// The first line of `Genesis::schema` in a cluster whose initial keyspaces hash event IDs with SipHash. The catalog
/// cannot record that, because a replica may accept updates to them before it has any catalog change.
const KEYED_EVENT_HASH_LINE: &str = "keyed_event_hash = true\n";
/// Follows that line in a cluster that was initialized with wire version 7 or later. No activation can add it: a backup from
/// before the activation would not show which IDs the triggers had that the lost cluster created later.
const TRIGGER_EVENT_IDS_LINE: &str = "trigger_event_ids = true\n";

/// Every replica starts from the same value. Later changes are replicated through the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub cluster_id: ClusterId,
    /// Seeds event hashes and feed event IDs. A restored cluster keeps it.
    pub event_seed: u64,
    /// The index of a member is its `ReplicaId`.
    pub members: Vec<MemberDefinition>,
    /// The initial schema as TOML. Read it with `get_schema_text`.
    pub schema: String,
    /// `None` in a deployment with one shard. It is stored separately, so that the encoding of the other fields stays that of 0.3.0.
    #[serde(skip)]
    pub shard: Option<ShardAssignment>,
}

/// Ends the schema of a cluster that was created with spanning members. A restore keeps the schema and replaces the members,
/// so the default of `survives` cannot be derived from those.
const SPANNING_DEFAULT_LINE: &str = "\n# latchdb: created with spanning members\n";

impl Genesis {
    /// Returns the suffix that `shard` adds to the input of each hash of a genesis. It is empty without shards.
    pub fn encode_shard(&self) -> Vec<u8> {
        self.shard.as_ref().map_or_else(Vec::new, |shard| encode_value(shard).into())
    }

    /// Call it once, for a new cluster.
    pub fn record_spanning_default(&mut self) {
        if self.members.iter().any(|member| member.region == SPANNING_REGION_NAME) {
            self.schema.push_str(SPANNING_DEFAULT_LINE);
        } else if self.has_spanning_default() {
            self.schema.push('\n');
        }
    }

    pub(crate) fn has_spanning_default(&self) -> bool {
        self.schema.ends_with(SPANNING_DEFAULT_LINE)
    }

    /// Call it once, for a new cluster.
    pub fn enable_keyed_event_hash(&mut self) {
        self.schema.insert_str(0, KEYED_EVENT_HASH_LINE);
    }

    pub(crate) fn has_keyed_event_hash(&self) -> bool {
        self.schema.starts_with(KEYED_EVENT_HASH_LINE)
    }

    /// Call it once, for a new cluster, before `enable_keyed_event_hash`. See `Store::enable_trigger_event_ids`.
    pub fn enable_trigger_event_ids(&mut self) {
        self.schema.insert_str(0, TRIGGER_EVENT_IDS_LINE);
    }

    pub(crate) fn has_trigger_event_ids(&self) -> bool {
        self.schema.strip_prefix(KEYED_EVENT_HASH_LINE).is_some_and(|text| text.starts_with(TRIGGER_EVENT_IDS_LINE))
    }

    /// Returns the schema file from which the cluster was initialized.
    pub fn get_schema_text(&self) -> &str {
        let text = self.schema.strip_prefix(KEYED_EVENT_HASH_LINE).unwrap_or(&self.schema);
        let text = if self.has_trigger_event_ids() { &text[TRIGGER_EVENT_IDS_LINE.len()..] } else { text };
        text.strip_suffix(SPANNING_DEFAULT_LINE).unwrap_or(text)
    }

    /// Returns the name and the genesis stream of each initial region, indexed by `RegionId`.
    pub fn list_regions(&self) -> Result<Vec<(String, StreamId)>, StartError> {
        let (catalog, membership, _) = Catalog::load_genesis(self)?;
        let streams = membership.list_regions().map(|region| membership.get_genesis_descriptor(region).stream);
        Ok(catalog.get_regions().iter().cloned().zip(streams).collect())
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0}")]
    Failed(String),
    /// No later start can succeed.
    #[error("{0}")]
    Removed(String),
    /// No later start of this executable can succeed.
    #[error(
        "the cluster has activated wire version {activated_version}, but this executable supports only {supported}: \
         use a newer release"
    )]
    Outdated { activated_version: u16, supported: WireVersions },
}

impl From<std::io::Error> for StartError {
    fn from(error: std::io::Error) -> StartError {
        error.downcast().unwrap_or_else(|error| StartError::Failed(error.to_string()))
    }
}
