//! Serializes a value with postcard into a buffer of the exact size.

use bytes::Bytes;
use serde::Serialize;

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    encode_with_prefix(&[], value).into()
}

pub(crate) fn encode_with_prefix(prefix: &[u8], value: &impl Serialize) -> Vec<u8> {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(0);
    let mut encoded = Vec::with_capacity(prefix.len() + size);
    encoded.extend_from_slice(prefix);
    postcard::to_extend(value, encoded).expect("every protocol type can be serialized")
}
