//! Counts of what the schedules exercised. A check that never runs proves nothing.

use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, u64>);

impl Coverage {
    pub fn add_count(&mut self, name: &'static str, count: u64) {
        if count > 0 {
            *self.0.entry(name).or_default() += count;
        }
    }

    pub fn count_event(&mut self, name: &'static str) {
        self.add_count(name, 1);
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn add_coverage(&mut self, other: &Coverage) {
        other.list_counts().for_each(|(name, count)| self.add_count(name, count));
    }

    /// Returns the counts that are not 0, in order of name.
    pub fn list_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(&name, &count)| (name, count))
    }
}
