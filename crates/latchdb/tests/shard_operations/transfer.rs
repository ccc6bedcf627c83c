//! `import`, `export`, `backup`, and `restore` with an unchanged number of shards.

use crate::common::{SCHEMA, assert_contains, run_latchdb};
use crate::harness::ShardedCluster;

#[tokio::test(flavor = "multi_thread")]
async fn transfers_every_shard_and_reports_a_missing_one() {
    let mut cluster = ShardedCluster::start(&["eu"], 2, SCHEMA).await;
    let write_rows = |cluster: &ShardedCluster, value: u32| {
        let rows = String::from_iter((0..100).map(|index| format!("best:{index},{value}\n")));
        cluster.write_file("rows.csv", &format!("key,value\n{rows}"));
    };
    write_rows(&cluster, 7);
    assert_eq!(cluster.run_command("import rows.csv").unwrap(), "Imported 100 rows.\n");
    assert_contains(&cluster.run_command("backup whole.backup").unwrap(), "Wrote 100 keys");
    assert_eq!(cluster.export_rows("").len(), 100);
    assert_eq!(cluster.export_rows("--backup-file whole.backup"), cluster.export_rows(""));
    let first_shard_count = cluster.export_rows("--shard 0").len();

    cluster.kill_replicas(&["shard-1"]).unwrap();
    write_rows(&cluster, 8);
    assert_contains(&cluster.run_command("import rows.csv").unwrap_err(), "shard 1: no replica answers");
    for command in ["backup partial.backup", "export"] {
        assert_contains(&cluster.run_command(command).unwrap_err(), "shard 1: no replica answers");
    }
    cluster.run_command("backup partial.backup --allow-incomplete").unwrap();
    assert_contains(&cluster.run_command("export --backup-file partial.backup").unwrap_err(), "lacks shard 1");
    let rows = cluster.export_rows("--backup-file partial.backup --allow-incomplete");
    let count_rows = |text: &str| rows.iter().filter(|row| row.contains(text)).count();
    assert_eq!((count_rows("incomplete"), count_rows(r#""value":"8""#)), (1, first_shard_count));

    let restore = |arguments: &str| {
        let command = format!("restore {arguments} --topology deployment/members.toml --output-directory restored");
        run_latchdb(cluster.get_directory(), &command)
    };
    assert_contains(&restore("partial.backup").unwrap_err(), "lacks shard 1");
    assert_contains(&restore("whole.backup --shards 1").unwrap_err(), "expected at least 2");
    restore("partial.backup --fallback-backup whole.backup").unwrap();

    cluster.restart_shard(1).await;
    cluster.run_command("import rows.csv").unwrap();
    assert!(cluster.export_rows("").iter().all(|row| row.contains(r#""value":"8""#)));
}
