//! The spanning region, with the round trips of the `peak` workload, while whole sites fail.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation, Path, Query, QueryPacker, Request};
use latchdb_replica::{RequestId, Settings};

use super::counters::create_dot;
use super::script::Script;
use crate::cluster::{NodeIndex, list_links};
use crate::load::{build_site_delays, is_success};
use crate::scenario::define_members;
use crate::spanning_scenario::define_spanning_member;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::workload::keyspaces::HOME_PROBE_KEYSPACE;

const SITE_COUNT: usize = 5;
const REGION_SIZE: usize = 3;
const FILL: Operation<'_> = Operation::Fill { index: 0, value: &[b'x'; 500] };
const STEP: Micros = 100 * MILLISECOND;

fn get_spanning_node(site: usize) -> NodeIndex {
    SITE_COUNT * REGION_SIZE + site
}

/// Long ticks keep the checks of every turn affordable.
fn build_settings() -> Settings {
    let mut settings = Settings { log_segment_bytes: 4 << 10, ..Settings::default() };
    settings.replication.broadcast_tick_us = Some(40 * MILLISECOND);
    settings
}

fn start_cluster(settings: &Settings) -> Script {
    let mut members = define_members(&[REGION_SIZE; SITE_COUNT]);
    members.extend((0..SITE_COUNT).map(|site| define_spanning_member(get_spanning_node(site), &format!("r{site}"))));
    let schema = HOME_PROBE_KEYSPACE.format_toml(crate::scenario::get_home_region(&members))
        + "[keyspaces.best]\ntype = \"max\"\n";
    let mut script = Script::new(0, members, schema, settings);
    script.cluster.network.region_delays = build_site_delays();
    script.start_processes();
    script
}

/// Returns the sites of the two mirrors of the spanning member in `site`.
fn get_mirror_sites(script: &Script, site: usize) -> [usize; 2] {
    let replicator = script.cluster.get_replica(get_spanning_node(site)).unwrap().get_replicator();
    let state = replicator.get_table().get_stream(replicator.get_own_stream().unwrap()).unwrap();
    [1, 2].map(|index| script.cluster.get_site(state.descriptor.holders[index].replica.0.into()))
}

fn submit_final_query(script: &mut Script, node: NodeIndex, key: &str) -> RequestId {
    let mut packer = QueryPacker::default();
    packer.push(&Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None }).unwrap();
    script.cluster.submit_request(node, Request::Queries { queries: packer.finish(), after: None, wait_ms: 8_000 })
}

/// For `duration`, closes a round in each `STEP` at the spanning member of one of `sites`, and calls `run_step`. Every update must
/// be acknowledged. Returns the longest time until a round was final in the next of `sites`.
fn seal_rounds(
    script: &mut Script,
    sites: &[usize],
    duration: Micros,
    mut run_step: impl FnMut(&mut Script),
) -> Micros {
    let (mut pending, mut max_delay) = (Vec::new(), 0);
    for step in 0.. {
        let now = script.cluster.get_time();
        if step < (duration / STEP) as usize {
            let [writer, reader] = [step, step + 1].map(|index| sites[index % sites.len()]);
            let (writer, reader) = (get_spanning_node(writer), REGION_SIZE * reader);
            let key = format!("{}:{now}", HOME_PROBE_KEYSPACE.name);
            pending.extend(
                [script.submit_update(writer, &key, FILL), submit_final_query(script, reader, &key)]
                    .map(|id| (id, now)),
            );
            run_step(script);
        } else if pending.is_empty() {
            break;
        }
        script.run_for(STEP);
        for (id, sent_at) in Vec::from_iter(pending.extract_if(.., |(id, _)| script.has_reply(*id))) {
            let reply = script.wait_for_reply(id);
            assert!(is_success(&reply), "the request from {sent_at} got {reply:?} at {now}");
            max_delay = max_delay.max(now + STEP - sent_at);
        }
    }
    max_delay
}

