//! Catalog changes that the spanning region decides while the site of the first member is cut off.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation, Path, Query, ResponseBody, Update, UpdatePacker, UpdateTokens};
use latchdb_replica::{Settings, encode_initial_catalog};

use super::script::{Script, TIMEOUT};
use crate::cluster::{NodeIndex, Reply};
use crate::load::build_site_delays;
use crate::scenario::{define_member, define_members};
use crate::spanning_scenario::define_spanning_member;
use crate::time::{MILLISECOND, SECOND};

const DARK_NODE: NodeIndex = 0;
const SURVIVING_NODE: NodeIndex = 3;
const SPANNING_NODES: [NodeIndex; 3] = [9, 10, 11];
const SCHEMA: &str = "[keyspaces.best]\ntype = 'max'\n";
const RACE: &str = "triggers.podium = { at_least = 1, first = 3, groups = ['payer'] }";
const MAX: Operation<'_> = Operation::Max(1);

fn start_cluster() -> Script {
    let mut members = define_members(&[3; 3]);
    members.extend((0..3).map(|site| define_spanning_member(SPANNING_NODES[site], &format!("r{site}"))));
    let mut script = Script::new(0, members, SCHEMA.to_owned(), &Settings::default());
    // As after a restore, the spanning members must move the catalog themselves.
    (0..=SPANNING_NODES[2])
        .for_each(|node| script.cluster.get_node_mut(node).join_catalog = encode_initial_catalog(&[]));
    script.start_processes();
    script.run_for(2 * SECOND);
    script
}

fn start_outage() -> Script {
    let mut script = start_cluster();
    let [victims, survivors] = script.cluster.split_by_site(|site| site == 0);
    script.cut(&victims, &survivors);
    script.run_for(2 * SECOND);
    script
}

fn build_addition(definitions: &str) -> AdminRequest {
    AdminRequest::ApplySchema { schema: format!("{SCHEMA}{definitions}"), backfill: Some(true) }
}

#[test]
fn version_is_decided_only_after_the_stream_of_a_cut_spanning_member_is_closed() {
    let script = &mut start_cluster();
    let [node, _, cut_node] = SPANNING_NODES;
    let stream = script.cluster.get_replica(cut_node).unwrap().get_replicator().get_own_stream().unwrap();
    let version = script.get_status(node).catalog_version;
    let [victims, survivors] = script.cluster.split_by_site(|site| site == 2);
    script.cut(&victims, &survivors);
    script.cluster.submit_admin_request(node, build_addition("[keyspaces.added]\ntype = 'max'"));
    script.wait_until(|script| script.get_status(node).catalog_version > version);
    assert!(script.cluster.get_replica(node).unwrap().get_replicator().get_table().is_closed(stream));
}

#[test]
fn concurrent_additions_both_take_effect_and_reach_the_site_after_the_heal() {
    let script = &mut start_outage();
    let ids = [(1, "left"), (2, "right")].map(|(site, name)| {
        let request = build_addition(&format!("[keyspaces.{name}]\ntype = 'max'"));
        script.cluster.submit_admin_request(SPANNING_NODES[site], request)
    });
    for id in ids {
        let reply = script.wait_for_reply(id);
        assert!(
            matches!(reply, Reply::Admin(Ok(_))),
            "{reply:?} at version {}",
            script.get_status(SURVIVING_NODE).catalog_version
        );
    }
    let [victims, survivors] = script.cluster.split_by_site(|site| site == 0);
    script.heal(&victims, &survivors);
    for key in ["left:ada", "right:ada"] {
        script.wait_until(|script| script.run_update(DARK_NODE, key, MAX).is_none());
    }
}

#[test]
fn unknown_keyspace_is_rejected_only_after_a_spanning_member_confirms_the_schema() {
    let script = &mut start_outage();
    script.run_admin_request(SURVIVING_NODE, build_addition("[keyspaces.added]\ntype = 'max'")).unwrap();
    assert_eq!(script.run_update(DARK_NODE, "added:ada", MAX), Some(ErrorCode::Lagging));
    assert_eq!(script.run_update(SURVIVING_NODE, "added:ada", MAX), None);
    assert_eq!(script.run_update(SURVIVING_NODE, "unknown:ada", MAX), Some(ErrorCode::Malformed));
}

/// Cuts off the third site. With these round trips, the others decide a change before its leases of them have ended.
fn cut_distant_site() -> Script {
    let mut script = start_cluster();
    script.cluster.network.region_delays = build_site_delays();
    script.run_for(5 * SECOND);
    let [victims, survivors] = script.cluster.split_by_site(|site| site == 2);
    script.cut(&victims, &survivors);
    script
}

/// Adds the keyspace `added`, and returns as soon as `SURVIVING_NODE` has it.
fn decide_addition(script: &mut Script) {
    submit_and_run_until(script, &build_addition("[keyspaces.added]\ntype = 'max'"), |script| {
        script.cluster.get_replica(SURVIVING_NODE).unwrap().get_schema().find_keyspace(b"added").is_some()
    });
}

