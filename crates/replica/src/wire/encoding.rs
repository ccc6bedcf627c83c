//! Serializes a value with postcard into a buffer of the exact size.

use bytes::Bytes;
use serde::Serialize;

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    encode_with_prefix(&[], value).into()
}

pub(crate) fn encode_with_prefix(prefix: &[u8], value: &impl Serialize) -> Vec<u8> {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(0);
    let mut encoded = vec![0; prefix.len() + size];
    encoded[..prefix.len()].copy_from_slice(prefix);
    // `to_extend` would copy a payload byte by byte, which takes seconds for a batch of hundreds of megabytes.
    postcard::to_slice(value, &mut encoded[prefix.len()..]).expect("every protocol type can be serialized");
    encoded
}
