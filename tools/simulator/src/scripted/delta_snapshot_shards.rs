//! State deltas that several replicas scan, and that are installed during their download.

use latchdb_command::admin::{AdminRequest, Binary};
use latchdb_command::{Operation, Path, Query, QueryPacker, Request, ResponseBody, Update, UpdatePacker};
use latchdb_replica::{Lane, Settings};

use super::repair::{build_delta_settings, write_backlog};
use super::script::{Script, run_scripts};
use crate::cluster::{Conditions, NodeIndex, StopKind, list_links};
use crate::random::Random;
use crate::time::{MILLISECOND, SECOND};

const SOURCES: [NodeIndex; 3] = [0, 1, 2];
const RECEIVERS: [NodeIndex; 3] = [3, 4, 5];
const REORDERING: Conditions =
    Conditions { reorder_percent: 40, max_reorder_delay: 150 * MILLISECOND, ..Conditions::NORMAL };

/// Creates keys whose events are acknowledged in the same batch, as an import of paid prizes does.
fn submit_completed_events(script: &mut Script, node: NodeIndex, key_count: usize) {
    let mut packer = UpdatePacker::default();
    for _ in 0..key_count {
        script.key_count += 1;
        let key = format!("prizes:{}:player", script.key_count);
        for operation in [Operation::Max(1), Operation::FeedAck { trigger: "won", group: "payer" }] {
            packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
        }
    }
    let updates = Binary(packer.finish().as_bytes().clone());
    script.cluster.submit_admin_request(node, AdminRequest::ImportBaseline { updates });
}

fn define_prizes(script: &mut Script) {
    let schema = "[keyspaces.prizes]\ntype = 'max'\ntriggers.won = { at_least = 1, groups = ['payer'] }".to_owned();
    script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
    script.run_for(SECOND);
}

/// Ends with the heal of a partition after which `RECEIVERS` need a state delta.
fn run_partition(script: &mut Script) {
    script.cluster.network.conditions = Conditions::default();
    script.cut(&SOURCES, &RECEIVERS);
    submit_completed_events(script, 0, 2000);
    script.run_for(3 * SECOND);
    script.heal(&SOURCES, &RECEIVERS);
}

/// Returns a receiver that has downloaded a part of a delta, and waits for the rest from a peer.
fn reach_partial_download(script: &mut Script) -> NodeIndex {
    let count_bytes = |script: &Script, node| script.get_status(node).counters.state_delta_bytes;
    let initial_counts = RECEIVERS.map(|node| (node, count_bytes(script, node)));
    run_partition(script);
    let end = script.cluster.get_time() + SECOND;
    [(3, 4), (4, 5), (5, 3)].into_iter().for_each(|link| script.cluster.network.stall_lane(link, Lane::Repair, end));
    let find_receiver = |script: &Script| {
        let is_partial = |node, initial_bytes| {
            count_bytes(script, node) > initial_bytes && script.get_status(node).key_count < script.key_count as u64
        };
        initial_counts.into_iter().find(|&(node, byte_count)| is_partial(node, byte_count)).map(|(node, _)| node)
    };
    script.wait_until(|script| find_receiver(script).is_some());
    find_receiver(script).unwrap()
}

fn assert_no_event_is_pending(script: &Script) {
    let backlogs = Vec::from_iter(script.list_statuses().flat_map(|status| status.feed_backlogs));
    assert!(backlogs.iter().all(|backlog| backlog.event_count == 0), "{backlogs:?}");
}

fn assert_sessions_continue(script: &mut Script) {
    for node in RECEIVERS {
        let mut packer = QueryPacker::default();
        packer.push(&Query::Progress { key: b"best:0", path: Path::ROOT }).unwrap();
        let id =
            script.cluster.submit_request(node, Request::Queries { queries: packer.finish(), after: None, wait_ms: 0 });
        let token = script.wait_for_response(id).token;
        let id = script.submit_query(node, token);
        let body = script.wait_for_response(id).body;
        assert!(matches!(body, ResponseBody::Queries(_)), "node {node} answered its own token with {body:?}");
    }
}

