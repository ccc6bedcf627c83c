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

    #[inline(always)]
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
    let (head, chunks) = digits.as_rchunks::<8>();
    let mut value =
        head.iter().try_fold(0, |value, byte| byte.is_ascii_digit().then(|| value * 10 + u64::from(byte - b'0')))?;
    for &chunk in chunks {
        value = value.checked_mul(100_000_000)?.checked_add(parse_eight_digits(chunk)?)?;
    }
    (!digits.is_empty()).then_some(value)
}

/// Converts all digits at once, by combining adjacent digits, then pairs, then groups of four.
#[inline(always)]
fn parse_eight_digits(digits: [u8; 8]) -> Option<u64> {
    const EVERY_BYTE: u64 = u64::MAX / 0xff;
    let digits = u64::from_le_bytes(digits) ^ (u64::from(b'0') * EVERY_BYTE);
    // A byte is now at most 9 exactly if it was a digit, and only then does adding 6 leave its high nibble clear.
    if (digits | digits.wrapping_add(6 * EVERY_BYTE)) & (0xf0 * EVERY_BYTE) != 0 {
        return None;
    }
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let groups = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    Some((groups & 0xffff) * 10_000 + (groups >> 32))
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

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn decimal_parser_agrees_with_the_standard_library(text in "[0-9]{0,21}|1844674407370955161[0-9]|[0-9]{0,12}[^+][0-9]{0,12}") {
        proptest::prop_assert_eq!(parse_decimal(text.as_bytes()), text.parse().ok());
    }
}
