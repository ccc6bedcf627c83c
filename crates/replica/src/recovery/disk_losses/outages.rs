//! Records when peers were unreachable. A list of the pairs that were unreachable together would grow with the square of the region.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use latchdb_replication::Micros;

/// Beyond it, the two oldest periods of a peer are joined, which can only add pairs.
const MAX_PERIOD_COUNT: usize = 16;

#[derive(Clone)]
struct PeerOutages {
    failure_group: usize,
    /// Oldest first.
    periods: Vec<RangeInclusive<Micros>>,
}

impl PeerOutages {
    /// Returns when both peers were last unreachable, if they are in different failure groups.
    fn find_pair_time(&self, other: &PeerOutages) -> Option<Micros> {
        let overlaps = self.periods.iter().flat_map(|own| {
            other.periods.iter().map(|period| *own.start().max(period.start())..=*own.end().min(period.end()))
        });
        let last_time = overlaps.filter(|overlap| !overlap.is_empty()).map(|overlap| *overlap.end()).max();
        last_time.filter(|_| self.failure_group != other.failure_group)
    }
}

/// Two peers of different failure groups are a *pair* if their periods overlap.
pub(crate) struct Outages<Peer> {
    peers: BTreeMap<Peer, PeerOutages>,
    recorded_at: Micros,
}

impl<Peer> Default for Outages<Peer> {
    fn default() -> Self {
        Outages { peers: BTreeMap::new(), recorded_at: 0 }
    }
}

fn has_two_groups(mut failure_groups: impl Iterator<Item = usize>) -> bool {
    failure_groups.next().is_some_and(|first| failure_groups.any(|group| group != first))
}

impl<Peer: Copy + Ord> Outages<Peer> {
    /// Call it at every timer run, with each unreachable peer and its failure group.
    pub fn record_unreachable(&mut self, now: Micros, unreachable: &[(Peer, usize)]) {
        let previous_time = std::mem::replace(&mut self.recorded_at, now);
        if !has_two_groups(unreachable.iter().map(|&(_, failure_group)| failure_group)) {
            return;
        }
        for &(peer, failure_group) in unreachable {
            let periods =
                &mut self.peers.entry(peer).or_insert(PeerOutages { failure_group, periods: Vec::new() }).periods;
            let start = periods.pop_if(|last| *last.end() == previous_time).map_or(now, |last| *last.start());
            periods.push(start..=now);
            if periods.len() > MAX_PERIOD_COUNT {
                let oldest = periods.remove(0);
                periods[0] = *oldest.start()..=*periods[0].end();
            }
        }
    }

    /// Drops each period for whose peer and end `is_verified_since` holds.
    pub fn drop_verified_periods(&mut self, is_verified_since: impl Fn(Peer, Micros) -> bool) {
        self.peers.retain(|&peer, outages| {
            outages.periods.retain(|period| !is_verified_since(peer, *period.end()));
            !outages.periods.is_empty()
        });
        if !has_two_groups(self.peers.values().map(|outages| outages.failure_group)) {
            self.peers.clear();
        }
    }

    /// Removes the peers that `is_selected` accepts, and returns their pairs, each in ascending order and with its last time.
    pub fn extract_pairs(&mut self, is_selected: impl Fn(&Peer) -> bool) -> Vec<([Peer; 2], Micros)> {
        let mut pairs = Vec::new();
        for peer in Vec::from_iter(self.peers.keys().copied().filter(is_selected)) {
            let removed = self.peers.remove(&peer).expect("the key was just listed");
            pairs.extend(self.peers.iter().filter_map(|(&other, outages)| {
                Some(([peer.min(other), peer.max(other)], removed.find_pair_time(outages)?))
            }));
        }
        pairs
    }

    pub fn list_pairs(&self) -> impl Iterator<Item = [Peer; 2]> {
        self.peers.iter().flat_map(|(&first, outages)| {
            let seconds = self.peers.range(first..).filter(|(_, other)| outages.find_pair_time(other).is_some());
            seconds.map(move |(&second, _)| [first, second])
        })
    }

    /// `convert_peer` must be injective.
    pub fn map_peers<Other: Ord>(&self, convert_peer: impl Fn(Peer) -> Other) -> Outages<Other> {
        let peers = self.peers.iter().map(|(&peer, outages)| (convert_peer(peer), outages.clone())).collect();
        Outages { peers, recorded_at: self.recorded_at }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn has_the_pairs_and_times_of_an_explicit_list() {
        let (mut outages, mut random) = (Outages::default(), ChaCha8Rng::seed_from_u64(0));
        let mut expected = BTreeMap::new();
        for now in 1..5_000 {
            let unreachable = Vec::from_iter((0..6).filter(|_| random.random_bool(0.3)).map(|peer| (peer, peer % 3)));
            outages.record_unreachable(now, &unreachable);
            for &(first, group) in &unreachable {
                let seconds = unreachable.iter().filter(|second| second.0 > first && second.1 != group);
                expected.extend(seconds.map(|second| ([first, second.0], now)));
            }
            let selected = random.random_range(0..6);
            let ended = BTreeMap::from_iter(expected.extract_if(.., |pair, _| pair.contains(&selected)));
            if random.random_bool(0.5) {
                outages.drop_verified_periods(|peer, _| peer == selected);
            } else {
                assert_eq!(BTreeMap::from_iter(outages.extract_pairs(|&peer| peer == selected)), ended);
            }
            assert!(outages.list_pairs().eq(expected.keys().copied()));
        }
    }
}
