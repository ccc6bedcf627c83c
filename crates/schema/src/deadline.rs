//! The settings `closes_at` and `seal_after`. Both are in microseconds, the first since the Unix epoch.

use std::time::Duration;

use chrono::{DateTime, SecondsFormat};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use crate::{Keyspace, RuleWrites, Schema, SchemaError};

const MIN_SEAL_AFTER: Duration = Duration::from_millis(1);
const MAX_SEAL_AFTER: Duration = Duration::from_secs(366 * 24 * 60 * 60);

pub(crate) fn deserialize_time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    };
    let time = DateTime::parse_from_rfc3339(&text).ok().and_then(|time| time.timestamp_micros().try_into().ok());
    time.filter(|&time| DateTime::parse_from_rfc3339(&format_time(time)).is_ok()).map(Some).ok_or_else(|| {
        D::Error::custom(
            "closes_at must be a time from 1970 on with seconds and an offset, such as 2027-03-31T23:59:59Z",
        )
    })
}

pub(crate) fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    let duration = value.as_str().and_then(|text| humantime::parse_duration(text).ok());
    let duration = duration.filter(|duration| (MIN_SEAL_AFTER..=MAX_SEAL_AFTER).contains(duration));
    duration.map(|duration| Some(duration.as_micros() as u64)).ok_or_else(|| {
        D::Error::custom("seal_after must be a duration from \"1ms\" to \"366d\", such as \"2s\", \"15m\" or \"72h\"")
    })
}

