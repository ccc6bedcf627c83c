//! Parses the JSON files that a user passes to the load generator.

use anyhow::anyhow;
use latchdb_encoding::describe_json_error;
use serde::de::DeserializeOwned;

pub(crate) fn parse_json<T: DeserializeOwned>(text: &[u8]) -> anyhow::Result<T> {
    serde_json::from_slice(text).map_err(|error| anyhow!(describe_json_error(text, error)))
}
