#!/usr/bin/env python3
"""Measures the main job on kernel networking with 1,500-byte packets, under one kind of fault.

It needs root, `ip`, `cc`, `curl` and /dev/net/tun, and creates its own network namespaces. Each scenario prints a RESULT
line that compares a condition with the same cluster without it, and then checks the history of all its runs.
If the extra client of standings writes for 10 s beyond a run, that check reports a late convergence.
Raise --duration-s then.
"""

import argparse
import contextlib
import dataclasses
import functools
import random
import signal
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from emulated_cluster import ClusterOptions, start_emulated_cluster
from emulated_load import LoadRunner, print_comparison, sleep_until
from emulated_network import CLEAR_LINK, CUT_LINK, LinkConditions
from heal_phases import print_phases
from pinned_cluster import DEFAULT_BINARY

# It exceeds the 10 s for which the preload lengthens the replicas' intervals.
WARMUP_S = 10
REDELIVERY_SCHEMA = """
[keyspaces.season]
type = "tally(100)"
triggers.season_prize = { at_least = 100, groups = ["payer"] }
"""
STANDINGS_SCHEMA = """
[keyspaces.plain]
type = "map(max)"
[keyspaces.top]
type = "map(max)"
progress_top = 100
progress_cap = 1000000000
[keyspaces.ranks]
type = "map(max)"
progress_top = 100
progress_above = 100000
progress_cap = 1000000000
"""


@contextlib.contextmanager
def start_runner(
    arguments: argparse.Namespace,
    regions: str,
    replicas_per_region: int = 3,
    extra_schema: str = "",
    unused_replicas: tuple[str, ...] = (),
) -> Iterator[LoadRunner]:
    """`regions` and `replicas_per_region` are the scenario's defaults, which `arguments` can replace."""
    options = ClusterOptions(
        binary=arguments.latchdb,
        parent_directory=arguments.directory,
        regions=(arguments.regions or regions).split(","),
        replicas_per_region=arguments.replicas_per_region or replicas_per_region,
        first_region_size=arguments.first_region_size,
        has_spanning_members=arguments.spanning,
        unused_replicas=unused_replicas,
        extra_schema=extra_schema,
        settings="\n".join(arguments.setting),
        mtu=arguments.mtu,
        congestion_control=arguments.congestion_control,
        uses_tls=arguments.tls,
        machine_mbit_per_s=arguments.machine_mbit_per_s,
    )
    with start_emulated_cluster(options) as cluster:
        runner = LoadRunner(cluster, arguments.keys, arguments.report_directory)
        cluster.network.set_links(get_base_conditions(arguments))
        yield runner
        runner.check_history()


def get_base_conditions(arguments: argparse.Namespace) -> LinkConditions:
    return dataclasses.replace(CLEAR_LINK, jitter_ms=arguments.jitter_ms, is_udp_blocked=arguments.block_udp)


def measure_loss(arguments: argparse.Namespace) -> None:
    """Sends one region's share of the peak over a round trip of 160 ms, with each of --loss-percents."""
    with start_runner(arguments, "eu,ap") as runner:
        run_load = functools.partial(
            runner.run_load, rate=arguments.rate or 425_000, arguments=["--region-weights=eu=16"]
        )
        run_load("warm-up", duration_s=WARMUP_S)
        baseline = run_load("no loss", duration_s=arguments.duration_s)
        for percent in arguments.loss_percents:
            lossy = dataclasses.replace(
                get_base_conditions(arguments), loss_percent=percent, burst_ms=arguments.burst_ms
            )
            runner.cluster.network.set_links(lossy)
            label = f"{percent}% loss"
            print_comparison(label, run_load(label, duration_s=arguments.duration_s), baseline)


