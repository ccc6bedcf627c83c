"""Finishers keep the order of their tokens in a minority that was cut off before their race was proposed.

Steps: 21 keys lack one win each. Cut two of six replicas off, add a race at the other four, and finish a key there. In that
session, finish 20 more at the two alternately. Heal, and then send any that were refused.
CONTROL=1 adds the race before the partition.
Promise: Q34.
Expected: the positions follow the order of the acknowledgements.

Tags: wrong
"""

import itertools
import time

from fault_steps import IS_CONTROL, PAIR_NAMES, SIX_NAMES, isolate_pair
from harness import Cluster, Verdict, require_equal, run_checks
from race_order import check_order, send_after
from resp import Error

OLD_SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
NEW_SCHEMA = OLD_SCHEMA + 'triggers.race = { at_least = 2, first = 100, groups = ["payer"] }\n'


def add_race(cluster: Cluster) -> None:
    arguments = "schema", "apply", cluster.write_file("new.toml", NEW_SCHEMA), "--backfill", "--timeout-seconds", 8
    is_confirmed, output = cluster.try_latchdb(*arguments, at="eu-2")
    require_equal(is_confirmed or (not IS_CONTROL and "the race is added" in output), True, f"the addition: {output}")
    time.sleep(3)


def check_finishers(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6, schema=OLD_SCHEMA)
    keys = ["wins:first", *(f"wins:{index}" for index in range(20))]
    cluster.write_updates("eu-2", *(("TALLY", key, "earlier-match") for key in reversed(keys)))
    cluster.require_replies(SIX_NAMES, ("ATLEAST", keys[0], 1), 1)
    for run_step in (add_race, isolate_pair) if IS_CONTROL else (isolate_pair, add_race):
        run_step(cluster)
    token = send_after(cluster.open_session("eu-2"), "new", ("TALLY", keys[0], "match"))
    for key, name in zip(keys[1:], itertools.cycle(PAIR_NAMES)):
        if isinstance(cluster.execute_command(name, "TALLY", key, "match", "AFTER", token), Error):
            cluster.run_action("heal")
            cluster.require_replies(SIX_NAMES, ("ATLEAST", keys[0], 2), 1)
            time.sleep(8)
        token = send_after(cluster.open_session(name), token, ("TALLY", key, "match"))
    cluster.run_action("heal")
    return check_order(cluster, {"race": keys})


run_checks(check_finishers)