#[test]
fn reordered_snapshot_shards_of_changing_sources_lose_no_key_and_fire_no_completed_event() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| {
        define_prizes(script);
        // A fetch can overtake the request for a delta, so a partition may cause none.
        let mut partition_count = 0;
        while RECEIVERS.iter().any(|&node| script.get_status(node).counters.state_deltas < 6) {
            partition_count += 1;
            assert!(partition_count <= 12, "over half of the partitions caused no state delta");
            run_partition(script);
            script.cluster.network.conditions = REORDERING;
            for step in 0..600 {
                submit_completed_events(script, step % 3, usize::from(step % 4 == 0));
                script.run_for(2 * MILLISECOND);
                assert_no_event_is_pending(script);
            }
            script.wait_for_keys();
        }
    });
}

/// The acknowledgements of 80 groups exceed the queue, and the keys fit beside them.
#[test]
fn spooled_acknowledgements_are_installed_before_their_keys() {
    let mut settings = build_delta_settings();
    settings.replication.inbox_bytes = 1 << 20;
    run_scripts(&[3, 3], &settings, |script| {
        let groups = Vec::from_iter((0..80).map(|index| format!("payer{index}")));
        let schema =
            format!("[keyspaces.prizes]\ntype = 'max'\ntriggers.won = {{ at_least = 1, groups = {groups:?} }}");
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        script.run_for(SECOND);
        script.cut(&SOURCES, &RECEIVERS);
        let mut random = Random::new(1);
        for _ in 0..200 {
            let name = String::from_iter((0..900).map(|_| char::from(random.draw_range(48..=126) as u8)));
            let (key, mut packer) = (format!("prizes:{name}"), UpdatePacker::default());
            let acknowledgements = groups.iter().map(|group| Operation::FeedAck { trigger: "won", group });
            for operation in [Operation::Max(1)].into_iter().chain(acknowledgements) {
                packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
            }
            let updates = Binary(packer.finish().as_bytes().clone());
            script.run_admin_request(0, AdminRequest::ImportBaseline { updates }).unwrap();
            script.key_count += 1;
        }
        RECEIVERS.into_iter().for_each(|node| script.cluster.get_node_mut(node).max_disk_latency = 50 * MILLISECOND);
        script.heal(&SOURCES, &RECEIVERS);
        let end = script.cluster.get_time() + 10 * SECOND;
        while script.list_statuses().any(|status| status.key_count < script.key_count as u64) {
            assert!(script.cluster.get_time() < end, "a replica lacks keys after 10 s");
            script.run_for(MILLISECOND);
            assert_no_event_is_pending(script);
        }
        script.wait_for_keys();
        let counters = script.get_status(RECEIVERS[0]).counters;
        assert!(counters.state_delta_bytes > 10 << 20, "{counters:?}");
    });
}

#[test]
fn replicas_converge_after_a_crash_or_a_second_cut_during_a_download() {
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 500, ..build_delta_settings() }, |script| {
        define_prizes(script);
        for fault_index in 0..4 {
            let node = reach_partial_download(script);
            assert!(script.cluster.get_replica(node).unwrap().is_at_frontier(), "an unsaved delta is being installed");
            assert_no_event_is_pending(script);
            match fault_index {
                0 => script.restart_node(node),
                1 => RECEIVERS.iter().filter(|&&owner| owner != node).for_each(|&owner| script.restart_node(owner)),
                2 => SOURCES.into_iter().for_each(|source| script.restart_node(source)),
                _ => {
                    script.cut(&SOURCES, &RECEIVERS);
                    assert_sessions_continue(script);
                    script.heal(&SOURCES, &RECEIVERS);
                }
            }
            script.wait_for_keys();
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        }
    });
}

