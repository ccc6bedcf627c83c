//! Fetches, state deltas and the repair of a log.

use latchdb_command::ResponseBody;
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use crate::cluster::list_links;
use crate::time::{MILLISECOND, SECOND};

pub fn build_delta_settings() -> Settings {
    let mut settings = Settings::default();
    settings.replication.state_delta_threshold_bytes = Some(20_000);
    // Replay stays possible, but only from the logs of the holders.
    settings.replication.cache_bytes_per_region = 10_000;
    settings
}

/// Writes several times the threshold, and several chunks, at each of `nodes`.
pub fn write_backlog(script: &mut Script, nodes: &[usize]) {
    let requests: Vec<_> = nodes.iter().map(|&node| script.submit_scores(node, 20_000)).collect();
    requests.into_iter().for_each(|id| drop(script.wait_for_acknowledgement(id)));
    script.run_for(3 * SECOND);
}

#[test]
fn region_that_was_cut_off_shares_one_delta_for_all_other_regions() {
    run_scripts(&[3, 3, 7], &build_delta_settings(), |script| {
        let (connected, isolated) = (Vec::from_iter(0..6), Vec::from_iter(6..13));
        script.cut(&connected, &isolated);
        write_backlog(script, &[0, 3, 6]);
        let count_crossed_bytes = |script: &Script| -> u64 {
            isolated.iter().map(|&node| script.get_status(node).counters.cross_region_bytes_received).sum()
        };
        let crossed_before = count_crossed_bytes(script);
        script.heal(&connected, &isolated);
        script.wait_for_keys();

        let (crossed_bytes, counters) = (count_crossed_bytes(script) - crossed_before, script.get_status(6).counters);
        assert!(crossed_bytes < 2 * counters.state_delta_bytes, "{crossed_bytes} bytes crossed for {counters:?}");
        script.run_for(5 * SECOND);
        assert!(isolated.iter().all(|&node| script.get_status(node).counters.state_deltas == 1));
    });
}

#[test]
fn large_region_fetches_a_few_large_batches_across_regions_at_most_twice() {
    let mut settings = Settings::default();
    settings.replication.state_delta_threshold_bytes = Some(600_000);
    run_scripts(&[3, 30], &settings, |script| {
        let sum_imported_bytes = |script: &Script| -> u64 {
            script.list_statuses().skip(3).map(|status| status.counters.cross_region_bytes_received).sum()
        };
        let measure_import_after_cut = |script: &mut Script, first_isolated: usize| -> u64 {
            let (connected, isolated) = (Vec::from_iter(0..first_isolated), Vec::from_iter(first_isolated..33));
            script.cut(&connected, &isolated);
            write_backlog(script, &[0]);
            let previous_bytes = sum_imported_bytes(script);
            script.heal(&connected, &isolated);
            script.wait_for_keys();
            sum_imported_bytes(script) - previous_bytes
        };
        let imported_bytes = [32, 3].map(|first_isolated| measure_import_after_cut(script, first_isolated));
        let replica = script.cluster.get_replica(0).unwrap();
        let backlog_bytes = replica.get_replicator().get_table().get_region_bytes()[0] / 2;
        let copy_counts = imported_bytes.map(|bytes| (bytes + backlog_bytes / 2) / backlog_bytes);
        // A gap of so few entries does not use the replay tree, and each of the two relays may fetch it.
        assert!(
            copy_counts[0] <= 1 && copy_counts[1] <= 2,
            "imported {imported_bytes:?} for backlogs of {backlog_bytes} bytes"
        );
        script.run_for(SECOND);
        assert!(script.list_statuses().all(|status| status.counters.state_deltas == 0));
    });
}

