//! Runs the examples of `docs/rust-client.md`. Each other file in this directory is a copy of one.

#[path = "../common/mod.rs"]
mod common;

use common::{RespConnection, WAIT_MS, start_cluster};
use latchdb_cluster::wait_until;

#[test]
fn manual_has_exactly_these_examples() {
    let blocks = include_str!("../../../../docs/rust-client.md").split("```rust\n").skip(1);
    let examples: Vec<_> = blocks.map(|rest| rest.split("```").next().unwrap()).collect();
    assert_eq!(examples, [include_str!("connect.rs"), include_str!("batch.rs"), include_str!("feed.rs")]);
}

async fn assert_value(connection: &RespConnection, key: &str, expected: u64) {
    assert_eq!(connection.run_command::<i64>(&format!("ATLEAST {key} {expected} WAIT {WAIT_MS}")).await, 1);
    assert!(!connection.is_at_least(key, expected + 1).await);
}

mod connect {
    include!("connect.rs");

    #[tokio::test]
    async fn records_one_win() {
        let cluster = super::start_cluster(&["eu"]).await;
        let addresses = ["eu-1", "eu-2"].map(|name| cluster.find_replica(name).unwrap().resp_address.to_string());
        record_win(&addresses).await.unwrap();
        super::assert_value(&super::RespConnection::open(&cluster, "eu-1").await, "wins:alice", 1).await;
    }
}

mod batch {
    include!("batch.rs");

    #[tokio::test]
    async fn applies_both_updates() {
        let cluster = super::start_cluster(&["eu"]).await;
        record_match(&cluster.connect_client(&["eu"]).await.unwrap()).await.unwrap();
        let connection = super::RespConnection::open(&cluster, "eu-1").await;
        super::assert_value(&connection, "shots:alice", 12).await;
        super::assert_value(&connection, "best:alice", 5100).await;
    }
}

mod feed {
    include!("feed.rs");

    #[tokio::test]
    async fn pays_and_acknowledges_a_prize() {
        let cluster = super::start_cluster(&["eu"]).await;
        let connection = super::RespConnection::open(&cluster, "eu-1").await;
        connection.retry_update("TALLY wins:alice match-1 100").await;
        let client = cluster.connect_client(&["eu"]).await.unwrap();
        let paid_keys = std::sync::Mutex::new(std::collections::BTreeSet::new());
        let is_feed_empty =
            async || connection.read_feed("prize", "payer", 0).await.is_empty().then_some(()).ok_or("no");
        tokio::select! {
            result = pay_prizes(&client, |_, key| _ = paid_keys.lock().unwrap().insert(key.to_vec())) => panic!("{result:?}"),
            () = super::wait_until("the event is acknowledged", is_feed_empty) => {}
        }
        assert_eq!(paid_keys.into_inner().unwrap(), [b"wins:alice".to_vec()].into());
    }
}