#[test]
fn nothing_is_installed_while_a_snapshot_shard_is_missing_from_the_region() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| {
        script.cut(&SOURCES, &RECEIVERS);
        write_backlog(script, &[0]);
        // Replica 2 is the source, and replica 0 one of its secondary sources.
        script.heal(&[1, 2], &RECEIVERS);
        script.wait_until(|script| script.get_status(3).counters.state_delta_bytes > 50_000);
        script.cut(&[1, 2], &RECEIVERS);
        script.run_for(100 * MILLISECOND);
        assert_sessions_continue(script);
        assert_eq!(script.get_status(3).key_count, 0);
        script.heal(&[1, 2], &RECEIVERS);
        script.wait_for_keys();
    });
}

#[test]
fn member_that_no_source_reaches_gets_the_offer_from_a_peer() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| {
        script.cut(&SOURCES, &RECEIVERS);
        write_backlog(script, &[0]);
        script.heal(&SOURCES, &[3, 4]);
        script.wait_until(|script| script.get_status(5).counters.state_delta_bytes > 0);
        let delta_counts = [3, 4].map(|node| script.get_status(node).counters.state_deltas);
        assert_eq!(delta_counts, [0, 0], "the download began only after a peer could be its source");
        script.wait_for_keys();
    });
}

/// The nodes after `SOURCES` get one delta of twice their buffer.
fn transfer_large_delta(region_sizes: &[usize], backlog_count: usize) {
    let mut settings = build_delta_settings();
    settings.replication.inbox_bytes = 1 << 20;
    run_scripts(region_sizes, &settings, |script| {
        let receivers = Vec::from_iter(SOURCES.len()..script.cluster.get_node_count());
        script.cut(&SOURCES, &receivers);
        (0..backlog_count).for_each(|_| write_backlog(script, &[0, 0, 1, 1, 2, 2]));
        script.heal(&SOURCES, &receivers);
        script.wait_for_keys();
        let counters = script.get_status(receivers[0]).counters;
        assert!(counters.state_delta_bytes > 10 << 20 && counters.state_deltas == 1, "{counters:?}");
    });
}

#[test]
fn local_delta_of_twice_the_buffer_is_installed_as_it_is_scanned() {
    transfer_large_delta(&[4], 6);
}

#[test]
fn remote_delta_of_twice_the_buffer_is_installed_as_it_is_scanned() {
    transfer_large_delta(&[3, 3], 11);
}

#[test]
fn region_that_an_secondary_source_need_not_cover_is_not_adopted_from_its_snapshot_shard() {
    // The first and the last region have the same source and the same secondary source in the second.
    run_scripts(&[3, 6, 3, 3], &build_delta_settings(), |script| {
        let (source, secondary_source, writer) = (3, 6, 9);
        let [first, second, third, last] = [0..3, 3..9, 9..12, 12..15].map(Vec::from_iter);
        let first_and_third = [&first[..], &third].concat();
        script.cut(&last, &Vec::from_iter(0..12));
        script.cut(&second, &first_and_third);
        write_backlog(script, &[source, writer]);

        // The source gets the backlog of the third region, and the secondary source does not.
        script.cut(&first, &third);
        let end = script.cluster.get_time() + 8 * SECOND;
        (0..12).for_each(|node| script.cluster.network.stall_lane((node, secondary_source), Lane::Repair, end));
        script.heal(&second, &third);
        script.wait_until(|script| script.get_status(source).key_count == script.key_count as u64);

        // The first region has that backlog, so its snapshot is complete only for the second region.
        script.heal(&first, &second);
        script.wait_until(|script| script.get_status(0).counters.state_deltas == 1);
        assert!(script.get_status(secondary_source).key_count < script.key_count as u64);
        script.heal(&last, &second);
        script.wait_until(|script| script.get_status(12).counters.state_deltas == 1);
        script.wait_for_keys();
    });
}

