//! A lower and an upper bound on the value of every key of the dataset.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::replay::{replay_in_parallel, replay_lanes};
use crate::workload::{Cell, Dataset, Family, Plan, Schedule, ScheduledUpdate, Write};

const QUERIED_FAMILIES: [Family; 3] = [Family::Wins, Family::Shots, Family::Best];

/// Something that wrote to a dataset. It is registered in the cluster before it writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    PreloadStarted(Dataset),
    /// Every update of the preload is acknowledged, and the replicas have converged.
    PreloadCompleted(Dataset),
    Run(Box<Plan>),
}

/// The upper bound of a cell is its value if every update that has been added takes effect once. The lower bound is
/// the value that a completed preload gave it.
pub struct Bounds {
    /// Indexed by family and player. A bound of `u32::MAX` is infinite.
    upper: [Vec<AtomicU32>; 3],
    preloaded_counts: [u64; 3],
    caps: [u64; 3],
}

impl Bounds {
    pub fn new(dataset: &Dataset, earlier_steps: &[Step]) -> Bounds {
        let upper = QUERIED_FAMILIES.map(|family| Vec::from_iter((0..dataset.count_players(family)).map(|_| 0.into())));
        let caps = QUERIED_FAMILIES.map(|family| dataset.get_cap(family));
        let mut bounds = Bounds { upper, preloaded_counts: [0; 3], caps };
        for step in earlier_steps {
            match step {
                Step::PreloadStarted(earlier) if earlier.names == dataset.names => bounds.add_preload(earlier),
                Step::PreloadCompleted(earlier) if earlier.names == dataset.names => {
                    for (count, family) in bounds.preloaded_counts.iter_mut().zip(QUERIED_FAMILIES) {
                        *count = earlier.count_players(family).max(*count);
                    }
                }
                Step::Run(plan) if plan.workload.dataset.names == dataset.names => {
                    let schedule = Schedule::new(Plan::clone(plan));
                    replay_in_parallel(&schedule, |range_us| bounds.add_updates(&schedule, range_us));
                }
                _ => {}
            }
        }
        bounds
    }

    /// Adds the updates of every lane during `range_us`. No range may be added twice.
    pub fn add_updates(&self, schedule: &Schedule, range_us: Range<u64>) {
        let select_write = |update: &ScheduledUpdate| match update.write {
            Write::Number { cell, amount, is_redelivery: false, .. } => Some((cell, amount)),
            _ => None,
        };
        replay_lanes(schedule, &schedule.list_lanes(), range_us, |_, updates| {
            self.prefetch_cells(updates.iter().filter_map(select_write).map(|(cell, _)| cell));
            updates.iter().filter_map(select_write).for_each(|(cell, amount)| self.raise_upper_bound(cell, amount));
        });
    }

    /// Plain loads overlap their cache misses, which atomic updates and unpredictable branches cannot.
    pub fn prefetch_cells(&self, cells: impl Iterator<Item = Cell>) {
        let bounds = cells.filter_map(|cell| self.find_upper_bound(cell));
        std::hint::black_box(bounds.fold(0, |bits, upper| bits ^ upper.load(Relaxed)));
    }

    /// Returns `None` for a cell that is not modelled, or whose bound has overflowed.
    pub fn get_upper_bound(&self, cell: Cell) -> Option<u64> {
        let upper = self.find_upper_bound(cell)?.load(Relaxed);
        (upper < u32::MAX).then(|| self.caps[cell.family as usize].min(upper.into()))
    }

    pub fn get_lower_bound(&self, cell: Cell) -> u64 {
        let is_preloaded = self.preloaded_counts.get(cell.family as usize).is_some_and(|&count| cell.player < count);
        if is_preloaded { cell.get_preload_amount().into() } else { 0 }
    }

    fn add_preload(&self, dataset: &Dataset) {
        for family in QUERIED_FAMILIES {
            for cell in (0..dataset.count_players(family)).map(|player| Cell { family, player }) {
                self.raise_upper_bound(cell, cell.get_preload_amount());
            }
        }
    }

    fn raise_upper_bound(&self, cell: Cell, amount: u32) {
        if let Some(upper) = self.find_upper_bound(cell) {
            let join = |old: u32| if cell.family.is_maximum() { old.max(amount) } else { old.saturating_add(amount) };
            upper.update(Relaxed, Relaxed, join);
        }
    }

    fn find_upper_bound(&self, cell: Cell) -> Option<&AtomicU32> {
        self.upper.get(cell.family as usize)?.get(cell.player as usize)
    }
}