fn list_other_sites(dark_site: usize) -> Vec<usize> {
    (0..SITE_COUNT).filter(|&site| site != dark_site).collect()
}

#[test]
fn others_seal_within_two_seconds_of_a_cut_and_the_cut_site_refuses() {
    for dark_site in 0..SITE_COUNT {
        let script = &mut start_cluster(&build_settings());
        let [victims, survivors] = script.cluster.split_by_site(|site| site == dark_site);
        script.cut(&victims, &survivors);
        let delay = seal_rounds(script, &list_other_sites(dark_site), 3 * SECOND, |_| {});
        assert!(delay <= 2 * SECOND, "a seal without site {dark_site} took {delay} us");

        let sent_at = script.cluster.get_time();
        assert_eq!(script.run_update(get_spanning_node(dark_site), "home_probes:dark", FILL), Some(ErrorCode::Refused));
        assert!(script.cluster.get_time() < sent_at + STEP);
        assert_eq!(script.run_update(victims[0], "best:dark", Operation::Max(1)), None);
    }
}

#[test]
fn others_seal_within_two_seconds_of_a_one_way_cut() {
    for (dark_site, is_outbound) in [(0, false), (0, true), (1, false)] {
        let script = &mut start_cluster(&build_settings());
        let [victims, survivors] = script.cluster.split_by_site(|site| site == dark_site);
        let links = if is_outbound { list_links(&victims, &survivors) } else { list_links(&survivors, &victims) };
        script.cluster.network.cut_links(&links);
        let delay = seal_rounds(script, &list_other_sites(dark_site), 5 * SECOND, |script| {
            let key = format!("home_probes:dark-{}", script.cluster.get_time());
            script.submit_update(get_spanning_node(dark_site), &key, FILL);
        });
        assert!(delay <= 2 * SECOND, "a seal without site {dark_site} took {delay} us, is_outbound {is_outbound}");
    }
}

#[test]
fn every_site_seals_while_two_do_not_reach_each_other() {
    for cut_sites in (1..SITE_COUNT).map(|site| [0, site]) {
        let script = &mut start_cluster(&build_settings());
        let [[left, _], [right, _]] = cut_sites.map(|cut_site| script.cluster.split_by_site(|site| site == cut_site));
        script.cut(&left, &right);
        let delay = seal_rounds(script, &Vec::from_iter(0..SITE_COUNT), 4 * SECOND, |_| {});
        assert!(delay <= 2 * SECOND, "a seal took {delay} us with cut_sites {cut_sites:?}");
    }
}

/// One spanning origin owns every writer of an ordinary region, so each pair of sites is cut in turn.
#[test]
fn every_site_increments_while_two_do_not_reach_each_other() {
    let script = &mut start_cluster(&build_settings());
    let schema = "[keyspaces.hits]\ntype = 'counter'\nsurvives = 'region'".to_owned();
    script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
    for cut_sites in (0..SITE_COUNT).map(|site| [site, (site + 2) % SITE_COUNT]) {
        let [left, right] = cut_sites.map(|cut_site| script.cluster.split_by_site(|site| site == cut_site)[0].clone());
        let nodes = [left[0], right[0]];
        let old_dots = nodes.map(|node| create_dot(script, node));
        script.cut(&left, &right);
        script.run_for(3 * SECOND);
        let new_dots = nodes.map(|node| create_dot(script, node));
        for (node, dot) in nodes.into_iter().cycle().zip([old_dots, new_dots].concat()) {
            let increment = Operation::Increment { amount: 1, dot };
            let delay = script.wait_until(|script| script.run_update(node, "hits:a", increment).is_none());
            assert!(delay <= 2 * SECOND, "an increment at node {node} took {delay} us with cut_sites {cut_sites:?}");
        }
        script.heal(&left, &right);
        script.run_for(SECOND);
    }
}

