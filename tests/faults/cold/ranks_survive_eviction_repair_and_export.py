"""The standings of a ranked keyspace stay exact while its event IDs are on disk, and its ranks survive an export and an import.

Steps: under a memory limit of 16 MiB, give 10,000 players 1.5 million wins. Wipe one replica and kill another, in turn. Meanwhile,
repeat an old win of every player, and give every third a new one. Seal, back up, export, and import the rows into another keyspace.
Promises: G2, G4, G5.
Expected: every replica has the exact standings and ranks, and so do the exported podium and the imported keyspace.

Tags: wrong, no_control
"""

import json

from fault_steps import restart_after_kill, wait_until_serving
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from resp import Command, Reply
from scale_support import encode_tally, load_updates

PLAYER_COUNT, MAX_PAID_RANK, MEMORY_LIMIT_BYTES = 10_000, 50, 16 << 20
SCHEMA = f"""
[keyspaces]
copies = {{ type = "tally", ranked = true, progress_cap = 1000 }}

[keyspaces.wins]
type = "tally"
sealable = true
ranked = true
progress_cap = 1000
triggers.podium = {{ rank_at_most = {MAX_PAID_RANK}, groups = ["payer"] }}
"""


def add_wins(cluster: Cluster, name: str, totals: list[int], event_id: bytes) -> None:
    repetitions = [encode_tally(b"wins:p%d" % player, b"m0") for player in range(PLAYER_COUNT)]
    winners = range(0, PLAYER_COUNT, 3)
    load_updates(
        cluster.get_address(name), repetitions + [encode_tally(b"wins:p%d" % player, event_id) for player in winners]
    )
    for player in winners:
        totals[player] += 1


def compute_rank(totals: list[int], score: int) -> int:
    return 1 + sum(total > score for total in totals)


def list_differences(cluster: Cluster, keyspace: str, totals: list[int], is_final: bool) -> list[str]:
    expected: dict[Command, Reply] = {("STANDINGS", keyspace, "TOP", PLAYER_COUNT): sorted(totals, reverse=True)}
    for player in range(0, PLAYER_COUNT, 1999):
        rank = compute_rank(totals, totals[player])
        expected["STANDINGS", keyspace, "ABOVE", totals[player]] = rank - 1
        expected["RANK", f"{keyspace}:p{player}"] = [rank, totals[player]] if is_final else None
    verdicts = [cluster.check_replies(EU_NAMES, command, reply) for command, reply in expected.items()]
    return [verdict.summary[:200] for verdict in verdicts if not verdict.holds]


def check_ranks(cluster: Cluster) -> Verdict:
    cluster.start_regions(
        "eu", "--no-proxy", "--set", f"settings.memory_limit_bytes={MEMORY_LIMIT_BYTES}", schema=SCHEMA
    )
    totals = [1 + player * 7 % 300 for player in range(PLAYER_COUNT)]
    wins = (
        encode_tally(b"wins:p%d" % player, b"m%d" % match)
        for player, total in enumerate(totals)
        for match in range(total)
    )
    load_updates(cluster.get_address("eu-1"), wins, timeout_seconds=75)
    require_equal(cluster.get_status("eu-1")["cold_file_count"] > 0, True, "the existence of cold files")

    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    add_wins(cluster, "eu-1", totals, b"first extra")
    cluster.start_replicas("eu-3")
    require_equal(wait_until_serving(cluster, EU_NAMES, 60), True, "the repair of eu-3")
    restart_after_kill(cluster, "eu-2")
    add_wins(cluster, "eu-3", totals, b"second extra")
    differences = list_differences(cluster, "wins", totals, is_final=False)
    require_equal(cluster.get_counter("eu-1", "cold_loads") > 0, True, "a load from the cold files")

    cluster.run_latchdb("schema", "seal", "wins", "--yes", at="eu-1")
    differences += list_differences(cluster, "wins", totals, is_final=True)
    require_equal(
        len(cluster.execute_command("eu-1", "FEED", "podium", "payer", "WAIT", 30000)), 2, "a page of the podium"
    )
    cluster.run_latchdb("backup", "season.backup", at="eu-1")
    cluster.run_latchdb("export", "--backup-file", "season.backup", "--output-file", "rows.jsonl")
    rows = [json.loads(line) for line in (cluster.directory / "rows.jsonl").read_text().splitlines()]
    ranks = {score: compute_rank(totals, score) for score in set(totals)}
    podium = {f"wins:p{player}": ranks[total] for player, total in enumerate(totals) if ranks[total] <= MAX_PAID_RANK}
    if {row["key"]: int(row["value"]) for row in rows if row["state"] == "position"} != podium:
        differences.append("the exported podium differs")
    lines = [f"{row['key'].replace('wins', 'copies')},{row['value']}\n" for row in rows if row["state"] == "final"]
    cluster.run_latchdb(
        "import", cluster.write_file("rows.csv", "key,value\n" + "".join(lines)), "--event-id", "baseline", at="eu-1"
    )
    cluster.run_latchdb("schema", "seal", "copies", "--yes", at="eu-1")
    differences += list_differences(cluster, "copies", totals, is_final=True)
    return Verdict(not differences, "; ".join(differences[:2]) or f"exact standings, and a podium of {len(podium)}")


run_checks(check_ranks)