/// Returns what a receiver downloads after a partition in which the replicas `unreachable` stay cut off.
fn measure_download(script: &mut Script, unreachable: &[NodeIndex]) -> u64 {
    let get_byte_count = |script: &Script| script.get_status(RECEIVERS[0]).counters.state_delta_bytes;
    let initial_bytes = get_byte_count(script);
    script.cut(&SOURCES, &RECEIVERS);
    write_backlog(script, &[0]);
    script.run_for(3 * SECOND);
    script.heal(&Vec::from_iter(SOURCES.into_iter().filter(|node| !unreachable.contains(node))), &RECEIVERS);
    script.wait_for_keys();
    get_byte_count(script) - initial_bytes
}

#[test]
fn unreachable_secondary_source_costs_only_its_own_snapshot_shard() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| {
        let expected_bytes = measure_download(script, &[]);
        let byte_count = measure_download(script, &[0]);
        assert!(byte_count < expected_bytes * 5 / 4, "downloaded {byte_count} bytes, expected about {expected_bytes}");
    });
}

#[test]
fn second_cut_after_a_delta_with_keys_of_a_third_region_blocks_no_session() {
    run_scripts(&[3, 3, 3], &build_delta_settings(), |script| {
        let third = [6, 7, 8];
        script.cut(&RECEIVERS, &[SOURCES, third].concat());
        // This backlog is too small to be adopted, and its fetch first tries the unreachable origin.
        let id = script.submit_scores(third[0], 10);
        script.wait_for_acknowledgement(id);
        write_backlog(script, &[0]);
        script.heal(&SOURCES, &RECEIVERS);
        script.wait_until(|script| RECEIVERS.iter().any(|&node| script.get_status(node).counters.state_deltas > 0));
        script.cut(&SOURCES, &RECEIVERS);
        script.run_for(SECOND);
        assert_sessions_continue(script);
        script.heal(&RECEIVERS, &[SOURCES, third].concat());
        script.wait_for_keys();
    });
}

#[test]
fn receiver_fetches_the_entries_of_a_secondary_source_that_no_gossip_reveals() {
    let (source, other_members, receivers) = (2, [0, 1, 3, 4], [5, 6, 7]);
    run_scripts(&[5, 3], &build_delta_settings(), |script| {
        let sending_region = Vec::from_iter(0..5);
        script.cut(&sending_region, &receivers);
        write_backlog(script, &[0]);
        let stall_end = script.cluster.get_time() + 9 * SECOND;
        for link in list_links(&other_members, &[source]) {
            script.cluster.network.stall_lane(link, Lane::Broadcast, stall_end);
            script.cluster.network.stall_lane(link, Lane::Repair, stall_end);
        }
        let id = script.submit_scores(0, 10);
        script.wait_for_acknowledgement(id);
        script.run_for(300 * MILLISECOND);
        script.heal(&sending_region, &receivers);
        // Gossip omits a retired stream, which has the same effect.
        script.cluster.links_without_gossip = list_links(&other_members, &receivers);
        for link in list_links(&other_members, &receivers) {
            script.cluster.network.stall_lane(link, Lane::Broadcast, stall_end);
        }
        let duration =
            script.wait_until(|script| receivers.iter().all(|&node| script.get_status(node).counters.state_deltas > 0));
        assert!(duration < 4 * SECOND, "the installation began after {duration} us");
    });
}

