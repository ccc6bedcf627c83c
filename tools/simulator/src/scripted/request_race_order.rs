//! The order of the race finishers of one request, whose increments go to the owners of several writers.

use latchdb_command::{Dot, Operation};
use latchdb_replica::{Settings, WireVersions};

use super::counters::create_dot;
use super::race_order::{assert_winners, submit_updates};
use super::script::Script;
use crate::cluster::{NodeIndex, list_links};
use crate::random::Random;
use crate::scenario::define_members;
use crate::time::{MILLISECOND, SECOND};

const SCHEMA: &str = r#"
    [keyspaces]
    kills = { type = "counter", triggers.kills = { at_least = 3, first = 99, groups = ["payer"] } }
    home = { type = "counter", home_region = "r1", triggers.home = { at_least = 3, first = 99, groups = ["payer"] } }
    duel = { type = "counter", triggers.duel = { at_least = 3, first = 2, groups = ["payer"] } }
"#;
const THRESHOLD: u64 = 3;

fn run_races(region_sizes: &[usize], wire_version: u16, test: impl Fn(&mut Script)) {
    let wire_versions = WireVersions { oldest: wire_version, newest: wire_version };
    for seed in 0..2 {
        println!("wire version {wire_version}, seed {seed}");
        let settings = Settings { wire_versions, ..Settings::default() };
        let mut script = Script::new(seed, define_members(region_sizes), SCHEMA.to_owned(), &settings);
        script.start_processes();
        script.run_for(2 * SECOND);
        test(&mut script);
    }
}

/// Returns the first dot of a writer of each of `nodes`, once every replica knows them.
fn create_dots(script: &mut Script, nodes: impl IntoIterator<Item = NodeIndex>) -> Vec<Dot> {
    let dots = nodes.into_iter().map(|node| create_dot(script, node)).collect();
    script.run_for(SECOND);
    dots
}

fn build_increment(dot: &mut Dot, amount: u64) -> Operation<'static> {
    let operation = Operation::Increment { amount, dot: *dot };
    dot.sequence += 1;
    operation
}

/// The second region has learners. Each key gets increments of several writers before and after its finisher.
#[test]
fn finishers_rank_in_the_order_of_their_request() {
    for wire_version in [WireVersions::SUPPORTED.oldest, WireVersions::SUPPORTED.newest] {
        run_races(&[3, 9], wire_version, |script| {
            let (mut dots, mut random) = (create_dots(script, 3..12), Random::new(0));
            for (keyspace, nodes) in [("kills", 3..12), ("home", 0..12)] {
                let mut winners = Vec::new();
                for node in nodes {
                    let keys = Vec::from_iter((0..6).map(|index| format!("{keyspace}:{node}-{index}")));
                    let (mut totals, mut updates) = ([0; 6], Vec::new());
                    for _ in 0..20 {
                        let (index, amount) = (random.draw_index(keys.len()), random.draw_range(1..=THRESHOLD));
                        if totals[index] < THRESHOLD && totals[index] + amount >= THRESHOLD {
                            winners.push(keys[index].clone());
                        }
                        totals[index] += amount;
                        let writer_index = random.draw_index(dots.len());
                        updates.push((keys[index].as_str(), build_increment(&mut dots[writer_index], amount), None));
                    }
                    let (id, started_at) = (submit_updates(script, node, &updates), script.cluster.get_time());
                    script.wait_for_acknowledgement(id);
                    let duration = script.cluster.get_time() - started_at;
                    assert!(duration < 1500 * MILLISECOND, "the reply of node {node} took {duration} us");
                }
                assert_winners(script, keyspace, &winners);
            }
        });
    }
}

#[test]
fn delayed_finisher_wins_although_later_ones_fill_the_race() {
    run_races(&[3, 3], WireVersions::SUPPORTED.newest, |script| {
        let mut dots = create_dots(script, [1, 2]);
        let end = script.cluster.get_time() + 200 * MILLISECOND;
        script.cluster.network.stall_links(&list_links(&[0], &[1]), end);
        let finishers = [("duel:ada", 0), ("duel:bob", 1), ("duel:cy", 1)];
        let updates = finishers.map(|(key, index)| (key, build_increment(&mut dots[index], THRESHOLD), None));
        let id = submit_updates(script, 0, &updates);
        script.wait_for_acknowledgement(id);
        assert_winners(script, "duel", &["duel:ada", "duel:bob"].map(String::from));
    });
}

#[test]
fn finisher_follows_the_retry_of_a_request_whose_origin_confirms_nothing() {
    run_races(&[3, 3], WireVersions::SUPPORTED.newest, |script| {
        let mut dots = create_dots(script, [1, 2]);
        let end = script.cluster.get_time() + 3 * SECOND;
        script.cluster.network.stall_links(&list_links(&[1, 2, 3, 4, 5], &[0]), end);
        let finishers = [("kills:ada", 1), ("kills:bob", 0)];
        let updates = finishers.map(|(key, index)| (key, build_increment(&mut dots[index], THRESHOLD), None));
        submit_updates(script, 0, &updates);
        script.run_for(500 * MILLISECOND);
        let id = submit_updates(script, 1, &updates);
        let token = script.wait_for_acknowledgement(id);
        let id = submit_updates(script, 2, &[("kills:cy", build_increment(&mut dots[1], THRESHOLD), Some(&token))]);
        script.wait_for_acknowledgement(id);
        script.run_for(3 * SECOND);
        assert_winners(script, "kills", &["kills:ada", "kills:bob", "kills:cy"].map(String::from));
    });
}
