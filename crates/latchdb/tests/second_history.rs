//! A region that starts again from copies of its newly initialized data directories.

mod common;

use std::sync::Arc;

use common::{RespConnection, start_cluster};
use latchdb_cluster::{WAIT_TIMEOUT, wait_until};
use latchdb_replica::initialize_data_directory;
use latchdb_storage::DiskFileSystem;

const EU_NAMES: [&str; 3] = ["eu-1", "eu-2", "eu-3"];

#[tokio::test]
async fn replicas_with_different_histories_refuse_each_other_and_raise_an_alarm() {
    let cluster = start_cluster(&["eu", "us"]).await;
    RespConnection::open(&cluster, "eu-1").await.retry_update("MAX best:first 1").await;
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    cluster.kill_replicas(&["eu"]).unwrap();
    cluster.partition_network(&["eu", "us"]).await.unwrap();
    let deployment = cluster.open_deployment().unwrap();
    let data_directories = EU_NAMES.map(|name| deployment.get_data_directory(name));
    for (name, directory) in EU_NAMES.iter().zip(&data_directories) {
        std::fs::remove_dir_all(directory).unwrap();
        let file_system = Arc::new(DiskFileSystem::open(directory).unwrap());
        initialize_data_directory(file_system, deployment.get_genesis(), name, true).unwrap();
    }
    cluster.spawn_replicas(&["eu"]).await.unwrap();
    cluster.wait_until_responding(&["eu"], WAIT_TIMEOUT).await.unwrap();
    for name in EU_NAMES {
        RespConnection::open(&cluster, name).await.retry_update(&format!("MAX best:{name} 1")).await;
    }

    cluster.heal_network().await.unwrap();
    for name in cluster.list_names().unwrap() {
        wait_until(&format!("{name} raises the alarm"), async || {
            let alarms = cluster.get_status(&name, false).await.map_err(|error| error.to_string())?.alarms;
            let is_raised = alarms.iter().any(|alarm| alarm.contains("another history of region \"eu\""));
            is_raised.then_some(()).ok_or(format!("alarms are {alarms:?}"))
        })
        .await;
    }
    let (eu, us) = (RespConnection::open(&cluster, "eu-1").await, RespConnection::open(&cluster, "us-1").await);
    for (connection, query) in [(&eu, "ATLEAST best:first 1 WAIT 1000"), (&us, "ATLEAST best:eu-1 1 WAIT 1000")] {
        assert_eq!(connection.run_command::<Option<i64>>(query).await, None, "{query}");
    }
    assert!(us.is_at_least("best:first", 1).await);
}
