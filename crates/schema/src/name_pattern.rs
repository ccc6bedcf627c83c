//! Selects keyspaces or triggers by their name, or by a prefix of it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::SchemaError;
use crate::validate::check_name;

/// A name, or a prefix followed by `*`. A `*` alone matches every name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct NamePattern(String);

impl TryFrom<String> for NamePattern {
    type Error = SchemaError;

    fn try_from(text: String) -> Result<NamePattern, SchemaError> {
        if text != "*" {
            check_name("pattern", text.strip_suffix('*').unwrap_or(&text))?;
        }
        Ok(NamePattern(text))
    }
}

impl NamePattern {
    /// Returns `None` for an exact name.
    pub fn get_prefix(&self) -> Option<&str> {
        self.0.strip_suffix('*')
    }

    #[inline]
    pub fn matches_name(&self, name: &[u8]) -> bool {
        self.get_prefix().map_or(name == self.0.as_bytes(), |prefix| name.starts_with(prefix.as_bytes()))
    }
}

impl fmt::Display for NamePattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_an_exact_name_or_a_prefix() {
        for (pattern, expected) in
            [("*", [true; 3]), ("quest", [true, false, false]), ("quest_*", [false, true, false])]
        {
            let pattern = NamePattern::try_from(pattern.to_owned()).unwrap();
            assert_eq!(["quest", "quest_1", "a_quest_1"].map(|name| pattern.matches_name(name.as_bytes())), expected);
        }
    }

    #[test]
    fn rejects_a_wildcard_that_is_not_last() {
        for pattern in ["", "*_prize", "a*b", "a**", "a b*"] {
            assert!(NamePattern::try_from(pattern.to_owned()).is_err(), "{pattern}");
        }
    }
}
