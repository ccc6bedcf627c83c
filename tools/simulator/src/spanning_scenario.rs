//! Draws the schedules whose cluster has a spanning region. It is the home of every keyspace that has one.

use std::sync::LazyLock;

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::MemberDefinition;

use crate::faults::SiteFault;
use crate::random::Random;
use crate::scenario::{OutageExtent, REGION_NAMES, Round, define_member};
use crate::workload::keyspaces::{KEYSPACES, Keyspace};

/// The seeds from this one on have a spanning region.
pub const FIRST_SPANNING_SEED: u64 = 1_000_000_000;

/// `KEYSPACES`, each with a home region if it can seal or has a trigger.
static HOME_KEYSPACES: LazyLock<Vec<Keyspace>> = LazyLock::new(|| {
    let add_home = |&(keyspace, _): &(&Keyspace, u32)| Keyspace {
        has_home_region: keyspace.is_closable() || !keyspace.triggers.is_empty(),
        ..*keyspace
    };
    KEYSPACES.iter().map(add_home).collect()
});

/// Moves most of `keyspaces` to the spanning region.
pub fn assign_homes(random: &mut Random, keyspaces: &mut [(&'static Keyspace, u32)]) {
    for (keyspace, _) in keyspaces.iter_mut().filter(|_| random.draw_percent(75)) {
        *keyspace = HOME_KEYSPACES.iter().find(|other| other.name == keyspace.name).unwrap_or(keyspace);
    }
}

pub fn define_spanning_member(index: usize, site: &str) -> MemberDefinition {
    MemberDefinition { failure_group: site.to_owned(), ..define_member(index, SPANNING_REGION_NAME, 0) }
}

/// Returns three to five regions of three replicas, and one or two spanning members in each of their sites.
pub fn generate_members(random: &mut Random) -> Vec<MemberDefinition> {
    let sites = &REGION_NAMES[..random.choose_weighted(&[(3, 4), (4, 3), (5, 2)])];
    let mut members = Vec::from_iter((0..3 * sites.len()).map(|node| define_member(node, sites[node / 3], node % 3)));
    for site in sites {
        for _ in 0..random.choose_weighted(&[(1, 9), (2, 1)]) {
            members.push(define_spanning_member(members.len(), site));
        }
    }
    members
}

/// Adds the failure of a site to `rounds`, in place of the rounds that assume one region in each site.
pub fn add_site_rounds(random: &mut Random, rounds: &mut Vec<Round>) {
    rounds.retain(|round| !matches!(round, Round::Restore | Round::Destruction(OutageExtent::Region, _)));
    if random.draw_percent(50) || rounds.iter().any(|round| matches!(round, Round::Outage { is_replaced: false, .. })) {
        return;
    }
    // A stall ends with a fault phase, which these rounds do not have.
    let faults = SiteFault::ALL.into_iter().filter(|&fault| fault.is_single_fault() && fault != SiteFault::Stall);
    rounds.push(match random.choose_from(faults).filter(|_| random.draw_percent(85)) {
        Some(fault) => Round::SiteOutage { fault, has_restart: random.draw_percent(40) },
        None => Round::SiteDestruction,
    });
}
