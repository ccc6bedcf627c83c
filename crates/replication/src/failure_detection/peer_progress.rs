//! Remembers how much most of the region had joined a while ago. A replica that has less gives outdated answers.

use std::collections::VecDeque;

use crate::clock::{MILLISECOND, Micros, SECOND};

/// A replica that lacks what its region has had for this long is outdated. No request may take longer.
const MAX_AGE: Micros = 3500 * MILLISECOND;
/// A reply can also be newer than its probe, as after a partition. So a replica has a second to get what a reply reports.
const MAX_STATUS_AGE: Micros = MAX_AGE - SECOND;
/// A replica that has run for this long without a live peer and without any progress is isolated, and not starved of CPU.
const ISOLATION_TIMEOUT: Micros = 2 * SECOND;
/// The rest of a longer interval between two samples is a pause, which does not count towards `ISOLATION_TIMEOUT`.
const MAX_SAMPLE_INTERVAL: Micros = 250 * MILLISECOND;

#[derive(Default)]
pub(crate) struct PeerProgress {
    /// The time and the `peer_bytes` of each change in the last `MAX_AGE`, oldest first.
    recent_changes: VecDeque<(Micros, u64)>,
    /// The `peer_bytes` before those changes.
    old_peer_bytes: u64,
    peer_bytes: u64,
    own_bytes: u64,
    sampled_at: Micros,
    silence_duration: Micros,
}

impl PeerProgress {
    /// `peer_bytes` is what two thirds of the peers have joined, by their last statuses if `has_live_peer` is false. The probe
    /// for the newest of those was sent at `status_time`. Its reply can wait for seconds behind the batches that are missing.
    pub fn add_sample(
        &mut self,
        now: Micros,
        own_bytes: u64,
        (status_time, peer_bytes): (Micros, u64),
        has_live_peer: bool,
    ) {
        let interval = now.saturating_sub(std::mem::replace(&mut self.sampled_at, now)).min(MAX_SAMPLE_INTERVAL);
        let has_own_progress = std::mem::replace(&mut self.own_bytes, own_bytes) != own_bytes;
        let has_peer_change = std::mem::replace(&mut self.peer_bytes, peer_bytes) != peer_bytes;
        let is_silent = !has_live_peer && !has_own_progress && !has_peer_change;
        self.silence_duration = if is_silent { self.silence_duration + interval } else { 0 };
        let changed_at = status_time.max(now.saturating_sub(MAX_STATUS_AGE));
        self.recent_changes.extend(has_peer_change.then_some((changed_at, peer_bytes)));
        while let Some((_, bytes)) = self.recent_changes.pop_front_if(|(time, _)| now > *time + MAX_AGE) {
            self.old_peer_bytes = bytes;
        }
    }

    /// Whether the peers have had more than `own_bytes` for over `MAX_AGE`. They can have less after a restart. An isolated
    /// replica cannot catch up, and so answers from what it has.
    pub fn is_outdated(&self, own_bytes: u64) -> bool {
        own_bytes < self.old_peer_bytes.min(self.peer_bytes) && self.silence_duration < ISOLATION_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Micros = 100 * MILLISECOND;

    /// Returns whether the replica is outdated after each of 200 steps. `get_bytes` returns its own and its peers' bytes.
    fn list_verdicts(has_live_peer: bool, get_bytes: impl Fn(u64) -> (u64, u64)) -> Vec<bool> {
        let mut progress = PeerProgress::default();
        let run_step = |step| {
            let (own_bytes, peer_bytes) = get_bytes(step);
            progress.add_sample(step * STEP, own_bytes, (step * STEP, peer_bytes), has_live_peer);
            progress.is_outdated(own_bytes)
        };
        (0..200).map(run_step).collect()
    }

    #[test]
    fn slow_replica_is_outdated_from_a_lag_of_3500_ms_on_even_if_every_probe_reply_is_late() {
        for has_live_peer in [true, false] {
            // The replica applies at half the rate of its peers.
            let verdicts = list_verdicts(has_live_peer, |step| (step, 2 * step));
            assert_eq!(verdicts, Vec::from_iter((0..200).map(|step| step > 72)));
        }
    }

    #[test]
    fn replica_is_not_outdated_if_it_is_isolated_or_its_peers_have_restarted_with_less() {
        assert!(!list_verdicts(false, |_| (1, 2)).contains(&true));
        let verdicts = list_verdicts(true, |step| (1, if step < 100 { 2 } else { 1 }));
        assert_eq!(verdicts[99..101], [true, false]);
    }
}
