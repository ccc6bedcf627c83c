//! A full disk, emulated with `RLIMIT_FSIZE`, which needs no privilege. It also fails writes to standard error.
#![cfg(target_os = "linux")]

mod common;

use common::{RespConnection, WAIT_MS, assert_contains, start_cluster};
use latchdb_cluster::{Cluster, WAIT_TIMEOUT, wait_until};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

fn set_file_size_limit(cluster: &Cluster, name: &str, limit: Rlimit) {
    let pid = Pid::from_raw(cluster.find_replica(name).unwrap().pid.unwrap() as i32).unwrap();
    prlimit(Some(pid), Resource::Fsize, limit).unwrap();
}

#[tokio::test]
async fn refuses_updates_and_answers_queries_until_writes_succeed_again() {
    let cluster = start_cluster(&["eu"]).await;
    let connections = RespConnection::open_all(&cluster).await;
    let (faulty_connection, healthy_connection) = (&connections[0], &connections[1]);
    faulty_connection.retry_update("MAX best:before 1").await;

    let original_limit = getrlimit(Resource::Fsize);
    set_file_size_limit(&cluster, "eu-1", Rlimit { current: Some(0), ..original_limit });
    // This update is acknowledged if the two mirrors include it when they close the stream.
    let is_in_flight_acknowledged = faulty_connection.get_error_code("MAX best:in_flight 1").await.is_none();
    let check_refusal = async || {
        assert!(cluster.is_running("eu-1"), "eu-1 exited after a failed write");
        let status = cluster.get_status("eu-1", false).await.map_err(|error| error.to_string())?;
        if status.refusal_reason.is_some() && !status.alarms.is_empty() {
            Ok(status)
        } else {
            Err(format!("{status:?}"))
        }
    };
    let status = wait_until("eu-1 reports the failed write", check_refusal).await;
    assert!(!status.is_ready);
    assert_contains(&status.alarms.join("\n"), "cannot write the log");
    assert_contains(&status.alarms.join("\n"), "File too large");
    let error = faulty_connection.try_command::<()>("MAX best:refused 1").await.unwrap_err();
    assert_eq!(error.code(), Some("REFUSED"));
    assert_contains(&error.to_string(), "log");

    assert!(faulty_connection.is_at_least("best:before", 1).await);
    healthy_connection.retry_update("MAX best:during 1").await;
    let answer: Option<i64> = faulty_connection.run_command(&format!("ATLEAST best:during 1 WAIT {WAIT_MS}")).await;
    assert_eq!(answer, Some(1));

    set_file_size_limit(&cluster, "eu-1", original_limit);
    faulty_connection.retry_update("MAX best:after 1").await;
    let check_alarms = async || match cluster.get_status("eu-1", false).await.unwrap().alarms {
        alarms if alarms.is_empty() => Ok(()),
        alarms => Err(format!("{alarms:?}")),
    };
    wait_until("the alarms of eu-1 end", check_alarms).await;

    cluster.kill_replicas(&["eu"]).unwrap();
    cluster.restart_replicas(&["eu"]).await.unwrap();
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    for connection in RespConnection::open_all(&cluster).await {
        for key in ["best:before", "best:during", "best:after"] {
            assert!(connection.is_at_least(key, 1).await, "{} lacks {key}", connection.replica_name);
        }
        assert!(!is_in_flight_acknowledged || connection.is_at_least("best:in_flight", 1).await);
        assert!(!connection.is_at_least("best:refused", 1).await);
    }
}
