//! Clusters whose replicas support different wire versions.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_replica::{Settings, WireVersions, describe_message};

use super::script::{Script, run_scripts};
use super::two_copies::{stop_nodes, wipe_disk, write_scores};
use crate::cluster::NodeIndex;
use crate::time::{MILLISECOND, SECOND};

const VERSION: u16 = WireVersions::SUPPORTED.newest;
/// Three consecutive releases.
const OLD_RELEASE: WireVersions = WireVersions::SUPPORTED;
const NEW_RELEASE: WireVersions = WireVersions { oldest: VERSION, newest: VERSION + 1 };
const NEWEST_RELEASE: WireVersions = WireVersions { oldest: VERSION + 1, newest: VERSION + 2 };

fn start_release(script: &mut Script, node: NodeIndex, release: WireVersions) {
    script.cluster.settings.wire_versions = release;
    script.restart_node(node);
}

fn install_release(script: &mut Script, nodes: impl IntoIterator<Item = NodeIndex>, release: WireVersions) {
    for node in nodes {
        start_release(script, node, release);
        script.wait_until(|script| {
            script.list_statuses().all(|status| status.is_ready && status.restart_blocker.is_none())
        });
        write_scores(script, node, 3);
    }
}

fn activate_version(script: &mut Script, version: u16) -> Result<(), CommandError> {
    script.run_admin_request(0, AdminRequest::ActivateWireVersion { version, is_dry_run: false })
}

fn wait_for_version(script: &mut Script, version: u16) {
    script.wait_until(|script| script.list_statuses().all(|status| status.wire_version == version && status.is_ready));
    script.time_seal(0);
    script.wait_for_keys();
}

#[test]
fn activation_needs_every_member_that_is_not_removed() {
    run_scripts(&[3, 4], &Settings::default(), |script| {
        install_release(script, 0..6, NEW_RELEASE);
        let name = script.get_status(6).name;
        let error = activate_version(script, VERSION + 1).unwrap_err();
        assert!(error.message.ends_with(&format!("do not support: {name}")), "{error}");

        stop_nodes(script, &[6]);
        let error = activate_version(script, VERSION + 1).unwrap_err();
        assert!(error.message.contains(&format!("without these replicas: {name}.")), "{error}");
        wait_for_version(script, VERSION);

        let removal = AdminRequest::RemoveReplica { name };
        script.wait_until(|script| script.run_admin_request(3, removal.clone()).is_ok());
        activate_version(script, VERSION + 1).unwrap();
        wait_for_version(script, VERSION + 1);
        assert!(activate_version(script, VERSION).unwrap_err().message.contains("cannot be undone"));
    });
}

#[test]
fn outdated_replica_stops_when_it_learns_of_the_activation() {
    run_scripts(&[3], &Settings::default(), |script| {
        install_release(script, 0..3, NEW_RELEASE);
        activate_version(script, VERSION + 1).unwrap();
        wait_for_version(script, VERSION + 1);

        stop_nodes(script, &[2]);
        script.cluster.settings.wire_versions = OLD_RELEASE;
        let error = script.cluster.start_process(2, 0).unwrap_err();
        assert!(format!("{error:?}").contains("has activated wire version"), "{error:?}");

        wipe_disk(script, 2);
        start_release(script, 2, OLD_RELEASE);
        script.wait_until(|script| script.cluster.get_replica(2).is_none());
        install_release(script, [2], NEW_RELEASE);
        wait_for_version(script, VERSION + 1);
    });
}

#[test]
fn replica_that_skips_an_activation_raises_an_alarm_and_is_ignored() {
    run_scripts(&[3], &Settings::default(), |script| {
        install_release(script, 0..3, NEW_RELEASE);
        start_release(script, 2, NEWEST_RELEASE);
        script.run_for(3 * SECOND);
        let status = script.get_status(2);
        assert!(!status.is_serving && status.alarms.iter().any(|alarm| alarm.contains("wire version")), "{status:?}");
        assert_eq!(script.get_status(0).members[2].is_reachable, Some(false));
        let mut received = script.cluster.get_node(2).recent_messages.iter();
        assert!(!received.any(|(_, message)| describe_message(message).contains("ProbeReply")));
        script.time_seal(0);

        install_release(script, [2], OLD_RELEASE);
        wait_for_version(script, VERSION);
    });
}

#[test]
fn empty_replica_joins_peers_that_no_longer_support_its_oldest_version() {
    run_scripts(&[3], &Settings::default(), |script| {
        install_release(script, 0..3, NEW_RELEASE);
        activate_version(script, VERSION + 1).unwrap();
        install_release(script, 0..2, NEWEST_RELEASE);
        stop_nodes(script, &[2]);
        wipe_disk(script, 2);
        install_release(script, [2], NEW_RELEASE);
        wait_for_version(script, VERSION + 1);

        install_release(script, [2], NEWEST_RELEASE);
        activate_version(script, VERSION + 2).unwrap();
        wait_for_version(script, VERSION + 2);
    });
}

#[test]
fn interrupted_activation_is_refused_only_if_it_never_takes_effect() {
    for (delay_ms, first_node) in [0, 30, 100, 300].into_iter().flat_map(|delay_ms| [(delay_ms, 0), (delay_ms, 1)]) {
        run_scripts(&[3, 3], &Settings { wire_versions: NEW_RELEASE, ..Settings::default() }, |script| {
            let request = AdminRequest::ActivateWireVersion { version: VERSION + 1, is_dry_run: false };
            let first_attempt = script.cluster.submit_admin_request(first_node, request);
            script.run_for(delay_ms * MILLISECOND);
            script.cut(&[0, 1, 2], &[3, 4, 5]);
            script.wait_for_reply(first_attempt);
            [0, 3].into_iter().for_each(|node| write_scores(script, node, 3));
            let is_refused = activate_version(script, VERSION + 1).is_err_and(|error| error.code == ErrorCode::Refused);
            script.heal(&[0, 1, 2], &[3, 4, 5]);
            script.run_for(5 * SECOND);
            wait_for_version(script, if is_refused { VERSION } else { VERSION + 1 });
        });
    }
}
