"""Plants one violation at a time in a copy of a history, and requires the checker to report it under the right rule."""

import copy
import functools
import json
from collections.abc import Callable
from typing import Any

from checker import Checker
from model import Command, Reply, normalize_key
from recorder import Event, get_error_code
from shards import ShardMap

NEVER = {"error": "NEVER", "message": ""}
UNCHANGED_ERROR, INCOMPLETE_ERROR = "nothing was changed", "the change is incomplete"
Selector = Callable[[Event, Command, Any], Any]
Mutation = tuple[
    str, str, Selector, Callable[[Any], Any]
]  # The description, a part of the rule, where, and the new reply.


def select_step(verb: str, prefix: str, predicate: Callable[[Any], Any], is_terminal: bool | None = None) -> Selector:
    def is_selected(event: Event, command: Command, reply: Reply) -> Reply:
        is_phase = is_terminal in (None, event["session"].startswith("terminal"))
        return (
            command[0] == verb and normalize_key(str(command[1])).startswith(prefix) and is_phase and predicate(reply)
        )

    return is_selected


def is_positive(reply: Reply) -> bool:
    return isinstance(reply, int) and reply > 1


def has_items(reply: Reply) -> bool:
    return isinstance(reply, list) and len(reply) > 1


def has_events(reply: Reply) -> bool:
    return isinstance(reply, list) and len(reply[1]) > 1


def is_moved(reply: Reply) -> bool:
    return get_error_code(reply) == "MOVED"


def build_error(code: str) -> Callable[[Any], Any]:
    return lambda _: {"error": code, "message": ""}


def replace_event_field(index: int, value: Reply) -> Callable[[Any], Any]:
    return lambda page: [page[0], [[*page[1][0][:index], value, *page[1][0][index + 1 :]], *page[1][1:]]]


REPLY_MUTATIONS: list[Mutation] = [
    (
        "an increment counts twice",
        "G6-counted-twice",
        select_step("PROGRESS", "counter:", is_positive),
        lambda total: total + (total & -total),
    ),
    (
        "an acknowledged event is lost",
        "G6-terminal",
        select_step("PROGRESS", "tally:", is_positive, True),
        lambda total: total & total - 1,
    ),
    (
        "a refused increment counts",
        "G1-refused",
        select_step("INCRBY", "counter:", "OK".__eq__),
        build_error("REFUSED"),
    ),
    ("a session reads backward", "G4-progress", select_step("PROGRESS", "ttally:", is_positive, False), lambda _: 0),
    (
        "a session loses a yes",
        "G4-threshold",
        select_step("ATLEAST", "best:", lambda reply: reply == 1),
        lambda _: None,
    ),
    (
        "a hot counter is too high",
        "G6-quantity",
        select_step("PROGRESS", "hot:", is_positive),
        lambda total: total + 10**6,
    ),
    ("a yes is premature", "Q8-premature", select_step("ATLEAST", "wins:", lambda reply: reply is None), lambda _: 1),
    ("NEVER follows a yes", "G3-never", select_step("ATLEAST", "sbest:", lambda reply: reply == 1), lambda _: NEVER),
    (
        "a final value lacks an update",
        "final-value-lacks",
        select_step("FINAL", "scounter:", is_positive),
        lambda total: total & total - 1,
    ),
    (
        "a final value is pending again",
        "G4-final-pending",
        select_step("FINAL", "stally:", is_positive, False),
        lambda _: None,
    ),
    (
        "an open round is final",
        "B14-final",
        select_step("FINAL", "prounds:", lambda reply: reply is None),
        lambda _: ["a", "a"],
    ),
    (
        "a closed round stays pending",
        "terminal-final-pending",
        select_step("FINAL", "prounds:", has_items, True),
        lambda _: None,
    ),
    (
        "a conflict is missed",
        "Q14-conflict-missed",
        select_step("FINAL", "rounds:", lambda reply: "CONFLICT" in str(reply)),
        lambda _: ["a"] * 3,
    ),
    ("SEALED for an update that counts", "Q15", select_step("INCRBY", "scounter:", "OK".__eq__), build_error("SEALED")),
    (
        "a losing ruling gets OK",
        "Q16-ruling-reply",
        select_step("RULE", "", lambda reply: "SEALED" in str(reply)),
        lambda _: "OK",
    ),
    (
        "an outcome changes",
        "Q16-outcome-differs",
        select_step("OUTCOME", "", has_items, True),
        lambda values: ["r0", *values[1:]],
    ),
    ("a slot is unfilled again", "G4-slots", select_step("FILLED", "", has_items, False), lambda _: []),
    ("a ranking is reversed", "Q12", select_step("FINAL", "board:", has_items), lambda entries: entries[::-1]),
    (
        "a podium lacks a member",
        "final-value-lacks",
        select_step("FINAL", "podium:", has_items),
        lambda entries: entries[1:],
    ),
    (
        "standings move backward",
        "G4-",
        select_step("PROGRESS", "board:", has_items, False),
        lambda entries: entries[1:],
    ),
    (
        "an event ID differs",
        "F2-event-id",
        select_step("FEED", "ttally_t", has_events, True),
        replace_event_field(1, "0"),
    ),
    (
        "an event is premature",
        "F1",
        select_step("FEED", "wins_t", has_events),
        replace_event_field(0, "wins:unwritten"),
    ),
    (
        "a race position is shared",
        "Q18-position",
        select_step("FEED", "race_first100", has_events, True),
        replace_event_field(2, 99),
    ),
    ("a live keyspace is retired", "Q33", select_step("PROGRESS", "counter:", is_positive), build_error("RETIRED")),
]
SHARD_MUTATIONS: list[Mutation] = [
    ("another shard accepts an update", "H1-foreign-key", select_step("TALLY", "", is_moved), lambda _: "OK"),
    ("another shard answers a query", "H1-foreign-key", select_step("FINAL", "", is_moved), lambda _: None),
    (
        "one shard answers for two",
        "H1-foreign-key",
        select_step("ALLOF", "", lambda reply: "CROSSSLOT" in str(reply)),
        lambda _: None,
    ),
    ("a shard redirects its own key", "H1-own-key", select_step("TALLY", "", "OK".__eq__), build_error("MOVED")),
    (
        "MOVED names another slot",
        "H1-wrong-redirection",
        select_step("TALLY", "", is_moved),
        lambda error: error | {"message": "1" + error["message"]},
    ),
    (
        "a feed has another shard's event",
        "H2",
        select_step("FEED", "", has_events),
        replace_event_field(0, "wins:k0{k0}"),
    ),
]
MUTATED_STEP_COUNT = 40


