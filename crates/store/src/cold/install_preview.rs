//! Lets the final keys of a snapshot leave memory while it is installed.
//!
//! An increment is not a join, so a key with counters may leave only once no increment can follow. No key is final before
//! the end of an installation. But if the store then has everything that the source had, it gets no further update to a key
//! that was final at the source.

use latchdb_command::RegionSet;

use crate::Store;
use crate::finality::gate::FinalityWatermarks;
use crate::keyspace::Keyspace;
use crate::keyspace::cell::Cell;

/// The finality at the position of a snapshot.
pub struct InstallPreview {
    /// The regions in which the store lacks a part of that position. The preview applies only if they are adopted.
    pub lagging_regions: RegionSet,
    pub watermarks: FinalityWatermarks,
    /// The names of the keyspaces whose `FinishSeal` takes effect at that position.
    pub sealed_keyspaces: Vec<String>,
}

#[derive(Default)]
pub struct Installation {
    preview: Option<InstallPreview>,
    /// The regions that the last chunk has adopted.
    pub adopted: RegionSet,
}

impl Installation {
    fn get_preview(&self) -> Option<&InstallPreview> {
        self.preview.as_ref().filter(|preview| preview.lagging_regions.difference(self.adopted).is_empty())
    }
}

impl Store {
    /// Call it once the snapshot is certain to be installed. It lasts until `finish_install`, and changes no answer.
    pub fn preview_install(&mut self, preview: InstallPreview) {
        self.cold.installation = Installation { preview: Some(preview), adopted: RegionSet::EMPTY };
    }

    pub(super) fn is_sealed_in_snapshot(&self, keyspace: &Keyspace) -> bool {
        let Some(preview) = self.cold.installation.get_preview() else { return false };
        let is_close_final = |timestamp| {
            let watermark = self.gate.preview_watermark(keyspace, &preview.watermarks, self.get_release_timestamp());
            watermark >= Some(timestamp)
        };
        preview.sealed_keyspaces.contains(&keyspace.definition.name)
            || keyspace.close.timestamp.is_some_and(is_close_final)
    }

    pub(super) fn is_final_in_snapshot(&self, keyspace: &Keyspace, cell: &Cell) -> bool {
        let Some(preview) = self.cold.installation.get_preview() else { return false };
        let watermark = self.gate.preview_watermark(keyspace, &preview.watermarks, self.get_release_timestamp());
        watermark.is_some_and(|watermark| cell.is_final(watermark)) || self.is_sealed_in_snapshot(keyspace)
    }
}
