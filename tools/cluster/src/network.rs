//! The network faults that the proxy emulates.

use std::num::NonZeroU32;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::error::{ClusterError, Result};
use crate::{LocalReplica, Manifest};

const MAX_ROUND_TRIP_MS: u32 = 10_000;
const MAX_LOSS_PERCENT: f64 = 50.0;

/// The TCP payload of a 1,500-byte packet.
const PACKET_BYTES: usize = 1448;

/// The time for a sender to detect a loss, on top of the round trip.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(10);

/// The most by which a reordered datagram is late.
const MAX_REORDER_DELAY: Duration = Duration::from_millis(10);

/// The faults between regions. Traffic inside a region has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkConditions {
    pub round_trip_ms: u32,
    /// Overrides `round_trip_ms` for pairs of regions, in both directions.
    pub links: Vec<RegionLink>,
    /// The percentage of packets lost in each direction.
    pub loss_percent: f64,
    /// The percentage of datagrams that later ones may overtake.
    pub reorder_percent: f64,
    /// Whether every datagram is dropped, as by a firewall that admits only TCP.
    pub blocks_udp: bool,
    /// Pairs of regions that cannot reach each other.
    pub cut_links: Vec<[String; 2]>,
    pub narrow_links: Vec<NarrowLink>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NarrowLink {
    pub regions: [String; 2],
    /// The bandwidth in each direction.
    pub kbit_per_s: NonZeroU32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionLink {
    pub regions: [String; 2],
    pub round_trip_ms: u32,
}

impl LinkConditions {
    pub(crate) fn validate(&self, replicas: &[LocalReplica]) -> Result<()> {
        let round_trips = self.links.iter().map(|link| link.round_trip_ms).chain([self.round_trip_ms]);
        let narrow_pairs = self.narrow_links.iter().map(|link| &link.regions);
        let mut pairs = self.links.iter().map(|link| &link.regions).chain(&self.cut_links).chain(narrow_pairs);
        let message = if let Some(round_trip_ms) = round_trips.max().filter(|&ms| ms > MAX_ROUND_TRIP_MS) {
            format!("round_trip_ms is {round_trip_ms}, expected 0 to {MAX_ROUND_TRIP_MS}")
        } else if !(0.0..=MAX_LOSS_PERCENT).contains(&self.loss_percent) {
            format!("loss_percent is {}, expected 0 to {MAX_LOSS_PERCENT}", self.loss_percent)
        } else if !(0.0..=100.0).contains(&self.reorder_percent) {
            format!("reorder_percent is {}, expected 0 to 100", self.reorder_percent)
        } else if let Some(region) =
            pairs.clone().flatten().find(|&region| replicas.iter().all(|replica| replica.region != *region))
        {
            format!("a link names the unknown region {region:?}")
        } else if let Some([region, _]) = pairs.find(|[first, second]| first == second) {
            format!("a link names the region {region:?} twice")
        } else if *self != LinkConditions::default() {
            return check_proxied(replicas);
        } else {
            return Ok(());
        };
        Err(ClusterError::InvalidArgument(message))
    }
}

fn check_proxied(replicas: &[LocalReplica]) -> Result<()> {
    match replicas.iter().all(LocalReplica::is_proxied) {
        true => Ok(()),
        false => Err(ClusterError::InvalidArgument("network faults need the proxy, but --no-proxy was given".into())),
    }
}

/// Replicas on different sides cannot reach each other. A replica on no side reaches all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    /// The replica names of each side. Empty when the network is healed.
    pub sides: Vec<Vec<String>>,
    /// Whether only the messages from a side to the sides after it are blocked.
    pub is_one_way: bool,
}

impl Partition {
    /// Each of `sides` is a comma-separated list of replica or region names.
    pub(crate) fn parse(manifest: &Manifest, sides: &[impl AsRef<str>], is_one_way: bool) -> Result<Partition> {
        check_proxied(&manifest.replicas)?;
        if sides.len() < 2 {
            return Err(ClusterError::InvalidArgument(format!(
                "a partition needs 2 or more sides, got {}",
                sides.len()
            )));
        }
        let mut partition = Partition { sides: Vec::new(), is_one_way };
        for side in sides {
            let names: Vec<_> = side.as_ref().split(',').map(str::trim).collect();
            let names: Vec<_> = manifest.select_replicas(&names)?.into_iter().map(|replica| replica.name).collect();
            if let Some(name) = names.iter().find(|name| partition.find_side(name).is_some()) {
                return Err(ClusterError::InvalidArgument(format!("replica {name:?} is on two sides")));
            }
            partition.sides.push(names);
        }
        Ok(partition)
    }

