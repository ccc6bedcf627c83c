//! Two holders that return without their logs, which is outside the fault model.

use std::time::Duration;

use latchdb_client::{ErrorCode, Finality, Verdict};
use latchdb_cluster::{Cluster, WAIT_TIMEOUT, wait_until};

use crate::operator::run_operator_command;
use crate::removal::{delete_data, start_idle_cluster};

async fn wait_for_loss_alarm(cluster: &Cluster, is_expected: bool) {
    for name in cluster.list_names().unwrap() {
        wait_until("the alarm has the expected state", async || match cluster.get_status(&name, false).await {
            Ok(status) if status.alarms.iter().any(|alarm| alarm.contains("accept-loss")) == is_expected => Ok(()),
            result => Err(format!("{result:?}")),
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn round_does_not_seal_again_until_the_loss_is_accepted() {
    let cluster = start_idle_cluster(&["eu"], 3).await;
    cluster.stop_replicas(&["eu-3"]).await.unwrap();
    let fill_round = async |values: [&str; 2]| {
        let client = cluster.connect_pinned_client("eu-1").await.unwrap();
        for (value, index) in values.into_iter().zip(0..) {
            let fill_slot = async || client.fill_slot("rounds:1", index, value).await.into_result();
            wait_until("the slot is filled", fill_slot).await;
        }
        client
    };
    let old_session = fill_round(["a", "b"]).await;
    assert!(matches!(old_session.get_final("rounds:1", WAIT_TIMEOUT).await.unwrap(), Finality::Final(_)));
    cluster.kill_replicas(&["eu"]).unwrap();
    ["eu-1", "eu-2"].into_iter().for_each(|name| delete_data(&cluster, name));
    cluster.restart_replicas(&["eu"]).await.unwrap();

    let client = fill_round(["x", "y"]).await;
    wait_until("the key is sealed", async || client.seal_key("best:ada").await.into_result()).await;
    // The hold outlasts a restart.
    for _ in 0..2 {
        wait_for_loss_alarm(&cluster, true).await;
        assert_eq!(client.get_final("rounds:1", Duration::from_secs(2)).await.unwrap(), Finality::Pending);
        assert_eq!(client.check_at_least("best:ada", 1, Duration::ZERO).await.unwrap(), Verdict::NotYetKnown);
        cluster.restart_replicas(&["eu"]).await.unwrap();
    }

    let output = run_operator_command(&cluster, "eu-3", "backup lossy.backup --allow-incomplete").await.unwrap();
    assert!(output.contains("two replicas have lost their logs"), "{output}");
    run_operator_command(&cluster, "eu-3", "replica accept-loss --yes --timeout-seconds 60").await.unwrap();
    assert!(matches!(client.get_final("rounds:1", WAIT_TIMEOUT).await.unwrap(), Finality::Final(_)));
    assert_eq!(client.check_at_least("best:ada", 1, WAIT_TIMEOUT).await.unwrap(), Verdict::Never);
    wait_for_loss_alarm(&cluster, false).await;
    assert_eq!(old_session.get_final("rounds:1", Duration::ZERO).await.unwrap_err().code, ErrorCode::Lagging);
}
