"""Cuts power while a large state delta is installed, and compares the replicas with an exact model (G1, G3 to G6, F1).

README.md describes the arguments.
"""

import argparse
import hashlib
import random
import re
import shutil
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from aged_keys import ModelViolation, Request, compare_sets, count_digests, send_requests
from harness import BINARY, Cluster, Verdict, require_equal, run_checks, wait_until
from power_load import Deployment, save_directory
from resp import Error

SCHEMA = """
[keyspaces]
wins = { type = "tally", progress_cap = 1000, triggers.prize = { at_least = 1, groups = ["payer"] } }
shots = { type = "counter", progress_cap = 1000 }
best = { type = "max" }
rounds = { type = "slots(2)" }
"""
ABSENCES = ("paused", "stopped", "wiped")
DELTA_PATTERN = re.compile(r"(downloading|installed|abandoned) a state delta")
PIPELINE_LENGTH = 10_000


def build_result(generation: int, index: int) -> str:
    return hashlib.sha512(b"%d %d" % (generation, index)).hexdigest()


class Model:
    """Each generation adds 1 to every number. It adds as many tallies and rounds, of which every fourth stays incomplete."""

    def __init__(self, key_count: int) -> None:
        self.key_count, self.generation = key_count, 0
        self.rows: set[str] = set()

    def build_updates(self, writer: str) -> list[Request]:
        self.generation += 1
        generation, commands = self.generation, []
        for index in range(self.key_count):
            key, result = f"{generation}-{index}", build_result(generation, index)
            commands += [
                ("INCRBY", f"shots:{index}", 1, "DOT", writer, index + 1),
                ("MAX", f"best:{index}", generation),
            ]
            commands += [("TALLY", f"wins:{index}", generation), ("TALLY", f"wins:{key}", 1)]
            self.rows.add(f"wins:{key},1,open")
            for slot_index in range(2 if index % 4 else 1):
                commands.append(("FILL", f"rounds:{key}", slot_index, result))
                self.rows.add(f"rounds:{key},{slot_index},{result},{'final' if index % 4 else 'open'}")
        return [(command, ["OK", Error("DUPLICATE")]) for command in commands]

    def list_rows(self) -> set[str]:
        keys = (f"{keyspace}:{index}" for keyspace in ("wins", "shots", "best") for index in range(self.key_count))
        return self.rows | {f"{key},{self.generation},open" for key in keys}


def export_rows(cluster: Cluster, name: str) -> set[str]:
    """Returns each row's values, without the repeated total of a tally."""
    output = cluster.try_latchdb("export", at=name)[1]
    output = re.sub(r',"tally_total":"\d+"|"\w+":|["{}]', "", output)
    return {line for line in output.splitlines() if not line.startswith("Exported")}


def acknowledge_prizes(cluster: Cluster, name: str, model: Model) -> None:
    """The feed of `name` must have exactly the new tallies. Leaves those of odd indexes for the next generation."""
    indexes, generation = range(model.key_count), model.generation
    earlier_prefix = f"{generation - 1}-" if generation > 1 else ""
    earlier_keys = [f"wins:{earlier_prefix}{index}" for index in (indexes[1::2] if generation > 1 else indexes)]
    new_keys = [f"wins:{generation}-{index}" for index in indexes]

    def read_keys() -> set[str]:
        connection, keys, page = cluster.open_session(name), set(), ["0", True]
        while not isinstance(page, Error) and page[1]:
            page = connection.execute_command("FEED", "prize", "payer", "CURSOR", page[0], "COUNT", 4096)
            keys |= set() if isinstance(page, Error) else {key for key, _ in page[1]}
        return keys

    compare_sets(f"the feed of {name}", read_keys, {*earlier_keys, *new_keys})
    keys = earlier_keys + new_keys[::2]
    commands = [("FEEDACK", "prize", "payer", *keys[start : start + 500]) for start in range(0, len(keys), 500)]
    send_requests(cluster, [name], [(command, ["OK"]) for command in commands])


def read_during_repair(cluster: Cluster, names: list[str], model: Model, has_ended: threading.Event) -> int:
    """One session reads at all of `names`. Returns the number of its answers."""
    token, floors, answer_count = "new", Counter(), 0
    indexes = random.sample(range(model.key_count), 30)
    queries = [("PROGRESS", f"{keyspace}:{index}") for keyspace in ("wins", "shots") for index in indexes]
    queries += [("FINAL", f"rounds:{model.generation}-{index}") for index in indexes if index % 4]
    while not has_ended.wait(0.005):
        try:
            connection = cluster.open_session(name := random.choice(names))
            connection.socket.settimeout(0.3)
            _, *replies, new_token = connection.execute_pipeline([("SESSION", token), *queries, ("SESSION",)])
        except OSError:
            continue
        token = new_token
        for (verb, key), reply in zip(queries, replies, strict=True):
            if isinstance(reply, Error):
                continue
            if verb == "FINAL":
                results = [build_result(model.generation, int(key.split("-")[1]))] * 2
                reply = {repr(None): 0, repr(results): 1}.get(repr(reply), -1)
            if not floors[key] <= reply <= model.generation:
                raise ModelViolation(f"{verb} {key} at {name} is {reply}, expected {floors[key]} to {model.generation}")
            floors[key], answer_count = reply, answer_count + 1
    return answer_count


def is_installing(cluster: Cluster, name: str, log_offset: int) -> bool:
    steps = DELTA_PATTERN.findall((cluster.directory / f"{name}.log").read_text()[log_offset:])
    return steps[-1:] == ["downloading"]


