//! The one owner of the finality watermarks, and of whatever suspends them or reopens closed keys.
//!
//! A restore and a loss of logs can overlap. Each has the phases of `SuspensionPhase`, in that order.

use std::collections::BTreeSet;

use latchdb_command::{StreamId, Timestamp};
use latchdb_schema::{Keyspace as Definition, SealState};

use crate::keyspace::cell::Cell;
use crate::keyspace::{CATALOG_INDEX, Keyspace};

#[derive(Clone, Default)]
pub struct FinalityWatermarks {
    pub global: Timestamp,
    /// Indexed by region.
    pub regional: Vec<Timestamp>,
    /// See `Store::confirm_restored_keys`.
    pub restored: Timestamp,
}

/// The finality watermarks that the streams of unaccepted losses have shown. No replica passes them before the acceptance
/// is final, so a key that has closed later can accept updates.
pub struct LossWatermarks {
    pub global: Timestamp,
    /// Indexed by region.
    pub regional: Vec<Timestamp>,
    /// Whether a `FinishSeal` or `FinishRekeying` that was proposed before the loss may still take effect.
    pub may_finish_seals: bool,
    /// The same for a `FinishMove`.
    pub may_finish_moves: bool,
    /// The same for a `RetireKeyspace`.
    pub may_finish_retirements: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum SuspensionPhase {
    /// Closed keys accept replayed updates.
    Replaying,
    /// The operator has accepted the loss, but some origin may not have applied that.
    Accepted,
    Ended,
}

/// What global finality must reach to end the suspension of a restore.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EndCondition {
    /// The close timestamp of the release key. Restores before wire version 5 have this condition.
    ReleaseKey,
    /// A timestamp that the catalog has yet to record.
    Unrecorded,
    Recorded(Timestamp),
}

struct RestoreSuspension {
    release_key: Vec<u8>,
    /// The finality watermark of each keyspace in the backup, by schema index.
    backup_watermarks: Vec<Timestamp>,
    end_condition: EndCondition,
}

impl RestoreSuspension {
    fn get_phase(&self, release_timestamp: Option<Timestamp>, global_watermark: Timestamp) -> SuspensionPhase {
        match (self.end_condition, release_timestamp) {
            (EndCondition::Recorded(timestamp), _) | (EndCondition::ReleaseKey, Some(timestamp))
                if timestamp <= global_watermark =>
            {
                SuspensionPhase::Ended
            }
            (EndCondition::Recorded(_), _) | (_, Some(_)) => SuspensionPhase::Accepted,
            (_, None) => SuspensionPhase::Replaying,
        }
    }

    fn get_backup_watermark(&self, definition: &Definition) -> Timestamp {
        self.backup_watermarks.get(definition.index as usize).copied().unwrap_or(0)
    }
}

/// Each parameter `release_timestamp` is the close timestamp of `get_release_key`, if the store has a value for that key.
#[derive(Default)]
pub(crate) struct FinalityGate {
    watermarks: FinalityWatermarks,
    /// See `Store::advance_catalog_finality`.
    catalog_watermark: Timestamp,
    restore: Option<RestoreSuspension>,
    /// `None` unless a loss is in `SuspensionPhase::Replaying`. The caller limits `watermarks` until it has ended.
    loss: Option<LossWatermarks>,
    /// The lossy streams that are in `SuspensionPhase::Ended`.
    ended_losses: BTreeSet<StreamId>,
}

impl FinalityGate {
    pub fn advance_watermarks(&mut self, global: Timestamp, regional: &[Timestamp]) {
        let known = &mut self.watermarks;
        known.global = known.global.max(global);
        known.regional.resize(known.regional.len().max(regional.len()), 0);
        known.regional.iter_mut().zip(regional).for_each(|(old, &new)| *old = new.max(*old));
    }

    pub fn advance_catalog_watermark(&mut self, watermark: Timestamp) {
        self.catalog_watermark = self.catalog_watermark.max(watermark);
    }

    pub fn set_loss_watermarks(&mut self, watermarks: Option<LossWatermarks>) {
        self.loss = watermarks;
    }

    pub fn end_losses(&mut self, streams: impl IntoIterator<Item = StreamId>) {
        self.ended_losses.extend(streams);
    }

