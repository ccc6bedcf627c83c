"""The keyspaces with `survives = "region"` can be backed up, sealed and added to until a destroyed region's loss is accepted.

Steps: write wins in every region, and destroy eu. Take backups before and after `declare-destroyed`, and add a keyspace. Run
no `accept-loss`. CONTROL=1 destroys nothing.
Promise: O13.
Expected: a plain backup fails. One with `--spanning-keyspaces` has every win, and marks only the other keyspaces.

Tags: loss
"""

from fault_steps import IS_CONTROL, declare_destroyed
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import (
    REGION_SCHEMA,
    destroy_regions,
    list_names,
    list_seal_failures,
    repeat_update,
    start_spanning_cluster,
)

WRITERS = ["us-1", "ap-spanning", "eu-1", "eu-spanning"]


def list_backup_failures(cluster: Cluster, file_name: str) -> list[str]:
    failures = []
    if cluster.try_latchdb("backup", f"{file_name}.whole", "--timeout-seconds", 4, at="us-1")[0] != IS_CONTROL:
        failures.append(f"the result of a plain backup is wrong while eu is {file_name}")
    has_succeeded, output = cluster.try_latchdb("backup", file_name, "--spanning-keyspaces", at="us-1")
    if not has_succeeded:
        return [f"the backup fails while eu is {file_name}: {output}"]

    def export_rows(keyspace: str) -> str:
        path = cluster.directory / f"{file_name}-{keyspace}.csv"
        options = ("--spanning-keyspaces", "--keyspace", keyspace, "--output-file", path)
        cluster.run_latchdb("export", "--backup-file", file_name, *options)
        return path.read_text()

    rows = export_rows("wins")
    if "incomplete" in rows or not all(name in rows for name in WRITERS):
        failures.append(f"the wins of {file_name} are {rows!r}")
    if ("incomplete" in export_rows("best")) == IS_CONTROL:
        failures.append(f"{file_name} has the wrong mark for an ordinary keyspace")
    return failures


def check_backups(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    for name in WRITERS:
        require_equal(repeat_update(cluster, name, ("TALLY", f"wins:{name}", "match-1")), "OK", "reply to TALLY")
    if not IS_CONTROL:
        destroy_regions(cluster, "eu")
    failures = list_backup_failures(cluster, "unreachable")
    if not IS_CONTROL:
        declare_destroyed(cluster, list_names(cluster, "eu"), at="us-spanning")
    failures += list_backup_failures(cluster, "destroyed")
    schema_file = cluster.write_file("added.toml", REGION_SCHEMA + '\n[keyspaces.cups]\ntype = "slots(1)"\n')
    has_succeeded, output = cluster.try_latchdb("schema", "apply", schema_file, at="ap-1")
    failures += list_seal_failures(cluster, ["us-1", "ap-spanning"], "cups:a") if has_succeeded else [output]
    return Verdict(not failures, "; ".join(failures) or "both backups have every win")


run_checks(check_backups)
