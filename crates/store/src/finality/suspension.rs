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

use latchdb_command::Timestamp;
use latchdb_lattice::Value;
use latchdb_schema::{Keyspace as Definition, SealState};

use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{CATALOG_INDEX, CATALOG_KEYSPACE, Keyspace};

pub struct FinalitySuspension {
    release_key: Vec<u8>,
    /// The finality watermark of each keyspace in the backup, by schema index.
    watermarks: Vec<Timestamp>,
    /// See `Store::set_suspension_end`.
    end_timestamp: Option<Timestamp>,
}

/// The finality watermarks that the streams of unaccepted losses have shown. No replica passes them before the acceptance
/// is final, so a key that has closed later can accept updates.
pub struct LossWatermarks {
    pub global: Timestamp,
    /// Indexed by region.
    pub regional: Vec<Timestamp>,
    /// Whether a `FinishSeal` that was proposed before the loss may still take effect.
    pub may_finish_seals: bool,
    /// The same for a `FinishMove`.
    pub may_finish_moves: bool,
}

impl FinalitySuspension {
    /// Returns the highest finality watermark that `keyspace` may have.
    pub fn get_watermark_limit(&self, keyspace: &Keyspace) -> Timestamp {
        match keyspace.index {
            CATALOG_INDEX => Timestamp::MAX,
            _ => self.get_backup_watermark(&keyspace.definition),
        }
    }

    fn get_backup_watermark(&self, definition: &Definition) -> Timestamp {
        self.watermarks.get(definition.index as usize).copied().unwrap_or(0)
    }
}

impl Store {
    /// Returns the finality watermark of each keyspace, by schema index.
    pub fn list_keyspace_watermarks(&self) -> Vec<Timestamp> {
        let user_keyspaces = self.keyspaces.iter().filter(|keyspace| keyspace.index != CATALOG_INDEX);
        user_keyspaces.map(|keyspace| keyspace.watermark).collect()
    }

    /// Limits finality to `watermarks`, a result of `list_keyspace_watermarks`, and replaces any earlier hold.
    /// `suspension_id` differs from that of every earlier hold, whose release key may be in the store.
    pub fn suspend_finality(&mut self, suspension_id: u32, watermarks: Vec<Timestamp>) {
        let release_key = format!("{CATALOG_KEYSPACE}:release-{suspension_id}").into_bytes();
        self.hold = Some(FinalitySuspension { release_key, watermarks, end_timestamp: None });
        self.assign_watermarks();
    }

    /// Makes the suspension end once global finality reaches `timestamp`, whether or not the store has the release key.
    /// `timestamp` is a result of `find_unrecorded_suspension_end`, or `Timestamp::MAX` until there is one.
    pub fn set_suspension_end(&mut self, timestamp: Timestamp) {
        self.hold.iter_mut().for_each(|hold| hold.end_timestamp = Some(timestamp));
        self.assign_watermarks();
    }

    /// Returns the close timestamp of the final release key, if the suspension waits for `set_suspension_end`.
    pub fn find_unrecorded_suspension_end(&self) -> Option<Timestamp> {
        let is_unrecorded = self.hold.as_ref()?.end_timestamp == Some(Timestamp::MAX);
        self.get_release_timestamp()
            .filter(|&close_timestamp| is_unrecorded && self.global_watermark >= close_timestamp)
    }

    /// Call it during a suspension, once the store has all restored keys, with the last `timestamp` of their backup. From the
    /// next `advance_finality` on, what was final in the backup is final, even if no stream has shown a watermark yet.
    pub fn confirm_restored_keys(&mut self, timestamp: Timestamp) {
        self.restored_timestamp = timestamp;
    }

    /// Whether the suspension would make a final key of `source` pending in `destination`.
    pub fn is_move_held(&self, source: &Definition, destination: &Definition) -> bool {
        self.hold
            .as_ref()
            .is_some_and(|hold| hold.get_backup_watermark(destination) < hold.get_backup_watermark(source))
    }

    /// Returns the `slots(1)` key that ends the suspension once it is final, or `None` if finality is not suspended.
    pub fn get_suspension_release_key(&self) -> Option<&[u8]> {
        Some(&self.hold.as_ref()?.release_key)
    }

    fn get_suspension_end(&self) -> Option<Timestamp> {
        self.hold.as_ref()?.end_timestamp
    }

    fn get_release_timestamp(&self) -> Option<Timestamp> {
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
        self.loss_watermarks = watermarks;
    }

    /// Whether `cell`, a key of `keyspace`, accepts updates on a globally admitted stream even if it is closed. One that
    /// was final in the backup does not, although the watermark of the restored cluster may not have reached it yet.
    pub(crate) fn accepts_replayed_updates(&self, keyspace: &Keyspace, cell: &Cell) -> bool {
        keyspace.index != CATALOG_INDEX
            && self.hold.as_ref().is_none_or(|hold| !cell.is_final(hold.get_watermark_limit(keyspace)))
            && (self.is_restore_unaccepted() || self.is_reopened_by_loss(keyspace, cell))
    }

    /// Whether `keyspace` is the source of a move, and accepts updates on a globally admitted stream because its copy will
    /// be repeated after the acceptance of a loss.
    pub(crate) fn is_move_source_reopened(&self, keyspace: &Keyspace) -> bool {
        keyspace.definition.moved_to.is_some()
            && !keyspace.lacks_keys
            && self.loss_watermarks.as_ref().is_some_and(|watermarks| !watermarks.may_finish_moves)
    }

    fn is_restore_unaccepted(&self) -> bool {
        self.hold.is_some()
            && self.get_release_timestamp().is_none()
            && self.get_suspension_end().is_none_or(|timestamp| timestamp == Timestamp::MAX)
    }

    fn is_reopened_by_loss(&self, keyspace: &Keyspace, cell: &Cell) -> bool {
        let Some(watermarks) = &self.loss_watermarks else { return false };
        let watermark = match keyspace.home_region {
            Some(region) => watermarks.regional.get(usize::from(region.0)).copied(),
            None => Some(watermarks.global),
        };
        let is_open = match keyspace.definition.seal_state {
            SealState::Open => true,
            SealState::Sealing => !watermarks.may_finish_seals,
            SealState::Sealed => false,
        };
        is_open && watermark.is_some_and(|limit| !cell.is_final(limit))
    }

    /// Whether the suspension ends once global finality reaches `global_watermark`.
    pub(crate) fn is_suspension_final(&self, global_watermark: Timestamp) -> bool {
        let end_timestamp = self.get_suspension_end().or_else(|| self.get_release_timestamp());
        end_timestamp.is_some_and(|timestamp| timestamp <= global_watermark)
    }

    pub(crate) fn release_suspension_if_final(&mut self) {
        if self.is_suspension_final(self.global_watermark) {
            self.hold = None;
        }
    }
}