    pub fn has_loss_ended(&self, stream: StreamId) -> bool {
        self.ended_losses.contains(&stream)
    }

    pub fn begin_restore(&mut self, release_key: Vec<u8>, backup_watermarks: Vec<Timestamp>) {
        assert_ne!(self.get_release_key(), Some(&release_key[..]), "release_key may have accepted the earlier restore");
        self.restore =
            Some(RestoreSuspension { release_key, backup_watermarks, end_condition: EndCondition::ReleaseKey });
    }

    pub fn confirm_restored_keys(&mut self, timestamp: Timestamp) {
        assert!(
            self.restore.is_some(),
            "timestamp {timestamp} would make keys final that were not final in the backup"
        );
        self.watermarks.restored = timestamp;
    }

    /// `timestamp` comes from the catalog, and so from a peer: a change of a recorded end is ignored instead of asserted.
    pub fn set_restore_end(&mut self, timestamp: Timestamp) {
        if let Some(restore) = &mut self.restore {
            restore.end_condition = match (restore.end_condition, timestamp) {
                (recorded @ EndCondition::Recorded(_), _) => recorded,
                (_, Timestamp::MAX) => EndCondition::Unrecorded,
                _ => EndCondition::Recorded(timestamp),
            };
        }
    }

    pub fn end_restore_if_final(&mut self, release_timestamp: Option<Timestamp>) {
        let global = self.watermarks.global;
        self.restore.take_if(|restore| restore.get_phase(release_timestamp, global) == SuspensionPhase::Ended);
    }

    pub fn is_suspended_by_restore(&self) -> bool {
        self.restore.is_some()
    }

    pub fn get_release_key(&self) -> Option<&[u8]> {
        Some(&self.restore.as_ref()?.release_key)
    }

    pub fn find_unrecorded_restore_end(&self, release_timestamp: Option<Timestamp>) -> Option<Timestamp> {
        let is_unrecorded = self.restore.as_ref()?.end_condition == EndCondition::Unrecorded;
        release_timestamp.filter(|&timestamp| is_unrecorded && self.watermarks.global >= timestamp)
    }

    /// Call it when a move to `destination` begins. Exactly the keys that are final in its source then stay final.
    pub fn inherit_backup_watermark(&mut self, destination: &Definition) {
        if let Some((restore, source)) = self.restore.as_mut().zip(destination.moved_from) {
            let watermarks = &mut restore.backup_watermarks;
            watermarks.resize(watermarks.len().max(destination.index as usize + 1), 0);
            watermarks[destination.index as usize] = watermarks[source.keyspace_index as usize];
        }
    }

    pub fn is_move_held(&self, source: &Definition, destination: &Definition) -> bool {
        (self.restore.as_ref())
            .is_some_and(|restore| restore.get_backup_watermark(destination) < restore.get_backup_watermark(source))
    }

    /// Returns the finality watermark of `keyspace`, or `None` if it is the destination of a move and may lack keys.
    pub fn compute_watermark(&self, keyspace: &Keyspace) -> Option<Timestamp> {
        self.select_watermark(keyspace, &self.watermarks, self.restore.as_ref())
    }

    /// Returns what `compute_watermark` would if the watermarks were `watermarks`.
    pub fn preview_watermark(
        &self,
        keyspace: &Keyspace,
        watermarks: &FinalityWatermarks,
        release_timestamp: Option<Timestamp>,
    ) -> Option<Timestamp> {
        let restore = (self.restore.as_ref())
            .filter(|restore| restore.get_phase(release_timestamp, watermarks.global) < SuspensionPhase::Ended);
        self.select_watermark(keyspace, watermarks, restore)
    }

