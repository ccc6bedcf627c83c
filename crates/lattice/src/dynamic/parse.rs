//! The parser of type expressions.

use std::str::FromStr;

use super::lattice_type::{Field, LatticeType, find_field};
use crate::{MAX_TOTAL, Slots};

/// The text is not a valid type expression.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("column {column}: {reason}")]
pub struct ParseTypeError {
    /// Counted in characters, from 1.
    pub column: usize,
    pub reason: String,
}

impl FromStr for LatticeType {
    type Err = ParseTypeError;

    fn from_str(text: &str) -> Result<LatticeType, ParseTypeError> {
        let mut parser = Parser { text, token: "", rest: text };
        let result = if text.len() > LatticeType::TEXT_LIMIT {
            Err(format!("the type has {} bytes: expected at most {}", text.len(), LatticeType::TEXT_LIMIT))
        } else {
            parser.parse_type(0).and_then(|lattice_type| parser.expect_token("").map(|()| lattice_type))
        };
        result.map_err(|reason| ParseTypeError { column: parser.get_column(), reason })
    }
}

struct Parser<'a> {
    text: &'a str,
    /// The last token read, at which an error is reported: a word, one other character, or empty at the end.
    token: &'a str,
    rest: &'a str,
}

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '_' | '-')
}

fn describe_token(token: &str) -> String {
    if token.is_empty() { "the end of the type".to_owned() } else { format!("{token:?}") }
}

impl<'a> Parser<'a> {
    fn get_column(&self) -> usize {
        self.text[..self.text.len() - self.rest.len() - self.token.len()].chars().count() + 1
    }

    fn read_token(&mut self) -> &'a str {
        let rest = self.rest.trim_start();
        let length = match rest.find(|character| !is_word_character(character)) {
            Some(0) => rest.ceil_char_boundary(1),
            length => length.unwrap_or(rest.len()),
        };
        (self.token, self.rest) = rest.split_at(length);
        self.token
    }

    fn is_next(&self, character: char) -> bool {
        self.rest.trim_start().starts_with(character)
    }

    fn describe_mismatch(&self, expected: &str) -> String {
        format!("expected {expected}, found {}", describe_token(self.token))
    }

    fn expect_token(&mut self, expected: &str) -> Result<(), String> {
        if self.read_token() == expected { Ok(()) } else { Err(self.describe_mismatch(&describe_token(expected))) }
    }

    /// `depth` is the number of enclosing maps and records.
    fn parse_type(&mut self, depth: usize) -> Result<LatticeType, String> {
        Ok(match self.read_token() {
            "max" => LatticeType::Max,
            "min" => LatticeType::Min,
            "counter" => LatticeType::Counter,
            "set" => LatticeType::Set,
            "tally" if !self.is_next('(') => LatticeType::Tally { cap: None },
            "tally" => LatticeType::Tally { cap: Some(self.parse_argument("cap", MAX_TOTAL)?) },
            "top" => LatticeType::Top { capacity: self.parse_argument("size", LatticeType::TOP_LIMIT.into())? as u32 },
            "slots" if depth > 0 => {
                return Err("slots cannot be nested in a map or record, because a key closes as a whole when its \
                            slots are full; use one key per slot array"
                    .to_owned());
            }
            "slots" => {
                LatticeType::Slots { slot_count: self.parse_argument("slot count", Slots::SLOT_LIMIT.into())? as u32 }
            }
            "map" | "record" if depth == LatticeType::NESTING_LIMIT => {
                return Err(format!("maps and records are nested more than {depth} deep"));
            }
            "map" => {
                self.expect_token("(")?;
                let element = self.parse_type(depth + 1)?;
                self.expect_token(")")?;
                LatticeType::Map(Box::new(element))
            }
            "record" => LatticeType::Record(self.parse_fields(depth + 1)?),
            _ => return Err(self.describe_mismatch("counter, map, max, min, record, set, slots, tally or top")),
        })
    }

    fn parse_argument(&mut self, name: &str, limit: u64) -> Result<u64, String> {
        if self.read_token() != "(" {
            return Err(self.describe_mismatch(&format!("a {name} in parentheses")));
        }
        let argument = self.read_token().replace('_', "").parse().ok().filter(|value| (1..=limit).contains(value));
        let argument = argument.ok_or_else(|| self.describe_mismatch(&format!("a {name} from 1 to {limit}")))?;
        self.expect_token(")")?;
        Ok(argument)
    }

    fn parse_fields(&mut self, depth: usize) -> Result<Vec<Field>, String> {
        self.expect_token("(")?;
        let mut fields = Vec::new();
        loop {
            let name = self.read_token();
            if name == ")" && !fields.is_empty() {
                return Ok(fields);
            } else if !name.starts_with(is_word_character) {
                return Err(self.describe_mismatch("a field name of ASCII letters, digits, \"_\" and \"-\""));
            } else if find_field(&fields, name.as_bytes()).is_some() {
                return Err(format!("field {name:?} is defined twice"));
            } else if fields.len() == LatticeType::FIELD_LIMIT {
                return Err(format!("the record has more than {} fields", LatticeType::FIELD_LIMIT));
            }
            self.expect_token(":")?;
            fields.push(Field { name: name.to_owned(), lattice_type: self.parse_type(depth)? });
            match self.read_token() {
                "," => {}
                ")" => return Ok(fields),
                _ => return Err(self.describe_mismatch("\",\" or \")\"")),
            }
        }
    }
}
