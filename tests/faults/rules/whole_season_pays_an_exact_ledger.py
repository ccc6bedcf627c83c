"""A whole season runs inside the store, and its prizes, totals and ranks equal an independent calculation.

Steps: on two shards in three regions, report 1,200 matches, of which every 16th is disputed and needs a ruling. No client tallies a win.
A payer reads the feeds throughout, and loses every third page before it acknowledges that. Kill and restart a replica of each shard.
Cut off eu, and kill one more replica of each shard. End the season with `closes_at` while a dispute is open, and then rule on it. Heal.
Promises: G1, G3, G5, G6.
Expected: the live standings never fall. No rank is final before the last ruling. The ledger, the ranks and the standings are
exact, both while eu is dark and in eu afterwards.

Tags: wrong, no_control
"""

import collections
import contextlib
import datetime
import itertools
from collections.abc import Iterable

from harness import Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, list_names, list_survivors, start_spanning_cluster
from rule_season import PLAYERS, PRIZE_WIN_COUNT, SEASON_SCHEMA, Season
from sharded_cluster import Shards

latchdb = import_client()

MATCH_COUNT = 1200
LAST_RULED_MATCH = 1184
MAX_PAID_RANK = 11
APPEAL_SETTING = "requires_seal = true"
PODIUM_SETTINGS = f"""progress_cap = 1000000
ranked = true
triggers.podium = {{ rank_at_most = {MAX_PAID_RANK}, groups = ["payer"] }}
triggers.title = {{ rank_at_most = 3, updates = [{{ key = "titles:{{name}}", value = "{{position}}" }}] }}"""
SCHEMA = (
    SEASON_SCHEMA.replace("progress_cap = 1000000", PODIUM_SETTINGS)
    + '[keyspaces.titles]\ntype = "min"\nderived = true'
)
# A row is the trigger, the player and the position.
LedgerRow = tuple[str, str, int | None]


class Payer:
    """Pays each event once, by its ID, and records the highest standings that its session has seen."""

    def __init__(self, cluster: Cluster, names: Iterable[str]) -> None:
        self.client = latchdb.Client([cluster.get_address(name) for name in names])
        self.ledger: dict[str, LedgerRow] = {}
        self.page_numbers = itertools.count()
        self.shown_wins: dict[bytes, int] = {}
        self.fallen_players: set[bytes] = set()

    def pay_events(self) -> None:
        for trigger in ("prize", "podium"):
            with contextlib.suppress(latchdb.CommandError, latchdb.BatchError):
                consumer = self.client.create_feed_consumer(trigger, "payer", count=4)
                while events := consumer.receive_events():
                    for event in events:
                        row = (trigger, event.key.decode().removeprefix("wins:"), event.position)
                        require_equal(self.ledger.setdefault(event.event_id, row), row, f"event {event.event_id}")
                    if next(self.page_numbers) % 3:
                        consumer.acknowledge_events(events)
        with contextlib.suppress(latchdb.CommandError):
            wins = self.client.get_standings_page("wins", 1).members
            self.fallen_players |= {name for name, shown in self.shown_wins.items() if wins.get(name, 0) < shown}
            self.shown_wins = wins


def list_differences(client: latchdb.Client, counts: collections.Counter[str], ranks: dict[str, int]) -> list[str]:
    """Reads the standings in pages of 7, so that ties and shards cross the ends of pages."""
    rows, cursor = [], "0"
    while cursor is not None:
        page = client.get_standings_page("wins", 1, descending=True, cursor=cursor, count=7)
        rows, cursor = [*rows, *((name.decode(), score) for name, score in page.members.items())], page.next_cursor
    scores = sorted(counts.values(), reverse=True)
    comparisons = {
        "rows": (sorted(rows), sorted(counts.items())),
        "order of rows": ([score for _, score in rows], scores),
        "top scores": (client.get_keyspace_top_scores("wins", 5), scores[:5]),
        "keys above": (client.count_keys_above("wins", scores[9]), scores.index(scores[9])),
    }
    for name in [*PLAYERS, "cheat"]:
        expected_rank = latchdb.Rank(ranks[name], counts[name]) if name in ranks else latchdb.NEVER
        comparisons[f"rank of {name}"] = (client.get_key_rank(f"wins:{name}", wait_seconds=20), expected_rank)
        expected_title = latchdb.Sealed(ranks[name] if ranks.get(name, 4) <= 3 else None)
        comparisons[f"title of {name}"] = (client.get_final(f"titles:{name}", wait_seconds=20), expected_title)
    return [f"{subject}: {pair[0]}, not {pair[1]}" for subject, pair in comparisons.items() if pair[0] != pair[1]]


