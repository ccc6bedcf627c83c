"""Rulings, races, live standings and keyspace seals from redis-py clients, and the check of their record.

Each season has three keyspaces, which an operator seals while the sessions still write to them. Session `index` tallies
`2**index`, so each bit of a total says whether the event of one session has counted.
"""

import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from typing import Any

from local_cluster import CommandFailedError, LocalCluster
from stock_clients import StockSession

SEASON_COUNT, SEASON_SECONDS = 5, 8
SESSION_COUNT, REFEREE_COUNT = 10, 4
KEYS_PER_SECOND = 8
# The bound of G2.
CONVERGENCE_SECONDS = 10
# The event of one session is never enough.
RACE_THRESHOLD = 2 ** (SESSION_COUNT - 1) + 1
WINNER_COUNT, TOP_COUNT, MEMBER_COUNT = 15, 10, 200
STANDINGS = (f"TOP {TOP_COUNT}", "REACHED 1", "ABOVE 6000")


def build_schema() -> str:
    """Every second season has a home region."""
    return "".join(
        f"""
[keyspaces.season_wins{season}]
type = "tally"
{home_region}
triggers.race{season} = {{ at_least = {RACE_THRESHOLD}, first = {WINNER_COUNT}, groups = ["payer"] }}

[keyspaces.season_rounds{season}]
type = "slots(2)"
{home_region}
requires_seal = true
triggers.decided{season} = {{ outcome = "decided", groups = ["payer"] }}

[keyspaces.season_board{season}]
type = "map(max)"
{home_region}
progress_cap = 1000000
progress_top = {TOP_COUNT}
"""
        for season in range(SEASON_COUNT)
        for home_region in ['home_region = "eu"' * (season % 2)]
    )


@dataclass(frozen=True)
class Exchange:
    session_index: int
    start_time: float
    # The result of each attempt.
    results: list[Any]


