//! Keeps this replica within one history of each region.

use latchdb_command::RegionId;

use super::Replicator;

impl Replicator {
    /// See `StreamTable::bind_histories`.
    pub fn bind_histories(&mut self, history_ids: &[u8]) -> Result<(), RegionId> {
        self.view.table.bind_histories(history_ids)
    }

    /// A replica of a restored cluster starts its region only once it has the restored data.
    pub fn set_restored(&mut self, is_restored: bool) {
        self.closer.is_restored = is_restored;
    }
}
