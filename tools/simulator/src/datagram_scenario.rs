//! Draws the schedules whose regions exchange datagrams, which can be lost, reordered, or limited by a narrow link.

use latchdb_command::admin::MemberDefinition;

use crate::faults::{DATAGRAM_FAULT_KINDS, FaultKind};
use crate::random::Random;
use crate::scenario::{self, REGION_NAMES};
use crate::workload::rule::FIRST_RULE_SEED;

/// The schedules from this seed on use datagrams, and so do those from this many after the first seed of each other set.
pub const FIRST_DATAGRAM_SEED: u64 = 250_000_000;

pub fn uses_datagrams(seed: u64) -> bool {
    seed % FIRST_RULE_SEED >= FIRST_DATAGRAM_SEED
}

/// Returns at least two regions. Half of the clusters have a third one, for detours.
pub fn generate_members(random: &mut Random) -> Vec<MemberDefinition> {
    let required_region = REGION_NAMES[random.draw_range(1..=2) as usize];
    let mut clusters = std::iter::repeat_with(|| scenario::generate_members(random));
    clusters.find(|members| members.iter().any(|member| member.region == required_region)).expect("the draws never end")
}

/// Makes about half of the faults of `kinds` those of datagrams.
pub fn add_faults(random: &mut Random, kinds: &mut Vec<(FaultKind, u32)>) {
    let total_weight: u32 = kinds.iter().map(|&(_, weight)| weight).sum();
    let swarm = random.choose_swarm(DATAGRAM_FAULT_KINDS, 60);
    let swarm_weight: u32 = swarm.iter().map(|&(_, weight)| weight).sum();
    kinds.extend(swarm.into_iter().map(|(kind, weight)| (kind, (weight * total_weight).div_ceil(swarm_weight))));
}
