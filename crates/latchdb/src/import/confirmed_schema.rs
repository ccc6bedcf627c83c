//! The schema for which an import prepares its rows.

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_schema::Schema;

use crate::connection::{Connection, build_response_error};

/// It has every change that its shard had made before `fetch`.
pub struct ConfirmedSchema {
    pub text: String,
    pub schema: Schema,
    /// See `AdminResponse::ConfirmedSchema`. `None` for a replica of release 0.4.0, which cannot confirm its schema.
    pub group_count: Option<u32>,
}

impl ConfirmedSchema {
    pub fn fetch(connection: &Connection) -> anyhow::Result<ConfirmedSchema> {
        let (text, group_count) = match connection.supports_shard_requests()? {
            false => (connection.fetch_schema_text()?, None),
            true => match connection.retry_request(&AdminRequest::GetConfirmedSchema)? {
                AdminResponse::ConfirmedSchema { text, group_count } => (text, Some(group_count)),
                response => return Err(build_response_error(&response)),
            },
        };
        Ok(ConfirmedSchema { schema: Schema::parse_formatted(&text)?, text, group_count })
    }
}
