"""Runs brackets and the season leaderboard. It acts only on final rounds, and each of its updates is safe to repeat."""

from __future__ import annotations

from dataclasses import replace
from typing import TypeVar

from matches import Result, Round, parse_result

import latchdb

_Answer = TypeVar("_Answer")

LEADERBOARD_KEY = "leaderboard:season-1"
WAIT_SECONDS = 120


def require_decided(answer: _Answer | latchdb.NotYetKnown, key: str) -> _Answer:
    if isinstance(answer, latchdb.NotYetKnown):
        raise TimeoutError(f"{key} is pending after {WAIT_SECONDS} s; `latchdb explain {key}` says why")
    return answer


class Organizer:
    def __init__(self, client: latchdb.Client, game_servers: list[latchdb.Client]) -> None:
        """`game_servers` are clients in different regions, which report the matches in turn."""
        self._client = client
        self._game_servers = game_servers

    def run_tournament(self, current_round: Round) -> str:
        """Returns the champion."""
        while current_round.get_match_count() > 0:
            results = self._decide_round(current_round)
            self._tally_wins(current_round, results)
            current_round = replace(current_round, players=[result.winner for result in results])
        return current_round.players[0]

    def seal_leaderboard(self) -> dict[bytes, latchdb.FinalValue]:
        """Returns each player's wins in rank order."""
        self._client.seal_key(LEADERBOARD_KEY)
        answer = self._client.get_final(LEADERBOARD_KEY, wait_seconds=WAIT_SECONDS)
        assert not isinstance(answer, latchdb.Conflict), "only slots can conflict"
        return require_decided(answer, LEADERBOARD_KEY).get_entries()

    def _decide_round(self, current_round: Round) -> list[Result]:
        key = current_round.get_name()
        for index, result in current_round.list_false_reports():
            self._game_servers[-1].fill_slot(key, index, result.format_value())
        self._report_matches(current_round, key, excluded_indexes=set())
        while isinstance(outcome := self._client.get_final(key, wait_seconds=WAIT_SECONDS), latchdb.Conflict):
            key = self._settle_dispute(current_round, key)
        results = [parse_result(value) for value in require_decided(outcome, key).get_list()]
        forfeit_count = sum(result.is_forfeit for result in results)
        print(f"{key} is sealed" + (f", with {forfeit_count} forfeit" if forfeit_count else ""))
        return results

    def _report_matches(self, current_round: Round, key: str, excluded_indexes: set[int]) -> None:
        for server_index, game_server in enumerate(self._game_servers):
            game_server.submit_updates(
                latchdb.Fill(key, index, current_round.play_match(index).format_value())
                for index in range(server_index, current_round.get_match_count(), len(self._game_servers))
                if index not in excluded_indexes
            )

    def _settle_dispute(self, current_round: Round, key: str) -> str:
        """A conflict is permanent, so the ruling and the undisputed results go to a new key, which is returned."""
        ruling_key = f"{key}/ruling"
        disputed_slots = require_decided(self._client.get_conflicts(key), key)
        for slot in disputed_slots:
            ruling = current_round.play_match(slot.index)
            candidates = " and ".join(candidate.decode() for candidate in slot.candidates)
            print(f"{key} is disputed: match {slot.index} reports {candidates}; the referee rules for {ruling.winner}")
            self._client.fill_slot(ruling_key, slot.index, ruling.format_value())
        self._report_matches(current_round, ruling_key, {slot.index for slot in disputed_slots})
        return ruling_key

    def _tally_wins(self, current_round: Round, results: list[Result]) -> None:
        updates = []
        for index, result in enumerate(results):
            # The ID names the match, not the key that holds its result, so a ruling cannot count a match again.
            match_id = f"{current_round.get_name()}/{index}"
            updates.append(latchdb.Tally(f"wins:{result.winner}", match_id))
            updates.append(latchdb.Tally(LEADERBOARD_KEY, match_id, at=result.winner))
        self._client.submit_updates(updates)
        # A queue that delivers at least once may repeat the round, even in another region.
        self._game_servers[-1].submit_updates(updates)
