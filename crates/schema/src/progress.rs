//! The settings `progress_cap`, `progress_top` and `progress_above`.
//!
//! Each can be added to an existing keyspace, and never changes afterwards.

use latchdb_lattice::{LatticeType, MAX_TOTAL, StandingsLimits, Threshold};

use crate::{Keyspace, Schema, SchemaError};

/// Bounds the scores that one update moves.
const PROGRESS_TOP_LIMIT: u32 = 10_000;

pub(crate) fn check_progress_cap(lattice_type: &LatticeType, progress_cap: u64) -> Result<(), String> {
    match lattice_type {
        _ if !(1..=MAX_TOTAL).contains(&progress_cap) => {
            Err(format!("progress_cap is {progress_cap}: expected 1 to {MAX_TOTAL}"))
        }
        LatticeType::Tally { cap: Some(cap) } if progress_cap > *cap => {
            Err(format!("progress_cap {progress_cap} is above the cap of {lattice_type}"))
        }
        _ if !has_progress(lattice_type) => Err(format!(
            "progress_cap does not apply to type {lattice_type}: expected a counter, tally, max, set or map"
        )),
        _ => Ok(()),
    }
}

fn has_progress(lattice_type: &LatticeType) -> bool {
    match lattice_type {
        LatticeType::Record(fields) => fields.iter().any(|field| has_progress(&field.lattice_type)),
        _ => lattice_type.check_threshold(&Threshold::AtLeast(0)).is_ok(),
    }
}

impl Schema {
    pub(crate) fn add_progress_cap(&mut self, name: &str, progress_cap: u64) -> Result<(), SchemaError> {
        let reject = |reason| SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason };
        let keyspace = self.require_keyspace(name)?;
        keyspace.check_modifiable()?;
        let (index, lattice_type) = (keyspace.index as usize, &keyspace.lattice_type);
        if let Some(existing) = keyspace.progress_cap {
            return Err(reject(format!("it has progress_cap = {existing}, which cannot change")));
        }
        if lattice_type.has_leaf(&|leaf| matches!(leaf, LatticeType::Tally { cap: Some(_) })) {
            return Err(reject(format!(
                "progress_cap cannot be added to type {lattice_type}, because PROGRESS already uses a tally's cap as its \
                 top: move the keys to a keyspace with another name"
            )));
        }
        check_progress_cap(lattice_type, progress_cap).map_err(reject)?;
        self.keyspaces[index].progress_cap = Some(progress_cap);
        Ok(())
    }

    pub(crate) fn add_progress_top(&mut self, name: &str, count: u32) -> Result<(), SchemaError> {
        self.add_standings_limit(name, "progress_top", count, PROGRESS_TOP_LIMIT, |keyspace| &mut keyspace.progress_top)
    }

    pub(crate) fn add_progress_above(&mut self, name: &str, count: u32) -> Result<(), SchemaError> {
        self.add_standings_limit(name, "progress_above", count, u32::MAX, |keyspace| &mut keyspace.progress_above)
    }

    fn add_standings_limit(
        &mut self,
        name: &str,
        setting: &str,
        count: u32,
        max_count: u32,
        select_field: fn(&mut Keyspace) -> &mut Option<u32>,
    ) -> Result<(), SchemaError> {
        let keyspace = self.get_modifiable_keyspace(name)?;
        let (existing, lattice_type) = (*select_field(keyspace), &keyspace.lattice_type);
        let is_rising_number = |element: &LatticeType| element.is_numeric() && *element != LatticeType::Min;
        let reason = if let Some(existing) = existing {
            format!("it has {setting} = {existing}, which cannot change")
        } else if !matches!(lattice_type, LatticeType::Map(element) if is_rising_number(element)) {
            format!("{setting} does not apply to type {lattice_type}: expected a map of max, counter or tally")
        } else if !(1..=max_count).contains(&count) {
            format!("{setting} is {count}: expected 1 to {max_count}")
        } else if keyspace.progress_cap.is_none() {
            format!("{setting} requires progress_cap, to which it clamps the scores")
        } else {
            *select_field(keyspace) = Some(count);
            return Ok(());
        };
        Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason })
    }
}

impl Keyspace {
    /// Returns `None` if the keyspace has no live standings.
    #[inline]
    pub fn get_standings_limits(&self) -> Option<StandingsLimits> {
        let (top_count, above_count) = (self.progress_top.unwrap_or(0), self.progress_above.unwrap_or(0));
        (top_count > 0 || above_count > 0).then_some(StandingsLimits { top_count, above_count })
    }
}
