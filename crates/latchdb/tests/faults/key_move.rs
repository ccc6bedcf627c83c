//! `latchdb schema move` on real processes.

use std::fs;

use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::common::{BINARY, RespConnection, WAIT_MS, assert_contains};
use crate::operator::run_operator_command;
use crate::removal::delete_data;

const WINS_SCHEMA: &str =
    "keyspaces.wins = { type = 'tally(200)', triggers.prize = { at_least = 100, groups = ['payer'] } }";

const KEY_COUNT: u64 = 100_000;

async fn import_paid_wins(cluster: &Cluster) {
    let rows: String = (0..KEY_COUNT).map(|index| format!("wins:{index},100\n")).collect();
    fs::write(cluster.get_directory().join("wins.csv"), format!("key,value\n{rows}")).unwrap();
    run_operator_command(cluster, "eu-1", "import wins.csv --event-id old --acknowledge-events").await.unwrap();
}

/// Moves `source` to a keyspace `moved` with `settings`.
async fn move_keyspace(cluster: &Cluster, source: &str, settings: &str) -> Result<String, String> {
    fs::write(cluster.get_directory().join("moved.toml"), format!("keyspaces.moved = {{ {settings} }}")).unwrap();
    run_operator_command(cluster, "eu-2", &format!("schema move {source} moved --schema moved.toml --yes")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_tallies_count_no_match_and_pay_no_prize_twice() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], WINS_SCHEMA)).await;
    let run_command = async |command: &str| run_operator_command(&cluster, "eu-2", command).await;
    let connection = RespConnection::open(&cluster, "eu-2").await;
    for index in 0..60 {
        connection.retry_update(&format!("TALLY wins:ada match-{index}")).await;
    }
    for update in ["TALLY wins:paid a 100", "TALLY wins:unpaid a 100", "FEEDACK prize payer wins:paid"] {
        connection.retry_update(update).await;
    }
    let event_id = connection.read_feed("prize", "payer", WAIT_MS).await.remove(0).1;
    run_command("export --output-file wins.csv").await.unwrap();
    let error = run_command("import wins.csv --event-id moved --acknowledge-events").await.unwrap_err();
    assert_contains(&error, "use `latchdb schema move`");
    assert_contains(&move_keyspace(&cluster, "wins", "type = 'tally(100)'").await.unwrap_err(), "paid\" has reached");

    assert_contains(&move_keyspace(&cluster, "wins", "type = 'tally(500)'").await.unwrap(), "moved the keys");
    assert_eq!(move_keyspace(&cluster, "wins", "type = 'tally(500)'").await.unwrap(), "No changes.\n");
    assert_eq!(connection.get_error_code("TALLY wins:ada late").await.unwrap(), "RETIRED");
    for index in 20..61 {
        connection.run_command::<()>(&format!("TALLY moved:ada match-{index}")).await;
    }
    run_command("backup moved.backup").await.unwrap();
    let backup_file = Some(cluster.get_directory().join("moved.backup"));
    let restored =
        cluster.start_sibling(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["eu"], "") }).await;
    cluster.kill_replicas(&["eu"]).unwrap();
    cluster.restart_replicas(&["eu"]).await.unwrap();
    for cluster in [&cluster, &restored] {
        for connection in RespConnection::open_all(cluster).await {
            connection.retry_update("TALLY moved:ada match-60").await;
            assert_eq!(connection.run_command::<i64>("PROGRESS moved:ada").await, 61);
            let events = connection.read_feed("prize", "payer", WAIT_MS).await;
            assert_eq!(events, [("moved:unpaid".to_owned(), event_id.clone())]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn moves_rounds_away_from_a_destroyed_home_region() {
    let schema = "[keyspaces.rounds]\ntype = 'slots(2)'\nhome_region = 'us'\n\
                  triggers.sealed = { outcome = 'sealed', groups = ['payer'] }";
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu", "us"], schema)).await;
    let connection = RespConnection::open(&cluster, "eu-2").await;
    for update in ["final 0 a", "final 1 b", "open 0 a", "disputed 0 a", "disputed 0 b"] {
        connection.retry_update(&format!("FILL rounds:{update}")).await;
    }
    connection.retry_update("FEEDACK sealed payer rounds:final").await;
    cluster.kill_replicas(&["us"]).unwrap();
    run_operator_command(&cluster, "eu-1", "replica declare-destroyed --no-cluster-directory us-1 us-2 us-3 --yes")
        .await
        .unwrap();
    run_operator_command(&cluster, "eu-1", "replica accept-loss --yes").await.unwrap();
    let error = move_keyspace(&cluster, "rounds", "type = 'slots(2)', home_region = 'us'").await.unwrap_err();
    assert_contains(&error, "home_region \"us\"");

    move_keyspace(&cluster, "rounds", "type = 'slots(2)', home_region = 'eu'").await.unwrap();
    connection.retry_update("FILL moved:open 1 c").await;
    connection.retry_update("FILL moved:disputed 1 c").await;
    assert_eq!(connection.run_command::<Vec<String>>(&format!("FINAL moved:open WAIT {WAIT_MS}")).await, ["a", "c"]);
    assert_eq!(connection.get_error_code(&format!("FINAL moved:disputed WAIT {WAIT_MS}")).await.unwrap(), "CONFLICT");
    assert_eq!(connection.get_error_code("FILL moved:final 1 c").await.unwrap(), "SEALED");
    let events = connection.read_feed("sealed", "payer", WAIT_MS).await;
    assert_eq!(Vec::from_iter(events.into_iter().map(|event| event.0)), ["moved:open"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_move_keeps_every_acknowledged_update() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], WINS_SCHEMA)).await;
    import_paid_wins(&cluster).await;
    let connection = RespConnection::open(&cluster, "eu-3").await;
    // eu-1 does the copy. It is killed as soon as the source refuses updates.
    let write_until_refused = async {
        for index in 0.. {
            let update = format!("TALLY wins:new-{index} match");
            while let Err(error) = connection.try_command::<()>(&update).await {
                if error.to_string().contains("move") {
                    cluster.kill_replicas(&["eu-1"]).unwrap();
                    cluster.restart_replicas(&["eu-1"]).await.unwrap();
                    return index;
                }
            }
        }
        unreachable!("the loop has no end")
    };
    let (acknowledged_count, result) =
        tokio::join!(write_until_refused, move_keyspace(&cluster, "wins", "type = 'tally'"));
    result.unwrap();
    connection.retry_update(&format!("TALLY moved:new-{acknowledged_count} match")).await;
    let status = cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    assert_eq!(status.key_count, KEY_COUNT + acknowledged_count + 1);
    let read_feed = async || connection.try_command::<(String, Vec<(String, String)>)>("FEED prize payer").await;
    assert_eq!(wait_until("the feed is readable", read_feed).await.1, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_move_reopens_its_source() {
    let mut options = ClusterOptions::new(&["eu"], WINS_SCHEMA);
    // The copy does one step in each interval, so that it outlasts the cancellation.
    options.config_overrides = vec!["settings.replication.timer_interval_ms = 100".into()];
    let cluster = TestCluster::start(BINARY, &options).await;
    import_paid_wins(&cluster).await;
    let connection = RespConnection::open(&cluster, "eu-3").await;
    connection.retry_update("TALLY wins:unpaid match 100").await;
    let expected_events = connection.read_feed("prize", "payer", WAIT_MS).await;
    let cancel_move = async {
        wait_until("the move begins", async || connection.get_error_code("FEED prize payer").await.ok_or("no error"))
            .await;
        run_operator_command(&cluster, "eu-3", "schema cancel-move wins").await.unwrap()
    };
    let (output, result) = tokio::join!(cancel_move, move_keyspace(&cluster, "wins", "type = 'tally'"));
    assert_contains(&output, "cancelled the move");
    assert_contains(&result.unwrap_err(), "cancel-move");
    assert_eq!(connection.read_feed("prize", "payer", WAIT_MS).await, expected_events);
    connection.retry_update("TALLY wins:new match").await;
    assert_eq!(cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap().key_count, KEY_COUNT + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn move_of_a_group_without_backfill_survives_a_restart_a_wipe_and_an_export() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], WINS_SCHEMA)).await;
    let connection = RespConnection::open(&cluster, "eu-2").await;
    connection.retry_update("TALLY wins:old match 100").await;
    fs::write(cluster.get_directory().join("new.toml"), WINS_SCHEMA.replace("'payer'", "'payer', 'mailer'")).unwrap();
    run_operator_command(&cluster, "eu-2", "schema apply new.toml --no-backfill").await.unwrap();
    connection.retry_update("TALLY wins:new match 100").await;
    let event_id = connection.read_feed("prize", "mailer", WAIT_MS).await.remove(0).1;
    move_keyspace(&cluster, "wins", "type = 'tally'").await.unwrap();

    // Each of these replays the catalog before the batches that the activation waits for.
    assert_contains(&run_operator_command(&cluster, "eu-2", "export").await.unwrap(), "moved:old");
    cluster.kill_replicas(&["eu"]).unwrap();
    delete_data(&cluster, "eu-3");
    cluster.restart_replicas(&["eu"]).await.unwrap();
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    for connection in RespConnection::open_all(&cluster).await {
        let events = connection.read_feed("prize", "mailer", WAIT_MS).await;
        assert_eq!(events, [("moved:new".to_owned(), event_id.clone())]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_move_in_which_a_key_would_exceed_its_length_limit() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], WINS_SCHEMA)).await;
    let connection = RespConnection::open(&cluster, "eu-2").await;
    connection.retry_update("TALLY wins:capped match 200").await;
    connection.retry_update(&format!("TALLY {:x<1024} match", "wins:")).await;
    let error = move_keyspace(&cluster, "wins", "type = 'tally(200)'").await.unwrap_err();
    assert_contains(&error, "wins:xxx");
    assert_contains(&error, "exceeds 1024 bytes");
    connection.run_command::<()>("TALLY wins:ada match").await;
}
