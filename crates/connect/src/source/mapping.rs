//! Turns a message into validated updates, through the templates of its source.

use std::borrow::Cow;

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_command::limits::validate_update;
use latchdb_command::{Operation, Path, Update, get_keyspace, quote_bytes};
use latchdb_schema::{Keyspace, check_name};
use latchdb_template::{
    OperationFields, Part, Template, find_constant_hash_tag, is_missing_value, iter_columns, parse_value_template,
};
use serde::Deserialize;

use super::fields::extract_fields;
use super::keyspaces::KeyspaceResolver;
use crate::config::parse_key_template;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpdateConfig {
    key: String,
    #[serde(default)]
    path: Vec<String>,
    member: Option<String>,
    index: Option<TemplateOrInteger>,
    value: Option<TemplateOrInteger>,
    event_id: Option<String>,
    /// Whether the update is skipped for a message that lacks one of its fields.
    #[serde(default, rename = "optional")]
    is_optional: bool,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a template string or an integer")]
enum TemplateOrInteger {
    Template(String),
    Integer(i64),
}

impl TemplateOrInteger {
    fn format_text(&self) -> String {
        match self {
            TemplateOrInteger::Template(text) => text.clone(),
            TemplateOrInteger::Integer(number) => number.to_string(),
        }
    }
}

/// The fields of one update: as templates, or as the text that those give for a message.
struct UpdateFields<T> {
    key: T,
    path: Vec<T>,
    member: Option<T>,
    index: Option<T>,
    value: Option<T>,
    event_id: Option<T>,
}

impl<T> UpdateFields<T> {
    fn map_fields<'a, U>(&'a self, mut map: impl FnMut(&'a T) -> anyhow::Result<U>) -> anyhow::Result<UpdateFields<U>> {
        self.map_other_fields(map(&self.key)?, map)
    }

    /// Like `map_fields`, but the result has `key`.
    fn map_other_fields<'a, U>(
        &'a self,
        key: U,
        mut map: impl FnMut(&'a T) -> anyhow::Result<U>,
    ) -> anyhow::Result<UpdateFields<U>> {
        Ok(UpdateFields {
            key,
            path: self.path.iter().map(&mut map).collect::<Result<_, _>>()?,
            member: self.member.as_ref().map(&mut map).transpose()?,
            index: self.index.as_ref().map(&mut map).transpose()?,
            value: self.value.as_ref().map(&mut map).transpose()?,
            event_id: self.event_id.as_ref().map(&mut map).transpose()?,
        })
    }
}

struct UpdateTemplate {
    /// A column is an index in `Mapping::field_names`.
    fields: UpdateFields<Template<usize>>,
    /// The update is skipped if one of these is absent.
    optional_columns: Vec<usize>,
    /// The `{{tag}}` of the key's template. It may be a mistyped field, so the keyspace must have it as its `hash_tag`.
    constant_tag: Option<String>,
}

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
    templates: Vec<UpdateTemplate>,
    field_names: Vec<String>,
    literals: Vec<String>,
}

impl Mapping {
    pub fn new(updates: &[UpdateConfig], literals: Vec<String>) -> anyhow::Result<Mapping> {
        ensure!(!updates.is_empty(), "updates is empty, so every message would be discarded");
        let mut mapping = Mapping { templates: Vec::new(), field_names: Vec::new(), literals };
        for update in updates {
            mapping.add_template(update).with_context(|| format!("the update of {:?}", update.key))?;
        }
        Ok(mapping)
    }

    fn add_template(&mut self, config: &UpdateConfig) -> anyhow::Result<()> {
        let default_amount = config.event_id.as_ref().map(|_| "1".to_owned());
        let texts = UpdateFields {
            key: config.key.clone(),
            path: config.path.clone(),
            member: config.member.clone(),
            index: config.index.as_ref().map(TemplateOrInteger::format_text),
            value: config.value.as_ref().map(TemplateOrInteger::format_text).or(default_amount),
            event_id: config.event_id.clone(),
        };
        ensure!(texts.value.is_some() || texts.member.is_some(), "expected event_id, value or member");
        ensure!(
            [&texts.member, &texts.index, &texts.event_id].into_iter().flatten().count() <= 1,
            "no type has more than one of member, index and event_id"
        );
        let mut columns = Vec::new();
        let mut resolve_part = |part| match part {
            Part::Text(text) => Part::Text(text),
            Part::Column(name) => {
                let index = self.field_names.iter().position(|known| *known == name).unwrap_or_else(|| {
                    self.field_names.push(name);
                    self.field_names.len() - 1
                });
                columns.push(index);
                Part::Column(index)
            }
        };
        let key = parse_key_template(&texts.key)?.into_iter().map(&mut resolve_part).collect();
        let fields = texts.map_other_fields(key, |text| {
            Ok(parse_value_template(text)?.into_iter().map(&mut resolve_part).collect())
        })?;
        ensure!(
            fields.event_id.as_ref().is_none_or(|template| iter_columns(template).next().is_some()),
            "event_id has no {{field}}, so only one message of each tally would count"
        );
        let optional_columns = if config.is_optional { columns } else { Vec::new() };
        let constant_tag = find_constant_hash_tag(&config.key).map(str::to_owned);
        self.templates.push(UpdateTemplate { fields, optional_columns, constant_tag });
        Ok(())
    }

