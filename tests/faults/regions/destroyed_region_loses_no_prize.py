"""A destroyed region takes no acknowledged win, result or feed acknowledgement with it, and stops no seal.

Steps: write in eu, and destroy it directly after the last acknowledgement. Seal rounds before and after `declare-destroyed`.
CONTROL=1 destroys nothing.
Promise: D1, D2, D6.
Expected: the survivors have every update, deliver only the unacknowledged event, and seal. An ordinary round stays pending.

Tags: loss
"""

from fault_steps import IS_CONTROL, create_writer, declare_destroyed, read_events, retry_update
from harness import Cluster, Verdict, run_checks
from region_outages import destroy_regions, list_names, list_seal_failures, list_survivors, start_spanning_cluster


def check_destruction(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, round_trip_ms=120)
    survivors, writer_id = list_survivors(cluster, "eu"), create_writer(cluster, "eu-1")
    retry_update(cluster, "eu-1", "TALLY", "wins:paid", "match")
    updates = [("TALLY", "wins:unpaid", "match"), ("FILL", "rounds:last", 0, "ada")]
    updates += [("INCRBY", "points:ada", 5, "DOT", writer_id, 1)]
    cluster.write_updates("eu-1", *updates)
    cluster.write_updates("eu-1", ("FEEDACK", "prize", "payer", "wins:paid"))
    if not IS_CONTROL:
        destroy_regions(cluster, "eu")

    failures = list_seal_failures(cluster, survivors, "rounds:dark")
    for query, expected in (("FINAL", "rounds:last"), ["ada"]), (("PROGRESS", "points:ada"), 5):
        verdict = cluster.check_replies(survivors, query, expected)
        failures += [] if verdict.holds else [verdict.summary]
    for name in survivors:
        if (keys := [event[0] for event in read_events(cluster, name, "prize", "payer")]) != ["wins:unpaid"]:
            failures.append(f"{name} delivers {keys}")
    if not IS_CONTROL:
        retry_update(cluster, "us-1", "FILL", "local_rounds:1", 0, "ada")
        declare_destroyed(cluster, list_names(cluster, "eu"), at="us-spanning")
        failures += list_seal_failures(cluster, survivors, "rounds:declared")
        if (reply := cluster.execute_command("us-1", "FINAL", "local_rounds:1")) is not None:
            failures.append(f"an ordinary round reads {reply} before accept-loss")
    return Verdict(not failures, f"failures: {failures}")


run_checks(check_destruction)
