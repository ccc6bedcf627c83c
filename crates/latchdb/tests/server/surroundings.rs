//! Pipes, positions in errors, and signals during start-up.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use latchdb_cluster::{Cluster, WAIT_TIMEOUT, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::clients::HttpClient;
use crate::common::{BINARY, RespConnection, assert_contains};
use crate::start_cluster;

/// Replaces the process of `eu-1`.
fn spawn_replica(cluster: &Cluster, stderr: impl Into<Stdio>) -> Child {
    cluster.kill_replicas(&["eu-1"]).unwrap();
    let config_file = cluster.find_replica("eu-1").unwrap().config_file;
    Command::new(BINARY).args(["serve", "--config"]).arg(config_file).stderr(stderr).kill_on_drop(true).spawn().unwrap()
}

async fn assert_exits_on_sigterm(mut child: Child) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert_eq!(tokio::time::timeout(WAIT_TIMEOUT, child.wait()).await.unwrap().unwrap().code(), Some(0));
}

#[tokio::test]
async fn serves_and_exits_while_standard_error_is_full() {
    let cluster = start_cluster().await;
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 64]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let child = spawn_replica(&cluster, OwnedFd::from(writer));
    let address = cluster.find_replica("eu-1").unwrap().resp_address;
    wait_until("eu-1 listens", async || TcpStream::connect(address).await.map(drop)).await;
    RespConnection::open(&cluster, "eu-1").await.retry_update("MAX best:a 1").await;
    assert_exits_on_sigterm(child).await;
}

/// Replaces the process of `eu-1` with one that blocks while it reads its file `file_name`. Also returns the pipe from
/// which it reads, and the contents of the file.
async fn spawn_blocked_replica(cluster: &Cluster, file_name: &str) -> (Child, File, Vec<u8>) {
    let path = cluster.find_replica("eu-1").unwrap().config_file.with_file_name(file_name);
    let saved_path = path.with_extension("saved");
    fs::rename(&path, &saved_path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().await.unwrap().success());
    let child = spawn_replica(cluster, Stdio::null());
    // This returns once the replica has opened the pipe.
    let writer = File::options().write(true).open(&path).unwrap();
    fs::rename(&saved_path, &path).unwrap();
    (child, writer, fs::read(&path).unwrap())
}

/// The first process of a container receives only the signals that it handles.
#[tokio::test]
async fn handles_sigterm_while_it_loads() {
    let cluster = start_cluster().await;
    for file_name in ["genesis.json", "latchdb.toml"] {
        let (child, _writer, _) = spawn_blocked_replica(&cluster, file_name).await;
        assert_exits_on_sigterm(child).await;
    }
}

#[tokio::test]
async fn survives_sighup_while_it_reads_its_configuration() {
    let cluster = start_cluster().await;
    let (child, mut writer, contents) = spawn_blocked_replica(&cluster, "latchdb.toml").await;
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    writer.write_all(&contents).unwrap();
    drop(writer);
    let address = cluster.find_replica("eu-1").unwrap().resp_address;
    wait_until("eu-1 listens", async || TcpStream::connect(address).await.map(drop)).await;
    assert_exits_on_sigterm(child).await;
}

#[tokio::test]
async fn commands_ignore_a_closed_pipe_and_report_lost_output() {
    let cluster = start_cluster().await;
    let address = cluster.find_replica("eu-1").unwrap().resp_address.to_string();
    for arguments in ["status", "schema show", "explain best:a", "export --format csv"] {
        let run_command = async |stdout: Stdio| {
            let mut command = Command::new(BINARY);
            command.args(arguments.split(' ')).args(["--address", &address]).stdout(stdout).stderr(Stdio::piped());
            let output = command.spawn().unwrap().wait_with_output().await.unwrap();
            (output.status.code(), String::from_utf8(output.stderr).unwrap())
        };
        let (_, closed_pipe) = std::io::pipe().unwrap();
        assert_eq!(run_command(closed_pipe.into()).await.0, Some(0), "{arguments}");
        if cfg!(target_os = "linux") {
            let (code, message) = run_command(File::create("/dev/full").unwrap().into()).await;
            assert_eq!(code, Some(1), "{arguments}");
            assert_contains(&message, "error: cannot write");
        }
    }
}

/// Returns the standard output of `pipeline`, or its standard error if it fails.
async fn run_pipeline(cluster: &Cluster, pipeline: &str) -> Result<String, String> {
    let address = cluster.find_replica("eu-1").unwrap().resp_address.to_string();
    let mut command = Command::new("bash");
    command.args(["-o", "pipefail", "-c", &pipeline.replace("latchdb", "\"$0\""), BINARY]);
    let output = command.current_dir(cluster.get_directory()).env("LATCHDB_ADDRESS", address).output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

#[tokio::test]
async fn commands_read_and_write_files_through_pipes() {
    let cluster = start_cluster().await;
    RespConnection::open(&cluster, "eu-1").await.retry_update("MAX best:a 7").await;
    let rows = run_pipeline(&cluster, "latchdb backup - | latchdb export --backup-file - --output-file -").await;
    assert_eq!(rows.unwrap(), "{\"key\":\"best:a\",\"value\":\"7\",\"state\":\"open\"}\n");
    run_pipeline(&cluster, "latchdb schema show | latchdb schema apply - --dry-run").await.unwrap();

    let replicas =
        Vec::from_iter(cluster.load_manifest().unwrap().replicas.iter().map(|replica| replica.to_topology_replica()));
    let topology = toml::to_string(&latchdb_server::Topology { replicas, ..Default::default() }).unwrap();
    fs::write(cluster.get_directory().join("topology.toml"), topology).unwrap();
    let restore = "cat topology.toml | latchdb restore <(latchdb backup -) --topology - --output-directory restored";
    assert_contains(&run_pipeline(&cluster, restore).await.unwrap(), "with 3 replicas");
}

#[tokio::test]
async fn errors_have_the_position_that_an_editor_shows() {
    let cluster = start_cluster().await;
    let header = format!(
        r#"{{"format_version":{},"schema":"","clock_uncertainty_us":0}}"#,
        latchdb_checker::history::FORMAT_VERSION
    );
    for (text, arguments, expected) in [
        (format!("{header}\n\n\"é\\q\"\n"), "check -", ":3: invalid event: invalid escape at column 4"),
        ("\nname = 'éé' é".to_owned(), "serve --config /dev/stdin", "line 2, column 13:"),
        ("\u{feff}replicas = 7".to_owned(), "restore input --topology - --output-directory out", "line 1, column 12:"),
        ("\n[keyspaces.a]\ntype = 'map(sum)'".to_owned(), "schema apply -", "line 3, column 13:"),
    ] {
        fs::write(cluster.get_directory().join("input"), text).unwrap();
        assert_contains(
            &run_pipeline(&cluster, &format!("cat input | latchdb {arguments}")).await.unwrap_err(),
            expected,
        );
    }
    let reply = HttpClient::new(&cluster, "eu-1").post_json("/v1/updates", "{\"updates\":\n[{\"key\":\"éé\" 1").1;
    assert_contains(reply["error"]["message"].as_str().unwrap(), "at line 2, column 14");
}
