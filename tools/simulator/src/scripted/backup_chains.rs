//! Backups that have only what an earlier one lacks.

use latchdb_command::admin::{AdminRequest, Binary};
use latchdb_command::{ClusterId, Operation};
use latchdb_replica::{BackupLink, Replica, Settings};

use super::backups::{apply_schema, restore_backup};
use super::loss_recovery::{accept_loss, declare_destroyed, destroy_second_region};
use super::script::{Script, run_scripts};
use crate::backup::Backup;
use crate::cluster::{NodeIndex, Reply};
use crate::time::SECOND;

struct Chain {
    /// It has the chunks of the whole chain.
    backup: Backup,
    link: BackupLink,
    /// The chunks of `backup` that precede those of undecided batches.
    applied_chunk_count: usize,
    /// The size of the last backup.
    added_bytes: usize,
}

/// Adds a backup from `node` to `base`, or starts a chain.
fn extend_chain(script: &mut Script, node: NodeIndex, base: Option<&Chain>) -> Chain {
    let position = Binary(base.map(|base| base.link.position.clone()).unwrap_or_default());
    let result = Backup::download_chunks(script.cluster.get_time(), (true, Some(position)), |request| {
        let id = script.cluster.submit_admin_request(node, request);
        let Reply::Admin(result) = script.wait_for_reply(id) else { panic!("request {id} got no admin reply") };
        Ok(result)
    });
    let mut backup = result.unwrap().unwrap();
    let link = BackupLink::decode_chunk(&backup.chunks.remove(0).0).unwrap();
    let (store, added_bytes) =
        (backup.header.create_store().unwrap(), backup.chunks.iter().map(|chunk| chunk.0.len()).sum());
    let base_chunks =
        base.filter(|_| link.is_incremental).map_or(&[][..], |base| &base.backup.chunks[..base.applied_chunk_count]);
    let base_chunks = base_chunks.iter().flat_map(|chunk| store.remove_superseded_records(&chunk.0).unwrap());
    backup.chunks.splice(0..0, base_chunks.map(|chunk| Binary(chunk.into())));
    let applied_chunk_count = backup.chunks.iter().position(|chunk| chunk.0.is_empty()).unwrap();
    backup.chunks.remove(applied_chunk_count);
    Chain { backup, link, applied_chunk_count, added_bytes }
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
        let mut chain = extend_chain(script, 0, None);
        let full_bytes = chain.added_bytes;
        assert_eq!(script.run_update(0, "old:ada", Operation::FeedAck { trigger: "won", group: "g" }), None);
        let retirement = AdminRequest::RetireKeyspace { keyspace: "old".to_owned(), discard_events: true };
        script.run_admin_request(0, retirement).unwrap();
        for node in [4, 0, 1] {
            add_win(script, "wins:ada", &format!("match-{node}"));
            commit_scores(script, 3, 10);
            script.restart_node(node);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.run_for(2 * SECOND);
            chain = extend_chain(script, node, Some(&chain));
            assert!(
                chain.link.is_incremental && chain.added_bytes < full_bytes / 10,
                "{} of {full_bytes} bytes",
                chain.added_bytes
            );
        }
        assert_equal_restore(script, &chain);
    });
}

#[test]
fn chain_restarts_once_the_cluster_has_lost_an_update_of_its_last_backup() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        commit_scores(script, 0, 10);
        let (survivors, lost_nodes) = ([0, 1, 2], [3, 4, 5]);
        let first = extend_chain(script, 3, None);
        script.cut(&survivors, &lost_nodes);
        commit_scores(script, 3, 10);
        let second = extend_chain(script, 3, Some(&first));
        assert!(second.link.is_incremental);
        destroy_second_region(script);
        declare_destroyed(script, &lost_nodes, 0);
        accept_loss(script, 0);
        script.run_for(5 * SECOND);
        let third = extend_chain(script, 0, Some(&second));
        assert_equal_restore(script, &third);
    });
}