    fn find_side(&self, name: &str) -> Option<usize> {
        self.sides.iter().position(|side| side.iter().any(|member| member == name))
    }
}

/// The state of the path from one replica to another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Route {
    pub is_blocked: bool,
    pub round_trip: Duration,
    pub loss_probability: f64,
    pub reorder_probability: f64,
    pub blocks_udp: bool,
    pub bandwidth: Option<Bandwidth>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Bandwidth {
    /// The index in `narrow_links`, and the direction.
    pub link_id: (usize, bool),
    pub bytes_per_second: f64,
}

impl Route {
    /// A `source_index` that the manifest does not list gets a route without faults.
    pub fn from_manifest(manifest: &Manifest, source_index: usize, destination_index: usize) -> Route {
        let [Some(source), Some(destination)] =
            [source_index, destination_index].map(|index| manifest.replicas.get(index))
        else {
            return Route::default();
        };
        let Manifest { partition, conditions, .. } = manifest;
        let is_blocked = (partition.find_side(&source.name).zip(partition.find_side(&destination.name)))
            .is_some_and(|(from, to)| from < to || (from > to && !partition.is_one_way));
        if source.region == destination.region {
            return Route { is_blocked, ..Route::default() };
        }
        let is_match =
            |regions: &[String; 2]| regions.contains(&source.region) && regions.contains(&destination.region);
        let round_trip_ms = (conditions.links.iter())
            .rfind(|link| is_match(&link.regions))
            .map_or(conditions.round_trip_ms, |link| link.round_trip_ms);
        let narrow_link = conditions.narrow_links.iter().enumerate().rfind(|(_, link)| is_match(&link.regions));
        Route {
            is_blocked: is_blocked || conditions.cut_links.iter().any(is_match),
            round_trip: Duration::from_millis(round_trip_ms.into()),
            loss_probability: conditions.loss_percent / 100.0,
            reorder_probability: conditions.reorder_percent / 100.0,
            blocks_udp: conditions.blocks_udp,
            bandwidth: narrow_link.map(|(index, link)| Bandwidth {
                link_id: (index, source.region == link.regions[0]),
                bytes_per_second: f64::from(link.kbit_per_s.get()) * 125.0,
            }),
        }
    }

    /// Returns the time until a datagram arrives, or `None` if it is lost.
    pub fn sample_datagram_delay(&self, random: &mut impl RngExt) -> Option<Duration> {
        if self.is_blocked || self.blocks_udp || random.random_bool(self.loss_probability) {
            return None;
        }
        let reorder_fraction = if random.random_bool(self.reorder_probability) { random.random() } else { 0.0 };
        Some(self.round_trip / 2 + MAX_REORDER_DELAY.mul_f64(reorder_fraction))
    }

    /// Returns the time until `byte_count` bytes have all arrived. TCP turns each loss into a retransmission delay.
    pub fn sample_delay(&self, byte_count: usize, random: &mut impl RngExt) -> Duration {
        let mut delay = self.round_trip / 2;
        let mut packet_count = if self.loss_probability > 0.0 { byte_count.div_ceil(PACKET_BYTES) } else { 0 };
        loop {
            packet_count = (0..packet_count).filter(|_| random.random_bool(self.loss_probability)).count();
            if packet_count == 0 {
                return delay;
            }
            delay += self.round_trip + LOSS_DETECTION_DELAY;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn delays_the_lost_fraction_of_packets_by_a_round_trip() {
        let route = Route { round_trip: Duration::from_millis(100), loss_probability: 0.1, ..Route::default() };
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let delays: Vec<_> = (0..10_000).map(|_| route.sample_delay(100, &mut random).as_millis()).collect();
        let count_delays = |expected_ms| delays.iter().filter(|&&delay_ms| delay_ms == expected_ms).count();
        assert!((8_800..9_200).contains(&count_delays(50)));
        assert!((750..1_050).contains(&count_delays(160)));
    }
}
