//! Maps the characters of a TOML string to their source, for the position of an error in a type expression.

/// Returns the byte offset in the valid TOML string `literal`, quotes included, of character `index` of its value.
pub(crate) fn find_character_offset(literal: &str, index: usize) -> usize {
    let has_escapes = literal.starts_with('"');
    let mut rest = match literal.strip_prefix("\"\"\"").or(literal.strip_prefix("'''")) {
        Some(body) => body.strip_prefix("\r\n").or(body.strip_prefix('\n')).unwrap_or(body),
        None => literal.get(1..).unwrap_or_default(),
    };
    let mut remaining_count = index;
    loop {
        let byte_count = match (has_escapes, rest.as_bytes()) {
            (true, [b'\\', next, ..]) if next.is_ascii_whitespace() => {
                rest = rest[1..].trim_ascii_start();
                continue;
            }
            _ if remaining_count == 0 => return literal.len() - rest.len(),
            (true, [b'\\', b'x', ..]) => 4,
            (true, [b'\\', b'u', ..]) => 6,
            (true, [b'\\', b'U', ..]) => 10,
            (true, [b'\\', ..]) => 2,
            _ => 1,
        };
        rest = &rest[rest.ceil_char_boundary(byte_count)..];
        remaining_count -= 1;
    }
}
