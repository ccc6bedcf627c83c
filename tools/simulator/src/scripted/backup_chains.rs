//! Backups that have only what an earlier one lacks.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ClusterId, Operation};
use latchdb_replica::{Replica, Settings};

use super::backups::{apply_schema, restore_backup};
use super::loss_recovery::{accept_loss, declare_destroyed, destroy_second_region};
use super::script::{Script, run_scripts};
use crate::backup::Backup;
use crate::backup_chain::{Chain, FIRST_CHAIN_SEED};
use crate::cluster::{NodeIndex, Reply};
use crate::runner::{CampaignOptions, run_campaign};
use crate::time::SECOND;
use crate::workload::rule::FIRST_RANKED_SEED;

/// Adds a backup from `node` to `base`, or starts a chain. Also returns the size of that backup.
fn extend_chain(script: &mut Script, node: NodeIndex, base: Option<&Chain>) -> (Chain, usize) {
    let position = Chain::get_position(base);
    let result = Backup::download_chunks(script.cluster.get_time(), (true, Some(position)), |request| {
        let id = script.cluster.submit_admin_request(node, request);
        let Reply::Admin(result) = script.wait_for_reply(id) else { panic!("request {id} got no admin reply") };
        Ok(result)
    });
    let backup = result.unwrap().unwrap();
    let added_bytes = backup.chunks[1..].iter().map(|chunk| chunk.0.len()).sum();
    (Chain::join_backup(base, backup), added_bytes)
}

fn commit_scores(script: &mut Script, node: NodeIndex, key_count: usize) {
    let id = script.submit_scores(node, key_count);
    script.wait_for_acknowledgement(id);
    script.run_for(2 * SECOND);
}

fn assert_equal_restore(script: &mut Script, chain: &Chain) {
    let expected = script.cluster.get_replica_mut(0).map(Replica::compute_digest);
    restore_backup(script, &chain.backup, ClusterId(2));
    assert_eq!(script.cluster.get_replica_mut(0).map(Replica::compute_digest), expected);
}

#[test]
fn chain_continues_at_another_replica_after_restarts_evictions_and_a_retirement() {
    let settings = Settings { eviction_threshold_bytes: Some(0), checkpoint_interval_ms: 500, ..Settings::default() };
    run_scripts(&[3, 3], &settings, |script| {
        apply_schema(
            script,
            "keyspaces.old = { type = 'tally', home_region = 'r0', triggers.won = { at_least = 9, first = 2, groups = ['g'] } }\nkeyspaces.wins.type = 'tally'",
        );
        let add_win = |script: &mut Script, key, event_id: &str| {
            assert_eq!(script.run_update(0, key, Operation::Tally { event_id: event_id.as_bytes(), amount: 5 }), None)
        };
        [("old:ada", "1"), ("old:ada", "2"), ("wins:ada", "1")]
            .into_iter()
            .for_each(|(key, id)| add_win(script, key, id));
        commit_scores(script, 0, 5000);
        let (mut chain, full_bytes) = extend_chain(script, 0, None);
        assert_eq!(script.run_update(0, "old:ada", Operation::FeedAck { trigger: "won", group: "g" }), None);
        let retirement = AdminRequest::RetireKeyspace { keyspace: "old".to_owned(), discard_events: true };
        script.run_admin_request(0, retirement).unwrap();
        for node in [4, 0, 1] {
            add_win(script, "wins:ada", &format!("match-{node}"));
            commit_scores(script, 3, 10);
            script.restart_node(node);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.run_for(2 * SECOND);
            let added_bytes;
            (chain, added_bytes) = extend_chain(script, node, Some(&chain));
            assert!(chain.link.is_incremental && added_bytes < full_bytes / 10, "{added_bytes} of {full_bytes} bytes");
        }
        assert_equal_restore(script, &chain);
    });
}

#[test]
fn chain_restarts_once_the_cluster_has_lost_an_update_of_its_last_backup() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        commit_scores(script, 0, 10);
        let (survivors, lost_nodes) = ([0, 1, 2], [3, 4, 5]);
        let (first, _) = extend_chain(script, 3, None);
        script.cut(&survivors, &lost_nodes);
        commit_scores(script, 3, 10);
        let (second, _) = extend_chain(script, 3, Some(&first));
        assert!(second.link.is_incremental);
        destroy_second_region(script);
        declare_destroyed(script, &lost_nodes, 0);
        accept_loss(script, 0);
        script.run_for(5 * SECOND);
        let (third, _) = extend_chain(script, 0, Some(&second));
        assert_equal_restore(script, &third);
    });
}

#[test]
fn chains_of_random_schedules_have_the_state_of_a_replica() {
    for first_seed in [FIRST_CHAIN_SEED, FIRST_RANKED_SEED + FIRST_CHAIN_SEED] {
        let options = CampaignOptions {
            is_timed_only: false,
            is_double_loss_only: false,
            round_name: None,
            max_replica_count: Some(7),
            seeds: first_seed..first_seed + 15,
            thread_count: 2,
            max_failure_count: 5,
            time_limit: None,
        };
        let summary = run_campaign(&options, |_, _| {});
        assert_eq!(summary.failures, []);
        for name in ["operator.incremental_backup", "check.backup_chain"] {
            assert!(summary.coverage.get_count(name) > 0, "no schedule reached {name}");
        }
    }
}
