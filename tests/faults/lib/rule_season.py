"""A season whose wins a rule derives, and its independent calculation."""

import collections
import json
import random
from collections.abc import Iterable, Sequence

from harness import Cluster, Verdict, require_equal, wait_until
from resp import Command, Error, Reply
from sharded_cluster import Shards

PRIZE_WIN_COUNT = 20
ROUND_SIZE = 8
PLAYERS = [f"player{index}" for index in range(30)]
SEASON_SCHEMA = f"""
[keyspaces.results]
type = "slots(1)"
requires_seal = true

[keyspaces.results.triggers.count_result]
outcome = "decided"
updates = [
  {{ key = "wins:{{value.winner}}", event_id = "{{name}}/{{index}}" }},
  {{ key = "rounds:{{value.round}}", index = "{{value.match}}", value = "{{value.winner}}" }},
]

[keyspaces.rounds]
type = "slots({ROUND_SIZE})"
derived = true

[keyspaces.wins]
type = "tally"
derived = true
progress_cap = 1000000
triggers.prize = {{ at_least = {PRIZE_WIN_COUNT}, groups = ["payer"] }}
triggers.badge = {{ at_least = {PRIZE_WIN_COUNT}, updates = [{{ key = "badges:all", member = "{{name}}" }}] }}

[keyspaces.badges]
type = "set"
derived = true
"""


def build_win_schema(source_settings: str = "", target_settings: str = "") -> str:
    """The value of each result is the name of its winner."""
    return f"""
[keyspaces.results]
type = "slots(1)"
{source_settings}
triggers.count = {{ outcome = "decided", updates = [{{ key = "wins:{{value}}", event_id = "{{name}}" }}] }}

[keyspaces.wins]
type = "tally"
derived = true
{target_settings}
"""


def format_result(match: int, winner: str) -> str:
    return json.dumps({"winner": winner, "round": f"r{match // ROUND_SIZE}", "match": match % ROUND_SIZE})