    /// Calls `visit` with the updates of the message, unless one of them is invalid.
    pub fn visit_updates(
        &self,
        payload: &[u8],
        keyspaces: &KeyspaceResolver<'_>,
        visit: impl FnOnce(&[MappedUpdate<'_>]),
    ) -> anyhow::Result<()> {
        let values = extract_fields(payload, &self.field_names)?;
        for (value, name) in values.iter().zip(&self.field_names) {
            if let Some(text) = value.as_ref().filter(|text| is_missing_value(text.trim(), &self.literals)) {
                bail!(
                    "field {name:?} is {text:?}, which usually marks a missing value: add it to literals if it is data"
                );
            }
        }
        let mut rendered_updates = Vec::with_capacity(self.templates.len());
        for UpdateTemplate { fields, optional_columns, constant_tag } in &self.templates {
            if optional_columns.iter().all(|&index| values[index].is_some()) {
                let mut fields = fields.map_fields(|template| self.render_template(template, &values))?;
                keyspaces.follow_moves(&mut fields.key);
                if let Some(tag) = constant_tag
                    && let Some(keyspace) = keyspaces.find_keyspace(fields.key.as_bytes())
                {
                    ensure!(
                        keyspace.hash_tag.as_ref() == Some(tag),
                        "a key's template has {{{{{tag}}}}}, which is not the hash_tag of keyspace {:?}: write a field as {{{tag}}}",
                        keyspace.name
                    );
                }
                rendered_updates.push((fields, Vec::new()));
            }
        }
        let updates = rendered_updates.iter_mut().map(|(fields, path_buffer)| {
            build_update(fields, path_buffer, keyspaces)
                .with_context(|| format!("key {}", quote_bytes(fields.key.as_bytes())))
        });
        visit(&updates.collect::<Result<Vec<_>, _>>()?);
        Ok(())
    }

    fn render_template<'a>(
        &self,
        template: &'a Template<usize>,
        values: &'a [Option<Cow<'_, str>>],
    ) -> anyhow::Result<Cow<'a, str>> {
        let render_part = |part: &'a Part<usize>| match *part {
            Part::Text(ref text) => Ok(text.as_str()),
            Part::Column(index) => {
                values[index].as_deref().with_context(|| format!("field {:?} is missing", self.field_names[index]))
            }
        };
        match &template[..] {
            [part] => render_part(part).map(Cow::Borrowed),
            parts => parts.iter().map(render_part).collect::<Result<String, _>>().map(Cow::Owned),
        }
    }
}

fn build_update<'a>(
    fields: &'a UpdateFields<Cow<'_, str>>,
    path_buffer: &'a mut Vec<u8>,
    keyspaces: &KeyspaceResolver<'_>,
) -> anyhow::Result<MappedUpdate<'a>> {
    let (key, path) = (fields.key.as_bytes(), Path::pack(fields.path.iter().map(|text| text.as_bytes()), path_buffer));
    let keyspace_name = get_keyspace(key);
    ensure!(key.len() > keyspace_name.len() + 1, "expected keyspace:name");
    let keyspace = keyspaces.find_keyspace(key);
    let operation = match keyspace {
        Some(keyspace) => build_operation(fields, keyspace, path)?,
        None => {
            check_name("keyspace", &String::from_utf8_lossy(keyspace_name))?;
            Operation::Tally { event_id: b"probe", amount: 0 }
        }
    };
    let update = Update { key, path, operation };
    validate_update(&update).map_err(|error| anyhow!("{}", error.message))?;
    Ok(MappedUpdate { update, is_probe: keyspace.is_none(), is_fill: fields.index.is_some() })
}

fn build_operation<'a>(
    fields: &'a UpdateFields<Cow<'_, str>>,
    keyspace: &Keyspace,
    path: Path<'_>,
) -> anyhow::Result<Operation<'a>> {
    if let Some(problem) = keyspace.describe_missing_tag(fields.key.as_bytes()) {
        return Err(anyhow!("it {problem}"));
    }
    let declared_type = keyspace.requires_seal.then(|| keyspace.get_declared_type());
    let leaf_type = declared_type.as_ref().unwrap_or(&keyspace.lattice_type).resolve_path(path.iter())?;
    let [member, index, value, event_id] =
        [&fields.member, &fields.index, &fields.value, &fields.event_id].map(|text| text.as_deref().map(str::as_bytes));
    let operation =
        OperationFields { member, index, value, event_id }.build_operation(fields.key.as_bytes(), leaf_type)?;
    if let (Operation::Tally { amount, .. }, Some(max_amount)) = (operation, keyspace.max_amount) {
        ensure!(amount <= max_amount, "value is {amount}: expected at most max_amount {max_amount}");
    }
    Ok(operation)
}
