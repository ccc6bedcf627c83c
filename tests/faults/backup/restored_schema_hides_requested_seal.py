"""`schema show` names a seal that was requested before the backup, and that takes effect after `accept-loss`.

Steps: cut the regions apart, so that `schema seal` in eu records its request and times out. Take a backup there with `--allow-incomplete`,
and restore it. Run `schema show`, replay an update, and run `accept-loss`.
Promises: docs/backup.md#restore.
Expected: the schema has a comment on the requested seal. The update is accepted, and the keyspace is sealed afterwards.

Tags: promise
"""

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster


def read_table_header(cluster: Cluster) -> str:
    return cluster.run_latchdb("schema", "show", at="eu-1").splitlines()[0]


def check_schema(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema='keyspaces.wins.type = "tally"\n')
    cluster.run_action("partition", "eu", "us")
    _, output = cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 3, at="eu-1")
    require_equal("refuses updates here" in output, True, f"a recorded request: {output}")
    cluster.run_latchdb("backup", "incomplete.backup", "--allow-incomplete", at="eu-1")

    start_restored_cluster(cluster, "incomplete.backup", "--regions", "eu", "--allow-incomplete")
    header = read_table_header(cluster)
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: read_table_header(cluster).endswith("# sealed"), 30), True, "the seal")
    return Verdict(header.endswith("# its seal is requested"), f"before `accept-loss`, the schema has {header!r}")


run_checks(check_schema)
