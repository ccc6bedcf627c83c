//! Recovery from a corrupt log, checkpoint or copy of a batch.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use latchdb_command::Operation;
use latchdb_command::admin::AdminRequest;
use latchdb_disk::{FileSystem, LABEL_BYTES, Log, LogOptions, LogRecord, MemoryFileSystem, list_quarantined_files};
use latchdb_replica::{Replica, Settings, describe_message};
use latchdb_stream::LogId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes};
use crate::cluster::{NodeIndex, StopKind};
use crate::durability::write_file;
use crate::time::SECOND;

/// Restarts node 0 with a bit flip in its newest segment, and returns the name of that segment.
fn restart_with_corrupt_segment(script: &mut Script) -> String {
    let update = script.submit_scores(0, 1);
    script.wait_for_acknowledgement(update);
    script.cluster.stop_process(0, StopKind::Kill).unwrap();
    let disk = &script.cluster.get_node(0).disk;
    let segment = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("log-")).max().unwrap();
    assert!(disk.flip_bit(&segment, LABEL_BYTES + 100, 0));
    script.cluster.start_process(0, 0).unwrap();
    assert_eq!(script.get_status(0).alarms.len(), 1);
    segment
}

#[test]
fn log_corruption_raises_its_alarm_at_one_start_only() {
    run_scripts(&[3], &Settings::default(), |script| {
        restart_with_corrupt_segment(script);
        script.wait_until(|script| script.get_status(0).is_ready);
        script.restart_node(0);
        assert_eq!(script.get_status(0).alarms, Vec::<String>::new());
        script.wait_for_keys();
    });
}

#[test]
fn corrupt_log_segment_with_a_catalog_record_is_deleted() {
    run_scripts(&[3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        let schema = "[keyspaces.added]\ntype = \"min\"\n".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        let segment = restart_with_corrupt_segment(script);
        script.wait_until(|script| !script.cluster.get_node(0).disk.list_files().unwrap().contains(&segment));
        script.restart_node(0);
        assert_eq!(script.get_status(0).alarms, Vec::<String>::new());
    });
}

fn get_log_id(replica: &Replica) -> LogId {
    LogId::from_incarnation(replica.get_replicator().get_incarnation())
}

fn stop_after_checkpoint(script: &mut Script, node: NodeIndex) {
    script.wait_until(|script| script.get_status(node).counters.checkpoints > 0);
    script.cluster.stop_process(node, StopKind::Kill).unwrap();
}

#[test]
fn start_that_fails_after_any_disk_operation_hides_no_damage() {
    run_scripts(&[3], &Settings::default(), |script| {
        let old_log_id = get_log_id(script.cluster.get_replica(0).unwrap());
        stop_after_checkpoint(script, 0);
        let faults = ["log-000000000001", "checkpoint", "log_id", "identity"].map(|name| [(name, false), (name, true)]);
        for (name, is_deleted) in faults.into_iter().flatten() {
            for operation_count in 0.. {
                let disk = Arc::new(script.cluster.get_node(0).disk.clone_disk());
                if is_deleted {
                    disk.remove_file(name).and_then(|()| disk.sync_directory()).unwrap();
                } else {
                    assert!(disk.flip_bit(name, LABEL_BYTES + 50, 0));
                }
                disk.crash_after_operations(Some(operation_count));
                let is_started = Replica::start(script.cluster.build_start_options(0, 0), disk.clone(), 0).is_ok();
                disk.lose_power();
                let (replica, ..) = Replica::start(script.cluster.build_start_options(0, 0), disk, 0).unwrap();
                let context = format!("{name}, is_deleted {is_deleted}, operation_count {operation_count}");
                assert!(![old_log_id, LogId::UNKNOWN].contains(&get_log_id(&replica)), "{context}");
                if is_started {
                    break;
                }
                assert!(!replica.get_status(None).alarms.is_empty(), "{context}");
            }
        }
    });
}

#[test]
fn corrupt_checkpoint_stays_in_quarantine_until_the_region_is_repaired() {
    run_scripts(&[3], &Settings::default(), |script| {
        let list_names = |script: &Script| list_quarantined_files(&*script.cluster.get_node(0).disk).unwrap();
        stop_after_checkpoint(script, 0);
        stop_after_checkpoint(script, 1);
        script.cluster.damage_disk(0, |disk| assert!(disk.flip_bit("checkpoint", LABEL_BYTES + 62, 0)));
        script.cluster.start_process(0, 0).unwrap();
        script.run_for(10 * SECOND);
        assert_eq!(list_names(script), ["quarantine.1.checkpoint", "quarantine.1.log_id"]);
        script.cluster.start_process(1, 0).unwrap();
        script.wait_until(|script| list_names(script).is_empty());
    });
}

const ORIGINAL_VALUE: &[u8] = b"winner-ada";
const CORRUPT_VALUE: &[u8] = b"winner-bob";

/// Returns `bytes` with `CORRUPT_VALUE` instead of `ORIGINAL_VALUE`, if they contain that.
fn corrupt_value(bytes: &[u8]) -> Option<Vec<u8>> {
    let offset = bytes.windows(ORIGINAL_VALUE.len()).position(|window| window == ORIGINAL_VALUE)?;
    Some([&bytes[..offset], CORRUPT_VALUE, &bytes[offset + ORIGINAL_VALUE.len()..]].concat())
}

