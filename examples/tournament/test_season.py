"""Checks a season against results that are computed without latchdb."""

from __future__ import annotations

import contextlib
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
from ledger import PRIZE_CENTS, open_ledger
from matches import draw_first_round
from season import PAYER_COUNT, PLAYERS, REGIONS, TOURNAMENT_COUNT, play_season, wait_until_paid

import latchdb
from latchdb.testing import start_cluster

DIRECTORY = Path(__file__).parent
PRIZE_WIN_COUNT = 3

os.environ.setdefault("LATCHDB_BINARY", str(DIRECTORY.parents[1] / "target/debug/latchdb"))


def compute_wins(seed: int, players: list[str]) -> Counter[str]:
    wins: Counter[str] = Counter()
    for tournament_number in range(1, TOURNAMENT_COUNT + 1):
        current_round = draw_first_round(seed, tournament_number, players)
        while match_count := current_round.get_match_count():
            winners = [current_round.play_match(index)[0] for index in range(match_count)]
            wins.update(winners)
            current_round = current_round.build_next_round(winners)
    assert wins.total() == TOURNAMENT_COUNT * (len(players) - 1)
    return wins


def assert_ranks_match(leaderboard: dict[str, latchdb.Rank], wins: Counter[str]) -> None:
    scores = sorted(wins.values(), reverse=True)
    assert leaderboard == {player: latchdb.Rank(scores.index(score) + 1, score) for player, score in wins.items()}
    assert [rank.score for rank in leaderboard.values()] == scores


def assert_each_prize_is_paid_once(ledger_path: Path, wins: Counter[str]) -> None:
    expected_players = sorted(player for player, win_count in wins.items() if win_count >= PRIZE_WIN_COUNT)
    with contextlib.closing(open_ledger(ledger_path)) as ledger:
        assert dict(ledger.execute("SELECT player, cents FROM balances")) == dict.fromkeys(
            expected_players, PRIZE_CENTS
        )
        assert sorted(player for (player,) in ledger.execute("SELECT player FROM payments")) == expected_players


def test_season_pays_each_prize_once_through_crashes(tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    seed, ledger_path = 2, tmp_path / "ledger.sqlite"
    # The first round needs two keys, and several rounds have a player without an opponent.
    players = [f"Zoë van Dijk: {number}/b" for number in range(139)]
    with start_cluster(DIRECTORY / "schema.toml", REGIONS) as cluster:
        leaderboard = play_season(cluster, seed, players, ledger_path)
        with latchdb.Client(cluster.list_addresses("us")) as client:
            assert client.get_final("rounds:cup-1/last-5/0", wait_seconds=60) == latchdb.CONFLICT
            assert client.check_at_least("wins:newcomer", 1, wait_seconds=60) == latchdb.NEVER
            [race_event] = client.create_feed_consumer("race", "announcer").receive_events(wait_seconds=60)

    wins = compute_wins(seed, players)
    assert race_event.position == 1
    assert wins[race_event.key.decode().removeprefix("wins:")] >= PRIZE_WIN_COUNT
    assert_ranks_match(leaderboard, wins)
    assert_each_prize_is_paid_once(ledger_path, wins)

    output = capfd.readouterr().out
    assert output.count("crashes before-commit") == output.count("crashes before-acknowledgement") == PAYER_COUNT
    assert output.count("already paid") >= PAYER_COUNT


@pytest.mark.parametrize("player_count", [1, 3])
def test_small_season_counts_every_match(tmp_path: Path, player_count: int) -> None:
    wins = compute_wins(1, PLAYERS[:player_count])
    with start_cluster(DIRECTORY / "schema.toml", REGIONS) as cluster:
        leaderboard = play_season(cluster, 1, PLAYERS[:player_count], tmp_path / "ledger.sqlite")
    assert_ranks_match(leaderboard, wins)
    assert_each_prize_is_paid_once(tmp_path / "ledger.sqlite", wins)


def test_payer_pays_players_whose_names_are_not_utf8(tmp_path: Path) -> None:
    ledger_path = tmp_path / "ledger.sqlite"
    # JSON has no such names, so the wins are tallied directly.
    schema_file = tmp_path / "schema.toml"
    schema_file.write_text('[keyspaces.wins]\ntype = "tally(3)"\ntriggers.prize = { at_least = 3, groups = ["payer"] }')
    with start_cluster(schema_file, REGIONS) as cluster:
        addresses = cluster.list_addresses("eu")
        command = [sys.executable, str(DIRECTORY / "payer.py"), "--name", "payer", "--ledger", str(ledger_path)]
        with latchdb.Client(addresses) as client, subprocess.Popen([*command, *addresses]) as payer:
            try:
                client.submit_updates(
                    latchdb.Tally(b"wins:" + name, f"match-{index}")
                    for name in (b"Zo\xeb", b"Zo\xe9", rb"Zo\xeb", b"bob")
                    for index in range(PRIZE_WIN_COUNT)
                )
                wait_until_paid(client, [])
            finally:
                payer.kill()
    with contextlib.closing(open_ledger(ledger_path)) as ledger:
        balances = dict(ledger.execute("SELECT player, cents FROM balances"))
    assert balances == dict.fromkeys([b"Zo\xeb", b"Zo\xe9", r"Zo\xeb", "bob"], PRIZE_CENTS)


def test_script_runs_with_its_defaults(tmp_path: Path) -> None:
    command = [sys.executable, str(DIRECTORY / "season.py"), "--ledger", "ledger.sqlite"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert_each_prize_is_paid_once(tmp_path / "ledger.sqlite", compute_wins(1, PLAYERS))
