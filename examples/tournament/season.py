"""Plays a season of tournaments on a temporary cluster, while payers and a replica crash."""

from __future__ import annotations

import argparse
import contextlib
import io
import sys
import tempfile
import time
from pathlib import Path

from ledger import open_ledger
from matches import draw_first_round
from organizer import WAIT_SECONDS, Organizer, require_type
from supervisor import PayerSupervisor

import latchdb
from latchdb.testing import LocalCluster, start_cluster

REGIONS = ["eu", "us"]
PLAYERS = [f"player-{number:03}" for number in range(128)]
TOURNAMENT_COUNT = 3
PAYER_COUNT = 3


def wait_until_paid(client: latchdb.Client, supervisors: list[PayerSupervisor]) -> None:
    """The session includes every win, so an empty feed means that every prize is acknowledged."""
    deadline = time.monotonic() + WAIT_SECONDS
    while events := client.submit_query(latchdb.Feed("prize", "payer")).events:
        if time.monotonic() > deadline or not all(supervisor.is_alive() for supervisor in supervisors):
            raise RuntimeError(f"the payers have failed or stalled, and {events[0].key!r} is not acknowledged")
        time.sleep(0.05)


def read_final_ranks(client: latchdb.Client, player_count: int) -> dict[str, latchdb.Rank]:
    """Returns the rank of each player with a win, from the best."""
    names = client.get_standings_page("wins", 1, descending=True, count=player_count).members
    keys = {name.decode(): f"wins:{name.decode()}" for name in names}
    return {name: require_type(client.get_key_rank(key), latchdb.Rank, key) for name, key in keys.items()}


def play_season(cluster: LocalCluster, seed: int, players: list[str], ledger_path: Path) -> dict[str, latchdb.Rank]:
    """Returns the final leaderboard, once every prize is paid."""
    options = latchdb.ClientOptions(request_timeout_seconds=WAIT_SECONDS, max_retry_count=1000)
    with contextlib.ExitStack() as stack:
        client, *game_servers = [
            stack.enter_context(latchdb.Client(cluster.list_addresses(region), options))
            for region in [REGIONS[0], *REGIONS]
        ]
        supervisors = [
            PayerSupervisor(cluster, REGIONS, ledger_path, (index, PAYER_COUNT)) for index in range(PAYER_COUNT)
        ]
        for supervisor in supervisors:
            supervisor.start()
            stack.callback(supervisor.stop_payer)

        organizer = Organizer(client, game_servers)
        for tournament_number in range(1, TOURNAMENT_COUNT + 1):
            champion = organizer.run_tournament(draw_first_round(seed, tournament_number, players))
            leaders = client.get_standings_page("wins", 1, descending=True, count=3).members
            print(f"{champion} wins cup-{tournament_number}; the leaders so far: {leaders}")
            if tournament_number == 1:
                cluster.run_action("kill", "eu-1")
                print("replica eu-1 is killed, and its clients fail over")
        cluster.run_action("restart", "eu-1")  # The seal of a keyspace needs every replica.
        address = cluster.list_addresses("eu-2")[0]
        cluster.run_command("schema", "seal", "rounds", "--yes", f"--address={address}", "--timeout-seconds=120")
        # The derived wins follow by themselves. Once any of their keys is final, the session includes every win.
        require_type(client.get_final("wins:anyone", wait_seconds=WAIT_SECONDS), latchdb.Sealed, "wins:anyone")
        for event in client.create_feed_consumer("race", "announcer").receive_events(wait_seconds=5):
            print(f"{event.key.decode()} was the first to earn the prize")
        wait_until_paid(client, supervisors)
        return read_final_ranks(client, len(players))


def run_example() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ledger", type=Path, help="a new SQLite file to keep; by default the ledger is temporary")
    arguments = parser.parse_args()
    if arguments.ledger is not None and arguments.ledger.exists():
        parser.error(f"--ledger {arguments.ledger} already exists")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True, write_through=False)

    schema_file = Path(__file__).with_name("schema.toml")
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(schema_file, REGIONS, arguments=["--round-trip-ms", "40"]) as cluster,
    ):
        ledger_path = arguments.ledger or Path(directory) / "ledger.sqlite"
        with contextlib.closing(open_ledger(ledger_path)) as ledger:
            leaderboard = play_season(cluster, arguments.seed, PLAYERS, ledger_path)
            player_count, cents = ledger.execute("SELECT count(*), sum(cents) FROM balances").fetchone()
    print(f"the sealed leaderboard has {len(leaderboard)} players")
    for player, rank in list(leaderboard.items())[:5]:
        print(f"  {rank.rank}. {player}: {rank.score} wins")
    print(f"the ledger has paid {cents} cents to {player_count} players")


if __name__ == "__main__":
    run_example()
