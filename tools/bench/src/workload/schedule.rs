//! Every update of a run, by lane and time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::random::mix_bits;
use super::{Arrivals, Cell, Family, Popularity, Region, SLOT_COUNT, Series, SeriesKind, SplitMix, Workload};

const REMOTE_PLAYER_PERCENT: f64 = 10.0;
const REDELIVERY_PERCENT: f64 = 2.0;
const MAX_REDELIVERY_DELAY_US: u64 = 1_000_000;
const MAX_REDELIVERY_SEARCH: u64 = 1_000;
const MAX_INCREMENT: u64 = 4;
/// A score is the elapsed time in milliseconds plus a random part below this, so most scores raise their key.
const SCORE_SPREAD: u64 = 1_000;
/// Added to the index of a burst's arrival, so that its random numbers and its new key differ from those of all others.
const BURST_INDEX_OFFSET: u64 = 1 << 44;

/// The updates and queries that are submitted to one replica of each shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane {
    pub region: usize,
    /// The index of the replica within its region and shard.
    pub index: usize,
}

impl Lane {
    /// Returns the lanes of regions with these replica counts, in order.
    pub fn list_all(replica_counts: impl Iterator<Item = usize>) -> Vec<Lane> {
        let list_region = |(region, count)| (0..count).map(move |index| Lane { region, index });
        replica_counts.enumerate().flat_map(list_region).collect()
    }
}

/// A workload, and its position among the runs on one dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    /// Makes event IDs and the names of new keys unique.
    pub run_number: u64,
    /// No score of the preload or of an earlier run is higher.
    pub score_base: u32,
}

impl Plan {
    /// Returns a bound on the scores of this run.
    pub fn get_score_limit(&self) -> u32 {
        self.score_base.saturating_add((self.workload.get_end_us() / 1_000 + SCORE_SPREAD) as u32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Players,
    Burst,
    Series(SeriesKind),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    /// `event` and `is_redelivery` matter only in a tally.
    Number {
        cell: Cell,
        amount: u32,
        event: u64,
        is_redelivery: bool,
    },
    Step {
        kind: SeriesKind,
        number: u64,
        step: u8,
    },
}

/// A lane has at most one update for each `source` and `block`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledUpdate {
    pub time_us: u64,
    pub source: Source,
    pub block: u64,
    pub write: Write,
}

pub struct Schedule {
    pub plan: Plan,
    /// In the order of [`SeriesKind::ALL`].
    pub series: [Series; SeriesKind::ALL.len()],
    seed: u64,
    player_arrivals: Vec<Arrivals>,
    /// In the order of [`Family::ALL`].
    popularities: [Popularity; Family::ALL.len()],
    cumulative_rates: CumulativeRates,
    /// They span the whole run, and only those within the burst are used.
    burst_arrivals: Vec<Arrivals>,
    burst_rates: CumulativeRates,
}

/// For each of [`Family::ALL`], the sum of its rate and the earlier ones.
struct CumulativeRates([u64; Family::ALL.len()]);

impl CumulativeRates {
    fn new(family_rates: [u64; Family::ALL.len()]) -> CumulativeRates {
        CumulativeRates(std::array::from_fn(|index| family_rates[..=index].iter().sum()))
    }

    /// Returns the arrivals of each region.
    fn create_arrivals(&self, workload: &Workload, seed: u64) -> Vec<Arrivals> {
        let get_rate = |region: &Region| self.0[4] as f64 * region.load_share as f64 / 1e6;
        workload.regions.iter().map(|region| Arrivals::new(get_rate(region), region.replica_count, seed)).collect()
    }

    #[inline(always)]
    fn draw_family(&self, random: &mut SplitMix) -> Family {
        let position = random.draw_below(self.0[4]);
        Family::ALL[self.0[..4].iter().filter(|&&rate| rate <= position).count()]
    }
}

impl Schedule {
    pub fn new(plan: Plan) -> Schedule {
        let workload = &plan.workload;
        let seed = SplitMix::new(workload.seed, plan.run_number).draw_bits();
        let rates = [workload.family_rates, workload.burst.family_rates].map(CumulativeRates::new);
        let [player_arrivals, burst_arrivals] = rates.each_ref().map(|rates| rates.create_arrivals(workload, seed));
        let [cumulative_rates, burst_rates] = rates;
        let region_count = workload.regions.len() as u64;
        let popularities = Family::ALL.map(|family| {
            Popularity::new(workload.distribution, workload.dataset.count_players(family) / region_count)
        });
        let series = SeriesKind::ALL.map(|kind| {
            let key_rate = match kind {
                SeriesKind::Probe => workload.probe_rate as f64,
                SeriesKind::Round => workload.fill_rate as f64 / f64::from(SLOT_COUNT),
                SeriesKind::HomeRound => workload.home_round_rate as f64,
            };
            let is_member = |lane: &Lane| kind != SeriesKind::HomeRound || Some(lane.region) == workload.home_region;
            let lanes = list_lanes(workload).into_iter().filter(is_member).collect();
            Series::new(kind, key_rate, workload.probe_rate, lanes, mix_bits(seed) ^ kind as u64)
        });
        Schedule { series, seed, player_arrivals, popularities, cumulative_rates, burst_arrivals, burst_rates, plan }
    }