def interrupt_repair(deployment: Deployment, absent_names: list[str], log_offset: int, counts: Counter) -> None:
    """Cuts the power of receivers, of another replica or of all, at a random time after the start of a download."""
    cluster, receiver = deployment.cluster, absent_names[0]
    for _ in range(random.randint(1, 3)):
        deadline = time.monotonic() + 8
        while not is_installing(cluster, receiver, log_offset):
            if time.monotonic() > deadline:
                return
            time.sleep(0.005)
        time.sleep(random.choice([0.1, 0.3, 1]) * random.random())
        other_name = random.choice([name for name in deployment.names if name not in absent_names])
        names = random.choice([[receiver], absent_names, [other_name], deployment.names])
        counts["cuts during a delta" if is_installing(cluster, receiver, log_offset) else "cuts after a delta"] += 1
        deployment.cut_power(names)
        log_offset = len((cluster.directory / f"{receiver}.log").read_text()) if receiver in names else log_offset
        deployment.start_replicas(names)


def run_generation(deployment: Deployment, model: Model, counts: Counter) -> None:
    cluster, names, absence = deployment.cluster, deployment.names, random.choice(ABSENCES)
    receiver = random.choice(names)
    is_region_absent = len(names) > 3 and absence == "paused" and random.random() < 0.7
    absent_names = [receiver, *(name for name in names if is_region_absent and name[:2] == receiver[:2])]
    absent_names = list(dict.fromkeys(absent_names))
    counts[f"{absence} {len(absent_names)}"] += 1
    for name in absent_names:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    if absence != "paused":
        deployment.cut_power(absent_names)
    if absence == "wiped":
        shutil.rmtree(cluster.directory / receiver / "data")
        deployment.disks[receiver].record_baseline()
    issuer = random.choice([name for name in names if name not in absent_names])
    while isinstance(writer := cluster.execute_command(issuer, "WRITER"), Error):
        time.sleep(0.1)
    requests = model.build_updates(writer)
    for start in range(0, len(requests), PIPELINE_LENGTH):
        send_requests(cluster, [issuer], requests[start : start + PIPELINE_LENGTH])

    log_offset, has_ended = len((cluster.directory / f"{receiver}.log").read_text()), threading.Event()
    with ThreadPoolExecutor() as pool:
        readers = [
            pool.submit(read_during_repair, cluster, subset, model, has_ended) for subset in (names, absent_names)
        ]
        try:
            for name in absent_names if absence == "paused" else []:
                cluster.processes[name].send_signal(signal.SIGCONT)
            deployment.start_replicas([] if absence == "paused" else absent_names)
            interrupt_repair(deployment, absent_names, log_offset, counts)
            if not wait_until(lambda: cluster.are_ready(*names), 60):
                raise ModelViolation(f"not ready after 60 s: {[name for name in names if not cluster.are_ready(name)]}")
            compare_sets(f"the export of {receiver}", partial(export_rows, cluster, receiver), model.list_rows())
        finally:
            has_ended.set()
        counts["answers"] += sum(reader.result() for reader in readers)
    acknowledge_prizes(cluster, receiver, model)
    compare_sets("the number of digests", partial(count_digests, cluster, names), {1})
    if any(cluster.get_counter(name, "digest_mismatches") for name in names):
        raise ModelViolation("a replica has counted a digest mismatch")
    compare_sets("restart_blocker", lambda: {cluster.get_status(name).get("restart_blocker") for name in names}, {None})
    counts["cold keys"] = cluster.get_status(receiver)["cold_key_count"]
    deployment.cut_power(names)  # It also empties the journals.
    deployment.start_replicas(names)
    cluster.require_readiness(*names)


def check_repairs(arguments: argparse.Namespace, cluster: Cluster) -> Verdict:
    names = [f"{region}-{number}" for region in ["eu", "us"][: arguments.region_count] for number in (1, 2, 3)]
    settings = {"memory_limit_bytes": 96 << 20, "checkpoint_interval_ms": 3000, "log_segment_bytes": 1 << 20}
    settings |= {"replication.cache_bytes_per_region": 65536, "replication.state_delta_threshold_bytes": 65536}
    settings |= dict(setting.split("=") for setting in arguments.set)
    text = "[settings]\n" + "".join(f"{name} = {value}\n" for name, value in settings.items() if value)
    deployment, model, counts = Deployment(cluster, names, text, BINARY, SCHEMA), Model(arguments.key_count), Counter()
    deployment.start_replicas(names)
    cluster.run_latchdb("bootstrap", "--cluster-directory", "production")
    cluster.require_readiness(*names)
    for _ in range(arguments.generation_count):
        try:
            run_generation(deployment, model, counts)
        except ModelViolation as violation:
            save_directory(cluster)
            return Verdict(False, f"after {dict(counts)}: {violation}")
    require_equal(counts["cuts during a delta"] > 0, True, f"a cut during a delta, among {dict(counts)}")
    return Verdict(True, f"{len(model.list_rows())} rows equal the model after {dict(counts)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_port", type=int, help="the first of 100 loopback ports")
    parser.add_argument("generation_count", type=int, help="with the defaults, over 10 fill the memory limit")
    parser.add_argument("--region-count", type=int, choices=[1, 2], default=1)
    parser.add_argument("--key-count", type=int, default=40_000, help="of each keyspace, in each generation")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="in [settings]; KEY= restores the default"
    )
    run_checks(partial(check_repairs, parser.parse_args()))


if __name__ == "__main__":
    main()