def play_season(cluster: Cluster, season: Season, payer: Payer) -> None:
    """Leaves eu dark, and one dispute without a ruling."""

    def play_matches(start: int, end: int) -> None:
        for first in range(start, end, 100):
            season.report_matches(range(first, first + 100))
            payer.pay_events()
            season.rule_disputes([match for match in range(first, first + 100) if match != LAST_RULED_MATCH])

    play_matches(0, 200)
    cluster.kill_replicas("eu-s0-1", "us-s1-2")
    play_matches(200, 400)
    cluster.start_replicas("eu-s0-1", "us-s1-2")
    play_matches(400, 600)
    season.report_matches(range(600, 700))
    cut_off_regions(cluster, "eu")
    season.rule_disputes(range(600, 700))
    play_matches(700, 900)
    cluster.kill_replicas("ap-s0-3", "us-s1-3")
    play_matches(900, MATCH_COUNT)
    deadline = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=2)
    text = SCHEMA.replace(APPEAL_SETTING, f"{APPEAL_SETTING}\ncloses_at = {deadline.isoformat()}")
    cluster.run_latchdb("schema", "apply", cluster.write_file("deadline.toml", text), at=season.names[0])


def check_season(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, "eu,us,ap", "--shards", 2, schema=SCHEMA)
    season = Season(Shards(cluster), MATCH_COUNT)
    season.connect_shards(season.shards, list_survivors(cluster, "eu"))
    counts = collections.Counter(season.winners)
    ranks = {name: 1 + sum(other > count for other in counts.values()) for name, count in counts.items()}
    expected_rows: list[LedgerRow] = [("prize", name, None) for name in counts if counts[name] >= PRIZE_WIN_COUNT]
    expected_rows += [("podium", name, rank) for name, rank in ranks.items() if rank <= MAX_PAID_RANK]
    paid_ranks = [rank for rank in ranks.values() if rank <= MAX_PAID_RANK]
    require_equal(len(paid_ranks) > MAX_PAID_RANK, True, f"a tie at the last of the paid ranks {sorted(paid_ranks)}")

    payer = Payer(cluster, season.names)
    play_season(cluster, season, payer)
    is_waiting = wait_until(lambda: f"results:m{LAST_RULED_MATCH}" in season.explain_key("wins:player0"), 30)
    require_equal(is_waiting, True, "the open dispute in the explanation")
    payer.pay_events()
    early_rank = payer.client.get_key_rank(f"wins:{PLAYERS[-1]}", wait_seconds=2)
    if early_rank is not latchdb.NOT_YET_KNOWN or any(row[0] == "podium" for row in payer.ledger.values()):
        return Verdict(False, f"a rank is final before the last ruling: {early_rank}, {payer.ledger}")

    season.rule_disputes([LAST_RULED_MATCH])
    differences = list_differences(payer.client, counts, ranks) if wait_for_rank(payer.client) else ["no final rank"]
    wait_until(lambda: payer.pay_events() or len(payer.ledger) >= len(expected_rows), 30)
    cluster.run_action("heal")
    healed_payer = Payer(cluster, list_names(cluster, "eu"))
    healed_payer.ledger = payer.ledger
    differences += (
        list_differences(healed_payer.client, counts, ranks) if wait_for_rank(healed_payer.client) else ["eu"]
    )
    healed_payer.pay_events()
    if collections.Counter(payer.ledger.values()) != collections.Counter(expected_rows):
        differences.append(f"ledger: {sorted(payer.ledger.values(), key=str)}, not {sorted(expected_rows, key=str)}")
    differences += [f"the live score of {name.decode()} has fallen" for name in payer.fallen_players]
    summary = f"exact totals and ranks of {len(ranks)} players, and a ledger of {len(expected_rows)} payments"
    return Verdict(not differences, "; ".join(differences[:3]) or summary)


def wait_for_rank(client: latchdb.Client) -> bool:
    def has_rank() -> bool:
        with contextlib.suppress(latchdb.CommandError):
            return isinstance(client.get_key_rank(f"wins:{PLAYERS[-1]}", wait_seconds=1), latchdb.Rank)
        return False

    return wait_until(has_rank, 40)


run_checks(check_season)
