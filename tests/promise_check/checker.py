"""Checks a history. A rule's name starts with the ID of the promise that it belongs to.

For each key, an answer must lie between a lower bound, which is what its session has written or read, and an upper
bound, which is every update that was sent before the answer and not refused. A final answer must also contain what any
session has written or read at any time, so those are checked after the whole history.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from model import (
    KEYSPACES,
    LIBRARY_NAMES,
    PROGRESS_TOP,
    SEAL_CELL,
    TOP_SIZE,
    UPDATE_COMMANDS,
    Cell,
    Command,
    Keyspace,
    Reply,
    State,
    Trigger,
    build_season_keyspace,
    compute_scores,
    get_option,
    join_cells,
    list_slot_values,
    normalize_key,
    parse_update,
)
from race_order import RaceOrder
from recorder import Event, get_error_code
from routing_rules import RoutingRules
from shards import ShardMap, list_keys

CONVERGENCE_LIMIT_S = 10
REPLY_LIMIT_S = 5.5
SHUTDOWN_LIMIT_S = 13
ISOLATION_MARGIN_S = 0.3
RACE_MARGIN_S = 1.5
MIN_UNKNOWN_DELAY_S = 0.05
SERVER_READ_MARGIN_S = 0.02
NO_SCORE = -(2**63)
RETRYABLE_CODES = frozenset({"REFUSED", "OVERLOADED", "UNKNOWN", "LAGGING", "WRONGREGION"})
TRANSIENT_CODES = RETRYABLE_CODES | {"EXPIRED", "NOREPLY"}


@dataclass
class Knowledge:
    """A lower bound of one key. `floors` has what answers revealed without naming the updates."""

    cells: State = field(default_factory=dict)
    floors: State = field(default_factory=dict)

    def join_knowledge(self, other: "Knowledge") -> "Knowledge":
        join_cells(self.cells, other.cells.items())
        join_cells(self.floors, other.floors.items())
        return self

    def compute_scores(self, keyspace: Keyspace) -> dict[str, int]:
        scores = compute_scores(keyspace, self.cells)
        join_cells(scores, ((cell[1], value) for cell, value in self.floors.items() if cell[0] == "score"))
        return scores

    def list_indexes(self, name: str) -> set[int]:
        """Returns the slots that are known to be "filled" or "disputed"."""
        slots = list_slot_values(self.cells)
        indexes = {index for index, values in slots.items() if len(values) > (name == "disputed")}
        return indexes | {cell[1] for cell in self.floors if cell[0] in (name, "disputed")}


@dataclass
class Step:
    """One command of an exchange, with its reply."""

    exchange: Event
    command: Command
    reply: Reply
    key: str = ""
    lower: Knowledge = field(default_factory=Knowledge)
    learned: Knowledge = field(default_factory=Knowledge)

    def __str__(self) -> str:
        exchange = self.exchange
        location = f"{exchange['start']:.3f}-{exchange['time']:.3f} {exchange['session']}@{exchange['replica']}"
        return f"[{location} {' '.join(map(str, self.command))[:120]} -> {str(self.reply)[:240]}]"


class Checker:
    def __init__(self, events: list[Event]) -> None:
        self.counts: Counter[str] = Counter()
        self.violations: defaultdict[str, list[str]] = defaultdict(list)
        self.routing = RoutingRules(self.require)
        self.events = list(map(self.routing.check_event, events))
        self.exchanges = {event["id"]: event for event in self.list_events("exchange")}
        self.shard_map = ShardMap()
        self.keyspaces = dict(KEYSPACES)
        for event in self.list_events("keyspace_added"):
            self.keyspaces[event["keyspace"]] = build_season_keyspace(event["template"], event["keyspace"])
        self.triggers = {t.name: (keyspace, t) for keyspace in self.keyspaces.values() for t in keyspace.triggers}
        for event in self.list_events("trigger_added"):
            self.triggers[event["trigger"]["name"]] = self.keyspaces[event["keyspace"]], Trigger(**event["trigger"])
        self.race_order = RaceOrder()
        self.has_old_release = False
        self.first_attempts: dict[tuple[Any, ...], tuple[int, str]] = {}  # By dot, its first request and key.
        self.closing_requests: defaultdict[str, set[int]] = defaultdict(set)
        self.reused_dots: set[tuple[Any, ...]] = set()
        self.cancelled_names: set[str] = set()
        self.checked_retirements: list[tuple[Keyspace, ShardMap, Sequence[int]]] = []  # With the retired shards.
        self.retired_shards = {
            event["keyspace"]: event["retired_shards"] for event in self.list_events("refused_retirement")
        }
        self.has_removed_region = bool(self.list_events("region_removed"))
        self.shards: dict[tuple[str, str], int] = {}
        self.finish_times: defaultdict[str, dict[str, float]] = defaultdict(
            dict
        )  # By race, when a query showed a finish.
        self.earliest_finish_times: defaultdict[str, dict[str, float]] = defaultdict(dict)
        self.ordered_dots: dict[tuple[Any, ...], Step] = {}
        self.dot_attempt_counts: Counter[tuple[Any, ...]] = Counter()
        self.upper: defaultdict[str, State] = defaultdict(dict)
        self.sent_values: defaultdict[str, set[tuple[Cell, int]]] = defaultdict(set)
        self.known: defaultdict[str, Knowledge] = defaultdict(Knowledge)  # What any session has written or read.
        self.acknowledged: defaultdict[str, State] = defaultdict(dict)
        self.sessions: defaultdict[str, dict[str, Knowledge]] = defaultdict(dict)
        self.donations: dict[int, Knowledge] = {}
        self.sealing_names: set[str] = set()
        self.retiring_names: set[str] = set()
        self.moving_names: dict[str, float] = {}  # By destination, the end of its move.
        self.final_answers: dict[tuple[str, str], Step] = {}
        self.deferred_steps: list[Step] = []
        self.rulings: defaultdict[str, list[dict[int, str]]] = defaultdict(list)
        self.event_ids: dict[tuple[str, str], str] = {}
        self.event_keys: dict[tuple[str, str], str] = {}
        self.positions: defaultdict[str, dict[str, int]] = defaultdict(dict)
        self.position_keys: dict[tuple[str, int], str] = {}
        self.sent_acknowledgements: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
        self.confirmed_acknowledgements: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
        self.old_keys: dict[tuple[str, str], dict[str, State]] = {}
        self.exempt_keys: dict[tuple[str, str], set[str]] = {}
        self.deliveries: defaultdict[tuple[str, str], dict[str, Step]] = defaultdict(dict)
        self.drain_baselines: dict[str, dict[tuple[str, str], set[str]]] = {}
        self.export_baselines: dict[int, dict[str, State]] = {}
        self.pauses = self.list_events("pause")
        self.isolations = self.list_events("isolation")
        self.surviving_names = {event["keyspace"] for event in self.list_events("keyspace_survives_region")}
        self.probe_durations: defaultdict[str, float] = defaultdict(float)  # The longest, by the shape of the outage.

    def list_events(self, event_type: str) -> list[Event]:
        return [event for event in self.events if event["type"] == event_type]

    def get_keyspace(self, key: str) -> Keyspace:
        return self.keyspaces[key.partition(":")[0]]

    def require(self, condition: object, rule: str, *details: object) -> None:
        self.counts[rule.partition("-")[0]] += 1
        if not condition:
            self.violations[rule].append(" ".join(map(str, details)))

    def check_history(self) -> None:
        for event in self.events:
            if handler := getattr(self, f"handle_{event['type']}", None):
                handler(event)
        for step in self.deferred_steps:
            self.check_final_answer(step)
        self.check_old_events()
        self.check_race_order()
        self.check_finisher_order()
        for keyspace, shard_map, shards in self.checked_retirements:
            fired = [
                key
                for key in self.list_keys(keyspace)
                for t in keyspace.triggers
                if shard_map.find_key_owner(key) in shards and self.has_fired(key, t, self.known[key])
            ]
            self.require(not fired, "O10-retired-with-events", fired)
        for dot, step in self.ordered_dots.items():
            self.require(self.dot_attempt_counts[dot] > 1, "Q21-update-passed-seal", step)

    # Events of the harness

    def handle_crash(self, event: Event) -> None:
        is_expected = event["exit_status"] == 1 and "Input/output error" in event.get(
            "last_log_line", "Input/output error"
        )
        self.require(is_expected, "G7-crash", event)  # A start fails while syncs do.

    def handle_upgrade_started(self, event: Event) -> None:
        self.has_old_release = True

    def handle_upgrade_finished(self, event: Event) -> None:
        self.has_old_release = False
        self.counts["upgrades"] += 1

    def handle_stall(self, event: Event) -> None:
        self.require(False, "G7-stall", event["time"], event["description"])

    def handle_convergence(self, event: Event) -> None:
        self.require(event["equal_digests_s"] <= CONVERGENCE_LIMIT_S, "G2-convergence-too-slow", event)
        self.require(not event["digest_mismatches"], "M7-digest-mismatch", event)
        self.require(not any("lost" in alarm for alarm in event["alarms"]), "G17-false-loss-alarm", event)

    def handle_bulk_totals(self, event: Event) -> None:
        self.counts["acknowledged_bulk_updates"] = event["acknowledged_count"]
        self.require(not event["errors"], "G6-bulk-total-out-of-bounds", event["errors"])

    def handle_invalid_request(self, event: Event) -> None:
        is_rejected = get_error_code(event["reply"]) in TRANSIENT_CODES | set(event["expected_codes"])
        self.require(is_rejected, f"{event['promise']}-invalid-request-accepted", event)

    def handle_seal_latency(self, event: Event) -> None:
        self.require(not event["failures"], "G7-seals-stalled", {**event, "statuses": None})

    def handle_outage(self, event: Event) -> None:
        self.counts[f"outages_{event['shape']}"] += 1

    def handle_outage_probe(self, event: Event) -> None:
        shape, duration_s = event["shape"], round(event["time"] - event["start"], 1)
        self.probe_durations[shape] = max(self.probe_durations[shape], duration_s)
        self.require(not event["failure"], f"{event['promise']}-probe-failed-{shape}", event["start"], event["failure"])

    def handle_session_probe(self, event: Event) -> None:
        if not self.has_removed_region:
            self.require(not get_error_code(event["reply"]), "Q23-session-lags-after-convergence", event)

    def handle_exit(self, event: Event) -> None:
        self.require(event["elapsed_s"] <= SHUTDOWN_LIMIT_S, "O8-slow-shutdown", event)

    def handle_paged_read(self, event: Event) -> None:
        self.counts["Q28" if event["verb"] == "FINAL" else "Q11"] += 1

    def handle_restore(self, event: Event) -> None:
        self.counts["restores"] += 1
        self.shards.clear()  # The new cluster has another hash seed.

    def handle_shard_map(self, event: Event) -> None:
        self.shard_map = ShardMap(event["first_slots"])

    def handle_seal_started(self, event: Event) -> None:
        self.sealing_names.add(event["keyspace"])
        self.counts["keyspace_seals"] += 1

    def handle_retirement_started(self, event: Event) -> None:
        self.retiring_names.add(event["keyspace"])

    def handle_move_started(self, event: Event) -> None:
        self.retiring_names.add(event["source"] + "/moved")
        self.moving_names[event["destination"]] = float("inf")
        self.counts["moves"] += 1

    def handle_move_cancellation_started(self, event: Event) -> None:
        self.cancelled_names.add(event["source"].partition("-")[0])

    def handle_move_cancelled(self, event: Event) -> None:
        self.retiring_names.discard(event["source"] + "/moved")
        self.counts["cancelled_or_refused_moves"] += 1

    def handle_checked_retirement(self, event: Event) -> None:
        self.counts["O10"] += 1
        if event["is_retired"]:
            shards = range(self.shard_map.shard_count)
            self.checked_retirements.append((self.keyspaces[event["keyspace"]], self.shard_map, shards))
        else:
            self.retiring_names.discard(event["keyspace"])

    def handle_refused_retirement(self, event: Event) -> None:
        """An event that fires after the command's check can leave the keyspace retired in some shards, but not in all."""
        if shards := event["retired_shards"]:
            self.counts["partial_retirements"] += 1
            is_reported = any("the change is incomplete" in error for error in event["errors"])
            self.require(is_reported, "O10-partial-retirement-unreported", event)
            self.require(len(shards) < self.shard_map.shard_count, "O10-refused-retirement-took-effect", event)
            self.checked_retirements.append((self.keyspaces[event["keyspace"]], self.shard_map, shards))

    def may_be_retired(self, name: str, shards: Sequence[int]) -> bool:
        """Whether a retirement explains the absence of keyspace `name` from all of `shards`."""
        return name in self.retiring_names or set(shards) <= set(self.retired_shards.get(name, ()))

    def handle_region_removed(self, event: Event) -> None:
        self.counts["removed_regions"] += 1

    def handle_replica_removed(self, event: Event) -> None:
        self.counts["removed_replicas"] += 1

    def handle_replicas_added(self, event: Event) -> None:
        self.counts["added_replicas"] += len(event["replicas"])

    def handle_move_finished(self, event: Event) -> None:
        self.moving_names[event["destination"]] = event["time"]

    def list_keys(self, keyspace: Keyspace) -> list[str]:
        return [key for key in self.upper if key.partition(":")[0] == keyspace.name]

    def handle_group_started(self, event: Event) -> None:
        self.counts["added_groups"] += 1
        if not event["has_backfill"]:
            keyspace, trigger = self.triggers[event["trigger"]]
            fired = [key for key in self.list_keys(keyspace) if self.has_fired(key, trigger, self.known[key])]
            self.old_keys[trigger.name, event["group"]] = {key: dict(self.acknowledged[key]) for key in fired}

    def handle_group_added(self, event: Event) -> None:
        if (feed := (event["trigger"], event["group"])) in self.old_keys:
            keyspace, trigger = self.triggers[event["trigger"]]
            self.exempt_keys[feed] = {key for key in self.list_keys(keyspace) if self.may_have_fired(key, trigger)}

    def check_old_events(self) -> None:
        for feed, old_keys in self.old_keys.items():
            for key, cells in old_keys.items():
                if self.upper[key] == cells:
                    self.require(key not in self.deliveries[feed], "F9-old-event", key, self.deliveries[feed].get(key))

    # Requests

    def handle_send(self, event: Event) -> None:
        if (exchange := self.exchanges.get(event["id"])) is None:
            return
        for command, reply in zip(exchange["commands"], exchange["replies"], strict=True):
            may_apply = get_error_code(reply) in (None, "UNKNOWN", "NOREPLY", "DUPLICATE")
            if command[0] == "INCRBY":
                self.first_attempts.setdefault((command[4], command[5]), (event["id"], command[1]))
                self.dot_attempt_counts[command[4], command[5]] += 1
                if command[1].startswith("counter:reused"):
                    self.reused_dots.add((command[4], command[5]))
                may_apply &= not (command[1].startswith("counter:reused") and get_error_code(reply) == "DUPLICATE")
            if command[0] == "FEEDACK":
                self.sent_acknowledgements[command[1], command[2]].update(map(normalize_key, command[3:]))
            elif may_apply and command[0] == "RULE":
                self.rulings[normalize_key(command[1])].append(dict(zip(command[2::2], command[3::2], strict=True)))
            elif may_apply and command[0] in UPDATE_COMMANDS:
                key = normalize_key(command[1])
                update = parse_update(self.get_keyspace(key), command)
                join_cells(self.upper[key], [update])
                self.sent_values[key].add(update)
                self.race_order.record_attempt(exchange["session"], self.get_keyspace(key), key, update)
                if command[0] in ("SEAL", "FILL"):
                    self.closing_requests[key].add(event["id"])
                for trigger in self.get_keyspace(key).triggers:
                    if trigger.first and self.may_have_fired(key, trigger):
                        self.earliest_finish_times[trigger.name].setdefault(key, event["time"])
        if exchange["donor"]:
            donated = self.sessions[exchange["donor"]].get(normalize_key(exchange["commands"][0][1]), Knowledge())
            self.donations[event["id"]] = Knowledge().join_knowledge(donated)

    def may_need_lost_updates(self, exchange: Event) -> bool:
        """During a move or a seal of its keyspace, a query needs the whole token, which can cover a destroyed region."""
        queries = [command for command in exchange["commands"] if command[0] not in UPDATE_COMMANDS]  # One request.
        names = {normalize_key(key).partition(":")[0] for query in queries for key in list_keys(query)}
        changing_names = set()
        for event in self.events:
            name = event.get("source", event.get("keyspace", "")).partition("-")[0]
            if event["type"] in ("move_started", "seal_started") and event["time"] <= exchange["time"]:
                changing_names.add(name)
            elif event["type"] in ("move_finished", "move_cancelled", "seal_finished"):
                changing_names -= {name} if event["time"] < exchange["start"] else set()
        return self.counts["outages_destroyed"] > 0 and bool(names & changing_names)

    def handle_exchange(self, exchange: Event) -> None:
        is_terminal = exchange["session"].startswith("terminal")
        session = self.sessions[exchange["session"]]
        if not exchange["has_token"]:  # The pipeline's own replies bind its later ones, but not the session.
            keys = {normalize_key(str(command[1])) for command in exchange["commands"]}
            session = {key: Knowledge().join_knowledge(session[key]) for key in keys if key in session}
        self.check_timing(exchange)
        self.check_pipeline_order(exchange)
        for command, reply in zip(exchange["commands"], exchange["replies"], strict=True):
            step, code = Step(exchange, command, reply), get_error_code(reply)
            self.counts[f"{exchange['interface']}_operations"] += 1
            self.counts[f"{command[0].lower()}"] += 1
            if code:
                self.counts[f"error_{code.lower()}"] += 1
            if code == "LAGGING" and not self.has_removed_region:
                reports_loss = "covers updates that were lost" in reply["message"]
                is_excused = reports_loss and command[0] not in UPDATE_COMMANDS and self.may_need_lost_updates(exchange)
                self.require(not reports_loss or is_excused, "G18-false-loss", step)
            if command[0] in ("FEED", "FEEDACK"):
                self.check_feed_step(step, session)
                continue
            if code in TRANSIENT_CODES:
                self.require(not is_terminal, "G2-terminal-read-failed", step)
                continue
            if command[0] in ("ALLOF", "ANYOF"):
                self.check_compound_query(step, session)
                continue
            if (
                command[0] == "INCRBY"
                and (code == "ERR" or (code == "DUPLICATE" and "reused" in command[1]))
                and self.dot_attempt_counts[command[4], command[5]] > 1
            ):
                self.counts["Q6"] += 1
                continue
            step.key = key = normalize_key(command[1])
            step.lower = (
                self.known[key]
                if is_terminal
                else self.donations.pop(exchange["id"], None) or session.get(key) or Knowledge()
            )
            if code in ("RETIRED", "ERR", "WRONGTYPE"):
                self.check_unexpected_error(step)
                continue
            if command[0] in UPDATE_COMMANDS:
                self.check_update(step)
            elif command[0] == "RULE":
                self.deferred_steps.append(step)
                step.learned.floors.update({("final",): 1, ("decided",): 1})
            else:
                self.check_query(step, is_terminal)
                for trigger in self.get_keyspace(key).triggers:
                    if trigger.first and not is_terminal and self.has_fired(key, trigger, step.learned):
                        self.finish_times[trigger.name].setdefault(key, exchange["time"])
            self.store_knowledge(session, key, step.learned)

    def store_knowledge(self, session: dict[str, Knowledge], key: str, learned: Knowledge) -> None:
        session.setdefault(key, Knowledge()).join_knowledge(learned)
        self.known[key].join_knowledge(learned)

    def check_timing(self, exchange: Event) -> None:
        start, end, commands = exchange["start"], exchange["time"], exchange["commands"]
        if len(commands) == 1 and "WAIT" not in commands[0] and exchange["interface"] not in LIBRARY_NAMES:
            is_timely = end - start < REPLY_LIMIT_S or any(
                pause["replica"] == exchange["replica"] and pause["time"] < end and start < (pause["end"] or end)
                for pause in self.pauses
            )
            self.require(is_timely, "Q1-late-reply", Step(exchange, commands[0], exchange["replies"][0]))

    def check_private_key(self, exchange: Event) -> None:
        """Replays the updates of a key that no other request changes, until one has an unknown outcome."""
        keyspace, state = self.get_keyspace(normalize_key(exchange["commands"][0][1])), Knowledge()
        for command, reply in zip(exchange["commands"], exchange["replies"], strict=True):
            if command[0] not in UPDATE_COMMANDS:
                return
            code, (cell, value) = get_error_code(reply), parse_update(keyspace, command)
            if code in ("UNKNOWN", "NOREPLY") or keyspace.name in self.sealing_names:
                return
            is_closed = SEAL_CELL in state.cells or (keyspace.kind == "slots" and not keyspace.requires_seal)
            is_closed &= keyspace.kind != "slots" or len(state.list_indexes("filled")) == keyspace.capacity
            if code == "SEALED":
                self.require(is_closed, "Q21-seal-passed-update", exchange)
            elif code is None:
                is_contained = state.cells.get(cell, NO_SCORE) >= value or keyspace.kind == "top"
                self.require(not is_closed or is_contained, "Q21-update-passed-seal", exchange)
                join_cells(state.cells, [(cell, value)])

    def check_errors_around_seal(self, exchange: Event) -> None:
        """Checks the first SEAL of a key that no other request changes."""
        verbs = [command[0] for command in exchange["commands"] if command[0] in UPDATE_COMMANDS]
        if "SEAL" not in verbs or self.has_old_release:
            return
        codes, index = list(map(get_error_code, exchange["replies"][: len(verbs)])), verbs.index("SEAL")
        # A library reports UNKNOWN if the seal of the keyspace rejects its retry. No retry then remains to overtake.
        is_sealing = self.get_keyspace(normalize_key(exchange["commands"][0][1])).name in self.sealing_names
        steps = list(zip(codes[:index], exchange["commands"], exchange["replies"], strict=False))
        earlier_codes = {
            code
            for step_index, (code, command, reply) in enumerate(steps)
            if not (is_sealing and code == "UNKNOWN" and "; then: SEALED" in reply["message"])
            # Nor does one remain if the identical update has succeeded before the SEAL.
            and (None, command) not in [later[:2] for later in steps[step_index + 1 :]]
        }
        if earlier_codes & {*RETRYABLE_CODES, "EXPIRED"}:
            self.require(codes[index], "Q35-seal-after-transient-error", verbs, codes, exchange)
        for later_index in range(index + 1, len(codes)) if codes[index] in RETRYABLE_CODES else ():
            if exchange["interface"] != "resp" or self.was_sent_before_error(exchange, later_index, index):
                self.counts[f"{exchange['interface']}_updates_behind_failed_seal"] += 1
                self.require(codes[later_index], "Q21-update-passed-failed-seal", verbs, codes, exchange)

    def was_sent_before_error(self, exchange: Event, update_index: int, seal_index: int) -> bool:
        """Over RESP, an update that the replica reads after the error of the SEAL looks like a retry."""
        if "send_times" not in exchange:  # The pipeline was one write.
            return True
        send_time = exchange["send_times"][update_index]
        is_error_delayed = "UNKNOWN" in map(get_error_code, exchange["replies"][: seal_index + 1])
        if is_error_delayed and send_time < exchange["start"] + MIN_UNKNOWN_DELAY_S:
            return True
        return send_time + SERVER_READ_MARGIN_S < exchange["earliest_arrival_times"][seal_index]

    def check_pipeline_order(self, exchange: Event) -> None:
        if exchange["commands"][0][0] in UPDATE_COMMANDS and ":private" in exchange["commands"][0][1]:
            self.check_errors_around_seal(exchange)
            return self.check_private_key(exchange)
        sealed_keys = set()
        for index, (command, reply) in enumerate(zip(exchange["commands"], exchange["replies"], strict=True)):
            if (
                command[0] not in UPDATE_COMMANDS
                or (keyspace := self.get_keyspace(key := normalize_key(command[1]))).name in self.sealing_names
            ):
                continue
            if command[0] == "SEAL" and reply == "OK":
                sealed_keys.add(key)
            elif command[0] == "INCRBY" and key in sealed_keys:
                self.counts["Q21"] += 1
                if reply == "OK":
                    self.ordered_dots[command[4], command[5]] = Step(exchange, command, exchange["replies"])
            elif get_error_code(reply) == "SEALED" and self.closing_requests[key] == {exchange["id"]}:
                earlier = [
                    old
                    for old in exchange["commands"][:index]
                    if old[0] in ("SEAL", "FILL") and normalize_key(old[1]) == key
                ]
                self.require(len(earlier) >= (keyspace.capacity or 1), "Q21-seal-passed-update", exchange)

    def check_compound_query(self, step: Step, session: dict[str, Knowledge]) -> None:
        command, code = step.command, get_error_code(step.reply)
        starts = [index for index, item in enumerate(command) if item in ("ATLEAST", "ATMOST", "CONTAINS")]
        conditions = [command[start:end] for start, end in zip(starts, [*starts[1:], len(command)], strict=True)]
        if code not in (None, "NEVER") or any("-" in condition[1] for condition in conditions):
            return
        combine = all if command[0] == "ALLOF" else any

        def is_met(get_knowledge: Callable[[str], Knowledge]) -> bool:
            return combine(self.is_condition_met(self.get_keyspace(c[1]), c, get_knowledge(c[1])) for c in conditions)

        if step.reply == 1:
            self.require(is_met(lambda key: Knowledge(self.upper[key])), "Q8-premature-compound-yes", step)
        else:
            self.require(not is_met(lambda key: session.get(key, Knowledge())), "G4-compound-moved-backward", step)
        if code:
            is_possible = combine(
                not self.may_be_final(c[1]) or self.is_condition_met(self.get_keyspace(c[1]), c, self.known[c[1]])
                for c in conditions
            )
            self.require(not is_possible, "Q8-premature-compound-never", step)

    def check_race_order(self) -> None:
        """Applies only to runs whose faults are cuts between whole regions, and to keyspaces that did not move."""
        faults = self.list_events("fault")[:-1]  # The last one stops the cluster.
        if sum(fault["action"] == "start" for fault in faults) > 1 or self.isolations:
            return
        if self.list_events("seal_latency") or any(
            fault["action"] not in ("start", "heal", "partition", "link_conditions") for fault in faults
        ):
            return
        for name, finish_times in self.finish_times.items():
            positions, earliest = self.positions[name], self.earliest_finish_times[name]
            if self.triggers[name][0].name + "/moved" not in self.retiring_names and self.list_events("drain"):
                for key, finish_time in finish_times.items():
                    later = [other for other in positions if earliest.get(other, 0) > finish_time + RACE_MARGIN_S]
                    overtakers = [other for other in later if positions[other] < positions.get(key, 10**9)]
                    self.require(
                        not overtakers,
                        "Q29-finisher-overtaken",
                        name,
                        key,
                        finish_time,
                        positions.get(key),
                        overtakers[:3],
                    )

    def check_finisher_order(self) -> None:
        drained_names = {event["trigger"] for event in self.list_events("drain")}
        for pair in self.race_order.list_pairs():
            positions = self.positions[pair.trigger_name]
            if pair.trigger_name in drained_names and pair.later_key in positions:
                details = pair, positions.get(pair.earlier_key), positions[pair.later_key]
                self.require(pair.is_respected(positions), "Q34-later-finisher-ranks-first", *details)

    def check_unexpected_error(self, step: Step) -> None:
        code, name = get_error_code(step.reply), step.command[1].partition(":")[0]
        keyspace = self.get_keyspace(step.key)
        if code == "RETIRED":
            is_cancelled = name in self.moving_names and keyspace.name in self.cancelled_names
            is_retired = self.may_be_retired(keyspace.name, [self.shard_map.find_key_owner(step.key)])
            self.require(
                is_retired or name + "/moved" in self.retiring_names or is_cancelled, "Q33-false-retired", step
            )
        elif code == "WRONGTYPE":
            self.require(keyspace.name in self.sealing_names and not keyspace.is_sealable, "Q27-false-wrongtype", step)
            self.require(("final",) not in step.lower.floors, "G4-wrongtype-after-final", step)
        else:  # A replica may lack a keyspace that was added, unless the session has used it.
            is_unused = not step.lower.cells and not step.lower.floors
            self.require(
                "keyspace" in step.reply["message"] and name not in KEYSPACES and (is_unused or "-" in name),
                "Q25-false-err",
                step,
            )

    def check_update(self, step: Step) -> None:
        keyspace, exchange = self.get_keyspace(step.key), step.exchange
        cell, value = parse_update(keyspace, step.command)
        if get_error_code(step.reply) == "SEALED":
            self.learn_finality(step)
            return
        if get_error_code(step.reply) == "DUPLICATE" and (step.command[4], step.command[5]) in self.reused_dots:
            return
        is_new = self.known[step.key].cells.get(cell, NO_SCORE) < value
        if is_new and keyspace.is_counter and cell != SEAL_CELL and exchange["interface"] not in LIBRARY_NAMES:
            for isolation in self.isolations:
                if (
                    exchange["replica"] in isolation["replicas"]
                    and isolation["time"] + ISOLATION_MARGIN_S < exchange["start"]
                ):
                    is_first_attempt = exchange["id"] == self.first_attempts[step.command[4], step.command[5]][0]
                    if is_first_attempt and exchange["time"] < (isolation["end"] or exchange["time"]):
                        if isolation.get("is_whole_region"):
                            is_ordinary = step.command[1].partition(":")[0] not in self.surviving_names
                            self.require(is_ordinary, "D1-isolated-region-acknowledged", step)
                        else:
                            self.require(False, "B10-isolated-replica-acknowledged", step)
        step.learned.cells[cell] = value
        if exchange["has_token"] and step.reply == "OK" and not self.has_old_release:
            self.race_order.record_acknowledgement(exchange["session"], keyspace, step.key, (cell, value))
        join_cells(self.acknowledged[step.key], [(cell, value)])
        self.counts["acknowledged_updates"] += 1

    # Queries

    def may_be_final(self, key: str) -> bool:
        keyspace, upper = self.get_keyspace(key), self.upper[key]
        if keyspace.name in self.sealing_names:
            return True
        if keyspace.kind == "slots":
            return len(list_slot_values(upper)) == keyspace.capacity and (
                SEAL_CELL in upper or not keyspace.requires_seal
            )
        return SEAL_CELL in upper

    def learn_finality(self, step: Step) -> None:
        self.require(self.may_be_final(step.key), "B14-final-before-closed", step)
        step.learned.floors["final",] = 1
        self.deferred_steps.append(step)

    def get_session_rule(self, step: Step, is_terminal: bool, name: str) -> str:
        destination = step.command[1].partition(":")[0]
        if destination in self.moving_names and not is_terminal:
            return f"O11-{name}-{'during' if step.exchange['start'] < self.moving_names[destination] else 'after'}-move"
        return f"G6-terminal-{name}" if is_terminal else f"G4-{name}"

    def is_condition_met(self, keyspace: Keyspace, command: Command, knowledge: Knowledge) -> bool:
        if command[0] == "CONTAINS":
            return (
                command[2] in knowledge.compute_scores(keyspace)
                if keyspace.is_map
                else ("", command[2]) in knowledge.cells
            )
        threshold = command[2] if command[0] == "ATLEAST" else -command[2]
        return knowledge.compute_scores(keyspace).get(get_option(command, "AT"), NO_SCORE) >= threshold

    def learn_score(self, step: Step, member: str, score: int) -> None:
        """Checks an exact number against the upper bound, and records the updates that it reveals."""
        keyspace, upper = self.get_keyspace(step.key), self.upper[step.key]
        if keyspace.kind == "weighted":
            digits = {4**index: score >> 2 * index & 3 for index in range(32) if score >> 2 * index & 3}
            self.require(all(digit == 1 for digit in digits.values()), "G6-counted-twice", step)
            self.require(
                all((member, amount) in upper for amount in digits), "G1-refused-or-unsent-update-visible", step
            )
            step.learned.cells.update({(member, amount): 1 for amount in digits})
        elif keyspace.kind in ("unit", "set"):
            self.require(score <= compute_scores(keyspace, upper)[""], "G6-quantity-exceeds-updates", step)
            step.learned.floors["score", ""] = score
        else:
            self.require(((member,), score) in self.sent_values[step.key], "G1-refused-or-unsent-update-visible", step)
            step.learned.cells[member,] = score

    def contains_knowledge(
        self, keyspace: Keyspace, state: Knowledge, lower: Knowledge, min_score: int | None = None
    ) -> bool:
        """Whether the exact `state` has all of `lower`, for the members that are known to have `min_score`."""
        scores, lower_scores = state.compute_scores(keyspace), lower.compute_scores(keyspace)
        members = {member for member, score in lower_scores.items() if min_score is None or score >= min_score}
        if any(scores.get(member, NO_SCORE) < lower_scores[member] for member in members):
            return False
        return keyspace.kind != "weighted" or all(cell in state.cells for cell in lower.cells if cell[0] in members)

    def check_query(self, step: Step, is_terminal: bool) -> None:
        keyspace, command, reply, lower = self.get_keyspace(step.key), step.command, step.reply, step.lower
        verb, code, upper = command[0], get_error_code(reply), Knowledge(self.upper[step.key])

        def require_monotonic(condition: object, name: str) -> None:
            self.require(
                condition,
                self.get_session_rule(step, is_terminal, name),
                step,
                "lower:",
                lower if not condition else "",
            )

        if code in ("NEVER", "CONFLICT"):
            self.learn_finality(step)
            if code == "CONFLICT":
                step.learned.floors["conflict",] = 1
        elif reply is None:
            is_final = ("final",) in lower.floors
            if verb == "OUTCOME":
                require_monotonic(("decided",) not in lower.floors, "outcome-pending-again")
            else:
                require_monotonic(not is_final, "final-pending-again")
            if verb in ("ATLEAST", "ATMOST", "CONTAINS"):
                require_monotonic(not self.is_condition_met(keyspace, command, lower), "threshold-moved-backward")
            elif verb == "PROGRESS":
                require_monotonic(not lower.compute_scores(keyspace), "progress-moved-backward")
            elif is_terminal and verb == "FINAL":
                is_full = keyspace.kind != "slots" or len(lower.list_indexes("filled")) == keyspace.capacity
                has_seal = SEAL_CELL in lower.cells or (keyspace.kind == "slots" and not keyspace.requires_seal)
                self.require(
                    not (is_full and has_seal) and keyspace.name not in self.sealing_names,
                    "Q13-closed-key-pending",
                    step,
                )
        elif verb in ("ATLEAST", "ATMOST", "CONTAINS"):
            self.require(self.is_condition_met(keyspace, command, upper), "Q8-premature-yes", step)
            if verb != "CONTAINS":
                step.learned.floors["score", get_option(command, "AT")] = command[2] * (1 if verb == "ATLEAST" else -1)
            elif keyspace.is_map:
                step.learned.floors["score", command[2]] = 1
            else:
                step.learned.cells["", command[2]] = 1
        elif verb in ("FILLED", "DISPUTED"):
            self.require(set(reply) <= upper.list_indexes(verb.lower()), "Q9-unsent-slot", step)
            require_monotonic(set(reply) >= lower.list_indexes(verb.lower()), "slots-moved-backward")
            step.learned.floors.update({(verb.lower(), index): 1 for index in reply})
        elif verb == "PROGRESS" and len(command) == 2:
            self.learn_score(step, "", reply)
            require_monotonic(self.contains_knowledge(keyspace, step.learned, lower), "progress-moved-backward")
        elif verb == "PROGRESS" and command[2] == "REACHED":
            for member, score in reply:
                self.learn_score(step, member, score)
            members = [member for member, score in reply if score >= command[3]]
            self.require(members == sorted({member for member, _ in reply}), "Q10-reached-malformed", step)
            require_monotonic(
                self.contains_knowledge(keyspace, step.learned, lower, command[3]), "reached-moved-backward"
            )
        elif verb == "PROGRESS":
            lows, highs = (
                sorted(bound.compute_scores(keyspace).values(), reverse=True)[:PROGRESS_TOP] for bound in (lower, upper)
            )
            lows = [max(lower.floors.get(("top", rank), 0), *lows[rank : rank + 1], 0) for rank in range(PROGRESS_TOP)]
            if command[2] == "TOP":
                padded = reply + [0] * PROGRESS_TOP
                self.require(
                    len(reply) <= len(highs) and all(map(int.__le__, reply, highs)), "Q10-top-exceeds-updates", step
                )
                self.require(reply == sorted(reply, reverse=True), "Q10-top-unsorted", step)
                require_monotonic(all(map(int.__le__, lows, padded)), "top-moved-backward")
                step.learned.floors.update({("top", rank): score for rank, score in enumerate(reply)})
            else:
                self.require(reply <= sum(score > command[3] for score in highs), "Q10-above-exceeds-updates", step)
                require_monotonic(reply >= sum(score > command[3] for score in lows), "above-moved-backward")
                step.learned.floors.update({("top", rank): command[3] + 1 for rank in range(reply)})
        else:
            self.learn_finality(step)
            self.learn_final_value(step)
        if verb in ("FINAL", "CONFLICTS", "OUTCOME") and reply is not None:
            first = self.final_answers.setdefault((step.key, verb), step)
            is_same = (get_error_code(first.reply) or first.reply) == (code or reply)
            self.require(is_same, "Q16-outcome-differs" if verb == "OUTCOME" else "G5-final-value-differs", first, step)

    def learn_final_value(self, step: Step) -> None:
        keyspace, verb, reply, learned = self.get_keyspace(step.key), step.command[0], step.reply, step.learned
        if verb == "RANK":
            self.learn_score(step, step.command[2], reply[1])
        elif verb == "OUTCOME":
            learned.floors["decided",] = 1
        elif keyspace.kind in ("slots", "set"):
            if verb == "CONFLICTS":
                learned.cells.update({(index, value): 1 for index, values in reply for value in values})
                learned.floors["conflict" if reply else "decided",] = 1
            elif keyspace.kind == "slots":
                learned.cells.update(dict.fromkeys(enumerate(reply), 1))
                learned.floors["decided",] = 1
            else:
                learned.cells.update({("", member): 1 for member in reply})
            self.require(
                learned.cells.keys() <= self.upper[step.key].keys(), "G1-refused-or-unsent-update-visible", step
            )
        elif keyspace.is_map or keyspace.kind == "top":
            self.require(reply == sorted(reply, key=lambda entry: (-entry[1], entry[0])), "Q12-wrong-order", step)
            for member, score in reply:
                self.learn_score(step, member, score)
        elif reply != []:
            self.learn_score(step, "", -reply if keyspace.kind == "min" else reply)

    def check_final_answer(self, step: Step) -> None:
        """Compares an answer that claims finality with everything that was ever acknowledged or read."""
        keyspace, command, reply, known = self.get_keyspace(step.key), step.command, step.reply, self.known[step.key]
        verb, code = command[0], get_error_code(reply)
        rule = "Q19" if keyspace.name in self.sealing_names else "G5"
        if verb in UPDATE_COMMANDS:
            cell, value = parse_update(keyspace, command)
            self.require(known.cells.get(cell, NO_SCORE) < value, "Q15-sealed-but-contained", step)
        elif keyspace.kind == "slots":
            self.check_final_round(step)
        elif verb in ("ATLEAST", "ATMOST", "CONTAINS"):
            self.require(not self.is_condition_met(keyspace, command, known), "G3-never-contradicted", step, known)
        elif verb == "PROGRESS":
            self.require(not known.compute_scores(keyspace), "G3-never-contradicted", step, known)
        elif verb == "RANK":
            final = self.final_answers.get((step.key, "FINAL"))
            if final and not get_error_code(final.reply):
                ranks = {member: [rank, score] for rank, (member, score) in enumerate(final.reply, 1)}
                self.require(ranks.get(command[2], "NEVER") == (code or reply), "Q12-rank-differs", step, final)
        elif keyspace.kind == "top":
            expected = sorted(known.compute_scores(keyspace).items(), key=lambda entry: (-entry[1], entry[0]))[
                :TOP_SIZE
            ]
            self.require(reply == list(map(list, expected)), f"{rule}-final-value-lacks-update", step, known)
        else:
            is_complete = self.contains_knowledge(keyspace, step.learned, known)
            self.require(is_complete, f"{rule}-final-value-lacks-update", step, "" if is_complete else known)

    def check_final_round(self, step: Step) -> None:
        keyspace, verb, reply, known = self.get_keyspace(step.key), step.command[0], step.reply, self.known[step.key]
        code, disputed, slots = get_error_code(reply), known.list_indexes("disputed"), list_slot_values(known.cells)
        if code == "NEVER":
            is_unfilled = len(known.list_indexes("filled")) < keyspace.capacity
            self.require(is_unfilled and keyspace.name in self.sealing_names, "Q20-never-for-full-round", step)
        elif code == "CONFLICT":
            self.require(Knowledge(self.upper[step.key]).list_indexes("disputed"), "Q14-false-conflict", step)
        elif verb == "FINAL":
            self.require(not disputed and len(reply) == keyspace.capacity, "Q14-conflict-missed", step, known)
        elif verb == "CONFLICTS":
            expected = {index: slots.get(index) for index in disputed}
            self.require(
                {index: set(values) for index, values in reply} == expected, "Q14-conflicts-incomplete", step, known
            )
        elif verb == "OUTCOME":
            ruled = {index: value for index, value in enumerate(reply) if value.startswith("r")}
            self.require(not ruled or ruled in self.rulings[step.key], "Q16-unsent-or-refused-ruling", step)
            self.require(disputed <= ruled.keys(), "Q16-outcome-without-ruling", step)
            plain = [(index, value) for index, value in enumerate(reply) if index not in ruled]
            self.require(
                all(
                    slots.get(index, {value}) == {value} and (index, value) in self.upper[step.key]
                    for index, value in plain
                ),
                "Q16-outcome-wrong",
                step,
            )
        elif outcome := self.final_answers.get((step.key, "OUTCOME")):
            has_won = isinstance(outcome.reply, list) and outcome.reply[step.command[2]] == step.command[3]
            self.require(has_won == (code is None), "Q16-ruling-reply-wrong", step, outcome)

    # Feeds

    def has_fired(self, key: str, trigger: Trigger, knowledge: Knowledge) -> bool:
        if trigger.condition in ("at_least", "at_most"):
            verb = "ATLEAST" if trigger.condition == "at_least" else "ATMOST"
            return self.is_condition_met(self.get_keyspace(key), [verb, key, trigger.threshold], knowledge)
        if trigger.condition == "disputed":
            return bool(knowledge.list_indexes("disputed"))
        if trigger.condition == "sealed":
            keyspace = self.get_keyspace(key)
            if keyspace.kind == "slots":
                return ("decided",) in knowledge.floors and not Knowledge(self.upper[key]).list_indexes("disputed")
            return (
                ("final",) in knowledge.floors
                and bool(knowledge.cells)
                and (keyspace.name not in self.sealing_names or knowledge.cells.keys() != {SEAL_CELL})
            )
        return (trigger.condition,) in knowledge.floors

    def may_have_fired(self, key: str, trigger: Trigger) -> bool:
        upper = Knowledge(self.upper[key])
        if trigger.condition in ("at_least", "at_most", "disputed"):
            return self.has_fired(key, trigger, upper)
        return self.may_be_final(key) and (trigger.condition != "conflict" or bool(upper.list_indexes("disputed")))

    def check_feed_step(self, step: Step, session: dict[str, Knowledge]) -> None:
        command, code, feed = step.command, get_error_code(step.reply), (step.command[1], step.command[2])
        keyspace, trigger = self.triggers[command[1]]
        if code:
            is_new = keyspace.name not in KEYSPACES or command[1].startswith("late") or command[2].startswith("group")
            shards = (
                [step.exchange.get("feed_shard", 0)] if command[0] == "FEED" else self.shard_map.list_owners(command)
            )
            is_moved = keyspace.name + "/moved" in self.retiring_names or keyspace.name in self.cancelled_names
            is_retired = is_moved or self.may_be_retired(keyspace.name, shards)
            self.require(
                code in TRANSIENT_CODES or (code == "ERR" and is_new and command[0] == "FEED") or is_retired,
                "F6-false-error",
                step,
            )
            return
        if command[0] == "FEEDACK":
            for key in map(normalize_key, command[3:]):
                self.confirmed_acknowledgements[feed].add(key)
                self.store_knowledge(session, key, Knowledge({}, {("acknowledged", *feed): 1}))
            return
        page_keys = {normalize_key(event[0]) for event in step.reply[1]}
        if command[2] == "audit" and "CURSOR" not in command and len(page_keys) < 1000 and not trigger.first:
            for key, knowledge in session.items():
                if key.partition(":")[0] == keyspace.name and self.has_fired(key, trigger, knowledge):
                    is_foreign = step.exchange.get("feed_shard") not in (None, self.shard_map.find_key_owner(key))
                    self.require(is_foreign or key in page_keys, "F2-event-missing-for-session", key, step)
        for name, event_id, *position in step.reply[1]:
            key, learned = normalize_key(name), Knowledge()
            self.counts["events"] += 1
            self.deliveries[feed].setdefault(key, step)
            if "SHARD" in command:
                shard = get_option(command, "SHARD")
                self.require(
                    self.shards.setdefault((trigger.name, name), shard) == shard, "F4-shards-overlap", name, step
                )
            self.require(self.may_have_fired(key, trigger), "F1-premature-event", key, step)
            self.require(
                self.event_ids.setdefault((trigger.name, key), event_id) == event_id, "F2-event-id-differs", key, step
            )
            self.require(
                self.event_keys.setdefault((trigger.name, event_id), key) == key, "F2-event-id-reused", key, step
            )
            lower = (
                self.known[key] if step.exchange["session"].startswith("terminal") else session.get(key, Knowledge())
            )
            is_fresh = ("acknowledged", *feed) not in lower.floors
            self.require(is_fresh, "G4-acknowledged-event-delivered", key, step)
            if trigger.first:
                self.check_position(trigger, key, position[0], step)
            if trigger.condition in ("at_least", "at_most"):
                learned.floors["score", ""] = trigger.threshold * (1 if trigger.condition == "at_least" else -1)
            elif trigger.condition != "disputed":
                learned.floors.update({("final",): 1, (trigger.condition,): 1})
            self.store_knowledge(session, key, learned)

    def check_position(self, trigger: Trigger, key: str, position: int, source: object) -> None:
        self.require(1 <= position <= trigger.first, "Q18-position-out-of-range", key, source)
        first_position = self.positions[trigger.name].setdefault(key, position)
        self.require(first_position == position, "Q18-position-differs", key, first_position, position, source)
        first_key = self.position_keys.setdefault((trigger.name, position), key)
        self.require(first_key == key, "Q18-position-shared", key, first_key, position, source)

    def handle_drain(self, event: Event) -> None:
        """Requires every event that has fired, unless its acknowledgement was ever sent."""
        feed, (keyspace, trigger) = (event["trigger"], event["group"]), self.triggers[event["trigger"]]
        received = set(map(normalize_key, event["keys"])) | self.sent_acknowledgements[feed]
        fired = {key for key in self.list_keys(keyspace) if self.has_fired(key, trigger, self.known[key])}
        if trigger.first:
            if event["group"] == "audit":
                count = min(trigger.first, len(fired))
                positions = sorted(self.positions[trigger.name][key] for key in received)
                self.require(
                    positions == list(range(1, count + 1)),
                    "Q18-wrong-winner-count",
                    len(positions),
                    count,
                    str(event)[:150],
                )
            fired = set(self.positions[trigger.name])
        rule = "F9" if feed in self.old_keys else "F8" if event["group"].startswith("group") else "F2"
        for key in fired - self.exempt_keys.get(feed, set()):
            self.require(
                key in received,
                f"{rule}-event-missed",
                key,
                feed,
                event["replica"],
                self.known[key] if key not in received else "",
            )

    # Exports

    def handle_export_started(self, event: Event) -> None:
        self.export_baselines[event["id"]] = {key: dict(cells) for key, cells in self.acknowledged.items()}

    def handle_export(self, event: Event) -> None:
        baseline = self.export_baselines.pop(event["id"])
        if event["rows"] is None:
            return
        self.counts["exports"] += 1
        steps: dict[str, Step] = {}
        exchange = {"start": self.events[event["id"]]["time"], "session": "export", **event}
        for row in event["rows"]:
            key = normalize_key(row["key"])
            keyspace, step = (
                self.get_keyspace(key),
                steps.setdefault(key, Step(exchange, ["EXPORT", row["key"]], [], key)),
            )
            step.reply.append(row)
            if row["state"] == "position":
                self.check_position(self.triggers[row["member"]][1], key, int(row["value"]), step)
            elif row["state"] == "ruling":
                continue
            elif "index" in row:
                step.learned.cells[row["index"], row["value"]] = 1
            elif keyspace.kind == "set" and "member" in row:
                step.learned.cells["", row["member"]] = 1
            elif "value" in row:
                old_learned, step.learned = step.learned, Knowledge()
                member = row.get("member") or row.get("path", [""])[0]
                self.learn_score(step, member, int(row["value"]) * (-1 if keyspace.kind == "min" else 1))
                step.learned.join_knowledge(old_learned)
        for key, cells in baseline.items():
            keyspace, step = self.get_keyspace(key), steps.get(key, Step(exchange, ["EXPORT", key], []))
            if keyspace.kind == "top" or self.may_be_retired(keyspace.name, [self.shard_map.find_key_owner(key)]):
                continue
            if keyspace.kind == "slots":
                is_never = any(row["state"] == "never" for row in step.reply)
                is_complete = is_never or cells.keys() - {SEAL_CELL} <= step.learned.cells.keys()
            else:
                is_complete = self.contains_knowledge(keyspace, step.learned, Knowledge(cells))
            self.require(is_complete, "O13-export-lacks-update", *(() if is_complete else (step, cells)))
            if (
                keyspace.kind not in ("slots", "top")
                and all(row["state"] == "final" for row in step.reply)
                and step.reply
            ):
                self.deferred_steps.append(step)
