//! Passes each row of an import to the upload of its shard. A failed shard does not stop the others.

use latchdb_command::Update;

use super::upload::{RowBatch, Upload};
use crate::shards::Shards;

pub struct ShardedUpload<'a> {
    pub shards: &'a Shards<'a>,
    /// By shard, its upload or the error that has ended it.
    pub uploads: Vec<anyhow::Result<Upload<'a>>>,
}

impl<'a> ShardedUpload<'a> {
    pub fn push_row(&mut self, line_number: u64, update: &Update<'_>) -> anyhow::Result<()> {
        self.run_step(self.shards.find_shard(update.key), |upload| upload.push_row(line_number, update))
    }

    /// Sends all of `rows`, which have one key, in the same request.
    pub fn push_inseparable_rows(&mut self, rows: RowBatch) -> anyhow::Result<()> {
        self.run_step(self.shards.find_shard(rows.get_first_key()), |upload| upload.push_inseparable_rows(rows))
    }

    /// Returns the number of rows that the cluster has rejected for good.
    pub fn finish_upload(&mut self) -> anyhow::Result<u64> {
        let results = self.uploads.drain(..).map(|upload| upload?.finish_upload()).enumerate();
        Ok(self.shards.collect_results(results).require_success()?.iter().map(|(_, count)| count).sum())
    }

    /// Fails only once every shard has failed.
    fn run_step(
        &mut self,
        index: usize,
        step: impl FnOnce(&mut Upload<'a>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if let Ok(upload) = &mut self.uploads[index]
            && let Err(error) = step(upload)
        {
            self.uploads[index] = Err(error);
            if self.uploads.iter().all(Result::is_err) {
                self.finish_upload()?;
            }
        }
        Ok(())
    }
}