#[test]
fn slow_replica_delegates_a_delta_to_another() {
    run_scripts(&[5, 3], &build_delta_settings(), |script| {
        let (connected, isolated) = (Vec::from_iter(0..5), Vec::from_iter(5..8));
        script.cut(&connected, &isolated);
        write_backlog(script, &[0]);
        // The second region sends its requests to replica 2.
        for _ in 0..20 {
            let end = script.cluster.get_time() + 90 * MILLISECOND;
            script.cluster.network.stall_links(&list_links(&[2], &connected), end);
            script.run_for(100 * MILLISECOND);
        }
        let list_sent_bytes =
            |script: &Script| Vec::from_iter(script.list_statuses().map(|status| status.counters.peer_bytes_sent));
        let sent_before = list_sent_bytes(script);
        script.heal(&connected, &isolated);
        assert!(script.wait_for_keys() < SECOND, "the first request failed");

        let (sent, delta_bytes) = (list_sent_bytes(script), script.get_status(5).counters.state_delta_bytes);
        assert!(sent[2] - sent_before[2] < delta_bytes / 2, "{sent_before:?} became {sent:?} for {delta_bytes} bytes");
    });
}

#[test]
fn source_and_secondary_sources_dial_every_member_of_a_region_only_while_it_is_unreachable() {
    run_scripts(&[3, 6], &Settings::default(), |script| {
        script.cluster.keepalive_links.clear();
        script.run_for(3 * SECOND);
        assert!(script.cluster.keepalive_links.is_empty());
        let (first, second) = (Vec::from_iter(0..3), Vec::from_iter(3..9));
        script.cut(&first, &second);
        script.run_for(4 * SECOND);
        let expected = [list_links(&first, &second), list_links(&second[..5], &first)].concat();
        assert_eq!(Vec::from_iter(script.cluster.keepalive_links.clone()), expected);
    });
}

#[test]
fn sources_of_one_delta_own_no_stripe_of_the_opposite_delta() {
    run_scripts(&[3, 13], &build_delta_settings(), |script| {
        let (connected, isolated) = (Vec::from_iter(0..3), Vec::from_iter(3..16));
        script.cut(&connected, &isolated);
        write_backlog(script, &[3]);
        // Every owner gets a part of so many chunks.
        (0..3).for_each(|_| write_backlog(script, &[0; 4]));
        let is_learner = |node: &usize| !script.cluster.get_replica(*node).unwrap().get_replicator().is_origin();
        let sources = Vec::from_iter((3..16).filter(is_learner).take(5));
        let sum_crossed_bytes = |script: &Script| -> u64 {
            sources.iter().map(|&node| script.get_status(node).counters.cross_region_bytes_received).sum()
        };
        let crossed_before = sum_crossed_bytes(script);
        script.heal(&connected, &isolated);
        script.wait_for_keys();

        let (crossed_bytes, counters) =
            (sum_crossed_bytes(script) - crossed_before, script.get_status(sources[4]).counters);
        assert!(crossed_bytes < counters.state_delta_bytes / 50, "{crossed_bytes} bytes crossed for {counters:?}");
    });
}

#[test]
fn region_does_not_wait_for_a_stripe_owner_that_stalls() {
    run_scripts(&[3, 18], &build_delta_settings(), |script| {
        let (connected, isolated) = (Vec::from_iter(0..3), Vec::from_iter(3..21));
        script.cut(&connected, &isolated);
        write_backlog(script, &[0; 4]);
        script.heal(&connected, &isolated);
        let end = script.cluster.get_time() + 10 * SECOND;
        script.cluster.network.stall_links(&list_links(&[2], &[4]), end);
        let count_bytes = |script: &Script| script.get_status(10).counters.state_delta_bytes;
        script.wait_until(|script| count_bytes(script) > 0);
        let duration = script.wait_until(|script| script.get_status(10).counters.state_deltas > 0);
        assert!(duration < 800 * MILLISECOND, "the last chunks took {duration} us of virtual time");
        script.wait_for_keys();
    });
}