/// Returns the error code of an update or of a query of the keyspace `added`.
fn use_added_keyspace(script: &mut Script, node: NodeIndex, is_update: bool) -> Option<ErrorCode> {
    match is_update {
        true => script.run_update(node, "added:ada", MAX),
        false => script
            .run_query(node, &Query::Progress { key: b"added:ada", path: Path::ROOT })
            .err()
            .map(|error| error.code),
    }
}

#[test]
fn site_that_has_just_been_cut_off_does_not_reject_a_new_keyspace() {
    for (node, is_update) in [6, SPANNING_NODES[2]].into_iter().flat_map(|node| [(node, false), (node, true)]) {
        let script = &mut cut_distant_site();
        decide_addition(script);
        let code = use_added_keyspace(script, node, is_update);
        assert!(code.is_some_and(|code| code.is_transient()), "{code:?} at node {node}, is_update {is_update}");
    }
}

#[test]
fn spanning_member_that_resumes_does_not_reject_a_keyspace_from_its_pause() {
    for (duration, is_update) in
        [950 * MILLISECOND, 3 * SECOND].into_iter().flat_map(|time| [(time, false), (time, true)])
    {
        let script = &mut cut_distant_site();
        script.cluster.pause_process(SPANNING_NODES[2], duration);
        decide_addition(script);
        let code = use_added_keyspace(script, SPANNING_NODES[2], is_update);
        assert!(code.is_some_and(|code| code.is_transient()), "{code:?} after {duration} us, is_update {is_update}");
    }
}

#[test]
fn retirement_waits_for_the_cut_site_and_blocks_no_addition() {
    let script = &mut start_outage();
    let retirement = AdminRequest::RetireKeyspace { keyspace: "best".to_owned(), discard_events: true };
    assert_eq!(script.run_admin_request(SURVIVING_NODE, retirement).unwrap_err().code, ErrorCode::Unknown);
    assert_eq!(script.run_update(SURVIVING_NODE, "best:ada", MAX), None);
    script.run_admin_request(SURVIVING_NODE, build_addition("[keyspaces.added]\ntype = 'max'")).unwrap();
}

#[test]
fn race_on_an_ordinary_keyspace_waits_and_the_cut_site_refuses_a_token_of_an_unknown_version() {
    let script = &mut start_outage();
    let race = build_addition(RACE);
    assert_eq!(script.run_admin_request(SURVIVING_NODE, race).unwrap_err().code, ErrorCode::Unknown);
    script.run_admin_request(SURVIVING_NODE, build_addition("[keyspaces.added]\ntype = 'max'")).unwrap();
    let id = script.submit_update(SURVIVING_NODE, "best:ada", MAX);
    let (mut packer, mut tokens) = (UpdatePacker::default(), UpdateTokens::default());
    tokens.push_token(0, Some(&script.wait_for_acknowledgement(id)));
    packer.push(&Update { key: b"best:bob", path: Path::ROOT, operation: MAX }).unwrap();
    let id = script.cluster.submit_updates(DARK_NODE, packer.finish(), tokens);
    let ResponseBody::Updates { failures } = script.wait_for_response(id).body else { panic!("the request failed") };
    assert_eq!(failures.first().map(|(_, error)| error.code), Some(ErrorCode::Refused));
    assert_eq!(script.run_update(DARK_NODE, "best:eve", MAX), None);
}

fn has_race(script: &Script, node: NodeIndex) -> bool {
    script.cluster.get_replica(node).unwrap().get_schema().find_trigger("podium").is_some()
}

/// Submits `request` at `SURVIVING_NODE`, and returns as soon as `condition` holds.
fn submit_and_run_until(script: &mut Script, request: &AdminRequest, condition: impl Fn(&Script) -> bool) {
    script.cluster.submit_admin_request(SURVIVING_NODE, request.clone());
    let deadline = script.cluster.get_time() + TIMEOUT;
    while !condition(script) {
        assert!(script.cluster.get_time() < deadline, "the condition did not hold within {TIMEOUT} us");
        script.run_for(50);
    }
}

#[test]
fn race_on_an_ordinary_keyspace_is_confirmed_only_once_a_site_that_was_cut_off_at_its_decision_has_it() {
    let script = &mut start_cluster();
    let race = build_addition(RACE);
    submit_and_run_until(script, &race, |script| script.cluster.list_nodes().any(|node| has_race(script, node)));
    let sides = [0, 1, 2].map(|cut_site| script.cluster.split_by_site(|site| site == cut_site));
    let is_uninformed = |[victims, _]: &[Vec<NodeIndex>; 2]| !victims.iter().any(|&node| has_race(script, node));
    let [victims, survivors] = sides.into_iter().find(is_uninformed).unwrap();
    script.cut(&victims, &survivors);
    script.run_for(2 * SECOND);
    let node = survivors[0];
    assert!(has_race(script, node) && !has_race(script, victims[0]));
    let error = script.run_admin_request(node, race.clone()).unwrap_err();
    assert!(error.code == ErrorCode::Unknown && error.message.contains(script.cluster.get_name(victims[0])), "{error}");
    script.run_admin_request(node, build_addition("[keyspaces.added]\ntype = 'max'")).unwrap();

    script.heal(&victims, &survivors);
    script.wait_until(|script| script.run_admin_request(node, race.clone()).is_ok());
    assert!(victims.iter().all(|&node| has_race(script, node)));
    script.cut(&victims, &survivors);
    script.run_admin_request(node, race).unwrap();
}

