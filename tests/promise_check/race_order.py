"""Checks that a finisher which is sent with the token of an acknowledged finisher ranks after it.

Only an update that meets the threshold by itself counts as a finisher here, since it finishes its key at any origin.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from model import SEAL_CELL, Cell, Keyspace, Trigger, compute_scores


class OrderedPair(NamedTuple):
    trigger_name: str
    earlier_key: str
    later_key: str

    def is_respected(self, positions: Mapping[str, int]) -> bool:
        """`positions` must have every winner of the race."""
        no_position = float("inf")
        return positions.get(self.earlier_key, no_position) <= positions.get(self.later_key, no_position)


def is_finisher(keyspace: Keyspace, trigger: Trigger, update: tuple[Cell, int]) -> bool:
    threshold = trigger.threshold if trigger.condition == "at_least" else -trigger.threshold
    return update[0] != SEAL_CELL and compute_scores(keyspace, dict([update]))[""] >= threshold


class RaceOrder:
    def __init__(self) -> None:
        # By trigger and session, the key of the last finisher that the session's token covers.
        self.last_finishers: dict[tuple[str, str], str] = {}
        # By trigger and key, the last finisher before each attempt that may have taken effect. None means no order.
        self.predecessors: defaultdict[tuple[str, str], set[str | None]] = defaultdict(set)

    def record_attempt(self, session: str, keyspace: Keyspace, key: str, update: tuple[Cell, int]) -> None:
        for trigger in keyspace.triggers:
            if trigger.first:
                last_finisher = self.last_finishers.get((trigger.name, session))
                is_ordered = is_finisher(keyspace, trigger, update)
                self.predecessors[trigger.name, key].add(last_finisher if is_ordered else None)

    def record_acknowledgement(self, session: str, keyspace: Keyspace, key: str, update: tuple[Cell, int]) -> None:
        for trigger in keyspace.triggers:
            if trigger.first and is_finisher(keyspace, trigger, update):
                self.last_finishers[trigger.name, session] = key

    def list_pairs(self) -> Iterator[OrderedPair]:
        for (trigger_name, key), predecessors in self.predecessors.items():
            if len(predecessors) == 1 and (earlier_key := next(iter(predecessors))):
                yield OrderedPair(trigger_name, earlier_key, key)