class Season:
    """Every 16th match also gets a wrong report, and then needs a ruling. Requests go to the replicas `names`."""

    def __init__(self, shards: Shards, match_count: int = 480) -> None:
        self.winners = random.Random(1).choices(PLAYERS, weights=range(1, len(PLAYERS) + 1), k=match_count)
        self.connect_shards(shards)

    def connect_shards(self, shards: Shards, names: Iterable[str] | None = None) -> None:
        self.shards, self.cluster = shards, shards.cluster
        self.names = list(names or self.cluster.replicas)

    def find_replica(self, key: str) -> str:
        return next(name for name in self.shards.list_names(self.shards.find_shard(key)) if name in self.names)

    def execute_commands(self, commands: Sequence[Command]) -> list[Reply]:
        """Sends one pipeline to each shard."""
        indexes_by_name, replies = collections.defaultdict(list), {}
        for index, command in enumerate(commands):
            indexes_by_name[self.find_replica(str(command[1]))].append(index)
        for name, indexes in indexes_by_name.items():
            pipeline = [commands[index] for index in indexes]
            try:
                replies.update(zip(indexes, self.cluster.open_session(name).execute_pipeline(pipeline), strict=True))
            except OSError as error:
                replies.update(dict.fromkeys(indexes, Error("UNREACHABLE", str(error))))
        return [replies[index] for index in range(len(commands))]

    def write_updates(self, updates: Sequence[Command]) -> None:
        """Repeats each update until it is acknowledged."""
        remaining, errors = list(updates), set()

        def send_remaining() -> bool:
            replies = self.execute_commands(remaining)
            errors.update(str(reply) for reply in replies if reply != "OK")
            remaining[:] = [update for update, reply in zip(remaining, replies, strict=True) if reply != "OK"]
            return not remaining

        require_equal(wait_until(send_remaining, 40), True, f"acknowledgement of {remaining[:1]} ({list(errors)[:2]})")

    def fill_results(self, matches: Sequence[int]) -> None:
        fills = [("FILL", f"results:m{match}", 0, format_result(match, self.winners[match])) for match in matches]
        fills += [
            ("FILL", f"results:m{match}", 0, format_result(match, "cheat")) for match in matches if match % 16 == 0
        ]
        self.write_updates(fills)

    def report_matches(self, matches: Sequence[int]) -> None:
        """Leaves the disputed ones without a ruling."""
        self.fill_results(matches)
        self.write_updates([("SEAL", f"results:m{match}") for match in matches])

    def rule_disputes(self, matches: Sequence[int]) -> None:
        disputed = [match for match in matches if match % 16 == 0]
        self.write_updates(
            [("RULE", f"results:m{match}", 0, format_result(match, self.winners[match])) for match in disputed]
        )

    def play_matches(self, matches: Sequence[int]) -> None:
        self.report_matches(matches)
        self.rule_disputes(matches)

    def seal_results(self) -> None:
        command = ("schema", "seal", "results", "--yes")
        is_sealed = wait_until(lambda: self.cluster.try_latchdb(*command, at=self.names[0])[0], 60)
        require_equal(is_sealed, True, "the seal of results")

    def explain_key(self, key: str) -> str:
        return self.cluster.try_latchdb("explain", key, at=self.names[0])[1]

    def wait_for_replies(self, expected: dict[Command, Reply], timeout_seconds: float) -> dict[Command, Reply]:
        """Returns the last replies that differ from `expected`."""
        differences: dict[Command, Reply] = {}

        def refresh_differences() -> bool:
            differences.clear()
            replies = zip(expected, self.execute_commands(list(expected)), strict=True)
            differences.update((command, reply) for command, reply in replies if reply != expected[command])
            return not differences

        wait_until(refresh_differences, timeout_seconds)
        return differences

    def check_progress(self, matches: Iterable[int], timeout_seconds: float = 20) -> Verdict:
        """The wins must be exactly those of `matches`."""
        counts = collections.Counter(self.winners[match] for match in matches)
        expected: dict[Command, Reply] = {("PROGRESS", f"wins:{name}"): counts[name] for name in [*PLAYERS, "cheat"]}
        differences = self.wait_for_replies(expected, timeout_seconds)
        return Verdict(not differences, f"{len(differences)} totals differ, such as {list(differences.items())[:2]}")

    def check_final_state(self, timeout_seconds: float = 40) -> Verdict:
        """Every derived keyspace must become final by itself, with the results of all matches."""
        counts = collections.Counter(self.winners)
        prize_winners = sorted(name for name in PLAYERS if counts[name] >= PRIZE_WIN_COUNT)
        expected: dict[Command, Reply] = {("FINAL", f"wins:{name}"): counts[name] for name in [*PLAYERS, "cheat"]}
        expected["FINAL", "badges:all"] = prize_winners
        for start in range(0, len(self.winners), ROUND_SIZE):
            expected["FINAL", f"rounds:r{start // ROUND_SIZE}"] = self.winners[start : start + ROUND_SIZE]
        if differences := self.wait_for_replies(expected, timeout_seconds):
            command, reply = next(iter(differences.items()))
            explanation = self.explain_key(str(command[1]))
            return Verdict(
                False, f"{len(differences)} differ. {command}: {reply}, not {expected[command]}. {explanation}"
            )
        paid = sorted(key.removeprefix("wins:") for key in self.list_prize_keys())
        return Verdict(
            paid == prize_winners, f"exact totals and rounds, and {len(paid)} of {len(prize_winners)} prizes"
        )

    def list_prize_keys(self) -> list[str]:
        keys, shard_count = [], self.shards.shard_count
        for shard in range(shard_count):
            name = self.find_replica(self.shards.build_key("wins:#", shard))
            page = self.cluster.execute_command(name, "FEED", "prize", "payer", "SHARD", shard, shard_count)
            require_equal(isinstance(page, Error) and str(page), False, f"error of FEED at {name}")
            keys += [event[0] for event in page[1]]
        return keys


def combine_verdicts(*verdicts: Verdict) -> Verdict:
    return next((verdict for verdict in verdicts if not verdict.holds), verdicts[-1])


def sum_counter(cluster: Cluster, counter: str) -> int:
    return sum(cluster.get_counter(name, counter) for name in cluster.replicas)
