//! The network's own delay between regions, which the time to a threshold answer is compared with.

use std::str::FromStr;

use anyhow::{Context, ensure};

use crate::workload::Region;

const PEAK_ROUND_TRIPS: &str = "us-east:us-west=65,us-east:eu=85,us-east:ap=160,us-east:sa=115,us-west:eu=145,\
    us-west:ap=105,us-west:sa=175,eu:ap=225,eu:sa=205,ap:sa=260";

/// Round trips in microseconds. The round trip within a region is 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoundTrips {
    Uniform(u64),
    Pairs(Vec<(String, String, u64)>),
}

impl FromStr for RoundTrips {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<RoundTrips> {
        let parse_us = |text: &str| {
            let round_trip_ms: f64 = text.parse().with_context(|| format!("{text:?} is not a number"))?;
            ensure!((0.0..=60_000.0).contains(&round_trip_ms), "{text} is out of range: expected 0 to 60000");
            Ok((round_trip_ms * 1e3) as u64)
        };
        let parse_pair = |pair: &str| {
            let parts = pair.split_once('=').and_then(|(names, value)| Some((names.split_once(':')?, value)));
            let ((first, second), value) = parts.with_context(|| format!("{pair:?} is not REGION:REGION=MS"))?;
            Ok((first.to_owned(), second.to_owned(), parse_us(value)?))
        };
        match text {
            "peak" => PEAK_ROUND_TRIPS.parse(),
            _ if text.contains('=') => text.split(',').map(parse_pair).collect::<Result<_, _>>().map(RoundTrips::Pairs),
            _ => parse_us(text).map(RoundTrips::Uniform),
        }
    }
}

impl RoundTrips {
    /// Returns the one-way delay in microseconds for each source and destination.
    pub fn compute_delays(&self, regions: &[Region]) -> anyhow::Result<Vec<Vec<u64>>> {
        let find_delay = |source: &String, destination: &String| match self {
            _ if source == destination => Ok(0),
            RoundTrips::Uniform(round_trip_us) => Ok(round_trip_us / 2),
            RoundTrips::Pairs(pairs) => (pairs.iter())
                .find(|(a, b, _)| (a, b) == (source, destination) || (b, a) == (source, destination))
                .map(|pair| pair.2 / 2)
                .with_context(|| format!("--round-trip-ms has no entry for {source}:{destination}")),
        };
        regions.iter().map(|from| regions.iter().map(|to| find_delay(&from.name, &to.name)).collect()).collect()
    }
}
