"""Simulates the game. Results depend only on the seed, so a test can compute them without latchdb."""

from __future__ import annotations

import random
from dataclasses import dataclass

PLAYER_COUNT = 128


@dataclass(frozen=True)
class Result:
    winner: str
    is_forfeit: bool = False

    def format_value(self) -> str:
        """A round closes only when every slot has a value, so a forfeit is a value too."""
        return f"{self.winner} by forfeit" if self.is_forfeit else self.winner


def parse_result(value: bytes) -> Result:
    winner, _, reason = value.decode().partition(" ")
    return Result(winner, is_forfeit=bool(reason))


@dataclass(frozen=True)
class Round:
    seed: int
    tournament_number: int
    players: list[str]
    """Match `index` is between the players at `2 * index` and `2 * index + 1`."""

    def get_match_count(self) -> int:
        return len(self.players) // 2

    def get_name(self) -> str:
        return f"rounds_of_{self.get_match_count()}:cup-{self.tournament_number}"

    def play_match(self, index: int) -> Result:
        """In the first round of the first tournament, one player does not appear."""
        first_player, second_player = self.players[2 * index : 2 * index + 2]
        if (self.tournament_number, self.get_match_count(), index) == (1, 64, 9):
            return Result(first_player, is_forfeit=True)
        return Result(random.Random(f"{self.seed} {self.get_name()} {index}").choice([first_player, second_player]))

    def list_false_reports(self) -> list[tuple[int, Result]]:
        """In the third round of the first tournament, a faulty game server reports the loser of one match."""
        if (self.tournament_number, self.get_match_count()) != (1, 16):
            return []
        index = 5
        [loser] = set(self.players[2 * index : 2 * index + 2]) - {self.play_match(index).winner}
        return [(index, Result(loser))]


def draw_first_round(seed: int, tournament_number: int) -> Round:
    players = [f"player-{number:03}" for number in range(PLAYER_COUNT)]
    random.Random(f"{seed} {tournament_number}").shuffle(players)
    return Round(seed, tournament_number, players)
