//! The configuration file. Each module defines the table that it uses.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_encoding::TextPosition;
use latchdb_template::{Template, parse_tagged_template};
use serde::Deserialize;

use crate::cluster::ClusterConfig;
use crate::monitoring::MonitoringConfig;
use crate::sink::{FailoverConfig, SinkConfig};
use crate::source::SourceConfig;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub cluster: ClusterConfig,
    #[serde(default)]
    pub monitoring: MonitoringConfig,
    #[serde(default)]
    pub failover: FailoverConfig,
    #[serde(default)]
    pub sources: BTreeMap<String, SourceConfig>,
    #[serde(default)]
    pub sinks: BTreeMap<String, SinkConfig>,
}

impl Config {
    pub fn read_file(path: &Path) -> anyhow::Result<Config> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        Config::parse_text(&text).with_context(|| format!("{path:?} is invalid"))
    }

    fn parse_text(text: &str) -> anyhow::Result<Config> {
        // The line is not quoted, because it may contain a password.
        let config: Config = toml::from_str(text).map_err(|error| {
            let position = TextPosition::from_offset(text.as_bytes(), error.span().unwrap_or_default().start);
            anyhow!("line {}, column {}: {}", position.line, position.column, remove_quoted_string(error.message()))
        })?;
        ensure!(config.sources.len() + config.sinks.len() > 0, "it has no table [sources.NAME] or [sinks.NAME]");
        for name in config.sources.keys().chain(config.sinks.keys()) {
            latchdb_schema::check_name("source or sink", name)?;
        }
        latchdb_schema::check_name("failover keyspace", &config.failover.keyspace)?;
        if let Some(names) = find_pair(&config.sources, SourceConfig::shares_messages) {
            bail!(
                "sources {names} have the same consumer or group for a queue, so each would miss the messages that \
                 the other acknowledges: give each its own"
            );
        }
        if let Some(names) = find_pair(&config.sinks, SinkConfig::shares_events) {
            bail!(
                "sinks {names} have the same group for a trigger, so each would miss the events that the other \
                 acknowledges: give each its own group"
            );
        }
        if let Some(names) = find_pair(&config.sinks, SinkConfig::has_conflicting_bans) {
            bail!(
                "sinks {names} share the verdicts of a trigger, so one could decide to pay a player whom the other \
                 knows as banned: give both the same verdict.ban_key and verdict.key_layouts"
            );
        }
        Ok(config)
    }
}

/// Returns the formatted names of the first two tables for which `is_conflict` is true.
fn find_pair<T>(tables: &BTreeMap<String, T>, is_conflict: impl Fn(&T, &T) -> bool) -> Option<String> {
    tables.iter().enumerate().find_map(|(index, (name, table))| {
        let (other_name, _) = tables.iter().take(index).find(|other| is_conflict(other.1, table))?;
        Some(format!("{other_name:?} and {name:?}"))
    })
}

/// Removes the value from serde's `invalid type: string "..", expected ..`, because it may be a URL with a password.
fn remove_quoted_string(message: &str) -> String {
    match message.split_once("string \"").zip(message.rsplit_once("\", expected")) {
        Some(((prefix, _), (_, suffix))) => format!("{prefix}string, expected{suffix}"),
        None => message.to_owned(),
    }
}

/// Returns the contents of a file without surrounding white space. The error omits `path`, which may be the secret itself.
pub fn read_secret(parameter: &str, path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {parameter}"))?;
    let secret = text.trim_start_matches('\u{feff}').trim();
    ensure!(!secret.is_empty(), "{parameter} is empty");
    Ok(secret.to_owned())
}

pub fn parse_key_template(text: &str) -> anyhow::Result<Template<String>> {
    check_key_template(text)?;
    parse_tagged_template(text)
}

/// Checks the constant parts of the template of a key.
pub fn check_key_template(text: &str) -> anyhow::Result<()> {
    match text.split_once(':') {
        Some((keyspace, name)) if !name.is_empty() && !keyspace.contains('{') => {
            Ok(latchdb_schema::check_name("keyspace", keyspace)?)
        }
        Some((_, name)) if !name.is_empty() => Ok(()),
        None if text.starts_with('{') => Ok(()),
        _ => bail!("the key is {text:?}: expected keyspace:name"),
    }
}
