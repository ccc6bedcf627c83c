//! A region that an operator starts a second time, on empty data directories.

mod common;

use common::{RespConnection, start_cluster};
use latchdb_cluster::{WAIT_TIMEOUT, wait_until};
use latchdb_command::admin::AdminRequest;

const EU_NAMES: [&str; 3] = ["eu-1", "eu-2", "eu-3"];

#[tokio::test]
async fn replicas_with_different_histories_refuse_each_other_and_raise_an_alarm() {
    let cluster = start_cluster(&["eu", "us"]).await;
    RespConnection::open(&cluster, "eu-1").await.retry_update("MAX best:first 1").await;
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    cluster.kill_replicas(&["eu"]).unwrap();
    cluster.partition_network(&["eu", "us"]).await.unwrap();
    let deployment = cluster.open_deployment().unwrap();
    EU_NAMES.iter().for_each(|name| std::fs::remove_dir_all(deployment.get_data_directory(name)).unwrap());
    cluster.spawn_replicas(&["eu"]).await.unwrap();
    cluster.wait_until_responding(&["eu"], WAIT_TIMEOUT).await.unwrap();
    for name in EU_NAMES {
        // The request fails until enough replicas have received it.
        let _ = cluster.connect_pinned_client(name).await.unwrap().send_admin_request(AdminRequest::StartRegion).await;
    }
    for name in EU_NAMES {
        cluster.wait_until_ready(&[name], WAIT_TIMEOUT).await.unwrap();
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