def mutate_replies(events: list[Event], is_selected: Selector, mutate: Callable[[Any], Any]) -> list[Event]:
    """Changes some evenly spaced replies, because not every change of a single one contradicts the history."""
    steps = [
        (event_index, index)
        for event_index, event in enumerate(events)
        if event["type"] == "exchange"
        for index, (command, reply) in enumerate(zip(event["commands"], event["replies"], strict=True))
        if is_selected(event, command, reply) is True
    ]
    mutated = list(events)
    for event_index, index in steps[:: len(steps) // MUTATED_STEP_COUNT + 1]:
        event = mutated[event_index] = copy.deepcopy(mutated[event_index])
        event["replies"][index] = mutate(event["replies"][index])
    return mutated


def mutate_events(events: list[Event], event_type: str, mutate: Callable[[Event], Event]) -> list[Event]:
    return [{**event, **mutate(event)} if event["type"] == event_type else event for event in events]


def replace_positions(trigger_name: str, positions: dict[str, int], exchange: Event) -> Event:
    if exchange["commands"][0][:2] != ["FEED", trigger_name] or not isinstance(exchange["replies"][0], list):
        return {}
    cursor, events = exchange["replies"][0]
    events = [[key, event_id, positions.get(normalize_key(key), position)] for key, event_id, position in events]
    return {"replies": [[cursor, events]]}


def replace_exported_positions(trigger_name: str, positions: dict[str, int], export: Event) -> Event:
    def replace_position(row: dict[str, Any]) -> dict[str, Any]:
        is_selected = row["state"] == "position" and row["member"] == trigger_name
        return row | {"value": positions.get(normalize_key(row["key"]), row["value"])} if is_selected else row

    return {"rows": export["rows"] and list(map(replace_position, export["rows"]))}


def pass_failed_seal(exchange: Event) -> Event:
    """Refuses the SEAL of a fragmented pipeline 1 s after its start, and acknowledges its other updates."""
    if "send_times" not in exchange:
        return {}
    replies = [build_error("REFUSED")(None) if command[0] == "SEAL" else "OK" for command in exchange["commands"][:-1]]
    return {"replies": [*replies, None], "earliest_arrival_times": [exchange["start"] + 1] * len(replies)}


def refuse_retirement(events: list[Event], name: str, retired_shards: list[int], error: str) -> list[Event]:
    """Adds a refused retirement of keyspace `name` before the first request, and its outcome after the last."""
    return [
        {"type": "retirement_started", "time": 0, "keyspace": name},
        {"type": "checked_retirement", "time": 0, "keyspace": name, "is_retired": False},
        *events,
        {
            "type": "refused_retirement",
            "time": events[-1]["time"],
            "keyspace": name,
            "retired_shards": retired_shards,
            "errors": [error],
        },
    ]


def count_undetected_violations(events: list[Event]) -> int:
    def list_violations(history: list[Event]) -> dict[str, int]:
        checker = Checker(history)
        checker.check_history()
        return {rule: len(descriptions) for rule, descriptions in checker.violations.items()}

    def drop_keys(is_selected: Callable[[Event], bool]) -> list[Event]:
        return mutate_events(events, "drain", lambda event: {"keys": event["keys"][1:]} if is_selected(event) else {})

    def drop_rows(event: Event) -> Event:
        return {"rows": event["rows"] and [row for row in event["rows"] if "counter:k1" not in json.dumps(row)]}

    def swap_ordered_finishers() -> list[Event]:
        """Exchanges the positions of one ordered pair in every feed page and export, so that all still agree."""
        checker = Checker(events)
        checker.check_history()
        drained_names = {event["trigger"] for event in checker.list_events("drain")}
        for pair in checker.race_order.list_pairs():
            positions = checker.positions[pair.trigger_name]
            if pair.trigger_name in drained_names and pair.later_key in positions and pair.is_respected(positions):
                swapped = {pair.earlier_key: positions[pair.later_key], pair.later_key: positions[pair.earlier_key]}
                arguments = pair.trigger_name, swapped
                history = mutate_events(events, "exchange", functools.partial(replace_positions, *arguments))
                return mutate_events(history, "export", functools.partial(replace_exported_positions, *arguments))
        return events

    retired_replies = mutate_replies(events, select_step("PROGRESS", "counter:", is_positive), build_error("RETIRED"))
    plants = [(name, rule, mutate_replies(events, *mutation)) for name, rule, *mutation in REPLY_MUTATIONS]
    plants += [
        ("a feed misses an event", "F2-event-missed", drop_keys(lambda event: event["trigger"] == "wins_t")),
        ("a race has too few winners", "Q18-wrong-winner", drop_keys(lambda event: event["trigger"] == "race_first20")),
        ("a finisher overtakes the one whose token it had", "Q34", swap_ordered_finishers()),
        (
            "an update passes a failed SEAL",
            "Q21-update-passed-failed",
            mutate_events(events, "exchange", pass_failed_seal),
        ),
        (
            "a refused retirement deletes keys",
            "Q33",
            refuse_retirement(retired_replies, "counter", [], UNCHANGED_ERROR),
        ),
        ("an export lacks a key", "O13", mutate_events(events, "export", drop_rows)),
        ("convergence is slow", "G2", mutate_events(events, "convergence", lambda _: {"equal_digests_s": 11})),
    ]
    if any(event["type"] == "keyspace_survives_region" for event in events):
        names = sorted({event["replica"] for event in events if event["type"] == "exchange"})
        isolation = {
            "type": "isolation",
            "time": 0,
            "end": events[-1]["time"],
            "replicas": names,
            "is_whole_region": True,
        }
        plants.append(("a cut-off region acknowledges an increment", "D1", [*events, isolation]))
    if any(event["type"] == "shard_map" for event in events):
        plants += [(name, rule, mutate_replies(events, *mutation)) for name, rule, *mutation in SHARD_MUTATIONS]
        shard_map = ShardMap(max((event.get("first_slots", []) for event in events), key=len))
        missed_events = mutate_events(
            events,
            "drain",
            lambda event: {
                "keys": [
                    key for key in event["keys"] if not key.startswith("wins") or shard_map.find_key_owner(key) == 0
                ]
            },
        )
        plants += [
            (name, rule, refuse_retirement(*arguments))
            for name, rule, *arguments in [
                ("a partial retirement is not reported", "O10-partial", events, "counter", [0], UNCHANGED_ERROR),
                (
                    "a refused retirement is complete",
                    "O10-refused",
                    events,
                    "counter",
                    [*range(shard_map.shard_count)],
                    INCOMPLETE_ERROR,
                ),
                ("a retired shard had events", "O10-retired-with-events", events, "wins", [0], INCOMPLETE_ERROR),
                ("an open shard replies RETIRED", "Q33", retired_replies, "counter", [0], INCOMPLETE_ERROR),
                ("an open shard misses an event", "F2-event-missed", missed_events, "wins", [0], INCOMPLETE_ERROR),
            ]
        ]
    baseline, undetected_count = list_violations(events), 0
    for name, expected_rule, history in plants:
        rules = [rule for rule, count in list_violations(history).items() if count > baseline.get(rule, 0)]
        is_detected = any(expected_rule in rule for rule in rules)
        undetected_count += not is_detected
        print(f"{'detected' if is_detected else 'UNDETECTED'}: {name}: {', '.join(rules)}", flush=True)
    return undetected_count
