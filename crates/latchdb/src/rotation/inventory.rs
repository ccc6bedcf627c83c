//! Finds the periods that the shards have, and those that no run has created.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use chrono::NaiveDate;
use latchdb_schema::Schema;

use super::period::PeriodLength;
use crate::shard_schemas::ShardSchema;

pub const PLACEHOLDER: &str = "{period}";
/// A missed period that has expired is created only in order to be retired, so that its updates get `RETIRED` instead of
/// `ERR`, which a connector retries. This bounds that work after a long gap.
const MAX_EXPIRED_PERIOD_COUNT: usize = 31;

/// The text before and after the placeholder in a name.
pub struct NameTemplate {
    prefix: String,
    suffix: String,
}

/// Returns the templates of the keyspaces in `text`. Fails if a keyspace or trigger has no placeholder.
pub fn parse_name_templates(text: &str) -> anyhow::Result<Vec<NameTemplate>> {
    // It is valid in a name, and as long as the placeholder, so that an error has the right column.
    const MARKER: &str = "-PERIOD-";
    let schema = Schema::parse_formatted(&text.replace(PLACEHOLDER, MARKER))?;
    let split_name = |name: &str| {
        let (prefix, suffix) =
            name.split_once(MARKER).filter(|(_, suffix)| !suffix.contains(MARKER)).with_context(|| {
                format!("the name {:?} must contain {PLACEHOLDER} once", name.replace(MARKER, PLACEHOLDER))
            })?;
        anyhow::Ok(NameTemplate { prefix: prefix.to_owned(), suffix: suffix.to_owned() })
    };
    schema.iter_named_triggers().try_for_each(|trigger| split_name(&trigger.name).map(drop))?;
    schema.get_keyspaces().iter().map(|keyspace| split_name(&keyspace.name)).collect()
}

/// Returns the first day of the period of each keyspace of `schemas` that one of `templates` names, retired or not.
pub fn list_periods(
    schemas: &[(usize, ShardSchema)],
    templates: &[NameTemplate],
    period: PeriodLength,
) -> BTreeMap<String, NaiveDate> {
    let parse_name = |name: &str, NameTemplate { prefix, suffix }: &NameTemplate| {
        Some((name.to_owned(), period.parse_label(name.strip_prefix(prefix)?.strip_suffix(suffix)?)?))
    };
    let names = schemas.iter().flat_map(|(_, schema)| schema.iter_names());
    names.filter_map(|name| templates.iter().find_map(|template| parse_name(name, template))).collect()
}

/// Returns the first day of each period that follows one of `start_dates`, is not among them, and has ended by `today`.
pub fn list_missed_periods(
    start_dates: &BTreeSet<NaiveDate>,
    period: PeriodLength,
    today: NaiveDate,
    is_expired: impl Fn(NaiveDate) -> bool,
) -> Vec<NaiveDate> {
    let dates = std::iter::successors(start_dates.first().copied(), |&date| Some(period.compute_end_date(date)));
    let mut dates = Vec::from_iter(dates.take_while(|&date| period.compute_end_date(date) <= today));
    dates.drain(..dates.partition_point(|&date| is_expired(date)).saturating_sub(MAX_EXPIRED_PERIOD_COUNT));
    dates.retain(|date| !start_dates.contains(date));
    dates
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_gaps_after_the_first_period_and_bounds_the_expired_ones() {
        let parse_date = |text: &str| text.parse::<NaiveDate>().unwrap();
        let list_missed = |existing: &[&str], today| {
            let start_dates = existing.iter().copied().map(parse_date).collect();
            let is_expired = |date| date < parse_date(today) - chrono::Days::new(2);
            list_missed_periods(&start_dates, PeriodLength::Day, parse_date(today), is_expired)
        };
        assert_eq!(list_missed(&[], "2027-03-09"), []);
        let expected = ["2027-03-06", "2027-03-08"].map(parse_date);
        assert_eq!(list_missed(&["2027-03-05", "2027-03-07", "2099-01-01"], "2027-03-09"), expected);
        assert_eq!(list_missed(&["2020-01-01"], "2027-03-09").len(), MAX_EXPIRED_PERIOD_COUNT + 2);
    }
}
