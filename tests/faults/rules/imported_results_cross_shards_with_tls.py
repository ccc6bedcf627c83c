"""Imported results become wins in every shard of a cluster with TLS and tokens, and an export shows them as final.

Steps: start two shards with TLS. Add a rule in a file that omits its existing target. Import 600 results, seal them,
and export the wins.
Promises: G5, G6.
Expected: each player's exported total is final and exact.

Tags: wrong, no_control
"""

import json

from harness import Cluster, Verdict, run_checks, wait_until

TARGET_SCHEMA = 'keyspaces.wins = { type = "tally", derived = true }'
SOURCE_SCHEMA = """
[keyspaces.results]
type = "slots(1)"
triggers.count = { outcome = "decided", updates = [{ key = "wins:{value}", event_id = "{name}" }] }
"""


def check_export(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--tls", "--shards", 2, schema=TARGET_SCHEMA)
    deployment, name = cluster.directory / "cluster/deployment", next(iter(cluster.replicas))
    cluster.environment["LATCHDB_CA_FILE"] = str(deployment / "ca.pem")
    cluster.environment["LATCHDB_TOKEN_FILE"] = str(deployment / "secrets/admin.token")
    cluster.run_latchdb("schema", "apply", cluster.write_file("source.toml", SOURCE_SCHEMA), at=name)
    rows = "".join(f"results:{match},0,player{match % 20}\n" for match in range(600))
    cluster.run_latchdb(
        "import", cluster.write_file("results.csv", f"key,index,value\n{rows}"), "--deliver-events", at=name
    )
    cluster.run_latchdb("schema", "seal", "results", "--yes", at=name)
    expected, exported = sorted((f"wins:player{index}", "30", "final") for index in range(20)), []

    def export_wins() -> bool:
        lines = cluster.run_latchdb("export", "--keyspace", "wins", at=name).splitlines()
        rows = [json.loads(line) for line in lines if line.startswith("{")]
        exported[:] = sorted((row["key"], row["value"], row["state"]) for row in rows)
        return exported == expected

    return Verdict(wait_until(export_wins, 20), f"{len(exported)} rows, such as {exported[:2]}")


run_checks(check_export)
