//! The streams of a spanning region: safety under any partition, and progress while any one site is unreachable.

mod cluster;
mod progress;
mod protocol;

use self::cluster::{Cluster, Outages};
use self::protocol::{Protocol, Variant};
use crate::explorer::{Scenario, Search};

/// Each mutant has the bounds of a sound scenario, so only its broken rule can cause its violation.
pub fn list_scenarios() -> Vec<Scenario> {
    use Variant::*;
    let protocol = Protocol { variant: Sound, site_count: 3, initial_stream_count: 2 };
    let new_stream = Cluster {
        protocol,
        max_batch_count: 3,
        max_stream_count: 3,
        max_close_count: 1,
        max_clock_skew: 0,
        allows_restart: false,
        has_atomic_holders: false,
        outages: Outages::OneSite,
    };
    let whole_seal = Cluster { max_batch_count: 4, max_stream_count: 2, ..new_stream };
    let two_closes = Cluster { max_batch_count: 2, max_close_count: 2, ..new_stream };
    let empty_disk = Cluster { max_batch_count: 2, allows_restart: true, ..new_stream };
    let five_sites = Cluster {
        protocol: Protocol { site_count: 5, initial_stream_count: 5, ..protocol },
        max_batch_count: 1,
        max_stream_count: 6,
        ..new_stream
    };
    let second_outage = Cluster { max_stream_count: 5, outages: Outages::TwoSitesInSequence, ..five_sites };
    let readmission = Cluster { max_batch_count: 6, has_atomic_holders: true, outages: Outages::None, ..new_stream };
    let three_origins =
        Cluster { protocol: Protocol { initial_stream_count: 3, ..protocol }, max_close_count: 2, ..readmission };
    let successor_chain = Cluster { max_batch_count: 4, max_stream_count: 4, max_close_count: 2, ..readmission };
    let clock_skew = Cluster { max_stream_count: 2, max_clock_skew: 1, ..readmission };
    let sound_clusters = [
        ("safety/readmission", readmission),
        ("safety/three_origins", three_origins),
        ("safety/successor_chain", successor_chain),
        ("safety/clock_skew", clock_skew),
        ("outage/five_sites", five_sites),
        ("outage/new_stream", new_stream),
        ("outage/whole_seal", whole_seal),
        ("outage/two_closes", two_closes),
        ("outage/empty_disk", empty_disk),
        ("outage/second_outage", second_outage),
    ];
    let limits = [
        ("limit/two_sites_at_once", Cluster { outages: Outages::TwoSitesAtOnce, ..five_sites }),
        ("limit/outage_after_restart", Cluster { outages: Outages::OneSiteAfterRestart, ..empty_disk }),
    ];
    let mutants = [
        (HoldersInOneSite, new_stream),
        (MirrorInOriginSite, new_stream),
        (MirrorsInOneSite, new_stream),
        (AcknowledgeLocally, new_stream),
        (SendBeforeSync, new_stream),
        (StoreAfterPromise, new_stream),
        (SingleHolderCloses, Cluster { outages: Outages::None, ..new_stream }),
        (TrustRestartedHolder, empty_disk),
        (CloseAtShortestLog, Cluster { outages: Outages::None, ..new_stream }),
        (NoSuccessor, two_closes),
        (SuccessorOfAnyGeneration, two_closes),
        (NoInheritance, readmission),
        (UpdateOnUncountedStream, readmission),
        (UpdateBelowInheritedWatermark, readmission),
        (NoReadmission, five_sites),
        (FinalAtWatermark, readmission),
        (KeepUnreachableMirror, second_outage),
    ];
    let build_scenario = |(name, cluster)| Scenario::expect_safety(name, cluster, Search::Exhaustive);
    let limits = limits.map(|limit| Scenario { expects_violation: true, ..build_scenario(limit) });
    let mutants = mutants.map(|(variant, cluster)| {
        Scenario::expect_violation(variant, Cluster { protocol: Protocol { variant, ..cluster.protocol }, ..cluster })
    });
    sound_clusters.map(build_scenario).into_iter().chain(limits).chain(mutants).collect()
}
