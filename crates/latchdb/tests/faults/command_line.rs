//! `latchdb check` and `latchdb check record`, as a user runs them.

use std::fs;
use std::path::Path;
use std::process::Output;

use latchdb_cluster::{ClusterOptions, TestCluster};
use tokio::process::Command;

use crate::run::{BINARY, build_cluster_options};

async fn run_check(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.current_dir(directory).arg("check").args(arguments.split_whitespace()).kill_on_drop(true);
    command.output().await.unwrap()
}

#[track_caller]
fn assert_output(output: &Output, expected_code: i32, expected_text: &str) {
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(expected_code) && text.contains(expected_text), "{}: {text}", output.status);
}

#[tokio::test(flavor = "multi_thread")]
async fn checks_history_of_two_recorders_on_secure_cluster() {
    let (options, schema) = (build_cluster_options(&["eu", "us"], 3), "[keyspaces.unrelated]\ntype = 'max'".to_owned());
    let cluster = TestCluster::start(BINARY, &ClusterOptions { is_secure: true, schema, ..options }).await;
    let directory = cluster.get_directory();
    let record_history = async |index| {
        let arguments = "record --cluster cluster.json --duration-seconds 5 --session-count 24 --recorder-count 2";
        run_check(directory, &format!("{arguments} --recorder-index {index} --output {index}.jsonl")).await
    };
    let (first_output, second_output) = tokio::join!(record_history(0), record_history(1));
    assert_output(&first_output, 0, "wrote 0.jsonl");
    assert_output(&second_output, 0, "wrote 1.jsonl");
    assert_output(&run_check(directory, "0.jsonl 1.jsonl").await, 0, " 0 violations");

    // Without the other recorder's updates, the answers are unjustified.
    assert_output(&run_check(directory, "0.jsonl --json").await, 3, "\"role\": \"answer\"");
    assert_output(&record_history(0).await, 1, "cannot write history file \"0.jsonl\"");
    fs::remove_file(directory.join("0.jsonl")).unwrap();
    assert_output(&record_history(0).await, 1, "run_name \"check\" already had a recorder 0");
}

#[tokio::test]
async fn reports_invalid_input() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("text"), "not a history").unwrap();
    assert_output(&run_check(directory.path(), "text").await, 1, "text:1: invalid header");
    assert_output(&run_check(directory.path(), "absent").await, 1, "cannot open \"absent\"");
    assert_output(&run_check(directory.path(), "record --cluster text --output history").await, 1, "invalid --cluster");
}