fn fill_round(script: &mut Script, node: NodeIndex) {
    assert_eq!(script.run_update(node, "rounds:1", Operation::Fill { index: 0, value: ORIGINAL_VALUE }), None);
    script.key_count += 1;
}

/// Replaces each file of the stopped `node` that has `name_prefix` and contains `ORIGINAL_VALUE`. Returns their number.
fn rewrite_files(
    script: &mut Script,
    node: NodeIndex,
    name_prefix: &str,
    rewrite_contents: impl Fn(&[u8]) -> Vec<u8>,
) -> usize {
    let mut files = Vec::new();
    script.cluster.get_node(node).disk.visit_durable_files(|name, _, bytes| {
        if name.starts_with(name_prefix) && corrupt_value(bytes).is_some() {
            let (label, contents) = bytes.split_at(LABEL_BYTES);
            files.push((name.to_owned(), [label, &rewrite_contents(contents)].concat()));
        }
    });
    script.cluster.damage_disk(node, |disk| files.iter().for_each(|(name, bytes)| write_file(disk, name, bytes)));
    files.len()
}

/// The result has valid record checksums.
fn corrupt_segment(contents: &[u8]) -> Vec<u8> {
    let [source, destination] = [0, 1].map(|seed| Arc::new(MemoryFileSystem::new(seed)));
    write_file(&source, "log-000000000001", contents);
    let mut records = Vec::new();
    Log::open(source, LogOptions::default(), |record| {
        records.push(LogRecord { payload: corrupt_value(&record.payload).map_or(record.payload, Into::into), ..record })
    })
    .unwrap();
    let (mut log, _) = Log::open(destination.clone(), LogOptions::default(), drop).unwrap();
    log.append_and_sync(&records).unwrap();
    let mut segment = Vec::new();
    destination.visit_durable_files(|_, _, bytes| {
        if bytes.windows(CORRUPT_VALUE.len()).any(|window| window == CORRUPT_VALUE) {
            segment = bytes.to_vec();
        }
    });
    segment.resize(segment.len().max(contents.len()), 0);
    segment
}

/// The result has valid record checksums.
fn corrupt_remote_file(contents: &[u8]) -> Vec<u8> {
    let mut contents = corrupt_value(contents).unwrap();
    let mut remainder = &mut contents[..];
    while let Some((header, body)) = remainder.split_first_chunk_mut::<16>()
        && let Some((payload, next)) =
            body.split_at_mut_checked(u64::from_le_bytes(*header.first_chunk().unwrap()) as usize)
    {
        header[8..].copy_from_slice(&xxh3_64_with_seed(payload, 1).to_le_bytes());
        remainder = next;
    }
    contents
}

fn run_without_further_checkpoints(region_sizes: &[usize], test: impl Fn(&mut Script)) {
    run_scripts(region_sizes, &Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() }, |script| {
        script.run_for(5 * SECOND);
        test(script);
    });
}

#[test]
fn corrupt_batch_in_a_log_is_quarantined_and_copied_again() {
    run_without_further_checkpoints(&[3], |script| {
        fill_round(script, 0);
        script.wait_for_keys();
        let old_log_id = get_log_id(script.cluster.get_replica(0).unwrap());
        script.cluster.stop_process(0, StopKind::Kill).unwrap();
        assert_eq!(rewrite_files(script, 0, "log-", corrupt_segment), 1);
        script.cluster.start_process(0, 0).unwrap();
        let alarms = script.get_status(0).alarms;
        script.wait_for_keys();
        assert!(alarms.iter().any(|alarm| alarm.contains("was corrupt when it was written")), "{alarms:?}");
        assert_ne!(get_log_id(script.cluster.get_replica(0).unwrap()), old_log_id);
        script.wait_until(|script| script.cluster.list_unrepaired_nodes().next().is_none());
        script.restart_node(0);
        assert_eq!(script.get_status(0).alarms, Vec::<String>::new());
        script.wait_for_keys();
    });
}

#[test]
fn corrupt_batch_in_a_remote_file_is_fetched_again() {
    run_without_further_checkpoints(&[3, 3], |script| {
        fill_round(script, 3);
        script.run_for(SECOND);
        stop_nodes(script, &[0]);
        assert_eq!(rewrite_files(script, 0, "remote-", corrupt_remote_file), 1);
        start_nodes(script, &[0]);
        script.wait_for_keys();
    });
}

#[test]
fn corrupt_batch_in_a_message_is_sent_again() {
    /// No broadcast delivers the batch, so the replicas that do not hold it must fetch it.
    const MAX_COUNTS: [(&str, usize); 3] = [("Append", 1), ("Frame", usize::MAX), ("Fetched", 2)];
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let counts = Rc::new(RefCell::new(BTreeMap::new()));
        let shared_counts = counts.clone();
        script.cluster.message_corrupter = Some(Box::new(move |message| {
            let Some(corrupt) = corrupt_value(message) else { return };
            let (description, mut counts) = (describe_message(message), shared_counts.borrow_mut());
            if let Some((kind, max_count)) = MAX_COUNTS.into_iter().find(|(kind, _)| description.contains(kind)) {
                let count = counts.entry(kind).or_insert(0);
                if *count < max_count {
                    (*count, *message) = (*count + 1, corrupt.into());
                }
            }
        }));
        fill_round(script, 0);
        script.wait_for_keys();
        assert_eq!(counts.borrow().len(), MAX_COUNTS.len(), "{counts:?}");
    });
}
