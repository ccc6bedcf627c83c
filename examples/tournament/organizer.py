"""Runs brackets. It reports only results, from which a rule derives the wins. Each of its updates is safe to repeat."""

from __future__ import annotations

import json
from typing import TypeVar

from matches import Round

import latchdb

_Answer = TypeVar("_Answer")

SLOT_COUNT = 64
WAIT_SECONDS = 120


def require_type(answer: object, expected_type: type[_Answer], key: str) -> _Answer:
    if not isinstance(answer, expected_type):
        raise TimeoutError(f"{key} is {answer} after {WAIT_SECONDS} s; `latchdb explain {key}` says why")
    return answer


def format_result(winner: str | None) -> str:
    return json.dumps({"winner": winner})


class Organizer:
    def __init__(self, client: latchdb.Client, game_servers: list[latchdb.Client]) -> None:
        """`game_servers` are clients in different regions, which report the matches in turn."""
        self._client = client
        self._game_servers = game_servers

    def run_tournament(self, current_round: Round) -> str:
        """Returns the champion."""
        while match_count := current_round.get_match_count():
            matches = [current_round.play_match(index) for index in range(match_count)]
            winners: list[str] = []
            for first_index in range(0, match_count, SLOT_COUNT):
                key = f"rounds:{current_round.get_name()}/{first_index}"
                self._report_matches(key, matches[first_index : first_index + SLOT_COUNT])
                winners += self._decide_matches(key, matches[first_index : first_index + SLOT_COUNT])
            current_round = current_round.build_next_round(winners)
        return current_round.players[0]

    def _report_matches(self, key: str, matches: list[list[str]]) -> None:
        # A key closes only when every slot has a value, so an unused slot gets one without a winner.
        values = [format_result(winner) for winner, _ in matches] + [format_result(None)] * (SLOT_COUNT - len(matches))
        fills = [latchdb.Fill(key, index, value) for index, value in enumerate(values)]
        for server_index, game_server in enumerate(self._game_servers):
            game_server.submit_updates(fills[server_index :: len(self._game_servers)])
        # A queue that delivers at least once may repeat the results, even in another region.
        self._game_servers[-1].submit_updates(fills)
        if len(matches) == 2:
            # After the last result, a faulty game server reports the loser of the first match.
            self._game_servers[-1].fill_slot(key, 0, format_result(matches[0][1]))

    def _decide_matches(self, key: str, matches: list[list[str]]) -> list[str]:
        """Returns the winners. The referee reviews `matches` only for the disputed slots."""
        self._client.seal_key(key)
        if slots := require_type(self._client.get_conflicts(key, wait_seconds=WAIT_SECONDS), list, key):
            ruling = {slot.index: format_result(matches[slot.index][0]) for slot in slots}
            print(f"{key} is disputed, and the referee rules {ruling}")
            self._client.submit_ruling(key, ruling)
        outcome = require_type(self._client.get_outcome(key, wait_seconds=WAIT_SECONDS), latchdb.Sealed, key)
        return [json.loads(value)["winner"] for value in outcome.get_list()[: len(matches)]]