#[test]
fn deltas_from_regions_that_were_all_cut_off_run_concurrently() {
    run_scripts(&[3; 5], &build_delta_settings(), |script| {
        let splits = [3, 6, 9, 12].map(|end| (Vec::from_iter(0..end), Vec::from_iter(end..15)));
        splits.iter().for_each(|(left, right)| script.cut(left, right));
        write_backlog(script, &[0, 3, 6, 9, 12]);
        splits.iter().for_each(|(left, right)| script.heal(left, right));
        // Gossip is due within 200 ms. It, the request, the offer, and the chunks with their request take up to 130 ms each.
        let duration = script.wait_for_keys();
        assert!(duration < SECOND, "convergence took {duration} us of virtual time");
    });
}

#[test]
fn small_backlog_is_replayed_although_its_region_restarted_during_the_partition() {
    run_scripts(&[9, 3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        let (connected, isolated) = (Vec::from_iter(0..9), Vec::from_iter(9..12));
        script.cut(&connected, &isolated);
        let update = script.submit_scores(0, 10);
        script.wait_for_acknowledgement(update);
        for _ in 0..2 {
            script.run_for(5 * SECOND);
            connected.iter().for_each(|&node| script.restart_node(node));
        }
        script.run_for(8 * SECOND);
        script.heal(&connected, &isolated);
        script.wait_for_keys();
        script.run_for(5 * SECOND);
        assert!(isolated.iter().all(|&node| script.get_status(node).counters.state_deltas == 0));
    });
}

#[test]
fn restarted_source_sends_only_the_keys_that_changed() {
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 500, ..build_delta_settings() }, |script| {
        let measure_delta_bytes = |script: &mut Script, restart_count: usize| {
            let bytes_before = script.get_status(3).counters.state_delta_bytes;
            script.cut(&[0, 1, 2], &[3, 4, 5]);
            write_backlog(script, &[0]);
            for _ in 0..restart_count {
                (0..3).for_each(|node| script.restart_node(node));
                script.run_for(5 * SECOND);
            }
            script.heal(&[0, 1, 2], &[3, 4, 5]);
            script.wait_for_keys();
            // A later batch puts these keys before the base of the next delta.
            script.run_for(3 * SECOND);
            let update = script.submit_scores(0, 1);
            script.wait_for_acknowledgement(update);
            script.run_for(SECOND);
            script.get_status(3).counters.state_delta_bytes - bytes_before
        };
        let [expected_bytes, byte_count] = [0, 2].map(|restart_count| measure_delta_bytes(script, restart_count));
        assert!((1..expected_bytes * 5 / 4).contains(&byte_count), "{byte_count} bytes, expected {expected_bytes}");
    });
}

#[test]
fn small_gap_is_fetched_again_soon_after_its_remote_supplier_fails() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        // Only the gossip of replica 0 shows the gap, and no fetch reaches it.
        script.cut(&[1, 2], &[3, 4, 5]);
        script.cluster.network.cut_links(&list_links(&[3, 4, 5], &[0]));
        let update = script.submit_scores(1, 1);
        script.wait_for_acknowledgement(update);
        script.run_for(500 * MILLISECOND);
        script.destroy_node(0);
        script.heal(&[1, 2], &[3, 4, 5]);
        let duration = script.wait_for_keys();
        assert!(duration < 1_300 * MILLISECOND, "the gap remained for {duration} us of virtual time");
    });
}

#[test]
fn waiting_session_fetches_a_batch_that_gossip_has_not_reported() {
    let mut settings = Settings::default();
    settings.replication.gossip_interval_ms = 60_000;
    run_scripts(&[3, 3], &settings, |script| {
        script.cut(&[0], &[3, 4, 5]);
        let update = script.submit_scores(0, 1);
        script.wait_for_acknowledgement(update);
        // The heartbeats of replica 0 end, so that no later batch shows the gap.
        script.run_for(700 * MILLISECOND);
        let update = script.submit_scores(0, 0);
        let token = script.wait_for_acknowledgement(update);
        script.heal(&[0], &[3, 4, 5]);
        let query = script.submit_query(4, token);
        let body = script.wait_for_response(query).body;
        assert!(matches!(body, ResponseBody::Queries(_)), "{body:?}");
    });
}

