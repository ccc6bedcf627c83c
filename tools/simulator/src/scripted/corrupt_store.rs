//! Detection of a store that is corrupt under valid checksums, while updates prevent every comparison of digests.

use latchdb_command::Operation;
use latchdb_replica::Settings;

use super::script::Script;
use crate::cluster::StopKind;
use crate::durability::write_file;
use crate::scenario::define_members;
use crate::time::MILLISECOND;

const SCHEMA: &str = "keyspaces = { best.type = 'max', badges.type = 'set', rounds.type = 'slots(1)' }";
const CRC32_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
const ORIGINAL_VALUE: [u8; 5] = *b"first";

/// Returns a value that changes no CRC-32 if it replaces `ORIGINAL_VALUE`.
fn get_corrupt_value() -> [u8; 5] {
    std::array::from_fn(|index| ORIGINAL_VALUE[index] ^ CRC32_POLYNOMIAL[index])
}

fn restart_with_corrupt_log(script: &mut Script) {
    script.cluster.stop_process(0, StopKind::Kill).unwrap();
    let mut files = Vec::new();
    script.cluster.get_node(0).disk.visit_durable_files(|name, _, bytes| {
        if let Some(offset) = bytes.windows(5).position(|window| window == ORIGINAL_VALUE) {
            files.push((name.to_owned(), [&bytes[..offset], &get_corrupt_value(), &bytes[offset + 5..]].concat()));
        }
    });
    assert_eq!(files.len(), 1);
    script.cluster.damage_disk(0, |disk| write_file(disk, &files[0].0, &files[0].1));
    script.cluster.start_process(0, 0).unwrap();
}

/// Corrupts `ORIGINAL_VALUE` in `updates` at node 0, and expects that only that node stops answering.
fn assert_corruption_is_detected(updates: &[(&str, Operation<'_>)]) {
    for seed in 0..4 {
        let settings = Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() };
        let mut script = Script::new(seed, define_members(&[3]), SCHEMA.to_owned(), &settings);
        script.start_processes();
        script.run_for(5000 * MILLISECOND);
        updates.iter().for_each(|&(key, operation)| assert_eq!(script.run_update(0, key, operation), None));
        script.run_for(1000 * MILLISECOND);
        restart_with_corrupt_log(&mut script);
        let list_diverged_nodes = |script: &mut Script| {
            script.submit_scores(1, 1);
            // The digest of an idle keyspace would be compared.
            let member = script.cluster.get_time().to_le_bytes();
            assert_eq!(script.run_update(1, "badges:busy", Operation::Add { member: &member }), None);
            let has_alarm = |alarms: Vec<String>| alarms.iter().any(|alarm| alarm.contains("answers nothing"));
            Vec::from_iter((0..3).filter(|&node| has_alarm(script.get_status(node).alarms)))
        };
        script.wait_until(|script| !list_diverged_nodes(script).is_empty());
        for _ in 0..50 {
            script.run_for(100 * MILLISECOND);
            assert_eq!(list_diverged_nodes(&mut script), [0], "seed {seed}");
        }
    }
}

#[test]
fn replica_with_another_final_value_stops_answering() {
    assert_corruption_is_detected(&[("rounds:1", Operation::Fill { index: 0, value: &ORIGINAL_VALUE })]);
}

#[test]
fn replica_with_another_member_in_an_open_set_stops_answering() {
    assert_corruption_is_detected(&[("badges:ada", Operation::Add { member: &ORIGINAL_VALUE })]);
}

#[test]
fn replica_that_only_lacks_a_member_stops_answering() {
    let members = [get_corrupt_value(), ORIGINAL_VALUE];
    assert_corruption_is_detected(&members.each_ref().map(|member| ("badges:ada", Operation::Add { member })));
}
