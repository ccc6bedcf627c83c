//! Positions in text, as an editor shows them. Parsers report bytes.

use std::fmt;

/// Both count from 1. `column` counts characters, without a byte order mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextPosition {
    pub line: usize,
    pub column: usize,
}

impl TextPosition {
    /// Returns the position of the character that contains the byte `offset`, or of the end of `text`.
    pub fn from_offset(text: &[u8], offset: usize) -> TextPosition {
        let is_continuation = |byte: &u8| byte & 0xc0 == 0x80;
        let prefix = &text[..offset.min(text.len())];
        let mut lines = prefix.strip_prefix("\u{feff}".as_bytes()).unwrap_or(prefix).rsplit(|&byte| byte == b'\n');
        let character_count = lines.next().unwrap_or_default().iter().filter(|byte| !is_continuation(byte)).count();
        let column = character_count + usize::from(!text.get(offset).is_some_and(is_continuation));
        TextPosition { line: 1 + lines.count(), column: column.max(1) }
    }
}

impl fmt::Display for TextPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}, column {}", self.line, self.column)
    }
}

/// Splits an error that `serde_json` returned for `text` into its reason and its position.
pub fn locate_json_error(text: &[u8], error: impl fmt::Display) -> (String, TextPosition) {
    let message = error.to_string();
    let split_message = || {
        let (reason, position) = message.rsplit_once(" at line ")?;
        let (line, byte_column) = position.split_once(" column ")?;
        let (line, byte_column) = (line.parse::<usize>().ok()?, byte_column.parse::<usize>().ok()?);
        let earlier_lines = text.split_inclusive(|&byte| byte == b'\n').take(line.checked_sub(1)?);
        Some((reason, earlier_lines.map(<[u8]>::len).sum::<usize>().saturating_add(byte_column).saturating_sub(1)))
    };
    let (reason, offset) = split_message().unwrap_or((&message, 0));
    (reason.to_owned(), TextPosition::from_offset(text, offset))
}

/// Formats the result of `locate_json_error`.
pub fn describe_json_error(text: &[u8], error: impl fmt::Display) -> String {
    let (reason, position) = locate_json_error(text, error);
    format!("{position}: {reason}")
}

/// Formats an error at the byte `offset` of `text`, and quotes its line.
pub fn describe_text_error(text: &str, offset: usize, reason: &str) -> String {
    let position = TextPosition::from_offset(text.as_bytes(), offset);
    let line = text.lines().nth(position.line - 1).unwrap_or_default().replace(char::is_control, " ");
    format!("{position}: {}\n  {line:.200}", reason.trim_end()).trim_end().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_has_the_position_of_its_character() {
        let text = "\u{feff}aé\r\n€b".as_bytes();
        let positions = (3..=text.len()).map(|offset| TextPosition::from_offset(text, offset));
        let expected = [(1, 1), (1, 2), (1, 2), (1, 3), (1, 4), (2, 1), (2, 1), (2, 1), (2, 2), (2, 3)];
        assert_eq!(Vec::from_iter(positions.map(|position| (position.line, position.column))), expected);
    }
}
