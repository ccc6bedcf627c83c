//! The effect of batches that the store may not apply, because they are not known to be committed.

use crate::Store;
use crate::codec::DecodeError;
use crate::codec::payload::UpdateBatch;
use crate::codec::sections::iter_sections;

impl Store {
    /// Copies the keys that `batches` name into `preview`, an empty store with this schema, and applies `batches` there.
    /// The join of both stores is this store after `batches`. Returns the number of keys that `batches` create.
    pub fn preview_batches(&self, batches: &[UpdateBatch<'_>], preview: &mut Store) -> Result<u64, DecodeError> {
        preview.writers = self.writers.create_preview();
        for section in iter_sections(batches) {
            self.copy_named_keys(&section, preview).ok_or_else(|| DecodeError::new("batch payload is corrupt"))?;
        }
        let copied_key_count = preview.get_key_count();
        preview.join_batches(batches)?;
        Ok(preview.get_key_count() - copied_key_count)
    }

    fn copy_named_keys(&self, batch: &UpdateBatch<'_>, preview: &mut Store) -> Option<()> {
        let mut is_valid = true;
        batch.visit_records(|record| {
            let (index, name) = (record.keyspace_index, record.name);
            let Some(keyspace) = self.keyspaces.get(index as usize) else { return is_valid = false };
            if let Some((_, entry)) = keyspace.find_entry(&self.keyspaces.locate_name(index, name)) {
                let target = preview.keyspaces.locate_name(index, name);
                preview.keyspaces[index as usize].copy_entry(&target, keyspace, entry, &mut preview.observers);
            }
        })?;
        is_valid.then_some(())
    }
}