    pub fn list_lanes(&self) -> Vec<Lane> {
        list_lanes(&self.plan.workload)
    }

    pub fn get_series(&self, kind: SeriesKind) -> &Series {
        &self.series[kind as usize]
    }

    /// Whether `write` is one of the two results for slot 0 of a disputed round, which can seal with either alone.
    pub fn is_disputed_result(&self, write: Write) -> bool {
        matches!(write, Write::Step { kind, number, step: 0 | 1 } if self.get_series(kind).is_disputed(number))
    }

    /// Returns the players' highest rate of updates per second at `lane`.
    pub fn get_lane_rate(&self, lane: Lane) -> u64 {
        let arrivals = [self.player_arrivals[lane.region], self.burst_arrivals[lane.region]];
        arrivals.iter().map(|arrivals| arrivals.count_lane_arrivals(0..1_000_000)).sum()
    }

    /// Appends the updates of `lane` during `window_us` to `updates`.
    pub fn append_updates(&self, lane: Lane, window_us: Range<u64>, updates: &mut Vec<ScheduledUpdate>) {
        let arrivals = self.player_arrivals[lane.region];
        let series_counts = self.series.iter().map(|series| series.arrivals.count_lane_arrivals(window_us.clone()));
        updates.reserve((arrivals.count_lane_arrivals(window_us.clone()) + series_counts.sum::<u64>()) as usize);
        for (block, index) in arrivals.list_arrivals(lane.index, window_us.clone()) {
            let write = self.compute_player_write(lane.region, index);
            let time_us = arrivals.get_time_us(index);
            updates.push(ScheduledUpdate { time_us, source: Source::Players, block, write });
        }
        let (arrivals, burst) = (self.burst_arrivals[lane.region], &self.plan.workload.burst);
        updates.extend(arrivals.list_arrivals(lane.index, burst.clamp_window(&window_us)).map(|(block, index)| {
            let (time_us, arrival_id) =
                (arrivals.get_time_us(index), self.identify_arrival(lane.region, BURST_INDEX_OFFSET + index));
            let mut random = SplitMix::new(self.seed, arrival_id);
            let family = self.burst_rates.draw_family(&mut random);
            let write = self.draw_write(family, lane.region, (arrival_id, time_us), false, &mut random);
            ScheduledUpdate { time_us, source: Source::Burst, block, write }
        }));
        for series in &self.series {
            let Ok(lane_index) = series.lanes.binary_search(&lane) else { continue };
            updates.extend(series.arrivals.list_arrivals(lane_index, window_us.clone()).filter_map(
                |(block, index)| {
                    let (number, step) = series.find_step(index)?;
                    let write = Write::Step { kind: series.kind, number, step: step as u8 };
                    let time_us = series.arrivals.get_time_us(index);
                    Some(ScheduledUpdate { time_us, source: Source::Series(series.kind), block, write })
                },
            ));
        }
    }

    /// Returns the arrivals of the threshold queries in `region`.
    pub fn get_query_arrivals(&self, region: usize) -> Arrivals {
        let workload = &self.plan.workload;
        let rate = workload.query_rate as f64 * workload.regions[region].load_share as f64 / 1e6;
        Arrivals::new(rate, workload.regions[region].replica_count, self.seed)
    }

    /// Returns the cell of query `index` in `region`, and a generator for its threshold.
    pub fn compute_query(&self, region: usize, index: u64) -> (Cell, SplitMix) {
        let mut random = SplitMix::new(!self.seed, self.identify_arrival(region, index));
        let family = [Family::Wins, Family::Shots, Family::Best][random.draw_below(3) as usize];
        (self.draw_cell(family, region, &mut random), random)
    }

