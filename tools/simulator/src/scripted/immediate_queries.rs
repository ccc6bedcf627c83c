//! Queries that are answered between two turns.

use std::sync::Arc;

use latchdb_command::{Answer, Condition, Operation, Path, Query, QueryPacker, ResponseBody, SessionToken, Threshold};
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use crate::cluster::NodeIndex;
use crate::time::SECOND;

fn commit_score(script: &mut Script, node: NodeIndex, score: i64) -> Arc<SessionToken> {
    let id = script.submit_update(node, "best:a", Operation::Max(score));
    script.wait_for_acknowledgement(id)
}

fn answer_threshold(
    script: &mut Script,
    node: NodeIndex,
    score: i64,
    token: Option<&Arc<SessionToken>>,
) -> Option<(Answer, Arc<SessionToken>)> {
    let (mut packer, threshold) = (QueryPacker::default(), Threshold::AtLeast(score));
    packer.push(&Query::Condition(Condition::Threshold { key: b"best:a", path: Path::ROOT, threshold })).unwrap();
    // The clock of a replica ignores an earlier time.
    let response = script.cluster.get_replica_mut(node)?.answer_immediately(0, &packer.finish(), token.cloned())?;
    let ResponseBody::Queries(mut results) = response.body else { panic!("the request has failed as a whole") };
    Some((results.remove(0).unwrap(), response.token))
}

#[test]
fn immediate_answer_needs_the_batches_of_the_session_and_extends_its_token() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        let token = commit_score(script, 0, 7);
        assert_eq!(answer_threshold(script, 3, 7, None).unwrap().0, Answer::Pending);
        assert_eq!(answer_threshold(script, 3, 7, Some(&token)), None);

        script.heal(&[0, 1, 2], &[3, 4, 5]);
        script.wait_until(|script| answer_threshold(script, 3, 7, Some(&token)).is_some());
        let (answer, reply_token) = answer_threshold(script, 3, 7, Some(&token)).unwrap();
        assert!(answer == Answer::Yes && reply_token.covers(&token), "{answer:?} {reply_token:?}");
    });
}

#[test]
fn immediate_answer_is_withheld_while_a_queued_section_of_the_session_could_change_it() {
    run_scripts(&[3], &Settings::default(), |script| {
        commit_score(script, 0, 5);
        script.run_for(SECOND);
        script.cluster.pause_bulk_joins(1, true);
        let token = commit_score(script, 0, 7);
        script.run_for(SECOND / 5);
        assert_eq!(answer_threshold(script, 1, 7, Some(&token)), None);
        let (answer, reply_token) = answer_threshold(script, 1, 5, Some(&token)).unwrap();
        assert_eq!(answer, Answer::Yes);
        assert_eq!(answer_threshold(script, 1, 7, Some(&reply_token)), None);
    });
}

#[test]
fn restarted_replica_gives_no_immediate_answer_until_it_has_caught_up() {
    run_scripts(&[3], &Settings::default(), |script| {
        commit_score(script, 0, 7);
        script.restart_node(1);
        assert_eq!(answer_threshold(script, 1, 7, None), None);
        script.wait_until(|script| answer_threshold(script, 1, 7, None).is_some_and(|reply| reply.0 == Answer::Yes));
    });
}
