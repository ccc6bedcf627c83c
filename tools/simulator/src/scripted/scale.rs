//! The traffic of a learner does not grow with its region. Node `index` is in failure group `index % 3`.

use latchdb_replica::Settings;

use super::script::Script;
use crate::cluster::{NodeIndex, NodeTraffic, ProcessorModel, StopKind, TrafficMeter};
use crate::scenario::define_members;
use crate::time::{MILLISECOND, Micros, SECOND};

const SCHEMA: &str = "[keyspaces.best]\ntype = \"max\"\n";
const REMOTE_REGION_SIZE: usize = 15;
const ORIGIN_COUNT: usize = 12;
/// The origins, and the members that replace them first.
const CANDIDATE_COUNT: usize = 2 * ORIGIN_COUNT;
const OBSERVER: NodeIndex = 34;
/// A learner outside the failure group of `OBSERVER`.
const OTHER_LEARNER: NodeIndex = 30;

struct LargeRegion {
    script: Script,
    size: usize,
}

impl LargeRegion {
    /// Starts no process.
    fn new(size: usize, settings: &Settings) -> LargeRegion {
        let seed = std::env::var("SEED").map_or(0, |s| s.parse().unwrap());
        let mut script = Script::new(seed, define_members(&[size, REMOTE_REGION_SIZE]), SCHEMA.to_owned(), settings);
        // The checks of every turn would take most of the time.
        script.cluster.processor_model = Some(ProcessorModel {
            cost_percent: 0,
            cost_spread_percent: 0,
            join_cost_factor: 1,
            packet_bytes: 1500,
            are_cores_shared: false,
        });
        LargeRegion { script, size }
    }

    fn list_groups(&self, groups: &[usize]) -> Vec<NodeIndex> {
        (0..self.size).filter(|node| groups.contains(&(node % 3))).collect()
    }

    fn run_with_updates(&mut self, duration: Micros) {
        for _ in 0..duration / (200 * MILLISECOND) {
            self.script.submit_scores(1, 1);
            self.script.run_for(200 * MILLISECOND);
        }
    }

    fn count_reachable(&self, nodes: &[NodeIndex]) -> usize {
        let replicator = self.script.cluster.get_replica(OBSERVER).unwrap().get_replicator();
        nodes
            .iter()
            .filter(|&&node| replicator.is_reachable(latchdb_command::ReplicaId(node as u16)) == Some(true))
            .count()
    }

    fn time(&mut self, name: &str, condition: impl Fn(&LargeRegion) -> bool) {
        let mut elapsed = 0;
        while !condition(self) && elapsed < 30_000 {
            self.script.run_for(20 * MILLISECOND);
            elapsed += 20;
        }
        println!("{} {name}: {elapsed} ms", self.size);
    }

    fn measure(&mut self, name: &str, run_phase: impl FnOnce(&mut LargeRegion)) {
        self.script.cluster.traffic = Some(TrafficMeter::default());
        let t = std::time::Instant::now();
        run_phase(self);
        let nodes = self.script.cluster.traffic.take().unwrap().nodes;
        let learners =
            Vec::from_iter((CANDIDATE_COUNT..self.size).filter(|node| node % 3 != 0).map(|node| &nodes[&node]));
        let median = |select: fn(&NodeTraffic) -> usize| {
            let mut values = Vec::from_iter(learners.iter().map(|traffic| select(traffic)));
            values.sort_unstable();
            (values[values.len() / 2], values[values.len() - 1])
        };
        println!(
            "{} {name}: messages {:?} kB {:?} peers {:?} {:.1?}",
            self.size,
            median(|t| t.message_count),
            median(|t| t.byte_count / 1000),
            median(|t| t.peers.len()),
            t.elapsed()
        );
        if std::env::var("KINDS").is_ok() {
            println!(
                "    {}",
                String::from_iter(nodes[&OBSERVER].kinds.iter().map(|(k, v)| format!(
                    "{} {}/{}k/{} ",
                    k.replace("Replication", ""),
                    v.0,
                    v.1 / 1000,
                    v.2.len()
                )))
            );
        }
    }
}

