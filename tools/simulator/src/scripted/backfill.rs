//! Groups that are added without backfill.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, Query, QueryPacker, Request, ResponseBody};
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use crate::time::{MILLISECOND, SECOND};

fn build_request(group: &str) -> AdminRequest {
    let schema = format!("[keyspaces.best]\ntype = 'max'\ntriggers.scored = {{ at_least = 1, groups = ['{group}'] }}");
    AdminRequest::ApplySchema { schema, backfill: Some(false) }
}

fn count_events(script: &mut Script, group: &str) -> usize {
    let mut packer = QueryPacker::default();
    let query = Query::Feed { trigger: "scored", group, shard_index: 0, shard_count: 1, cursor: b"", count: 100 };
    packer.push(&query).unwrap();
    let id = script.cluster.submit_request(0, Request::Queries { queries: packer.finish(), after: None, wait_ms: 0 });
    match &script.wait_for_response(id).body {
        ResponseBody::Queries(results) if let [Ok(Answer::Feed { events, .. })] = &results[..] => events.len(),
        body => panic!("group {group} got {body:?}"),
    }
}

#[test]
fn concurrent_schema_change_does_not_activate_a_group_before_its_old_events_are_acknowledged() {
    run_scripts(&[3], &Settings::default(), |script| {
        let update = script.submit_scores(0, 5_000);
        script.wait_for_acknowledgement(update);
        for delay_ms in (0..400).step_by(20) {
            let groups = ["first", "second"].map(|name| format!("{name}{delay_ms}"));
            script.cluster.submit_admin_request(0, build_request(&groups[0]));
            script.run_for(delay_ms * MILLISECOND);
            script.wait_until(|script| script.run_admin_request(1, build_request(&groups[1])).is_ok());
            script.run_for(4 * SECOND);
            script.wait_until(|script| script.run_admin_request(0, build_request(&groups[0])).is_ok());
            assert_eq!(groups.each_ref().map(|group| count_events(script, group)), [0, 0], "delay_ms {delay_ms}");
        }
    });
}