#[test]
fn both_peers_in_a_region_of_three_send_about_half_of_a_delta() {
    let mut settings = Settings::default();
    settings.replication.state_delta_threshold_bytes = Some(16 << 10);
    run_scripts(&[3], &settings, |script| {
        script.cluster.stop_process(2, StopKind::Kill).unwrap();
        script.run_for(2 * SECOND);
        script.submit_scores(0, 20_000);
        script.wait_for_keys();
        let count_sent_bytes = |script: &Script| [0, 1].map(|node| script.get_status(node).counters.peer_bytes_sent);
        let initial_bytes = count_sent_bytes(script);
        script.cluster.start_process(2, 0).unwrap();
        // A fetch would otherwise deliver the batch before a state delta is requested.
        let end = script.cluster.get_time() + 400 * MILLISECOND;
        (0..2).for_each(|node| script.cluster.network.stall_lane((node, 2), Lane::Repair, end));
        script.wait_for_keys();
        let (delta_bytes, final_bytes) = (script.get_status(2).counters.state_delta_bytes, count_sent_bytes(script));
        let sent_bytes = [0, 1].map(|node| final_bytes[node] - initial_bytes[node]);
        assert!(
            delta_bytes > 0 && sent_bytes.iter().all(|&bytes| bytes > delta_bytes * 2 / 5),
            "{sent_bytes:?} of {delta_bytes}"
        );
    });
}

/// Makes `receivers` miss 2.3 MB, and heals their cut with connections on which one group of 256 KiB takes over 5 s.
fn check_delta_over_slow_links(region_sizes: &[usize], sources: &[NodeIndex], receivers: &[NodeIndex]) {
    run_scripts(region_sizes, &build_delta_settings(), |script| {
        script.cut(sources, receivers);
        script.run_for(2 * SECOND);
        for _ in 0..60 {
            let id = script.submit_scores(0, 2000);
            script.wait_for_acknowledgement(id);
        }
        script.cluster.network.repair_bytes_per_second = Some(48 << 10);
        script.heal(sources, receivers);
        let started_at = script.cluster.get_time();
        while script.list_statuses().any(|status| status.key_count < script.key_count as u64) {
            assert!(script.cluster.get_time() < started_at + 70 * SECOND, "a replica lacks keys after 70 s");
            script.run_for(100 * MILLISECOND);
        }
        script.wait_for_keys();
    });
}

#[test]
fn delta_finishes_over_a_slow_link() {
    check_delta_over_slow_links(&[3], &[0, 1], &[2]);
}

#[test]
fn delta_finishes_over_slow_links_between_regions() {
    check_delta_over_slow_links(&[3, 3], &SOURCES, &RECEIVERS);
}

#[test]
fn pause_of_a_receiver_does_not_delay_the_repetition_of_its_lost_requests() {
    let mut settings = build_delta_settings();
    settings.replication.inbox_bytes = 1 << 20;
    run_scripts(&[3], &settings, |script| {
        script.cut(&[0, 1], &[2]);
        script.run_for(2 * SECOND);
        write_backlog(script, &[0, 0, 0, 0, 1, 1, 1, 1]);
        script.cluster.network.repair_bytes_per_second = Some(4 << 20);
        script.heal(&[0, 1], &[2]);
        script.wait_until(|script| script.get_status(2).counters.state_delta_bytes > 0);
        script.cluster.pause_process(2, 4 * SECOND);
        script.run_for(100 * MILLISECOND);
        script.cut(&[0, 1], &[2]);
        script.run_for(4100 * MILLISECOND);
        script.heal(&[0, 1], &[2]);
        let duration = script.wait_for_keys();
        assert!(duration < 5 * SECOND, "{duration}");
    });
}

/// A source keeps each snapshot for 10 s, so the earlier deltas reach its limit. An assignment that expires costs a second.
#[test]
fn idle_snapshots_delay_no_later_state_delta() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| {
        let mut durations = Vec::new();
        // A fetch can overtake the request for a delta, so a partition may cause none.
        while script.get_status(RECEIVERS[0]).counters.state_deltas < 8 {
            assert!(durations.len() < 16, "over half of the partitions caused no state delta");
            script.cut(&SOURCES, &RECEIVERS);
            let id = script.submit_scores(0, 5000);
            script.wait_for_acknowledgement(id);
            script.run_for(SECOND);
            script.heal(&SOURCES, &RECEIVERS);
            durations.push(script.wait_for_keys());
        }
        assert!(durations.iter().all(|&duration| duration < 1200 * MILLISECOND), "the heals took {durations:?} us");
    });
}