fn size() -> usize {
    std::env::var("SIZE").unwrap().parse().unwrap()
}

#[test]
fn traffic() {
    let mut region = LargeRegion::new(size(), &Settings::default());
    let size = region.size;
    region.measure("start", |r| {
        (0..size + REMOTE_REGION_SIZE).for_each(|node| {
            r.script.cluster.start_process(node, 0).unwrap();
            r.script.run_for(2 * SECOND / size as u64)
        });
        r.script.run_for(4 * SECOND)
    });
    region.script.run_for(10 * SECOND);
    region.measure("idle", |r| r.script.run_for(12 * SECOND));
    region.measure("load", |r| r.run_with_updates(4 * SECOND));
    region.measure("late", |r| {
        for _ in 0..4 {
            (0..ORIGIN_COUNT).for_each(|node| r.script.cluster.pause_process(node, 600 * MILLISECOND));
            r.run_with_updates(SECOND)
        }
    });
    region.script.run_for(4 * SECOND);
    region.measure("origin killed", |r| {
        r.script.cluster.stop_process(4, StopKind::Kill).unwrap();
        r.run_with_updates(3 * SECOND)
    });
    region.measure("restart", |r| {
        r.script.cluster.start_process(4, 0).unwrap();
        r.run_with_updates(4 * SECOND)
    });
    let (lost, rest) = (region.list_groups(&[0]), region.list_groups(&[1, 2]));
    region.measure("group cut", |r| {
        r.script.cut(&lost, &rest);
        r.run_with_updates(12 * SECOND)
    });
    region.measure("group heal", |r| {
        r.script.heal(&lost, &rest);
        r.run_with_updates(4 * SECOND)
    });
    region.script.run_for(4 * SECOND);
    let (local, remote) = (Vec::from_iter(0..size), Vec::from_iter(size..size + REMOTE_REGION_SIZE));
    region.measure("region cut", |r| {
        r.script.cut(&local, &remote);
        r.run_with_updates(12 * SECOND)
    });
    region.measure("region heal", |r| {
        r.script.heal(&local, &remote);
        r.run_with_updates(4 * SECOND)
    });
}

#[test]
fn detection() {
    let mut region = LargeRegion::new(size(), &Settings::default());
    (0..region.size + REMOTE_REGION_SIZE).for_each(|node| region.script.cluster.start_process(node, 0).unwrap());
    region.script.run_for(15 * SECOND);
    for (name, nodes) in [("learner", vec![OTHER_LEARNER]), ("origin", vec![0]), ("group", region.list_groups(&[0]))] {
        for kind in [StopKind::Kill, StopKind::PowerLoss] {
            nodes.iter().for_each(|&node| region.script.cluster.stop_process(node, kind).unwrap());
            region.time(&format!("{name} {kind:?}"), |r| r.count_reachable(&nodes) == 0);
            nodes.iter().for_each(|&node| region.script.cluster.start_process(node, 0).unwrap());
            region.time("  back", |r| r.count_reachable(&nodes) == nodes.len());
            region.script.run_for(3 * SECOND);
        }
    }
    for (name, far, near) in [("majority", vec![0], vec![1, 2]), ("minority", vec![0, 2], vec![1])] {
        let (far, near) = (region.list_groups(&far), region.list_groups(&near));
        region.script.cut(&far, &near);
        region.time(name, |r| {
            assert_eq!(r.count_reachable(&near), near.len());
            r.count_reachable(&far) == 0
        });
        region.script.run_for(SECOND);
        region.script.heal(&far, &near);
        region.time("  back", |r| r.count_reachable(&far) == far.len());
        region.script.run_for(3 * SECOND);
    }
}