    fn select_watermark(
        &self,
        keyspace: &Keyspace,
        watermarks: &FinalityWatermarks,
        restore: Option<&RestoreSuspension>,
    ) -> Option<Timestamp> {
        let &FinalityWatermarks { global, ref regional, restored: restored_timestamp } = watermarks;
        // The copy is in globally counted streams, so it is applied once their watermark has passed it.
        if keyspace.definition.moved_from.is_some_and(|source| global.max(restored_timestamp) < source.copy_timestamp) {
            return None;
        }
        let regional = keyspace.home_region.and_then(|region| regional.get(usize::from(region.0)));
        let watermark = match keyspace.definition.home_region {
            _ if keyspace.index == CATALOG_INDEX => return Some(global.max(self.catalog_watermark)),
            // A restore may omit the home of a sealed keyspace, whose claims are all in the backup. Any origin accepts its rulings.
            Some(_) if keyspace.home_region.is_none() && keyspace.definition.seal_state == SealState::Sealed => {
                global.max(restored_timestamp)
            }
            Some(_) => regional.copied().unwrap_or(0).max(restored_timestamp),
            None => global.max(restored_timestamp),
        };
        Some(restore.map_or(watermark, |restore| watermark.min(restore.get_backup_watermark(&keyspace.definition))))
    }

    /// See `Store::accepts_replayed_updates`.
    pub fn accepts_replayed_updates(
        &self,
        keyspace: &Keyspace,
        cell: &Cell,
        release_timestamp: Option<Timestamp>,
    ) -> bool {
        let restore = self.restore.as_ref();
        let phase = restore.map(|restore| restore.get_phase(release_timestamp, self.watermarks.global));
        keyspace.index != CATALOG_INDEX
            && restore.is_none_or(|restore| {
                !keyspace.has_key_closed_by(cell, restore.get_backup_watermark(&keyspace.definition))
            })
            && (phase == Some(SuspensionPhase::Replaying) || self.is_reopened_by_loss(keyspace, cell))
    }

    /// Whether `find_replay_timestamp` may return a timestamp for some keyspace.
    pub fn is_replay_open(&self) -> bool {
        self.restore.is_some() || self.loss.is_some()
    }

    /// Returns the lowest timestamp that no watermark of `keyspace` can have reached, while it accepts replayed updates.
    pub fn find_replay_timestamp(
        &self,
        keyspace: &Keyspace,
        release_timestamp: Option<Timestamp>,
    ) -> Option<Timestamp> {
        let restore = self.restore.as_ref();
        let backup_watermark = restore.map(|restore| restore.get_backup_watermark(&keyspace.definition));
        let phase = restore.map(|restore| restore.get_phase(release_timestamp, self.watermarks.global));
        let limit = match phase {
            Some(SuspensionPhase::Replaying) => backup_watermark,
            _ => Some(self.find_loss_watermark(keyspace)?).max(backup_watermark),
        };
        limit?.checked_add(1)
    }

    /// Whether `keyspace` is the source of a move, and accepts updates on a globally admitted stream because its copy will
    /// be repeated after the acceptance of a loss.
    pub fn is_move_source_reopened(&self, keyspace: &Keyspace) -> bool {
        keyspace.definition.moved_to.is_some()
            && !keyspace.lacks_keys
            && self.loss.as_ref().is_some_and(|watermarks| !watermarks.may_finish_moves)
    }

    /// Whether the keyspaces that are being retired accept updates, because their events are counted again after a loss.
    pub fn are_retirements_suspended(&self) -> bool {
        self.loss.as_ref().is_some_and(|watermarks| !watermarks.may_finish_retirements)
    }

    /// Whether an unfinished rekeying accepts new events, because its barrier is repeated after the acceptance of a loss.
    pub fn is_rekeying_suspended(&self) -> bool {
        matches!(self.loss, Some(LossWatermarks { may_finish_seals: false, .. }))
    }

    fn is_reopened_by_loss(&self, keyspace: &Keyspace, cell: &Cell) -> bool {
        let Some(watermarks) = &self.loss else { return false };
        let watermark = self.find_loss_watermark(keyspace);
        let is_open = match keyspace.definition.seal_state {
            SealState::Open => true,
            SealState::Sealing => !watermarks.may_finish_seals,
            SealState::Sealed => false,
        };
        is_open && watermark.is_some_and(|limit| !keyspace.has_key_closed_by(cell, limit))
    }

    fn find_loss_watermark(&self, keyspace: &Keyspace) -> Option<Timestamp> {
        let watermarks = self.loss.as_ref()?;
        match keyspace.home_region {
            Some(region) => watermarks.regional.get(usize::from(region.0)).copied(),
            None => Some(watermarks.global),
        }
    }
}
