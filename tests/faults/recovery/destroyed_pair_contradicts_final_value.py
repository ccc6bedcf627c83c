"""K10: two replicas that are declared destroyed while they run answer yes beyond a final value, until the heal.

Steps: of six replicas, partition eu-1 and eu-5, and declare them destroyed at eu-2. Seal a key at 10 with its keyspace.
Send 99 to eu-1, and ask it for 99.
Control: the pair is killed before the declaration, as the runbook demands.
Promise: B12, G5.
Expected: eu-1 does not answer yes.
Cause: the pair receives the same messages as in a partition without a declaration, in which it must accept updates.
journal/bugs/destroyed_replicas_keep_running.md has the proof.

Tags: double
"""

from fault_steps import IS_CONTROL, PAIR_NAMES, declare_destroyed, isolate_pair
from harness import Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nopen = { type = "max" }\n'


def check_answer(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6, schema=SCHEMA)
    cluster.write_updates("eu-2", ("MAX", "open:ada", 10))
    isolate_pair(cluster)
    if IS_CONTROL:
        cluster.kill_replicas(*PAIR_NAMES)
    declare_destroyed(cluster, PAIR_NAMES, at="eu-2")
    cluster.accept_loss("eu-2")
    cluster.run_latchdb("schema", "seal", "open", "--yes", at="eu-2")
    cluster.require_replies(["eu-2"], ("FINAL", "open:ada"), 10)
    cluster.execute_command("eu-1", "MAX", "open:ada", 99)
    reply = cluster.execute_command("eu-1", "ATLEAST", "open:ada", 99)
    return Verdict(reply != 1, f"after FINAL 10 at eu-2, ATLEAST 99 at eu-1 replies {reply!r}, expected no yes")


run_checks(check_answer)
