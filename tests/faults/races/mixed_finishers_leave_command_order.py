"""The finishers of a pipeline or request rank in its order, on every interface and in every topology.

Steps, without any fault: each request has 120 random increments of 25 keys, with the writers of three replicas. A key finishes
two races, and gets increments before and after each finisher. The requests use RESP, HTTP and both libraries. They go to a learner,
to a keyspace that survives a region, to two shards, and to a cluster that is still at the wire version of `LATCHDB_0_5_0`.
With CONTROL=1, one replica issues all writers.
Promises: Q18, Q47. Expected: every update is acknowledged, and the positions are those of running the commands one at a time.
G4 exempts the finishers that a library retries, as after a pause of a replica. A request is exempt only if the replicas' counters show a retry
and such a pause. Its finishers must still get the positions of their request, and another request must have the exact order.

Tags: wrong
"""

import itertools
import json
import os
import random
import time
from collections import Counter

from clients_support import RustClient
from fault_steps import IS_CONTROL, create_writer, retry_update
from harness import BINARY, EU_NAMES, Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from overload_support import start_regions_with_learner
from topology_fixtures import start_topology
from upgrade_support import list_race_positions, replace_executable, use_executable

latchdb = import_client()
THRESHOLDS = {"lap": 4, "race": 9}
SCHEMA = """
[keyspaces.kills]
type = "counter"
hash_tag = "cup"
survives = "SURVIVES"
""" + "".join(
    f'triggers.{name} = {{ at_least = {threshold}, first = 1000, groups = ["payer"] }}\n'
    for name, threshold in THRESHOLDS.items()
)
REGIONAL_SCHEMA = SCHEMA.replace("SURVIVES", "failure_group")
KEY_COUNT, INCREMENT_COUNT, MAX_REQUEST_COUNT = 25, 120, 3
# A pause that closes no stream causes a retry only if it approaches the 2 s of a provisional claim.
MIN_PAUSE_SECONDS = 1.5
ATTEMPT_COUNTERS = ("acknowledged_updates", "refused_updates", "unknown_updates")


def send_increments(cluster, name, interface, increments):
    """Each increment is a key, an amount, a writer ID and a sequence."""
    fields = ("key", "amount", "writer_id", "sequence")
    steps = [{"command": "incrby", **dict(zip(fields, increment, strict=True))} for increment in increments]
    if interface == "resp":
        commands = [("INCRBY", key, amount, "DOT", *dot) for key, amount, *dot in increments]
        require_equal(set(map(str, cluster.open_session(name).execute_pipeline(commands))), {"OK"}, "RESP replies")
    elif interface == "http":
        updates = [step | {"writer_id": str(step["writer_id"])} for step in steps]
        results = json.loads(cluster.send_http_request(name, "/v1/updates", {"updates": updates}))["results"]
        require_equal({result["status"] for result in results}, {"acknowledged"}, "HTTP results")
    elif interface == "rust":
        with RustClient(cluster, [name]) as client:
            require_equal(set(map(str, client.run_steps(*steps))), {"ok"}, "results of the Rust library")
    else:
        with latchdb.Client([cluster.get_address(name)]) as client:
            client.submit_updates(
                latchdb.Increment(key, amount, dot=latchdb.Dot(latchdb.Writer(writer_id, "*"), sequence))
                for key, amount, writer_id, sequence in increments
            )


def sum_counters(cluster, *names):
    return sum(status["counters"][name] for status in map(cluster.get_status, cluster.replicas) for name in names)


def list_finishers(increments, threshold):
    totals, keys = Counter(), []
    for key, amount, *_ in increments:
        if totals[key] < threshold <= totals[key] + amount:
            keys.append(key)
        totals[key] += amount
    return keys


