//! The TOML form of a rule.

use std::fmt;

use latchdb_template::UpdateEntry;

use super::RuleDefinition;
use crate::{Schema, Trigger};

fn format_entry(entry: &UpdateEntry) -> String {
    let texts = &entry.texts;
    let quote = |text: &String| toml::Value::from(text.as_str()).to_string();
    let path = Vec::from_iter(texts.path.iter().map(quote)).join(", ");
    let has_default_amount = texts.event_id.is_some() && texts.value.as_deref() == Some("1");
    let settings = [
        ("key", Some(quote(&texts.key))),
        ("path", (!texts.path.is_empty()).then(|| format!("[{path}]"))),
        ("member", texts.member.as_ref().map(quote)),
        ("index", texts.index.as_ref().map(quote)),
        ("value", texts.value.as_ref().filter(|_| !has_default_amount).map(quote)),
        ("event_id", texts.event_id.as_ref().map(quote)),
        ("optional", entry.is_optional.then(|| true.to_string())),
    ];
    let settings = settings.into_iter().filter_map(|(key, value)| Some(format!("{key} = {}", value?)));
    format!("{{ {} }}", Vec::from_iter(settings).join(", "))
}

/// Formats the settings as the content of an inline table.
impl fmt::Display for RuleDefinition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "updates = [{}]", Vec::from_iter(self.updates.iter().map(format_entry)).join(", "))?;
        if !self.literals.is_empty() {
            write!(formatter, ", literals = {}", toml::Value::from(self.literals.clone()))?;
        }
        Ok(())
    }
}

impl Schema {
    /// Omits the updates to retired keyspaces, which the schema text does not define. Returns `None` if no other remains.
    pub(crate) fn format_rule(&self, trigger: &Trigger) -> Option<String> {
        let rule = trigger.rule.as_deref()?;
        let entries = rule.definition.updates.iter().zip(&rule.target_indexes);
        let entries = entries.filter(|&(_, &index)| !self.keyspaces[index as usize].is_retired);
        let updates = Vec::from_iter(entries.map(|(entry, _)| entry.clone()));
        (!updates.is_empty())
            .then(|| RuleDefinition { updates, literals: rule.definition.literals.clone() }.to_string())
    }
}
