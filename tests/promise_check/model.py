"""The test schema, and a reference model of its lattices.

The state of a key is a dictionary from a cell to an integer, and its join is the maximum of each cell. Update i of a
weighted key has the amount 4**i, so digit i of a total is the number of times that the update was counted.
"""

import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any

HOME_REGION = "eu"
WEIGHT_COUNT = 28
PROGRESS_CAP = 2**62
PROGRESS_TOP = 5
TOP_SIZE = 3
CONSUMED_GROUP = "payer"
UNCONSUMED_GROUP = "audit"
BULK_KEYSPACE = "bulk"
BULK_TYPES = {"bulk": "max", "bulk_counter": "counter", "bulk_tally": "tally"}
SEAL_CELL = ("seal",)
NO_REPLY = {"error": "NOREPLY", "message": ""}
LIBRARY_NAMES = ("python", "rust")
UPDATE_COMMANDS = frozenset({"TALLY", "INCRBY", "MAX", "MIN", "SADD", "SCORE", "FILL", "SEAL"})

Command = list[Any]
Reply = Any  # As in RESP2. An error is a dictionary with "error" and "message".
Cell = tuple[Any, ...]
State = dict[Cell, int]


@dataclass(frozen=True)
class Trigger:
    name: str
    condition: str  # "at_least", "at_most", "disputed", or an outcome
    threshold: int = 0
    first: int = 0
    groups: tuple[str, ...] = (CONSUMED_GROUP, UNCONSUMED_GROUP)

    def format_definition(self) -> str:
        if self.condition in ("at_least", "at_most"):
            condition = f"{self.condition} = {self.threshold}"
        else:
            condition = "disputed = true" if self.condition == "disputed" else f'outcome = "{self.condition}"'
        first = f", first = {self.first}" if self.first else ""
        return f"triggers.{self.name} = {{ {condition}{first}, groups = {json.dumps(list(self.groups))} }}"


@dataclass(frozen=True)
class Keyspace:
    name: str
    kind: str  # "weighted", "unit", "max", "min", "set", "top" or "slots"
    lattice_type: str
    is_sealable: bool = False
    has_home_region: bool = False
    requires_seal: bool = False
    capacity: int = 0  # The cap of a unit tally, or the slot count.
    is_hot: bool = False  # Whether all updates go to a few keys for the whole run.
    triggers: tuple[Trigger, ...] = ()
    is_large: bool = False  # Whether a key gets enough members for an index, and for several pieces in a snapshot.
    survives: str = ""  # Empty if the definition omits it.

    @property
    def is_counter(self) -> bool:
        return "counter" in self.lattice_type

    @property
    def is_map(self) -> bool:
        return self.lattice_type.startswith("map")

    def format_definition(self, name: str | None = None) -> str:
        lines = [f"[keyspaces.{name or self.name}]", f'type = "{self.lattice_type}"']
        lines += ["sealable = true"] * (self.is_sealable and self.kind != "slots")
        lines += ["requires_seal = true"] * self.requires_seal
        lines += [f'home_region = "{HOME_REGION}"'] * self.has_home_region
        lines += [f'survives = "{self.survives}"'] * bool(self.survives)
        if self.kind in ("weighted", "max", "set") or (self.kind == "unit" and not self.capacity):
            lines.append(f"progress_cap = {PROGRESS_CAP}")
        lines += [f"progress_top = {PROGRESS_TOP}"] * self.is_map
        return "\n".join([*lines, *(trigger.format_definition() for trigger in self.triggers)]) + "\n"


def build_round_triggers(prefix: str) -> tuple[Trigger, ...]:
    return tuple(Trigger(f"{prefix}_{name}", name) for name in ("disputed", "conflict", "decided", "sealed"))


def build_races(prefix: str, threshold: int, limits: Sequence[int]) -> tuple[Trigger, ...]:
    return tuple(Trigger(f"{prefix}_first{limit}", "at_least", threshold, limit) for limit in limits)


