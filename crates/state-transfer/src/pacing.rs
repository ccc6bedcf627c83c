//! Leaves an origin the engine time that its acknowledgements need. See `journal/aged-heals.md`.
//!
//! An origin appends no faster than it joins the batches of its region, so a scan or an installation that delays those joins
//! delays every client. At a learner, a repair goes first instead, because the prizes of the cut wait for it.

use latchdb_replication::{MILLISECOND, Micros};

use crate::host::Host;

/// While joins wait, an origin takes one step of about a millisecond in this interval, so that the repair always finishes.
const BUSY_STEP_INTERVAL: Micros = 4 * MILLISECOND;

/// What a scan for another region, or an installation, may do in one turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RepairShare {
    #[default]
    Full,
    ShortStep,
    Nothing,
}

#[derive(Default)]
pub(crate) struct RepairPacer {
    /// Set while the replica is a busy origin.
    next_step_at: Option<Micros>,
}

impl RepairPacer {
    /// Call it once in each turn, after the joins.
    pub fn take_share(&mut self, now: Micros, is_busy_origin: bool) -> RepairShare {
        if !is_busy_origin {
            self.next_step_at = None;
            return RepairShare::Full;
        }
        let next_step_at = self.next_step_at.get_or_insert(now + BUSY_STEP_INTERVAL);
        if now < *next_step_at {
            return RepairShare::Nothing;
        }
        *next_step_at = now + BUSY_STEP_INTERVAL;
        RepairShare::ShortStep
    }

    /// Returns when a step that is due at `deadline` may run.
    pub fn delay_deadline(&self, deadline: Micros) -> Micros {
        deadline.max(self.next_step_at.unwrap_or(0))
    }
}

pub(crate) fn is_busy_origin(host: &impl Host) -> bool {
    host.get_replicator().is_origin() && host.is_busy()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_at_a_busy_origin_yields_and_keeps_advancing() {
        let mut pacer = RepairPacer::default();
        let shares = Vec::from_iter((0..=100).map(|turn| pacer.take_share(turn * MILLISECOND, true)));
        assert_eq!(shares.iter().filter(|&&share| share == RepairShare::ShortStep).count(), 25);
        assert!(!shares.contains(&RepairShare::Full));
        assert_eq!(pacer.delay_deadline(0), 104 * MILLISECOND);
        assert_eq!((pacer.take_share(101 * MILLISECOND, false), pacer.delay_deadline(0)), (RepairShare::Full, 0));
    }
}
