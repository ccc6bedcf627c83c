//! An input that holds several messages, records or chunks.

/// Unlike a length prefix, a separator stays valid when a mutation inserts or removes bytes.
const SEPARATOR: &[u8] = b"\xf7SEP";

pub(crate) fn join_parts(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    parts.into_iter().map(|part| part.as_ref().to_vec()).collect::<Vec<_>>().join(SEPARATOR)
}

pub(crate) fn split_parts(mut input: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(offset) = input.windows(SEPARATOR.len()).position(|window| window == SEPARATOR) {
        parts.push(&input[..offset]);
        input = &input[offset + SEPARATOR.len()..];
    }
    parts.push(input);
    parts
}
