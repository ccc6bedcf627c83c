"""The timeouts of different kinds of update in one pipeline do not add up during a partition.

Steps: cut region eu off from us. On each of 100 connections to eu-1, send one pipeline of 150 updates to a few keys of its own:
fills, seals, tallies, rulings, acknowledgements, and increments of writers of three replicas, with and without a home region.
CONTROL=1 leaves the partition out.
Promise: Q1. Expected: every reply within 5 s, with a margin of 1 s.

Tags: promise, timed
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, create_writer
from harness import Cluster, Verdict, run_checks
from resp import Command

CONNECTION_COUNT = 100
PIPELINE_LENGTH = 150
MAX_REPLY_SECONDS = 6
SCHEMA = "[keyspaces]" + "".join(
    f"""
    {scope}_rounds = {{ type = "slots(2)"{home} }}
    {scope}_finals = {{ type = "slots(2)", requires_seal = true{home} }}
    {scope}_shots = {{ type = "counter", sealable = true{home} }}
    {scope}_wins = {{ type = "tally", sealable = true{home}, triggers.{scope} = {{ at_least = 2, groups = ["payer"] }} }}
    """
    for scope, home in (("all", ""), ("eu", ', home_region = "eu"'), ("us", ', home_region = "us"'))
)


def draw_update(generator: random.Random, connection_index: int, writers: list[str], sequence: int) -> Command:
    scope, name = generator.choice(["all", "all", "eu", "us"]), f"{connection_index}-{generator.randrange(2)}"
    frequent_updates = [
        ("FILL", f"{scope}_rounds:{name}", generator.randrange(2), generator.choice("aab")),
        ("FILL", f"{scope}_finals:{name}", generator.randrange(2), generator.choice("aab")),
        ("SEAL", f"{scope}_{generator.choice(['finals', 'shots', 'wins'])}:{name}"),
        ("INCRBY", f"{scope}_shots:{name}", 1, "DOT", generator.choice(writers), sequence),
        ("TALLY", f"{scope}_wins:{name}", generator.randrange(4)),
    ]
    rare_updates = [("FEEDACK", scope, "payer", f"{scope}_wins:{name}"), ("RULE", f"{scope}_rounds:{name}", 0, "c")]
    return generator.choice(4 * frequent_updates + rare_updates)


def check_reply_times(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms=30", schema=SCHEMA)
    writers = [create_writer(cluster, name) for name in ("eu-1", "eu-2", "us-1")]
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    time.sleep(3)

    def time_pipeline(index: int) -> float:
        generator, sequences = random.Random(index), range(index * PIPELINE_LENGTH, (index + 1) * PIPELINE_LENGTH)
        updates = [draw_update(generator, index, writers, sequence + 1) for sequence in sequences]
        connection = cluster.open_session("eu-1")
        connection.send_commands(updates)
        start_time = time.monotonic()
        for _ in updates:
            connection.read_reply()
        return time.monotonic() - start_time

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        durations = list(pool.map(time_pipeline, range(CONNECTION_COUNT)))
    late_count = sum(duration > MAX_REPLY_SECONDS for duration in durations)
    summary = f"{late_count} pipelines took over {MAX_REPLY_SECONDS} s, and the slowest {max(durations):.1f} s"
    return Verdict(late_count == 0, summary)


run_checks(check_reply_times)
