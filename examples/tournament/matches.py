"""Simulates the game. Results depend only on the seed, so a test can compute them without latchdb."""

from __future__ import annotations

import random
from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Round:
    seed: int
    tournament_number: int
    players: list[str]
    """Match `index` is between the players at `2 * index` and `2 * index + 1`."""

    def get_match_count(self) -> int:
        return len(self.players) // 2

    def get_name(self) -> str:
        return f"cup-{self.tournament_number}/last-{len(self.players)}"

    def play_match(self, index: int) -> list[str]:
        """Returns the winner and the loser."""
        generator = random.Random(f"{self.seed} {self.get_name()} {index}")
        return generator.sample(self.players[2 * index : 2 * index + 2], 2)

    def build_next_round(self, winners: list[str]) -> Round:
        """A player without an opponent advances without a win, and plays the next round's first match."""
        return replace(self, players=self.players[2 * len(winners) :] + winners)


def draw_first_round(seed: int, tournament_number: int, players: list[str]) -> Round:
    return Round(seed, tournament_number, random.Random(f"{seed} {tournament_number}").sample(players, len(players)))