LARGE_WEIGHT = 4**22
KEYSPACES = {
    keyspace.name: keyspace
    for keyspace in (
        Keyspace("tally", "weighted", "tally"),
        Keyspace("counter", "weighted", "counter"),
        Keyspace("ttally", "weighted", "tally", triggers=(Trigger("ttally_t", "at_least", LARGE_WEIGHT),)),
        Keyspace("tcounter", "weighted", "counter", triggers=(Trigger("tcounter_t", "at_least", LARGE_WEIGHT),)),
        Keyspace("stally", "weighted", "tally", True, triggers=(Trigger("stally_sealed", "sealed"),)),
        Keyspace("scounter", "weighted", "counter", True, triggers=(Trigger("scounter_t", "at_least", LARGE_WEIGHT),)),
        Keyspace("hcounter", "weighted", "counter", True, True),
        Keyspace("htally", "weighted", "tally", True, True, triggers=build_races("htally", LARGE_WEIGHT, (60, 99999))),
        Keyspace("wins", "unit", "tally(6)", capacity=6, triggers=(Trigger("wins_t", "at_least", 6),)),
        Keyspace("units", "unit", "tally", triggers=(Trigger("units_t", "at_least", 5),)),
        Keyspace("race", "unit", "tally", triggers=build_races("race", 3, (20, 100, 250, 99999))),
        Keyspace("crace", "unit", "counter", True, triggers=build_races("crace", 3, (80, 99999))),
        Keyspace("wrace", "weighted", "counter", triggers=build_races("wrace", LARGE_WEIGHT, (99999,))),
        Keyspace("hrace", "weighted", "counter", True, True, triggers=build_races("hrace", LARGE_WEIGHT, (99999,))),
        Keyspace("hot", "unit", "counter", is_hot=True),
        Keyspace("hottally", "unit", "tally", is_hot=True),
        Keyspace("best", "max", "max"),
        Keyspace("sbest", "max", "max", True, triggers=(Trigger("sbest_t", "at_least", 900),)),
        Keyspace("lap", "min", "min", True, triggers=(Trigger("lap_first", "at_most", 100, 99999),)),
        Keyspace("badges", "set", "set", True, triggers=(Trigger("badges_t", "at_least", 4),)),
        Keyspace("podium", "top", f"top({TOP_SIZE})", True),
        Keyspace("board", "max", "map(max)", True),
        Keyspace("cboard", "weighted", "map(counter)", True),
        Keyspace("tboard", "weighted", "map(tally)"),
        Keyspace("oboard", "weighted", "map(counter)"),
        Keyspace("lboard", "max", "map(max)", True, is_large=True),
        Keyspace("lcboard", "weighted", "map(counter)", True, is_large=True),
        Keyspace("ltboard", "weighted", "map(tally)", True, True, is_large=True),
        Keyspace("lset", "set", "set", True, triggers=(Trigger("lset_t", "at_least", 300),), is_large=True),
        Keyspace("rounds", "slots", "slots(3)", True, capacity=3, triggers=build_round_triggers("rounds")),
        Keyspace("hrounds", "slots", "slots(2)", True, True, capacity=2, triggers=build_round_triggers("hrounds")),
        Keyspace("srounds", "slots", "slots(2)", True, False, True, 2, triggers=build_round_triggers("srounds")),
        Keyspace("prounds", "slots", "slots(2)", True, capacity=2),
    )
}
# With `--spanning mixed`, these have `survives = "region"`.
SURVIVING_NAMES = frozenset(
    {"ttally", "tcounter", "stally", "scounter", "wins", "race", "wrace", "hot", "lap", "badges", "cboard", "lboard"}
    | {"rounds", "srounds"}
)


def build_season_keyspace(template_name: str, name: str) -> Keyspace:
    """Returns a copy of a keyspace under `name`, with renamed triggers."""
    template = KEYSPACES[template_name]
    triggers = tuple(replace(trigger, name=trigger.name.replace(template_name, name)) for trigger in template.triggers)
    return replace(template, name=name, triggers=triggers)


def set_survival(keyspace: Keyspace, survives_region: bool) -> Keyspace:
    if survives_region:
        return replace(keyspace, survives="region", has_home_region=False)
    return replace(keyspace, survives="failure_group")


def build_initial_keyspaces(spanning_mode: str | None) -> dict[str, Keyspace]:
    if spanning_mode is None:
        return dict(KEYSPACES)
    return {
        name: set_survival(keyspace, spanning_mode == "all" or name in SURVIVING_NAMES)
        for name, keyspace in KEYSPACES.items()
    }


def format_initial_schema(spanning_mode: str | None) -> str:
    definitions = [keyspace.format_definition() for keyspace in build_initial_keyspaces(spanning_mode).values()]
    return "\n".join(
        definitions + [f'[keyspaces.{name}]\ntype = "{lattice_type}"\n' for name, lattice_type in BULK_TYPES.items()]
    )


def normalize_key(key: str) -> str:
    """Removes the suffix `-N` that a move gives to the keyspace of `key`."""
    keyspace_name, _, name = key.partition(":")
    return f"{keyspace_name.partition('-')[0]}:{name}" if "-" in keyspace_name else key


def get_option(command: Command, name: str, default: Reply = "") -> Reply:
    return command[command.index(name, 2) + 1] if name in command[2:] else default


def parse_update(keyspace: Keyspace, command: Command) -> tuple[Cell, int]:
    """Returns the cell that `command` raises, and its value."""
    verb, member = command[0], get_option(command, "AT")
    if verb == "SEAL":
        return SEAL_CELL, 1
    if verb == "TALLY":
        return (member, command[3] if keyspace.kind == "weighted" else command[2]), 1
    if verb == "INCRBY":
        return (member, command[2] if keyspace.kind == "weighted" else f"{command[4]}/{command[5]}"), 1
    if verb in ("MAX", "MIN"):
        return (member,), command[2] if verb == "MAX" else -command[2]
    if verb == "SCORE":
        return (command[2],), command[3]
    return (("", command[2]) if verb == "SADD" else (command[2], command[3])), 1


def join_cells(state: State, cells: Iterable[tuple[Cell, int]]) -> None:
    for cell, value in cells:
        if cell not in state or state[cell] < value:
            state[cell] = value


def compute_scores(keyspace: Keyspace, state: State) -> dict[str, int]:
    """Returns the number of each member. A scalar has the member "". A `min` is negated."""
    if keyspace.kind in ("unit", "set"):
        count = len(state) - (SEAL_CELL in state)
        return {"": min(count, keyspace.capacity or count)}
    scores = {"": 0} if keyspace.kind == "weighted" and not keyspace.is_map else {}
    for cell, value in state.items():
        if cell != SEAL_CELL:
            scores[cell[0]] = scores.get(cell[0], 0) + cell[1] if keyspace.kind == "weighted" else value
    return scores


def list_slot_values(state: State) -> dict[int, set[str]]:
    slots: dict[int, set[str]] = {}
    for cell in state:
        if cell != SEAL_CELL:
            slots.setdefault(cell[0], set()).add(cell[1])
    return slots