def measure_narrow_link(arguments: argparse.Namespace) -> None:
    """Limits the links to the last region to each of --link-percents of their traffic, from second 1, and compares from 3 s
    later. With --only-first-link, other regions offer a detour. --cut-s adds a cut at second 8."""
    rate, base = arguments.rate or 200_000, get_base_conditions(arguments)
    with start_runner(arguments, "eu,us") as runner:
        network = runner.cluster.network

        def set_last_links(conditions: LinkConditions) -> None:
            for region in network.regions[: 1 if arguments.only_first_link else -1]:
                network.set_link(region, network.regions[-1], conditions)
                network.set_link(network.regions[-1], region, conditions)

        def limit_links(mbit_per_s: float, end_time: float) -> None:
            narrow = dataclasses.replace(base, mbit_per_s=mbit_per_s)
            time.sleep(1)
            set_last_links(narrow)
            if arguments.cut_s:
                time.sleep(7)
                set_last_links(CUT_LINK)
                time.sleep(arguments.cut_s)
                set_last_links(narrow)
            sleep_until(end_time)
            network.set_links(base)

        runner.run_load("warm-up", rate, WARMUP_S)
        baseline = runner.run_load("unlimited link", rate, arguments.duration_s)
        for percent in arguments.link_percents:
            label = f"link with {percent}%"
            inject_fault = functools.partial(limit_links, baseline.link_mbit_per_s * percent / 100)
            print_comparison(label, runner.run_load(label, rate, arguments.duration_s, inject_fault), baseline, 4)
            # The windows of the second hub and of repair grow slowly after congestion.
            print_comparison("widened link", runner.run_load("widened link", rate, arguments.recovery_s), baseline)


def measure_cut_link(arguments: argparse.Namespace) -> None:
    """Cuts only the link between eu and ap, from second 1, and compares from 2 s later. The detour is 20 ms longer."""
    rate = arguments.rate or 150_000
    with start_runner(arguments, "eu,us,ap") as runner:
        network = runner.cluster.network

        def cut_links(links: list[tuple[str, str]], end_time: float) -> None:
            time.sleep(1)
            for source, destination in links:
                network.set_link(source, destination, CUT_LINK)
            sleep_until(end_time)
            network.set_links(get_base_conditions(arguments))

        runner.run_load("warm-up", rate, WARMUP_S)
        baseline = runner.run_load("all links", rate, arguments.duration_s)
        for label, links in [("one direction cut", [("eu", "ap")]), ("link cut", [("eu", "ap"), ("ap", "eu")])]:
            result = runner.run_load(label, rate, arguments.duration_s, functools.partial(cut_links, links))
            print_comparison(label, result, baseline, 3)


def measure_heal(arguments: argparse.Namespace) -> None:
    """Cuts ap off for --cut-s from second 1, and heals it with the first of --loss-percents. Prints the delta's phases."""
    rate, cut_s = arguments.rate or 425_000, arguments.cut_s or 30
    lossy = dataclasses.replace(get_base_conditions(arguments), loss_percent=arguments.loss_percents[0])
    with start_runner(arguments, "eu,ap") as runner:
        network, heal_times = runner.cluster.network, []

        def cut_region(_end_time: float) -> None:
            time.sleep(1)
            network.set_links(CUT_LINK)
            time.sleep(cut_s)
            heal_times.append(time.time())
            network.set_links(lossy)

        duration_s = round(1 + cut_s + arguments.duration_s)
        runner.run_load("heal", rate, duration_s, cut_region, ["--region-weights=eu=4"])
        print_phases(runner.cluster.directory, heal_times[0])


def repeat_stalls(stall: Callable[[float], None], end_time: float) -> None:
    """Calls `stall` with 50 to 300 ms about once a second."""
    generator = random.Random(1)
    while time.time() < end_time - 1.5:
        time.sleep(generator.uniform(0.5, 1.2))
        stall(generator.uniform(0.05, 0.3))


def measure_slow_origin(arguments: argparse.Namespace) -> None:
    """Pauses an origin without clients in a region of nine, or stalls its disk. The control pauses a learner."""
    rate, origin, learner = arguments.rate or 100_000, "eu-5", "eu-9"
    with start_runner(arguments, "eu", replicas_per_region=9, unused_replicas=(origin, learner)) as runner:
        cluster = runner.cluster
        for name in cluster.replicas:
            cluster.set_disk(name, min_sync_ms=2, max_sync_ms=10, mb_per_s=125)
        print(
            "origins:",
            [name for name in cluster.replicas if "is_origin=true" in cluster.get_log_path(name).read_text()],
        )
        baseline = runner.run_load("no fault", rate, arguments.duration_s)
        stalls = {
            "learner pauses": functools.partial(cluster.pause_replica, learner),
            "origin pauses": functools.partial(cluster.pause_replica, origin),
            "origin disk stalls": functools.partial(cluster.stall_disk, origin),
        }
        for label, stall in stalls.items():
            result = runner.run_load(label, rate, arguments.duration_s, functools.partial(repeat_stalls, stall))
            print_comparison(label, result, baseline)