/// Returns the TOML value of `closes_at`.
pub(crate) fn format_time(time: u64) -> String {
    let date_time = time.try_into().ok().and_then(DateTime::from_timestamp_micros);
    date_time.map_or_else(|| time.to_string(), |time| time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

/// Returns the TOML value of `seal_after`.
pub(crate) fn format_duration(duration: u64) -> String {
    format!("\"{}\"", humantime::format_duration(Duration::from_micros(duration)))
}

impl Schema {
    /// Unlike `get_modifiable_keyspace`, it also returns the destination of an unfinished move.
    fn get_timed_keyspace(&mut self, name: &str) -> Result<&mut Keyspace, SchemaError> {
        let keyspace = self.require_keyspace(name)?;
        if !keyspace.is_receiving_keys() {
            keyspace.check_modifiable()?;
        }
        let index = keyspace.index as usize;
        Ok(&mut self.keyspaces[index])
    }

    pub(crate) fn set_closes_at(&mut self, name: &str, closes_at: u64) -> Result<(), SchemaError> {
        // Even a finished rule is in the schema text, which must stay a valid file.
        let has_live_rule = (self.iter_writing_triggers(self.require_keyspace(name)?.index))
            .any(|trigger| !self.keyspaces[trigger.keyspace_index as usize].is_retired);
        let keyspace = self.get_timed_keyspace(name)?;
        if keyspace.is_derived || has_live_rule || keyspace.rule_writes == RuleWrites::Possible {
            let reason = "closes_at would cut off the updates of a rule: set it on the keyspace of the rule's trigger";
            return Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason: reason.to_owned() });
        }
        keyspace.closes_at.get_or_insert(closes_at);
        Ok(())
    }

    pub(crate) fn set_seal_after(&mut self, name: &str, seal_after: u64) -> Result<(), SchemaError> {
        let keyspace = self.get_timed_keyspace(name)?;
        if !keyspace.requires_seal {
            let reason = "seal_after needs rounds with requires_seal, which a move cannot add".to_owned();
            return Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason });
        }
        keyspace.seal_after = Some(seal_after);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::{Schema, SchemaChange};

    const CLOSES_AT: &str = "closes_at = 2027-04-01T01:59:59+02:00";

    fn format_keyspace(lattice_type: &str, settings: &str) -> String {
        format!("[keyspaces.a]\ntype = '{lattice_type}'\n{settings}\n")
    }

    #[test]
    fn settings_imply_seals_and_survive_formatting() {
        let wins = Schema::parse(&format_keyspace("tally", CLOSES_AT), &[]).unwrap();
        assert!(wins.get_keyspaces()[0].is_sealable);
        assert_eq!(wins.get_keyspaces()[0].closes_at, Some(1_806_537_599_000_000));
        assert!(wins.format_toml().contains("closes_at = 2027-03-31T23:59:59Z\n"));
        let rounds = Schema::parse(&format_keyspace("slots(2)", "seal_after = '72h'"), &[]).unwrap();
        assert!(rounds.get_keyspaces()[0].requires_seal);
        assert_eq!(rounds.get_keyspaces()[0].seal_after, Some(72 * 3_600_000_000));
        for schema in [wins, rounds] {
            assert_eq!(Schema::parse_formatted(&schema.format_toml()).unwrap(), schema);
        }
    }

    #[test]
    fn closes_at_can_be_added_but_not_changed() {
        for (settings, is_sealable) in [("sealable = true", true), ("", false)] {
            let mut schema = Schema::parse(&format_keyspace("counter", settings), &[]).unwrap();
            let text = format_keyspace("counter", CLOSES_AT);
            let changes = schema.plan_changes(&text, &[], None).unwrap();
            assert!(matches!(changes[..], [SchemaChange::SetClosesAt { .. }]), "{changes:?}");
            schema.apply_change(&changes[0]).unwrap();
            assert_eq!(schema.get_keyspaces()[0].is_sealable, is_sealable);
            assert_eq!(schema.plan_changes(&text, &[], None), Ok(Vec::new()));
            assert_eq!(Schema::parse_formatted(&schema.format_toml()).unwrap(), schema);
            let error = schema.plan_changes(&text.replace("2027", "2028"), &[], None).unwrap_err();
            assert!(error.to_string().contains("closes_at = 2027-03-31T23:59:59Z, which cannot change"), "{error}");
        }
    }

    #[test]
    fn move_can_change_closes_at_but_not_omit_it() {
        let mut schema = Schema::parse(&format_keyspace("tally", CLOSES_AT), &[]).unwrap();
        let error = schema.plan_move("a", "b", "keyspaces.b = { type = 'tally', sealable = true }", &[]).unwrap_err();
        assert!(error.to_string().contains("closes_at"), "{error}");
        let text = "keyspaces.b = { type = 'tally', closes_at = 1970-01-01T00:00:01Z }";
        schema.plan_move("a", "b", text, &[]).unwrap().iter().for_each(|change| schema.apply_change(change).unwrap());
        assert_eq!(schema.get_keyspaces()[1].closes_at, Some(1_000_000));
    }

    #[test]
    fn target_of_a_finished_rule_gets_closes_at_only_after_the_retirement_of_its_source() {
        let text = "keyspaces.a.type = 'max'\n\
            keyspaces.b = { type = 'max', triggers.t = { at_least = 1, updates = [{ key = 'a:{name}', value = '1' }] } }";
        let mut schema = Schema::parse(text, &[]).unwrap();
        schema.apply_change(&SchemaChange::FinishRules { keyspace: "a".to_owned() }).unwrap();
        let change = SchemaChange::SetClosesAt { keyspace: "a".to_owned(), closes_at: 1 };
        assert!(schema.apply_change(&change).unwrap_err().to_string().contains("updates of a rule"));
        schema.apply_change(&SchemaChange::RetireKeyspace { keyspace: "b".to_owned() }).unwrap();
        schema.apply_change(&change).unwrap();
        Schema::plan_genesis(&schema.format_toml(), false).unwrap();
    }

    #[test]
    fn invalid_settings_are_rejected() {
        let source =
            "[keyspaces.b]\ntype = 'max'\ntriggers.t = { at_least = 1, updates = [{ key = 'a:{name}', value = '1' }] }";
        let cases = [
            ("tally", "closes_at = 2027-03-31T23:59:59".to_owned(), "an offset"),
            ("tally", "closes_at = 2027-03-31".to_owned(), "an offset"),
            ("tally", "closes_at = 1969-12-31T23:59:59Z".to_owned(), "from 1970 on"),
            ("tally", "closes_at = 1806537599".to_owned(), "line 3"),
            ("tally", "seal_after = '2s'".to_owned(), "seal_after does not apply to type tally"),
            ("slots(1)", "seal_after = 15".to_owned(), "must be a duration"),
            ("slots(1)", "seal_after = '0s'".to_owned(), "must be a duration"),
            ("slots(1)", "seal_after = '400d'".to_owned(), "must be a duration"),
            ("max", format!("{CLOSES_AT}\nderived = true"), "updates of a rule"),
            ("max", format!("{CLOSES_AT}\n{source}"), "has closes_at"),
        ];
        for (lattice_type, settings, expected) in cases {
            let error = Schema::parse(&format_keyspace(lattice_type, &settings), &[]).unwrap_err().to_string();
            assert!(error.contains(expected), "{settings}: {error}");
        }
    }
}
