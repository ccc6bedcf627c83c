//! The suspension of finality that follows a restore, and the keys that a loss of logs reopens.
//!
//! The lost cluster may have acknowledged updates that the backup lacks, to any key that was not final in it. So no other
//! user key becomes final during the suspension, and a closed key still accepts updates.
//!
//! The suspension ends like a seal, through a *release key* in the catalog keyspace. An origin that has applied a value for
//! that key accepts no further update to a closed key. Once the key is final here, every origin has stopped, and all
//! that they accepted is applied here.
//!
//! That key can be lost together with its region, which must not bring the suspension back. So from wire version 5 on, the suspension
//! ends only once the catalog has the timestamp of the final key.

use latchdb_command::{StreamId, Timestamp};
use latchdb_lattice::Value;
use latchdb_schema::Keyspace as Definition;

use super::gate::LossWatermarks;
use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{CATALOG_INDEX, CATALOG_KEYSPACE, Keyspace};

impl Store {
    /// Returns the finality watermark of each keyspace, by schema index.
    pub fn list_keyspace_watermarks(&self) -> Vec<Timestamp> {
        let user_keyspaces = self.keyspaces.iter().filter(|keyspace| keyspace.index != CATALOG_INDEX);
        user_keyspaces.map(|keyspace| keyspace.watermark).collect()
    }

    /// Limits finality to `watermarks`, a result of `list_keyspace_watermarks`, and replaces any earlier suspension.
    /// `suspension_id` differs from that of every earlier suspension, whose release key may be in the store.
    pub fn suspend_finality(&mut self, suspension_id: u32, watermarks: Vec<Timestamp>) {
        let release_key = format!("{CATALOG_KEYSPACE}:release-{suspension_id}").into_bytes();
        self.gate.begin_restore(release_key, watermarks);
        self.writers.record_restore(self.schema.get_keyspaces().len());
        self.track_suspended_finishers(0);
        self.assign_watermarks();
    }

    /// Makes the suspension end once global finality reaches `timestamp`, whether or not the store has the release key.
    /// `timestamp` is a result of `find_unrecorded_suspension_end`, or `Timestamp::MAX` until there is one.
    pub fn set_suspension_end(&mut self, timestamp: Timestamp) {
        self.gate.set_restore_end(timestamp);
        self.assign_watermarks();
    }

    /// Returns the close timestamp of the final release key, if the suspension waits for `set_suspension_end`.
    pub fn find_unrecorded_suspension_end(&self) -> Option<Timestamp> {
        self.gate.find_unrecorded_restore_end(self.get_release_timestamp())
    }

    /// Call it during a suspension, once the store has all restored keys, with the last `timestamp` of their backup. From the
    /// next `advance_finality` on, what was final in the backup is final, even if no stream has shown a watermark yet.
    pub fn confirm_restored_keys(&mut self, timestamp: Timestamp) {
        self.gate.confirm_restored_keys(timestamp);
    }

    /// Whether the suspension would make a final key of `source` pending in `destination`.
    pub fn is_move_held(&self, source: &Definition, destination: &Definition) -> bool {
        self.gate.is_move_held(source, destination)
    }

    /// Returns the `slots(1)` key that ends the suspension once it is final, or `None` if finality is not suspended.
    pub fn get_suspension_release_key(&self) -> Option<&[u8]> {
        self.gate.get_release_key()
    }

    pub(crate) fn get_release_timestamp(&self) -> Option<Timestamp> {
        self.find_catalog_close_timestamp(self.get_suspension_release_key()?)
    }

    /// Returns the close timestamp of `key`, a key of the catalog keyspace, if it has a value.
    pub fn find_catalog_close_timestamp(&self, key: &[u8]) -> Option<Timestamp> {
        let target = self.keyspaces.locate_key(key, true)?;
        self.keyspaces[CATALOG_INDEX as usize].read_key(&target).get_close_timestamp()
    }

    /// Returns every value of `key`, a key of the catalog keyspace, final or not.
    pub fn list_catalog_values(&self, key: &[u8]) -> Vec<Vec<u8>> {
        let Some(target) = self.keyspaces.locate_key(key, true) else { return Vec::new() };
        match &self.keyspaces[CATALOG_INDEX as usize].read_key(&target).value {
            Value::Slots(slots) => {
                slots.list_candidates().into_iter().flat_map(|(_, values)| values).map(<[u8]>::to_vec).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Call it with `None` as soon as the store has the acceptance of every loss.
    pub fn set_loss_watermarks(&mut self, watermarks: Option<LossWatermarks>) {
        self.gate.set_loss_watermarks(watermarks);
    }

    /// Call it once the acceptance of the loss of each of `streams` has taken effect.
    pub fn accept_losses(&mut self, streams: impl IntoIterator<Item = StreamId>) {
        self.gate.end_losses(streams);
    }

    /// Whether the lossy `stream` no longer limits finality.
    pub fn is_loss_accepted(&self, stream: StreamId) -> bool {
        self.gate.has_loss_ended(stream)
    }

    /// Whether `cell`, a key of `keyspace`, accepts updates on a globally admitted stream even if it is closed. One that
    /// was final in the backup does not, although the watermark of the restored cluster may not have reached it yet.
    pub(crate) fn accepts_replayed_updates(&self, keyspace: &Keyspace, cell: &Cell) -> bool {
        self.gate.accepts_replayed_updates(keyspace, cell, self.get_release_timestamp())
    }
}
