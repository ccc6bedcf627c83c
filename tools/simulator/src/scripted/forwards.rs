//! A second copy of a forwarded update arrives after a restart. It must not contradict the outcome of the first.

use std::cell::Cell;

use bytes::Bytes;
use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, Condition, ErrorCode, Operation, Path, Query, ResponseBody, Threshold};
use latchdb_replica::{RequestId, Settings, describe_message};

use super::script::{Script, TIMEOUT, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, wipe_disk};
use crate::cluster::{NodeIndex, list_links};
use crate::time::{MILLISECOND, SECOND};

const SENDER: NodeIndex = 0;
const HOME_REGION: [NodeIndex; 3] = [3, 4, 5];

fn add_home_keyspace(script: &mut Script) {
    let schema = "keyspaces.wins = { type = 'max', sealable = true, home_region = 'r1' }".to_owned();
    script.run_admin_request(SENDER, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
    script.run_for(2 * SECOND);
}

/// Submits an update of `key` at `sender`, and returns its request, its target and the message once that has arrived.
fn forward_update(script: &mut Script, sender: NodeIndex, key: &str) -> (RequestId, NodeIndex, Bytes) {
    HOME_REGION.into_iter().for_each(|node| script.cluster.get_node_mut(node).recent_messages.clear());
    let (id, deadline) = (script.submit_update(sender, key, Operation::Max(1)), script.cluster.get_time() + TIMEOUT);
    loop {
        assert!(script.cluster.get_time() < deadline, "the update of {key} was not forwarded within {TIMEOUT} us");
        script.run_for(MILLISECOND / 10);
        for node in HOME_REGION {
            let mut messages = script.cluster.get_node(node).recent_messages.iter().map(|(_, message)| message);
            if let Some(message) = messages.find(|message| describe_message(message).contains("ForwardedRequest {")) {
                return (id, node, message.clone());
            }
        }
    }
}

fn deliver_copy(script: &mut Script, target: NodeIndex, message: Bytes) {
    script.cluster.get_node_mut(target).recent_messages = [(SENDER, message)].into();
    script.cluster.replay_messages(target, 0);
}

fn wait_for_error_code(script: &mut Script, id: RequestId) -> ErrorCode {
    match script.wait_for_response(id).body {
        ResponseBody::Updates { failures } => failures.first().expect("the update was acknowledged").1.code,
        ResponseBody::Failed(error) => error.code,
        body => panic!("an update got {body:?}"),
    }
}

fn has_key(script: &mut Script, node: NodeIndex, key: &str) -> bool {
    let condition = Condition::Threshold { key: key.as_bytes(), path: Path::ROOT, threshold: Threshold::AtLeast(1) };
    script.run_query(node, &Query::Condition(condition)) == Ok(Answer::Yes)
}

/// A link that moves from TCP to QUIC reorders its messages.
#[test]
fn overtaken_forward_is_acknowledged() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        add_home_keyspace(script);
        let conditions = &mut script.cluster.network.conditions;
        (conditions.reorder_percent, conditions.max_reorder_delay) = (50, 20 * MILLISECOND);
        let ids = Vec::from_iter((0..30).map(|index| {
            script.run_for(MILLISECOND);
            script.submit_update(SENDER, &format!("wins:{index}"), Operation::Max(1))
        }));
        ids.into_iter().for_each(|id| drop(script.wait_for_acknowledgement(id)));
    });
}

#[test]
fn restarted_target_does_not_refuse_a_forward_that_it_has_committed() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        add_home_keyspace(script);
        let (id, target, message) = forward_update(script, SENDER, "wins:ada");
        let reply_links = list_links(&[target], &[SENDER]);
        script.cluster.network.cut_links(&reply_links);
        script.wait_until(|script| has_key(script, target, "wins:ada"));
        script.run_for(300 * MILLISECOND);
        script.restart_node(target);
        script.cluster.network.restore_links(&reply_links);
        deliver_copy(script, target, message);

        assert_eq!(wait_for_error_code(script, id), ErrorCode::Unknown);
    });
}

#[test]
fn refused_forward_takes_no_effect_after_its_sender_has_restarted() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        add_home_keyspace(script);
        let pairs = [([3], [4]), ([3], [5]), ([4], [5])];
        pairs.iter().for_each(|(left, right)| script.cut(left, right));
        script.run_for(3 * SECOND);
        let (id, target, message) = forward_update(script, SENDER, "wins:ada");
        assert_eq!(wait_for_error_code(script, id), ErrorCode::Refused);
        pairs.iter().for_each(|(left, right)| script.heal(left, right));
        script.restart_node(SENDER);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.wait_until(|script| forward_update(script, SENDER, "wins:bob").1 == target);
        script.wait_until(|script| has_key(script, target, "wins:bob"));
        deliver_copy(script, target, message);

        script.run_for(3 * SECOND);
        assert!(!has_key(script, target, "wins:ada"));
    });
}

/// The sequence of seed 40160519 in `journal/bugs/lost_forward_is_acknowledged.md`.
#[test]
fn forward_is_not_acknowledged_once_a_lossy_close_has_replaced_its_batch() {
    let early_close_count = Cell::new(0);
    // The stream closes before the forward expires only if the forced ballots do not compete.
    for start_interval in [0, 30, 100, 250].map(|interval_ms| interval_ms * MILLISECOND) {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            // The target of this node sends it no frame.
            let sender = 1;
            add_home_keyspace(script);
            // The heartbeats end, so that the update is the only lost batch.
            let mut batch_count = 0;
            while std::mem::replace(&mut batch_count, script.cluster.logged_batch_count) != batch_count {
                script.run_for(3 * SECOND);
            }
            let (id, target, _) = forward_update(script, sender, "wins:ada");
            // Only the reply leaves the home region before its disks are lost.
            let mut links = list_links(&HOME_REGION, &[0, 1, 2]);
            links.retain(|&link| link != (target, sender));
            script.cluster.network.cut_links(&links);
            let deadline = script.cluster.get_time() + TIMEOUT;
            let key_count = script.get_status(target).key_count;
            while script.get_status(target).key_count == key_count {
                assert!(
                    script.cluster.get_time() < deadline,
                    "n{target} has not committed the update within {TIMEOUT} us"
                );
                script.run_for(5);
            }
            stop_nodes(script, &HOME_REGION);
            script.run_for(150 * MILLISECOND);
            let mut messages = script.cluster.get_node(sender).recent_messages.iter();
            assert!(
                messages.any(|(_, message)| describe_message(message).contains("ForwardReply")),
                "no reply arrived"
            );
            assert!(!script.has_reply(id), "the batch has arrived");
            script.cluster.network.restore_links(&links);
            script.cluster.suspend_region_checks(1, true);
            let first_mirror = HOME_REGION[(target + 1) % 3];
            [target, first_mirror].into_iter().for_each(|node| wipe_disk(script, node));
            for node in HOME_REGION {
                start_nodes(script, &[node]);
                script.run_for(start_interval);
            }

            assert_eq!(wait_for_error_code(script, id), ErrorCode::Unknown);
            let table = script.cluster.get_replica(sender).unwrap().get_replicator().get_table();
            let origins = table.list_lossy_closes().map(|close| usize::from(close.descriptor.stream.get_origin().0));
            early_close_count.update(|count| count + origins.filter(|&origin| origin == target).count());
            assert!(!has_key(script, sender, "wins:ada"));
        });
    }
    assert!(early_close_count.get() > 0, "every forward has expired before its stream was closed");
}
