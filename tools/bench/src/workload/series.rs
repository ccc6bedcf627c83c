//! Keys whose deciding update has a known time, so that any generator can wait for their answers.

use serde::{Deserialize, Serialize};
use strum::{EnumCount, VariantArray};

use super::{Arrivals, Lane, SLOT_COUNT, SplitMix};

/// The time from a key's first update to its deciding update, unless the rate is too low to interleave keys.
const SPAN_S: f64 = 1.0;
const DISPUTED_PERCENT: f64 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, EnumCount, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum SeriesKind {
    /// A tally. Step 0 is an event worth one less than the cap, step 1 redelivers it, and step 2 reaches the cap.
    Probe,
    /// Step 0 exists only in a disputed round, and puts a rival value in slot 0. Step `n` fills slot `n - 1`.
    Round,
    /// A round whose results all arrive in the home region.
    HomeRound,
}

impl SeriesKind {
    pub const ALL: [SeriesKind; SeriesKind::COUNT] = *SeriesKind::VARIANTS.as_array().unwrap();

    pub fn get_step_count(self) -> u64 {
        match self {
            SeriesKind::Probe => 3,
            SeriesKind::Round | SeriesKind::HomeRound => u64::from(SLOT_COUNT) + 1,
        }
    }
}

/// A sequence of numbered keys. Its arrivals form rows with one column per step, and step `s` of key `k` is in row
/// `k + s * row_gap`, so that the steps of one key are spread over time and over lanes.
pub struct Series {
    pub kind: SeriesKind,
    pub(super) arrivals: Arrivals,
    pub(super) lanes: Vec<Lane>,
    row_gap: u64,
    observation_stride: u64,
    seed: u64,
}

impl Series {
    pub(super) fn new(kind: SeriesKind, key_rate: f64, observation_rate: u64, lanes: Vec<Lane>, seed: u64) -> Series {
        let step_count = kind.get_step_count() as f64;
        Series {
            kind,
            arrivals: Arrivals::new(key_rate * step_count, lanes.len(), seed),
            lanes,
            row_gap: (key_rate * SPAN_S / step_count) as u64,
            observation_stride: ((key_rate / observation_rate as f64).ceil() as u64).max(1),
            seed,
        }
    }

    pub fn is_disputed(&self, number: u64) -> bool {
        self.kind != SeriesKind::Probe && SplitMix::new(!self.seed, number).draw_percent() < DISPUTED_PERCENT
    }

    pub fn is_observed(&self, number: u64) -> bool {
        number.is_multiple_of(self.observation_stride)
    }

    /// Whether `lane` submits updates of this series and observes its answers.
    pub fn has_lane(&self, lane: Lane) -> bool {
        self.lanes.binary_search(&lane).is_ok()
    }

    /// Returns the observed keys whose deciding update is scheduled before `end_us`.
    pub fn list_observed_numbers(&self, end_us: u64) -> impl Iterator<Item = u64> {
        let arrival_count = self.arrivals.count_before(end_us);
        let numbers = (0..).step_by(self.observation_stride as usize);
        numbers.take_while(move |&number| self.get_arrival(number, self.kind.get_step_count() - 1) < arrival_count)
    }

    /// Returns the scheduled time and the lane of the deciding update of key `number`.
    pub fn locate_deciding_update(&self, number: u64) -> (u64, Lane) {
        let step = self.kind.get_step_count() - 1;
        (self.arrivals.get_time_us(self.get_arrival(number, step)), self.locate_step(number, step).0)
    }

    /// Returns the lane and the block of a step.
    pub fn locate_step(&self, number: u64, step: u64) -> (Lane, u64) {
        let (lane_index, block) = self.arrivals.locate_arrival(self.get_arrival(number, step));
        (self.lanes[lane_index], block)
    }

    /// Returns the key number and the step of an arrival, if it carries an update.
    pub(super) fn find_step(&self, arrival: u64) -> Option<(u64, u64)> {
        let (row, step) = (arrival / self.kind.get_step_count(), arrival % self.kind.get_step_count());
        let number = row.checked_sub(step * self.row_gap)?;
        (step > 0 || self.kind == SeriesKind::Probe || self.is_disputed(number)).then_some((number, step))
    }

    fn get_arrival(&self, number: u64, step: u64) -> u64 {
        number.saturating_add(step * self.row_gap).saturating_mul(self.kind.get_step_count()).saturating_add(step)
    }
}