#[test]
fn two_cut_sites_with_only_the_proposal_of_a_race_acknowledge_no_update_of_its_spanning_keyspace() {
    let spanning_nodes = [15, 16, 17, 18, 19];
    let mut members = define_members(&[3; 5]);
    members.extend((0..5).map(|site| define_spanning_member(spanning_nodes[site], &format!("r{site}"))));
    let script = &mut Script::new(0, members, SCHEMA.to_owned(), &Settings::default());
    script.start_processes();
    let keyspaces =
        ["other", "laps"].map(|name| format!("[keyspaces.{name}]\ntype = 'max'\nsurvives = 'region'\n")).concat();
    script.run_admin_request(SURVIVING_NODE, build_addition(&keyspaces)).unwrap();
    script.run_for(2 * SECOND);
    let replicator = script.cluster.get_replica(spanning_nodes[0]).unwrap().get_replicator();
    let stream = replicator.get_table().get_stream(replicator.get_own_stream().unwrap()).unwrap();
    let pair = [0, 1].map(|index| usize::from(stream.descriptor.holders[index].replica.0));
    submit_and_run_until(script, &build_addition(&format!("{keyspaces}{RACE}")), |script| {
        pair.iter().all(|&node| !script.cluster.get_replica(node).unwrap().is_schema_current())
    });
    let others = Vec::from_iter(script.cluster.list_nodes().filter(|node| !pair.contains(node)));
    script.cut(&pair, &others);
    assert_eq!(script.run_update(pair[0], "other:ada", MAX), None);
    assert_eq!(script.run_update(pair[0], "laps:ada", MAX), Some(ErrorCode::Unknown));
    assert!(!has_race(script, pair[0]));
    script.heal(&pair, &others);
    script.wait_until(|script| script.run_update(pair[0], "laps:ada", MAX).is_none());
}

#[test]
fn seal_and_move_that_are_due_together_do_not_dispute_versions() {
    let script = &mut start_cluster();
    script.cluster.network.region_delays = build_site_delays();
    script.run_admin_request(0, build_addition("[keyspaces.laps]\ntype = 'max'")).unwrap();
    assert_eq!(script.run_update(0, "best:ada", MAX), None);
    let (source, destination, schema) = ("best".into(), "moved".into(), "[keyspaces.moved]\ntype = 'max'".into());
    script.cluster.submit_admin_request(0, AdminRequest::MoveKeyspace { source, destination, schema });
    script.cluster.submit_admin_request(0, AdminRequest::SealKeyspace { keyspace: "laps".to_owned() });
    script.wait_until(|script| {
        let schema = script.cluster.get_replica(0).unwrap().get_schema();
        schema.find_keyspace(b"laps").unwrap().is_sealing() && schema.find_keyspace(b"moved").is_some()
    });
    let start_version = script.get_status(0).catalog_version;
    script.wait_until(|script| script.get_status(0).refusing_keyspaces.is_empty());
    // One version is `FinishSeal`, and one is `FinishMove`.
    assert_eq!(script.get_status(0).catalog_version, start_version + 2);
}

#[test]
fn simultaneous_additions_at_all_sites_void_no_version() {
    let script = &mut start_cluster();
    script.cluster.network.region_delays = build_site_delays();
    script.run_for(5 * SECOND);
    let start_version = script.get_status(0).catalog_version;
    let ids = SPANNING_NODES.map(|node| {
        script.cluster.submit_admin_request(node, build_addition(&format!("[keyspaces.added{node}]\ntype = 'max'")))
    });
    for id in ids {
        let reply = script.wait_for_reply(id);
        assert!(matches!(reply, Reply::Admin(Ok(_))), "{reply:?}");
    }
    assert_eq!(script.get_status(0).catalog_version, start_version + 3);
}

#[test]
fn voter_change_that_loses_its_version_to_an_addition_does_not_back_off() {
    const PROPOSER: NodeIndex = 6;
    let script = &mut start_cluster();
    script.cluster.network.region_delays = build_site_delays();
    script.run_for(5 * SECOND);
    script.add_replicas(0, vec![define_member(12, "r2", 0)]);
    script.cluster.start_process(12, 0).unwrap();
    script.wait_until(|script| {
        script.cluster.get_replica(PROPOSER).unwrap().get_replicator().plan_voter_change().is_some()
    });
    let start_version = script.get_status(0).catalog_version;
    script.cluster.submit_admin_request(SPANNING_NODES[0], build_addition("[keyspaces.added]\ntype = 'max'"));
    script.wait_until(|script| script.get_status(PROPOSER).catalog_version > start_version);
    assert!(script.cluster.get_replica(PROPOSER).unwrap().get_schema().find_keyspace(b"added").is_some());
    let duration = script.wait_until(|script| script.get_status(PROPOSER).catalog_version > start_version + 1);
    assert!(duration < 1500 * MILLISECOND, "{duration}");
}
