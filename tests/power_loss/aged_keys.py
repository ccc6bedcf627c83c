"""Updates old keys again between power cuts and repairs, and compares every replica with an exact model (G1, G5, G6, F1).

README.md describes the arguments.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness import BINARY, Cluster, Verdict, require_equal, run_checks, wait_until
from power_load import Deployment, save_directory
from resp import Command, Error, Reply

SLOT_COUNT = 4
PRIZE_THRESHOLD = 3
SEASON_COUNT = 30
ROUND_SCHEMA = f"""
[keyspaces.rounds]
type = "slots({SLOT_COUNT})"
triggers.sealed = {{ outcome = "sealed", groups = ["payer"] }}
triggers.conflict = {{ outcome = "conflict", groups = ["payer"] }}
"""
SCHEMA = f"""
[keyspaces.background]
type = "max"
[keyspaces.wins]
type = "tally"
progress_cap = 1000000
triggers.prize = {{ at_least = {PRIZE_THRESHOLD}, groups = ["payer"] }}
{ROUND_SCHEMA}
""" + "".join(
    f"""
    [keyspaces.max{season}]
    type = "max"
    [keyspaces.counter{season}]
    type = "counter"
    triggers.counter{season} = {{ at_least = 1, groups = ["payer"] }}
    """
    for season in range(SEASON_COUNT)
)
TRIGGERS = ["prize", "sealed", "conflict", *(f"counter{season}" for season in range(SEASON_COUNT))]
TRANSIENT_ERRORS = [Error(code) for code in ("REFUSED", "UNKNOWN", "OVERLOADED", "LAGGING", "WRONGREGION")]
FAULT_NAMES = ("none", "cut_all", "cut_one", "wipe_one")
SAMPLE_LENGTH = 300
TIMEOUT_SECONDS = 40
TOKEN_QUERY = ("ATLEAST", "background:0", 1, "AFTER")

# A command, and the replies that are right.
Request = tuple[Command, list[Reply]]


class ModelViolation(Exception):
    pass


class Model:
    """The state after every update that `build_updates` has returned."""

    def __init__(self, has_old_release: bool) -> None:
        self.has_old_release = has_old_release
        self.rounds: dict[str, list[set[str]]] = {}
        self.wins: dict[str, set[int]] = defaultdict(set)
        self.numbers: dict[str, int] = Counter()
        self.sealed_numbers: set[str] = set()
        self.acknowledged_events: set[tuple[str, str]] = set()
        self.tokens: set[str] = set()
        self.season, self.ids, self.round_keyspace = 0, itertools.count(1), "rounds"

    def move_rounds(self, destination: str) -> None:
        def rename_key(key: str) -> str:
            return key.replace(self.round_keyspace, destination)

        self.rounds = {rename_key(key): slots for key, slots in self.rounds.items()}
        self.acknowledged_events = {(trigger, rename_key(key)) for trigger, key in self.acknowledged_events}
        self.round_keyspace = destination

    def build_updates(self, writer: str) -> list[Request]:
        """Each key has one update, or only updates whose order does not matter."""
        requests, sequences = [], itertools.count(1)
        for key in sample_keys(self.rounds):
            requests += self.revisit_round(key)
        for key in sample_keys(self.wins):
            event_id = random.choice([*self.wins[key], next(self.ids), next(self.ids)])
            self.wins[key].add(event_id)
            requests.append((("TALLY", key, event_id), ["OK"]))
        for key in sample_keys(self.sealed_numbers):
            command = ("MAX", key, 10**12) if "max" in key else ("INCRBY", key, 1, "DOT", writer, next(sequences))
            requests.append((command, [Error("SEALED")]))
        for _ in range(SAMPLE_LENGTH):
            number = next(self.ids)
            self.rounds[f"{self.round_keyspace}:{number}"] = [set() for _ in range(SLOT_COUNT)]
            for index in random.sample(range(SLOT_COUNT), random.randint(1, SLOT_COUNT)):
                requests.append(self.fill_slot(f"{self.round_keyspace}:{number}", index))
            for event_id in range(random.randint(1, PRIZE_THRESHOLD)):
                self.wins[f"wins:{number}"].add(event_id)
                requests.append((("TALLY", f"wins:{number}", event_id), ["OK"]))
            suffix = f"{self.season}:{random.randrange(1000)}"
            self.numbers[f"max{suffix}"] = number
            self.numbers[f"counter{suffix}"] += number
            requests.append((("MAX", f"max{suffix}", number), ["OK"]))
            requests.append(
                (("INCRBY", f"counter{suffix}", number, "DOT", writer, next(sequences)), ["OK", Error("DUPLICATE")])
            )
        return requests

    def fill_slot(self, key: str, index: int) -> Request:
        value = os.urandom(random.choice([4, 100])).hex()
        self.rounds[key][index].add(value)
        return ("FILL", key, index, value), ["OK"]

    def revisit_round(self, key: str) -> list[Request]:
        slots, index = self.rounds[key], random.randrange(SLOT_COUNT)
        if slots[index] and random.random() < 0.5:
            return [(("FILL", key, index, min(slots[index])), ["OK"])]
        if all(slots):
            return [(("FILL", key, index, "late"), [Error("SEALED")])]
        return [self.fill_slot(key, index)]

    def build_queries(self) -> list[Request]:
        requests = [(("PROGRESS", key), [len(self.wins[key])]) for key in sample_keys(self.wins)]
        # Release 0.3.0 rejects `CONTAINS` on a tally.
        for key in [] if self.has_old_release else sample_keys(self.wins):
            requests += [(("CONTAINS", key, min(self.wins[key])), [1]), (("CONTAINS", key, "absent"), [None])]
        requests += [(("FINAL", key), [self.numbers[key]]) for key in sample_keys(self.sealed_numbers)]
        for key in sample_keys(self.rounds):
            slots = self.rounds[key]
            replies = {"open": None, "conflict": Error("CONFLICT"), "final": [min(slot, default="") for slot in slots]}
            requests.append((("FINAL", key), [replies[get_round_state(slots)]]))
            requests.append((("FILLED", key), [[index for index, slot in enumerate(slots) if slot]]))
        return requests

    def list_rows(self) -> set[tuple]:
        rows = {(key, None, str(len(event_ids)), "open") for key, event_ids in self.wins.items()}
        for key, value in self.numbers.items():
            rows.add((key, None, str(value), "final" if key in self.sealed_numbers else "open"))
        for key, slots in self.rounds.items():
            rows |= {(key, index, value, get_round_state(slots)) for index, slot in enumerate(slots) for value in slot}
        return rows

    def list_pending_events(self) -> set[tuple[str, str]]:
        events = {("prize", key) for key, event_ids in self.wins.items() if len(event_ids) >= PRIZE_THRESHOLD}
        triggers = {"final": "sealed", "conflict": "conflict"}
        events |= {(triggers[get_round_state(slots)], key) for key, slots in self.rounds.items() if all(slots)}
        events |= {(key.split(":")[0], key) for key in self.numbers if key.startswith("counter")}
        return events - self.acknowledged_events


def sample_keys(keys: dict | set) -> list[str]:
    return random.sample(sorted(keys), min(len(keys) // 4, SAMPLE_LENGTH))


def get_round_state(slots: list[set[str]]) -> str:
    return "open" if not all(slots) else "conflict" if max(map(len, slots)) > 1 else "final"


def send_requests(cluster: Cluster, names: list[str], requests: list[Request]) -> None:
    """Repeats each request at a random one of `names` until its reply is not a transient error."""
    deadline, replies = time.monotonic() + TIMEOUT_SECONDS, []
    while requests:
        if time.monotonic() > deadline:
            raise ModelViolation(
                f"{requests[0][0]} has no result after {TIMEOUT_SECONDS} s: {set(map(str, replies[:3]))}"
            )
        name = random.choice(names)
        try:
            replies = cluster.open_session(name).execute_pipeline([command for command, _ in requests])
        except OSError:
            replies = [Error("UNKNOWN")] * len(requests)
        for (command, expected), reply in zip(requests, replies, strict=True):
            if reply not in expected + TRANSIENT_ERRORS:
                raise ModelViolation(f"{command} at {name} replies {reply}, expected {expected}")
        requests = [request for request, reply in zip(requests, replies, strict=True) if reply in TRANSIENT_ERRORS]
        time.sleep(0.1 if requests else 0)


def send_updates(cluster: Cluster, names: list[str], requests: list[Request]) -> None:
    random.shuffle(requests)
    for start in range(0, len(requests), 100):
        send_requests(cluster, names, requests[start : start + 100])
        time.sleep(0.03)


def export_rows(cluster: Cluster, *arguments: object, at: str | None = None) -> set[tuple]:
    lines = cluster.try_latchdb("export", *arguments, at=at)[1].splitlines()
    rows = [json.loads(line) for line in lines if line.startswith("{")]
    errors = {(line,) for line in lines if line.startswith("error")}
    return {(row["key"], row.get("index"), row.get("value"), row["state"]) for row in rows} | errors


def read_pending_events(cluster: Cluster, name: str) -> set[tuple[str, str]]:
    events, connection = set(), cluster.open_session(name)
    for trigger in TRIGGERS:
        cursor = 0
        while (
            not isinstance(
                reply := connection.execute_command("FEED", trigger, "payer", "CURSOR", cursor, "COUNT", 4096), Error
            )
            and reply[1]
        ):
            cursor = reply[0]
            events |= {(trigger, key) for key, _ in reply[1]}
    return events


def list_token_errors(cluster: Cluster, name: str, tokens: set[str]) -> set[str]:
    replies = (cluster.execute_command(name, *TOKEN_QUERY, token) for token in tokens)
    return set(itertools.islice((str(reply) for reply in replies if not isinstance(reply, list)), 1))


def count_digests(cluster: Cluster, names: list[str]) -> set[int]:
    return {len({json.loads(cluster.run_latchdb("status", "--json", at=name))["digest"] or name for name in names})}


def compare_sets(subject: str, read_set: partial, expected: set) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS / 2
    while (actual := read_set()) != expected:
        if time.monotonic() > deadline:
            extra, missing = list(actual - expected), list(expected - actual)
            raise ModelViolation(
                f"{subject} has {len(extra)} extra, {extra[:3]}, and lacks {len(missing)}, {missing[:3]}"
            )
        time.sleep(0.3)


def verify_replicas(cluster: Cluster, names: list[str], model: Model) -> None:
    """Only one replica gets queries of single keys, because those load cold keys."""
    rows, events = model.list_rows(), model.list_pending_events()
    selection = {f"--keyspace={row[0].split(':')[0]}" for row in rows}
    for name in names:
        compare_sets(f"the export of {name}", partial(export_rows, cluster, *selection, at=name), rows)
        compare_sets(f"the feed of {name}", partial(read_pending_events, cluster, name), events)
        compare_sets(f"the old sessions at {name}", partial(list_token_errors, cluster, name, model.tokens), set())
    compare_sets("the number of digests", partial(count_digests, cluster, names), {1})
    if any(cluster.get_counter(name, "digest_mismatches") for name in names):
        raise ModelViolation("a replica has counted a digest mismatch, although every replica equals the model")
    send_requests(cluster, [random.choice(names)], model.build_queries())
    cluster.run_latchdb("backup", "state.backup", at=random.choice(names))
    compare_sets("the backup", partial(export_rows, cluster, *selection, "--backup-file", "state.backup"), rows)
    (cluster.directory / "state.backup").unlink()

    events = random.sample(sorted(events), len(events) * 4 // 5)
    send_requests(cluster, names, [(("FEEDACK", trigger, "payer", key), ["OK"]) for trigger, key in events])
    model.acknowledged_events.update(events)


def inject_fault(deployment: Deployment, fault: str) -> None:
    if fault == "none":
        return
    time.sleep(random.uniform(0, 0.8))
    names = deployment.names if fault == "cut_all" else [random.choice(deployment.names)]
    mask = deployment.get_mask(names)
    deployment.control.schedule_cut(
        random.choice(["checkpoint", "manifest", "cold"]), random.randint(1, 15), mask, mask
    )
    wait_until(deployment.control.get_off_mask, 1)
    deployment.cut_power(names)
    if fault == "wipe_one":
        shutil.rmtree(deployment.cluster.directory / names[0] / "data")
        deployment.disks[names[0]].record_baseline()
    time.sleep(0 if fault == "cut_all" else random.uniform(0, 3))
    deployment.start_replicas(names)


def collect_tokens(deployment: Deployment, model: Model, has_recovered: threading.Event) -> None:
    while not has_recovered.wait(0.02):
        command = random.choice([TOKEN_QUERY, ("MAX", *TOKEN_QUERY[1:])])
        reply = deployment.cluster.execute_command(random.choice(deployment.names), *command, "new")
        if isinstance(reply, list):
            model.tokens.add(reply[1])


def run_period(deployment: Deployment, model: Model, fault: str) -> None:
    cluster, names = deployment.cluster, deployment.names
    issuer = random.choice(names)
    while isinstance(writer := cluster.execute_command(issuer, "WRITER"), Error):
        time.sleep(0.1)
    has_recovered = threading.Event()
    collector = threading.Thread(target=collect_tokens, args=(deployment, model, has_recovered), daemon=True)
    collector.start()
    with ThreadPoolExecutor() as pool:
        injection = pool.submit(inject_fault, deployment, fault)
        send_updates(cluster, [name for name in names if name[:2] == issuer[:2]], model.build_updates(writer))
        injection.result()
    for field, expected in (("is_ready", True), ("restart_blocker", None)):
        compare_sets(
            field,
            partial(lambda field: {cluster.get_status(name).get(field, name) for name in names}, field),
            {expected},
        )
    has_recovered.set()
    collector.join()
    if random.random() < 0.3 and model.season + 1 < SEASON_COUNT:
        for kind in ("max", "counter"):
            cluster.run_latchdb("schema", "seal", f"{kind}{model.season}", "--yes", at=issuer)
        model.sealed_numbers, model.season = set(model.numbers), model.season + 1
    if random.random() < 0.15:
        destination = f"rounds{next(model.ids)}"
        path = cluster.write_file("move.toml", ROUND_SCHEMA.replace("rounds", destination))
        cluster.run_latchdb("schema", "move", model.round_keyspace, destination, "--schema", path, "--yes", at=issuer)
        model.move_rounds(destination)
    verify_replicas(cluster, names, model)


def check_aged_keys(arguments: argparse.Namespace, cluster: Cluster) -> Verdict:
    names = [f"{region}-{number}" for region in ["eu", "us"][: arguments.region_count] for number in (1, 2, 3)]
    settings = {"checkpoint_interval_ms": 300, "log_segment_bytes": 65536, "eviction_threshold_bytes": 500_000}
    settings |= {"replication.cache_bytes_per_region": 16384, "replication.state_delta_threshold_bytes": 16384}
    settings |= dict(setting.split("=") for setting in arguments.set)
    text = "[settings]\n" + "".join(f"{name} = {value}\n" for name, value in settings.items() if value)
    binaries = [arguments.old_binary or BINARY, BINARY]
    deployment = Deployment(cluster, names, text, binaries[0], SCHEMA)
    model, counts = Model(has_old_release=bool(arguments.old_binary)), Counter()
    deployment.start_replicas(names)
    cluster.run_latchdb("bootstrap", "--cluster-directory", "production")
    cluster.require_readiness(*names)
    lines = (f"background:{index},1\n" for index in range(arguments.background_key_count))
    cluster.run_latchdb("import", cluster.write_file("background.csv", "key,value\n" + "".join(lines)), at=names[0])
    deadline = time.monotonic() + arguments.duration_seconds
    while time.monotonic() < deadline:
        counts[fault := random.choice(FAULT_NAMES)] += 1
        deployment.binary = random.choice(binaries)
        try:
            run_period(deployment, model, fault)
        except ModelViolation as violation:
            save_directory(cluster)
            return Verdict(False, f"after {dict(counts)}, lastly {fault}: {violation}")
        time.sleep(arguments.idle_seconds)
    statuses = list(map(cluster.get_status, names))
    require_equal(all(status["cold_file_bytes"] for status in statuses), True, "cold files at every replica")
    sizes = [(status["cold_key_count"], status["key_count"]) for status in statuses]
    return Verdict(True, f"every replica equals the model after {dict(counts)}; cold keys and all keys: {sizes}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_port", type=int, help="the first of 100 loopback ports")
    parser.add_argument("duration_seconds", type=float)
    parser.add_argument("--region-count", type=int, choices=[1, 2], default=1)
    parser.add_argument("--idle-seconds", type=float, default=4, help="the time for eviction between two periods")
    parser.add_argument("--old-binary", type=Path, help="an earlier release, for `init` and half of the restarts")
    parser.add_argument(
        "--background-key-count", type=int, default=500_000, help="makes checkpoints overlap with eviction"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="in [settings]; KEY= restores the default"
    )
    run_checks(partial(check_aged_keys, parser.parse_args()))


if __name__ == "__main__":
    main()
