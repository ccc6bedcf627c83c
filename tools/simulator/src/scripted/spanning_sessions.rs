//! Sessions, acknowledgements and forwarded updates of keyspaces with `survives = "region"`, while site 0 is cut off.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{
    Answer, Condition, ErrorCode, Operation, Path, Query, QueryPacker, Request, ResponseBody, SessionToken, Threshold,
};
use latchdb_replica::Settings;

use super::script::Script;
use crate::cluster::NodeIndex;
use crate::scenario::define_members;
use crate::spanning_scenario::define_spanning_member;
use crate::time::{MILLISECOND, SECOND};

const SCHEMA: &str = r#"
    keyspaces.best = { type = "max" }
    keyspaces.rounds = { type = "slots(1)", survives = "region" }
    keyspaces.wins = { type = "max", survives = "region", triggers.prize = { at_least = 1, groups = ["payer"] } }
"#;
const FAILED_SITE: [NodeIndex; 4] = [0, 1, 2, 9];
const SURVIVORS: [NodeIndex; 8] = [3, 4, 5, 6, 7, 8, 10, 11];
const READER: NodeIndex = 3;

fn start_cluster() -> Script {
    let mut members = define_members(&[3; 3]);
    members.extend((0..3).map(|site| define_spanning_member(9 + site, &format!("r{site}"))));
    let mut settings = Settings::default();
    settings.replication.broadcast_tick_us = Some(40 * MILLISECOND);
    let mut script = Script::new(0, members, SCHEMA.to_owned(), &settings);
    script.start_processes();
    script
}

fn write_key(script: &mut Script, node: NodeIndex, key: &str) -> Arc<SessionToken> {
    let id = script.submit_update(node, key, Operation::Max(1));
    script.wait_for_acknowledgement(id)
}

/// Requires that each of `keys` is written, unless the request fails. Returns the token of the reply.
fn read_keys(script: &mut Script, keys: &[&str], token: &Arc<SessionToken>) -> Result<Arc<SessionToken>, ErrorCode> {
    let mut packer = QueryPacker::default();
    for key in keys {
        let condition =
            Condition::Threshold { key: key.as_bytes(), path: Path::ROOT, threshold: Threshold::AtLeast(1) };
        packer.push(&Query::Condition(condition)).unwrap();
    }
    let request = Request::Queries { queries: packer.finish(), after: Some(token.clone()), wait_ms: 0 };
    let id = script.cluster.submit_request(READER, request);
    let response = script.wait_for_response(id);
    match response.body {
        ResponseBody::Failed(error) => Err(error.code),
        ResponseBody::Queries(results) if results.iter().all(|result| *result == Ok(Answer::Yes)) => Ok(response.token),
        body => panic!("the session reads {body:?} for {keys:?}"),
    }
}

#[test]
fn session_of_a_failed_site_reads_spanning_keyspaces_and_keeps_its_other_positions() {
    let script = &mut start_cluster();
    let mut token = write_key(script, 0, "wins:ada");
    script.cut(&FAILED_SITE, &SURVIVORS);
    Arc::make_mut(&mut token).join(&write_key(script, 0, "best:ada"));

    let token = read_keys(script, &["wins:ada"], &token).unwrap();
    for keys in [&["best:ada"][..], &["wins:ada", "best:ada"], &[]] {
        assert_eq!(read_keys(script, keys, &token), Err(ErrorCode::Lagging), "{keys:?}");
    }
    script.heal(&FAILED_SITE, &SURVIVORS);
    script.run_for(3 * SECOND);
    read_keys(script, &["wins:ada", "best:ada"], &token).unwrap();
}

#[test]
fn session_waits_for_its_spanning_positions() {
    let script = &mut start_cluster();
    script.cut(&[READER], &Vec::from_iter((0..12).filter(|&node| node != READER)));
    let token = write_key(script, 0, "wins:ada");
    assert_eq!(read_keys(script, &["wins:ada"], &token), Err(ErrorCode::Lagging));
}

#[test]
fn keyspace_with_an_unfinished_seal_requires_the_whole_token() {
    let script = &mut start_cluster();
    write_key(script, READER, "wins:ada");
    let version = script.get_status(READER).catalog_version;
    script.cluster.submit_admin_request(READER, AdminRequest::SealKeyspace { keyspace: "wins".to_owned() });
    script.wait_until(|script| script.get_status(READER).catalog_version > version);
    script.cut(&FAILED_SITE, &SURVIVORS);
    let token = write_key(script, 0, "best:ada");
    assert_eq!(read_keys(script, &["wins:ada"], &token), Err(ErrorCode::Lagging));
}

#[test]
fn acknowledgement_of_an_event_survives_its_site() {
    let script = &mut start_cluster();
    let acknowledgement = Operation::FeedAck { trigger: "prize", group: "payer" };
    for key in ["wins:ada", "wins:bob"] {
        write_key(script, 0, key);
    }
    assert_eq!(script.run_update(0, "wins:ada", acknowledgement), None);
    script.cut(&FAILED_SITE, &SURVIVORS);
    script.run_for(3 * SECOND);
    assert_eq!(script.run_update(0, "wins:bob", acknowledgement), Some(ErrorCode::Refused));
    assert_eq!(script.get_status(READER).feed_backlogs[0].event_count, 1);
}

#[test]
fn updates_are_forwarded_within_the_site_until_its_spanning_member_fails() {
    let script = &mut start_cluster();
    // A request to another site would be lost.
    script.cut(&[0], &[10, 11]);
    let ids = Vec::from_iter((0..8).map(|index| script.submit_update(0, &format!("wins:{index}"), Operation::Max(1))));
    ids.into_iter().for_each(|id| drop(script.wait_for_acknowledgement(id)));
    script.heal(&[0], &[10, 11]);
    script.run_for(2 * SECOND);

    script.cut(&[9], &Vec::from_iter((0..12).filter(|&node| node != 9)));
    let cut_at = script.cluster.get_time();
    assert_eq!(script.run_update(0, "wins:ada", Operation::Max(1)), Some(ErrorCode::Unknown));
    assert_eq!(script.run_update(0, "wins:ada", Operation::Max(1)), None);
    let delay = script.cluster.get_time() - cut_at;
    assert!(delay < 2 * SECOND, "the failover took {delay} us");
}