def measure_redelivery(arguments: argparse.Namespace) -> None:
    """Redelivers wins that have counted already, as a consumer with a reset offset does, and measures other clients."""
    # The replicas pace the consumer, which stops after 23 s at the latest.
    rate, duration_s = arguments.rate or 100_000, max(arguments.duration_s, 20)
    with start_runner(arguments, "eu,us", extra_schema=REDELIVERY_SCHEMA) as runner:

        def redeliver_wins(connection_count: int, win_count: int, _end_time: float) -> None:
            time.sleep(1)
            runner.send_commands("TALLY season:%r100000 match%r10", 3_000_000, win_count, connection_count, 500)

        runner.send_commands("TALLY season:%d10 match%m10", 500_000, 1_000_000)
        runner.run_load("warm-up", rate, WARMUP_S)
        baseline = runner.run_load("no redelivery", rate, duration_s)
        for connection_count, win_count in [(6, 1_500_000), (60, 3_500_000), (300, 6_000_000)]:
            label = f"{connection_count * 500} in flight"
            inject_fault = functools.partial(redeliver_wins, connection_count, win_count)
            print_comparison(label, runner.run_load(label, rate, duration_s, inject_fault), baseline)


def measure_standings(arguments: argparse.Namespace) -> None:
    """Sends 500,000 scores a second to a leaderboard of a million members, without and with live standings."""
    rate = arguments.rate or 100_000
    with start_runner(arguments, "eu", extra_schema=STANDINGS_SCHEMA) as runner:

        def send_scores(keyspace: str, _end_time: float) -> None:
            runner.send_commands(f"MAX {keyspace}:season %d1 AT p%r1000000", 500_000, 2_000_000)

        baseline = runner.run_load("no leaderboard", rate, arguments.duration_s)
        for keyspace in ["plain", "top", "ranks"]:
            result = runner.run_load(keyspace, rate, arguments.duration_s, functools.partial(send_scores, keyspace))
            print_comparison(keyspace, result, baseline)


SCENARIOS = {
    "loss": measure_loss,
    "narrow-link": measure_narrow_link,
    "cut-link": measure_cut_link,
    "heal": measure_heal,
    "slow-origin": measure_slow_origin,
    "redelivery": measure_redelivery,
    "standings": measure_standings,
}


def parse_arguments() -> argparse.Namespace:
    epilog = "\n".join(f"{name}: {scenario.__doc__}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=list(SCENARIOS))
    parser.add_argument("--latchdb", default=DEFAULT_BINARY, help="the binary (default: the release build)")
    parser.add_argument("--directory", default="/dev/shm", help="where to create the data directories, on tmpfs")
    parser.add_argument("--report-directory", type=Path, help="an existing directory that receives each run's JSON")
    parser.add_argument("--duration-s", type=int, default=12, help="the measured time of each run")
    parser.add_argument("--rate", type=int, help="updates a second (default: the scenario's)")
    parser.add_argument("--keys", type=int, default=600_000)
    parser.add_argument("--regions", help="a list from eu,us,ap,sa (default: the scenario's)")
    parser.add_argument("--replicas-per-region", type=int, help="(default: the scenario's)")
    parser.add_argument("--first-region-size", type=int, help="(default: --replicas-per-region)")
    parser.add_argument("--spanning", action="store_true", help='adds spanning members and survives = "region"')
    parser.add_argument("--tls", action="store_true", help="not with the scenarios redelivery and standings")
    parser.add_argument("--setting", action="append", default=[], help="a line of TOML after the topology's [limits]")
    parser.add_argument("--machine-mbit-per-s", type=float, default=0, help="gives each replica a limited interface")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--congestion-control", choices=["bbr", "cubic"], default="bbr", help="of the emulated kernel")
    parser.add_argument("--block-udp", action="store_true", help="drops all UDP between regions after the preload")
    parser.add_argument("--jitter-ms", type=float, default=0)
    parser.add_argument("--loss-percents", type=float, nargs="*", default=[0.1, 1], help="for loss and heal")
    parser.add_argument("--burst-ms", type=float, default=0, help="for loss: the length of each lost period")
    parser.add_argument("--link-percents", type=float, nargs="+", default=[94, 60], help="for narrow-link")
    parser.add_argument("--only-first-link", action="store_true", help="for narrow-link")
    parser.add_argument("--recovery-s", type=int, default=8, help="for narrow-link: the run after each limit")
    parser.add_argument("--cut-s", type=float, default=0, help="for narrow-link and heal")
    arguments = parser.parse_args()
    if arguments.tls and arguments.scenario in ("redelivery", "standings"):
        parser.error(f"the scenario {arguments.scenario} does not support --tls")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    # Unwinding removes the data directories.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    SCENARIOS[arguments.scenario](arguments)


if __name__ == "__main__":
    main()
