//! A cursor over the arguments of one request.

use std::fmt;
use std::ops::Range;

use latchdb_command::{CommandError, quote_bytes};

/// The position of an argument in its buffer.
pub(crate) type Span = Range<u32>;

/// Iterates over a request's command name and arguments.
#[derive(Clone)]
pub struct Arguments<'a> {
    bytes: &'a [u8],
    spans: &'a [Span],
}

impl<'a> Iterator for Arguments<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let span = self.spans.split_off_first()?;
        Some(&self.bytes[span.start as usize..span.end as usize])
    }
}

/// Omits the arguments, which may hold a secret.
impl fmt::Debug for Arguments<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Arguments").field("count", &self.spans.len()).finish()
    }
}

impl<'a> Arguments<'a> {
    #[inline]
    pub(crate) fn new(bytes: &'a [u8], spans: &'a [Span]) -> Arguments<'a> {
        Arguments { bytes, spans }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Consumes the next argument if it equals the upper-case `keyword` in any letter case.
    #[inline(always)]
    pub(crate) fn take_keyword(&mut self, keyword: &str) -> bool {
        let mut lookahead = self.clone();
        let is_match = lookahead.next().is_some_and(|argument| argument.eq_ignore_ascii_case(keyword.as_bytes()));
        if is_match {
            *self = lookahead;
        }
        is_match
    }

    #[inline(always)]
    pub(crate) fn take_bytes(&mut self, parameter: &str) -> Result<&'a [u8], CommandError> {
        self.next().ok_or_else(|| build_missing_error(parameter))
    }

    pub(crate) fn take_text(&mut self, parameter: &str) -> Result<&'a str, CommandError> {
        let argument = self.take_bytes(parameter)?;
        str::from_utf8(argument).map_err(|_| build_value_error(parameter, argument, "UTF-8 text"))
    }

    #[inline(always)]
    pub(crate) fn take_u64(&mut self, parameter: &str) -> Result<u64, CommandError> {
        let argument = self.take_bytes(parameter)?;
        parse_decimal(argument).ok_or_else(|| build_value_error(parameter, argument, "a non-negative 64-bit integer"))
    }

    #[inline]
    pub(crate) fn take_u32(&mut self, parameter: &str) -> Result<u32, CommandError> {
        let argument = self.take_bytes(parameter)?;
        parse_decimal(argument)
            .and_then(|value| value.try_into().ok())
            .ok_or_else(|| build_value_error(parameter, argument, "a non-negative 32-bit integer"))
    }

    #[inline(always)]
    pub(crate) fn take_i64(&mut self, parameter: &str) -> Result<i64, CommandError> {
        let argument = self.take_bytes(parameter)?;
        match argument {
            [b'-', digits @ ..] => parse_decimal(digits).and_then(|magnitude| 0i64.checked_sub_unsigned(magnitude)),
            digits => parse_decimal(digits).and_then(|value| value.try_into().ok()),
        }
        .ok_or_else(|| build_value_error(parameter, argument, "a signed 64-bit integer"))
    }

    /// Fails if an argument remains.
    #[inline(always)]
    pub(crate) fn expect_end(&mut self) -> Result<(), CommandError> {
        self.next().map_or(Ok(()), |argument| Err(build_unexpected_error(argument)))
    }
}

#[inline(always)]
fn parse_decimal(digits: &[u8]) -> Option<u64> {
    /// No number with this many digits overflows a `u64`.
    const MAX_UNCHECKED_DIGITS: usize = 19;
    let (head, tail) = digits.split_at(digits.len().min(MAX_UNCHECKED_DIGITS));
    let parse_digit = |byte: &u8| byte.is_ascii_digit().then(|| u64::from(byte - b'0'));
    let value = head.iter().try_fold(0, |value, byte| Some(value * 10 + parse_digit(byte)?))?;
    match tail {
        [] => (!head.is_empty()).then_some(value),
        [byte] => value.checked_mul(10)?.checked_add(parse_digit(byte)?),
        _ => None,
    }
}

/// A command or subcommand name in upper case. A name that is longer than any known one becomes empty.
pub(crate) struct UpperCaseName {
    bytes: [u8; 16],
    length: usize,
}

impl UpperCaseName {
    #[inline(always)]
    pub(crate) fn new(name: &[u8]) -> UpperCaseName {
        let mut bytes = [0; 16];
        bytes.iter_mut().zip(name).for_each(|(target, byte)| *target = byte.to_ascii_uppercase());
        UpperCaseName { bytes, length: if name.len() <= bytes.len() { name.len() } else { 0 } }
    }

    #[inline(always)]
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

#[cold]
fn build_missing_error(parameter: &str) -> CommandError {
    CommandError::new_malformed(format!("missing {parameter}"))
}

#[cold]
pub(crate) fn build_value_error(parameter: &str, value: &[u8], expected: &str) -> CommandError {
    CommandError::new_malformed(format!("invalid {parameter} {}: expected {expected}", quote_bytes(value)))
}

#[cold]
fn build_unexpected_error(argument: &[u8]) -> CommandError {
    CommandError::new_malformed(format!("unexpected or repeated argument {}", quote_bytes(argument)))
}