#[test]
fn mirrors_are_the_nearest_sites_again_after_an_outage() {
    let script = &mut start_cluster(&build_settings());
    let list_mirror_sites = |script: &Script| [1, 2, 3, 4].map(|site| get_mirror_sites(script, site));
    let nearest = [[0, 3], [0, 1], [1, 0], [0, 1]];
    let [victims, survivors] = script.cluster.split_by_site(|site| site == 0);
    script.cut(&victims, &survivors);
    script.run_for(3 * SECOND);
    assert_eq!(list_mirror_sites(script), [[3, 2], [1, 4], [1, 2], [1, 2]]);
    script.heal(&victims, &survivors);
    let delay = seal_rounds(script, &list_other_sites(0), 13 * SECOND, |_| {});
    assert!(delay <= 1_500 * MILLISECOND, "a seal took {delay} us");
    assert_eq!(list_mirror_sites(script), nearest);
}

/// The spanning member of site 0 announces a global watermark that depends on batches which never leave that site.
#[test]
fn successor_is_ready_although_it_cannot_reach_the_inherited_global_watermark() {
    let script = &mut start_cluster(&build_settings());
    let [victims, survivors] = script.cluster.split_by_site(|site| site == 0);
    script.cluster.network.cut_links(&list_links(&victims[..REGION_SIZE], &survivors));
    for link in list_links(&victims[REGION_SIZE..], &survivors) {
        script.cluster.network.stall_lane(link, latchdb_replica::Lane::Repair, 1_000 * SECOND);
    }
    seal_rounds(script, &[0], STEP, |_| {});
    script.cut(&victims, &survivors);
    seal_rounds(script, &list_other_sites(0), 4 * SECOND, |_| {});
    let nodes = Vec::from_iter(list_other_sites(0).into_iter().map(get_spanning_node));
    let is_admitted_globally = |&node: &NodeIndex| {
        script.cluster.get_replica(node).unwrap().get_replicator().is_admitted(latchdb_stream::Scope::Global)
    };
    assert!(!nodes.iter().all(is_admitted_globally));
    assert!(nodes.iter().all(|&node| script.get_status(node).is_ready));
}

#[test]
fn long_outage_keeps_the_logs_truncated_and_the_site_rejoins_by_state_deltas() {
    let mut settings = build_settings();
    // The log lasts about 20 s, and one rotation of the checkpoints takes 5 s.
    settings.replication.log_limit_bytes = 384 << 10;
    settings.replication.cache_bytes_per_region = 32 << 10;
    let script = &mut start_cluster(&settings);
    let [victims, survivors] = script.cluster.split_by_site(|site| site == 0);
    script.cut(&victims, &survivors);
    let check_memory = |script: &mut Script| {
        script.submit_scores(survivors[0], 20);
        for &node in &survivors {
            let replicator = script.cluster.get_replica(node).unwrap().get_replicator();
            let byte_count = replicator.get_held_bytes() + replicator.get_inbox_bytes();
            assert!(byte_count < settings.replication.log_limit_bytes, "n{node} has {byte_count} bytes");
        }
    };
    seal_rounds(script, &list_other_sites(0), 4 * SECOND, check_memory);
    let count_streams = |script: &Script| script.cluster.get_invariants().get_closed_stream_count();
    let stream_count = count_streams(script);
    let delay = seal_rounds(script, &list_other_sites(0), 90 * SECOND, check_memory);
    assert!(delay < SECOND, "a seal during the outage took {delay} us");
    assert_eq!(count_streams(script), stream_count);
    let table = script.cluster.get_replica(survivors[0]).unwrap().get_replicator().get_table();
    assert!(table.get_region_bytes()[SITE_COUNT] > 4 * settings.replication.log_limit_bytes as u64);

    script.heal(&victims, &survivors);
    let delay = seal_rounds(script, &list_other_sites(0), 8 * SECOND, check_memory);
    assert!(delay < SECOND, "a seal after the heal took {delay} us");
    script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
    assert!(victims.iter().all(|&node| script.get_status(node).counters.state_deltas > 0));
    seal_rounds(script, &[0, 1], SECOND, |_| {});
    script.wait_for_keys();
}

