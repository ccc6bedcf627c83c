//! Disputes, rulings, a race and the end of a season, through a partition, a restart, a move, a backup and an import.

use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::common::{BINARY, RespConnection, WAIT_MS, assert_contains};
use crate::operator::run_operator_command;

const SCHEMA: &str = r#"
    [keyspaces.wins]
    type = "tally"
    triggers.race = { at_least = 2, first = 2, groups = ["payer"] }
    [keyspaces.rounds]
    type = "slots(2)"
    requires_seal = true
    triggers.dispute = { disputed = true, groups = ["referee"] }
    triggers.result = { outcome = "decided", groups = ["brackets"] }
"#;

async fn start_cluster(regions: &[&str], schema: &str) -> TestCluster {
    TestCluster::start(BINARY, &ClusterOptions::new(regions, schema)).await
}

/// Waits until the feed of the race has exactly `expected`, as keys in order of position.
async fn wait_for_winners(connection: &RespConnection, expected: &[&str]) {
    let read_events = async || {
        let page = connection.try_command::<(String, Vec<(String, String, usize)>)>("FEED race payer").await;
        page.ok().map(|(_, events)| events).filter(|events| events.len() >= expected.len()).ok_or("too few events")
    };
    for (key, _, position) in wait_until("the race has its winners", read_events).await {
        assert_eq!(Some(&key.as_str()), expected.get(position - 1), "at {}", connection.replica_name);
    }
}

async fn wait_for_outcome(connection: &RespConnection, key: &str) -> Vec<String> {
    connection.run_command(&format!("OUTCOME {key} WAIT {WAIT_MS}")).await
}