class SeasonRecord:
    def __init__(self, cluster: LocalCluster, regions: Sequence[str], seed: int) -> None:
        self.cluster, self.regions, self.seed = cluster, regions, seed
        self.start_time = time.monotonic()
        self.lock = threading.Lock()
        self.exchanges: defaultdict[str, list[Exchange]] = defaultdict(list)
        # When `schema seal` of each keyspace returned.
        self.seal_times: dict[str, float] = {}
        self.final_answers: dict[str, Any] = {}

    def list_tasks(self, stop_event: threading.Event) -> list[Callable[[], None]]:
        """Each task needs a thread. `stop_event` is set after the last heal."""
        sessions = [partial(self.run_workload, index, stop_event) for index in range(SESSION_COUNT)]
        return [*sessions, *(partial(self.seal_keyspaces, kind, stop_event) for kind in ("wins", "rounds", "board"))]

    def seal_keyspaces(self, kind: str, stop_event: threading.Event) -> None:
        for season in range(SEASON_COUNT):
            time.sleep(max(0, self.start_time + (season + 0.8) * SEASON_SECONDS - time.monotonic()))
            keyspace = f"season_{kind}{season}"
            self.seal_keyspace(keyspace, stop_event)
            self.seal_times[keyspace] = time.monotonic()

    def seal_keyspace(self, keyspace: str, stop_event: threading.Event) -> None:
        """A seal needs every member, so it may fail until the last heal. The first attempt after that must succeed."""
        arguments = ("schema", "seal", keyspace, "--yes")
        while not stop_event.wait(0.2):
            with suppress(CommandFailedError):
                self.cluster.run_latchdb(*arguments, "--timeout-seconds=6", at="eu-3")
                return
        self.cluster.run_latchdb(*arguments, at="eu-3")

    def run_workload(self, index: int, stop_event: threading.Event) -> None:
        """A RULE blocks its session throughout a partition, so only the first `REFEREE_COUNT` sessions send it."""
        session = StockSession(self.cluster, self.regions[index % len(self.regions)], self.seed * SESSION_COUNT + index)
        generator = session.random
        while not stop_event.wait(0.02):
            start_time = time.monotonic()
            elapsed_seconds = start_time - self.start_time
            key_seconds = max(0, elapsed_seconds - generator.expovariate(generator.choice([4, 4, 0.2])))
            season, name = min(int(key_seconds / SEASON_SECONDS), SEASON_COUNT - 1), int(key_seconds * KEYS_PER_SECOND)
            wins, rounds = f"season_wins{season}:{name}", f"season_rounds{season}:{name}"
            board, score = f"season_board{season}:all", int((elapsed_seconds - season * SEASON_SECONDS) * 1000) + 1
            updates = [
                f"TALLY {wins} session-{index} {2**index}",
                f"MAX {board} {score} AT member-{generator.randrange(MEMBER_COUNT)}",
                f"FILL {rounds} 0 report-{index % (name % 3 + 1)}",
                f"FILL {rounds} 1 bob",
                *[f"SEAL {rounds}"] * (generator.random() < 0.1),
                *[f"RULE {rounds} 0 ruling-{index}", f"RULE {rounds} 0 appeal-{index}"] * (index < REFEREE_COUNT),
            ]
            queries = [f"FINAL {wins}", f"OUTCOME {rounds}", f"CONFLICTS {rounds}", f"DISPUTED {rounds}"]
            queries += generator.sample(list_season_queries(season), 2)
            query_names = generator.choice([session.local_names] * 49 + [list(session.clients)])
            for names, commands in ((session.local_names, updates), (query_names, queries)):
                replies = session.send_pipeline(generator.choice(names), commands)
                with self.lock:
                    for command, results in zip(commands, replies, strict=True):
                        self.exchanges[command].append(Exchange(index, start_time, results))

    def count_replies(self) -> Counter[str]:
        return Counter(
            f"{command.split()[0]} {result if result is None or isinstance(result, str) else 'value'}"
            for command, exchanges in sorted(self.exchanges.items())
            for result in (exchange.results[-1] for exchange in exchanges)
        )

    def list_violations(self) -> Iterator[str]:
        """Call it once the sessions have stopped, and every keyspace is sealed."""
        time.sleep(CONVERGENCE_SECONDS)
        yield from self.read_final_answers()
        for command, exchanges in self.exchanges.items():
            check = self.check_query if command in self.final_answers else self.check_update
            yield from (f"{command}: {violation}" for violation in check(command, exchanges))
        for season in range(SEASON_COUNT):
            yield from (f"season {season}: {violation}" for violation in self.check_season(season))
        expected_replies = {"RULE OK", "RULE SEALED", "TALLY OK", "TALLY SEALED", "OUTCOME value", "FINAL value"}
        yield from (f"no session got the reply {reply}" for reply in expected_replies - set(self.count_replies()))

    def read_final_answers(self) -> Iterator[str]:
        queries = [text for text in self.exchanges if text.startswith(("FINAL", "OUTCOME", "CONFLICTS", "DISPUTED"))]
        queries += [query for season in range(SEASON_COUNT) for query in list_season_queries(season)]
        session = StockSession(self.cluster, self.regions[0], self.seed)
        for name in self.cluster.replicas:
            session.tokens = ["new"]
            for query, (*_, answer) in zip(queries, session.send_pipeline(name, queries), strict=True):
                expected = self.final_answers.setdefault(query, answer)
                if not (is_answer_kept(query, expected, answer) and is_answer_kept(query, answer, expected)):
                    yield f"G2: {query} is {answer} at {name}, and {expected} at the first replica"

    def check_query(self, query: str, exchanges: Sequence[Exchange]) -> Iterator[str]:
        final_answer = self.final_answers[query]
        for index in range(SESSION_COUNT):
            results = [exchange.results[-1] for exchange in exchanges if exchange.session_index == index]
            answers = [result for result in results if result == "NEVER" or isinstance(result, int | list)]
            # A page of a feed need not have every event that has fired.
            successions = [] if query.startswith("FEED") else pairwise(answers)
            for earlier, later in [*successions, *((answer, final_answer) for answer in answers)]:
                if not is_answer_kept(query, earlier, later):
                    yield f"G3, G4, G5: session {index} read {earlier}, and a later read gave {later}"

    def check_update(self, update: str, exchanges: Sequence[Exchange]) -> Iterator[str]:
        match update.split():
            case ["TALLY", key, _, amount]:
                is_included = has_effect = bool(self.final_answers[f"FINAL {key}"] & int(amount))
            case ["MAX", key, score, _, member]:
                final_score = dict(self.final_answers[f"FINAL {key}"]).get(member, 0)
                is_included, has_effect = final_score >= int(score), final_score == int(score)
            case ["FILL", key, "1", _] if self.final_answers[f"OUTCOME {key}"] is None:
                # No query shows the undisputed slot of a round that awaits its ruling.
                return
            case ["FILL" | "RULE", key, _, value] if self.final_answers[f"OUTCOME {key}"] != "NEVER":
                candidates = [text for _, texts in self.final_answers[f"CONFLICTS {key}"] for text in texts]
                is_included = has_effect = value in candidates + (self.final_answers[f"OUTCOME {key}"] or [])
            case _:
                return
        results = {result for exchange in exchanges for result in exchange.results}
        if ("SEALED" if is_included else "OK") in results:
            yield f"G1, G5: the replies were {results}, and is_included is {is_included}"
        seal_time = self.seal_times[key.partition(":")[0]]
        early_results = {result for entry in exchanges if entry.start_time < seal_time for result in entry.results}
        if has_effect and not {"OK", "UNKNOWN"} & (results if update.startswith("RULE") else early_results):
            yield f"G1, G5: it took effect after the replies {results}, of which {early_results} preceded the seal"

    def check_season(self, season: int) -> Iterator[str]:
        def list_answers(prefix: str) -> list[tuple[str, Any]]:
            return [(text.split()[1], answer) for text, answer in self.final_answers.items() if text.startswith(prefix)]

        (_, winners), (_, decisions), ranking, top_scores, reached, _ = (
            self.final_answers[query] for query in list_season_queries(season)
        )
        finishers = {key for key, total in list_answers(f"FINAL season_wins{season}:") if total >= RACE_THRESHOLD}
        positions = {key: position for key, _, position in winners if key in finishers}
        expected_positions = list(range(1, min(WINNER_COUNT, len(finishers)) + 1))
        if sorted(positions.values()) != expected_positions or len(winners) != len(positions):
            yield f"the winners of {len(finishers)} finishers are {winners}"
        decided_keys = [
            key for key, value in list_answers(f"OUTCOME season_rounds{season}:") if isinstance(value, list)
        ]
        if sorted(key for key, _ in decisions) != sorted(decided_keys):
            yield f"the events of the decided rounds {decided_keys} are {decisions}"
        if top_scores != [score for _, score in ranking[:TOP_COUNT]] or reached != sorted(ranking):
            yield f"the standings of {ranking} are {top_scores} and {reached}"


def list_season_queries(season: int) -> list[str]:
    feeds = [f"FEED {trigger}{season} payer COUNT 4096" for trigger in ("race", "decided")]
    board = f"season_board{season}:all"
    return [*feeds, f"FINAL {board}", *(f"PROGRESS {board} {standings}" for standings in STANDINGS)]


def is_answer_kept(query: str, earlier: Any, later: Any) -> bool:  # noqa: ANN401
    """Whether a session that has read `earlier` may then read `later`. No session acknowledges events."""
    match query.split():
        case ["FEED", *_]:
            return all(event in later[1] for event in earlier[1])
        case ["DISPUTED", _]:
            return set(earlier) <= set(later)
        case [_, _, "TOP", _]:
            return len(earlier) <= len(later) and all(old <= new for old, new in zip(earlier, later, strict=False))
        case [_, _, "REACHED", _]:
            lower_bounds = dict(later)
            return all(lower_bound <= lower_bounds.get(member, 0) for member, lower_bound in earlier)
        case [_, _, "ABOVE", _]:
            return bool(earlier <= later)
        case _:
            return bool(earlier == later)
