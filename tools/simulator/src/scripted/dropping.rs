//! `schema drop-group` and `schema drop-trigger` while members are missing.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation};
use latchdb_replica::Settings;

use super::backups::{apply_schema, list_event_keys};
use super::script::{Script, run_scripts};
use crate::cluster::StopKind;
use crate::time::SECOND;

const LAPS: &str = "[keyspaces.laps]\ntype = 'max'\nhome_region = 'r1'\n\
    triggers.fast = { at_least = 1, groups = ['payer'] }\n";

fn drop_trigger(script: &mut Script, trigger: &str, discard_events: bool) -> Result<(), ErrorCode> {
    let request = AdminRequest::DropTrigger { trigger: trigger.to_owned(), discard_events, is_dry_run: false };
    script.run_admin_request(0, request).map_err(|error| error.code)
}

#[test]
fn drop_waits_for_the_events_of_a_cut_off_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(script, LAPS);
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        assert_eq!(script.run_update(3, "laps:ada", Operation::Max(1)), None);
        assert_eq!(drop_trigger(script, "fast", false), Err(ErrorCode::Refused));
        script.heal(&[0, 1, 2], &[3, 4, 5]);
        script.wait_until(|script| drop_trigger(script, "fast", false) == Err(ErrorCode::Malformed));
        assert_eq!(list_event_keys(script, "fast", "payer").unwrap(), ["laps:ada"]);
        assert_eq!(script.run_update(0, "laps:ada", Operation::FeedAck { trigger: "fast", group: "payer" }), None);
        assert_eq!(drop_trigger(script, "fast", false), Ok(()));
    });
}

#[test]
fn drop_ends_an_activation_that_waits_for_a_dead_member() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(script, LAPS);
        script.cluster.stop_process(5, StopKind::Kill).unwrap();
        script.run_for(3 * SECOND);
        let schema = format!("{LAPS}triggers.mistyped = {{ at_least = 1, groups = ['payer'] }}");
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: Some(false) }).unwrap_err();
        assert_eq!(drop_trigger(script, "mistyped", true), Ok(()));
        assert!(script.cluster.get_replica(0).unwrap().get_schema().list_inactive_groups().is_empty());
        script.cluster.start_process(5, 0).unwrap();
        script.wait_until(|script| script.get_status(5).is_ready);
        let groups = script.get_status(5).feed_backlogs;
        assert!(groups.iter().all(|group| group.trigger == "fast") && groups.len() == 1, "{groups:?}");
    });
}

#[test]
fn keyspace_moves_after_the_drop_of_a_race_with_claims() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(script, &format!("{LAPS}triggers.race = {{ at_least = 1, first = 3, groups = ['payer'] }}"));
        assert_eq!(script.run_update(3, "laps:ada", Operation::Max(1)), None);
        assert_eq!(drop_trigger(script, "race", true), Ok(()));
        assert_eq!(script.run_update(3, "laps:bob", Operation::Max(1)), None);
        let (source, destination, schema) = ("laps".into(), "moved".into(), "keyspaces.moved.type = 'max'".into());
        let request = AdminRequest::MoveKeyspace { source, destination, schema };
        script.wait_until(|script| script.run_admin_request(0, request.clone()).is_ok());
        script.wait_until(|script| list_event_keys(script, "fast", "payer").is_some_and(|keys| keys.len() == 2));
        script.restart_node(1);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.run_for(SECOND);
        script.wait_for_keys();
    });
}
