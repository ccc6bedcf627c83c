//! The entries of an `updates` list, which connectors and rules share.

use std::borrow::Cow;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::foreign_placeholders::{find_constant_hash_tag, parse_tagged_template, parse_value_template};
use crate::template::{Part, Template, iter_columns};

/// One entry of `updates`, as a TOML file states it.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an update table with a `key`")]
pub struct UpdateConfig {
    key: String,
    #[serde(default)]
    path: Vec<String>,
    member: Option<String>,
    index: Option<TemplateOrInteger>,
    value: Option<TemplateOrInteger>,
    event_id: Option<String>,
    #[serde(default, rename = "optional")]
    is_optional: bool,
}

#[derive(Clone, Deserialize)]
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

/// The fields of one update: as templates, or as the bytes that those give for an input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateFields<T> {
    pub key: T,
    pub path: Vec<T>,
    pub member: Option<T>,
    pub index: Option<T>,
    pub value: Option<T>,
    pub event_id: Option<T>,
}

pub type RenderedUpdate<'a> = UpdateFields<Cow<'a, [u8]>>;

impl<T> UpdateFields<T> {
    /// Returns `key`, with the results of `map` for the other fields.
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

/// An `UpdateConfig` in the form that the catalog stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateEntry {
    pub texts: UpdateFields<String>,
    /// Whether the update is skipped for an input that lacks one of its fields.
    pub is_optional: bool,
}

impl From<&UpdateConfig> for UpdateEntry {
    fn from(config: &UpdateConfig) -> UpdateEntry {
        let default_amount = config.event_id.as_ref().map(|_| "1".to_owned());
        let texts = UpdateFields {
            key: config.key.clone(),
            path: config.path.clone(),
            member: config.member.clone(),
            index: config.index.as_ref().map(TemplateOrInteger::format_text),
            value: config.value.as_ref().map(TemplateOrInteger::format_text).or(default_amount),
            event_id: config.event_id.clone(),
        };
        UpdateEntry { texts, is_optional: config.is_optional }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateTemplate {
    /// A column is an index in `Mapping::get_field_names`.
    pub fields: UpdateFields<Template<usize>>,
    /// The update is skipped if one of these is absent.
    optional_columns: Vec<usize>,
    /// The `{{tag}}` of the key's template.
    constant_tag: Option<String>,
    /// Whether `value` is a JSON object, in which fields are escaped.
    has_json_value: bool,
}

impl UpdateTemplate {
    /// A `{{tag}}` may be a mistyped field, so the keyspace of the key must have it as its `hash_tag`.
    pub fn check_constant_tag(&self, keyspace_name: &str, hash_tag: Option<&str>) -> anyhow::Result<()> {
        match self.constant_tag.as_deref().filter(|&tag| hash_tag != Some(tag)) {
            None => Ok(()),
            Some(tag) => bail!(
                "a key's template has {{{{{tag}}}}}, which is not the hash_tag of keyspace {keyspace_name:?}: write a field as {{{tag}}}"
            ),
        }
    }
}

/// The parsed templates of an `updates` list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mapping {
    templates: Vec<UpdateTemplate>,
    field_names: Vec<String>,
}

impl Mapping {
    pub fn get_templates(&self) -> &[UpdateTemplate] {
        &self.templates
    }

    /// Returns the normalized name of each field that a template uses.
    pub fn get_field_names(&self) -> &[String] {
        &self.field_names
    }

    /// The caller checks the constant parts of the key.
    pub fn add_entry(&mut self, entry: &UpdateEntry) -> anyhow::Result<&UpdateTemplate> {
        let texts = &entry.texts;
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
        let key = parse_tagged_template(&texts.key)?.into_iter().map(&mut resolve_part).collect();
        let fields = texts.map_other_fields(key, |text| {
            Ok(parse_value_template(text)?.into_iter().map(&mut resolve_part).collect())
        })?;
        ensure!(
            fields.event_id.as_ref().is_none_or(|template| iter_columns(template).next().is_some()),
            "event_id has no {{field}}, so only one message of each tally would count"
        );
        let optional_columns = if entry.is_optional { columns } else { Vec::new() };
        let constant_tag = find_constant_hash_tag(&texts.key).map(str::to_owned);
        let object_content = texts.value.as_ref().and_then(|text| text.strip_prefix("{{"));
        let has_json_value = object_content.is_some_and(|text| text.trim_start().starts_with('"'));
        self.templates.push(UpdateTemplate { fields, optional_columns, constant_tag, has_json_value });
        Ok(&self.templates[self.templates.len() - 1])
    }

    /// Returns `None` if `template` is optional, and lacks a field. `find_value` takes an index in `get_field_names`.
    pub fn render_update<'a>(
        &self,
        template: &'a UpdateTemplate,
        find_value: impl Fn(usize) -> Option<&'a [u8]>,
    ) -> anyhow::Result<Option<RenderedUpdate<'a>>> {
        if template.optional_columns.iter().any(|&index| find_value(index).is_none()) {
            return Ok(None);
        }
        let render_part = |part: &'a Part<usize>| match *part {
            Part::Text(ref text) => Ok(text.as_bytes()),
            Part::Column(index) => {
                find_value(index).with_context(|| format!("field {:?} is missing", self.field_names[index]))
            }
        };
        let render_template = |parts: &'a Template<usize>| match &parts[..] {
            [part] => render_part(part).map(Cow::Borrowed),
            parts => {
                let mut bytes = Vec::with_capacity(64);
                parts.iter().try_for_each(|part| render_part(part).map(|part| bytes.extend_from_slice(part)))?;
                Ok(Cow::Owned(bytes))
            }
        };
        let mut fields = template.fields.map_other_fields(render_template(&template.fields.key)?, render_template)?;
        if let Some(parts) = template.fields.value.as_ref().filter(|_| template.has_json_value)
            && iter_columns(parts).filter_map(|&index| find_value(index)).any(needs_json_escapes)
        {
            let escape_part = |part: &'a Part<usize>| match part {
                Part::Text(text) => Ok(text.clone()),
                Part::Column(index) => {
                    escape_json(render_part(part)?).with_context(|| format!("field {:?}", self.field_names[*index]))
                }
            };
            fields.value = Some(parts.iter().map(escape_part).collect::<anyhow::Result<String>>()?.into_bytes().into());
        }
        Ok(Some(fields))
    }
}

fn needs_json_escapes(bytes: &[u8]) -> bool {
    bytes.iter().any(|byte| matches!(byte, b'"' | b'\\' | ..b' '))
}

/// Returns the JSON string of `bytes`, without its quotes.
fn escape_json(bytes: &[u8]) -> anyhow::Result<String> {
    let json = serde_json::Value::from(str::from_utf8(bytes)?).to_string();
    Ok(json[1..json.len() - 1].to_owned())
}
