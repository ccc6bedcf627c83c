"""K10: replicas that run after `declare-destroyed` cause an alarm, and a wiped survivor copies nothing from them.

Steps: of six replicas, partition eu-1 and eu-5, and declare them destroyed at eu-2. Seal a key at 10, in the keyspace
seal of `open`. The pair then acknowledges 99 for that key. In the first check, heal. In the second, first start eu-3
with an empty disk on the side of the pair, and heal afterwards.
Control: the pair is killed before the declaration, as the runbook demands.
Promise: B9, B10, B11, B12, G5.
Expected, first check: the 99 is refused, or the members raise an alarm after the heal. Second check: after the heal,
the members agree on the final value 10, and eu-3 has never answered yes to 99.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    MAJORITY_NAMES,
    PAIR_NAMES,
    declare_destroyed,
    isolate_pair,
    list_alarms,
    partition_network,
    query_replicas,
)
from harness import Cluster, Verdict, run_checks, wait_until
from resp import Reply

SCHEMA = '[keyspaces]\nopen = { type = "max" }\n'


def write_after_declaration(cluster: Cluster) -> Reply:
    cluster.start_regions("eu", replica_count=6, schema=SCHEMA)
    cluster.write_updates("eu-2", ("MAX", "open:ada", 10))
    time.sleep(1)
    isolate_pair(cluster)
    if IS_CONTROL:
        cluster.kill_replicas(*PAIR_NAMES)
    declare_destroyed(cluster, PAIR_NAMES, at="eu-2")
    cluster.accept_loss("eu-2")
    cluster.run_latchdb("schema", "seal", "open", "--yes", at="eu-2")
    cluster.require_replies(MAJORITY_NAMES, ("FINAL", "open:ada"), 10)
    return cluster.execute_command("eu-1", "MAX", "open:ada", 99)


def check_acknowledgement(cluster: Cluster) -> Verdict:
    reply = write_after_declaration(cluster)
    cluster.run_action("heal")
    wait_until(lambda: reply != "OK" or list_alarms(cluster, MAJORITY_NAMES), 12)
    alarms = list_alarms(cluster, MAJORITY_NAMES)
    summary = f"MAX 99 after FINAL 10 gets {reply!r}; alarms after the heal {alarms}, expected a refusal or an alarm"
    return Verdict(reply != "OK" or bool(alarms), summary)


def check_wiped_survivor(cluster: Cluster) -> Verdict:
    write_after_declaration(cluster)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    partition_network(cluster, [*PAIR_NAMES, "eu-3"], ["eu-2", "eu-4", "eu-6"])
    cluster.start_replicas("eu-3")
    has_answered_yes = wait_until(lambda: cluster.execute_command("eu-3", "ATLEAST", "open:ada", 99) == 1, 10)
    cluster.run_action("heal")
    time.sleep(15)
    values = query_replicas(cluster, MAJORITY_NAMES, "FINAL", "open:ada")
    return Verdict(
        set(values.values()) == {10} and not has_answered_yes,
        f"the wiped eu-3 answered yes to 99: {has_answered_yes}; 15 s after the heal FINAL is {values}, expected 10; "
        f"alarms {list_alarms(cluster, MAJORITY_NAMES)}",
    )


run_checks(check_acknowledgement, check_wiped_survivor)
