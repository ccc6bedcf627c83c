//! The session tokens of a request's updates.

use std::sync::Arc;

use latchdb_encoding::{Reader, put_bytes, put_varint};

use crate::SessionToken;
use crate::limits::MAX_TOKEN_STREAMS;

/// `None` stands for a new session.
type Token = Option<Arc<SessionToken>>;

/// The token of each update. Sessions share requests, and one whose token a replica lacks must not fail the others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UpdateTokens {
    /// The index of the first update of each run of updates with one token, in ascending order.
    runs: Vec<(u32, Token)>,
    /// The number of runs plus the number of their positions.
    weight: usize,
}

impl UpdateTokens {
    /// Gives every update `token`.
    pub fn from_token(token: Token) -> UpdateTokens {
        let mut tokens = UpdateTokens::default();
        tokens.push_token(0, token.as_ref());
        tokens
    }

    /// Whether no update has a token.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether `push_token` joins any further token into the last one, at a cost that grows with the size of both.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.weight >= MAX_TOKEN_STREAMS
    }

    pub fn get_heap_size(&self) -> usize {
        self.weight * size_of::<(u64, u64)>() + self.runs.len() * size_of::<SessionToken>()
    }

    /// Gives `token` to the updates from `first_index` on, which must exceed that of the previous call. Once the size limit
    /// is reached, all further updates share the join of their tokens.
    #[inline]
    pub fn push_token(&mut self, first_index: u32, token: Option<&Arc<SessionToken>>) {
        let last_token = self.runs.last().and_then(|(_, last)| last.as_ref());
        if last_token.map(Arc::as_ptr) == token.map(Arc::as_ptr) {
            return;
        }
        match self.runs.last_mut() {
            // The next call with this token then compares only the addresses.
            Some((_, last)) if last.as_ref() == token => *last = token.cloned(),
            _ => self.push_run(first_index, token.cloned()),
        }
    }

    fn push_run(&mut self, first_index: u32, token: Token) {
        if !self.is_full() {
            self.weight += 1 + token.as_ref().map_or(0, |token| token.frontier.get_positions().len());
            self.runs.push((first_index, token));
        } else if let Some(((_, last), token)) = self.runs.last_mut().zip(token) {
            match last {
                Some(last) if last.covers(&token) => {}
                Some(last) => Arc::make_mut(last).join(&token),
                None => *last = Some(token),
            }
        }
    }

    pub fn find_token(&self, index: u32) -> Option<&Arc<SessionToken>> {
        self.runs[..self.runs.partition_point(|run| run.0 <= index)].last()?.1.as_ref()
    }

    pub fn iter_tokens(&self) -> impl Iterator<Item = &Arc<SessionToken>> {
        self.runs.iter().filter_map(|(_, token)| token.as_ref())
    }

    /// Returns the tokens of a request that consists of the updates at `indexes`.
    pub fn select_tokens(&self, indexes: impl IntoIterator<Item = u32>) -> UpdateTokens {
        let mut selected = UpdateTokens::default();
        if !self.is_empty() {
            (0..).zip(indexes).for_each(|(offset, index)| selected.push_token(offset, self.find_token(index)));
        }
        selected
    }

    /// Appends a list of runs, each with the index of its first update and the output of `put_token`.
    pub fn encode_with(&self, output: &mut Vec<u8>, mut put_token: impl FnMut(&mut Vec<u8>, &Token)) {
        put_varint(output, self.runs.len() as u64);
        for (first_index, token) in &self.runs {
            put_varint(output, (*first_index).into());
            put_token(output, token);
        }
    }

    /// Reads the output of `encode_with`. Returns `None` if it is truncated, unsorted or over the size limit.
    pub fn decode_with(
        reader: &mut Reader<'_>,
        mut read_token: impl FnMut(&mut Reader<'_>) -> Option<Token>,
    ) -> Option<UpdateTokens> {
        let mut tokens = UpdateTokens::default();
        for _ in 0..reader.read_count()? {
            let is_valid = |index: &u32| !tokens.is_full() && tokens.runs.last().is_none_or(|last| last.0 < *index);
            let first_index = reader.read_u32().filter(is_valid)?;
            tokens.push_run(first_index, read_token(reader)?);
        }
        Some(tokens)
    }

    /// Returns the form in which replicas forward tokens.
    pub fn encode(&self) -> Vec<u8> {
        let (mut output, mut buffer) = (Vec::new(), Vec::new());
        self.encode_with(&mut output, |output, token| {
            buffer.clear();
            token.iter().for_each(|token| token.encode(&mut buffer));
            put_bytes(output, &buffer);
        });
        output
    }

    pub fn decode(encoded: &[u8]) -> Option<UpdateTokens> {
        UpdateTokens::decode_with(&mut Reader::new(encoded), |reader| match reader.read_bytes()? {
            [] => Some(None),
            bytes => SessionToken::decode(&mut Reader::new(bytes)).map(|token| Some(Arc::new(token))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamId;

    fn build_token(stream: u64, sequence: u64) -> Token {
        Some(Arc::new(SessionToken { frontier: vec![(StreamId(stream), sequence)].into(), ..SessionToken::default() }))
    }

    #[test]
    fn selection_and_encoding_keep_the_token_of_each_update() {
        let expected = [None, build_token(1, 1), build_token(1, 1), None, build_token(2, 1)];
        let mut tokens = UpdateTokens::default();
        (0..).zip(&expected).for_each(|(index, token)| tokens.push_token(index, token.as_ref()));
        assert_eq!(tokens.iter_tokens().count(), 2);
        let decoded = UpdateTokens::decode(&tokens.encode()).unwrap();
        assert_eq!([0, 1, 2, 3, 4].map(|index| decoded.find_token(index).cloned()), expected);
        let selected = tokens.select_tokens([2, 3, 4]);
        assert_eq!([0, 1, 2].map(|index| selected.find_token(index).cloned()), expected[2..]);
    }

    #[test]
    fn tokens_beyond_the_size_limit_are_covered_by_a_join() {
        let (mut tokens, indexes) = (UpdateTokens::default(), 0..MAX_TOKEN_STREAMS as u32);
        let build_indexed_token = |index: u32| build_token((index % 3).into(), u64::from(index) + 1);
        indexes.clone().for_each(|index| tokens.push_token(index, build_indexed_token(index).as_ref()));
        assert_eq!(tokens.iter_tokens().count(), MAX_TOKEN_STREAMS / 2);
        let decoded = UpdateTokens::decode(&tokens.encode()).unwrap();
        for index in indexes {
            assert!(decoded.find_token(index).unwrap().covers(&build_indexed_token(index).unwrap()), "index {index}");
        }
    }

    #[test]
    fn rejects_unsorted_and_truncated_runs() {
        assert!(UpdateTokens::decode(&[2, 1, 0, 2, 0]).is_some());
        assert_eq!(UpdateTokens::decode(&[2, 1, 0, 1, 0]), None);
        assert_eq!(UpdateTokens::decode(&[2, 1, 0, 2]), None);
    }
}