async fn run_updates(connection: &RespConnection, commands: &[&str]) {
    for command in commands {
        connection.retry_update(command).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn season_has_one_result_across_a_partition_a_restart_and_a_restore() {
    let cluster = start_cluster(&["eu", "us"], SCHEMA).await;
    let (eu, us) = (RespConnection::open(&cluster, "eu-1").await, RespConnection::open(&cluster, "us-1").await);
    run_updates(&eu, &["FILL rounds:1 0 ada", "FILL rounds:1 1 bob", "TALLY wins:zed 1"]).await;
    run_updates(&us, &["FILL rounds:1 1 cy", "TALLY wins:zed 2"]).await;
    assert_eq!(eu.read_feed("dispute", "referee", WAIT_MS).await[0].0, "rounds:1");
    eu.retry_update("SEAL rounds:1").await;
    for connection in [&eu, &us] {
        assert_eq!(connection.get_error_code(&format!("FINAL rounds:1 WAIT {WAIT_MS}")).await.unwrap(), "CONFLICT");
        wait_for_winners(connection, &["wins:zed"]).await;
    }

    // Ada reaches the threshold only when the regions exchange their wins.
    cluster.partition_network(&["eu", "us"]).await.unwrap();
    run_updates(&us, &["TALLY wins:ada 1", "TALLY wins:yan 1", "TALLY wins:yan 2"]).await;
    eu.retry_update("TALLY wins:ada 2").await;
    let codes = tokio::join!(eu.get_error_code("RULE rounds:1 1 bob"), us.get_error_code("RULE rounds:1 1 cy"));
    assert_eq!((codes.0.as_deref(), codes.1.as_deref()), (Some("UNKNOWN"), Some("UNKNOWN")));
    wait_for_winners(&us, &["wins:zed"]).await;
    cluster.heal_network().await.unwrap();
    let outcome = wait_for_outcome(&eu, "rounds:1").await;
    let loser = if outcome[1] == "bob" { "cy" } else { "bob" };
    us.retry_update(&format!("RULE rounds:1 1 {}", outcome[1])).await;
    assert_eq!(us.get_error_code(&format!("RULE rounds:1 1 {loser}")).await.unwrap(), "SEALED");

    cluster.stop_replicas(&["us-3"]).await.unwrap();
    let refusal = run_operator_command(&cluster, "eu-1", "schema seal wins").await.unwrap_err();
    assert_contains(&refusal, "--yes");
    wait_until("the seal names the stopped replica", async || {
        let error =
            run_operator_command(&cluster, "eu-2", "schema seal wins --yes --timeout-seconds 2").await.unwrap_err();
        error.contains("waits for these replicas: us-3").then_some(()).ok_or(error)
    })
    .await;
    assert_eq!(eu.get_error_code("TALLY wins:new 1").await.unwrap(), "REFUSED");
    assert_eq!(eu.run_command::<Option<i64>>("FINAL wins:ada").await, None);
    cluster.spawn_replicas(&["us-3"]).await.unwrap();
    run_operator_command(&cluster, "eu-1", "schema seal wins --yes").await.unwrap();
    run_operator_command(&cluster, "eu-1", "backup season.backup").await.unwrap();

    cluster.restart_replicas(&cluster.list_names().unwrap()).await.unwrap();
    let backup_file = Some(cluster.get_directory().join("season.backup"));
    let restored =
        TestCluster::start(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["ap"], "") }).await;
    for cluster in [&cluster, &restored] {
        cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
        for connection in RespConnection::open_all(cluster).await {
            assert_eq!(wait_for_outcome(&connection, "rounds:1").await, outcome);
            wait_for_winners(&connection, &["wins:zed", "wins:yan"]).await;
            assert_eq!(connection.run_command::<i64>(&format!("FINAL wins:ada WAIT {WAIT_MS}")).await, 2);
            assert_eq!(connection.get_error_code("ATLEAST wins:new 1").await.unwrap(), "NEVER");
            assert_eq!(connection.get_error_code("TALLY wins:new 1").await.unwrap(), "SEALED");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn move_and_import_keep_rulings_and_winners() {
    let cluster = start_cluster(&["eu"], SCHEMA).await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    let fills = ["FILL rounds:1 0 ada", "FILL rounds:1 1 bob", "FILL rounds:1 1 cy", "SEAL rounds:1", "SEAL rounds:2"];
    run_updates(&connection, &fills).await;
    run_updates(&connection, &["RULE rounds:1 1 forfeit", "TALLY wins:zed 1 2"]).await;
    wait_for_winners(&connection, &["wins:zed"]).await;

    let rounds_schema = "[keyspaces]\nnew_rounds = { type = 'slots(2)', requires_seal = true }\n";
    let schema = format!("{rounds_schema}new_wins = {{ type = 'tally', home_region = 'eu' }}");
    std::fs::write(cluster.get_directory().join("moved.toml"), schema).unwrap();
    for keyspace in ["rounds", "wins"] {
        let command = format!("schema move {keyspace} new_{keyspace} --schema moved.toml --yes");
        run_operator_command(&cluster, "eu-1", &command).await.unwrap();
    }
    connection.retry_update("TALLY new_wins:ada 1 2").await;
    wait_for_winners(&connection, &["new_wins:zed", "new_wins:ada"]).await;
    assert_eq!(wait_for_outcome(&connection, "new_rounds:1").await, ["ada", "forfeit"]);

    let rows = run_operator_command(&cluster, "eu-1", "export --keyspace new_wins").await.unwrap();
    assert_contains(&rows, r#"{"key":"new_wins:ada","member":"race","value":"2","state":"position"}"#);
    run_operator_command(&cluster, "eu-1", "export --keyspace new_rounds --output-file rounds.csv").await.unwrap();
    let destination = start_cluster(&["eu"], rounds_schema).await;
    let command = format!("import {}", cluster.get_directory().join("rounds.csv").display());
    for _ in 0..2 {
        assert_contains(&run_operator_command(&destination, "eu-1", &command).await.unwrap(), "Imported 4 rows");
    }
    let connection = RespConnection::open(&destination, "eu-2").await;
    assert_eq!(wait_for_outcome(&connection, "new_rounds:1").await, ["ada", "forfeit"]);
    assert_eq!(connection.get_error_code("FINAL new_rounds:1").await.unwrap(), "CONFLICT");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_import_exceeds_max_amount_and_it_repeats_after_the_seal() {
    let schema = "[keyspaces]\nold_wins.type = 'tally'\n\
        wins = { type = 'tally', max_amount = 1, home_region = 'eu', triggers.prize = { at_least = 9, groups = ['payer'] } }";
    let cluster = start_cluster(&["eu", "us"], schema).await;
    let connection = RespConnection::open(&cluster, "us-1").await;
    let write_file = |name: &str, text: &str| std::fs::write(cluster.get_directory().join(name), text).unwrap();
    write_file("moved.toml", "keyspaces.new_wins = { type = 'tally', max_amount = 1 }");
    run_operator_command(&cluster, "us-1", "schema move old_wins new_wins --schema moved.toml --yes").await.unwrap();
    for keyspace in ["wins", "new_wins"] {
        connection.retry_update(&format!("TALLY {keyspace}:cy match 1")).await;
        let error = connection.try_command::<String>(&format!("TALLY {keyspace}:cy match 4711")).await.unwrap_err();
        assert_contains(&error.to_string(), "has max_amount = 1, and the amount of this event is 4711");
    }

    write_file("paid.csv", "key,value\nwins:ada,130\n");
    write_file("unpaid.csv", "key,value\nwins:bob,98\nwins:dan,1\n");
    for _ in 0..2 {
        run_operator_command(&cluster, "eu-1", "import paid.csv --event-id old --acknowledge-events").await.unwrap();
        let output = run_operator_command(&cluster, "us-1", "import unpaid.csv --event-id old --deliver-events").await;
        assert_contains(&output.unwrap(), "1 rows exceed max_amount");
        run_operator_command(&cluster, "us-1", "schema seal wins --yes").await.unwrap();
    }
    let late_import = run_operator_command(&cluster, "us-1", "import unpaid.csv --event-id new --deliver-events").await;
    assert_contains(&late_import.unwrap_err(), "2 of 2 rows were rejected");
    for (name, expected) in [("ada", 130), ("bob", 98), ("cy", 1)] {
        assert_eq!(connection.run_command::<i64>(&format!("FINAL wins:{name} WAIT {WAIT_MS}")).await, expected);
    }
    let events = connection.read_feed("prize", "payer", WAIT_MS).await;
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.0.as_str())), ["wins:bob"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_run_prints_the_changes_of_apply_and_makes_none() {
    let cluster = start_cluster(&["eu"], "keyspaces.wins.type = 'tally'").await;
    std::fs::write(cluster.get_directory().join("new.toml"), SCHEMA).unwrap();
    let run_command = async |command| run_operator_command(&cluster, "eu-1", command).await;
    let initial_schema = run_command("schema show").await.unwrap();
    assert_contains(&run_command("schema apply new.toml --dry-run").await.unwrap_err(), "backfill");
    let plan = run_command("schema apply new.toml --backfill --dry-run").await.unwrap();
    assert_contains(&plan, "would have added keyspace rounds: slots(2)");
    assert_eq!(run_command("schema show").await.unwrap(), initial_schema);
    assert_contains(&run_command("schema apply new.toml --backfill").await.unwrap(), &plan.replace("would have ", ""));
    assert_contains(&run_command("schema apply new.toml --backfill --dry-run").await.unwrap(), "No changes.");
}
