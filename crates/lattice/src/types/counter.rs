//! A grow-only counter with one column per source.

use latchdb_encoding::{Reader, put_varint};

use crate::checksum::sum_words;
use crate::decode::{DecodeError, read_bounded};
use crate::{Lattice, MAX_TOTAL};

/// A sum of columns, joined by the maximum of each column. Columns and the total saturate at [`MAX_TOTAL`].
///
/// [`add`](Counter::add) is not idempotent. The caller deduplicates increments, for example with a
/// [`DotSet`](crate::DotSet), and joins a column only if one side has seen every increment that the other has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counter {
    /// The last column is not zero.
    columns: Box<[u64]>,
}

/// Adds with saturation at [`MAX_TOTAL`].
#[inline]
pub(crate) fn add_amount(total: u64, amount: u64) -> u64 {
    total.saturating_add(amount).min(MAX_TOTAL)
}

impl Counter {
    /// The number of columns, and of bits in a column mask.
    pub const COLUMN_LIMIT: u8 = 32;
    pub const ALL_COLUMNS: u32 = u32::MAX;

    /// Adds `amount` to `column`; returns whether `self` changed.
    ///
    /// # Panics
    /// If `column` is not less than [`COLUMN_LIMIT`](Counter::COLUMN_LIMIT).
    #[inline]
    pub fn add(&mut self, column: u8, amount: u64) -> bool {
        assert!(column < Self::COLUMN_LIMIT, "column {column} is out of range: expected 0..{}", Self::COLUMN_LIMIT);
        self.raise_column(column.into(), add_amount(self.get_column(column), amount))
    }

    #[inline]
    pub fn get_column(&self, column: u8) -> u64 {
        self.columns.get(usize::from(column)).copied().unwrap_or(0)
    }

    /// Returns the columns up to the last one that is not zero.
    pub fn get_columns(&self) -> &[u64] {
        &self.columns
    }

    #[inline]
    pub fn get_total(&self) -> u64 {
        self.columns.iter().copied().fold(0, add_amount)
    }

    /// Joins only the columns of `other` whose bit is set in `column_mask`; returns whether `self` changed.
    pub fn join_columns(&mut self, other: &Counter, column_mask: u32) -> bool {
        // Descending order allocates at most once.
        let selected = other.columns.iter().enumerate().rev().filter(|(column, _)| column_mask >> column & 1 == 1);
        selected.fold(false, |is_changed, (column, &value)| self.raise_column(column, value) | is_changed)
    }

    #[inline]
    fn raise_column(&mut self, column: usize, value: u64) -> bool {
        if value <= self.columns.get(column).copied().unwrap_or(0) {
            return false;
        }
        if column >= self.columns.len() {
            self.columns = (0..=column).map(|index| self.get_column(index as u8)).collect();
        }
        self.columns[column] = value;
        true
    }

    /// `columns` has at most `COLUMN_LIMIT` values, none above `MAX_TOTAL`.
    pub(crate) fn from_columns(columns: &[u64]) -> Counter {
        let length = columns.iter().rposition(|&value| value != 0).map_or(0, |index| index + 1);
        Counter { columns: columns[..length].into() }
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.columns.len() as u64);
        self.columns.iter().for_each(|&value| put_varint(output, value));
    }

    pub(crate) fn decode(input: &mut Reader<'_>) -> Result<Counter, DecodeError> {
        let column_count = read_bounded(input, "column count", u64::from(Self::COLUMN_LIMIT) + 1)? as usize;
        let mut columns = [0; Self::COLUMN_LIMIT as usize];
        for value in &mut columns[..column_count] {
            *value = read_bounded(input, "counter column", MAX_TOTAL + 1)?;
        }
        Ok(Counter::from_columns(&columns[..column_count]))
    }
}

impl Lattice for Counter {
    type Parameters = ();

    fn join_with(&mut self, other: &Counter, _: &()) -> bool {
        self.join_columns(other, Self::ALL_COLUMNS)
    }

    fn is_bottom(&self) -> bool {
        self.columns.is_empty()
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        sum_words(self.columns.iter().copied().chain([self.columns.len() as u64]))
    }

    fn get_heap_size(&self) -> usize {
        size_of_val(&*self.columns)
    }
}
