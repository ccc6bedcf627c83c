"""Reads a sealed record that has one large map through the pages of `FINAL`."""

from harness import Cluster, Verdict
from resp import Error, Reply

SCHEMA = '[keyspaces.seasons]\ntype = "record(best: map(max), badges: set)"\nsealable = true\n'


def count_players(reply: Reply) -> int:
    return sum(map(count_players, reply)) if isinstance(reply, list) else str(reply).startswith("player-")


def check_pages(cluster: Cluster, player_count: int) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    scores = [("MAX", "seasons:1", index, "AT", "best", "AT", f"player-{index}") for index in range(player_count)]
    cluster.write_updates("eu-1", *scores, ("SEAL", "seasons:1"))
    cursor, paged_count = "0", 0
    for _ in range(player_count):
        reply = cluster.execute_command("eu-1", "FINAL", "seasons:1", "CURSOR", cursor, "WAIT", 10_000)
        if isinstance(reply, Error):
            return Verdict(False, f"expected a page at cursor {cursor}, got {reply}")
        cursor, paged_count = str(reply[0]), paged_count + count_players(reply[1])
        if cursor == "0":
            break
    return Verdict(paged_count == player_count, f"expected {player_count} players, got {paged_count}")
