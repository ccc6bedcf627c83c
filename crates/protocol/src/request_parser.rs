//! Splits a byte stream into requests.

use crate::arguments::{Arguments, Span};
use crate::frame::{parse_length, parse_line_end, validate_limit};
use crate::inline::split_inline;
use crate::{FrameError, MAX_ARGUMENT_COUNT, MAX_FRAME_BYTES, MAX_INLINE_BYTES};

/// An incremental parser of RESP arrays and inline commands. It copies no argument of an array, and resumes an
/// incomplete request where it stopped, so its total work is linear in the input.
#[derive(Debug)]
pub struct RequestParser {
    max_request_bytes: usize,
    /// The end of the parsed prefix of the incomplete request; 0 between requests.
    resume_offset: usize,
    argument_count: usize,
    spans: Vec<Span>,
    /// The unquoted arguments of an inline command.
    inline_bytes: Vec<u8>,
}

impl Default for RequestParser {
    fn default() -> RequestParser {
        RequestParser {
            max_request_bytes: MAX_FRAME_BYTES,
            resume_offset: 0,
            argument_count: 0,
            spans: Vec::new(),
            inline_bytes: Vec::new(),
        }
    }
}

impl RequestParser {
    /// Sets a limit of at most `MAX_FRAME_BYTES`, such as a low one for a connection that is not authenticated.
    pub fn set_max_request_bytes(&mut self, max_request_bytes: usize) {
        self.max_request_bytes = max_request_bytes.min(MAX_FRAME_BYTES);
    }

    /// Parses the request at the start of `input`, and returns its arguments and its size in bytes.
    ///
    /// After `None`, call again with the same bytes and more. A request with no arguments takes no reply.
    #[inline]
    pub fn parse<'a>(&'a mut self, input: &'a [u8]) -> Result<Option<(Arguments<'a>, usize)>, FrameError> {
        let (size, bytes) = match input.first() {
            None => return Ok(None),
            Some(b'*') => (self.parse_array(input)?, input),
            Some(_) => (self.parse_inline(input)?, &self.inline_bytes[..]),
        };
        let Some(size) = size else { return Ok(None) };
        self.resume_offset = 0;
        Ok(Some((Arguments::new(bytes, &self.spans), size)))
    }

    #[inline]
    fn parse_array(&mut self, input: &[u8]) -> Result<Option<usize>, FrameError> {
        let mut offset = self.resume_offset;
        if offset == 0 {
            let Some((argument_count, end_offset)) = parse_length(input, 1)? else { return Ok(None) };
            validate_limit("argument count", argument_count, MAX_ARGUMENT_COUNT)?;
            (self.argument_count, offset) = (argument_count, end_offset);
            self.spans.clear();
        }
        while self.spans.len() < self.argument_count {
            self.resume_offset = offset;
            match input.get(offset) {
                Some(b'$') => {}
                Some(_) => return Err(FrameError::UnexpectedByte { expected: "'$'", offset }),
                None => return Ok(None),
            }
            let Some((length, start)) = parse_length(input, offset + 1)? else { return Ok(None) };
            validate_limit("request size", start + length + 2, self.max_request_bytes)?;
            let Some(end_offset) = parse_line_end(input, start + length)? else { return Ok(None) };
            self.spans.push(start as u32..(start + length) as u32);
            offset = end_offset;
        }
        Ok(Some(offset))
    }

    fn parse_inline(&mut self, input: &[u8]) -> Result<Option<usize>, FrameError> {
        let limit = MAX_INLINE_BYTES.min(self.max_request_bytes);
        let Some(line_length) = (self.resume_offset..input.len().min(limit)).find(|&index| input[index] == b'\n')
        else {
            self.resume_offset = input.len();
            return validate_limit("inline command size", input.len().min(limit) + 1, limit).map(|()| None);
        };
        split_inline(&input[..line_length], &mut self.inline_bytes, &mut self.spans)?;
        Ok(Some(line_length + 1))
    }
}
