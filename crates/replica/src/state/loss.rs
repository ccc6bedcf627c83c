//! Holds finality back after a detected loss of logs, until an operator accepts it.
//!
//! Such a stream keeps limiting the finality watermarks as if it were still open. The acceptance is an ordinary update
//! to a catalog key of that stream. It needs no finality, and session tokens cover it.

use latchdb_command::{
    CommandError, Operation, PackedUpdates, Path, RegionId, StreamId, Timestamp, Update, UpdatePacker,
};
use latchdb_store::CATALOG_KEYSPACE;
use latchdb_stream::{Descriptor, Loss, Scope};

use super::ReplicatedState;
use crate::catalog::is_key_filled;

fn format_acceptance_key(stream: StreamId) -> Vec<u8> {
    format!("{CATALOG_KEYSPACE}:loss-{:x}", stream.0).into_bytes()
}

impl ReplicatedState {
    /// Returns the closed streams whose loss is not accepted yet.
    pub fn list_unaccepted_losses(&self) -> impl Iterator<Item = Descriptor> {
        let detected = self.get_table().list_lossy_closes().filter(|close| close.loss == Some(Loss::Detected));
        detected.map(|close| close.descriptor).filter(|descriptor| !self.accepted_losses.contains(&descriptor.stream))
    }

    /// Returns the privileged updates that accept the losses, if there are any.
    pub fn pack_loss_acceptances(&self) -> Result<Option<PackedUpdates>, CommandError> {
        let mut packer = UpdatePacker::default();
        for Descriptor { stream, .. } in self.list_unaccepted_losses() {
            let operation = Operation::Fill { index: 0, value: b"accepted" };
            packer.push(&Update { key: &format_acceptance_key(stream), path: Path::ROOT, operation })?;
        }
        Ok((packer.get_count() > 0).then(|| packer.finish()))
    }

    pub(super) fn update_accepted_losses(&mut self) {
        for Descriptor { stream, .. } in Vec::from_iter(self.list_unaccepted_losses()) {
            if is_key_filled(&mut self.store, &format_acceptance_key(stream)) {
                self.accepted_losses.insert(stream);
            }
        }
    }

    /// Lowers the finality `watermark` of `scope` to what the streams with unaccepted losses have shown.
    pub(super) fn limit_finality(&self, watermark: Timestamp, scope: Scope, region: RegionId) -> Timestamp {
        let streams = self.list_unaccepted_losses().map(|descriptor| descriptor.stream);
        streams
            .filter(|&stream| scope == Scope::Global || self.get_membership().get_stream_region(stream) == region)
            .filter_map(|stream| self.get_table().get_last_counted_bounds(stream, scope))
            .fold(watermark, |lowest, bounds| lowest.min(bounds.watermark))
    }
}
