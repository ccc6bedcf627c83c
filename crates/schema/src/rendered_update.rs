//! Converts the rendered templates of a connector or a rule to an update of a keyspace.

use anyhow::{anyhow, bail, ensure};
use latchdb_command::limits::validate_update;
use latchdb_command::{Operation, Path, Update, get_keyspace};
use latchdb_template::{OperationFields, RenderedUpdate};

use crate::Keyspace;

impl Keyspace {
    /// Returns the update that `fields` describe, or fails if this keyspace would reject it in any state.
    pub fn build_update<'a>(
        &self,
        fields: &'a RenderedUpdate<'_>,
        path_buffer: &'a mut Vec<u8>,
    ) -> anyhow::Result<Update<'a>> {
        let (key, path) = (&*fields.key, Path::pack(&fields.path, path_buffer));
        ensure!(key.len() > get_keyspace(key).len() + 1, "expected keyspace:name");
        if let Some(problem) = self.describe_missing_tag(key) {
            bail!("it {problem}");
        }
        let declared_type = self.requires_seal.then(|| self.get_declared_type());
        let leaf_type = declared_type.as_ref().unwrap_or(&self.lattice_type).resolve_path(path.iter())?;
        let [member, index, value, event_id] =
            [&fields.member, &fields.index, &fields.value, &fields.event_id].map(Option::as_deref);
        let operation = OperationFields { member, index, value, event_id }.build_operation(key, leaf_type)?;
        if let (Operation::Tally { amount, .. }, Some(max_amount)) = (operation, self.max_amount) {
            ensure!(amount <= max_amount, "value is {amount}: expected at most max_amount {max_amount}");
        }
        let update = Update { key, path, operation };
        validate_update(&update).map_err(|error| anyhow!("{}", error.message))?;
        Ok(update)
    }
}
