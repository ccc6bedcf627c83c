//! Seals a sealable keyspace like one key, with a close timestamp and the finality watermark.
//!
//! The keyspace is *closed* at a replica that has a value for its *close key* in the catalog keyspace. Only an origin that may update
//! the keyspace fills that key, so the watermark of the keyspace covers it. The keyspace is `SealState::Sealed` once that watermark
//! reaches the timestamp of the key. Its `seal_state` is thus a function of the frontier, on which no catalog change may depend.
//!
//! The value lists the groups that the origin knew to be inactive. They must get the events of the seal, which would look old to
//! them, so the seal also waits for their activation. See `journal/deadlines.md`, and the model `deadlines`.

use latchdb_command::Timestamp;
use latchdb_encoding::{Reader, put_varint};
use latchdb_schema::{Keyspace as Definition, SchemaChange, SealState};

use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{CATALOG_INDEX, CATALOG_KEYSPACE, Keyspace, Keyspaces};

/// Precedes the schema index of a keyspace in its close key.
pub(crate) const CLOSE_KEY_PREFIX: &str = "$catalog:close-";

/// A copy of what the close keys of a keyspace hold.
#[derive(Default)]
pub struct KeyspaceClose {
    pub timestamp: Option<Timestamp>,
    awaited_group_indexes: Vec<u32>,
    /// The `change_count` of the catalog keyspace that this copy reflects.
    catalog_change_count: u64,
}

/// Returns the key that a privileged `Fill` of slot 0 fills to close `keyspace`. Its origin chooses the value.
pub fn format_close_key(keyspace: &Definition) -> Vec<u8> {
    format!("{CLOSE_KEY_PREFIX}{}", keyspace.index).into_bytes()
}

impl Keyspace {
    /// Whether the key `name` of this keyspace is the close key of another.
    #[inline(always)]
    pub(crate) fn is_close_key(&self, name: &[u8]) -> bool {
        self.index == CATALOG_INDEX && name.starts_with(&CLOSE_KEY_PREFIX.as_bytes()[CATALOG_KEYSPACE.len() + 1..])
    }

    /// Unlike the definition, it also returns `Sealing` for a keyspace that is closed by its close key.
    #[inline(always)]
    pub fn get_seal_state(&self) -> SealState {
        match self.definition.seal_state {
            SealState::Open if self.close.timestamp.is_some() => SealState::Sealing,
            state => state,
        }
    }

    /// Returns the close timestamp of the keyspace, until that is final.
    pub(crate) fn find_awaited_close_timestamp(&self) -> Option<Timestamp> {
        self.close.timestamp.filter(|_| self.definition.seal_state != SealState::Sealed && !self.is_retired())
    }

    pub(crate) fn has_closed_by(&self, timestamp: Timestamp) -> bool {
        self.close.timestamp.is_some_and(|close_timestamp| close_timestamp <= timestamp)
    }

    /// Whether `cell` or its keyspace has a close timestamp of at most `timestamp`.
    pub(crate) fn has_key_closed_by(&self, cell: &Cell, timestamp: Timestamp) -> bool {
        cell.is_final(timestamp) || self.has_closed_by(timestamp)
    }
}

impl Store {
    /// Returns the close timestamp of `keyspace`, if it is closed by its close key and not sealed yet.
    pub fn find_awaited_close_timestamp(&self, keyspace: &Definition) -> Option<Timestamp> {
        self.keyspaces[Keyspaces::convert_schema_index(keyspace.index)].find_awaited_close_timestamp()
    }

    /// Returns the catalog changes that seal the keyspaces which their close keys have sealed here. A backup records them, so that
    /// its header alone shows which keyspaces are sealed.
    pub fn list_equivalent_seals(&self) -> Vec<SchemaChange> {
        let is_selected = |keyspace: &&Keyspace| {
            keyspace.close.timestamp.is_some()
                && keyspace.definition.seal_state == SealState::Sealed
                && !(keyspace.is_retired() || keyspace.is_moving)
        };
        let keyspaces = self.keyspaces.iter_resident().filter(is_selected);
        keyspaces.map(|keyspace| SchemaChange::FinishSeal { keyspace: keyspace.definition.name.clone() }).collect()
    }

    /// Returns the sealable keyspace whose close key is `key`.
    pub(crate) fn find_keyspace_of_close_key(&self, key: &[u8]) -> Option<&Keyspace> {
        let index = str::from_utf8(key).ok()?.strip_prefix(CLOSE_KEY_PREFIX)?.parse().ok()?;
        self.keyspaces.get(Keyspaces::convert_schema_index(index)).filter(|keyspace| keyspace.definition.is_sealable)
    }

    /// Returns the value for the close key of `keyspace`. Its seal fires only triggers on outcomes.
    pub(crate) fn encode_close_value(&self, keyspace: &Keyspace) -> Vec<u8> {
        let mut value = Vec::new();
        for group in self.inactive_groups.iter().filter(|group| group.keyspace_index == keyspace.index) {
            if self.schema.get_triggers()[group.trigger_index as usize].condition.is_outcome() {
                put_varint(&mut value, group.group_index.into());
            }
        }
        value
    }

    /// The destination of a move inherits the close of its source, as its keys do.
    fn read_close(&self, definition: &Definition) -> KeyspaceClose {
        let catalog_change_count = self.keyspaces[CATALOG_INDEX as usize].change_count;
        let mut close = KeyspaceClose { catalog_change_count, ..KeyspaceClose::default() };
        let find_source = |definition: &&Definition| {
            definition.moved_from.map(|source| &self.schema.get_keyspaces()[source.keyspace_index as usize])
        };
        for key in std::iter::successors(Some(definition), find_source).map(format_close_key) {
            close.timestamp = close.timestamp.into_iter().chain(self.find_catalog_close_timestamp(&key)).min();
            for value in self.list_catalog_values(&key) {
                let mut reader = Reader::new(&value);
                close.awaited_group_indexes.extend(std::iter::from_fn(|| reader.read_u32()));
            }
        }
        close
    }

    /// Reads the close keys if the catalog keyspace has changed, and seals the keyspaces whose close is final.
    pub(crate) fn refresh_keyspace_closes(&mut self) {
        let catalog_change_count = self.keyspaces[CATALOG_INDEX as usize].change_count;
        let version = Some((catalog_change_count, self.keyspaces.len()));
        if std::mem::replace(&mut self.keyspaces.closes_checked_at, version) == version {
            return;
        }
        for resident_index in 0..self.keyspaces.get_resident_indexes().len() {
            let index = self.keyspaces.get_resident_indexes()[resident_index];
            let Keyspace { definition, close, .. } = &self.keyspaces[index];
            if index == CATALOG_INDEX as usize || !definition.is_sealable || definition.seal_state == SealState::Sealed
            {
                continue;
            }
            if close.catalog_change_count != catalog_change_count {
                self.keyspaces[index].close = self.read_close(definition);
            }
            if self.keyspaces[index].close.timestamp.is_some() {
                self.keyspaces.closes_checked_at = None;
            }
            let keyspace = &mut self.keyspaces[index];
            if keyspace.has_closed_by(keyspace.watermark)
                && !keyspace.is_retired()
                && !(self.inactive_groups.iter())
                    .any(|group| keyspace.close.awaited_group_indexes.contains(&group.group_index))
            {
                keyspace.definition.seal_state = SealState::Sealed;
                self.schema.mark_sealed(keyspace.definition.index);
                let name = keyspace.definition.name.clone();
                self.announce_seal(&name);
            }
        }
    }
}