    /// Returns the distinct cells of `draw_count` random updates, so popular and rare cells are both represented.
    pub fn sample_cells(&self, draw_count: u64) -> Vec<Cell> {
        let mut random = SplitMix::new(self.seed, u64::MAX);
        let mut cells = Vec::new();
        for (region, arrivals) in self.player_arrivals.iter().enumerate().cycle().take(draw_count as usize) {
            let arrival_count = arrivals.count_before(self.plan.workload.get_end_us());
            if arrival_count > 0
                && let Write::Number { cell, .. } = self.compute_player_write(region, random.draw_below(arrival_count))
            {
                cells.push(cell);
            }
        }
        cells.sort_unstable();
        cells.dedup();
        cells
    }

    #[inline(always)]
    fn compute_player_write(&self, region: usize, index: u64) -> Write {
        let (family, is_redelivery, mut random) = self.classify_arrival(region, index);
        let describe_arrival = |region: usize, index| {
            (self.identify_arrival(region, index), self.player_arrivals[region].get_time_us(index))
        };
        if is_redelivery && let Some((region, index)) = self.find_earlier_win(region, index, random.clone()) {
            let (family, _, mut random) = self.classify_arrival(region, index);
            return self.draw_write(family, region, describe_arrival(region, index), true, &mut random);
        }
        self.draw_write(family, region, describe_arrival(region, index), false, &mut random)
    }

    /// Returns the family of an arrival, whether it is meant to be a redelivery, and the rest of its random sequence.
    #[inline(always)]
    fn classify_arrival(&self, region: usize, index: u64) -> (Family, bool, SplitMix) {
        let mut random = SplitMix::new(self.seed, self.identify_arrival(region, index));
        let family = self.cumulative_rates.draw_family(&mut random);
        (family, family == Family::Wins && random.draw_percent() < REDELIVERY_PERCENT, random)
    }

    /// Returns an earlier first delivery of a tally event, half of the time from a random region.
    #[cold]
    fn find_earlier_win(&self, region: usize, index: u64, mut random: SplitMix) -> Option<(usize, u64)> {
        let time_us = self.player_arrivals[region].get_time_us(index);
        let earlier_us = time_us.checked_sub(1 + random.draw_below(MAX_REDELIVERY_DELAY_US))?;
        let is_local = random.draw_below(2) == 0;
        let region = if is_local { region } else { random.draw_below(self.player_arrivals.len() as u64) as usize };
        let end = self.player_arrivals[region].count_before(earlier_us);
        (end.saturating_sub(MAX_REDELIVERY_SEARCH)..end)
            .rfind(|&index| matches!(self.classify_arrival(region, index), (Family::Wins, false, _)))
            .map(|index| (region, index))
    }

    #[inline(always)]
    fn draw_write(
        &self,
        family: Family,
        region: usize,
        (arrival_id, time_us): (u64, u64),
        is_redelivery: bool,
        random: &mut SplitMix,
    ) -> Write {
        let new_key_percent = f64::from(self.plan.workload.new_key_percent);
        let cell = match family {
            Family::HotCounter => Cell { family, player: 0 },
            _ if new_key_percent > 0.0 && family != Family::Board && random.draw_percent() < new_key_percent => {
                Cell::new_unique(family, self.plan.run_number, arrival_id)
            }
            _ => self.draw_cell(family, region, random),
        };
        let amount = match family {
            Family::Wins => 1,
            Family::Shots | Family::HotCounter => 1 + random.draw_below(MAX_INCREMENT) as u32,
            Family::Best | Family::Board => {
                self.plan.score_base.saturating_add((time_us / 1_000 + random.draw_below(SCORE_SPREAD)) as u32)
            }
        };
        Write::Number {
            cell,
            amount,
            event: (self.plan.run_number + 1) << Cell::UNIQUE_BITS | arrival_id,
            is_redelivery,
        }
    }

    /// Player `p` lives in region `p % region_count`, where its rank is `p / region_count`.
    #[inline(always)]
    fn draw_cell(&self, family: Family, region: usize, random: &mut SplitMix) -> Cell {
        let region_count = self.player_arrivals.len() as u64;
        let mut player_region = region as u64;
        if random.draw_percent() < REMOTE_PLAYER_PERCENT {
            player_region = (player_region + 1 + random.draw_below(region_count - 1)) % region_count;
        }
        Cell { family, player: self.popularities[family as usize].draw_rank(random) * region_count + player_region }
    }

    fn identify_arrival(&self, region: usize, index: u64) -> u64 {
        index * self.player_arrivals.len() as u64 + region as u64
    }
}

fn list_lanes(workload: &Workload) -> Vec<Lane> {
    Lane::list_all(workload.regions.iter().map(|region| region.replica_count))
}
