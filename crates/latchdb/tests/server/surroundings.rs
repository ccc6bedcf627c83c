//! Blocked and closed output, and signals during start-up.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use latchdb_cluster::{Cluster, WAIT_TIMEOUT, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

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

/// The first process of a container receives only the signals that it handles.
#[tokio::test]
async fn handles_sigterm_while_it_loads() {
    let cluster = start_cluster().await;
    let genesis_file = cluster.find_replica("eu-1").unwrap().config_file.with_file_name("genesis.json");
    fs::remove_file(&genesis_file).unwrap();
    assert!(Command::new("mkfifo").arg(&genesis_file).status().await.unwrap().success());
    let child = spawn_replica(&cluster, Stdio::null());
    // This returns once the replica has opened the pipe, from which it then reads forever.
    let _writer = File::options().write(true).open(&genesis_file).unwrap();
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