/// Leaves nodes 0 and 1 each with one batch of the second region that no other node of the first region has. The nodes
/// of the first region stay isolated, and those of the second are destroyed.
fn destroy_region_after_partial_delivery(script: &mut Script) {
    script.cut(&[0], &[1, 2, 5, 6]);
    script.cut(&[1], &[2, 3, 4]);
    script.cut(&[2], &[3, 4, 5, 6]);
    script.cut(&[3, 4], &[5, 6]);
    script.run_for(3 * SECOND);
    for origin in [3, 5] {
        let update = script.submit_scores(origin, 1);
        script.wait_for_acknowledgement(update);
    }
    script.wait_until(|script| [0, 1].map(|node| script.get_status(node).key_count) == [1, 1]);
    script.cluster.suspend_region_checks(1, true);
    (3..7).for_each(|node| script.destroy_node(node));
}

#[test]
fn survivors_reconcile_concurrent_checkpoints_of_a_destroyed_region() {
    run_scripts(&[3, 4], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        destroy_region_after_partial_delivery(script);
        script.run_for(3 * SECOND);
        (0..3).for_each(|node| script.restart_node(node));
        script.heal(&[0], &[1, 2]);
        script.heal(&[1], &[2]);
        script.wait_for_keys();
    });
}

#[test]
fn replica_stops_waiting_for_batches_that_their_last_supplier_has_lost() {
    let mut settings = Settings::default();
    settings.replication.cache_bytes_per_region = 0;
    run_scripts(&[3, 4], &settings, |script| {
        script.run_for(3 * SECOND);
        destroy_region_after_partial_delivery(script);
        script.restart_node(2);
        script.heal(&[0], &[2]);
        script.run_for(SECOND);
        (0..2).for_each(|node| script.restart_without_remote_log(node));
        script.heal(&[1], &[0, 2]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_serving && !status.is_repairing));
        assert_eq!(script.get_status(2).key_count, 0, "the batch was not lost");
    });
}

/// Makes node 5 miss a backlog that only `holders` have in its region, and then connects it to them alone. Returns whether it
/// had keys of the delta before half of it had arrived.
fn is_installed_early(script: &mut Script, holders: &[usize]) -> bool {
    const WRITERS: [usize; 3] = [0, 1, 2];
    const RECEIVER: usize = 5;
    let others = Vec::from_iter((3..=RECEIVER).filter(|node| !holders.contains(node)));
    script.cut(&others, &[&WRITERS, holders].concat());
    write_backlog(script, &[0, 0, 0, 1, 1, 1, 2, 2]);
    script.cluster.network.repair_bytes_per_second = Some(512 << 10);
    script.heal(&[RECEIVER], holders);
    script.wait_until(|script| script.get_status(RECEIVER).counters.state_delta_bytes > 0);
    let mut first_install_bytes = None;
    script.wait_until(|script| {
        if !script.cluster.get_replica(RECEIVER).unwrap().is_at_frontier() {
            first_install_bytes.get_or_insert(script.get_status(RECEIVER).counters.state_delta_bytes);
        }
        script.get_status(RECEIVER).counters.state_deltas > 0
    });
    let total_bytes = script.get_status(RECEIVER).counters.state_delta_bytes;
    script.heal(&others, &WRITERS);
    script.heal(&others[..others.len() - 1], holders);
    script.wait_for_keys();
    first_install_bytes.is_some_and(|byte_count| byte_count < total_bytes / 2)
}

#[test]
fn local_delta_is_installed_during_its_download_if_a_second_member_has_its_entries() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| assert!(is_installed_early(script, &[3, 4])));
}

/// The crash of that member would leave the receiver's tokens uncovered for as long as the other region is cut off.
#[test]
fn local_delta_of_the_only_member_with_its_entries_is_downloaded_first() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| assert!(!is_installed_early(script, &[3])));
}
