//! Session tokens with positions that no replica has reached.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation, ReplicaId, ResponseBody, SessionToken, StreamId};
use latchdb_replica::Settings;

use super::race_order::submit_updates;
use super::script::{Script, run_scripts};
use crate::time::{MILLISECOND, SECOND};

const SCHEMA: &str =
    "keyspaces.laps = { type = 'max', triggers.laps = { at_least = 1, first = 9, groups = ['payer'] } }";

/// Sends a finisher whose token names `stream`, and one without a token, in one request.
fn check_shared_request(script: &mut Script, stream: StreamId) {
    script.run_for(4 * SECOND);
    let update = script.submit_scores(0, 1);
    let token = script.wait_for_acknowledgement(update);
    let token = Arc::new(SessionToken { issuer: 0, frontier: [(stream, 1)].into_iter().collect(), ..*token });
    let (key, finish) = (format!("laps:{}", stream.0), Operation::Max(1));
    let id = submit_updates(script, 0, &[("laps:eve", finish, Some(&token)), (&key, finish, None)]);
    let duration = script.wait_until(|script| script.has_reply(id));
    let ResponseBody::Updates { failures } = script.wait_for_response(id).body else { panic!("the request failed") };
    assert_eq!(Vec::from_iter(failures.iter().map(|(index, error)| (*index, error.code))), [(0, ErrorCode::Refused)]);
    assert!(duration < 600 * MILLISECOND, "the request with {stream:?} took {duration} us");
}

#[test]
fn invented_stream_of_a_silent_or_removed_member_delays_a_shared_request_only_briefly() {
    run_scripts(&[4], &Settings::default(), |script| {
        script.run_admin_request(0, AdminRequest::ApplySchema { schema: SCHEMA.to_owned(), backfill: None }).unwrap();
        script.destroy_node(3);
        check_shared_request(script, StreamId::new(ReplicaId(3), 1001));
        let removal = AdminRequest::RemoveReplica { name: "n3".to_owned() };
        script.wait_until(|script| script.run_admin_request(0, removal.clone()).is_ok());
        check_shared_request(script, StreamId::new(ReplicaId(3), 1002));
    });
}
