#!/usr/bin/env python3
"""Explores every interleaving of two ballots for a `Close`, when one of three votes may come from memory.

Any holder may restart or have a sync fail, any number of times, and one holder may lose its disk.
"""

from collections.abc import Iterator
from typing import NamedTuple

PREPARE, ACCEPT, DECIDED = range(3)


class Record(NamedTuple):
    promised: int = 0
    # The ballot and the value.
    accepted: tuple[int, int] = (0, 0)


class Holder(NamedTuple):
    memory: Record = Record()
    disk: Record = Record()
    is_certain: bool = True


class Vote(NamedTuple):
    holder_index: int
    is_certain: bool
    is_logged: bool


class Proposal(NamedTuple):
    ballot: int
    phase: int = PREPARE
    votes: frozenset[Vote] = frozenset()
    highest_accepted: tuple[int, int] = (0, 0)

    def get_value(self) -> int:
        return self.highest_accepted[1] or self.ballot


class State(NamedTuple):
    holders: tuple[Holder, ...]
    proposals: frozenset[Proposal]
    lost_disk_index: int | None = None

    def replace_holder(self, index: int, holder: Holder) -> "State":
        return self._replace(holders=(*self.holders[:index], holder, *self.holders[index + 1 :]))


def cast_vote(state: State, index: int, proposal: Proposal, is_logged: bool) -> State:
    def record_vote(record: Record) -> Record:
        accepted = record.accepted if proposal.phase == PREPARE else (proposal.ballot, proposal.get_value())
        return Record(proposal.ballot, accepted)

    holder = state.holders[index]
    votes = proposal.votes | {Vote(index, holder.is_certain, is_logged)}
    reported = holder.memory.accepted if proposal.phase == PREPARE else (0, 0)
    successor = proposal._replace(votes=votes, highest_accepted=max(proposal.highest_accepted, reported))
    if len(votes) == 3 or sum(vote.is_certain and vote.is_logged for vote in votes) == 2:
        successor = successor._replace(phase=proposal.phase + 1, votes=frozenset())
    voter = Holder(
        record_vote(holder.memory), record_vote(holder.disk) if is_logged else holder.disk, holder.is_certain
    )
    return state.replace_holder(index, voter)._replace(proposals=state.proposals - {proposal} | {successor})


def list_successors(state: State, must_be_last: bool) -> Iterator[State]:
    for index, holder in enumerate(state.holders):
        yield state.replace_holder(index, Holder(holder.disk, holder.disk, is_certain=False))
        yield state.replace_holder(index, holder._replace(is_certain=False))
        if state.lost_disk_index in (None, index):
            yield state.replace_holder(index, Holder(is_certain=False))._replace(lost_disk_index=index)
        for proposal in state.proposals:
            has_voted = any(vote.holder_index == index for vote in proposal.votes)
            if proposal.phase == DECIDED or has_voted or proposal.ballot < holder.memory.promised:
                continue
            yield cast_vote(state, index, proposal, is_logged=True)
            if len(proposal.votes) == 2 if must_be_last else all(vote.is_logged for vote in proposal.votes):
                yield cast_vote(state, index, proposal, is_logged=False)


def explore_states(must_be_last: bool) -> str:
    worklist = [State((Holder(),) * 3, frozenset({Proposal(1), Proposal(2)}))]
    visited = set(worklist)
    while worklist:
        state = worklist.pop()
        if len({proposal.get_value() for proposal in state.proposals if proposal.phase == DECIDED}) > 1:
            return "two values are decided"
        successors = set(list_successors(state, must_be_last)) - visited
        visited |= successors
        worklist.extend(successors)
    return f"safe in {len(visited):,} states"


if __name__ == "__main__":
    print("only the last vote may be unlogged:", explore_states(must_be_last=True))
    print("any one vote may be unlogged:", explore_states(must_be_last=False))
