//! JSON forms of 64-bit integers, byte strings, paths and session tokens.

use std::fmt;

use latchdb_command::{CommandError, ErrorCode, Path, ShardedToken};
use serde::de::{self, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::schema::{ObjectBuilder, OneOfBuilder, Type};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::gateway::Gateway;

/// JavaScript rounds integers beyond this magnitude.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// A decimal string. Input may also be a JSON integer that no JavaScript client can have rounded.
#[derive(Clone, Copy)]
pub(super) struct Integer(pub i64);

impl Integer {
    pub fn to_unsigned(self, parameter: &str) -> Result<u64, CommandError> {
        u64::try_from(self.0).map_err(|_| CommandError::new_malformed(format!("{parameter} {} is negative", self.0)))
    }
}

impl Serialize for Integer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Integer, D::Error> {
        deserializer.deserialize_any(IntegerVisitor)
    }
}

struct IntegerVisitor;

impl Visitor<'_> for IntegerVisitor {
    type Value = Integer;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a signed 64-bit integer as a decimal string, or an integer of magnitude below 2^53")
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Integer, E> {
        let is_safe = value.unsigned_abs() <= MAX_SAFE_INTEGER;
        is_safe.then_some(Integer(value)).ok_or_else(|| E::invalid_value(Unexpected::Signed(value), &self))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Integer, E> {
        let is_safe = value <= MAX_SAFE_INTEGER;
        is_safe.then_some(Integer(value as i64)).ok_or_else(|| E::invalid_value(Unexpected::Unsigned(value), &self))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Integer, E> {
        text.parse().map(Integer).map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
    }
}

impl PartialSchema for Integer {
    fn schema() -> RefOr<Schema> {
        let description =
            "A signed 64-bit integer as a decimal string. A request may also use a JSON integer below 2^53.";
        ObjectBuilder::new().schema_type(Type::String).pattern(Some("^-?[0-9]+$")).description(Some(description)).into()
    }
}

impl ToSchema for Integer {}

/// A string if the bytes are UTF-8, else `{"base64": ".."}`.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct ByteString(#[serde(with = "latchdb_command::byte_string")] pub Vec<u8>);

impl PartialSchema for ByteString {
    fn schema() -> RefOr<Schema> {
        let build_string = || ObjectBuilder::new().schema_type(Type::String);
        OneOfBuilder::new()
            .item(build_string())
            .item(ObjectBuilder::new().property("base64", build_string()).required("base64"))
            .description(Some("Bytes: a string if they are UTF-8, else an object with their standard base64 form."))
            .into()
    }
}

impl ToSchema for ByteString {}

/// Packs the `at` field of an update or a query into `buffer`.
pub(super) fn pack_path<'a>(at: &Option<Vec<ByteString>>, buffer: &'a mut Vec<u8>) -> Path<'a> {
    Path::pack(at.iter().flatten().map(|segment| &segment.0), buffer)
}

/// Parses an `after` parameter. Only a query requires it, so an update passes `new` for an absent one.
pub(super) fn parse_session(gateway: &Gateway, after: Option<&str>) -> Result<ShardedToken, CommandError> {
    const MESSAGE: &str = "a query needs a session: set after to \"new\" or to the token of the last response";
    let after = after.ok_or_else(|| CommandError::new(ErrorCode::NoSession, MESSAGE))?;
    let session = ShardedToken::parse_session(after.as_bytes())?;
    gateway.accept_session_parts(&session).map(|_| session)
}
