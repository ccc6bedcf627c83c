//! Turns a message into validated updates, through the templates of its source.

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_command::limits::validate_update;
use latchdb_command::{Operation, Path, Update, get_keyspace, quote_bytes};
use latchdb_schema::check_name;
use latchdb_template::{RenderedUpdate, UpdateConfig, UpdateEntry, extract_fields, is_missing_value};

use super::keyspaces::KeyspaceResolver;
use crate::config::check_key_template;

pub struct MappedUpdate<'a> {
    pub update: Update<'a>,
    /// Whether the schema lacks the keyspace. `update` then has no effect, and only finds out whether that is retired.
    pub is_probe: bool,
    /// Whether the template fills a slot, also if `update` is its probe.
    pub is_fill: bool,
}

impl MappedUpdate<'_> {
    /// Returns the update in the syntax of `redis-cli`, or `None` for a probe or a fill.
    pub fn format_command(&self) -> Option<String> {
        let quote = |bytes: &[u8]| format!("\"{}\"", bytes.escape_ascii());
        let key = quote(self.update.key);
        let command = match self.update.operation {
            _ if self.is_probe => return None,
            Operation::Tally { event_id, amount } => format!("TALLY {key} {} {amount}", quote(event_id)),
            Operation::Max(value) => format!("MAX {key} {value}"),
            Operation::Min(value) => format!("MIN {key} {value}"),
            Operation::Add { member } => format!("SADD {key} {}", quote(member)),
            Operation::Score { member, score } => format!("SCORE {key} {} {score}", quote(member)),
            _ => return None,
        };
        Some(self.update.path.iter().fold(command, |command, segment| format!("{command} AT {}", quote(segment))))
    }
}

pub struct Mapping {
    templates: latchdb_template::Mapping,
    literals: Vec<String>,
}

impl Mapping {
    pub fn new(updates: &[UpdateConfig], literals: Vec<String>) -> anyhow::Result<Mapping> {
        ensure!(!updates.is_empty(), "updates is empty, so every message would be discarded");
        let mut templates = latchdb_template::Mapping::default();
        for entry in updates.iter().map(UpdateEntry::from) {
            let result = check_key_template(&entry.texts.key).and_then(|()| templates.add_entry(&entry));
            result.with_context(|| format!("the update of {:?}", entry.texts.key))?;
        }
        Ok(Mapping { templates, literals })
    }

    /// Calls `visit` with the updates of the message, unless one of them is invalid.
    pub fn visit_updates(
        &self,
        payload: &[u8],
        keyspaces: &KeyspaceResolver<'_>,
        visit: impl FnOnce(&[MappedUpdate<'_>]),
    ) -> anyhow::Result<()> {
        let (templates, field_names) = (self.templates.get_templates(), self.templates.get_field_names());
        let values = extract_fields(payload, field_names)?;
        for (value, name) in values.iter().zip(field_names) {
            if let Some(text) = value.as_ref().filter(|text| is_missing_value(text.trim(), &self.literals)) {
                bail!(
                    "field {name:?} is {text:?}, which usually marks a missing value: add it to literals if it is data"
                );
            }
        }
        let mut rendered_updates = Vec::with_capacity(templates.len());
        for template in templates {
            if let Some(mut fields) =
                self.templates.render_update(template, |index| values[index].as_deref().map(str::as_bytes))?
            {
                fields.key = keyspaces.find_moved_key(&fields.key).map_or(fields.key, Into::into);
                if let Some(keyspace) = keyspaces.find_keyspace(&fields.key) {
                    template.check_constant_tag(&keyspace.name, keyspace.hash_tag.as_deref())?;
                }
                rendered_updates.push((fields, Vec::new()));
            }
        }
        let updates = rendered_updates.iter_mut().map(|(fields, path_buffer)| {
            build_update(fields, path_buffer, keyspaces).with_context(|| format!("key {}", quote_bytes(&fields.key)))
        });
        visit(&updates.collect::<Result<Vec<_>, _>>()?);
        Ok(())
    }
}

fn build_update<'a>(
    fields: &'a RenderedUpdate<'_>,
    path_buffer: &'a mut Vec<u8>,
    keyspaces: &KeyspaceResolver<'_>,
) -> anyhow::Result<MappedUpdate<'a>> {
    let (key, is_fill) = (&*fields.key, fields.index.is_some());
    let keyspace_name = get_keyspace(key);
    ensure!(key.len() > keyspace_name.len() + 1, "expected keyspace:name");
    if let Some(keyspace) = keyspaces.find_keyspace(key) {
        return Ok(MappedUpdate { update: keyspace.build_update(fields, path_buffer)?, is_probe: false, is_fill });
    }
    check_name("keyspace", &String::from_utf8_lossy(keyspace_name))?;
    let path = Path::pack(fields.path.iter().map(|segment| &**segment), path_buffer);
    let update = Update { key, path, operation: Operation::Tally { event_id: b"probe", amount: 0 } };
    validate_update(&update).map_err(|error| anyhow!("{}", error.message))?;
    Ok(MappedUpdate { update, is_probe: true, is_fill })
}