def send_requests(cluster, name, writers):
    """Returns the increments of all requests, and the keys of the exempt ones. Each interface ends with one that is not exempt."""
    sequences = {writer_id: itertools.count(2) for writer_id in writers}
    generator, all_increments, retried_keys = random.Random(1), [], set()
    closed_stream_count = sum_counters(cluster, "closed_streams")
    for interface in ("resp", "http", "python", "rust"):
        for request_index in range(MAX_REQUEST_COUNT):
            increments = []
            for _ in range(INCREMENT_COUNT):
                key = f"kills:{{cup}}{interface}{'+' * request_index}-{generator.randrange(KEY_COUNT)}"
                amount, writer_id = generator.randint(1, 4), generator.choice(writers)
                increments.append((key, amount, writer_id, next(sequences[writer_id])))
            initial_count, started_at = sum_counters(cluster, *ATTEMPT_COUNTERS), time.monotonic()
            send_increments(cluster, name, interface, increments)
            all_increments += increments
            is_paused = time.monotonic() - started_at >= MIN_PAUSE_SECONDS
            is_paused |= sum_counters(cluster, "closed_streams") > closed_stream_count
            is_retried = sum_counters(cluster, *ATTEMPT_COUNTERS) - initial_count > INCREMENT_COUNT
            is_exempt = interface in ("python", "rust") and is_paused and is_retried
            if not is_exempt:
                break
            retried_keys.update(key for key, *_ in increments)
        require_equal(is_exempt, False, f"the exemption of the last request of {interface}")
    return all_increments, retried_keys


def check_interfaces(cluster, name, issuers, feed_options=()):
    writers = [int(create_writer(cluster, issuers[0] if IS_CONTROL else issuer)) for issuer in issuers]
    for writer_id in writers:
        retry_update(cluster, name, "INCRBY", "kills:{cup}setup", 1, "DOT", writer_id, 1)
    (increments, retried_keys), position_count = send_requests(cluster, name, writers), 0
    for trigger, threshold in THRESHOLDS.items():
        finishers = list_finishers(increments, threshold)

        def list_winners(trigger=trigger):
            positions = list_race_positions(cluster, name, trigger, feed_options)
            return sorted(positions, key=positions.get)

        wait_until(lambda finishers=finishers: len(list_winners()) == len(finishers), 30)
        winners = list_winners()
        if missing_or_extra_keys := set(winners) ^ set(finishers):
            return Verdict(False, f"{trigger} has missing or extra winners: {sorted(missing_or_extra_keys)[:3]}")
        # An exempt key is compared by the name of its request.
        actual, expected = (
            [key.rpartition("-")[0] if key in retried_keys else key for key in keys] for keys in (winners, finishers)
        )
        if pairs := [pair for pair in zip(actual, expected, strict=True) if pair[0] != pair[1]]:
            return Verdict(False, f"{len(pairs)} positions of {trigger} are wrong (actual, expected): {pairs[:3]}")
        position_count += len(set(finishers) - retried_keys)
    return Verdict(True, f"{position_count} positions follow the command order; {len(retried_keys)} keys were retried")


def check_learner(cluster: Cluster) -> Verdict:
    learner = start_regions_with_learner(cluster, "eu", "--no-proxy", schema=REGIONAL_SCHEMA)
    return check_interfaces(cluster, learner, [name for name in cluster.replicas if name != learner][:3])


def check_spanning_keyspace(cluster: Cluster) -> Verdict:
    start_topology(cluster, "spanning", schema=SCHEMA)
    spanning_names = [name for name, replica in cluster.replicas.items() if replica["spanning"]]
    return check_interfaces(cluster, "eu-1", spanning_names)


def check_shards(cluster: Cluster) -> Verdict:
    shards = start_topology(cluster, "shards", schema=SCHEMA)
    shard = shards.find_shard("kills:{cup}")
    names = shards.list_names(shard)
    return check_interfaces(cluster, names[0], names, ("SHARD", shard, shards.shard_count))


def check_previous_wire_version(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_5_0"]):
        cluster.start_regions("eu", "--no-proxy", schema=REGIONAL_SCHEMA)
    for name in EU_NAMES:
        replace_executable(cluster, name, BINARY)
    require_equal(cluster.get_status("eu-1")["wire_version"], 7, "the wire version")
    return check_interfaces(cluster, "eu-1", EU_NAMES)


run_checks(check_learner, check_spanning_keyspace, check_shards, check_previous_wire_version)
