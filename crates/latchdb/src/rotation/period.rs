//! Calendar periods in UTC, and their labels in names.

use chrono::{Datelike, Days, Months, NaiveDate, Weekday};

/// Their labels have four digits.
pub const YEARS: std::ops::Range<i32> = 2000..9999;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum PeriodLength {
    /// Labels such as 2027-01-31
    Day,
    /// ISO weeks, which start on Monday, with labels such as 2027-W04
    Week,
    /// Labels such as 2027-01
    Month,
}

impl PeriodLength {
    /// Returns the format of a label, and the format and text that complete it to the period's first day.
    fn get_formats(self) -> [&'static str; 3] {
        match self {
            PeriodLength::Day => ["%Y-%m-%d", "", ""],
            PeriodLength::Week => ["%G-W%V", "-%u", "-1"],
            PeriodLength::Month => ["%Y-%m", "-%d", "-01"],
        }
    }

    /// Returns the label of the period that contains `date`.
    pub fn format_label(self, date: NaiveDate) -> String {
        date.format(self.get_formats()[0]).to_string()
    }

    /// Returns the first day of a period. It accepts only what `format_label` returns.
    pub fn parse_label(self, label: &str) -> Option<NaiveDate> {
        let [format, format_suffix, suffix] = self.get_formats();
        let date = NaiveDate::parse_from_str(&format!("{label}{suffix}"), &format!("{format}{format_suffix}")).ok()?;
        (self.format_label(date) == label && YEARS.contains(&date.year())).then_some(date)
    }

    /// Returns the first day after the period that contains `date`.
    pub fn compute_end_date(self, date: NaiveDate) -> NaiveDate {
        match self {
            PeriodLength::Day => date + Days::new(1),
            PeriodLength::Week => date.week(Weekday::Mon).last_day() + Days::new(1),
            PeriodLength::Month => date - Days::new(date.day0().into()) + Months::new(1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::PeriodLength::*;

    #[test]
    fn labels_periods_at_the_ends_of_months_and_years() {
        for (length, date, label, end_date) in [
            (Day, "2028-02-28", "2028-02-28", "2028-02-29"),
            (Week, "2027-01-03", "2026-W53", "2027-01-04"),
            (Week, "2027-01-04", "2027-W01", "2027-01-11"),
            (Month, "2027-01-31", "2027-01", "2027-02-01"),
            (Month, "2027-12-01", "2027-12", "2028-01-01"),
        ] {
            assert_eq!(length.format_label(date.parse().unwrap()), label);
            for date in [date.parse().unwrap(), length.parse_label(label).unwrap()] {
                assert_eq!(length.compute_end_date(date).to_string(), end_date);
            }
        }
    }

    #[test]
    fn rejects_other_names() {
        for (length, label) in
            [(Month, "2027-1"), (Month, "2027-01-05"), (Day, "2027-01"), (Week, "2027-W53"), (Day, "")]
        {
            assert_eq!(length.parse_label(label), None, "{label}");
        }
    }
}