#[test]
fn both_sides_of_a_split_acknowledge_and_agree_after_the_heal() {
    let script = &mut start_cluster(&build_settings());
    let [left, right] = script.cluster.split_by_site(|site| site == 0 || site == 2);
    script.cut(&left, &right);
    script.run_for(500 * MILLISECOND);
    for (site, value) in [(0, b"a"), (1, b"b")] {
        assert_eq!(
            script.run_update(get_spanning_node(site), "home_probes:split", Operation::Fill { index: 0, value }),
            None
        );
    }
    script.run_for(3 * SECOND);
    let queries = [left[0], right[0]].map(|node| submit_final_query(script, node, "home_probes:split"));
    script.run_for(SECOND);
    script.heal(&left, &right);
    for id in queries {
        let body = script.wait_for_response(id).body;
        let is_conflict = matches!(&body, latchdb_command::ResponseBody::Queries(results) if results[0].as_ref().is_err_and(|error| error.code == ErrorCode::Conflict));
        assert!(is_conflict, "{body:?}");
    }
}

#[test]
fn spanning_members_of_two_regions_in_one_site_raise_an_alarm() {
    let script = &mut start_cluster(&build_settings());
    let list_alarmed = |script: &Script| {
        let has_alarm =
            |&node: &NodeIndex| script.get_status(node).alarms.iter().any(|alarm| alarm.contains("one site"));
        Vec::from_iter(script.cluster.list_nodes().filter(has_alarm))
    };
    assert!(list_alarmed(script).is_empty());
    for (delay, expected) in [(300, [2, 4].map(get_spanning_node).to_vec()), (40 * MILLISECOND, Vec::new())] {
        (script.cluster.network.region_delays[2][4], script.cluster.network.region_delays[4][2]) = (delay, delay);
        script.wait_until(|script| list_alarmed(script) == expected);
    }
}

/// The checks of every turn fail if a replica applies a batch that only one disk has.
#[test]
fn batch_is_published_only_after_the_syncs_of_its_origin_and_a_mirror() {
    for (writer, slow_nodes) in [
        (0, vec![0]),
        (get_spanning_node(4), vec![get_spanning_node(4)]),
        (get_spanning_node(4), [0, 1].map(get_spanning_node).to_vec()),
    ] {
        let script = &mut start_cluster(&build_settings());
        slow_nodes.into_iter().for_each(|node| script.cluster.get_node_mut(node).max_disk_latency = 600 * MILLISECOND);
        for _ in 0..5 {
            let update = script.submit_scores(writer, 1);
            script.wait_for_acknowledgement(update);
        }
        script.wait_for_keys();
    }
}

#[test]
fn mirrors_neither_publish_the_first_batch_nor_get_the_second_before_its_commit() {
    let (script, origin) = (&mut start_cluster(&build_settings()), get_spanning_node(4));
    let find_own_stream =
        |script: &Script| script.cluster.get_replica(origin).unwrap().get_replicator().get_own_stream();
    script.restart_node(origin);
    // The closed rounds make heartbeats due.
    script.wait_until(|script| {
        let key = format!("home_probes:{}", script.cluster.get_time());
        script.submit_update(get_spanning_node(0), &key, FILL);
        find_own_stream(script).is_some()
    });
    let (stream, mirrors) = (find_own_stream(script).unwrap(), [0, 1].map(get_spanning_node));
    script.cluster.network.cut_links(&list_links(&mirrors, &[origin]));
    script.run_for(400 * MILLISECOND);
    let get_replicator = |node| script.cluster.get_replica(node).unwrap().get_replicator();
    assert!(get_replicator(origin).get_held_streams().get_length(stream) > 1);
    for mirror in mirrors.map(get_replicator) {
        assert_eq!((mirror.get_held_streams().get_length(stream), mirror.get_table().get_sequence(stream)), (1, 0));
    }
}
